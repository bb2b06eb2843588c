package simulation

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// getTimeError returns the timestamp of block minus the true time at which it was built.
func getTimeError(block BlockReport) time.Duration {
	return time.Duration(block.Block.Header.Timestamp-startTime)*millisecond - block.BuiltAt
}

func expectTrueTime(t *testing.T, blocks []BlockReport) {
	t.Helper()
	for _, block := range blocks {
		if timeError := getTimeError(block); timeError.Abs() > time.Second {
			t.Fatalf("the timestamp of block %d is wrong by %v, expected at most 1s", block.Block.Header.Height, timeError)
		}
	}
}

// newClockScenario shifts the clocks of share of the stake by offset, from at for duration.
func newClockScenario(share float64, offset, at, duration time.Duration) Scenario {
	scenario := NewScenario(17, 24, WANLinks)
	scenario.HealAt, scenario.HealthyRounds = at+duration, 10
	scenario.Faults = []Fault{{Kind: SkewClock, At: at, Duration: duration, Targets: scenario.SelectStake(0, share), Offset: offset}}
	return scenario
}

func TestClockJumpsMoveNeitherLedgerTimeNorSchedule(t *testing.T) {
	t.Parallel()
	for _, share := range []float64{0.44, 0.7, 1.1} {
		for _, offset := range []time.Duration{4 * time.Hour, 10 * time.Second, -10 * time.Second, -4 * time.Hour} {
			for _, hasWrongTimeServer := range []bool{false, true} {
				scenario := newClockScenario(share, offset, steadyTime, 45*time.Second)
				scenario.Faults[0].HasWrongTimeServer = hasWrongTimeServer
				blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
				expectTrueTime(t, blocks)
				expectAtMost(t, "longest gap", getMaxGap(blocks), 3*time.Second)
			}
		}
	}
}

func TestRestartWithClocksAheadDoesNotMoveLedgerTime(t *testing.T) {
	t.Parallel()
	scenario := newClockScenario(0.7, 4*time.Hour, steadyTime, 30*time.Second)
	scenario.Faults = append(scenario.Faults, Fault{Kind: Crash, At: steadyTime, Duration: time.Second, Targets: scenario.Faults[0].Targets})
	result := runScenario(t, scenario)
	expectTrueTime(t, result.Blocks)
	expectAtMost(t, "time from the correction to a block", getResumeTime(result, scenario.HealAt), 6*time.Second)
}

// The clocks are wrong from the first start, so no validator sees a jump.
func TestSlowClocksOfMoreThanOneThirdLeaveNoLongGap(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-10 * time.Second, -50 * time.Second} {
		scenario := newClockScenario(0.44, offset, 0, 7*time.Minute)
		scenario.StartSpread, scenario.Faults[0].HasWrongTimeServer = time.Second, true
		result := runScenario(t, scenario)
		blocks := listBlocksAfter(result, steadyTime)
		expectAtMost(t, "longest gap", getMaxGap(blocks), 7*time.Second)
		if count := countExtraPeriods(blocks); count > 3 {
			t.Errorf("%d of %d rounds needed a second period with offset %v, expected at most 3", count, len(blocks), offset)
		}
		expectTrueTime(t, listBlocksAfter(result, scenario.HealAt+10*time.Second))
	}
}

func TestLedgerTimeIsTrueAtOnceAfterLongHalt(t *testing.T) {
	t.Parallel()
	for kind, duration := range map[FaultKind]time.Duration{Crash: 72 * time.Hour, Pause: 72 * time.Hour, Partition: 20 * time.Minute} {
		scenario := NewScenario(18, 4, WANLinks)
		scenario.HealAt, scenario.HealthyRounds = steadyTime+duration, 5
		targets := scenario.ListValidators()
		if kind == Partition {
			targets = scenario.SelectStake(0, 0.6)
		}
		scenario.Faults = []Fault{{Kind: kind, At: steadyTime, Duration: duration, Targets: targets}}
		expectTrueTime(t, listBlocksAfter(runScenario(t, scenario), scenario.HealAt))
	}
}

// The ledger must follow clocks that were wrong and are corrected, or that a suspended host has left behind.
func TestLedgerTimeFollowsLastingJumpOfAllClocks(t *testing.T) {
	t.Parallel()
	const offset = 4 * time.Hour
	scenario := NewScenario(19, 4, WANLinks)
	scenario.HealAt = steadyTime + 6*time.Minute
	scenario.Faults = []Fault{{Kind: SkewClock, At: steadyTime, Duration: time.Hour, Targets: scenario.ListValidators(), Offset: offset, HasWrongTimeServer: true}}
	result := runScenario(t, scenario)
	if timeError := getTimeError(listBlocksAfter(result, scenario.HealAt-30*time.Second)[0]); (timeError - offset).Abs() > time.Second {
		t.Errorf("ledger time is %v ahead, expected %v", timeError, offset)
	}
}

// The ledger has no block whose timestamp could confirm the correction, and needs the corrected validator.
func TestCorrectionOfSlowClockCountsDuringHalt(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(21, 4, WANLinks)
	scenario.Stakes[0], scenario.StartSpread, scenario.HealAt = []uint64{1, 1, 1, 1}, time.Second, steadyTime
	scenario.SetBehavior(Silent, 3)
	scenario.Faults = []Fault{
		{Kind: SkewClock, Duration: time.Hour, Targets: []protocol.ValidatorID{0}, Offset: -10 * time.Minute, HasWrongTimeServer: true},
		{Kind: DropMessages, Duration: time.Hour, Targets: scenario.ListValidators(), Kinds: []consensus.Kind{consensus.KindPrepareVote}},
	}
	scenario.MaxHealthyGap, scenario.HealthyRounds = maxResumeTime, 10
	expectTrueTime(t, listBlocksAfter(runScenario(t, scenario), scenario.HealAt))
}
