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
)

// computeForwardTimeout bounds a transaction's three hops. It excludes the wait at the batcher, which reports that.
func (c *Core) computeForwardTimeout() time.Duration {
	delay := max(c.getBaseDelay(), c.conditions.spread)
	if c.isCongested() {
		delay += queueTarget
	}
	return delay*3/2 + forwardTimeoutMargin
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
	if !c.isBatcherLive(s.batcher) || state.servedTime > s.sendTime+timeout-forwardTimeoutMargin/2 {
		return true
	}
	isStarved := c.now-max(state.lastReturnTime, s.sendTime) > (starvationBlockCount-1)*c.config.RoundInterval
	return isStarved && c.ledger.height >= s.sendHeight+starvationBlockCount
}

// suspectSilentBatcher detects a death sooner than the heartbeats do: a batcher without a queue answers a
// forward with a broadcast.
func (c *Core) suspectSilentBatcher(s *submission, timeout time.Duration) {
	if s.batcher == c.self || c.now-s.sendTime < timeout {
		return
	}
	state := s.batcher.asBatcher
	if !state.isSuspectedDead && state.lastHeardTime < s.sendTime+timeout/4 && state.report.QueueAge < timeout/2 {
		state.isSuspectedDead = true
		c.rankCandidates()
	}
}

func (c *Core) retryOverdueSubmissions() {
	in := &c.ingress
	if len(in.forwarded) == 0 {
		return
	}
	timeout, canRetry := c.computeForwardTimeout(), c.self != nil && !c.subscription.isLagging
	for _, s := range in.forwarded {
		if s.batcher == nil || !canRetry {
			continue
		}
		if c.suspectSilentBatcher(s, timeout); c.isOverdue(s, timeout) {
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
	c.startReachabilityProbe()
	if len(c.election.batchers) == 0 || !c.takeRetryBudget(s.ByteCount) {
		return false
	}
	if s.batcher != c.self && c.isBatcherLive(s.batcher) {
		// If the batcher returned the firm's transactions of about that time, this one was only lost.
		route := s.batcher.asBatcher.obtainRoute(s.Firm)
		route.isAvoided = route.isAvoided || route.returnedSendTime < s.sendTime-timeout/4
	}
	batcher := c.selectBatcher(s.Transaction, c.countLanes())
	if s.attemptCount >= maxForwardAttempts {
		batcher = c.self
	}
	c.counters.RetriedTransactions++
	c.sendSubmission(s, batcher)
	return true
}
