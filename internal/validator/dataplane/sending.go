package dataplane

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A sender with a backlog cuts a batch in each minBacklogInterval to maxBacklogInterval, as far as the sizes of batches
// allow. So a small share does not come in bursts, and its statement of the backlog does not lapse.
const minBacklogInterval, maxBacklogInterval = 250 * time.Millisecond, 1500 * time.Millisecond

// ErrCannotDeliver reports that another validator would get a transaction certified sooner than this one.
var ErrCannotDeliver = errors.New("validator cannot deliver transactions")

var errInvalidForward = errors.New("a forwarded transaction has an invalid signature")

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

// HasTransaction reports whether a submission or a held batch has transaction, so that submitting it adds no load. A certified
// batch does not count, because its block may have skipped the transaction.
func (c *Core) HasTransaction(transaction *Transaction) bool {
	held := c.store.findTransaction(transaction.Entry)
	return c.submissions.find(transaction.Fingerprint) != nil || held != nil && held.isHeld()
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
	if c.admission.countUnsentBytes() > 0 {
		c.updateRate()
	}
	if c.chain.isBlockOverdue(c.now) {
		// All senders resume with the next block, so each waits for a random part of its first batch's time.
		maxWait := min(c.now-c.chain.getOverdueTime(), maxBacklogInterval)
		c.window.postponeSending(c.shares.phase * min(float64(c.computeBacklogBatchBytes()), c.window.getRate()*maxWait.Seconds()))
	}
	c.admission.updateLimit(c.window.getRate(), c.isHalted())
}

func (c *Core) updateRate() {
	c.rateTime = c.now
	share := c.shares.computeOwnRate(c.capacity.getRate(), c.capacity.getBaseDelay(), c.queue.hasForwards())
	c.window.setRate(max(share, c.window.computeProvenRate()))
	// Other firms' transfers take what this validator has beyond its firm's part.
	c.queue.ownShare = min(max(c.shares.computeFirmPart(c.self)*c.capacity.getRate()/c.window.getRate(), minOwnShare), maxOwnShare)
}

// planCut returns the source and the time of the next batch of transfers, or never if that waits for an event. The source of a lost batch is nil.
func (c *Core) planCut() (source cutSource, cutTime time.Duration) {
	switch {
	case !c.isSender || c.queue.isEmpty() || !c.canSend() || c.freeWorkerCount == 0 || c.chain.isBlockOverdue(c.now):
		return nil, never
	case len(c.queue.lost) > 0:
		return nil, c.limitCutTime(c.window.getSendTime(), c.queue.lost[0].byteCount)
	case !c.carriesBacklog():
		return c.queue.getTransfers(), c.computeCutTime(c.queue.getTransfers())
	}
	ownTime, otherTime := never, never
	if !c.limits.exceedsHeldShare(c.self, 1, classOwnFirm) {
		ownTime = c.computeCutTime(c.queue.getClass(classOwnFirm))
	}
	if !c.limits.exceedsHeldShare(c.self, 1, classOtherFirms) {
		otherTime = c.computeCutTime(c.queue.getClass(classOtherFirms))
	}
	if ownTime < otherTime || ownTime == otherTime && c.queue.ownExcess <= 0 {
		return c.queue.getClass(classOwnFirm), ownTime
	}
	return c.queue.getClass(classOtherFirms), otherTime
}

// carriesBacklog reports that a full block would not list this validator's batches of other firms, or that it has exceeded its
// held share. Each class of transfers then gets batches of its own, so that neither waits for the other's flood.
func (c *Core) carriesBacklog() bool {
	limits, weight := c.computeProposalLimits(), c.self.firm.weight/float64(c.shares.countFirmSenders(c.self))
	if c.chain.isBatcher(c.self.id) {
		weight += batcherWeight
	}
	blockPart := weight * float64(min(limits.ByteCount, limits.BatchCount*maxBatchBytes))
	return float64(c.limits.sumHeldCharges(c.self, classOtherFirms)) > blockPart || c.limits.exceedsHeldShare(c.self, 1)
}

