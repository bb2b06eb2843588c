package dataplane

import (
	"errors"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// A batch is cut at maxBatchBytes, or after minBatchWait if it has minBatchBytes. Smaller batches keep an
	// interval, because each costs every validator a signature check. It grows with the number of validators.
	minBatchWait                 = 50 * time.Millisecond
	minBatchBytes, maxBatchBytes = 32 << 10, 128 << 10
	minSmallBatchInterval        = 150 * time.Millisecond
	batchIntervalPerValidator    = 100 * time.Microsecond

	// maxQueuedBytes, beyond the credit that was granted, covers what forwarders send before their first grant.
	maxQueuedBytes = 16 << 20
)

var errInvalidForward = errors.New("a forwarded transaction has an invalid signature")

type queueItem = fairItem[queuedTransaction]

type queuedTransaction struct {
	QueuedTransaction
	// forwarderFirm is nil for this validator's own submissions.
	forwarderFirm *firm
}

// batcher holds the transactions for this validator's next batches.
type batcher struct {
	queue fairQueue[queuedTransaction]
	// items also has the transactions of the batches that are being built, by fingerprint.
	items map[uint64]*queueItem
	// buildingSince has the oldest enqueue time of each batch that is being built.
	buildingSince map[*BuildBatch]time.Duration
	// firstEnqueueTime is when the first transaction of the next batch arrived.
	firstEnqueueTime, lastCutTime time.Duration
	nextSequence                  uint64

	forwarders    []*peer
	nextGrantTime time.Duration
}

func newBatcher() batcher {
	return batcher{items: make(map[uint64]*queueItem), buildingSince: make(map[*BuildBatch]time.Duration), lastCutTime: longAgo}
}

// acceptsForwards ends half-way through the grace in which receivers still treat this validator as elected.
func (c *Core) acceptsForwards() bool {
	if c.self == nil || c.self.asBatcher == nil {
		return false
	}
	return c.now+electionGrace/2 < c.self.asBatcher.electedUntil
}

func (c *Core) handleForward(sender *peer, forward *Forward) {
	if !c.acceptsForwards() || sender.forwardPenalty.isActive(c.now) {
		return
	}
	c.recordDemand(sender, int(forward.Demand))
	if len(forward.Transactions) == 0 {
		return
	}
	limit := c.computeCreditBudget() + maxQueuedBytes
	if float64(c.batcher.queue.totalCost) > limit && float64(sender.firm.queuedBytes) > sender.firm.weight*limit {
		c.counters.RefusedForwards++
		return
	}
	for _, transaction := range forward.Transactions {
		if transaction != nil {
			c.enqueueTransaction(queuedTransaction{QueuedTransaction{Transaction: transaction, Forwarder: sender.id}, sender.firm})
		}
	}
}

// enqueueTransaction drops a duplicate, which is where the copies that clients' retries make end.
func (c *Core) enqueueTransaction(queued queuedTransaction) {
	b := &c.batcher
	if b.items[queued.Fingerprint] != nil || c.batches.index.findBatch(queued.Entry) != nil {
		return
	}
	if b.queue.isEmpty() {
		b.firstEnqueueTime = c.now
	}
	item := &queueItem{value: queued, cost: queued.ByteCount, enqueueTime: c.now}
	b.items[queued.Fingerprint] = item
	b.queue.push(getFlowKey(queued.Transaction), c.getWeight(queued.Firm), item)
	if queued.forwarderFirm != nil {
		queued.forwarderFirm.queuedBytes += item.cost
	}
}

func releaseQueuedBytes(item *queueItem) {
	if item.value.forwarderFirm != nil {
		item.value.forwarderFirm.queuedBytes -= item.cost
	}
}

func (c *Core) dropQueuedTransaction(fingerprint uint64) {
	b := &c.batcher
	if item := b.items[fingerprint]; item != nil && item.isQueued() {
		b.queue.remove(item)
		releaseQueuedBytes(item)
		delete(b.items, fingerprint)
	}
}

// getOldestUnsentTime returns the arrival time of the oldest transaction that is in no broadcast, or never.
func (c *Core) getOldestUnsentTime() time.Duration {
	oldest := c.batcher.queue.getOldestTime()
	for _, since := range c.batcher.buildingSince {
		oldest = min(oldest, since)
	}
	return oldest
}

