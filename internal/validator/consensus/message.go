package consensus

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kind is the type byte of a message.
type Kind uint8

// Message kinds. Each is named after its message type.
const (
	KindPriority Kind = iota
	KindProposal
	KindBody
	KindCommitteeVote
	KindCommitteeQuorum
	KindPrepareVote
	KindPrepareQuorum
	KindCommitVote
	KindCommitQuorum
	KindTimeoutVote
	KindTimeoutQuorum
	KindRequest
	KindStatusRequest
	KindStatusReply
	KindEvidence
	KindSeedShares
	KindSeed
	KindTickVote
	KindTickQuorum
	// KindCount is the number of kinds.
	KindCount
)

var messageKinds = [KindCount]struct {
	name       string
	newMessage func() Message
}{
	KindPriority:        {"priority", func() Message { return new(Priority) }},
	KindProposal:        {"proposal", func() Message { return new(Proposal) }},
	KindBody:            {"body", func() Message { return new(Body) }},
	KindCommitteeVote:   {"committee_vote", func() Message { return new(CommitteeVote) }},
	KindCommitteeQuorum: {"committee_quorum", func() Message { return new(CommitteeQuorum) }},
	KindPrepareVote:     {"prepare_vote", func() Message { return new(PrepareVote) }},
	KindPrepareQuorum:   {"prepare_quorum", func() Message { return new(PrepareQuorum) }},
	KindCommitVote:      {"commit_vote", func() Message { return new(CommitVote) }},
	KindCommitQuorum:    {"commit_quorum", func() Message { return new(CommitQuorum) }},
	KindTimeoutVote:     {"timeout_vote", func() Message { return new(TimeoutVote) }},
	KindTimeoutQuorum:   {"timeout_quorum", func() Message { return new(TimeoutQuorum) }},
	KindRequest:         {"request", func() Message { return new(Request) }},
	KindStatusRequest:   {"status_request", func() Message { return new(StatusRequest) }},
	KindStatusReply:     {"status_reply", func() Message { return new(StatusReply) }},
	KindEvidence:        {"evidence", func() Message { return new(Evidence) }},
	KindSeedShares:      {"seed_shares", func() Message { return new(SeedShares) }},
	KindSeed:            {"seed", func() Message { return new(Seed) }},
	KindTickVote:        {"tick_vote", func() Message { return new(TickVote) }},
	KindTickQuorum:      {"tick_quorum", func() Message { return new(TickQuorum) }},
}

func (k Kind) String() string {
	if k >= KindCount {
		return fmt.Sprintf("kind_%d", uint8(k))
	}
	return messageKinds[k].name
}

// Message is a pointer to one of this package's wire messages.
type Message interface {
	codec.Message
	Kind() Kind
}

// codeMessage codes the kind and the fields of a message whose kind satisfies isAllowed.
func codeMessage(c *codec.Coder, message *Message, isAllowed func(Kind) bool) {
	var kind Kind
	if !c.IsDecoding() {
		kind = (*message).Kind()
	}
	codec.Uint8(c, &kind)
	if c.IsDecoding() {
		if !isAllowed(kind) {
			c.Fail(fmt.Errorf("unexpected message kind %v", kind))
			return
		}
		*message = messageKinds[kind].newMessage()
	}
	(*message).Code(c)
}

// RoundPeriod is a period of a round.
type RoundPeriod struct {
	Round  uint64 `json:"round"`
	Period uint32 `json:"period"`
}

// IsBefore reports whether p precedes other.
func (p RoundPeriod) IsBefore(other RoundPeriod) bool {
	return p.Round < other.Round || p.Round == other.Round && p.Period < other.Period
}

func (p *RoundPeriod) code(c *codec.Coder) {
	codec.Uint64(c, &p.Round)
	codec.Uint32(c, &p.Period)
}

// Request asks for what the sender lacks. The receiver also answers with a StatusReply if it holds a
// quorum that advances the sender.
type Request struct {
	RoundPeriod
	// LockRank describes the sender's lock as in protocol.Network.DigestTimeout.
	LockRank uint32
	// Block selects the block. With the zero hash, NeedsCommittee asks for a quorum of Period.
	Block          protocol.Hash
	NeedsBody      bool
	NeedsCommittee bool
}

// Kind implements Message.
func (*Request) Kind() Kind { return KindRequest }

// Code implements codec.Message.
func (m *Request) Code(c *codec.Coder) {
	m.code(c)
	codec.Uint32(c, &m.LockRank)
	m.Block.Code(c)
	c.Bool(&m.NeedsBody)
	c.Bool(&m.NeedsCommittee)
}

