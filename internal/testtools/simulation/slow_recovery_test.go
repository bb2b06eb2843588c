package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const recoverySeedCount = 60

// newRecoveryScenario has a quorum that needs validator 0, which has slowness until a HealAt that depends on seed.
func newRecoveryScenario(seed uint64, slowness Slowness) Scenario {
	scenario := newSlowQuorumScenario(seed, 4, 1, Silent, slowness)
	scenario.HealAt, scenario.HealthyRounds = steadyTime+100*time.Second+time.Duration(seed)*time.Second, 5
	scenario.RecoverAt = scenario.HealAt
	return scenario
}

// findSlowResumptions runs each seed, and returns an error if any exceeds MaxHealthyGap. Another violation fails the test.
func findSlowResumptions(t *testing.T, buildScenario func(seed uint64) Scenario) error {
	t.Helper()
	var violations []error
	for seed := uint64(1); seed <= recoverySeedCount; seed++ {
		switch violation := Run(buildScenario(seed)).Violation; {
		case errors.Is(violation, ErrSlowResumption):
			violations = append(violations, fmt.Errorf("seed %d: %w", seed, violation))
		case violation != nil:
			t.Fatalf("seed %d: %v", seed, violation)
		}
	}
	if len(violations) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d seeds, first %w", len(violations), recoverySeedCount, violations[0])
}

func TestLedgerResumesAfterASlowDiskAndAShortPartition(t *testing.T) {
	t.Parallel()
	runSeeds := func(slowness Slowness) error {
		return findSlowResumptions(t, func(seed uint64) Scenario {
			const partitionDuration = 3 * time.Second
			scenario := newRecoveryScenario(seed, slowness)
			scenario.RecoverAt, scenario.MaxHealthyGap = scenario.HealAt-partitionDuration, 14*time.Second
			scenario.Faults = []Fault{{Kind: Partition, At: scenario.RecoverAt, Duration: partitionDuration, Targets: []protocol.ValidatorID{0}}}
			return scenario
		})
	}
	if err := runSeeds(Slowness{}); err != nil {
		t.Fatalf("without a slow disk: %v", err)
	}
	require.ExpectFailure(t, "consensus-extension-outlasts-short-partition", runSeeds(Slowness{Sync: 5 * time.Second}))
}

func TestLedgerResumesAfterAPartialLinkRecovery(t *testing.T) {
	t.Parallel()
	recovered := Slowness{Delay: 550 * millisecond}
	runSeeds := func(slowness Slowness) error {
		return findSlowResumptions(t, func(seed uint64) Scenario {
			scenario := newRecoveryScenario(seed, slowness)
			scenario.RecoveredValidators, scenario.MaxHealthyGap = map[protocol.ValidatorID]Slowness{0: recovered}, 30*time.Second
			return scenario
		})
	}
	if err := runSeeds(recovered); err != nil {
		t.Fatalf("with a constant delay of %v: %v", recovered.Delay, err)
	}
	require.ExpectFailure(t, "consensus-partial-link-recovery-resumes-late", runSeeds(Slowness{Delay: 4 * time.Second}))
}
