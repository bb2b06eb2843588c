package consensus

import (
	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// MaxTimeoutAggregates bounds the pairings that one TimeoutQuorum costs.
const MaxTimeoutAggregates = 32

// BlockVote holds the fields of a PrepareVote or a CommitVote. Only Validator itself may send it.
type BlockVote struct {
	RoundPeriod
	Block     protocol.Hash
	Validator protocol.ValidatorID
	Signature protocol.BLSSignature
	// IsResend asks a receiver that holds a later quorum to send it.
	IsResend bool
	// SignatureY is an unsigned hint that saves the aggregator the decompression of Signature. It needs format 2.
	SignatureY bls.YCoordinate
}

// Code implements codec.Message.
func (m *BlockVote) Code(c *codec.Coder) {
	m.code(c)
	m.Block.Code(c)
	codec.Uint16(c, &m.Validator)
	c.Fixed(m.Signature[:])
	c.Bool(&m.IsResend)
}

// PrepareVote is the first stake vote.
type PrepareVote struct {
	BlockVote
	// Parent is the hash of Block's parent under protocol.Rules.PreparesEarly, and otherwise zero. It needs format 2.
	Parent protocol.Hash
}

func digestPrepare(network protocol.Network, roundPeriod RoundPeriod, parent, block protocol.Hash) protocol.Hash {
	if parent == (protocol.Hash{}) {
		return network.DigestPrepare(roundPeriod.Round, roundPeriod.Period, block)
	}
	return network.DigestPrepareOnParent(roundPeriod.Round, roundPeriod.Period, parent, block)
}

// Kind implements Message.
func (*PrepareVote) Kind() Kind { return KindPrepareVote }

// Digest returns the message of Signature.
func (m *PrepareVote) Digest(network protocol.Network) protocol.Hash {
	return digestPrepare(network, m.RoundPeriod, m.Parent, m.Block)
}

// CommitVote is the second stake vote.
type CommitVote struct{ BlockVote }

// Kind implements Message.
func (*CommitVote) Kind() Kind { return KindCommitVote }

// Digest returns the message of Signature.
func (m *CommitVote) Digest(network protocol.Network) protocol.Hash {
	return network.DigestCommit(m.Round, m.Period, m.Block)
}

// BlockQuorum holds the fields of a PrepareQuorum or a CommitQuorum.
type BlockQuorum struct {
	RoundPeriod
	Block  protocol.Hash
	Quorum protocol.StakeQuorum
}

// Code implements codec.Message.
func (m *BlockQuorum) Code(c *codec.Coder) {
	m.code(c)
	m.Block.Code(c)
	m.Quorum.Code(c)
}

// PrepareQuorum aggregates the prepare votes of more than 2/3 of the stake.
type PrepareQuorum struct {
	BlockQuorum
	// Parent is that of the votes. It only routes a message of its own: inside another message or a record, the quorum is
	// under the certified parent, and Parent is neither encoded nor read.
	Parent protocol.Hash
}

// Kind implements Message.
func (*PrepareQuorum) Kind() Kind { return KindPrepareQuorum }

// GetRank returns the period plus 1, or 0 if m is nil.
func (m *PrepareQuorum) GetRank() uint32 {
	if m == nil {
		return 0
	}
	return m.Period + 1
}

// CommitQuorum aggregates the commit votes of more than 2/3 of the stake.
type CommitQuorum struct{ BlockQuorum }

// Kind implements Message.
func (*CommitQuorum) Kind() Kind { return KindCommitQuorum }

// TimeoutVote abandons a period. Only Validator itself may send it.
type TimeoutVote struct {
	RoundPeriod
	// LockRank is the signed rank of the validator's lock; see PrepareQuorum.GetRank.
	LockRank  uint32
	Validator protocol.ValidatorID
	Signature protocol.BLSSignature
	// Lock has a rank of at least LockRank.
	Lock *PrepareQuorum
}

// Kind implements Message.
func (*TimeoutVote) Kind() Kind { return KindTimeoutVote }

// Code implements codec.Message.
func (m *TimeoutVote) Code(c *codec.Coder) {
	m.code(c)
	codec.Uint32(c, &m.LockRank)
	codec.Uint16(c, &m.Validator)
	c.Fixed(m.Signature[:])
	codec.Optional(c, &m.Lock, (*PrepareQuorum).Code)
}

// Digest returns the message of Signature.
func (m *TimeoutVote) Digest(network protocol.Network) protocol.Hash {
	return network.DigestTimeout(m.Round, m.Period, m.LockRank)
}

// TimeoutAggregate aggregates the timeout votes that report one lock rank.
type TimeoutAggregate struct {
	LockRank uint32
	Quorum   protocol.StakeQuorum
}

// Code implements codec.Message.
func (a *TimeoutAggregate) Code(c *codec.Coder) {
	codec.Uint32(c, &a.LockRank)
	a.Quorum.Code(c)
}

// TimeoutQuorum aggregates the timeout votes of more than 2/3 of the stake.
type TimeoutQuorum struct {
	RoundPeriod
	// Aggregates have strictly ascending lock ranks and disjoint signers.
	Aggregates []TimeoutAggregate
	// Lock has at least the highest reported rank.
	Lock *PrepareQuorum
	// IsPartial marks votes of only 1/3 of the stake or more. They advance nobody, but show that the
	// period cannot be expected to succeed.
	IsPartial bool
}

// Kind implements Message.
func (*TimeoutQuorum) Kind() Kind { return KindTimeoutQuorum }

// Code implements codec.Message.
func (m *TimeoutQuorum) Code(c *codec.Coder) {
	m.code(c)
	codec.List(c, "timeout aggregates", &m.Aggregates, MaxTimeoutAggregates, (*TimeoutAggregate).Code)
	codec.Optional(c, &m.Lock, (*PrepareQuorum).Code)
	c.Bool(&m.IsPartial)
}

// GetReportedRank returns the highest lock rank that a signer reported.
func (m *TimeoutQuorum) GetReportedRank() uint32 {
	if len(m.Aggregates) == 0 {
		return 0
	}
	return m.Aggregates[len(m.Aggregates)-1].LockRank
}

// TickVote shows that its sender has the quorum of the previous tick, and no pending work. It binds nobody. Only Validator
// itself may send it.
type TickVote struct {
	RoundPeriod
	// Number counts from 1 in each period.
	Number    uint8
	Validator protocol.ValidatorID
	Signature protocol.BLSSignature
	// IsResend asks a receiver that holds a later quorum to send it. Only a resend has Previous.
	IsResend bool
	Previous *TickQuorum
}

// Kind implements Message.
func (*TickVote) Kind() Kind { return KindTickVote }

// Code implements codec.Message.
func (m *TickVote) Code(c *codec.Coder) {
	m.code(c)
	codec.Uint8(c, &m.Number)
	codec.Uint16(c, &m.Validator)
	c.Fixed(m.Signature[:])
	c.Bool(&m.IsResend)
	codec.Optional(c, &m.Previous, (*TickQuorum).Code)
}

// Digest returns the message of Signature.
func (m *TickVote) Digest(network protocol.Network) protocol.Hash {
	return network.DigestTick(m.Round, m.Period, m.Number)
}

// TickQuorum aggregates the tick votes of more than 2/3 of the stake.
type TickQuorum struct {
	RoundPeriod
	Number uint8
	Quorum protocol.StakeQuorum
}

// Kind implements Message.
func (*TickQuorum) Kind() Kind { return KindTickQuorum }

// Code implements codec.Message.
func (m *TickQuorum) Code(c *codec.Coder) {
	m.code(c)
	codec.Uint8(c, &m.Number)
	m.Quorum.Code(c)
}

// getNumber returns 0 if m is nil.
func (m *TickQuorum) getNumber() uint8 {
	if m == nil {
		return 0
	}
	return m.Number
}
