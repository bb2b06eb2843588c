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
	requireBatches(t, blocks)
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

// 80% of stake restarts with declared clocks that are an hour ahead, and the only correct clock starts lateness later.
func TestDeclaredClocksOfAQuorumKeepLedgerTime(t *testing.T) {
	t.Parallel()
	for _, haltDuration := range []time.Duration{2 * time.Second, 24 * time.Hour} {
		for _, lateness := range []time.Duration{0, 4 * time.Second} {
			scenario := NewScenario(1, 5, WANLinks)
			ids, restartTime := scenario.ListValidators(), steadyTime+haltDuration
			scenario.Stakes[0], scenario.HealAt, scenario.DeclaresClocks = slices.Repeat([]uint64{1}, 5), restartTime+time.Minute, true
			scenario.Faults = []Fault{
				{Kind: Crash, At: steadyTime, Duration: haltDuration, Targets: ids[:4]},
				{Kind: Crash, At: steadyTime, Duration: haltDuration + lateness, Targets: ids[4:]},
				{Kind: SkewClock, At: steadyTime + time.Second, Duration: haltDuration + 30*time.Second, Targets: ids[:4], Offset: time.Hour},
			}
			result := runScenario(t, scenario)
			expectTrueTime(t, result.Blocks)
			expectAtMost(t, "time from the correction to a block", getResumeTime(result, restartTime+30*time.Second), maxResumeTime)
		}
	}
}

func TestDeclaredClocksResumeAfterALongHalt(t *testing.T) {
	t.Parallel()
	for silentCount, limit := range []time.Duration{3 * time.Second, maxResumeTime} {
		scenario := NewScenario(1, 5, WANLinks)
		scenario.Stakes[0], scenario.HealAt, scenario.DeclaresClocks = slices.Repeat([]uint64{1}, 5), 24*time.Hour, true
		scenario.SetBehavior(Silent, scenario.ListValidators()[:silentCount]...)
		scenario.Faults = []Fault{{Kind: Crash, At: steadyTime, Duration: scenario.HealAt, Targets: scenario.ListValidators()}}
		result := runScenario(t, scenario)
		expectTrueTime(t, result.Blocks)
		expectAtMost(t, "resume time", getResumeTime(result, scenario.HealAt), limit)
	}
}
