package consensus

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// votePool holds the stake votes of one type and period that were sent to this validator.
type votePool struct {
	// first has each signer's first vote. Only a timeout with a higher lock rank replaces it.
	first       map[protocol.ValidatorID]Message
	groupsByKey map[groupKey]*voteGroup
	groups      []*voteGroup
}

// groupKey is the signed content of a vote: a block, or for a timeout a lock rank.
type groupKey struct {
	block    protocol.Hash
	lockRank uint32
}

// voteGroup holds the votes on one digest.
type voteGroup struct {
	groupKey
	digest            protocol.Hash
	verified, pending []pooledVote
	// stake covers both verified and pending votes.
	stake uint64
}

type pooledVote struct {
	signer    protocol.ValidatorID
	signature DecodedVote
}

// addVote stores the unverified first vote of e's sender. It returns nil if decoded is nil, for a malformed signature.
func (c *Core) addVote(pool *votePool, e MessageReceived, key groupKey, decoded DecodedVote) *voteGroup {
	epoch := c.current.epoch
	if decoded == nil {
		c.rejectSigner(e.From)
		return nil
	}
	if pool.first == nil {
		pool.first, pool.groupsByKey = make(map[protocol.ValidatorID]Message), make(map[groupKey]*voteGroup)
	}
	pool.first[e.From] = e.Message
	group := pool.groupsByKey[key]
	if group == nil {
		group = &voteGroup{groupKey: key, digest: e.Message.(signedMessage).Digest(c.network)}
		pool.groupsByKey[key] = group
		pool.groups = append(pool.groups, group)
	}
	group.pending = append(group.pending, pooledVote{e.From, decoded})
	group.stake += epoch.getStake(e.From)
	return group
}

// removeVote takes the vote of signer out of group. A verified subset is valid only as a whole, so all
// remaining votes become pending again.
func (c *Core) removeVote(group *voteGroup, signer protocol.ValidatorID) {
	votes := slices.Concat(group.verified, group.pending)
	if index := slices.IndexFunc(votes, func(vote pooledVote) bool { return vote.signer == signer }); index >= 0 {
		group.verified, group.pending = nil, slices.Delete(votes, index, index+1)
		group.stake -= c.current.epoch.getStake(signer)
	}
}

// rejectVotes takes the stake of votes out of group, and rejects their signers.
func (c *Core) rejectVotes(group *voteGroup, votes []pooledVote) {
	for _, vote := range votes {
		group.stake -= c.current.epoch.getStake(vote.signer)
		c.rejectSigner(vote.signer)
	}
}

// rejectSigner ignores the stake votes of signer, whose link authenticated an invalid one.
func (c *Core) rejectSigner(signer protocol.ValidatorID) {
	c.recordFailure(signer)
	c.invalidSigners.Add(signer)
}

func (c *Core) aggregateVotes(votes []pooledVote) (aggregate protocol.StakeQuorum) {
	signatures := make([]DecodedVote, len(votes))
	for index, vote := range votes {
		aggregate.Signers.Add(vote.signer)
		signatures[index] = vote.signature
	}
	aggregate.Signature = c.current.epoch.AggregateVotes(signatures)
	return aggregate
}

// verifyPending moves the valid pending votes of group to verified, and drops the others. Afterwards the
// aggregate of the verified votes, if there are any, is valid.
func (c *Core) verifyPending(group *voteGroup) {
	if len(group.pending) == 0 {
		return
	}
	pending := group.pending
	group.pending = nil
	isOneSubset := c.bisectVotes(group, pending, false) && len(group.verified) == len(pending)
	if isOneSubset || len(group.verified) == 0 {
		return
	}
	// Valid subsets add up to the identity, which no verifier accepts, if their keys cancel. Every key has a
	// proof of possession, so no honest validator's key is among them.
	if c.current.epoch.DecodeVote(c.aggregateVotes(group.verified).Signature) == nil {
		c.rejectVotes(group, group.verified)
		group.verified = nil
	}
}

// bisectVotes reports whether votes are valid as a whole. Each verified subset has a valid aggregate and
// is never divided again, so the sum of all verified votes needs no further pairing.
func (c *Core) bisectVotes(group *voteGroup, votes []pooledVote, isKnownInvalid bool) bool {
	epoch := c.current.epoch
	if !isKnownInvalid {
		if aggregate := c.aggregateVotes(votes); epoch.VerifyAggregate(group.digest, &aggregate) {
			group.verified = append(group.verified, votes...)
			return true
		}
	}
	if len(votes) == 1 {
		c.rejectVotes(group, votes)
		return false
	}
	half := len(votes) / 2
	isFirstHalfValid := c.bisectVotes(group, votes[:half], false)
	c.bisectVotes(group, votes[half:], isFirstHalfValid)
	return false
}

