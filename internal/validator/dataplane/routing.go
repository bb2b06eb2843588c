package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A submission waits in the batch queue, or first in the deferrals. It leaves as a forward or in a batch of this validator, and
// then waits in a held batch for its block. Whatever goes wrong on the way, it returns to the batch queue.

// canSend is false for a validator that lags after an outage, in which its clients have used others. An outpaced one
// has just accepted its queue.
func (c *Core) canSend() bool {
	return c.self != nil && (!c.subscriptions.isLagging || c.reception.isOutpaced() && !c.subscriptions.isUnsubscribed)
}

func (c *Core) isHalted() bool { return c.window.isSilent() || c.chain.isBlockOverdue(c.now) }

// isCongested reports that late data is probably queued, and not lost or withheld. The timers of a busy host can be on time while its workers wait.
func (c *Core) isCongested() bool {
	return c.chain.isRecovering(c.now) || c.contention.IsContended() || c.now-c.capacity.congestionTime < congestionMemory
}

func (c *Core) handleSubmission(transaction *Transaction) {
	if c.submissions.find(transaction.Fingerprint) != nil {
		return
	}
	s := c.submissions.add(c.now, transaction)
	c.counters.AcceptedTransactions++
	if held := c.store.findTransaction(transaction.Entry); held != nil && held.isHeld() {
		c.attachSubmission(s, held)
		return
	}
	if !s.IsOperation {
		c.forwarder.submitted.add(c.now, s.ByteCount)
	}
	c.queueSubmission(s)
	c.routeQueue()
}

func (c *Core) queueSubmission(s *submission) {
	if !c.deferCopy(s) {
		c.queue.pushSubmission(s.Transaction)
	}
}

// mayHaveCopies reports a transaction of this validator's firm that has waited for so long that its client may have retried it.
// Behind a shorter backlog, the other validators mostly get what this one has refused.
func (c *Core) mayHaveCopies(queued QueuedTransaction) bool {
	s := c.submissions.find(queued.Fingerprint)
	return s != nil && s.Firm == c.self.firm.id && c.now-s.acceptTime > 2*maxQueueWait
}

// deferCopy defers s once, and reports whether it did. During a halt or a backlog of its firm, s may be a client's retry
// that its owner has too.
func (c *Core) deferCopy(s *submission) bool {
	mayBeCopy := c.isHalted() || c.deferred.getFirmByteCount(s.Firm) > 0 || c.shares.hasFirmBacklog(s.Firm)
	if !mayBeCopy || s.wasDeferred || s.IsOperation || c.self == nil || c.shares.ownsTransaction(s.Transaction) {
		return false
	}
	s.wasDeferred = true
	c.deferred.deferTransaction(c.now, s.Transaction)
	return true
}

// deferQueuedCopy decides the ownership again before a cut, because two senders of a firm each own everything while
// a partition separates them.
func (c *Core) deferQueuedCopy(queued QueuedTransaction) bool {
	if !queued.IsVerified || queued.Firm != c.self.firm.id {
		return false
	}
	s := c.submissions.find(queued.Fingerprint)
	return !s.wasRequeued && c.deferCopy(s)
}

// routeQueue decides whether the queue leaves in batches of this validator, and otherwise forwards what the window admits.
func (c *Core) routeQueue() {
	c.isSender = false
	if c.queue.isEmpty() || !c.canSend() {
		return
	}
	// Other firms' bytes may be copies, of which hundreds of validators have as many.
	c.isSender = c.forwarder.fillsBatches(c.queue.getByteCount() >= minBatchBytes) || c.queue.hasForwards() || len(c.queue.lost) > 0 || c.admission.countFirmBytes(c.self.firm.id) >= minBatchBytes
	if c.isSender || c.chain.isBlockOverdue(c.now) {
		return
	}
	batcher := c.forwarder.selectBatcher(c.isUsableBatcher)
	for queue := c.queue.findForwardable(); queue != nil; queue = c.queue.findForwardable() {
		s := c.submissions.find(queue.Peek().Value.Fingerprint)
		hasAttemptsLeft := c.forwarder.hasAttemptsLeft(s)
		if batcher == c.self || !hasAttemptsLeft || !c.forwarder.reserveBytes(s.ByteCount) {
			// Dead batchers close the window too, and the attempts of a long queue would then follow each other.
			isOverdue := !c.isCongested() && c.chain.computeSendingTime(c.now, s.acceptTime) > c.forwarder.timeout
			c.isSender = batcher == c.self || c.forwarder.isFilling || (!hasAttemptsLeft || isOverdue) && !c.mustAwaitBlock(s)
			return
		}
		c.queue.finishBatch(c.queue.pop(queue))
		c.forwarder.forwardSubmission(s, batcher)
	}
}

// mustAwaitBlock reports that no block has followed the first deadline of s, so a halt may have begun. Every validator's
// forwards then miss their deadlines, and in a large network the small batches of all of them would fill a proposal.
func (c *Core) mustAwaitBlock(s *submission) bool {
	mayBeHalted := c.chain.lastBlockTime <= s.acceptTime+c.capacity.getTargetDelay() && c.now-s.acceptTime < lossTimeout
	return mayBeHalted && len(c.current) > c.computeProposalLimits().BatchCount
}

func (c *Core) isUsableBatcher(batcher *peer) bool {
	return !c.shares.hasBacklog(batcher) && !c.limits.wasPenalized(batcher) && !c.availability.isPenalized(batcher) && !c.reception.hasStalledBroadcast(batcher)
}

