package simulation

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/mutation"
)

var (
	runsMutations   = flag.Bool("mutations", false, "run TestEveryMutationIsDetected, which builds two packages for each mutation")
	listsEveryCheck = flag.Bool("every-check", false, "with -mutations, run every seed also for a mutation that a unit test detects")
)

// sourceMutation removes one rule from a source file of package consensus.
type sourceMutation struct {
	name, file, original, replacement string
}

var mutations = []sourceMutation{
	{"justification", "proposal.go", "return p.Period == 0 || p.justification != nil &&", "return true || p.justification != nil &&"},
	{"justification_by_any_lock", "proposal.go", ">= p.justification.GetReportedRank()", ">= min(1, p.justification.GetReportedRank())"},
	{"one_prepare_each_period", "stake_vote.go", "!p.prepare.isCast && p.hasTimers", "(!p.prepare.isCast || p.prepare.message != nil && c.findQuorum(r) != nil && c.findQuorum(r).Block != p.prepare.block && !c.recorder.isSaving) && p.hasTimers"},
	{"validation_before_prepare", "proposal.go", "if e.Err != nil {", "if false {"},
	{"no_commit_after_timeout", "stake_vote.go", "!p.commit.isCast && !p.timeout.isCast", "!p.commit.isCast"},
	{"commit_only_on_current_lock", "round.go", "r.lock != nil && r.lock.Period == r.period.Period", "r.lock != nil"},
	{"timeout_reports_lock", "stake_vote.go", "p.timeout.message = r.lock.GetRank(), nil", "p.timeout.message = 0, nil"},
	{"quorum_of_half", "epoch.go", "protocol.IsStakeQuorum(stake, e.GetTotalStake())", "2*stake > e.GetTotalStake()"},
	{"quorum_of_exactly_two_thirds", "epoch.go", "protocol.IsStakeQuorum(stake, e.GetTotalStake())", "3*stake >= 2*e.GetTotalStake()"},
	{"stake_of_received_quorum", "quorum.go", "e.isQuorum(e.sumStake(quorum.Signers)) && ", ""},
	{"aggregate_verification", "aggregator.go", "epoch.VerifyAggregate(group.digest, &aggregate)", "epoch != nil && len(aggregate.Signers) > 0"},
	{"disjoint_timeout_signers", "quorum.go", "if signers.Contains(id) {", "if false {"},
	{"committee_threshold", "committee.go", "if t.seats < threshold {\n\t\treturn\n\t}\n\tc.verifyTally(r, step, t)\n\tif t.seats >= threshold {",
		"c.verifyTally(r, step, t)\nif t.seats >= threshold-5 {"},
	{"first_committee_only_in_period_0", "committee.go", "sortition.GetCommitteeRole(r.epoch.rules, period, step)", "sortition.GetCommitteeRole(r.epoch.rules, 0*period, step)"},
	{"threshold_of_later_committees", "committee.go", "return r.getCommitteeRole(period, step).GetThreshold", "return r.getCommitteeRole(period, 0*step).GetThreshold"},
	{"committee_signatures", "committee.go", "areAllValid := r.epoch.VerifySignatures(digest, signatures)", "areAllValid := len(signatures) > 0"},
	{"step_timer", "round.go", "return step == 0 || c.hasReached(p.getStepStart(step))", "return true"},
	{"clock_rule", "clock.go", "maxPeerLead))+MaxClockSkew", "maxPeerLead))+1000*MaxClockSkew"},
	{"unset_clock_dates_no_block", "proposal.go", "!own.isBuilding && c.clock.isSet", "!own.isBuilding"},
	{"unset_clock_prepares_no_block", "stake_vote.go", " || !c.clock.isSet && block.prepared == nil", ""},
	{"quorum_of_wall_clocks", "clock_agreement.go", "!epoch.isQuorum(tally.agreeing)", "!epoch.includesHonestStake(tally.agreeing)"},
	{"disputed_wall_clock", "clock_agreement.go", "return start + clockHoldDuration", "return start + disputeDuration"},
	{"synchronized_tenth", "clock_agreement.go", "case !c.isSynchronized &&", "case false &&"},
	{"slow_clocks_support_no_jump", "clock_agreement.go", "case !c.isFarFromHead():\n\t\t\ttally", "default:\n\t\t\ttally"},
	{"wait_for_late_clocks", "clock_agreement.go", "return start + startCheckDuration", "return start"},
	{"clock_before_the_head", "clock_agreement.go", "c.ledgerOrigin-maxTimestampLag", "c.ledgerOrigin"},
	{"agreement_of_peer_clocks", "clock_agreement.go", "computeDistance(peer.origin, origin) <= MaxClockSkew", "peer.origin >= origin"},
	{"time_of_earlier_releases", "clock_agreement.go", "isSet: m.IsTimeSet && m.Time != 0", "isSet: m.Time != 0"},
	{"late_replies_do_not_outvote", "clock_agreement.go", "max(peer.origin, probedOrigin) <", "min(peer.origin, probedOrigin) <"},
	{"sync_before_prepare", "stake_vote.go", "c.castVote(&r.period.prepare)", "c.castVote(&r.period.prepare)\nc.signVote(&r.period.prepare)"},
	{"sync_before_commit", "stake_vote.go", "c.castVote(&p.commit)", "c.castVote(&p.commit)\nc.signVote(&p.commit)"},
	{"sync_before_timeout", "stake_vote.go", "c.castVote(&p.timeout)", "c.castVote(&p.timeout)\nc.signVote(&p.timeout)"},
	{"shared_write_has_period", "record.go", " && r.savingPeriod == roundPeriod", ""},
	{"shared_write_has_lock", "record.go", " && r.savingLockRank == lockRank", ""},
	{"durable_lock", "record.go", "if saved.Lock != nil {", "if saved.Lock != nil && saved.Justification == nil && saved.Period > 0 {"},
	{"durable_position", "record.go", "if saved.Period > 0 {", "if false {"},
	{"durable_batches", "record.go", "action.Retained = append(action.Retained, r.Retained[index].block.Manifest)", "_ = index"},
	{"fence_period_P", "restart.go", "roundPeriod.Period <= fence.Period+1", "roundPeriod.Period == fence.Period+1"},
	{"fence_period_P_plus_1", "restart.go", "roundPeriod.Period <= fence.Period+1", "roundPeriod.Period <= fence.Period"},
	{"fence_next_round", "restart.go", "roundPeriod.Round <= lastRound && roundPeriod.Period == 0", "lastRound == 0"},
	{"fence_early_prepare", "restart.go", "lastRound += maxOverlappingRounds", "lastRound += 0"},
	{"fence_after_change_of_interval", "restart.go", "c.overlap.lastPipelinedRound >= lastRound", "c.current.isPipelined"},
	{"early_prepare_only_if_pipelined", "overlap.go", "if !r.isPipelined || c.overlap", "if c.overlap"},
	{"fence_third_round", "restart.go", "lastRound += maxOverlappingRounds", "lastRound++"},
	{"recovery_after_early_quorum", "restart.go", "+1 && c.current.isPipelined", "+1 && false"},
	{"parent_in_prepare_digest", "message_stake.go", "if parent == (protocol.Hash{}) {", "if true {"},
	{"parent_in_prepare_slot", "message_evidence.go", "RoundPeriod: m.RoundPeriod, Parent: m.Parent}", "RoundPeriod: m.RoundPeriod}"},
	{"parent_of_routed_prepare", "overlap.go", "r != nil && parent == r.getSignedParent() &&", "r != nil &&"},
	{"parent_of_body_with_lock", "proposal.go", " || m.Block.Header.Parent != r.parentHash {", " {"},
	{"early_prepare_needs_lock", "overlap.go", "depth == 0 && parent == previous.findLockedBlock()", "depth == 0"},
	{"early_prepare_is_remembered", "overlap.go", "r.lock != nil {\n\t\treturn\n\t}\n\tif c.advancePrepare(r); r.period.prepare.isCast {", "r.lock != nil {\nreturn\n}\nif c.advancePrepare(r); false {"},
	{"early_prepare_once", "overlap.go", " || c.overlap.earlyBlock != nil", ""},
	{"early_prepare_fence", "overlap.go", " || !c.mayVote(r) || r.lock", " || r.epoch.self == nil || r.lock"},
	{"early_prepare_counts", "overlap.go", "prepare.block = true, early.committee.Block", "prepare.block = r.period.prepare.isCast, early.committee.Block"},
	{"early_prepare_under_other_parent", "overlap.go", "if early.block.Header.Parent == r.parentHash {", "if true {"},
	{"durable_early_block", "record.go", "early := c.overlap.earlyBlock; early != nil", "early := c.overlap.earlyBlock; false"},
	{"early_quorum_of_applied_parent", "overlap.go", "len(o.rounds) > 0 && o.rounds[0].parentHash == hash", "len(o.rounds) > 0"},
	{"voting_suppressed_after_change_of_parent", "round.go", "r.number <= c.overlap.lastSelectionRound", "false"},
	{"every_ancestor", "overlap.go", "if earlier.number < r.number {", "if false {"},
	{"fence_follows_replies", "restart.go", "c.restart.fence = c.current.period.RoundPeriod", ""},
	{"reply_quorum", "restart.go", "if !tally.epoch.isQuorum(tally.stake) {", "if !tally.epoch.includesHonestStake(tally.stake) {"},
	{"reply_quorum_of_next_snapshot", "restart.go", "c.getEpoch(s.tallyRound + uint64(index))", "c.getEpoch(s.tallyRound)"},
	{"reply_nonce", "restart.go", "m.Nonce != s.nonce || ", ""},
	{"reply_position_adopted", "restart.go", "if reply.firstRound > c.current.number {", "if false {"},
	{"grace_interval", "restart.go", "(!needsGrace || c.pollTimer(s.graceEnd))", "true"},
	{"read_gate", "restart.go", "c.restart.isComplete && c.head.Header.Height >= c.restart.fence.Round", "true"},
	{"read_gate_height", "restart.go", "c.head.Header.Height >= c.restart.fence.Round", "c.head.Header.Height+1 >= c.restart.fence.Round"},
	{"empty_disk_replies", "restart.go", "if !s.isDiskEmpty && c.recorder.unrestored == nil {", "if c.recorder.unrestored == nil {"},
	{"empty_disk_votes", "restart.go", "!c.restart.isDiskEmpty && ", ""},
	{"empty_disk_own_stake", "restart.go", "tally.epoch.self != nil && !s.isDiskEmpty", "tally.epoch.self != nil"},
	{"seed_release_height", "seed.go", "header.Height < c.parameters.GetSeedHeight(epoch)", "header.Height+1 < c.parameters.GetSeedHeight(epoch)"},
}

