package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

func TestLedgerResumesAfterASlowDiskAndAShortPartition(t *testing.T) {
	t.Parallel()
	const partitionDuration = 3 * time.Second
	for seed := uint64(1); seed <= recoverySeedCount; seed++ {
		scenario := newRecoveryScenario(seed, Slowness{Sync: 5 * time.Second})
		scenario.RecoverAt, scenario.MaxHealthyGap = scenario.HealAt-partitionDuration, 14*time.Second
		scenario.Faults = []Fault{{Kind: Partition, At: scenario.RecoverAt, Duration: partitionDuration, Targets: []protocol.ValidatorID{0}}}
		runScenario(t, scenario)
	}
}

func TestLedgerResumesAfterAPartialLinkRecovery(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= recoverySeedCount; seed++ {
		scenario := newRecoveryScenario(seed, Slowness{Delay: 4 * time.Second})
		scenario.RecoveredValidators = map[protocol.ValidatorID]Slowness{0: {Delay: 550 * millisecond}}
		scenario.MaxHealthyGap = 30 * time.Second
		runScenario(t, scenario)
	}
}

// Both sides vote in every step during the partition, for different proposals.
func TestLedgerResumesAfterASplitLastStep(t *testing.T) {
	t.Parallel()
	const partitionDuration = 40 * time.Second
	for seed := uint64(1); seed <= recoverySeedCount; seed++ {
		scenario := newRecoveryScenario(seed, Slowness{Sync: 5 * time.Second})
		scenario.RecoverAt, scenario.MaxHealthyGap = scenario.HealAt-partitionDuration, 14*time.Second
		scenario.Faults = []Fault{{Kind: Partition, At: scenario.RecoverAt, Duration: partitionDuration, Targets: []protocol.ValidatorID{0}, IsOneWay: seed%2 == 0}}
		runScenario(t, scenario)
	}
}

// The disk of validator 3 hangs, so it answers probes from an old round.
func TestExtensionDoesNotWaitForAValidatorInAnOldRound(t *testing.T) {
	t.Parallel()
	const lossDuration = 10 * time.Second
	for seed := uint64(1); seed <= recoverySeedCount; seed++ {
		scenario := newRecoveryScenario(seed, Slowness{Sync: 5 * time.Second})
		scenario.SetBehavior(Censor, 3) // Only honest validators must reach the final height.
		scenario.SlowValidators[3] = Slowness{Sync: 10 * time.Hour}
		scenario.RecoverAt, scenario.MaxHealthyGap = scenario.HealAt-lossDuration, 14*time.Second
		scenario.Faults = []Fault{{Kind: DropMessages, At: scenario.RecoverAt, Duration: lossDuration, Targets: []protocol.ValidatorID{0}, Kinds: listMessageKinds()}}
		runScenario(t, scenario)
	}
}

// A third of the small validators have no seat in a step and send no vote, so their peers still expect seats from them.
func TestLedgerResumesAfterANarrowSplitAmongSmallValidators(t *testing.T) {
	t.Parallel()
	const partitionDuration = 40 * time.Second
	scenario := NewScenario(7, 24, WANLinks)
	scenario.Stakes[0] = append([]uint64{27, 27, 26}, slices.Repeat([]uint64{1}, 21)...)
	scenario.SetBehavior(Silent, 2)
	scenario.SlowAt, scenario.SlowValidators = steadyTime, map[protocol.ValidatorID]Slowness{0: {Sync: 5 * time.Second}}
	scenario.HealAt, scenario.HealthyRounds, scenario.HealthyTimeout = steadyTime+115*time.Second, 5, time.Hour
	scenario.RecoverAt, scenario.MaxHealthyGap = scenario.HealAt-partitionDuration, 14*time.Second
	scenario.Faults = []Fault{{Kind: Partition, At: scenario.RecoverAt, Duration: partitionDuration, Targets: []protocol.ValidatorID{0}}}
	runScenario(t, scenario)
}

// Validator 3 fails to start several times while the quorum needs validator 0, whose slow disk then hangs.
func TestLedgerResumesWhenAValidatorReturnsAfterFailedStarts(t *testing.T) {
	t.Parallel()
	const startInterval, failedStartCount = 20 * time.Second, 6
	for seed := uint64(1); seed <= 20; seed++ {
		scenario := newSlowQuorumScenario(seed, 4, 1, Honest, Slowness{Sync: 8 * time.Second})
		scenario.SetBehavior(Censor, 0) // Only honest validators must reach the final height.
		scenario.HealAt, scenario.HealthyRounds, scenario.MaxHealthyGap = 6*time.Minute+time.Duration(seed)*time.Second, 5, maxResumeTime
		scenario.RecoverAt, scenario.RecoveredValidators = scenario.HealAt-20*time.Second, map[protocol.ValidatorID]Slowness{0: {Sync: 10 * time.Hour}}
		for index := range time.Duration(failedStartCount + 1) {
			fault := Fault{Kind: Crash, At: time.Minute + index*startInterval, Duration: startInterval - millisecond, Targets: []protocol.ValidatorID{3}}
			if index == failedStartCount {
				fault.Duration = time.Hour
			}
			scenario.Faults = append(scenario.Faults, fault)
		}
		runScenario(t, scenario)
	}
}

// The first round fails the periods whose wait for ticks is too short.
func TestLedgerAdvancesWithSlowQuorumUnderVersion4(t *testing.T) {
	t.Parallel()
	for name, slowness := range map[string]Slowness{"link": {Delay: 2 * time.Second}, "disk": {Sync: 5 * time.Second}, "CPU": {Execution: 5 * time.Second}} {
		for seed := uint64(1); seed <= 5; seed++ {
			scenario := newSlowQuorumScenario(seed, 4, 1, Silent, slowness)
			scenario.InitialVersion, scenario.ActivationEpoch, scenario.MaxHealthyGap = protocol.Version4, 1000, 90*time.Second
			blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
			requireBatches(t, blocks)
			expectAtMost(t, fmt.Sprint("the mean interval with a slow ", name, " and seed ", seed), getMeanInterval(blocks), 20*time.Second)
		}
	}
}
