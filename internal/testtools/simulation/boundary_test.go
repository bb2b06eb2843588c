package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Validators 4 to 6 replace 0 to 2 in epoch 2. Every validator is killed around the boundary, and the replaced ones stay down.
func TestLedgerResumesAfterRestartAtChangeOfValidators(t *testing.T) {
	t.Parallel()
	const epochRounds, lastOldHeight, observationTime = 8, 16, 12 * time.Second
	for _, keepsFirms := range []bool{true, false} {
		for height := lastOldHeight; height <= lastOldHeight+1; height++ {
			t.Run(fmt.Sprint(keepsFirms, " ", height), func(t *testing.T) {
				scenario := NewScenario(1, 7, WANLinks)
				scenario.Parameters.EpochRounds, scenario.HealAt = epochRounds, time.Minute
				successors := []uint64{0, 0, 0, 1, 1, 1, 1}
				scenario.Stakes = [][]uint64{{1, 1, 1, 1, 0, 0, 0}, successors, successors, successors, successors}
				if keepsFirms {
					// The successors have their firms' shares, and none of them learns the seed before the restart.
					scenario.FirmCount = 4
					scenario.Faults = []Fault{{
						Kind: DropMessages, At: 20 * time.Second, Duration: 11 * time.Second, Targets: []protocol.ValidatorID{3, 4, 5, 6},
						Kinds: []consensus.Kind{consensus.KindSeed, consensus.KindSeedShares},
					}}
				}
				crashAt := slices.Max(runScenario(t, scenario).Blocks[height-1].AppliedAt) + millisecond
				scenario.HealAt = crashAt + observationTime
				scenario.Faults = append(scenario.Faults,
					Fault{Kind: Crash, At: crashAt, Duration: time.Hour, Targets: []protocol.ValidatorID{0, 1, 2}},
					Fault{Kind: Crash, At: crashAt, Duration: time.Second, Targets: []protocol.ValidatorID{3, 4, 5, 6}},
				)
				if appliedAt := slices.Min(runScenario(t, scenario).Blocks[height].AppliedAt); appliedAt >= scenario.HealAt {
					t.Errorf("block %d came %v after the crash, when the replaced validators returned", height+1, appliedAt-crashAt)
				}
			})
		}
	}
}
