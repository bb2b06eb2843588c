package dataplane

import (
	"slices"
	"time"
)

const (
	forwardTimeoutMargin = 250 * time.Millisecond
	// After maxForwardAttempts, an ingress validator batches a transaction itself.
	maxForwardAttempts = 3
	// starvationBlockCount blocks span two whole rounds. A batcher that reports a queue is believed that long.
	starvationBlockCount = 3
	// Below stalledLoadShare of the usual load, a queue at one batcher is no sign of congestion.
	stalledLoadShare = 0.5
)

// computeForwardTimeout bounds a transaction's three hops without queueing. A timeout alone causes no retry,
// because the transaction may only be queued: before it, the ingress validator asks the batcher.
func (c *Core) computeForwardTimeout() time.Duration {
	return max(c.getBaseDelay(), c.conditions.spread)*3/2 + forwardTimeoutMargin
}

// isOverdue reports whether the batcher of s, if it were honest and alive, would have returned s.
func (c *Core) isOverdue(s *submission, timeout time.Duration) bool {
	if c.now-s.sendTime < timeout {
		return false
	}
	if s.batcher == c.self {
		// The build drops a transaction that can take no position.
		return c.batcher.items[s.Fingerprint] == nil
	}
	state := s.batcher.asBatcher
	// A former batcher has dropped its queue, whatever it reports.
	if !c.isBatcherLive(s.batcher) || !c.isElected(s.batcher) {
		return true
	}
	// A query can overtake a forward by the jitter.
	if state.servedTime > s.sendTime+2*c.conditions.jitter {
		return true
	}
	isStarved := c.now-max(state.lastReturnTime, s.sendTime) > (starvationBlockCount-1)*c.config.RoundInterval
	return isStarved && c.ledger.height >= s.sendHeight+starvationBlockCount
}

// isHeldBack reports that the batcher of s has no excuse for its queue: a block was applied after the timeout,
// the load is well below the usual one, and another batcher answers without delay.
func (c *Core) isHeldBack(s *submission, timeout time.Duration) bool {
	if s.batcher == c.self || c.ledger.lastBlockTime < s.sendTime+timeout || c.ledger.steadySince > s.sendTime {
		return false
	}
	if !c.isBatcherLive(s.batcher) || c.ledger.load > stalledLoadShare*c.ledger.blockRates.Get(50) {
		return false
	}
	return slices.ContainsFunc(c.election.batchers, func(p *peer) bool {
		state := p.asBatcher
		return p != s.batcher && state.answeredTime > s.sendTime && state.roundTrip < c.getBaseDelay()
	})
}

func (c *Core) retryOverdueSubmissions() {
	in := &c.ingress
	if len(in.forwarded) == 0 {
		return
	}
	for _, p := range c.election.candidates {
		if state := p.asBatcher; min(c.now, state.unfinishedSince) > state.arrivalTime {
			state.servedTime = max(state.servedTime, state.claimedTime)
		}
	}
	timeout, canRetry := c.computeForwardTimeout(), c.self != nil && !c.subscription.isLagging
	for _, s := range in.forwarded {
		if s.batcher == nil || !canRetry {
			continue
		}
		if s.batcher != c.self && c.now-s.sendTime > timeout*2/3 {
			c.reachability.neededTime = c.now
		}
		if c.isHeldBack(s, timeout) {
			s.batcher.stallPenalty = penalty{isImposed: true, endTime: c.now + termDuration}
			c.counters.StalledBatchers++
			c.rankCandidates()
		}
		if c.isOverdue(s, timeout) {
			canRetry = c.retrySubmission(s, timeout)
		}
	}
	in.forwarded = slices.DeleteFunc(in.forwarded, func(s *submission) bool {
		s.isListed = s.batcher != nil
		return !s.isListed
	})
}

// retrySubmission reports whether further retries are possible now.
func (c *Core) retrySubmission(s *submission, timeout time.Duration) bool {
	if s.Expiry <= c.ledger.timestamp || !c.config.Environment.CanTakePosition(s.Transaction) {
		c.ingress.removeSubmission(s)
		return true
	}
	if len(c.election.batchers) == 0 || !c.takeForwardBudget(s.ByteCount) {
		return false
	}
	wasOmitted := false
	if s.batcher != c.self && c.isBatcherLive(s.batcher) {
		// If the batcher returned the firm's transactions of about that time, this one was only lost.
		route := s.batcher.asBatcher.obtainRoute(s.Firm)
		route.isAvoided = route.isAvoided || route.returnedSendTime < s.sendTime-timeout/4
		wasOmitted = route.isAvoided
	}
	batcher := c.selectBatcher(s.Transaction, c.countLanes())
	if s.attemptCount >= maxForwardAttempts {
		batcher = c.self
	}
	c.counters.RetriedTransactions++
	c.sendSubmission(s, batcher)
	if wasOmitted && !c.isCongested() {
		c.forwardToOtherBatchers(s)
	}
	return true
}

// forwardToOtherBatchers keeps several batchers that omit a firm from costing one timeout each.
func (c *Core) forwardToOtherBatchers(s *submission) {
	for _, p := range c.election.batchers {
		if p != s.batcher && p != c.self && !c.isAvoided(p, s.Firm) && c.takeForwardBudget(s.ByteCount) {
			c.enqueueForward(s, p)
		}
	}
}
