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
func (c *Core) addVote(epoch *epochState, pool *votePool, e MessageReceived, key groupKey, decoded DecodedVote) *voteGroup {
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
func removeVote(epoch *epochState, group *voteGroup, signer protocol.ValidatorID) {
	votes := slices.Concat(group.verified, group.pending)
	if index := slices.IndexFunc(votes, func(vote pooledVote) bool { return vote.signer == signer }); index >= 0 {
		group.verified, group.pending = nil, slices.Delete(votes, index, index+1)
		group.stake -= epoch.getStake(signer)
	}
}

// rejectVotes takes the stake of votes out of group, and rejects their signers.
func (c *Core) rejectVotes(epoch *epochState, group *voteGroup, votes []pooledVote) {
	for _, vote := range votes {
		group.stake -= epoch.getStake(vote.signer)
		c.rejectSigner(vote.signer)
	}
}

// rejectSigner ignores the stake votes of signer, whose link authenticated an invalid one.
func (c *Core) rejectSigner(signer protocol.ValidatorID) {
	c.recordFailure(signer)
	c.invalidSigners.Add(signer)
}

func aggregateVotes(epoch *epochState, votes []pooledVote) (aggregate protocol.StakeQuorum) {
	signatures := make([]DecodedVote, len(votes))
	for index, vote := range votes {
		aggregate.Signers.Add(vote.signer)
		signatures[index] = vote.signature
	}
	aggregate.Signature = epoch.AggregateVotes(signatures)
	return aggregate
}

// verifyPending moves the valid pending votes of group to verified, and drops the others. Afterwards the
// aggregate of the verified votes, if there are any, is valid.
func (c *Core) verifyPending(epoch *epochState, group *voteGroup) {
	if len(group.pending) == 0 {
		return
	}
	pending := group.pending
	group.pending = nil
	isOneSubset := c.bisectVotes(epoch, group, pending, false) && len(group.verified) == len(pending)
	if isOneSubset || len(group.verified) == 0 {
		return
	}
	// Valid subsets add up to the identity, which no verifier accepts, if their keys cancel. Every key has a
	// proof of possession, so no honest validator's key is among them.
	if epoch.DecodeVote(aggregateVotes(epoch, group.verified).Signature) == nil {
		c.rejectVotes(epoch, group, group.verified)
		group.verified = nil
	}
}

// verifyQuorum reports whether the valid votes of group, which may be nil, are a quorum. It verifies none before they can be.
func (c *Core) verifyQuorum(epoch *epochState, group *voteGroup) bool {
	if group == nil || !epoch.isQuorum(group.stake) {
		return false
	}
	c.verifyPending(epoch, group)
	return epoch.isQuorum(group.stake)
}

// bisectVotes reports whether votes are valid as a whole. Each verified subset has a valid aggregate and
// is never divided again, so the sum of all verified votes needs no further pairing.
func (c *Core) bisectVotes(epoch *epochState, group *voteGroup, votes []pooledVote, isKnownInvalid bool) bool {
	if !isKnownInvalid {
		if aggregate := aggregateVotes(epoch, votes); epoch.VerifyAggregate(group.digest, &aggregate) {
			group.verified = append(group.verified, votes...)
			return true
		}
	}
	if len(votes) == 1 {
		c.rejectVotes(epoch, group, votes)
		return false
	}
	half := len(votes) / 2
	isFirstHalfValid := c.bisectVotes(epoch, group, votes[:half], false)
	c.bisectVotes(epoch, group, votes[half:], isFirstHalfValid)
	return false
}

// admitVote buffers an early vote and records a forged one. It reports whether e is a member's own vote in the
// period of r, which is undecided.
func (c *Core) admitVote(r *round, e MessageReceived, signer protocol.ValidatorID, roundPeriod RoundPeriod) bool {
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

func (c *Core) handlePrepareVote(e MessageReceived, m *PrepareVote) {
	if m.Validator != e.From {
		c.recordFailure(e.From) // Whatever its parent.
		return
	}
	if m.IsResend {
		c.helpPeer(e.From, m.RoundPeriod, m.Period)
	}
	r := c.routePrepare(e, m.RoundPeriod, m.Parent)
	if r == nil || !c.admitBlockVote(r, &r.period.prepares, e, &m.BlockVote) || r.hasCurrentLock() {
		return
	}
	if quorum := c.addBlockVote(r, &r.period.prepares, e, &m.BlockVote); quorum != nil {
		c.offerLock(r, e.From, &PrepareQuorum{BlockQuorum: *quorum})
	}
}

func (c *Core) handleCommitVote(e MessageReceived, m *CommitVote) {
	if m.IsResend {
		c.helpPeer(e.From, m.RoundPeriod, m.Period+1)
	}
	r := c.current
	if !c.admitBlockVote(r, &r.period.commits, e, &m.BlockVote) {
		return
	}
	if quorum := c.addBlockVote(r, &r.period.commits, e, &m.BlockVote); quorum != nil {
		c.adoptDecision(e.From, &CommitQuorum{*quorum})
	}
}

// admitBlockVote is admitVote for the first vote of a signer in pool. A second one can be evidence.
func (c *Core) admitBlockVote(r *round, pool *votePool, e MessageReceived, m *BlockVote) bool {
	if !c.admitVote(r, e, m.Validator, m.RoundPeriod) {
		return false
	}
	first := pool.first[e.From]
	if _, block, _ := GetSlot(first); first != nil && block != m.Block {
		c.handleEvidence(e.From, &Evidence{first, e.Message})
	}
	return first == nil
}

// addBlockVote returns the quorum that m completes, or nil.
func (c *Core) addBlockVote(r *round, pool *votePool, e MessageReceived, m *BlockVote) *BlockQuorum {
	group := c.addVote(r.epoch, pool, e, groupKey{block: m.Block}, r.epoch.DecodeVoteWithY(m.Signature, m.SignatureY))
	if !c.verifyQuorum(r.epoch, group) {
		return nil
	}
	r.period.isAggregator = true
	return &BlockQuorum{RoundPeriod: m.RoundPeriod, Block: m.Block, Quorum: aggregateVotes(r.epoch, group.verified)}
}

func (c *Core) handleTimeoutVote(e MessageReceived, m *TimeoutVote) {
	r := c.current
	if m.Lock != nil && m.Round == r.number {
		c.acceptLock(r, e.From, m.Lock)
	}
	c.helpPeer(e.From, m.RoundPeriod, m.Lock.GetRank())
	if !c.admitVote(r, e, m.Validator, m.RoundPeriod) {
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
		removeVote(r.epoch, pool.groupsByKey[groupKey{lockRank: first.LockRank}], e.From)
	}
	if c.addVote(r.epoch, pool, e, groupKey{lockRank: m.LockRank}, r.epoch.DecodeVote(m.Signature)) == nil {
		return
	}
	isEnough := func(stake uint64) bool {
		return r.epoch.isQuorum(stake) || !p.hasAnnouncedTimeouts && r.epoch.includesHonestStake(stake)
	}
	if _, stake := selectHeaviestGroups(pool); !isEnough(stake) {
		return
	}
	for _, group := range pool.groups {
		c.verifyPending(r.epoch, group)
	}
	groups, stake := selectHeaviestGroups(pool)
	if !isEnough(stake) {
		return
	}
	quorum := &TimeoutQuorum{RoundPeriod: p.RoundPeriod, Lock: r.lock, IsPartial: !r.epoch.isQuorum(stake)}
	for _, group := range groups {
		quorum.Aggregates = append(quorum.Aggregates, TimeoutAggregate{group.lockRank, aggregateVotes(r.epoch, group.verified)})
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
