package consensus

import (
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Priority announces a proposer seat and the block proposed with it.
type Priority struct {
	RoundPeriod
	Parent    protocol.Hash
	Block     protocol.Hash
	Proposer  protocol.ValidatorID
	Proof     protocol.VRFProof
	Signature protocol.Signature
	// IsRunnerUp is an unsigned hint that the priority is unlikely to win, so its verification can wait.
	IsRunnerUp bool
}

// Kind implements Message.
func (*Priority) Kind() Kind { return KindPriority }

// Code implements codec.Message.
func (m *Priority) Code(c *codec.Coder) {
	m.code(c)
	m.Parent.Code(c)
	m.Block.Code(c)
	codec.Uint16(c, &m.Proposer)
	c.Fixed(m.Proof[:])
	c.Fixed(m.Signature[:])
	c.Bool(&m.IsRunnerUp)
}

// Digest returns the message of Signature.
func (m *Priority) Digest(network protocol.Network) protocol.Hash {
	return network.DigestPriority(m.Round, m.Period, m.Parent, m.Block)
}

// Body is a block with the quorums that justify it after period 0.
type Body struct {
	Block   protocol.Block
	Timeout *TimeoutQuorum
	// Lock is a quorum for Block.
	Lock *PrepareQuorum
}

// Kind implements Message.
func (*Body) Kind() Kind { return KindBody }

// Code implements codec.Message.
func (m *Body) Code(c *codec.Coder) {
	m.Block.Code(c)
	codec.Optional(c, &m.Timeout, (*TimeoutQuorum).Code)
	codec.Optional(c, &m.Lock, (*PrepareQuorum).Code)
}

// Proposal is a Body with its Priority, so that it is usable whichever of the two arrives first.
type Proposal struct {
	Priority Priority
	Body     Body
}

// Kind implements Message.
func (*Proposal) Kind() Kind { return KindProposal }

// Code implements codec.Message.
func (m *Proposal) Code(c *codec.Coder) {
	m.Priority.Code(c)
	m.Body.Code(c)
}

// CommitteeVote is a vote for the block of Priority, in the same round and period.
type CommitteeVote struct {
	Priority Priority
	Step     uint8
	protocol.CommitteeSignature
	// IsAggregator is an unsigned hint that Proof selects an aggregator.
	IsAggregator bool
}

// Kind implements Message.
func (*CommitteeVote) Kind() Kind { return KindCommitteeVote }

// Code implements codec.Message.
func (m *CommitteeVote) Code(c *codec.Coder) {
	m.Priority.Code(c)
	codec.Uint8(c, &m.Step)
	m.CommitteeSignature.Code(c)
	c.Bool(&m.IsAggregator)
}

// Digest returns the message of Signature.
func (m *CommitteeVote) Digest(network protocol.Network) protocol.Hash {
	return network.DigestCommitteeVote(m.Priority.Round, m.Priority.Period, m.Step, m.Priority.Parent, m.Priority.Block)
}

// CommitteeQuorum answers a Request. Validators normally assemble the quorum from the votes.
type CommitteeQuorum struct {
	Round  uint64
	Parent protocol.Hash
	Block  protocol.Hash
	Quorum protocol.CommitteeQuorum
}

// Kind implements Message.
func (*CommitteeQuorum) Kind() Kind { return KindCommitteeQuorum }

// Code implements codec.Message.
func (m *CommitteeQuorum) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Round)
	m.Parent.Code(c)
	m.Block.Code(c)
	m.Quorum.Code(c)
}
