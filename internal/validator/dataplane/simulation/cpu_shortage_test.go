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

// The first host has four gateways, too little CPU time for their signature checks, and enough for the rest. Their clients
// can use no other host.
func TestValidatorsOnAStarvedHostFollowTheLedgerAndServeTheirClients(t *testing.T) {
	t.Parallel()
	scenario := newHaltScenario(*firstSeed, 32, 4000)
	scenario.FirmCount, scenario.ValidatorsPerHost, scenario.CoresPerHost, scenario.CostFactor = 8, 4, 4, 3
	scenario.StealShares, scenario.ReportsTimerDelay = []float64{0.58}, true
	scenario.Phases[0].Duration, scenario.Faults = 40*time.Second, nil
	result := runScenario(t, scenario)
	if limit := 4 * roundInterval; result.UsualP99 > limit || result.LastLagTime > 0 {
		t.Errorf("violation of %s: the p99 is %v and a validator lagged at %v, expected at most %v and no lag", CheckUsualLatency, result.UsualP99, result.LastLagTime, limit)
	}
}
