package consensus

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxBufferedRounds is the distance from the current round beyond which messages are dropped.
	maxBufferedRounds = 3 + maxOverlappingRounds
	// Proposals have their own budget, so that large ones cannot displace votes.
	maxBufferedProposalBytes = 1 << 20
	maxBufferedVoteBytes     = 2 << 20
	// maxSenderBytes divides the vote budget, so that one sender cannot use it up.
	maxSenderBytes = 8 << 10
	// bufferEntryBytes is the cost of an entry beyond its encoded size.
	bufferEntryBytes = 128
)

// messageBuffer holds unverified messages that arrived before their round, period, parent or seed. It is
// an optimization: whatever it drops is resent or pulled.
type messageBuffer struct {
	messages                 []MessageReceived
	keys                     map[bufferKey]struct{}
	senderBytes              map[protocol.ValidatorID]int
	proposalBytes, voteBytes int
	needsReplay, isReplaying bool
}

type bufferKey struct {
	sender protocol.ValidatorID
	kind   Kind
	step   uint8
	round  uint64
	// isRetry separates period 0 from the later ones, which share one entry.
	isRetry bool
}

// bufferMessage keeps e, which belongs to roundPeriod, unless that is in the past or too far ahead.
func (c *Core) bufferMessage(e MessageReceived, roundPeriod RoundPeriod) {
	r, b := c.current, &c.buffer
	if roundPeriod.IsBefore(r.period.RoundPeriod) {
		return
	}
	// Any other early message means that the sender holds a quorum that is missing here.
	if r.period.IsBefore(roundPeriod) && !r.expectsOverlap(roundPeriod, e.Message.Kind()) && c.isUndecided(r) {
		c.inquirePeer(e.From)
	}
	key := bufferKey{sender: e.From, kind: e.Message.Kind(), round: roundPeriod.Round, isRetry: roundPeriod.Period > 0}
	if vote, isCommitteeVote := e.Message.(*CommitteeVote); isCommitteeVote {
		key.step = vote.Step
	}
	if _, isDuplicate := b.keys[key]; isDuplicate || roundPeriod.Round-r.number > maxBufferedRounds {
		return
	}
	if b.keys == nil {
		b.keys, b.senderBytes = make(map[bufferKey]struct{}), make(map[protocol.ValidatorID]int)
	}
	size := e.Size + bufferEntryBytes
	switch {
	case key.kind == KindProposal && b.proposalBytes+size <= maxBufferedProposalBytes:
		b.proposalBytes += size
	case key.kind != KindProposal && b.voteBytes+size <= maxBufferedVoteBytes && b.senderBytes[e.From]+size <= maxSenderBytes:
		b.voteBytes += size
		b.senderBytes[e.From] += size
	default:
		return
	}
	b.keys[key] = struct{}{}
	b.messages = append(b.messages, e)
}

// expectsOverlap reports whether a message of a later round is normal for a peer that is no further than r.
func (r *round) expectsOverlap(roundPeriod RoundPeriod, kind Kind) bool {
	if r.isPipelined && r.period.Period == 0 && (r.lock != nil || len(r.period.candidates) > 0) {
		return roundPeriod.Round <= r.number+maxOverlappingRounds && roundPeriod.Period == 0 && kind <= KindPrepareQuorum
	}
	return roundPeriod == RoundPeriod{Round: r.number + 1} && r.lock != nil && kind <= KindCommitteeVote
}

// replayBuffer handles the buffered messages again if the round-period, parent or seed has changed. Those
// that are still early return to the buffer.
func (c *Core) replayBuffer() {
	if !c.buffer.needsReplay {
		return
	}
	messages := c.buffer.messages
	c.buffer = messageBuffer{isReplaying: true}
	for _, e := range messages {
		c.handleMessage(e)
	}
	c.buffer.isReplaying = false
}
