package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newSlowQuorumScenario has equal validators, of which the last ones are faulty. The quorum needs all the others,
// and from steadyTime on the first slowCount have slowness.
func newSlowQuorumScenario(seed uint64, validatorCount, slowCount int, behavior Behavior, slowness Slowness) Scenario {
	scenario := NewScenario(seed, validatorCount, WANLinks)
	ids := scenario.ListValidators()
	scenario.Stakes[0] = slices.Repeat([]uint64{1}, validatorCount)
	scenario.SetBehavior(behavior, ids[validatorCount*2/3+1:]...)
	scenario.SlowAt, scenario.SlowValidators = steadyTime, make(map[protocol.ValidatorID]Slowness)
	for _, id := range ids[:slowCount] {
		scenario.SlowValidators[id] = slowness
	}
	scenario.StallAt, scenario.KeepsStalling = steadyTime, true
	scenario.HealAt, scenario.HealthyRounds, scenario.HealthyTimeout = steadyTime, 12, time.Hour
	return scenario
}

func TestLedgerAdvancesWithSlowQuorum(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		validatorCount, slowCount int
		behavior                  Behavior
		slowness                  Slowness
		maxGap                    time.Duration
	}{
		"link with jitter":       {4, 1, Silent, Slowness{Jitter: 3 * time.Second}, 45 * time.Second},
		"link":                   {16, 2, Silent, Slowness{Delay: 2 * time.Second}, time.Minute},
		"very slow link":         {7, 1, Silent, Slowness{Delay: 10 * time.Second}, 5 * time.Minute},
		"one disk":               {4, 1, Silent, Slowness{Sync: 2500 * millisecond}, 45 * time.Second},
		"several disks":          {16, 6, Silent, Slowness{Sync: 5 * time.Second}, 90 * time.Second},
		"very slow disk":         {4, 1, Silent, Slowness{Sync: 35 * time.Second}, 4 * time.Minute},
		"one CPU":                {7, 1, Silent, Slowness{Execution: 5 * time.Second}, 3 * time.Minute},
		"every CPU":              {16, 16, Honest, Slowness{Execution: 5 * time.Second}, 3 * time.Minute},
		"link and false timeout": {7, 1, Stall, Slowness{Delay: 2 * time.Second}, 3 * time.Minute},
		"disk and false timeout": {7, 1, Stall, Slowness{Sync: 10 * time.Second}, 5 * time.Minute},
		"CPU and false timeout":  {7, 1, Stall, Slowness{Execution: 10 * time.Second}, 3 * time.Minute},
	} {
		for seed := uint64(1); seed <= 5; seed++ {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				scenario := newSlowQuorumScenario(seed, test.validatorCount, test.slowCount, test.behavior, test.slowness)
				scenario.MaxHealthyGap = test.maxGap
				blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
				nonemptyCount := len(slices.DeleteFunc(slices.Clone(blocks), func(block BlockReport) bool { return len(block.Block.Manifest) == 0 }))
				if 2*nonemptyCount < len(blocks) {
					t.Errorf("%d of %d blocks have batches, expected at least half", nonemptyCount, len(blocks))
				}
				t.Logf("mean interval is %v, longest %v, %d nonempty", getMeanInterval(blocks), getMaxGap(blocks), nonemptyCount)
			})
		}
	}
}

// Faulty stake completes the ticks, so only an extension waits for the slow validator.
func TestLedgerAdvancesWithVotesSlowerThanAMinute(t *testing.T) {
	t.Parallel()
	for _, slowness := range []Slowness{{Sync: 90 * time.Second}, {Delay: 40 * time.Second}} {
		scenario := newSlowQuorumScenario(1, 4, 1, Stall, slowness)
		scenario.HealthyRounds, scenario.HealthyTimeout = 5, 4*time.Hour
		blocks := runScenario(t, scenario).Blocks
		requireBatches(t, blocks[len(blocks)-2:])
	}
}

// A block that is built on its parent's lock would be too old after the slow validator's next two writes.
func TestVerySlowDiskRarelyFailsAPeriod(t *testing.T) {
	t.Parallel()
	var extraPeriodCount, blockCount int
	for seed := uint64(1); seed <= 5; seed++ {
		blocks := listBlocksAfter(runScenario(t, newSlowQuorumScenario(seed, 4, 1, Silent, Slowness{Sync: 35 * time.Second})), steadyTime)
		extraPeriodCount, blockCount = extraPeriodCount+countExtraPeriods(blocks), blockCount+len(blocks)
	}
	if 4*extraPeriodCount > blockCount {
		t.Errorf("%d of %d rounds needed a second period, expected at most 25%%", extraPeriodCount, blockCount)
	}
}

