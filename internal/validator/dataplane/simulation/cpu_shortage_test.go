package simulation

import (
	"testing"
	"time"
)

// The validators have a little less CPU time than the load needs, and clients retry at any validator.
func TestWorkShrinksWhileTheCPUIsShort(t *testing.T) {
	t.Parallel()
	scenario := Scenario{
		Seed: *firstSeed, ValidatorCount: 120, FirmCount: 60, Step: 20 * time.Millisecond,
		Network:           Network{MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.01, ValidatorMegabits: 1000},
		ValidatorsPerHost: 40, CoresPerHost: 1, CostFactor: 1.45, ReportsTimerDelay: true,
		Phases: []Phase{{Duration: 60 * time.Second, Rate: 200}}, ClientTimeout: 5 * time.Second, UsesAnyValidator: true,
	}
	result := runScenario(t, scenario)
	if gap := result.ComputeLongestGap(0, scenario.computeLoadEnd()); gap > 3*roundInterval {
		t.Errorf("violation of %s: blocks were %v apart, expected at most %v", CheckUsualLatency, gap, 3*roundInterval)
	}
}