// Nonce ties a StatusReply to one process start.
type Nonce [16]byte

// StatusRequest is step 1 of the restart procedure.
type StatusRequest struct {
	Nonce Nonce
	// IsReaction marks a probe, or a request caused by the receiver's own. Neither may cause another request.
	IsReaction bool
}

// Kind implements Message.
func (*StatusRequest) Kind() Kind { return KindStatusRequest }

// Code implements codec.Message.
func (m *StatusRequest) Code(c *codec.Coder) {
	c.Fixed(m.Nonce[:])
	c.Bool(&m.IsReaction)
}

// StatusReply holds the sender's round-period and the quorums that prove it. With the zero Nonce it only
// helps a lagging peer, and does not count in the restart procedure.
type StatusReply struct {
	Nonce Nonce
	RoundPeriod
	// IsRecovering reports that the sender's own disk may still be old.
	IsRecovering bool
	// Time is the sender's time, or 0 if that is neither set nor synchronized.
	Time    protocol.Time
	Commit  *CommitQuorum
	Timeout *TimeoutQuorum
	Lock    *PrepareQuorum
	// WallTime is the sender's wall clock, and IsTimeSet means that peers have agreed with Time. Releases 0.4 and 0.5 send neither.
	WallTime  protocol.Time
	IsTimeSet bool
	// ElapsedTime is ignored. Only release 0.4 sends it.
	ElapsedTime protocol.Time
}

// Kind implements Message.
func (*StatusReply) Kind() Kind { return KindStatusReply }

// Code implements codec.Message.
func (m *StatusReply) Code(c *codec.Coder) {
	c.Fixed(m.Nonce[:])
	m.code(c)
	c.Bool(&m.IsRecovering)
	codec.Uint64(c, &m.Time)
	codec.Optional(c, &m.Commit, (*CommitQuorum).Code)
	codec.Optional(c, &m.Timeout, (*TimeoutQuorum).Code)
	codec.Optional(c, &m.Lock, (*PrepareQuorum).Code)
	m.codeTrailer(c)
}

// The trailer of a StatusReply is one optional word, which is all that releases 0.4 and 0.5 decode. With trailerHasWallTime it is
// a negative ElapsedTime to them, which has no effect.
const trailerHasWallTime, trailerIsTimeSet, trailerTimeMask uint64 = 1 << 63, 1 << 62, 1<<62 - 1

func (m *StatusReply) codeTrailer(c *codec.Coder) {
	trailer := uint64(m.ElapsedTime)
	if m.WallTime > 0 {
		if trailer = trailerHasWallTime | min(uint64(m.WallTime), trailerTimeMask); m.IsTimeSet {
			trailer |= trailerIsTimeSet
		}
	}
	if trailer == 0 && (!c.IsDecoding() || c.Remaining() == 0) {
		return
	}
	switch codec.Uint64(c, &trailer); {
	case !c.IsDecoding():
	case trailer&trailerTimeMask == 0:
		c.Fail(errors.New("the trailer of StatusReply has the time 0, expected its omission"))
	case trailer&trailerHasWallTime == 0:
		m.ElapsedTime = protocol.Time(trailer)
	default:
		m.WallTime, m.IsTimeSet = protocol.Time(trailer&trailerTimeMask), trailer&trailerIsTimeSet != 0
	}
}

// SeedShares holds the signatures of the sender's firm's beacon shares, in ascending share order.
// Without signatures it only asks for the seed.
type SeedShares struct {
	Epoch      uint64
	Signatures []protocol.BLSSignature
	// IsResend asks a receiver that holds the seed to send it.
	IsResend bool
}

// Kind implements Message.
func (*SeedShares) Kind() Kind { return KindSeedShares }

// Code implements codec.Message.
func (m *SeedShares) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Epoch)
	codec.List(c, "seed shares", &m.Signatures, protocol.MaxBeaconShares, func(signature *protocol.BLSSignature, c *codec.Coder) { c.Fixed(signature[:]) })
	c.Bool(&m.IsResend)
}

// Seed holds the threshold signature whose hash is the seed of Epoch.
type Seed struct {
	Epoch     uint64
	Signature protocol.BLSSignature
}

// Kind implements Message.
func (*Seed) Kind() Kind { return KindSeed }

// Code implements codec.Message.
func (m *Seed) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Epoch)
	c.Fixed(m.Signature[:])
}
