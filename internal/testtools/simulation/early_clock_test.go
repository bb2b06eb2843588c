package simulation

import (
	"slices"
	"testing"
	"time"
)

// All validators restart after a halt of an hour, and the clock of one in 10 is still at the start of the halt.
func TestTenthOfStakeCannotHoldLedgerTimeBack(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 10, WANLinks)
	restartTime, ids := steadyTime+time.Hour, scenario.ListValidators()
	scenario.Stakes[0], scenario.HealAt = slices.Repeat([]uint64{1}, 10), restartTime+7*time.Minute
	scenario.Faults = []Fault{
		{Kind: Crash, At: steadyTime, Duration: time.Hour, Targets: ids},
		{Kind: SkewClock, At: steadyTime + time.Second, Duration: 2 * time.Hour, Targets: ids[:1], Offset: -time.Hour},
	}
	blocks := listBlocksAfter(runScenario(t, scenario), restartTime)
	expectTrueTime(t, blocks)
	expectAtMost(t, "time to the first block", blocks[0].BuiltAt-restartTime, maxResumeTime)
}

// 80% of stake restarts with clocks that are an hour ahead, and the only correct clock starts 20 s later.
func TestUnsynchronizedClocksOfAQuorumKeepLedgerTime(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5, WANLinks)
	scenario.Stakes[0], scenario.HealAt = slices.Repeat([]uint64{1}, 5), steadyTime+time.Minute
	ids := scenario.ListValidators()
	scenario.Faults = []Fault{
		{Kind: Crash, At: steadyTime, Duration: 2 * time.Second, Targets: ids[:4]},
		{Kind: Crash, At: steadyTime, Duration: 22 * time.Second, Targets: ids[4:]},
		{Kind: SkewClock, At: steadyTime + time.Second, Duration: 30 * time.Second, Targets: ids[:4], Offset: time.Hour},
	}
	expectTrueTime(t, runScenario(t, scenario).Blocks)
}
