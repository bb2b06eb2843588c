package simulation

import (
	"flag"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/mutation"
)

var runsMutations = flag.Bool("mutations", false, "run TestEveryControlIsNeeded, which builds this package once for each control")

// controls each remove one control from a source file of package dataplane. test must then violate check.
var controls = []struct {
	name, file, original, replacement, test string
	check                                   Check
}{
	{
		"window", "window.go", "if w.isSilent() || float64(w.totalCharge) >= w.computeSize() {", "if false {",
		"TestFlightIsBoundedBeforeABlockIsOverdue", CheckBoundedFlight,
	},
	{
		"proven_rate", "window.go", "w.acknowledgedRate = f.senderRate", "w.acknowledgedRate = 0",
		"TestLossAtItsOwnHostDoesNotHoldBackTheLargestSender", CheckUsualLatency,
	},
	{
		"late_round", "chain.go", "return now > c.getOverdueTime()", "return false",
		"TestVotesHaveTheSharedLinksAfterAHeal", CheckUsualLatency,
	},
	{
		"admission", "admission.go", "if waitingBytes < shareBytes {", "if true {",
		"TestTenTimesPeakLoadIsRefusedAndLatencyRecovers", CheckBoundedQueues,
	},
	{
		"fair_queue", "batch_queue.go", "q.classes[item.class].Push(key,", "item.class = classOwnFirm; q.classes[item.class].Push(flowKey{},",
		"TestBurstOfOneFirmDoesNotDelayOthers", CheckFairShare,
	},
	{
		"limit_of_small_batches", "sender_limits.go", "if !own.AllowN(now, 1) {", "if true {\nreturn true, true\n} else if !own.AllowN(now, 1) {",
		"TestTinyBatchesOfOneValidatorDoNotDelayOthers", CheckBoundedQueues,
	},
	{
		"availability", "availability.go", "return held.hasNewTransfer() && now >= held.listableTime", "return held.hasNewTransfer()",
		"TestBatchesThatFewValidatorsHoldDoNotDelayOthers", CheckNoSmallTarget,
	},
	{
		"deadline_of_forwards", "forwarder.go", "if age > timeout<<", "if false && age > timeout<<",
		"TestLatencyReturnsToBaselineWhileBatcherIsDown", CheckNoSmallTarget,
	},
	{
		"deferral", "routing.go", "if !mayBeCopy ||", "if true || !mayBeCopy ||",
		"TestRetriesDuringAHaltAreBroadcastAboutOnce", CheckOneCopy,
	},
	{
		"response_to_cpu_shortage", "cpu_shortage.go", "s.contention.RecordDelay(delay)", "s.contention.RecordDelay(0)",
		"TestWorkShrinksWhileTheCPUIsShort", CheckUsualLatency,
	},
	{
		"certified_signatures", "receiving.go", "c.certified[hash] = true", "c.certified[hash] = false",
		"TestValidatorsOnAStarvedHostFollowTheLedgerAndServeTheirClients", CheckUsualLatency,
	},
	{
		"relay_health", "relays.go", "relay != s.self && !isSilent && !state.hasMissedShard", "relay != s.self && (true || isSilent || state.hasMissedShard)",
		"TestLatencyReturnsToBaselineWhileMostRelaysAreDown", CheckUsualLatency,
	},
	{
		"unsubscription", "sites.go", "case s.subscriptions.hasLease(id):", "case false:",
		"TestLaggingValidatorSaysSoAndUnsubscribes", CheckLagShrinks,
	},
	{
		"refusal_while_lagging", "sending.go", "case c.subscriptions.isLagging:", "case false:",
		"TestLaggingValidatorSaysSoAndUnsubscribes", CheckCannotDeliver,
	},
	{
		"refusal_while_outbound_isolated", "sending.go", "case c.window.isOutboundIsolated():", "case false:",
		"TestOutboundIsolatedValidatorSendsItsClientsElsewhere", CheckCannotDeliver,
	},
}

