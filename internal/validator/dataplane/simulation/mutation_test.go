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
		"TestBacklogIsBoundedDuringStallAndDrains", CheckBoundedFlight,
	},
	{
		"admission", "batch_queue.go", "if flow.Len() == 0 ||", "if true ||",
		"TestTenTimesPeakLoadIsRefusedAndLatencyRecovers", CheckBoundedQueues,
	},
	{
		"fair_queue", "batch_queue.go", "q.queue.Push(key,", "q.queue.Push(flowKey{},",
		"TestBurstOfOneFirmDoesNotDelayOthers", CheckFairShare,
	},
	{
		"limit_of_small_batches", "sender_limits.go", "if byteCount >= minBatchBytes/2 {", "if true {",
		"TestTinyBatchesOfOneValidatorDoNotDelayOthers", CheckBoundedQueues,
	},
	{
		"availability", "availability.go", "return held.hasNewTransfer() && now >= held.listableTime", "return held.hasNewTransfer()",
		"TestBatchesThatFewValidatorsHoldDoNotDelayOthers", CheckNoSmallTarget,
	},
	{
		"deadline_of_forwards", "forwarder.go", "sent.sendTime < deadline &&", "false &&",
		"TestLatencyReturnsToBaselineWhileBatcherIsDown", CheckNoSmallTarget,
	},
	{
		"deferral", "sending.go", "if mayDefer &&", "if false && mayDefer &&",
		"TestRetriesDuringAHaltAreBroadcastAboutOnce", CheckOneCopy,
	},
	{
		"relay_health", "relays.go", "relay != s.self && !isSilent && !state.hasMissedShard", "relay != s.self && (true || isSilent)",
		"TestLatencyReturnsToBaselineWhileMostRelaysAreDown", CheckUsualLatency,
	},
	{
		"unsubscription", "reception.go", ", Excluded: r.subscriptions.listUnsubscribed()", "",
		"TestLaggingValidatorSaysSoAndUnsubscribes", CheckLagShrinks,
	},
	{
		"refusal_while_lagging", "sending.go", "case c.subscriptions.isLagging:", "case false:",
		"TestLaggingValidatorSaysSoAndUnsubscribes", CheckCannotDeliver,
	},
	{
		"refusal_while_unheard", "sending.go", "case c.window.isUnheard():", "case false:",
		"TestUnheardValidatorSendsItsClientsElsewhere", CheckCannotDeliver,
	},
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
}