func (c *Core) maintainBatcher() {
	if c.self == nil {
		return
	}
	if !c.acceptsForwards() {
		// The forwarders no longer hear this validator, and send these transactions to its successor.
		for fingerprint, item := range c.batcher.items {
			if item.value.forwarderFirm != nil {
				c.dropQueuedTransaction(fingerprint)
			}
		}
	}
	c.maintainWindow()
	c.grantCredit()
}

// getCutTime returns when the next batch may be cut, or never if that waits for an event.
func (c *Core) getCutTime() time.Duration {
	b := &c.batcher
	if b.queue.isEmpty() || c.self == nil || c.busyWorkerCount >= c.config.WorkerCount {
		return never
	}
	cutTime := b.firstEnqueueTime
	if b.queue.totalCost < maxBatchBytes {
		cutTime += minBatchWait
	}
	if b.queue.totalCost < minBatchBytes {
		interval := minSmallBatchInterval + time.Duration(c.countValidators())*batchIntervalPerValidator
		cutTime = max(cutTime, b.lastCutTime+min(interval, c.config.RoundInterval/8))
	}
	if cutTime > c.now {
		return cutTime
	}
	if c.isWindowFull() || c.exceedsHeldShare(c.self, 1) {
		return never
	}
	if !c.acceptsForwards() {
		cutTime = max(cutTime, c.self.firm.unelectedBytes.getRefillTime(c.computeOwnUnelectedLimit()))
	}
	return max(cutTime, c.window.pacer.getRefillTime(c.computePacingLimit()))
}

// startBuild reports whether it started a BuildBatch.
func (c *Core) startBuild() bool {
	if c.getCutTime() > c.now {
		return false
	}
	b, job, byteCount, oldest := &c.batcher, new(BuildBatch), 0, never
	for !b.queue.isEmpty() && byteCount+b.queue.peek().cost <= maxBatchBytes {
		item := b.queue.peek()
		if item.value.Expiry <= c.ledger.timestamp || c.peers[item.value.Forwarder].forwardPenalty.isActive(c.now) {
			c.dropQueuedTransaction(item.value.Fingerprint)
			continue
		}
		releaseQueuedBytes(b.queue.pop())
		job.Transactions = append(job.Transactions, item.value.QueuedTransaction)
		byteCount, oldest = byteCount+item.cost, min(oldest, item.enqueueTime)
	}
	if byteCount == 0 {
		return false
	}
	b.lastCutTime, b.firstEnqueueTime = c.now, b.queue.getOldestTime()
	// The sequence follows the clock, so that it overtakes any number that another process used with this key.
	b.nextSequence = max(b.nextSequence, c.config.FirstSequence+uint64(c.now.Microseconds()))
	job.Header = erasure.Header{ID: erasure.ID{Batcher: c.self.id, Sequence: b.nextSequence}}
	report := c.buildReport()
	copy(job.Header.Metadata[:], codec.Encode(&report))
	job.Parity, job.flight = c.computeParity(), c.openFlight(byteCount, b.queue.totalCost >= maxBatchBytes)
	b.nextSequence++
	b.buildingSince[job] = oldest
	c.chargeBroadcast(c.self, byteCount)
	c.emit(job)
	return true
}

func (c *Core) handleBuiltBatch(event BatchBuilt) {
	c.busyWorkerCount--
	delete(c.batcher.buildingSince, event.Job)
	for _, queued := range event.Job.Transactions {
		delete(c.batcher.items, queued.Fingerprint)
	}
	for _, id := range event.InvalidForwarders {
		c.penalizePeer(c.peers[id], &c.peers[id].forwardPenalty, errInvalidForward)
	}
	if event.Batch == nil || c.self == nil {
		c.releaseFlights(func(f *flight) bool { return f == event.Job.flight })
		if event.Batch != nil {
			c.insertBatch(event.Batch, source{route: routePull, firm: c.getFirm(unknownFirm)}, true)
		}
		return
	}
	c.sendCodeword(event.Codeword, event.Job.flight)
	c.insertBatch(event.Batch, source{route: routeOwn, peer: c.self, firm: c.self.firm, isElected: c.isElected(c.self), isWellWithinShare: true}, true)
	c.startFlight(event.Job.flight, event.Batch)
}
