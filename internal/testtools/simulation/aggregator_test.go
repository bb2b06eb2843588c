package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// computeLatencyP99 returns the p99 of the time from building a block to applying it at a validator. It omits
// each block's last stoppedCount applications if they follow restartAt, because those are catch-up.
func computeLatencyP99(blocks []BlockReport, stoppedCount int, restartAt time.Duration) time.Duration {
	var latencies []time.Duration
	for _, block := range blocks {
		for index, appliedAt := range block.AppliedAt {
			if appliedAt < restartAt || index < len(block.AppliedAt)-stoppedCount {
				latencies = append(latencies, appliedAt-block.BuiltAt)
			}
		}
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// listRecipients returns the recipients of the prepare votes in log that were sent from start until limit.
func listRecipients(log string, start, limit time.Duration) (recipients []string) {
	pattern := regexp.MustCompile(fmt.Sprintf(`(?m)^(\S+) .*: %v \S+ to \[(.+)\]$`, consensus.KindPrepareVote))
	for _, match := range pattern.FindAllStringSubmatch(log, -1) {
		if sentAt, err := time.ParseDuration(match[1]); err == nil && start <= sentAt && sentAt < limit {
			recipients = append(recipients, strings.Fields(match[2])...)
		}
	}
	return recipients
}

// The targets stop just after the committee vote that reveals an aggregator, and stay down.
func TestLatencyReturnsToBaselineWhileAggregatorsAreDown(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		checkLatencyWhileAggregatorsAreDown(t, seed)
	}
}

// selectFirstStepBlocks omits the rounds that lacked committee seats. A fifth of stake that is down causes that in
// about 8% of rounds, whether or not it aggregates.
func selectFirstStepBlocks(blocks []BlockReport) []BlockReport {
	return slices.DeleteFunc(slices.Clone(blocks), func(block BlockReport) bool { return block.Block.Certificate.Committee.Step > 0 })
}

func checkLatencyWhileAggregatorsAreDown(t *testing.T, seed uint64) {
	const stepDuration = 250 * millisecond // on these links
	scenario := NewScenario(seed, 40, WANLinks)
	scenario.HealAt, scenario.HealthyRounds = time.Minute, 1
	selectBlocks := func(result Result) []BlockReport {
		return slices.DeleteFunc(listBlocksAfter(result, steadyTime), func(block BlockReport) bool { return block.BuiltAt > scenario.HealAt-5*time.Second })
	}
	baseline := selectBlocks(runScenario(t, scenario))

	var log strings.Builder
	targets, crashAt := scenario.SelectStake(0, 0.2), baseline[0].BuiltAt-time.Second/2
	scenario.Log = &log
	scenario.Faults = []Fault{{Kind: CrashOnSend, At: crashAt, Duration: time.Hour, Targets: targets, Kinds: []consensus.Kind{consensus.KindCommitteeVote}}}
	blocks := selectBlocks(runScenario(t, scenario))

	aggregators := listRecipients(log.String(), blocks[0].BuiltAt, blocks[0].AppliedAt[0])
	if !slices.ContainsFunc(targets, func(id protocol.ValidatorID) bool { return slices.Contains(aggregators, fmt.Sprint(id)) }) {
		t.Fatalf("the stopped validators %v include none of the aggregators %v", targets, aggregators)
	}
	p99, baselineP99 := computeLatencyP99(selectFirstStepBlocks(blocks), len(targets), scenario.HealAt), computeLatencyP99(selectFirstStepBlocks(baseline), 0, scenario.HealAt)
	expectAtMost(t, "p99 while the aggregators are down", p99, baselineP99*5/4)
	expectAtMost(t, "p99 of every round while the aggregators are down", computeLatencyP99(blocks, len(targets), scenario.HealAt), baselineP99*5/4+stepDuration)
	if count := len(blocks) - len(selectFirstStepBlocks(blocks)); 5*count > len(blocks) {
		t.Errorf("seed %d: %d of %d rounds needed a later step, expected at most a fifth", seed, count, len(blocks))
	}
	expectInterval(t, blocks, 2*time.Second)
	if count := countExtraPeriods(blocks); count > 0 {
		t.Errorf("seed %d: %d rounds needed a second period, expected none", seed, count)
	}
	t.Logf("p99 is %v, and %v without the fault", p99, baselineP99)
}
