package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Collectors are public, so faulty stake can stall a period whose fixed collectors it holds. The validators that waited have then
// moved their windows, and those that return have not.
func TestLedgerResumesInAPeriodWithFaultyFixedCollectors(t *testing.T) {
	t.Parallel()
	const validatorCount, faultyCount, absentCount = 900, 270, 45
	scenario := NewScenario(1, validatorCount, WANLinks)
	scenario.Stakes[0], scenario.Parameters.EpochRounds = slices.Repeat([]uint64{1}, validatorCount), 100
	var snapshot protocol.Snapshot
	for _, id := range scenario.ListValidators() {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: id, Stake: 1})
	}
	var faulty []protocol.ValidatorID
	for round := range uint64(5) {
		faulty = append(faulty, consensus.ListFixedCollectors(&snapshot, consensus.RoundPeriod{Round: 3 + round})...)
	}
	others := slices.DeleteFunc(scenario.ListValidators(), func(id protocol.ValidatorID) bool { return slices.Contains(faulty, id) })
	scenario.SetBehavior(Silent, append(faulty, others[absentCount:absentCount+faultyCount-len(faulty)]...)...)
	startTime := 9 * time.Second
	scenario.HealAt, scenario.HealthyRounds = startTime+14*time.Second, 1
	scenario.Faults = []Fault{{Kind: Crash, At: startTime, Duration: time.Hour, Targets: others[:absentCount]}}
	expectAtMost(t, "the resume time", getResumeTime(runScenario(t, scenario), scenario.HealAt), maxResumeTime)
}
