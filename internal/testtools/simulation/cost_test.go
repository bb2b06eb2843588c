package simulation

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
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

func TestThirdCopiesShortenPipelinedRoundsUnderJitter(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 32, JitterLinks)
	scenario.Parameters.RoundIntervalMillis, scenario.HealthyRounds, scenario.HealthyTimeout = 250, 100, time.Hour
	var total time.Duration
	blocks := runScenario(t, scenario).Blocks[20:100]
	for _, block := range blocks {
		total += block.AppliedAt[len(block.AppliedAt)/2] - block.BuiltAt
	}
	expectAtMost(t, "mean time to apply a block", total/time.Duration(len(blocks)), 800*millisecond)
}

func TestLaterStepsAddFewAggregators(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 100, WANLinks)
	scenario.Parameters.RoundIntervalMillis, scenario.Costs.Execution = 250, 4*millisecond
	scenario.Parameters.CommitteeThreshold = 80 // Step 0 then needs 50 of about 50 seats, so half of the rounds need step 1.
	scenario.HealthyRounds, scenario.HealthyTimeout = 60, time.Hour
	counters := runScenario(t, scenario).Statuses[0].Counters
	count := float64(counters.ReceivedMessages[consensus.KindCommitQuorum]) / float64(counters.Rounds)
	if count > 12.5 || counters.QuorumsByStep[1] < 20 {
		t.Errorf("%.1f aggregators sent a commit quorum in a round, and %d rounds needed step 1, expected at most 12.5 and at least 20", count, counters.QuorumsByStep[1])
	}
}

func getValidationsPerRound(result Result) float64 {
	return float64(result.ValidationCount) / float64(len(result.Blocks)*len(result.Statuses))
}
