package simulation

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	studyValidatorCount = flag.Int("validators", 0, "run the TestStudy tests with this many validators")
	studyCostFactor     = flag.Float64("cost-factor", 3.2, "slowdown of the shared hosts' cores in the TestStudy tests")
)

// newSharedHostScenario has the network of scenarios/recovery-1000.json, and one core for each validator.
func newSharedHostScenario(t *testing.T) Scenario {
	if *studyValidatorCount == 0 {
		t.Skip("pass -validators to run")
	}
	return Scenario{
		Seed: *firstSeed, ValidatorCount: *studyValidatorCount, FirmCount: min(60, *studyValidatorCount/2),
		Step: 20 * time.Millisecond, ThreadCount: runtime.GOMAXPROCS(0),
		Network: Network{
			MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 300 * time.Millisecond, IsInOrder: true,
			LossRate: 0.01, ValidatorMegabits: 250,
		},
		OmitsUnusedEntries: true, ValidatorsPerHost: 8, CoresPerHost: 8, CostFactor: *studyCostFactor, ClientTimeout: 5 * time.Second,
	}
}

func runStudy(t *testing.T, scenario Scenario) *Result {
	result := Run(scenario)
	t.Logf("\n%s\n%+v\nextra periods %d, refusals %d, batched %.3f and received %.3f bytes for each payload byte, violations %v",
		result.FormatTimeline(), result.Counters, result.ExtraPeriodCount, result.RefusalCount,
		float64(result.BatchedBytes)/float64(result.PayloadBytes), float64(result.ReceivedBytes)/float64(result.PayloadBytes), result.Violations)
	return result
}

func TestStudyCapacity(t *testing.T) {
	scenario := newSharedHostScenario(t)
	scenario.Phases = []Phase{{Duration: 10 * time.Second, Rate: 4000}, {Duration: 30 * time.Second, Rate: 11_000}}
	result, certifiedCount := runStudy(t, scenario), 0
	for _, row := range result.Timeline[20:40] {
		certifiedCount += row.CertifiedCount
	}
	t.Logf("capacity %d transfers/s", certifiedCount/20)
}

func TestStudyRecovery(t *testing.T) {
	const second = time.Second
	scenario := newSharedHostScenario(t)
	scenario.Phases = []Phase{{Duration: 195 * second, Rate: 4000}, {Duration: 10 * second, Rate: 7000}, {Duration: 55 * second, Rate: 4000}}
	scenario.Faults = []Fault{
		{Kind: FaultPartition, Start: 35 * second, Duration: 30 * second, StakeShare: 0.4},
		{Kind: FaultKill, Start: 135 * second, Duration: 45 * second, StakeShare: 0.3},
	}
	result := runStudy(t, scenario)
	var worstP99 time.Duration
	for firm := range protocol.FirmID(scenario.FirmCount) {
		worstP99 = max(worstP99, result.ComputeP99(135*second, 260*second, func(id protocol.FirmID) bool { return id == firm }))
	}
	usualP99 := result.ComputeP99(20*second, 30*second, nil)
	t.Logf("usual p99 %v; after the partition, longest gap %v and drain %v; from the kill on, worst firm's p99 %v",
		usualP99, result.ComputeLongestGap(65*second, 130*second), result.ComputeDrainTime(65*second, 130*second, usualP99*5/4), worstP99)
}

func TestStudyFiftyThousandTransfers(t *testing.T) {
	scenario := newSharedHostScenario(t)
	scenario.Network = Network{MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 20 * time.Millisecond, IsInOrder: true, LossRate: 0.001, ValidatorMegabits: 1000}
	scenario.ValidatorsPerHost, scenario.CostFactor = 1, 1
	scenario.Phases = []Phase{{Duration: 6 * time.Second, Rate: 4000}, {Duration: 26 * time.Second, Rate: 50_000}}
	t.Logf("p99 %v from 6 s after the step", runStudy(t, scenario).ComputeP99(12*time.Second, 32*time.Second, nil))
}
