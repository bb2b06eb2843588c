package consensus

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// evidenceFanout is the number of peers to which each validator relays new evidence. Gossip reaches 98%
// of validators; a broadcast by every witness would be all-to-all.
const evidenceFanout = 4

type signedMessage interface {
	Digest(network protocol.Network) protocol.Hash
}

// VerifyEvidence reports whether m holds two conflicting messages with valid signatures. cryptography
// must be that of the epoch of the messages' round.
func VerifyEvidence(network protocol.Network, cryptography Cryptography, m *Evidence) bool {
	firstSlot, firstBlock, canConflict := GetSlot(m.First)
	secondSlot, secondBlock, _ := GetSlot(m.Second)
	if !canConflict || firstSlot != secondSlot || firstBlock == secondBlock {
		return false
	}
	aggregate := protocol.StakeQuorum{}
	aggregate.Signers.Add(firstSlot.Signer)
	verifySignature := func(message Message) bool {
		digest := message.(signedMessage).Digest(network)
		switch signed := message.(type) {
		case *Priority:
			return cryptography.VerifySignature(firstSlot.Signer, digest, signed.Signature)
		case *CommitteeVote:
			return cryptography.VerifySignature(firstSlot.Signer, digest, signed.Signature)
		case *PrepareVote:
			aggregate.Signature = signed.Signature
		case *CommitVote:
			aggregate.Signature = signed.Signature
		}
		return cryptography.VerifyAggregate(digest, &aggregate)
	}
	return verifySignature(m.First) && verifySignature(m.Second)
}

func (c *Core) handleEvidence(from protocol.ValidatorID, m *Evidence) {
	slot := m.GetSlot()
	if number := c.parameters.GetEpoch(slot.Round); number < c.parameters.GetEpoch(c.head.Header.Height) || number > c.getLastKnownEpoch() {
		return
	}
	epoch := c.getEpoch(slot.Round)
	switch {
	case epoch.equivocators.Contains(slot.Signer):
	case VerifyEvidence(c.network, epoch, m):
		c.recordEvidence(epoch, m)
	default:
		c.recordFailure(from)
	}
}

func (c *Core) recordEvidence(epoch *epochState, m *Evidence) {
	signer := m.GetSlot().Signer
	epoch.equivocators.Add(signer)
	c.counters.Equivocations++
	c.emit(StoreEvidence{m})
	validators := epoch.GetSnapshot().Validators
	targets := make([]protocol.ValidatorID, evidenceFanout)
	for index := range targets {
		targets[index] = validators[c.random.IntN(len(validators))].ID
	}
	c.send(epoch, m, targets...)
}
