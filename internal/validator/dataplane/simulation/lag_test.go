package simulation

import (
	"testing"
	"time"
)

// A fifth of stake misses five blocks, which is too few to unsubscribe. Catch-up alone trails the head at the higher rate.
func TestValidatorsThatMissAFewBlocksCatchUpDuringTheBroadcast(t *testing.T) {
	const healTime = 20 * time.Second
	for name, testCase := range map[string]struct {
		rate, megabits float64
		maxLagTime     time.Duration
	}{
		"slow links": {4000, 100, 12 * time.Second},
		"high rate":  {20_000, 1000, 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runScenario(t, Scenario{
				Seed: 1, ValidatorCount: 24, FirmCount: 6, Step: 20 * time.Millisecond,
				Network:           Network{MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.01, ValidatorMegabits: testCase.megabits},
				ValidatorsPerHost: 1, CoresPerHost: 2, CostFactor: 1, ClientTimeout: 5 * time.Second,
				Phases: []Phase{{Duration: healTime + testCase.maxLagTime + 15*time.Second, Rate: testCase.rate}},
				Faults: []Fault{{Kind: FaultPartition, Start: healTime / 2, Duration: healTime / 2, StakeShare: 0.2}},
			})
			lagTime := result.LastLagTime - healTime
			if t.Logf("validators lagged for %v after the partition", lagTime); lagTime <= 0 || lagTime > testCase.maxLagTime {
				t.Errorf("violation of %s: expected a lag of at most %v", CheckLagShrinks, testCase.maxLagTime)
			}
		})
	}
}
