package consensus

import (
	"math"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxPeriod keeps period arithmetic from overflowing. Timers make it unreachable.
const maxPeriod = math.MaxUint32 - 4

// admitQuorum buffers e if it is early, and reports whether roundPeriod is in the current round.
func (c *Core) admitQuorum(e MessageReceived, roundPeriod RoundPeriod) bool {
	if roundPeriod.Round > c.current.number {
		c.bufferMessage(e, roundPeriod)
	}
	return roundPeriod.Round == c.current.number
}

func (e *epochState) verifyStakeQuorum(digest protocol.Hash, quorum *protocol.StakeQuorum) bool {
	return e.isQuorum(e.sumStake(quorum.Signers)) && e.VerifyAggregate(digest, quorum)
}

// acceptLock verifies m and offers it as the lock of r, unless it adds nothing. Only routePrepare passes an overlapping round.
func (c *Core) acceptLock(r *round, from protocol.ValidatorID, m *PrepareQuorum) {
	if m.Round != r.number || r.decision != nil {
		return
	}
	block := r.findBlock(m.Block)
	switch {
	case block != nil && m.GetRank() <= block.prepared.GetRank():
		if block.prepared.GetRank() > r.lock.GetRank() {
			c.offerLock(r, from, block.prepared)
		}
	case block == nil && m.GetRank() <= r.lock.GetRank():
		// A quorum below the lock matters only to justify a proposal that is already known.
	case m.Period > maxPeriod || !r.epoch.verifyStakeQuorum(digestPrepare(c.network, m.RoundPeriod, r.getSignedParent(), m.Block), &m.Quorum):
		c.recordFailure(from)
	default:
		c.offerLock(r, from, m)
	}
}

// offerLock adopts the verified quorum m, or asks holder for the body without which it is no lock. An honest
// holder has that body, and repeats its message until the period ends.
func (c *Core) offerLock(r *round, holder protocol.ValidatorID, m *PrepareQuorum) {
	block := r.ensureBlock(m.Block)
	if m.GetRank() > block.prepared.GetRank() {
		block.prepared = m
	}
	if block.isLockable() {
		c.adoptLock(r, m)
		return
	}
	request := c.buildRequest(r)
	request.Block, request.NeedsBody = m.Block, true
	c.send(r.epoch, request, holder)
}

func (c *Core) adoptLock(r *round, m *PrepareQuorum) {
	if block := r.ensureBlock(m.Block); m.GetRank() > block.prepared.GetRank() {
		block.prepared = m
	}
	if m.GetRank() <= r.lock.GetRank() {
		return
	}
	r.lock = m
	if m.Period > r.period.Period {
		c.enterPeriod(m.Period, nil)
	}
	// An aggregator also passes on another's quorum, which a faulty one may have sent only to aggregators.
	if r.period.isAggregator && r.hasCurrentLock() {
		c.emit(Broadcast{&PrepareQuorum{BlockQuorum: m.BlockQuorum, Parent: r.getSignedParent()}})
	}
}

func (c *Core) handleCommitQuorum(e MessageReceived, m *CommitQuorum) {
	if m.Round > c.current.number {
		c.bufferMessage(e, m.RoundPeriod)
	}
	c.acceptCommitQuorum(e.From, m)
}

func (c *Core) acceptCommitQuorum(from protocol.ValidatorID, m *CommitQuorum) {
	r := c.current
	isDecision := m.Round == r.number && r.decision == nil
	switch {
	case !isDecision && m.Round <= max(c.lag.provenHeight, r.number):
	case c.parameters.GetEpoch(m.Round) > c.getLastKnownEpoch():
		c.reportUnprovenHeight(from, m.Round)
	case !c.getEpoch(m.Round).verifyStakeQuorum(c.network.DigestCommit(m.Round, m.Period, m.Block), &m.Quorum):
		c.recordFailure(from)
	case isDecision:
		c.adoptDecision(from, m)
	default:
		c.raiseProvenHeight(from, m)
	}
}

func (c *Core) adoptDecision(from protocol.ValidatorID, m *CommitQuorum) {
	r := c.current
	r.decision = m
	r.ensureBlock(m.Block).addHolder(from)
	c.counters.Rounds++
	if m.Period > 0 {
		c.counters.ExtraPeriodRounds++
	}
	if r.period.isAggregator {
		c.emit(Broadcast{m})
	}
	c.raiseProvenHeight(from, m)
}

// acceptTimeoutQuorum verifies and adopts m, unless it adds nothing.
func (c *Core) acceptTimeoutQuorum(from protocol.ValidatorID, m *TimeoutQuorum) {
	r, p := c.current, c.current.period
	if m.Round != r.number || r.decision != nil {
		return
	}
	isUseful := m.Period >= p.Period ||
		m.Period+1 == p.Period && !r.hasCurrentLock() && m.GetReportedRank() < p.justification.GetReportedRank()
	if m.IsPartial {
		isUseful = m.Period == p.Period && !p.timeout.isCast && c.mayTimeOut(r)
	}
	if !isUseful {
		return
	}
	if !r.epoch.isTimeoutQuorumWellFormed(m) {
		c.recordFailure(from)
		return
	}
	if m.Lock != nil {
		c.acceptLock(r, from, m.Lock)
	}
	if r.lock.GetRank() < m.GetReportedRank() {
		return
	}
	for index := range m.Aggregates {
		aggregate := &m.Aggregates[index]
		if !r.epoch.VerifyAggregate(c.network.DigestTimeout(m.Round, m.Period, aggregate.LockRank), &aggregate.Quorum) {
			c.recordFailure(from)
			return
		}
	}
	// The attached lock was not verified if the local one is at least as high, so it is not passed on.
	adopted := *m
	adopted.Lock = r.lock
	c.adoptTimeoutQuorum(&adopted)
}

// isTimeoutQuorumWellFormed checks everything but the signatures.
func (e *epochState) isTimeoutQuorumWellFormed(m *TimeoutQuorum) bool {
	if m.Period > maxPeriod || len(m.Aggregates) > MaxTimeoutAggregates {
		return false
	}
	if checkLock(m.RoundPeriod, m, m.Lock, new(ownVote)) != nil {
		return false
	}
	var signers protocol.Bitmap
	for index, aggregate := range m.Aggregates {
		if len(aggregate.Quorum.Signers) == 0 || index > 0 && aggregate.LockRank <= m.Aggregates[index-1].LockRank {
			return false
		}
		for id := range aggregate.Quorum.Signers.All() {
			if signers.Contains(id) {
				return false
			}
			signers.Add(id)
		}
	}
	stake := e.sumStake(signers)
	return e.isQuorum(stake) || m.IsPartial && e.includesHonestStake(stake)
}

// adoptTimeoutQuorum acts on a verified quorum whose lock has been adopted.
func (c *Core) adoptTimeoutQuorum(m *TimeoutQuorum) {
	r := c.current
	switch {
	case m.IsPartial:
		if c.mayTimeOut(r) {
			c.castTimeout()
		}
	case m.Period >= r.period.Period:
		c.enterPeriod(m.Period+1, m)
	default:
		r.period.justification = m
	}
}
