package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A submission goes to the forwarder or the batch queue, from there through the window into a broadcast, and then
// waits in a held batch for its block. Whatever goes wrong on the way, it returns to the batch queue.

// backlogBatchInterval sizes the batches of a sender with a backlog, so that a small share does not come in bursts.
const backlogBatchInterval = 250 * time.Millisecond

// ErrCannotDeliver reports that another validator would get a transaction certified sooner than this one.
var ErrCannotDeliver = errors.New("validator cannot deliver transactions")

var errInvalidForward = errors.New("a forwarded transaction has an invalid signature")

// CheckAdmission returns ErrFirmQuota or ErrOverloaded if a transaction of firm must be refused.
func (c *Core) CheckAdmission(now time.Duration, firm protocol.FirmID, isOperation bool) error {
	cause := ErrFirmQuota
	if c.chain.isRoundLate(now) || c.shares.hasForeignBacklog() {
		cause = ErrOverloaded
	}
	if isOperation {
		return c.queue.checkOperationAdmission(firm, cause)
	}
	// The queue and the deferrals share one limit, of which each firm has its weight's part of reservedQueueBytes.
	if c.countUnsentBytes() >= maxQueuedBytes-reservedQueueBytes {
		byteCount, share := c.queue.getFirmByteCount(firm)+c.deferred.getFirmByteCount(firm), int(reservedQueueBytes*c.getFirmWeight(firm))
		if byteCount >= share {
			return &refusalError{cause: cause, firm: firm, waitingBytes: byteCount, shareBytes: share}
		}
	}
	return c.queue.checkAdmission(now, flowKey{firm: firm}, cause)
}

// CheckDelivery returns ErrCannotDeliver while this validator is behind an advancing ledger, or is not heard.
// While the whole ledger is halted, no other validator is better, so it returns nil.
func (c *Core) CheckDelivery() error {
	switch {
	case c.self == nil:
		return fmt.Errorf("%w: it is not in the current epoch's snapshot", ErrCannotDeliver)
	case c.subscriptions.isLagging:
		return fmt.Errorf("%w: it is %d blocks behind", ErrCannotDeliver, c.subscriptions.lagBlockCount)
	case c.window.isUnheard():
		return fmt.Errorf("%w: it receives blocks, but no quorum acknowledges its batches", ErrCannotDeliver)
	}
	return nil
}

// FindSubmission returns the uncertified transaction with fingerprint that was submitted here, or nil.
func (c *Core) FindSubmission(fingerprint uint64) *Transaction {
	if s := c.submissions.find(fingerprint); s != nil {
		return s.Transaction
	}
	return nil
}

// HasTransaction reports whether a submission or a batch has transaction, so that submitting it adds no load.
func (c *Core) HasTransaction(transaction *Transaction) bool {
	return c.submissions.find(transaction.Fingerprint) != nil || c.store.findTransaction(transaction.Entry) != nil
}

// IsPending reports whether a submission or a held batch has an entry with keyHash.
func (c *Core) IsPending(keyHash uint64) bool {
	return c.submissions.hasKey(keyHash) || c.store.hasHeldKey(keyHash)
}

func (c *Core) canSend() bool { return c.self != nil && !c.subscriptions.isLagging }

func (c *Core) mayForward(s *submission) bool {
	return c.canSend() && !s.IsOperation && !c.chain.isBlockOverdue(c.now)
}

func (c *Core) handleSubmission(transaction *Transaction) {
	held := c.store.findTransaction(transaction.Entry)
	if c.submissions.find(transaction.Fingerprint) != nil || held != nil && held.isCertified {
		return
	}
	s := c.submissions.add(c.now, transaction)
	c.counters.AcceptedTransactions++
	if held != nil {
		c.attachSubmission(s, held)
		return
	}
	batcher := c.forwarder.selectBatcher(s.ByteCount, c.isUsableBatcher)
	if batcher != nil && c.mayForward(s) && c.queue.isEmpty() && !c.isDraining(s.Firm) && !c.mustForward() {
		c.forwarder.forwardSubmission(s, batcher)
	} else {
		c.queueSubmission(s)
	}
	c.forwardQueued()
}

