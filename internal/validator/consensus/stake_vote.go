package consensus

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ownVote is one of the local validator's stake votes in a period.
type ownVote struct {
	// isCast means that the vote is final, although it may not be durable and signed yet.
	isCast   bool
	block    protocol.Hash
	lockRank uint32
	// message is nil until the vote is durable.
	message Message
}

// advanceStakeVotes applies rules 3, 4 and 6.
func (c *Core) advanceStakeVotes() {
	r, p := c.current, c.current.period
	if !c.isUndecided(r) || !c.mayTimeOut(r) {
		return
	}
	if !c.mayVote(r) {
		// A fenced validator cannot help this period succeed, so it need not wait for its timer.
		c.castTimeout()
		return
	}
	if r.hasCurrentLock() {
		if !p.commit.isCast && !p.timeout.isCast {
			p.commit.block = r.lock.Block
			c.castVote(&p.commit)
			p.awaitStakeQuorum(c.now)
		}
	} else if !p.prepare.isCast && p.hasTimers {
		c.advancePrepare(r)
	}
	// A timeout during the write of the prepare vote could leave no sooner, and would rule out the commit vote.
	if isPreparing := p.prepare.isCast && p.prepare.message == nil && c.recorder.isSaving; p.timeout.isCast || c.isTimeoutDue(p) && !isPreparing {
		c.castTimeout()
	}
}

func (c *Core) advancePrepare(r *round) {
	quorum := c.findQuorum(r)
	if quorum == nil {
		return
	}
	block := r.ensureBlock(quorum.Block)
	if block.validity != validityValid || !r.isJustified(block) || !c.clock.isSet && block.prepared == nil {
		return
	}
	if !slices.Contains(r.retained, block) {
		block.committee = quorum
	}
	r.retainBlock(block)
	r.period.prepare.block = block.hash
	c.castVote(&r.period.prepare)
	r.period.awaitStakeQuorum(c.now)
}

// castTimeout casts the period's timeout, and casts it again when the lock has risen. Honest validators thus
// converge on one lock rank, however many withheld quorums they were shown: a TimeoutQuorum holds only
// MaxTimeoutAggregates ranks.
func (c *Core) castTimeout() {
	r, p := c.current, c.current.period
	isOutdated := p.timeout.message != nil && p.timeout.lockRank < r.lock.GetRank()
	if !p.timeout.isCast || isOutdated {
		p.timeout.lockRank, p.timeout.message = r.lock.GetRank(), nil
		if c.recorder.isSavingState(p.RoundPeriod, p.timeout.lockRank) {
			// The fence stands in for the timeout itself, so a slow disk need not write twice.
			p.timeout.isCast = true
			c.recorder.savingVotes = append(c.recorder.savingVotes, &p.timeout)
			return
		}
		c.castVote(&p.timeout)
	}
}

// castVote queues vote for signing after the next record is durable.
func (c *Core) castVote(vote *ownVote) {
	vote.isCast = true
	c.recorder.unsavedVotes = append(c.recorder.unsavedVotes, vote)
	c.recorder.isDirty = true
}

// signVote signs and sends a durable vote, unless its period has ended or its round is discarded.
func (c *Core) signVote(vote *ownVote) {
	r := c.current
	if next := c.findRound(r.number + 1); next != nil && vote == &next.period.prepare {
		r = next
	}
	p := r.period
	if !c.isUndecided(r) || r.epoch.self == nil {
		return
	}
	fields := BlockVote{RoundPeriod: p.RoundPeriod, Block: vote.block, Validator: r.epoch.self.ID}
	targets := slices.Clone(p.aggregators)
	switch vote {
	case &p.prepare:
		message := &PrepareVote{BlockVote: fields, Parent: r.getSignedParent()}
		r.epoch.signBlockVote(&message.BlockVote, message.Digest(c.network))
		vote.message = message
	case &p.commit:
		message := &CommitVote{BlockVote: fields}
		r.epoch.signBlockVote(&message.BlockVote, message.Digest(c.network))
		vote.message = message
	case &p.timeout:
		message := &TimeoutVote{RoundPeriod: p.RoundPeriod, LockRank: vote.lockRank, Validator: fields.Validator, Lock: r.lock}
		message.Signature = r.epoch.SignVote(message.Digest(c.network))
		vote.message, targets = message, nil
	default:
		return
	}
	p.resendCount = 0
	p.route.rewind()
	p.awaitStakeQuorum(c.now) // The write may have been slow.
	c.setTimer(&p.resendAt, c.timing.getResendInterval())
	if len(targets) == 0 {
		c.send(r.epoch, vote.message, p.route.takeTargets(r.epoch, p.RoundPeriod)...)
	} else {
		c.sendToAggregators(r.epoch, vote.message, targets...)
	}
}

func (e *epochState) signBlockVote(vote *BlockVote, digest protocol.Hash) {
	vote.Signature = e.SignVote(digest)
	if e.rules.ConsensusMessageFormat >= extendedFormat {
		vote.SignatureY = e.ComputeY(vote.Signature)
	}
}

// advanceResend repeats the latest votes while the round stalls. A validator without any asks peers
// instead. Either way, a peer that is ahead answers with its quorums.
func (c *Core) advanceResend() {
	r, p := c.current, c.current.period
	hasStarted := p.hasTimers || p.timeout.message != nil
	if !c.isUndecided(r) || !hasStarted {
		return
	}
	if !c.pollTimer(p.resendAt) {
		return
	}
	p.resendCount++
	c.setTimer(&p.resendAt, c.timing.computeResendDelay(p.resendCount))
	var votes []Message
	if vote, isSigned := p.commit.message.(*CommitVote); isSigned {
		resent := *vote
		resent.IsResend = true
		votes = append(votes, &resent)
	} else if vote, isSigned := p.prepare.message.(*PrepareVote); isSigned && !r.hasCurrentLock() {
		resent := *vote
		resent.IsResend = true
		votes = append(votes, &resent)
	}
	if vote, isSigned := p.timeout.message.(*TimeoutVote); isSigned {
		resent := *vote
		resent.Lock = r.lock
		votes = append(votes, &resent)
	}
	if len(votes) == 0 {
		if p.Period > 0 {
			// The others' stake vote timeout is short, and may be waiting for this validator.
			c.setTimer(&p.resendAt, min(p.timers.step, maxResendInterval))
		}
		c.probePeers()
		return
	}
	targets := append(p.route.takeTargets(r.epoch, p.RoundPeriod), p.aggregators[:min(len(p.aggregators), aggregatorSeats)]...)
	// Faulty stake may have shown a quorum only to validators that are no collectors.
	targets = append(targets, c.samplePeers(r.epoch, 1)...)
	for _, vote := range votes {
		c.send(r.epoch, vote, slices.Clone(targets)...)
	}
}