// progressMutations each remove one rule without which faulty stake under 1/3, a slow quorum or an outage stalls the ledger.
var progressMutations = []sourceMutation{
	{"cancelling_keys", "aggregator.go", "isOneSubset || len(group.verified) == 0", "isOneSubset || true"},
	{"first_blocks_retained", "retention.go", "append(r.retained[:min(len(r.retained), firstEmptyPeriod)], block)", "append(r.retained[max(len(r.retained)+1-firstEmptyPeriod, 0):], block)"},
	{"late_blocks_empty", "proposal.go", "r.period.Period >= firstEmptyPeriod && !block.isEmpty()", "false"},
	{"lock_needs_body", "retention.go", "b.prepared.Period < firstEmptyPeriod || b.body != nil", "true"},
	{"durable_locked_body", "retention.go", "block.isEmpty() && !slices.Contains(r.retained, block)", "false"},
	{"timers_ignore_period", "timing.go", "timers.stakeVote = 4 * step", "timers.step += time.Duration(min(period*period, 1024)) * 40 * time.Millisecond\ntimers.stakeVote = 4 * timers.step"},
	{"timeout_needs_ticks", "period_timer.go", "t.tickQuorum.getNumber() >= tick {", "true {"},
	{"ticks_of_version_4_are_optional", "period_timer.go", "rules.ConsensusMessageFormat >= extendedFormat", "rules != nil"},
	{"tick_quorum_verification", "tick.go", " || !r.epoch.verifyStakeQuorum(c.network.DigestTick(m.Round, m.Period, m.Number), &m.Quorum)", ""},
	{"tick_quorum_of_period", "tick.go", "m.RoundPeriod != p.RoundPeriod || ", ""},
	{"tick_waits_for_write", "tick.go", " || c.recorder.isSaving || c.recorder.isDirty", ""},
	{"tick_waits_for_execution", "tick.go", "waitStart + c.timing.getExecutionTimeout(p.Period)", "waitStart"},
	{"tick_resend_has_quorum", "tick.go", "m.Previous != nil {", "false {"},
	{"tick_resend_gets_quorum", "tick.go", "m.IsResend && c.chargeResponse", "false && c.chargeResponse"},
	{"outage_ends_ticks", "core.go", "c.current.period.maxTickWait = 0", ""},
	{"long_periods", "period_timer.go", "max(computeExtension(p.Period), c.inherited.extension)", "c.inherited.extension"},
	{"inherited_extension", "period_timer.go", "if p.isExtended {", "if false {"},
	{"inherited_extension_ends", "period_timer.go", "if p.isExtended {", "if true {"},
	{"inherited_tick_wait", "period_timer.go", "if p.hasExpired {", "if false {"},
	{"inherited_tick_wait_ends", "period_timer.go", "if p.hasExpired {", "if true {"},
	{"return_limit_with_inherited_extension", "restart.go", " || c.inherited.extension > 0", ""},
	{"overtaken_executions", "timing.go", " || otherStart < start", ""},
	{"first_collectors_of_a_tick", "tick.go", "p.tickRoute.rewind()", ""},
	{"first_collectors_of_a_vote", "stake_vote.go", "p.route.rewind()", ""},
	{"return_suspends", "suspension.go", "return now < s.end", "return false"},
	{"restart_ends_a_blocked_period", "period_timer.go", "isBlocked && p.Period <= lastSkippedPeriod", "false"},
	{"restart_ends_only_early_periods_at_once", "period_timer.go", "isBlocked && p.Period <= lastSkippedPeriod", "isBlocked"},
	{"restart_ends_an_extension", "period_timer.go", "if isBlocked {", "if false {"},
	{"spent_period_ends_at_once", "period_timer.go", "p.isVotingSuppressed && !p.prepare.isCast", "false"},
	{"no_copies_behind_a_queue", "timing.go", " && !t.isQueueing()", ""},
	{"less_overlap_behind_a_queue", "timing.go", " || t.isQueueing() && t.getMessageDelay() > maxPathDelay", ""},
	{"return_limit", "suspension.go", " || now < s.nextReturnTimes[peer]", ""},
	{"timeout_follows_lock", "stake_vote.go", "!p.timeout.isCast || isOutdated", "!p.timeout.isCast || isOutdated && false"},
	{"resend_to_random_peer", "stake_vote.go", "c.samplePeers(r.epoch, 1)", "c.samplePeers(r.epoch, 0)"},
	{"seed_request_to_random_peer", "seed.go", "c.samplePeers(s.signers, 1)", "c.samplePeers(s.signers, 0)"},
}

