package simulation

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// 30% of stake is down, and a validator with 30% restarts. Its fence covers four of the short rounds.
func TestRestartOfANeededValidatorCostsNoTimer(t *testing.T) {
	t.Parallel()
	const restartTime = steadyTime + 10*time.Second
	for seed := uint64(1); seed <= 10; seed++ {
		scenario := NewScenario(seed, 5, WANLinks)
		scenario.Stakes[0], scenario.Parameters.RoundIntervalMillis, scenario.HealAt = []uint64{30, 20, 20, 15, 15}, 250, restartTime+time.Minute
		scenario.Faults = []Fault{
			{Kind: Crash, At: steadyTime, Duration: time.Hour, Targets: []protocol.ValidatorID{3, 4}},
			{Kind: Crash, At: restartTime + time.Duration(seed)*25*millisecond, Duration: 200 * millisecond, Targets: []protocol.ValidatorID{0}},
		}
		blocks := listBlocksAfter(runScenario(t, scenario), restartTime)
		expectAtMost(t, "time to the sixth block", blocks[5].BuiltAt-restartTime, 8*time.Second)
	}
}

// For a minute, 60% of stake takes 700 ms for each execution, so its priorities arrive late and in order.
func TestShortRoundsRegainTheirIntervalAfterASlowPhase(t *testing.T) {
	t.Parallel()
	const recoveryTime = steadyTime + time.Minute
	for seed := uint64(1); seed <= 10; seed++ {
		scenario := NewScenario(seed, 4, Links{MinDelay: millisecond, MaxDelay: 2 * millisecond, IsOrdered: true})
		scenario.Stakes[0], scenario.Parameters.RoundIntervalMillis, scenario.HealAt = []uint64{40, 20, 20, 20}, 250, recoveryTime+time.Minute
		slowness := Slowness{Execution: 700 * millisecond}
		scenario.SlowAt, scenario.RecoverAt, scenario.SlowValidators = steadyTime, recoveryTime, map[protocol.ValidatorID]Slowness{1: slowness, 2: slowness, 3: slowness}
		blocks := listBlocksAfter(runScenario(t, scenario), recoveryTime+20*time.Second)
		expectAtMost(t, "mean interval", getMeanInterval(blocks), 275*millisecond)
	}
}