// Many of these rounds split the committee, and the slow validator measures shorter waits than the others.
func TestExtensionsStayShortOnALinkWithJitter(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 150; seed++ {
		scenario := newSlowQuorumScenario(seed, 4, 1, Silent, Slowness{Jitter: 3 * time.Second})
		scenario.SlowAt, scenario.HealAt, scenario.MaxHealthyGap = 10*time.Second, 10*time.Second, 45*time.Second
		runScenario(t, scenario)
	}
}

// The others cannot get the batches of the slow validator's proposals in time, and need its committee seats.
func TestLastStepJoinsTheLeadingProposal(t *testing.T) {
	t.Parallel()
	var extraPeriodCount, blockCount int
	for seed := uint64(1); seed <= 20; seed++ {
		scenario := newSlowQuorumScenario(seed, 4, 1, Silent, Slowness{Delay: 2 * time.Second})
		scenario.SetBehavior(WithholdData, 0)
		scenario.HealthyRounds = 30
		blocks := listBlocksAfter(runScenario(t, scenario), steadyTime+time.Minute)
		extraPeriodCount, blockCount = extraPeriodCount+countExtraPeriods(blocks), blockCount+len(blocks)
	}
	if 20*extraPeriodCount > blockCount {
		t.Errorf("%d of %d rounds needed a second period, expected at most 5%%", extraPeriodCount, blockCount)
	}
	t.Logf("%d of %d rounds needed a second period", extraPeriodCount, blockCount)
}

func TestLedgerResumesSoonAfterCongestionEnds(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 40; seed++ {
		scenario := NewScenario(seed, 4, WANLinks)
		scenario.Links.MinDelay, scenario.Links.MaxDelay = 9700*millisecond, 9700*millisecond
		scenario.HealAt, scenario.MaxHealthyGap = 5*time.Minute+time.Duration(seed)*3*time.Second, 15*time.Second
		// The packets that are queued at the end are lost.
		scenario.Faults = []Fault{{Kind: DropMessages, At: scenario.HealAt - 10*time.Second, Duration: time.Hour, Targets: scenario.ListValidators(), Kinds: listMessageKinds()}}
		runScenario(t, scenario)
	}
}

// A slow validator has the effect of a faulty one that delays its votes. The extension that it caused must end
// when the absent validator returns, although the slow one then stops.
func TestReturnOfAbsentStakeEndsTheExtension(t *testing.T) {
	t.Parallel()
	for _, kind := range []FaultKind{Crash, Pause, Partition} {
		for seed := uint64(1); seed <= 20; seed++ {
			scenario := NewScenario(seed, 4, WANLinks)
			scenario.Stakes[0] = []uint64{1, 1, 1, 1}
			scenario.SetBehavior(Stall, 3)
			scenario.SlowAt, scenario.SlowValidators = steadyTime, map[protocol.ValidatorID]Slowness{3: {Delay: 8 * time.Second}}
			scenario.StallAt, scenario.HealAt, scenario.MaxHealthyGap = steadyTime, 10*time.Minute+time.Duration(seed)*3*time.Second, maxResumeTime
			scenario.Faults = []Fault{{Kind: kind, At: steadyTime, Duration: time.Hour, Targets: []protocol.ValidatorID{0}}}
			runScenario(t, scenario)
		}
	}
}

// Validator 3 announces each start, and stops before it can vote.
func TestCrashLoopDoesNotHaltASlowQuorum(t *testing.T) {
	t.Parallel()
	const restartInterval, loopDuration, maxGap = 3 * time.Second, 10 * time.Minute, 150 * time.Second
	for seed := uint64(1); seed <= 10; seed++ {
		scenario := newSlowQuorumScenario(seed, 4, 1, Honest, Slowness{Sync: 8 * time.Second})
		scenario.HealAt, scenario.HealthyRounds = steadyTime+loopDuration, 1
		for at := steadyTime; at < scenario.HealAt; at += restartInterval {
			scenario.Faults = append(scenario.Faults, Fault{Kind: Crash, At: at, Duration: restartInterval - millisecond, Targets: []protocol.ValidatorID{3}})
		}
		expectAtMost(t, fmt.Sprint("the longest gap of seed ", seed), getMaxGap(runScenario(t, scenario).Blocks), maxGap)
	}
}
