package protocol

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// CommitteeSignature is one committee member's part of a CommitteeQuorum.
type CommitteeSignature struct {
	Validator ValidatorID `json:"validator"`
	Proof     VRFProof    `json:"proof"`
	Signature Signature   `json:"signature"`
}

// Code implements codec.Message.
func (s *CommitteeSignature) Code(c *codec.Coder) {
	codec.Uint16(c, &s.Validator)
	c.Fixed(s.Proof[:])
	c.Fixed(s.Signature[:])
}

// CommitteeQuorum holds votes of one step for one block, in strictly ascending validator order.
type CommitteeQuorum struct {
	Period uint32               `json:"period"`
	Step   uint8                `json:"step"`
	Votes  []CommitteeSignature `json:"votes"`
}

// Code implements codec.Message.
func (q *CommitteeQuorum) Code(c *codec.Coder) {
	codec.Uint32(c, &q.Period)
	codec.Uint8(c, &q.Step)
	codec.List(c, "committee votes", &q.Votes, MaxCommitteeVotes, (*CommitteeSignature).Code)
}

// StakeQuorum is an aggregate BLS signature and its signers.
type StakeQuorum struct {
	Signers   Bitmap       `json:"signers"`
	Signature BLSSignature `json:"signature"`
}

// Code implements codec.Message.
func (q *StakeQuorum) Code(c *codec.Coder) {
	q.Signers.Code(c)
	c.Fixed(q.Signature[:])
}

// IsStakeQuorum reports whether stake is strictly more than two thirds of totalStake.
func IsStakeQuorum(stake, totalStake uint64) bool { return 3*stake > 2*totalStake }

func encodeRoundPeriod(round uint64, period uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(make([]byte, 0, 12), round), period)
}

// DigestPriority returns the message that a proposer signs with its signing key.
func (n Network) DigestPriority(round uint64, period uint32, parent, block Hash) Hash {
	return n.Digest("priority", encodeRoundPeriod(round, period), parent[:], block[:])
}

// DigestCommitteeVote returns the message that a committee member signs with its signing key.
func (n Network) DigestCommitteeVote(round uint64, period uint32, step uint8, parent, block Hash) Hash {
	return n.Digest("committee-vote", encodeRoundPeriod(round, period), []byte{step}, parent[:], block[:])
}

// DigestPrepare returns the message of a prepare vote, signed with the BLS key.
func (n Network) DigestPrepare(round uint64, period uint32, block Hash) Hash {
	return n.Digest("prepare", encodeRoundPeriod(round, period), block[:])
}

// DigestPrepareOnParent replaces DigestPrepare under Rules.PreparesEarly.
func (n Network) DigestPrepareOnParent(round uint64, period uint32, parent, block Hash) Hash {
	return n.Digest("prepare-on-parent", encodeRoundPeriod(round, period), parent[:], block[:])
}

// DigestCommit returns the message of a commit vote, signed with the BLS key.
func (n Network) DigestCommit(round uint64, period uint32, block Hash) Hash {
	return n.Digest("commit", encodeRoundPeriod(round, period), block[:])
}

// DigestTimeout returns the message of a timeout vote, signed with the BLS key. lockRank is 0 without
// a lock, and otherwise the lock's period plus 1.
func (n Network) DigestTimeout(round uint64, period, lockRank uint32) Hash {
	return n.Digest("timeout", encodeRoundPeriod(round, period), binary.BigEndian.AppendUint32(nil, lockRank))
}

// DigestTick returns the message of a tick vote, signed with the BLS key. No certificate holds one.
func (n Network) DigestTick(round uint64, period uint32, number uint8) Hash {
	return n.Digest("tick", encodeRoundPeriod(round, period), []byte{number})
}
