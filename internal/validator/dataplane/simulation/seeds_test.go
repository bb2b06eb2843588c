package simulation

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestRandomScenarios, and seed of the TestStudy tests")
	seedCount      = flag.Uint64("seeds", 2, "number of seeds of TestRandomScenarios")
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
