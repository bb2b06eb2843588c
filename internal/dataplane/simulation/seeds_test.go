package simulation

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "first seed of TestRandomScenarios, and seed of the TestStudy tests")
	seedCount      = flag.Uint64("seeds", 2, "number of seeds of TestRandomScenarios")
	isStrict       = flag.Bool("strict", false, "also fail on the violations in openFaults")
	printsTimeline = flag.Bool("timeline", false, "log each run's timeline")
)

// openFaults has the checks that the data plane is known to fail under a fault. journal/data-plane-simulation.md
// has each cause. TestRandomScenarios logs these violations, and fails on any other.
var openFaults = map[FaultKind][]Check{
	FaultUnheard:         {CheckCannotDeliver},
	FaultTinyBatches:     {CheckFairShare},
	FaultLargeBatches:    {CheckFairShare, CheckUsualLatency},
	FaultPrivateBatches:  {CheckNoSmallTarget, CheckUsualLatency},
	FaultInvalidBatches:  {CheckNoSmallTarget},
	FaultFalseQueue:      {CheckNoSmallTarget},
	FaultFalseCredit:     {CheckNoSmallTarget},
	FaultSelectiveShards: {CheckNoSmallTarget},
}

// runScenario fails the test on any violation of a check that is not in openChecks.
func runScenario(t *testing.T, scenario Scenario, openChecks ...Check) *Result {
	t.Helper()
	result := Run(scenario)
	if *printsTimeline {
		t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
	}
	for _, violation := range result.Violations {
		if slices.Contains(openChecks, violation.Check) && !*isStrict {
			t.Log("known:", violation)
		} else {
			t.Error(violation)
		}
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
			scenario := Generate(seed)
			var openChecks []Check
			for _, fault := range scenario.Faults {
				openChecks = append(openChecks, openFaults[fault.Kind]...)
			}
			runScenario(t, scenario, openChecks...)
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
