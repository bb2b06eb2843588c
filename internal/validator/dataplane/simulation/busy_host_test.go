package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var busyCostFactor = flag.Float64("busy-cost", 1.85, "factor on all CPU costs of TestBacklogOfBusyHostsEndsWithItsCause")

// newBusyHostScenario has a series of faults that leave a quorum, on hosts whose timers are on time although their workers wait for a core.
func newBusyHostScenario(seed uint64, costFactor float64) Scenario {
	const second = time.Second
	scenario := NewScenario(seed, 70*second)
	scenario.ValidatorCount, scenario.FirmCount, scenario.HasEqualFirms, scenario.FirmZipf = 40, 20, true, 1.2
	scenario.ValidatorsPerHost, scenario.CoresPerHost, scenario.CostFactor, scenario.Step = 5, 1, costFactor, 20*time.Millisecond
	scenario.StealShares, scenario.StealTime = []float64{0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1}, 50*time.Millisecond
	scenario.RetriesOnHost, scenario.OmitsUnusedEntries, scenario.EndsWithLoad = true, false, true
	scenario.Faults = []Fault{
		{Kind: FaultKill, Start: 12 * second, Duration: 10 * second, Validators: []protocol.ValidatorID{0, 1, 3}},
		{Kind: FaultPause, Start: 29 * second, Duration: 6 * second, Validators: []protocol.ValidatorID{0, 2}},
		{Kind: FaultOutboundIsolation, Start: 41 * second, Duration: 8 * second, Firms: []protocol.FirmID{0}},
	}
	return scenario
}

// The hosts are about 70% busy without a fault. Needless copies of late transactions would use the rest, and so keep them late.
func TestBacklogOfBusyHostsEndsWithItsCause(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const maxP99, maxRatio = 12 * time.Second, 1.15
			result := Run(newBusyHostScenario(seed, *busyCostFactor))
			if *printsTimeline {
				t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
			}
			p99, ratio := result.ComputeP99(0, time.Minute, nil), float64(result.BatchedBytes)/float64(result.PayloadBytes)
			if t.Logf("the p99 is %v, with %.2f batched bytes for each payload byte", p99, ratio); p99 > maxP99 || ratio > maxRatio {
				t.Errorf("violation of %s: expected at most %v and %.2f", CheckOneCopy, maxP99, maxRatio)
			}
		})
	}
}
