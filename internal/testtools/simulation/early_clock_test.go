package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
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
	var violation error
	for _, block := range listBlocksAfter(runScenario(t, scenario), restartTime+time.Minute) {
		if timeError := getTimeError(block); timeError < -time.Minute {
			violation = fmt.Errorf("ledger time is %v behind, %v after the restart", -timeError, block.BuiltAt-restartTime)
		}
	}
	require.ExpectFailure(t, "consensus-tenth-of-stake-holds-ledger-time", violation)
}

// 80% of stake restarts with clocks that are an hour ahead, and the only correct clock starts 20 s later.
func TestCorrectClockThatStartsAfterTheStartCheckKeepsLedgerTime(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 5, WANLinks)
	scenario.Stakes[0], scenario.HealAt = slices.Repeat([]uint64{1}, 5), steadyTime+time.Minute
	ids := scenario.ListValidators()
	scenario.Faults = []Fault{
		{Kind: Crash, At: steadyTime, Duration: 2 * time.Second, Targets: ids[:4]},
		{Kind: Crash, At: steadyTime, Duration: 22 * time.Second, Targets: ids[4:]},
		{Kind: SkewClock, At: steadyTime + time.Second, Duration: 30 * time.Second, Targets: ids[:4], Offset: time.Hour},
	}
	var violation error
	for _, block := range runScenario(t, scenario).Blocks {
		if timeError := getTimeError(block); timeError > time.Minute {
			violation = fmt.Errorf("block %d is %v ahead", block.Block.Header.Height, timeError)
		}
	}
	require.ExpectFailure(t, "core-start-ahead-moves-ledger-time", violation)
}
