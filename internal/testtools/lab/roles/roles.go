// Package roles is the attacker of the action pause_roles. It learns from the genesis file and from
// broadcasts who has a public role, and selects the validators to freeze.
package roles

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Kind is a public role.
type Kind uint8

// Kinds, in the attacker's order of preference.
const (
	KindBatcher Kind = iota
	KindAggregator
	KindCollector
)

func (k Kind) String() string { return [...]string{"batcher", "aggregator", "collector"}[k] }

// Role is a validator's role from FirstRound to LastRound.
type Role struct {
	Validator             protocol.ValidatorID
	Kind                  Kind
	FirstRound, LastRound uint64
}

// Observation is what one broadcast reveals.
type Observation struct {
	// DecidedRound is 0 unless the broadcast ends that round.
	DecidedRound uint64 `json:",omitzero"`
	Role         *Role  `json:",omitzero"`
}

// Tap is a transport.Messenger that reports what its broadcasts reveal.
type Tap struct {
	transport.Messenger
	Self protocol.ValidatorID
	// ReadsReceived adds the messages of peers, for an attacker that has no Tap at their host.
	ReadsReceived bool
	Report        func(Observation)
}

// Broadcast implements transport.Messenger.
func (t *Tap) Broadcast(channel transport.Channel, message []byte) {
	t.inspectMessage(channel, t.Self, message)
	t.Messenger.Broadcast(channel, message)
}

// BroadcastThroughSites implements transport.Messenger.
func (t *Tap) BroadcastThroughSites(message []byte, options transport.SiteBroadcast) {
	t.inspectMessage(transport.Consensus, t.Self, message)
	t.Messenger.BroadcastThroughSites(message, options)
}

// Multicast implements transport.Messenger. A broadcast in random order is a multicast to every peer.
func (t *Tap) Multicast(channel transport.Channel, to []protocol.ValidatorID, message []byte) {
	t.inspectMessage(channel, t.Self, message)
	t.Messenger.Multicast(channel, to, message)
}

// Handle implements transport.Messenger.
func (t *Tap) Handle(channel transport.Channel, handler transport.Handler) {
	t.Messenger.Handle(channel, func(sender protocol.ValidatorID, message []byte) {
		if t.ReadsReceived {
			t.inspectMessage(channel, sender, message)
		}
		handler(sender, message)
	})
}

func (t *Tap) inspectMessage(channel transport.Channel, sender protocol.ValidatorID, data []byte) {
	if channel != transport.Consensus {
		return
	}
	message, err := consensus.DecodeMessage(data)
	if err != nil {
		return
	}
	switch m := message.(type) {
	case *consensus.CommitQuorum:
		t.Report(Observation{DecidedRound: m.Round})
	case *consensus.CommitteeVote:
		round := m.Priority.Round
		if m.IsAggregator {
			t.Report(Observation{Role: &Role{Validator: sender, Kind: KindAggregator, FirstRound: round, LastRound: round}})
			// The proposer that the committee votes for is the batcher of the round after the next.
			t.Report(Observation{Role: &Role{Validator: m.Priority.Proposer, Kind: KindBatcher, FirstRound: round + 2, LastRound: round + 2}})
		}
	}
}

func sumStake(snapshot *protocol.Snapshot) (stake uint64) {
	for index := range snapshot.Validators {
		stake += snapshot.Validators[index].Stake
	}
	return stake
}
