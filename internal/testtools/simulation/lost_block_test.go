package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const recoveryTime = 50 * time.Second

// newLostBlockScenario empties the disks of a stake quorum just after its commit votes. The other validators get the quorums
// of that block, but not the block.
func newLostBlockScenario(seed uint64) (scenario Scenario, wiped []protocol.ValidatorID) {
	scenario = NewScenario(seed, 10, WANLinks)
	scenario.Stakes[0] = []uint64{1, 1, 1, 1, 1, 1, 1, 1, 1, 1}
	scenario.HealAt, scenario.HealthyTimeout = 2*time.Minute, time.Minute
	wiped, survivors := scenario.ListValidators()[:7], scenario.ListValidators()[7:]
	lossStart := steadyTime + 800*millisecond
	scenario.Faults = []Fault{
		{Kind: DropMessages, At: lossStart, Duration: 10 * time.Second, Targets: survivors, Kinds: []consensus.Kind{consensus.KindProposal, consensus.KindBody}},
		{Kind: CrashOnSend, At: lossStart, Duration: 5 * time.Second, Targets: wiped, Kinds: []consensus.Kind{consensus.KindCommitVote}, Disk: EmptyDisk, IgnoresBudget: true},
	}
	return scenario, wiped
}

func TestRecoveryResumesALedgerWhoseNextBlockIsLost(t *testing.T) {
	t.Parallel()
	var violations []error
	for seed := range uint64(3) {
		scenario, wiped := newLostBlockScenario(seed)
		scenario.Faults = append(scenario.Faults, Fault{Kind: Recover, At: recoveryTime, Targets: wiped})
		violation := Run(scenario).Violation
		if violation != nil && !errors.Is(violation, ErrNoProgress) {
			t.Fatalf("seed %d has the violation %v, expected at most %v", seed, violation, ErrNoProgress)
		}
		violations = append(violations, violation)
	}
	require.ExpectFailure(t, "admin-recovery-stuck-on-lost-block", errors.Join(violations...))
}
