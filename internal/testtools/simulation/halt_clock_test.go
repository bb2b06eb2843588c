package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	longHaltDuration = 20 * time.Minute
	longHaltEnd      = steadyTime + longHaltDuration
)

// newLongHaltScenario has 5 equal validators. Validator 4 stays down, and validator 3 ends the halt at longHaltEnd.
func newLongHaltScenario(duration time.Duration, faults ...Fault) Scenario {
	scenario := NewScenario(1, 5, WANLinks)
	ids := scenario.ListValidators()
	scenario.Stakes[0], scenario.HealAt = slices.Repeat([]uint64{1}, 5), longHaltEnd+duration
	scenario.Faults = append(faults,
		Fault{Kind: Crash, At: steadyTime, Duration: longHaltDuration, Targets: ids[3:4]},
		Fault{Kind: Crash, At: steadyTime, Duration: longHaltDuration + duration, Targets: ids[4:]})
	return scenario
}

// listBlocksAfterLongHalt returns the blocks from delay after the halt until shortly before the faults end.
func listBlocksAfterLongHalt(t *testing.T, scenario Scenario, delay time.Duration) []BlockReport {
	return slices.DeleteFunc(runScenario(t, scenario).Blocks, func(block BlockReport) bool {
		return block.BuiltAt < longHaltEnd+delay || block.BuiltAt >= scenario.HealAt-15*time.Second
	})
}

func skewClocksDuringHalt(offset time.Duration, targets ...protocol.ValidatorID) Fault {
	return Fault{Kind: SkewClock, At: steadyTime + time.Second, Duration: 2 * time.Hour, Targets: targets, Offset: offset}
}

func TestNeededValidatorMayStartWithASlowClockAfterALongHalt(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []protocol.ValidatorID{0, 3} {
		faults := []Fault{skewClocksDuringHalt(-10*time.Minute, 3)}
		for id := range restartedCount {
			faults = append(faults, Fault{Kind: Crash, At: longHaltEnd - time.Duration(id+1)*6*time.Minute, Duration: time.Second, Targets: []protocol.ValidatorID{id}})
		}
		blocks := listBlocksAfterLongHalt(t, newLongHaltScenario(7*time.Minute, faults...), 0)
		index := slices.IndexFunc(blocks, func(block BlockReport) bool { return getTimeError(block).Abs() < time.Second })
		if index < 0 {
			t.Fatalf("restartedCount=%d: none of %d blocks has the true time", restartedCount, len(blocks))
		}
		expectAtMost(t, "time to the first current block", blocks[index].BuiltAt-longHaltEnd, 20*time.Second)
		expectAtMost(t, "longest gap", getMaxGap(blocks[index:]), 15*time.Second)
		requireBatches(t, blocks[index:])
	}
}

// The needed validator's host reports its slow clock as synchronized.
func TestNeededValidatorMayStartWithAWrongTimeServerAfterALongHalt(t *testing.T) {
	t.Parallel()
	skew := skewClocksDuringHalt(-10*time.Minute, 3)
	skew.HasWrongTimeServer = true
	blocks := listBlocksAfterLongHalt(t, newLongHaltScenario(2*time.Minute, skew), 0)
	expectTrueTime(t, blocks)
	requireBatches(t, blocks)
	expectAtMost(t, "time to the first block", blocks[0].BuiltAt-longHaltEnd, maxResumeTime)
}

func restartAtEndOfHalt() Fault {
	return Fault{Kind: Crash, At: steadyTime, Duration: longHaltDuration, Targets: []protocol.ValidatorID{0, 1, 2}}
}

// The wall clocks of the needed validator's peers have jumped 10 minutes ahead during the halt.
func TestClocksOfUnderTwoThirdsThatAreAheadAfterALongHaltKeepLedgerTime(t *testing.T) {
	t.Parallel()
	blocks := listBlocksAfterLongHalt(t, newLongHaltScenario(7*time.Minute, skewClocksDuringHalt(10*time.Minute, 0, 1, 2)), 0)
	expectTrueTime(t, blocks)
	expectAtMost(t, "time to the first block", blocks[0].BuiltAt-longHaltEnd, maxResumeTime)
}

// All have just started, and 60% of stake is 10 minutes ahead of a needed 20%. No validator's inputs show which side is right.
func TestLedgerWaitsUntilDisagreeingClocksAreCorrected(t *testing.T) {
	t.Parallel()
	const errorDuration = 7 * time.Minute
	for _, skew := range []Fault{skewClocksDuringHalt(10*time.Minute, 0, 1, 2), skewClocksDuringHalt(-10*time.Minute, 3)} {
		for _, skew.HasWrongTimeServer = range []bool{false, true} {
			skew.Duration = longHaltEnd + errorDuration - skew.At
			blocks := listBlocksAfterLongHalt(t, newLongHaltScenario(errorDuration+time.Minute, skew, restartAtEndOfHalt()), 0)
			expectTrueTime(t, blocks)
			requireBatches(t, blocks)
			expectAtMost(t, "time from the correction to a block", blocks[0].BuiltAt-longHaltEnd-errorDuration, maxResumeTime)
			expectAtMost(t, "longest gap", getMaxGap(blocks), maxResumeTime)
		}
	}
}

func TestRestartsAtTheStartOfALongHaltKeepItsLength(t *testing.T) {
	t.Parallel()
	for _, spacing := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		faults := []Fault{skewClocksDuringHalt(-10*time.Minute, 3)}
		for index := range 6 {
			faults = append(faults, Fault{Kind: Crash, At: steadyTime + time.Duration(index+1)*spacing, Duration: 300 * time.Millisecond, Targets: []protocol.ValidatorID{protocol.ValidatorID(index % 3)}})
		}
		blocks := listBlocksAfterLongHalt(t, newLongHaltScenario(time.Minute, faults...), 0)
		index := slices.IndexFunc(blocks, func(block BlockReport) bool { return getTimeError(block).Abs() < 5*time.Second })
		if index < 0 {
			t.Fatalf("spacing=%v: none of %d blocks has the true time", spacing, len(blocks))
		}
		expectAtMost(t, "time to the first current block", blocks[index].BuiltAt-longHaltEnd, 20*time.Second)
		requireBatches(t, blocks[index:])
	}
}
