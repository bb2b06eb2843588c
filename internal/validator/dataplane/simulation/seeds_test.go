package simulation

import (
	"errors"
	"flag"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestRandomScenarios, and seed of the TestStudy tests")
	seedCount      = flag.Uint64("seeds", 2, "number of seeds of TestRandomScenarios")
	runsOpenSeeds  = flag.Bool("open-seeds", false, "run TestSeedsOfOpenBugs")
	printsTimeline = flag.Bool("timeline", false, "log each run's timeline")
)

// runScenario fails the test on any violation.
func runScenario(t *testing.T, scenario Scenario) *Result {
	t.Helper()
	result := Run(scenario)
	if *printsTimeline {
		t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
	if t.Failed() {
		t.Logf("scenario %+v", scenario)
	}
	return result
}

func TestRandomScenarios(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, Generate(seed))
		})
	}
}

func TestRandomScenariosAtLimits(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount, 4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, GenerateAtLimits(seed))
		})
	}
}

// Each seed violated a check because of the cause that names it.
func TestPinnedSeeds(t *testing.T) {
	t.Parallel()
	for cause, seed := range map[string]uint64{
		"a proposal lists an old batch of a flood":    10,
		"repair asks peers that lack the same shards": 50123,
		"a faulty batcher feigns loss":                51163,
		"an honest window counts as an overrun":       50993,
		"retries leave a batch of their own firm":     50109,
		"deferrals end before the owner's queue does": 7,
		"a restarted validator's clock is ahead":      50162,
		"a drain sends too many copies":               52,
		"repairs delay the quorum at any load":        51371,
		"denials reopen the verdicts on a gateway":    72663,
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			runScenario(t, Generate(seed))
		})
	}
}

// In these seeds, faulty stake has delayed an honest firm's transfers by over two rounds. Runs are chaotic, so any change
// to consensus or the transport can change which of them fail. Their number is bounded instead.
func TestSeedsOfOpenBugs(t *testing.T) {
	if !*runsOpenSeeds {
		t.Skip("pass -open-seeds to run")
	}
	const maxFailedCount = 4
	seeds := []uint64{47, 203, 50618, 51814, 80440, 80768, 80833, 208958, 210621}
	delays := make([]error, len(seeds))
	var runs sync.WaitGroup
	for index, seed := range seeds {
		runs.Go(func() {
			for _, violation := range Run(Generate(seed)).Violations {
				if violation.Check != CheckNoSmallTarget {
					t.Errorf("seed %d: %v", seed, violation)
				}
				delays[index] = fmt.Errorf("seed %d: %v", seed, violation)
			}
		})
	}
	// 30% of stake floods links with 300 ms of jitter.
	floodSeeds := []uint64{300206, 300310}
	floodDelays := make([]error, len(floodSeeds))
	for index, seed := range floodSeeds {
		runs.Go(func() {
			for _, violation := range Run(Generate(seed)).Violations {
				if violation.Check == CheckFairShare {
					floodDelays[index] = fmt.Errorf("seed %d: %v", seed, violation)
				}
			}
		})
	}
	runs.Wait()
	delays = slices.DeleteFunc(delays, func(delay error) bool { return delay == nil })
	if len(delays) > maxFailedCount {
		t.Errorf("%d seeds failed, expected at most %d: %v", len(delays), maxFailedCount, delays)
	}
	require.ExpectFailure(t, "faulty-stake-delays-a-firm", errors.Join(append(delays, floodDelays...)...))
}

func TestResultDependsOnlyOnTheSeed(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 14*time.Second)
	scenario.Phases[0].Rate = 500
	scenario.Faults = []Fault{
		{Kind: FaultKill, Start: time.Second, Duration: 9 * time.Second, StakeShare: 0.2},
		{Kind: FaultReplay, Start: 2 * time.Second, Duration: 4 * time.Second, StakeShare: 0.1},
	}
	expected := Run(scenario)
	if scenario.ThreadCount = 3; !reflect.DeepEqual(Run(scenario), expected) {
		t.Error("the same seed gave another result on 3 threads")
	}
	if scenario.Seed++; reflect.DeepEqual(Run(scenario), expected) {
		t.Error("another seed gave the same result")
	}
}