func (c *Core) isUsableBatcher(batcher *peer) bool {
	return !c.shares.hasBacklog(batcher) && !c.limits.wasPenalized(batcher) && !c.availability.isDistrusted(batcher) && !c.reception.hasStuckBroadcast(batcher)
}

// isDraining reports that transactions of firm wait, here or at that firm, so a new one may be a client's retry.
func (c *Core) isDraining(firm protocol.FirmID) bool {
	return c.deferred.getFirmByteCount(firm) > 0 || c.shares.hasFirmBacklog(firm)
}

func (c *Core) isHalted() bool { return c.window.isSilent() || c.chain.isBlockOverdue(c.now) }

// queueSubmission defers a transaction that another validator owns during a halt or a backlog of its firm.
func (c *Core) queueSubmission(s *submission) {
	mayDefer := c.isHalted() || c.isDraining(s.Firm)
	if mayDefer && c.self != nil && !s.IsOperation && !c.shares.ownsTransaction(s.Transaction) {
		c.deferred.deferTransaction(c.now, s.Transaction)
	} else {
		c.sendSubmission(s)
	}
}

// sendSubmission forwards s to a substitute batcher, or else queues it.
func (c *Core) sendSubmission(s *submission) {
	if batcher := c.forwarder.selectSubstitute(s, c.countUnsentBytes()); batcher != nil && c.mayForward(s) && !c.mustForward() {
		c.forwarder.forwardSubmission(s, batcher)
	} else {
		c.queue.pushSubmission(s.Transaction)
	}
}

// computeReleaseRoom returns the deferred bytes of firm that may be queued now. Those of this validator's own
// firm follow the ones that it owns. Other firms' wait until their firm has had time to state a backlog, and has sent it.
// Only that firm's statement counts, because a faulty validator can state a backlog for as long as it likes.
func (c *Core) computeReleaseRoom(firm protocol.FirmID) int {
	delay := c.capacity.getTargetDelay() + scaleDuration(min((c.chain.drainEnd-c.chain.lastLateTime)/releaseSpeed, maxReleaseSpread), c.shares.phase)
	mustWait := c.shares.hasFirmBacklog(firm) || c.chain.isRecovering(c.now) && !c.chain.isSteady(c.now, delay)
	if c.self == nil || c.window.isSilent() || mustWait && firm != c.self.firm.id {
		return 0
	}
	return max(int(c.window.getRate()*queueTarget.Seconds()), 2*maxBatchBytes) - c.queue.getFirmByteCount(firm)
}

func (c *Core) attachSubmission(s *submission, held *heldBatch) {
	c.submissions.setBatched(s, true)
	held.submissions = append(held.submissions, s)
}

// requeueSubmissions takes back those that wait for held. A client's retry of what a validator of its own firm
// has broadcast waits until the batch is evicted, because that validator sends it again.
func (c *Core) requeueSubmissions(held *heldBatch) {
	held.submissions = slices.DeleteFunc(held.submissions, func(s *submission) bool {
		if held.isHeld() && held.broadcastTime == 0 && !s.wasForwarded && held.sender != nil && held.sender.firm.id == s.Firm {
			return false
		}
		c.submissions.setBatched(s, false)
		c.counters.RetriedTransactions++
		// A batcher would drop the forward of a transaction that it still holds.
		s.wasRequeued = s.wasRequeued || held.isHeld()
		c.sendSubmission(s)
		s.wasRequeued = !s.isForwarded
		return true
	})
}

