package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func requireBatches(t *testing.T, blocks []BlockReport) {
	t.Helper()
	if index := slices.IndexFunc(blocks, func(block BlockReport) bool { return len(block.Block.Manifest) == 0 }); index >= 0 {
		t.Errorf("block %d is empty", blocks[index].Block.Header.Height)
	}
}

func TestQuorumMayNeedAValidatorWithASlowClock(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isRestarted, hasWrongTimeServer bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		scenario := NewScenario(1, 16, WANLinks)
		scenario.Stakes[0], scenario.StartSpread, scenario.HealAt = slices.Repeat([]uint64{1}, 16), time.Second, 7*time.Minute
		slow := []protocol.ValidatorID{0}
		scenario.Faults = []Fault{
			{Kind: SkewClock, Duration: time.Hour, Targets: slow, Offset: -2 * time.Minute, HasWrongTimeServer: test.hasWrongTimeServer},
			{Kind: Crash, At: steadyTime, Duration: time.Hour, Targets: scenario.ListValidators()[11:]},
		}
		if test.isRestarted {
			scenario.Faults = append(scenario.Faults, Fault{Kind: Crash, At: time.Minute, Duration: time.Second, Targets: slow})
		}
		blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
		expectAtMost(t, "longest gap", getMaxGap(blocks), 15*time.Second)
		expectAtMost(t, "mean interval", getMeanInterval(blocks), 2500*millisecond)
		requireBatches(t, blocks)
	}
}

func TestVerySlowClocksOfMoreThanOneThirdRarelyFailAPeriod(t *testing.T) {
	t.Parallel()
	for _, hasWrongTimeServer := range []bool{false, true} {
		scenario := newClockScenario(0.44, -10*time.Minute, 0, 7*time.Minute)
		scenario.StartSpread, scenario.HealthyRounds, scenario.Faults[0].HasWrongTimeServer = time.Second, 30, hasWrongTimeServer
		result := runScenario(t, scenario)
		blocks := listBlocksAfter(result, steadyTime)
		if count := countExtraPeriods(blocks); count > 3 {
			t.Errorf("%d of %d rounds needed a second period with hasWrongTimeServer=%t, expected at most 3", count, len(blocks), hasWrongTimeServer)
		}
		requireBatches(t, blocks)
		expectTrueTime(t, listBlocksAfter(result, scenario.HealAt+20*time.Second))
	}
}

func TestCorrectClockThatStartsLateKeepsLedgerTime(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5, WANLinks)
	scenario.Stakes[0], scenario.HealAt = slices.Repeat([]uint64{1}, 5), steadyTime+time.Minute
	ids := scenario.ListValidators()
	scenario.Faults = []Fault{
		{Kind: Crash, At: steadyTime, Duration: 2 * time.Second, Targets: ids[:4]},
		{Kind: Crash, At: steadyTime, Duration: 9 * time.Second, Targets: ids[4:]},
		{Kind: SkewClock, At: steadyTime + time.Second, Duration: 30 * time.Second, Targets: ids[:4], Offset: time.Hour},
	}
	result := runScenario(t, scenario)
	for _, block := range result.Blocks {
		if timeError := getTimeError(block); timeError > time.Second {
			t.Fatalf("block %d is %v ahead", block.Block.Header.Height, timeError)
		}
	}
	blocks := listBlocksAfter(result, steadyTime+15*time.Second)
	expectTrueTime(t, blocks)
	requireBatches(t, blocks)
}

func TestPaymentsResumeAfterLongHaltWithAbsentStake(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5, WANLinks)
	scenario.Stakes[0], scenario.HealAt = slices.Repeat([]uint64{1}, 5), 2*time.Hour
	scenario.SetBehavior(Silent, 4)
	scenario.Faults = []Fault{{Kind: Crash, At: steadyTime, Duration: scenario.HealAt, Targets: scenario.ListValidators()}}
	scenario.HealthyRounds = 40
	result := runScenario(t, scenario)
	blocks := listBlocksAfter(result, scenario.HealAt+12*time.Second)
	requireBatches(t, blocks)
	expectTrueTime(t, slices.DeleteFunc(listBlocksAfter(result, scenario.HealAt), func(block BlockReport) bool { return len(block.Block.Manifest) == 0 }))
	if offset := result.Statuses[0].ClockOffset; len(blocks) == 0 || offset != 0 {
		t.Errorf("%d blocks follow, and ClockOffset is %v; expected some blocks and 0", len(blocks), offset)
	}
}

// Late proposals give the same clock samples as a clock that is ahead.
func TestOnlyAWrongClockMovesTheVerifiedTime(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(*Scenario){
		"delay": func(s *Scenario) {
			s.SlowValidators = map[protocol.ValidatorID]Slowness{0: {Delay: 15 * time.Second}}
		},
		"clock": func(s *Scenario) {
			s.Faults = []Fault{{Kind: SkewClock, Duration: time.Hour, Targets: []protocol.ValidatorID{0}, Offset: 15 * time.Second, HasWrongTimeServer: true}}
		},
	} {
		scenario := NewScenario(1, 7, WANLinks)
		scenario.Stakes[0], scenario.StartSpread, scenario.HealAt = slices.Repeat([]uint64{1}, 7), time.Second, 3*time.Minute
		disturb(&scenario)
		status := runScenario(t, scenario).Statuses[0]
		if name == "delay" && status.ClockOffset > -10*time.Second {
			t.Fatalf("ClockOffset is %v, expected the delay to show in the clock samples", status.ClockOffset)
		}
		expectAtMost(t, name+": error of the verified time", (time.Duration(status.ClockOrigin-startTime) * millisecond).Abs(), 1100*millisecond)
	}
}
