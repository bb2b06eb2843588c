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

// A sender with a backlog cuts a batch in each minBacklogInterval to maxBacklogInterval, as far as the sizes of batches
// allow. So a small share does not come in bursts, and its statement of the backlog does not lapse.
const minBacklogInterval, maxBacklogInterval = 250 * time.Millisecond, 1500 * time.Millisecond

// ErrCannotDeliver reports that another validator would get a transaction certified sooner than this one.
var ErrCannotDeliver = errors.New("validator cannot deliver transactions")

var errInvalidForward = errors.New("a forwarded transaction has an invalid signature")

// CheckAdmission returns ErrFirmQuota or ErrOverloaded if a transaction of firm must be refused.
func (c *Core) CheckAdmission(now time.Duration, firm protocol.FirmID, isOperation bool) error {
	cause := ErrFirmQuota
	if c.chain.isBlockOverdue(now) || c.shares.hasForeignBacklog() {
		cause = ErrOverloaded
	}
	if isOperation {
		return c.queue.checkOperationAdmission(firm, cause)
	}
	// The queue and the deferrals share one limit, of which each firm has its weight's part of reservedQueueBytes.
	if c.countUnsentBytes() >= maxQueuedBytes-reservedQueueBytes {
		byteCount, share := c.countFirmBytes(firm), int(reservedQueueBytes*c.getFirmWeight(firm))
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
	case c.window.isOutboundIsolated():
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

func (c *Core) maintainSending() {
	c.maintainRouting()
	if c.self == nil {
		return
	}
	if c.window.probeOverdueBatches(c.shares.countFirmSenders(c.self)) {
		c.shares.recordActivity(c.self)
	}
	if c.countUnsentBytes() > 0 {
		c.updateRate()
	}
	if c.chain.isBlockOverdue(c.now) {
		// All senders resume with the next block, so each waits for a random part of its first batch's time.
		maxWait := min(c.now-c.chain.getOverdueTime(), maxBacklogInterval)
		c.window.postponeSending(c.shares.phase * min(float64(c.computeBacklogBatchBytes()), c.window.getRate()*maxWait.Seconds()))
	}
	c.queue.updateLimit(c.window.getRate(), c.isHalted())
}

func (c *Core) updateRate() {
	c.rateTime = c.now
	share := c.shares.computeOwnRate(c.capacity.getRate(), c.capacity.getBaseDelay(), c.queue.hasForwards())
	c.window.setRate(max(share, c.window.computeProvenRate()))
}

// getCutTime returns when the next batch may be cut, or never if that waits for an event.
func (c *Core) getCutTime() time.Duration {
	if !c.isSender || c.queue.isEmpty() || !c.canSend() || c.freeWorkerCount == 0 {
		return never
	}
	cutTime := max(c.queue.getCutTime(c.computeBatchBytes()), c.window.getSendTime())
	if cutTime <= c.now && (c.limits.exceedsHeldShare(c.self, 1) || c.chain.isBlockOverdue(c.now)) {
		return never
	}
	return cutTime
}

// computeBatchBytes returns the size at which a proposal can list the batches of a round. The margin covers
// smaller batches and a late round, and the size follows the rounds once most are later than that.
func (c *Core) computeBatchBytes() int {
	const margin = 1.5
	roundDuration := max(scaleDuration(c.chain.head.RoundInterval, margin), c.chain.roundDurations.Get(50))
	roundBytes, leastBytes := c.capacity.getLoad()*roundDuration.Seconds(), minBatchBytes
	if c.chain.head.RoundInterval <= 2*c.computeFillTime() {
		leastBytes /= 2 // Filling minBatchBytes could take most of a round.
	}
	return min(max(int(roundBytes)/max(c.computeProposalLimits().BatchCount, 1), leastBytes), maxBatchBytes)
}

func (c *Core) computeBacklogBatchBytes() int {
	rate := c.window.getRate()
	byteCount := max(int(rate*minBacklogInterval.Seconds()), min(c.computeBatchBytes(), int(rate*maxBacklogInterval.Seconds())))
	return min(max(byteCount, minBatchBytes), maxBatchBytes)
}

// getOperationCutTime ignores the rate and an overdue block, so that neither delays the revocation of a key.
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
	if c.queue.hasBacklog() || c.chain.isRecovering(c.now) && !c.queue.hasForwards() {
		return c.queue.cutBatch(c.computeBacklogBatchBytes(), c.deferQueuedCopy)
	}
	return c.queue.cutBatch(maxBatchBytes, c.deferQueuedCopy)
}

func (c *Core) startBuild(transactions []QueuedTransaction, byteCount int) {
	report := Report{BaseDelay: c.capacity.getReport(), HasBacklog: c.queue.hasBacklog()}
	report.HasFirmBacklog = report.HasBacklog && c.countFirmBytes(c.self.firm.id) > 0 && slices.ContainsFunc(transactions, c.mayHaveCopies)
	// The sequence follows the clock, so that it overtakes any number that another process used with this key.
	c.nextSequence = max(c.nextSequence+1, c.getClockSequence())
	job := &BuildBatch{
		Transactions: transactions, Header: erasure.Header{ID: erasure.ID{Batcher: c.self.id, Sequence: c.nextSequence}},
		Parity: c.computeParity(report.HasBacklog), hasBacklog: report.HasBacklog, byteCount: byteCount,
	}
	payloadBytes := min(byteCount+c.chain.head.HintBytes*len(transactions), erasure.MaxPayloadBytes)
	shape := erasure.Header{Length: payloadBytes, ShardCount: job.Parity.CountShards(payloadBytes)}
	shardBytes := shape.ShardCount * shape.ComputeEncodedBytes()
	job.flight, report.RequestsAcknowledgment = c.window.openFlight(job, computeCharge(shardBytes))
	job.flight.senderRate = c.shares.getRate(c.self)
	copy(job.Header.Metadata[:], codec.Encode(&report))
	c.shares.recordBroadcast(c.self, shardBytes, report)
	c.emit(job)
	c.routeQueue()
}

// computeParity covers only a part of the loss of a backlog, because a full link would lose the parity too.
func (c *Core) computeParity(hasOwnBacklog bool) Parity {
	hasBacklog := hasOwnBacklog || c.shares.hasAnyBacklog()
	parity := c.reception.conditions.computeParity(hasBacklog || c.contention.IsContended())
	if hasBacklog {
		parity.DeliveryRatio = max(parity.DeliveryRatio, minBacklogDelivery*c.capacity.getBaselineDeliveryRatio())
	}
	return parity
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
		if job.hasBacklog || c.capacity.exceedsBaseline() || c.window.computeQuorumDelay() > c.capacity.getTargetDelay() {
			listableTime = never
		}
		c.window.refundFlight(job.flight, 1-float64(event.Batch.ByteCount)/float64(job.byteCount))
		c.reception.sendCodeword(event.Codeword, job.flight)
		c.reception.copyAssignments(event.Codeword, job.Parity)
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