// unitControls each remove a rule that no generated attack exercises alone. test, of package dataplane, must then fail.
var unitControls = []struct{ name, file, original, replacement, test string }{
	{"repair_budget", "repair.go", "if !r.takeTokens(", "if false && !r.takeTokens(", "TestRepairServesEachFirmItsWeightOfTheCapacity"},
	{"repair_budget_by_firm", "repair.go", "r.servedBytes.obtain(from.firm.id)", "r.servedBytes.obtain(0)", "TestRepairServesEachFirmItsWeightOfTheCapacity"},
	{"limit_of_forwards", "routing.go", "if c.limits.admitForward(", "if true || c.limits.admitForward(", "TestBatcherTakesABoundedRateOfEachValidatorsForwards"},
	{"overrun", "reception.go", "|| r.isOverrunning(sender)", "", "TestOnlyASenderThatGoesOnBehindAStalledWindowIsPenalized"},
	{"overrun_of_an_honest_window", "reception.go", "|| rate < stalled.peakRate/2", "", "TestOnlyASenderThatGoesOnBehindAStalledWindowIsPenalized"},
	{"first_claim_of_a_prefix", "reception.go", "first == nil ||", "true ||", "TestClaimOfAnothersHashPrefixDoesNotDelayARequiredBatch"},
	{"held_share_by_firm", "sender_limits.go", "float64(firmCharge) > firmLimit", "true", "TestIncompleteBroadcastsOfAFaultyMinorityLeaveAGatewayItsFirmsShare"},
	{"bound_of_feigned_loss", "conditions.go", "if a.outbound == nil {", "if false {", "TestBatcherCanFeignOnlyTheLossOfFaultyRelays"},
	{"outpaced", "reception.go", "return r.now < r.outpacedUntil", "return false", "TestOnlyAnOutpacedValidatorKeepsReceivingBehindSlowWorkers"},
	{"classes_of_a_block", "batch_store.go", "return classify(h.sender, h.content.Firm, h.content.HasOnlyOperations)", "return classOwnFirm", "TestFullBlockListsOperationsAndTheOwnFirmForAnyPlacementOfAFlood"},
	{"classes_of_held_bytes", "sender_limits.go", "if len(classes) == 0 ||", "if true ||", "TestHeldBatchesOfOneClassStopNoOtherClass"},
	{"share_of_the_own_firm", "sending.go", "c.queue.ownShare = min(", "_ = min(", "TestOwnFirmKeepsItsShareOfTheQueueBesideALargerFirm"},
	{"limits_of_the_receivers", "sending.go", "if dueTime <= c.now &&", "if false &&", "TestReceiverAdmitsEveryBatchOfHonestSenders"},
	{"one_restart_of_a_timeout", "chain.go", "return now - startTime", "return now - max(startTime, c.resumeTimes[0])", "TestTimeoutsFireUnderAnyPeriodicPatternOfBlocks"},
	{"admission_of_deferrals", "admission.go", "a.deferred.queue.GetFlow(firm).GetOldestTime()", "never", "TestDeferredTransactionsCountInAdmission"},
	{"admission_after_a_dip", "admission.go", "limitEnd := a.limitEnds.obtain(firm)", "limitEnd := new(time.Duration)", "TestDipOfABacklogAdmitsNoMoreThanItsLimit"},
	{"admission_in_a_short_halt", "admission.go", " && a.now-a.overloadTime > lossTimeout", "", "TestAdmissionRefusesOnlyTheFirmWithABacklogAndNotDuringAHalt"},
	{"measured_flights", "routing.go", "c.forwarder.getPeakFlight()", "0", "TestDeadlineOfAForwardFollowsLateDeliveriesWithinABound"},
	{"congested_workers", "routing.go", " || c.now-c.capacity.congestionTime < congestionMemory", "", "TestDeadlinesGrowWhileTheWorkersWaitAndTheTimersDoNot"},
	{"skipped_transaction", "routing.go", "held != nil && held.isHeld()", "held != nil", "TestTransactionThatItsBlockSkippedIsQueuedAgain"},
	{"wait_after_a_late_block", "routing.go", "(c.chain.drainEnd-c.chain.resumeTimes[0])/2", "never", "TestOtherFirmsTransactionsWaitBrieflyAfterABrieflyOverdueBlock"},
	{"overrun_with_slow_repairs", "reception.go", "stalled.byteCount <= stalled.deliveredBytes || ", "", "TestSenderWhoseRepairsAreSlowIsNotPenalized"},
	{"shrunk_builds", "sending.go", "if c.hasShrunkBuild {", "if false {", "TestOperationIsCutBesideAFloodThatBuildsDiscard"},
	{"share_of_other_operations", "sending.go", "max(dueTime, c.otherOperationTime)", "max(dueTime, 0)", "TestOtherFirmsOperationsTakeOnlyTheirShareOfTheRate"},
	{"class_of_other_operations", "batch_queue.go", "case isOperation && isOwn:", "case isOperation:", "TestFullBlockListsOperationsAndTheOwnFirmForAnyPlacementOfAFlood"},
	{"flows_of_a_class", "batch_queue.go", ".Push(key,", ".Push(flowKey{},", "TestBatchQueueServesAQuietFirmBeforeABacklog"},
	{"backlog_of_forwards", "forwarder.go", "f.isFilling = f.window.flightBytes <", "_ = f.window.flightBytes <", "TestBacklogThatOutlastsTheForwardRateLeavesInOwnBatches"},
	{"batches_of_a_proposal", "selection.go", "maxManifestCopies/max(", "100*maxManifestCopies/max(", "TestProposalListsFewerBatchesAmongMoreValidators"},
}

// Without -mutations, it only checks that each mutation matches the source.
func TestEveryControlIsNeeded(t *testing.T) {
	for _, control := range controls {
		t.Run(control.name, func(t *testing.T) {
			overlayPath := mutation.WriteOverlay(t, filepath.Join("..", control.file), control.original, control.replacement)
			if !*runsMutations {
				return
			}
			t.Parallel()
			checks := mutation.FindFailures(t, `violation of ([a-z ]+?)(?: at |:)`, overlayPath, ".", "-run", control.test+"$")
			if t.Logf("violated checks: %q", checks); !slices.Contains(checks, string(control.check)) {
				t.Errorf("expected %s to violate %q", control.test, control.check)
			}
		})
	}
	for _, control := range unitControls {
		t.Run(control.name, func(t *testing.T) {
			overlayPath := mutation.WriteOverlay(t, filepath.Join("..", control.file), control.original, control.replacement)
			if !*runsMutations {
				return
			}
			t.Parallel()
			if len(mutation.FindFailures(t, `--- FAIL: (\w+)`, overlayPath, "..", "-run", control.test+"$")) == 0 {
				t.Errorf("expected %s to fail", control.test)
			}
		})
	}
}
