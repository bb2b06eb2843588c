package simulation

import (
	"testing"
	"time"
)

func TestDisplacedProposalsAreRarelyValidated(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 32, WANLinks)
	scenario.Parameters.RoundIntervalMillis, scenario.Costs.Execution = 250, 4*millisecond
	scenario.HealthyRounds, scenario.HealthyTimeout = 120, time.Hour
	result := runScenario(t, scenario)
	if count := getValidationsPerRound(result); count > 1.3 {
		t.Errorf("a validator validated %.2f proposals a round, expected at most 1.3", count)
	}
}

func getValidationsPerRound(result Result) float64 {
	return float64(result.ValidationCount) / float64(len(result.Blocks)*len(result.Statuses))
}