// computeDeliveryTimeout returns the age at which a batch that others lack counts as withheld. While a halt drains or the CPU
// is contended it is probably queued, and each validator with a retry copy would send its transactions again.
func (c *Core) computeDeliveryTimeout() time.Duration {
	if c.chain.isRecovering(c.now) || c.contention.IsContended() {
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

// handleForward drops a duplicate, which is where the copies that clients' retries make end.
func (c *Core) handleForward(sender *peer, forward *Forward) {
	if !c.canSend() || !c.chain.isBatcher(c.self.id) {
		return
	}
	for _, transaction := range forward.Transactions {
		if transaction == nil || c.queue.hasTransaction(transaction.Fingerprint) || c.store.findTransaction(transaction.Entry) != nil {
			continue
		}
		if c.limits.admitForward(sender, transaction.ByteCount) {
			c.queue.pushForward(transaction, sender)
		} else {
			c.counters.RefusedForwards++
		}
	}
}

func (c *Core) maintainSending() {
	// A forward takes three hops and a batch interval. The batcher drops one that would come too late.
	margin := c.capacity.getBaseDelay()/3 + c.computeBatchInterval() + queueTarget/2
	if c.maintainForwardWindow(); c.usesForwardWindow() || c.contention.IsContended() {
		margin += c.capacity.getBaseDelay() + margin
	}
	margin = c.stretchTimeout(margin)
	for _, s := range c.forwarder.takeOverdue(c.now - c.stretchTimeout(c.capacity.getBaseDelay()) - margin) {
		c.queueSubmission(s)
		c.counters.RetriedTransactions++
	}
	for _, transaction := range c.deferred.release(c.computeReleaseRoom, c.chain.getDeferralTime(c.now)) {
		c.sendSubmission(c.submissions.find(transaction.Fingerprint))
	}
	for _, transaction := range c.queue.dropExpired(c.now - margin) {
		c.submissions.remove(c.submissions.find(transaction.Fingerprint))
	}
	if c.self == nil {
		return
	}
	c.forwardQueued()
	if c.window.maintain(c.shares.countFirmSenders(c.self)) {
		c.shares.recordActivity(c.self)
	}
	if c.queue.isEmpty() || c.window.isSilent() {
		// Senders often start together, as after a halt.
		c.turnTime = c.now + scaleDuration(c.shares.getTurnInterval()-c.computeBatchInterval(), c.shares.phase)
	}
	if !c.queue.isEmpty() {
		c.updateRate()
	}
	c.queue.updateLimit(c.window.getRate(), c.isHalted())
}

func (c *Core) updateRate() {
	c.rateTime = c.now
	c.window.setRate(c.shares.computeOwnRate(c.capacity.getRate(), c.capacity.getBaseDelay(), c.queue.hasForwards()))
}

// getCutTime returns when the next batch may be cut, or never if that waits for an event.
func (c *Core) getCutTime() time.Duration {
	if c.queue.isEmpty() || !c.canSend() || c.freeWorkerCount == 0 || c.mustForward() {
		return never
	}
	cutTime := max(c.queue.getCutTime(), c.window.getSendTime())
	if !c.queue.hasForwards() && (c.queue.getByteCount() < maxBatchBytes || c.queue.hasBacklog()) {
		cutTime = max(cutTime, c.turnTime)
	}
	if cutTime <= c.now && (c.limits.exceedsHeldShare(c.self, 1) || c.chain.isBlockOverdue(c.now)) {
		return never
	}
	return cutTime
}

// getOperationCutTime ignores the rate and a late round, so that neither delays the revocation of a key.
func (c *Core) getOperationCutTime() time.Duration {
	if !c.canSend() || c.freeWorkerCount == 0 || c.window.isSilent() {
		return never
	}
	return c.queue.getOperationCutTime()
}

// cutBatch takes the transactions of the next batch from the queue.
func (c *Core) cutBatch() (transactions []QueuedTransaction, byteCount int) {
	if c.now-c.rateTime > busyMaintenanceInterval {
		c.updateRate()
	}
	maxByteCount, turnInterval := maxBatchBytes, c.shares.getTurnInterval()
	if c.queue.hasBacklog() || c.chain.isRecovering(c.now) && !c.queue.hasForwards() {
		maxByteCount = min(max(int(c.window.getRate()*max(turnInterval, backlogBatchInterval).Seconds()), minBatchBytes), maxBatchBytes)
	}
	transactions, byteCount = c.queue.cutBatch(maxByteCount)
	filledBytes := byteCount
	if !c.queue.isEmpty() {
		filledBytes = max(byteCount, maxByteCount) // The next transaction did not fit, and may be half of a batch.
	}
	c.turnTime = c.now + scaleDuration(turnInterval, 1-float64(filledBytes)/maxBatchBytes)
	return transactions, byteCount
}

func (c *Core) startBuild(transactions []QueuedTransaction, byteCount int) {
	report := Report{BaseDelay: c.capacity.getReport(), HasBacklog: c.queue.hasBacklog()}
	report.HasFirmBacklog = report.HasBacklog && c.queue.getFirmByteCount(c.self.firm.id)+c.deferred.getFirmByteCount(c.self.firm.id) > 0
	// The sequence follows the clock, so that it overtakes any number that another process used with this key.
	c.nextSequence = max(c.nextSequence+1, c.getClockSequence())
	job := &BuildBatch{
		Transactions: transactions, Header: erasure.Header{ID: erasure.ID{Batcher: c.self.id, Sequence: c.nextSequence}},
		Parity: c.reception.conditions.computeParity(report.HasBacklog || c.shares.hasAnyBacklog() || c.isShortOfCPU()), hasBacklog: report.HasBacklog, byteCount: byteCount,
	}
	shape := erasure.Header{Length: byteCount, ShardCount: job.Parity.CountShards(byteCount)}
	shardBytes := shape.ShardCount * shape.ComputeEncodedBytes()
	job.flight, report.RequestsAcknowledgment = c.window.openFlight(job, computeCharge(shardBytes))
	copy(job.Header.Metadata[:], codec.Encode(&report))
	c.shares.recordBroadcast(c.self, shardBytes, report)
	c.capacity.recordValidation(shardBytes)
	c.emit(job)
}

func (c *Core) handleBuiltBatch(event BatchBuilt) {
	c.freeWorkerCount++
	job := event.Job
	c.queue.finishBatch(job.Transactions)
	for _, replacement := range event.Replacements {
		if s := c.submissions.find(replacement.Fingerprint); s != nil {
			s.Transaction = replacement
		}
	}
	for _, id := range event.InvalidForwarders {
		c.limits.penalizeForwards(c.peers.obtain(id), errInvalidForward)
	}
	switch {
	case event.Batch == nil:
		c.window.refundFlight(job.flight, 1)
		c.window.releaseFlight(job.flight)
	case c.self == nil:
		c.window.releaseFlight(job.flight)
		c.insertBatch(event.Batch, nil, true, never)
	default:
		// The proposal's own hop covers the rest of the batch's two.
		listableTime, prefix := c.now+c.reception.conditions.spread/2, GetHashPrefix(event.Batch.Hash)
		// This validator holds its own batch even if no shard of it passes a full link.
		if job.hasBacklog || c.capacity.isSurging() || c.capacity.latestDelay > c.capacity.getTargetDelay() {
			listableTime = never
		}
		c.window.refundFlight(job.flight, 1-float64(event.Batch.ByteCount)/float64(job.byteCount))
		c.reception.sendCodeword(event.Codeword, job.flight)
		c.insertBatch(event.Batch, c.self, true, listableTime)
		c.window.startFlight(job.flight, prefix)
		c.handleAcknowledgment(c.self, []uint64{prefix})
	}
	if !c.submissions.hasUnbatched() {
		return
	}
	for _, queued := range job.Transactions {
		switch s := c.submissions.find(queued.Fingerprint); {
		case s == nil || s.isBatched || s.isForwarded || c.queue.hasTransaction(s.Fingerprint) || c.deferred.hasTransaction(s.Fingerprint):
		case event.Err != nil:
			c.queue.pushSubmission(s.Transaction)
		default:
			c.submissions.remove(s) // It can take no position.
		}
	}
}

func (c *Core) handleAcknowledgment(sender *peer, hashPrefixes []uint64) {
	if c.self == nil {
		return
	}
	for _, job := range c.window.recordAcknowledgment(sender, hashPrefixes) {
		c.queue.pushLostBatch(job.Transactions)
		c.counters.ResentBatches++
	}
}
