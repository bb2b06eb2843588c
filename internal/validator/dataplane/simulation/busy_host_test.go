package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

var busyCostFactor = flag.Float64("busy-cost", 0, "run TestStudyBusyHosts with this factor on all CPU costs")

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

func TestStudyBusyHosts(t *testing.T) {
	if *busyCostFactor == 0 {
		t.Skip("pass -busy-cost to run")
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result := Run(newBusyHostScenario(seed, *busyCostFactor))
			if *printsTimeline {
				t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
			}
			var p99s []int
			for start := time.Duration(0); start < 60*time.Second; start += 10 * time.Second {
				p99s = append(p99s, int(min(result.ComputeP99(start, start+10*time.Second, nil), 99*time.Second).Seconds()))
			}
			t.Logf("seed %d: p99 in s %2d, %.2f batched and %.2f received for each payload byte, %d retries, %d batches", seed, p99s,
				float64(result.BatchedBytes)/float64(result.PayloadBytes), float64(result.ReceivedBytes)/float64(result.PayloadBytes), result.Counters.RetriedTransactions, result.Counters.SentBatches)
		})
	}
}
