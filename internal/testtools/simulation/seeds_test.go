package simulation

import (
	"flag"
	"reflect"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestRandomScenarios and TestRandomStalls")
	seedCount      = flag.Uint64("seeds", 300, "number of seeds of TestRandomScenarios and TestRandomStalls")
	validatorCount = flag.Int("validators", 0, "network size of TestRandomScenarios and TestRandomStalls; 0 draws a small one")
	logsMessages   = flag.Bool("log-messages", false, "print the scenario and every message of TestRandomScenarios and TestRandomStalls")
)

// maxReportedSeeds stops a run early once the defect is evident.
const maxReportedSeeds = 5

func TestRandomScenarios(t *testing.T) { runSeeds(t, GenerateScenario) }

func TestRandomStalls(t *testing.T) { runSeeds(t, GenerateStallScenario) }

func runSeeds(t *testing.T, generateScenario func(seed uint64, validatorCount int) Scenario) {
	require.SkipInShortMode(t)
	var offset, failureCount, blockCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failureCount.Load() < maxReportedSeeds {
				index := offset.Add(1) - 1
				if index >= *seedCount {
					return
				}
				scenario := generateScenario(*firstSeed+index, *validatorCount)
				if *logsMessages {
					t.Logf("%+v", scenario)
					scenario.Log = t.Output()
				}
				result := Run(scenario)
				blockCount.Add(uint64(len(result.Blocks)))
				if result.Violation != nil {
					failureCount.Add(1)
					t.Errorf("%v\nreplay with: -run '%s$' -first-seed %d -seeds 1 -validators %d", result.Violation, t.Name(), *firstSeed+index, *validatorCount)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds from %d: %d certified blocks, %d violations", min(offset.Load(), *seedCount), *firstSeed, blockCount.Load(), failureCount.Load())
}

func TestRandomScenariosWithRealCryptography(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		scenario := GenerateScenario(seed, 4)
		scenario.UsesRealCryptography, scenario.IsEncoded = true, true
		scenario.Parameters.EpochRounds, scenario.Parameters.RoundIntervalMillis, scenario.HealthyRounds = 4, 2000, 6
		runScenario(t, scenario)
	}
}

// In this run a validator applies another block less than 15 ms after it sent a prepare.
func TestNoPrepareIsCopiedAfterItsRoundIsApplied(t *testing.T) {
	t.Parallel()
	runScenario(t, GenerateScenario(45797, 0))
}

// Larger networks take minutes: run TestRandomScenarios with -validators 2000.
func TestRandomScenarioWithManyValidators(t *testing.T) {
	t.Parallel()
	runScenario(t, GenerateScenario(1, 150))
}

func TestSeedReplaysExactly(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	traces := make(map[uint64]bool)
	for seed := uint64(1); seed <= 20; seed++ {
		first, second := Run(GenerateScenario(seed, 7)), Run(GenerateScenario(seed, 7))
		if !reflect.DeepEqual(first, second) {
			t.Errorf("seed %d has traces %x and %x, expected equal results", seed, first.Trace, second.Trace)
		}
		traces[first.Trace] = true
	}
	if len(traces) != 20 {
		t.Errorf("20 seeds have %d distinct traces", len(traces))
	}
}

func runScenario(t *testing.T, scenario Scenario) Result {
	t.Helper()
	require.SkipInShortMode(t)
	result := Run(scenario)
	if result.Violation != nil {
		t.Fatalf("seed %d: %v", scenario.Seed, result.Violation)
	}
	return result
}