// admitVote buffers an early vote and records a forged one. It reports whether e is a member's own vote in the
// current, undecided period.
func (c *Core) admitVote(e MessageReceived, signer protocol.ValidatorID, roundPeriod RoundPeriod) bool {
	r := c.current
	switch {
	case signer != e.From:
		c.recordFailure(e.From)
	case r.period.IsBefore(roundPeriod):
		c.bufferMessage(e, roundPeriod)
	default:
		return roundPeriod == r.period.RoundPeriod && r.decision == nil && r.epoch.getStake(signer) > 0 && !c.invalidSigners.Contains(signer)
	}
	return false
}

func (c *Core) handleBlockVote(e MessageReceived, m *BlockVote) {
	r, isCommit := c.current, e.Message.Kind() == KindCommitVote
	pool, lockRank := &r.period.prepares, m.Period
	if isCommit {
		pool, lockRank = &r.period.commits, m.Period+1
	}
	if m.IsResend {
		c.helpPeer(e.From, m.RoundPeriod, lockRank)
	}
	if !c.admitVote(e, m.Validator, m.RoundPeriod) {
		return
	}
	if first := pool.first[e.From]; first != nil {
		if _, block, _ := GetSlot(first); block != m.Block {
			c.handleEvidence(e.From, &Evidence{first, e.Message})
		}
		return
	}
	if !isCommit && r.hasCurrentLock() {
		return
	}
	group := c.addVote(pool, e, groupKey{block: m.Block}, r.epoch.DecodeVoteWithY(m.Signature, m.SignatureY))
	if group == nil || !r.epoch.isQuorum(group.stake) {
		return
	}
	if c.verifyPending(group); !r.epoch.isQuorum(group.stake) {
		return
	}
	r.period.isAggregator = true
	quorum := BlockQuorum{RoundPeriod: m.RoundPeriod, Block: m.Block, Quorum: c.aggregateVotes(group.verified)}
	if isCommit {
		c.adoptDecision(e.From, &CommitQuorum{quorum})
	} else {
		c.offerLock(e.From, &PrepareQuorum{quorum})
	}
}

func (c *Core) handleTimeoutVote(e MessageReceived, m *TimeoutVote) {
	r := c.current
	if m.Lock != nil && m.Round == r.number {
		c.acceptLock(e.From, m.Lock)
	}
	c.helpPeer(e.From, m.RoundPeriod, m.Lock.GetRank())
	if !c.admitVote(e, m.Validator, m.RoundPeriod) {
		return
	}
	p, pool := r.period, &r.period.timeouts
	if m.LockRank > m.Lock.GetRank() {
		c.recordFailure(e.From)
		return
	}
	if m.LockRank > r.lock.GetRank() {
		// The lock is invalid, or waits for its body.
		return
	}
	if first, isPresent := pool.first[e.From].(*TimeoutVote); isPresent {
		// Each replacement costs a pairing, so a signer gets one for each rise of the local lock.
		if m.LockRank <= first.LockRank || m.LockRank < r.lock.GetRank() {
			return
		}
		c.removeVote(pool.groupsByKey[groupKey{lockRank: first.LockRank}], e.From)
	}
	if c.addVote(pool, e, groupKey{lockRank: m.LockRank}, r.epoch.DecodeVote(m.Signature)) == nil {
		return
	}
	isEnough := func(stake uint64) bool {
		return r.epoch.isQuorum(stake) || !p.hasAnnouncedTimeouts && r.epoch.includesHonestStake(stake)
	}
	if _, stake := selectHeaviestGroups(pool); !isEnough(stake) {
		return
	}
	for _, group := range pool.groups {
		c.verifyPending(group)
	}
	groups, stake := selectHeaviestGroups(pool)
	if !isEnough(stake) {
		return
	}
	quorum := &TimeoutQuorum{RoundPeriod: p.RoundPeriod, Lock: r.lock, IsPartial: !r.epoch.isQuorum(stake)}
	for _, group := range groups {
		quorum.Aggregates = append(quorum.Aggregates, TimeoutAggregate{group.lockRank, c.aggregateVotes(group.verified)})
	}
	slices.SortFunc(quorum.Aggregates, func(a, b TimeoutAggregate) int { return cmp.Compare(a.LockRank, b.LockRank) })
	p.hasAnnouncedTimeouts = true
	c.emit(Broadcast{quorum})
	c.adoptTimeoutQuorum(quorum)
}

// selectHeaviestGroups returns the nonempty groups that fit one TimeoutQuorum, and their stake.
func selectHeaviestGroups(pool *votePool) (groups []*voteGroup, stake uint64) {
	slices.SortStableFunc(pool.groups, func(a, b *voteGroup) int { return cmp.Compare(b.stake, a.stake) })
	count := 0
	for ; count < min(len(pool.groups), MaxTimeoutAggregates) && pool.groups[count].stake > 0; count++ {
		stake += pool.groups[count].stake
	}
	return pool.groups[:count], stake
}
