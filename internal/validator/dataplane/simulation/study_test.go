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
	studiesScenarios    = flag.Bool("scenarios", false, "run TestStudyScenarios")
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
		OmitsUnusedEntries: true, ValidatorsPerHost: 8, CoresPerHost: 8, CostFactor: *studyCostFactor, ClientTimeout: 5 * time.Second, RetriesOnHost: true,
	}
}

func runStudy(t *testing.T, scenario Scenario) *Result {
	result := Run(scenario)
	t.Logf("\n%s\n%+v\n%s", result.FormatTimeline(), result.Counters, result.FormatSummary())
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

// TestStudyPartition has only the first fault of TestStudyRecovery.
func TestStudyPartition(t *testing.T) {
	const second = time.Second
	scenario := newSharedHostScenario(t)
	scenario.Phases = []Phase{{Duration: 80 * second, Rate: 4000}}
	scenario.Faults = []Fault{{Kind: FaultPartition, Start: 10 * second, Duration: 30 * second, StakeShare: 0.4}}
	result := runStudy(t, scenario)
	t.Logf("longest gap %v, drain %v", result.ComputeLongestGap(40*second, 80*second), result.ComputeDrainTime(40*second, 80*second, 5*second))
}

func TestStudyFiftyThousandTransfers(t *testing.T) {
	scenario := newSharedHostScenario(t)
	scenario.Network = Network{MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 20 * time.Millisecond, IsInOrder: true, LossRate: 0.001, ValidatorMegabits: 1000}
	scenario.ValidatorsPerHost, scenario.CostFactor = 1, 1
	scenario.Phases = []Phase{{Duration: 6 * time.Second, Rate: 4000}, {Duration: 26 * time.Second, Rate: 50_000}}
	t.Logf("p99 %v from 6 s after the step", runStudy(t, scenario).ComputeP99(12*time.Second, 32*time.Second, nil))
}

// newLabScenario has the network of most files in scenarios, with one firm and two cores for each validator.
func newLabScenario(validatorCount int, megabits float64, phases ...Phase) Scenario {
	return Scenario{
		Seed: *firstSeed, ValidatorCount: validatorCount, FirmCount: min(validatorCount, 60), Step: 10 * time.Millisecond,
		Network:           Network{MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.01, ValidatorMegabits: megabits},
		ValidatorsPerHost: 1, CoresPerHost: 2, CostFactor: 1, OmitsUnusedEntries: true, Phases: phases, ClientTimeout: time.Minute,
	}
}

// TestStudyScenarios models the drains and load steps of the files in scenarios.
func TestStudyScenarios(t *testing.T) {
	const second = time.Second
	if !*studiesScenarios {
		t.Skip("pass -scenarios to run")
	}
	partition := func(scenario Scenario, duration time.Duration, alter func(*Scenario)) Scenario {
		scenario.Faults = []Fault{{Kind: FaultPartition, Start: 20 * second, Duration: duration, StakeShare: 0.45}}
		alter(&scenario)
		return scenario
	}
	inOrder := func(s *Scenario) { s.Network.IsInOrder = true }
	for name, scenario := range map[string]Scenario{
		"recovery-fast-links-12": partition(newLabScenario(12, 1000, Phase{Duration: 80 * second, Rate: 4000}), 30*second, func(*Scenario) {}),
		"recovery-24":            partition(newLabScenario(24, 250, Phase{Duration: 80 * second, Rate: 4000}), 30*second, inOrder),
		"recovery-24-basic": partition(newLabScenario(24, 250, Phase{Duration: 80 * second, Rate: 4000}), 30*second, func(s *Scenario) {
			s.Network.IsInOrder, s.ClientTimeout = true, 5*second
		}),
		"recovery-slow-links-48": partition(newLabScenario(48, 110, Phase{Duration: 60 * second, Rate: 2200}), 10*second, func(*Scenario) {}),
		"recovery-slow-cores-180": partition(newLabScenario(180, 250, Phase{Duration: 100 * second, Rate: 4000}), 30*second, func(s *Scenario) {
			s.Network.IsInOrder, s.ClientTimeout, s.ValidatorsPerHost, s.CoresPerHost, s.CostFactor, s.ThreadCount = true, 5*second, 8, 8, 2, 4
		}),
		"load-step-12": newLabScenario(12, 1000, Phase{Duration: 20 * second, Rate: 4000}, Phase{Duration: 20 * second, Rate: 25_000}, Phase{Duration: 20 * second, Rate: 4000}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, start := Run(scenario), 20*second
			if len(scenario.Faults) > 0 {
				start = scenario.Faults[0].getEnd()
			}
			var worstP99 time.Duration
			for _, row := range result.Timeline {
				worstP99 = max(worstP99, row.P99)
			}
			if *printsTimeline {
				t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
			}
			t.Logf("violations %v; usual p99 %v, worst second %v, drain %v, gap %v; batched %.2f and received %.2f bytes for each payload byte",
				result.Violations, result.UsualP99, worstP99, result.ComputeDrainTime(start, time.Hour, result.UsualP99*5/4), result.ComputeLongestGap(start, scenario.computeLoadEnd()),
				float64(result.BatchedBytes)/float64(result.PayloadBytes), float64(result.ReceivedBytes)/float64(result.PayloadBytes))
		})
	}
}
