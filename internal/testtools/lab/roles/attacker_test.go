package roles

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const reaction = 500 * time.Millisecond

// newTestAttacker returns an attacker that can freeze two of 100 validators, and already knows batchers.
func newTestAttacker(batchers ...Role) *Attacker {
	genesis := &protocol.Genesis{Parameters: protocol.NewParameters("test")}
	for id := range protocol.ValidatorID(100) {
		genesis.Snapshot.Validators = append(genesis.Snapshot.Validators, protocol.Validator{ID: id, Stake: 10})
	}
	a := NewAttacker(genesis, 0.025, reaction)
	for _, role := range batchers {
		a.Observe(-reaction, Observation{Role: &role})
	}
	return a
}

func requireFrozen(t *testing.T, a *Attacker, now time.Duration, expected ...protocol.ValidatorID) {
	t.Helper()
	slices.Sort(expected)
	if frozen := slices.Sorted(maps.Keys(a.UpdateFreezes(now))); !slices.Equal(frozen, expected) {
		t.Fatalf("at %v the validators %v are frozen, expected %v", now, frozen, expected)
	}
}

func TestSoonestBatchersAreFrozenForFourSeconds(t *testing.T) {
	a := newTestAttacker(Role{1, KindBatcher, 9, 12}, Role{2, KindBatcher, 5, 8}, Role{3, KindBatcher, 1, 4})
	requireFrozen(t, a, 0, 2, 3)
	a.Observe(time.Second, Observation{DecidedRound: 4})
	requireFrozen(t, a, FreezeDuration-1, 2, 3)
	requireFrozen(t, a, FreezeDuration, 1, 2)
}

func TestAnnouncedBatcherDisplacesACollectorAfterTheReactionTime(t *testing.T) {
	a := newTestAttacker()
	collectors := slices.Sorted(slices.Values(consensus.ListFixedCollectors(&a.genesis.Snapshot, consensus.RoundPeriod{Round: 1})))
	requireFrozen(t, a, 0, collectors[0], collectors[1])
	a.Observe(time.Second, Observation{Role: &Role{99, KindBatcher, 3, 3}})
	requireFrozen(t, a, time.Second+reaction-1, collectors[0], collectors[1])
	requireFrozen(t, a, time.Second+reaction, collectors[0], 99)
	a.Observe(2*time.Second, Observation{DecidedRound: 3})
	if _, isFrozen := a.UpdateFreezes(time.Second + reaction + FreezeDuration)[99]; isFrozen {
		t.Error("the batcher is frozen again after its round")
	}
}

func TestAggregatorIsATargetOnlyInItsRound(t *testing.T) {
	a := newTestAttacker(Role{1, KindBatcher, 1, 9})
	a.Observe(0, Observation{Role: &Role{98, KindAggregator, 1, 1}})
	a.Observe(0, Observation{Role: &Role{99, KindAggregator, 2, 2}})
	a.Observe(0, Observation{DecidedRound: 1})
	requireFrozen(t, a, reaction, 1, 99)
}

// loopback delivers each broadcast as a message of validator 7.
type loopback struct {
	transport.Messenger
	handler transport.Handler
}

func (l *loopback) Handle(_ transport.Channel, handler transport.Handler) { l.handler = handler }

func (l *loopback) Broadcast(_ transport.Channel, message []byte) { l.handler(7, message) }

func TestTapReportsOwnAndReceivedAnnouncements(t *testing.T) {
	const proposer = 5
	vote := consensus.EncodeMessage(&consensus.CommitteeVote{Priority: consensus.Priority{RoundPeriod: consensus.RoundPeriod{Round: 8}, Proposer: proposer}, IsAggregator: true})
	batcher := Role{proposer, KindBatcher, 10, 10}
	for readsReceived, expected := range map[bool][]Role{
		false: {{3, KindAggregator, 8, 8}, batcher},
		true:  {{3, KindAggregator, 8, 8}, batcher, {7, KindAggregator, 8, 8}, batcher},
	} {
		var roles []Role
		tap := &Tap{Messenger: new(loopback), Self: 3, ReadsReceived: readsReceived}
		tap.Report = func(observation Observation) { roles = append(roles, *observation.Role) }
		tap.Handle(transport.Consensus, func(protocol.ValidatorID, []byte) {})
		tap.Broadcast(transport.Consensus, vote)
		if !slices.Equal(roles, expected) {
			t.Errorf("with ReadsReceived %t the roles are %v, expected %v", readsReceived, roles, expected)
		}
	}
}
