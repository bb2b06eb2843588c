package roles

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/consensus"
	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/transport"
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
	a.Observe(time.Second, Observation{Role: &Role{Validator: 99, Kind: KindBatcher}})
	requireFrozen(t, a, time.Second+reaction-1, collectors[0], collectors[1])
	requireFrozen(t, a, time.Second+reaction, collectors[0], 99)
	requireFrozen(t, a, time.Second+reaction+FreezeDuration, collectors[0], collectors[1])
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
	for readsReceived, expected := range map[bool][]protocol.ValidatorID{false: {3}, true: {3, 7}} {
		var batchers []protocol.ValidatorID
		tap := &Tap{Messenger: new(loopback), Self: 3, ReadsReceived: readsReceived}
		tap.Report = func(observation Observation) { batchers = append(batchers, observation.Role.Validator) }
		tap.Handle(transport.Data, func(protocol.ValidatorID, []byte) {})
		tap.Broadcast(transport.Data, []byte{byte(dataplane.KindHeartbeat)})
		tap.Broadcast(transport.Data, []byte{byte(dataplane.KindForward)})
		if !slices.Equal(batchers, expected) {
			t.Errorf("with ReadsReceived %t the batchers are %v, expected %v", readsReceived, batchers, expected)
		}
	}
}