func (m sourceMutation) writeOverlay(t *testing.T) string {
	return mutation.WriteOverlay(t, filepath.Join("..", "..", "validator", "consensus", m.file), m.original, m.replacement)
}

func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range slices.Concat(mutations, progressMutations) {
		m.writeOverlay(t)
	}
}

// TestEveryMutationIsDetected logs, for each mutation, the unit tests or else the simulator checks that fail.
func TestEveryMutationIsDetected(t *testing.T) {
	if !*runsMutations {
		t.Skip("pass -mutations to run")
	}
	t.Run("safety", func(t *testing.T) { runMutations(t, mutations, "TestRandom(Overlaps|Scenarios)$") })
	t.Run("progress", func(t *testing.T) { runMutations(t, progressMutations, "TestRandomStalls$") })
}

func runMutations(t *testing.T, mutations []sourceMutation, seedTestPattern string) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlayPath := m.writeOverlay(t)
			unitTests := mutation.FindFailures(t, `(?:--- FAIL|fatal error): (Test\w+|stack overflow)`, overlayPath, "../../validator/consensus", "-skip", "Million")
			var violations []string
			if len(unitTests) == 0 || *listsEveryCheck {
				violations = mutation.FindFailures(t, `(?:: at \S+|panic: consensus): ([a-z ]+)`, overlayPath, ".", "-run", seedTestPattern, "-seeds", "2000", fmt.Sprint("-failfast=", !*listsEveryCheck))
			}
			if len(unitTests)+len(violations) == 0 {
				t.Error("the mutation survived")
			}
			t.Logf("| %s | %s | %s |", m.name, strings.Join(violations, "; "), strings.Join(unitTests, ", "))
		})
	}
}
