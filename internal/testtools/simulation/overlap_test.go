package simulation

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRandomOverlaps(t *testing.T) { runSeeds(t, GenerateOverlapScenario) }

// Each epoch boundary starts or ends the pipelining, and so changes the extent of the restart fence.
func TestRandomIntervalChanges(t *testing.T) {
	runSeeds(t, func(seed uint64, validatorCount int) Scenario {
		scenario := GenerateOverlapScenario(seed, validatorCount)
		scenario.Parameters.EpochRounds, scenario.EpochIntervalsMillis = min(scenario.Parameters.EpochRounds, 7), []uint32{100, 1000}
		return scenario
	})
}

// newOverlapScenario has 4 equal validators and the shortest rounds. Version 5 starts at height 25.
func newOverlapScenario(seed uint64) Scenario {
	scenario := NewScenario(seed, 4, JitterLinks)
	scenario.Stakes[0], scenario.Parameters.RoundIntervalMillis, scenario.IsEncoded = []uint64{1, 1, 1, 1}, 100, true
	scenario.InitialVersion, scenario.ActivationEpoch, scenario.HealAt = protocol.Version4, 2, time.Minute
	return scenario
}

func TestEarlyPreparesShortenRoundsFromTheirActivation(t *testing.T) {
	t.Parallel()
	const seedCount = 12 // The 19 intervals before the activation vary too much for one seed.
	var before, after time.Duration
	for seed := uint64(1); seed <= seedCount; seed++ {
		scenario := newOverlapScenario(seed)
		scenario.UsesRealCryptography, scenario.HealAt = seed == 1, 35*time.Second
		result := runScenario(t, scenario)
		before, after = before+getMeanInterval(result.Blocks[5:24])/seedCount, after+getMeanInterval(result.Blocks[24:])/seedCount
		if result.EarlyPrepareCount == 0 {
			t.Errorf("seed %d: no prepare vote preceded its parent's certificate", seed)
		}
	}
	expectAtMost(t, "the mean interval of version 5", after, before*3/4)
}

// One validator loses power after a message, at each moment around the activation, and returns within milliseconds.
func TestPowerLossAfterEachVoteOfOverlappingRounds(t *testing.T) {
	t.Parallel()
	kinds := []consensus.Kind{consensus.KindPriority, consensus.KindCommitteeVote, consensus.KindPrepareVote, consensus.KindCommitVote}
	earlyPrepareCount := 0
	for seed := range uint64(96) {
		scenario := newOverlapScenario(seed)
		scenario.HealAt = 30 * time.Second
		disk := DiskFault(seed / 4 % 3)
		if disk == CurrentDisk {
			scenario.SetBehavior(Twins, 3)
		}
		for at := 15*time.Second + time.Duration(seed)*40*millisecond; at < scenario.HealAt; at += 4 * time.Second {
			scenario.Faults = append(scenario.Faults, Fault{Kind: CrashOnSend, At: at, Duration: millisecond, Targets: []protocol.ValidatorID{0}, Kinds: kinds[seed%4:][:1], Disk: disk})
		}
		earlyPrepareCount += runScenario(t, scenario).EarlyPrepareCount
	}
	if earlyPrepareCount < 1000 {
		t.Errorf("%d prepare votes were early, expected at least 1000", earlyPrepareCount)
	}
}
