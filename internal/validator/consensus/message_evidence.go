package consensus

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Evidence is two conflicting messages of one signer. Both are a *Priority, a *CommitteeVote, a
// *PrepareVote or a *CommitVote.
type Evidence struct {
	First, Second Message
}

// Kind implements Message.
func (*Evidence) Kind() Kind { return KindEvidence }

// Code implements codec.Message.
func (m *Evidence) Code(c *codec.Coder) {
	canConflict := func(kind Kind) bool {
		return kind == KindPriority || kind == KindCommitteeVote || kind == KindPrepareVote || kind == KindCommitVote
	}
	codeMessage(c, &m.First, canConflict)
	codeMessage(c, &m.Second, canConflict)
}

// Slot identifies an occasion on which a validator may sign only one block.
type Slot struct {
	Signer protocol.ValidatorID
	Kind   Kind
	RoundPeriod
	Step   uint8
	Parent protocol.Hash
}

// GetSlot returns the slot of message and the block signed in it. It reports false for a kind that
// cannot conflict. It verifies no signature.
func GetSlot(message Message) (slot Slot, block protocol.Hash, canConflict bool) {
	switch m := message.(type) {
	case *Priority:
		return Slot{m.Proposer, KindPriority, m.RoundPeriod, 0, m.Parent}, m.Block, true
	case *CommitteeVote:
		return Slot{m.Validator, KindCommitteeVote, m.Priority.RoundPeriod, m.Step, m.Priority.Parent}, m.Priority.Block, true
	case *PrepareVote:
		return Slot{Signer: m.Validator, Kind: KindPrepareVote, RoundPeriod: m.RoundPeriod, Parent: m.Parent}, m.Block, true
	case *CommitVote:
		return Slot{Signer: m.Validator, Kind: KindCommitVote, RoundPeriod: m.RoundPeriod}, m.Block, true
	}
	return Slot{}, protocol.Hash{}, false
}

// GetSlot returns the slot of the conflict, which names the faulty validator.
func (m *Evidence) GetSlot() Slot {
	slot, _, _ := GetSlot(m.First)
	return slot
}

func (m *Evidence) String() string {
	slot := m.GetSlot()
	return fmt.Sprintf("validator %d signed two conflicting %v messages in round %d, period %d", slot.Signer, slot.Kind, slot.Round, slot.Period)
}