func (c *Core) computeCutTime(source cutSource) time.Duration {
	return c.limitCutTime(max(c.queue.getCutTime(source, c.computeBatchBytes()), c.window.getSendTime()), source.countBytes())
}

// limitCutTime returns never while the receivers' limits postpone a batch of byteCount that is due at dueTime.
func (c *Core) limitCutTime(dueTime time.Duration, byteCount int) time.Duration {
	if c.hasShrunkBuild {
		byteCount = 0 // Cuts that only look large could take every token before a small batch, such as an operation's, may.
	}
	if dueTime <= c.now && !c.limits.maySendBatch(byteCount, c.buildCount) {
		return never
	}
	return max(dueTime, c.now)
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

// getOperationCutTime ignores the window, other classes' held bytes and an overdue block, so that no flood of transfers delays the
// revocation of a key.
func (c *Core) getOperationCutTime(class trafficClass) time.Duration {
	operations := &c.queue.classes[class]
	if operations.IsEmpty() || !c.canSend() || c.freeWorkerCount == 0 || c.window.isSilent() {
		return never
	}
	dueTime := operations.lastCutTime + c.computeBatchInterval()
	if class == classOtherOperations {
		if !c.isSender || c.limits.exceedsHeldShare(c.self, 1, class) {
			return never
		}
		dueTime = max(dueTime, c.otherOperationTime)
	}
	return c.limitCutTime(dueTime, operations.GetTotalCost())
}

func (c *Core) cutOperations(class trafficClass) (transactions []QueuedTransaction, byteCount int) {
	if class == classOwnOperations {
		return c.queue.cutBatch(c.queue.getClass(class), maxBatchBytes, c.deferQueuedCopy)
	}
	c.updateRate()
	transactions, byteCount = c.queue.cutBatch(c.queue.getClass(class), minBatchBytes, c.deferQueuedCopy)
	c.otherOperationTime = c.now + scaleDuration(time.Second, float64(computeCharge(byteCount))/(otherOperationShare*c.window.getRate()))
	return transactions, byteCount
}

// cutBatch takes the transactions of the next batch from a source of planCut.
func (c *Core) cutBatch(source cutSource) (transactions []QueuedTransaction, byteCount int) {
	if c.now-c.rateTime > busyMaintenanceInterval {
		c.updateRate()
	}
	if source == nil {
		job := c.queue.lost[0]
		c.queue.lost = slices.Delete(c.queue.lost, 0, 1)
		return job.Transactions, job.byteCount
	}
	if c.queue.hasBacklog() || c.chain.isRecovering(c.now) && !c.queue.hasForwards() {
		return c.queue.cutBatch(source, c.computeBacklogBatchBytes(), c.deferQueuedCopy)
	}
	return c.queue.cutBatch(source, maxBatchBytes, c.deferQueuedCopy)
}

func (c *Core) startBuild(transactions []QueuedTransaction, byteCount int) {
	report := Report{BaseDelay: c.capacity.getReport(), HasBacklog: c.queue.hasBacklog()}
	report.HasFirmBacklog = report.HasBacklog && c.admission.countFirmBytes(c.self.firm.id) > 0 && slices.ContainsFunc(transactions, c.mayHaveCopies)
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
	c.buildCount, c.hasShrunkBuild = c.buildCount+1, false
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
	c.freeWorkerCount, c.buildCount = c.freeWorkerCount+1, c.buildCount-1
	job := event.Job
	c.queue.finishBatch(job.Transactions...)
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
		c.limits.admitBatch(c.self, event.Batch.ByteCount)
		c.hasShrunkBuild = c.hasShrunkBuild || event.Batch.ByteCount < minBatchBytes/2 && job.byteCount >= minBatchBytes/2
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
			c.hasStaleBacklog = true
		}
	}
}

func (c *Core) handleAcknowledgment(sender *peer, hashPrefixes []uint64) {
	if c.self == nil {
		return
	}
	for _, job := range c.window.recordAcknowledgment(sender, hashPrefixes) {
		c.queue.lost = append(c.queue.lost, job)
		c.counters.ResentBatches++
	}
}