// handleForward drops a duplicate, which is where the copies that clients' retries make end. Only a recent proposer
// takes forwards, or one faulty validator could make all others send small batches.
func (c *Core) handleForward(sender *peer, forward *Forward) {
	if !c.canSend() || !c.forwarder.delays.takesForwards() {
		return
	}
	for _, transaction := range forward.Transactions {
		if transaction == nil || c.queue.hasTransaction(transaction.Fingerprint) || c.store.findTransaction(transaction.Entry) != nil {
			continue
		}
		if c.limits.admitForward(sender, transaction.ByteCount) {
			c.queue.pushForward(transaction, sender)
			c.isSender = true
		} else {
			c.counters.RefusedForwards++
		}
	}
}

func (c *Core) maintainRouting() {
	c.forwarder.delays.maintainRole(c.getTimerDelay() + c.validation.getLongestWait(c.now))
	// A forward takes three hops and a batch interval. The batcher drops one that would come too late.
	baseDelay := c.stretchTimeout(c.capacity.getBaseDelay())
	if !c.chain.isRecovering(c.now) {
		// The spread follows a higher load at once, and the base delay only after five turns. A drain doubles the timeout instead.
		baseDelay = max(baseDelay, c.reception.conditions.spread)
	}
	usualTime := baseDelay*4/3 + c.stretchTimeout(c.computeBatchInterval()+queueTarget/2)
	timeout := usualTime
	if c.isCongested() {
		timeout *= 2
	}
	timeout = max(timeout, min(scaleDuration(c.forwarder.getPeakFlight(), flightMargin), maxFlightFactor*usualTime))
	var ownWait time.Duration
	if c.reception.isOutpaced() {
		ownWait = lossTimeout // It may see a forward's batch only with the block.
	}
	for _, s := range c.forwarder.takeOverdue(timeout+ownWait, usualTime+ownWait) {
		c.queueSubmission(s)
		c.counters.RetriedTransactions++
	}
	for _, transaction := range c.deferred.release(c.computeReleaseRoom, c.chain.getDeferralTime(c.now)) {
		c.queue.pushSubmission(transaction)
	}
	c.queue.dropLateForwards(timeout - baseDelay)
	c.routeQueue()
}

// computeReleaseRoom returns the deferred bytes of firm that may be queued now. Those of this validator's own
// firm follow the ones that it owns. Other firms' wait until their firm has had time to state a backlog, and has sent it.
// Only that firm's statement counts, because a faulty validator can state a backlog for as long as it likes.
func (c *Core) computeReleaseRoom(firm protocol.FirmID) int {
	// A block that was briefly overdue has caused few retries, so the wait is at most half of its drain.
	statementTime := min(activityLifetime+c.capacity.getTargetDelay(), (c.chain.drainEnd-c.chain.resumeTimes[0])/2)
	mustWait := c.shares.hasFirmBacklog(firm) || !c.chain.isSteady(c.now, statementTime)
	if c.self == nil || c.isHalted() || mustWait && firm != c.self.firm.id {
		return 0
	}
	return max(int(c.window.getRate()*queueTarget.Seconds()), 2*maxBatchBytes) - c.queue.getFlow(firm, false).GetTotalCost()
}

func (c *Core) attachSubmission(s *submission, held *heldBatch) {
	c.submissions.setBatched(s, true)
	held.submissions = append(held.submissions, s)
}

// requeueSubmissions takes back those that wait for held. A client's retry of what a validator of its own firm
// has broadcast waits until the batch is evicted, because that validator sends it again.
func (c *Core) requeueSubmissions(held *heldBatch) {
	held.submissions = slices.DeleteFunc(held.submissions, func(s *submission) bool {
		if held.isHeld() && held.broadcastTime == 0 && s.forwardCount == 0 && held.sender != nil && held.sender.firm.id == s.Firm {
			return false
		}
		s.wasRequeued = s.wasRequeued || held.isHeld()
		if held.isHeld() && s.forwardCount > 0 {
			// A batcher would drop the forward of a transaction that it still holds.
			s.forwardCount = contendedAttemptCount
		}
		c.submissions.setBatched(s, false)
		c.queue.pushSubmission(s.Transaction)
		c.counters.RetriedTransactions++
		return true
	})
}

// computeDeliveryTimeout returns the age at which a batch that others lack counts as withheld. If it is only
// queued, each validator with a retry copy would send its transactions again.
func (c *Core) computeDeliveryTimeout() time.Duration {
	if c.isCongested() {
		return c.stretchTimeout(lossTimeout)
	}
	return c.capacity.getTargetDelay()
}

// handleProposedBlock takes back the submissions in batches that the proposer should have had. A faulty batcher can
// deliver a batch to just enough validators to get it listable here, and validators can drop one that they acknowledged.
func (c *Core) handleProposedBlock(event BlockProposed) {
	if c.isBlockFull(event.Manifests[0]) {
		return
	}
	delay := c.computeDeliveryTimeout()
	for _, held := range c.store.listOmitted(event.Manifests) {
		startTime := min(held.listableTime, held.arrivalTime+delay)
		if held.broadcastTime > 0 {
			// Until then the window sends it again.
			startTime = held.broadcastTime + c.stretchTimeout(lossTimeout) + delay
		}
		if c.chain.computeSendingTime(event.ArrivalTime, startTime) > delay {
			c.requeueSubmissions(held)
		}
	}
}
