package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const recoveryTime = 50 * time.Second

// newLostBlockScenario empties the disks of a stake quorum just after its commit votes. The other validators get the quorums
// of that block, apart from droppedKinds, but not the block.
func newLostBlockScenario(seed uint64, droppedKinds ...consensus.Kind) (scenario Scenario, wiped []protocol.ValidatorID) {
	scenario = NewScenario(seed, 10, WANLinks)
	scenario.Stakes[0] = []uint64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	scenario.HealAt, scenario.HealthyTimeout = 2*time.Minute, time.Minute
	wiped, survivors := scenario.ListValidators()[:7], scenario.ListValidators()[7:]
	lossStart := steadyTime + 800*millisecond
	scenario.Faults = []Fault{
		{Kind: DropMessages, At: lossStart, Duration: 10 * time.Second, Targets: survivors, Kinds: append(droppedKinds, consensus.KindProposal, consensus.KindBody)},
		{Kind: CrashOnSend, At: lossStart, Duration: 5 * time.Second, Targets: wiped, Kinds: []consensus.Kind{consensus.KindCommitVote}, Disk: EmptyDisk, IgnoresBudget: true},
	}
	return scenario, wiped
}

func TestRecoveryAbandonsOnlyLostBlocks(t *testing.T) {
	t.Parallel()
	for name, droppedKinds := range map[string][]consensus.Kind{"decision": nil, "lock": {consensus.KindCommitVote, consensus.KindCommitQuorum}} {
		for _, recoveredCount := range []int{4, 7} {
			t.Run(fmt.Sprintf("%s/%d_recovered", name, recoveredCount), func(t *testing.T) {
				var abandonmentCount int
				for seed := range uint64(6) {
					scenario, wiped := newLostBlockScenario(seed, droppedKinds...)
					if scenario.IsEncoded = true; seed%2 == 1 {
						scenario.Parameters.RoundIntervalMillis = 500
					}
					scenario.Faults = append(scenario.Faults, Fault{Kind: Recover, At: recoveryTime, Targets: wiped[:recoveredCount]})
					result := runScenario(t, scenario)
					expectAtMost(t, fmt.Sprint("resume time of seed ", seed), getResumeTime(result, recoveryTime), 30*time.Second)
					abandonmentCount += result.AbandonmentCount
				}
				if abandonmentCount == 0 {
					t.Error("no seed has lost a block with a quorum, expected some")
				}
			})
		}
	}
}

func TestLostBlockHaltsLedgerWithoutRecoveryCommand(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		scenario, _ := newLostBlockScenario(seed)
		if result := Run(scenario); !errors.Is(result.Violation, ErrNoProgress) || result.AbandonmentCount > 0 {
			t.Errorf("seed %d has violation %v and %d abandonments, expected %v and none", seed, result.Violation, result.AbandonmentCount, ErrNoProgress)
		}
	}
}
