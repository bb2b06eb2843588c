package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// Each batch costs every validator a signature check. So one under minBatchBytes waits for a batch interval after the
	// previous one, and one under maxBatchBytes for shortBatchInterval.
	minBatchBytes, maxBatchBytes                   = 32 << 10, 128 << 10
	minFillTime, fillTimePerValidator, maxFillTime = 150 * time.Millisecond, 100 * time.Microsecond, 250 * time.Millisecond
	shortBatchInterval                             = 50 * time.Millisecond

	// While both wait, a sender's own firm has from minOwnShare to maxOwnShare of what it sends, and other firms the rest.
	minOwnShare, maxOwnShare = 0.5, 0.9
	// Other firms' operations precede the transfers, with up to otherOperationShare of the sender's rate.
	otherOperationShare = 0.1
)

// computeFillTime returns the time in which a sender should fill minBatchBytes, at any round interval.
func (e *environment) computeFillTime() time.Duration {
	return min(minFillTime+time.Duration(len(e.current))*fillTimePerValidator, maxFillTime)
}

// computeBatchInterval returns the longest wait of a batcher, and of operations.
func (e *environment) computeBatchInterval() time.Duration {
	roundInterval := e.chain.head.RoundInterval
	return min(max(roundInterval/8, min(shortBatchInterval, roundInterval/4)), e.computeFillTime())
}

// trafficClass divides what one sender has of the rate, the held bytes and a block. Those shares are its own firm's, and
// a flood from a stolen payment key must not delay the operation that revokes the key.
type trafficClass uint8

const (
	classOwnOperations trafficClass = iota
	classOtherOperations
	classOwnFirm
	classOtherFirms
)

// classify takes a nil sender for a batch that was pulled.
func classify(sender *peer, firm protocol.FirmID, isOperation bool) trafficClass {
	switch isOwn := sender != nil && sender.firm.id == firm; {
	case isOperation && isOwn:
		return classOwnOperations
	case isOperation:
		return classOtherOperations
	case isOwn:
		return classOwnFirm
	}
	return classOtherFirms
}

// flowKey counts a forward for the forwarder's firm, because its signature is not yet checked.
type flowKey struct {
	firm        protocol.FirmID
	isForwarded bool
}

// queueItem is in the queue of its class, unless its batch is being built.
type queueItem struct {
	fairqueue.Item[QueuedTransaction]
	class trafficClass
}

// classQueue serves the firms of one class by weight.
type classQueue struct {
	fairqueue.Queue[flowKey, QueuedTransaction]
	lastCutTime time.Duration
}

// cutSource is the queues from which one batch is cut.
type cutSource []classQueue

func (s cutSource) countBytes() (byteCount int) {
	for index := range s {
		byteCount += s[index].GetTotalCost()
	}
	return byteCount
}

// batchQueue holds the transactions for this validator's next batches, once each. Its size is bounded by admission for
// submissions, and by a deadline for forwards.
type batchQueue struct {
	*environment
	classes [classOtherFirms + 1]classQueue
	// items also has the transactions of the batches that are being built, by fingerprint.
	items                         map[uint64]*queueItem
	forwardedBytes, departedBytes int
	// lost has the batches that are to be sent again, before any other transfer. The window has bounded them.
	lost []*BuildBatch
	// ownExcess is the bytes by which classOwnFirm is ahead of ownShare.
	ownShare, ownExcess float64
}

func newBatchQueue(e *environment) *batchQueue {
	q := &batchQueue{environment: e, items: make(map[uint64]*queueItem), ownShare: minOwnShare}
	for class := range q.classes {
		q.classes[class].lastCutTime = distantPast
	}
	return q
}

func (q *batchQueue) getClass(class trafficClass) cutSource { return q.classes[class : class+1] }

func (q *batchQueue) getTransfers() cutSource { return q.classes[classOwnFirm:] }

func (q *batchQueue) isEmpty() bool {
	return cutSource(q.classes[:]).countBytes() == 0 && len(q.lost) == 0
}

// getByteCount and getOldestTime cover the transfers.
func (q *batchQueue) getByteCount() int { return q.getTransfers().countBytes() }

func (q *batchQueue) getOldestTime() time.Duration {
	return min(q.classes[classOwnFirm].GetOldestTime(), q.classes[classOtherFirms].GetOldestTime())
}

// getFlow returns the queued submissions of firm.
func (q *batchQueue) getFlow(firm protocol.FirmID, isOperation bool) *fairqueue.Flow[QueuedTransaction] {
	return q.classes[classify(q.self, firm, isOperation)].GetFlow(flowKey{firm: firm})
}

func (q *batchQueue) hasForwards() bool { return q.forwardedBytes > 0 }

func (q *batchQueue) hasTransaction(fingerprint uint64) bool { return q.items[fingerprint] != nil }

// pushSubmission replaces a forwarded copy, which a deadline could drop.
func (q *batchQueue) pushSubmission(transaction *Transaction) {
	q.removeTransaction(transaction.Fingerprint)
	if !q.hasTransaction(transaction.Fingerprint) {
		q.push(q.self, flowKey{firm: transaction.Firm}, QueuedTransaction{Transaction: transaction, IsVerified: true})
	}
}

// pushForward takes a transaction that hasTransaction denies.
func (q *batchQueue) pushForward(transaction *Transaction, forwarder *peer) {
	q.forwardedBytes += transaction.ByteCount
	q.push(nil, flowKey{firm: forwarder.firm.id, isForwarded: true}, QueuedTransaction{Transaction: transaction, Forwarder: forwarder.id})
}

func (q *batchQueue) push(sender *peer, key flowKey, queued QueuedTransaction) {
	item := &queueItem{class: classify(sender, key.firm, queued.IsOperation)}
	item.Value, item.Cost, item.EnqueueTime = queued, queued.ByteCount, q.now
	q.items[queued.Fingerprint] = item
	q.classes[item.class].Push(key, q.getFirmWeight(key.firm), &item.Item)
}

func (q *batchQueue) recordDeparture(queued QueuedTransaction) {
	if q.departedBytes += queued.ByteCount; !queued.IsVerified {
		q.forwardedBytes -= queued.ByteCount
	}
}

// removeTransaction ignores a transaction that is absent or being built.
func (q *batchQueue) removeTransaction(fingerprint uint64) {
	if item := q.items[fingerprint]; item != nil && item.IsQueued() {
		q.classes[item.class].Remove(&item.Item)
		q.recordDeparture(item.Value)
		delete(q.items, fingerprint)
	}
}

// getCutTime returns when the next batch of source is due, which should have batchBytes, or never if source is empty.
func (q *batchQueue) getCutTime(source cutSource, batchBytes int) time.Duration {
	switch byteCount, lastCutTime := source.countBytes(), max(source[0].lastCutTime, source[len(source)-1].lastCutTime); {
	case byteCount == 0:
		return never
	case byteCount >= maxBatchBytes:
		return lastCutTime
	case byteCount >= batchBytes:
		return lastCutTime + q.stretchTimeout(shortBatchInterval)
	case q.chain.isBatcher(q.self.id):
		return lastCutTime + q.stretchTimeout(q.computeBatchInterval())
	default:
		return lastCutTime + q.computeFillTime()*time.Duration(max(batchBytes, minBatchBytes))/minBatchBytes
	}
}

// selectQueue returns the one of source whose turn it is. It is empty only if source is.
func (q *batchQueue) selectQueue(source cutSource) *classQueue {
	if last := &source[len(source)-1]; !last.IsEmpty() && (source[0].IsEmpty() || q.ownExcess > 0) {
		return last
	}
	return &source[0]
}

// chargeQueue counts byteCount for the turns of the two classes of transfers. One that was idle saves up at most a batch.
func (q *batchQueue) chargeQueue(queue *classQueue, byteCount int) {
	switch queue {
	case &q.classes[classOwnFirm]:
		q.ownExcess = min(q.ownExcess+(1-q.ownShare)*float64(byteCount), (1-q.ownShare)*maxBatchBytes)
	case &q.classes[classOtherFirms]:
		q.ownExcess = max(q.ownExcess-q.ownShare*float64(byteCount), -q.ownShare*maxBatchBytes)
	}
}

func (q *batchQueue) pop(queue *classQueue) QueuedTransaction {
	queued := queue.Pop().Value
	q.chargeQueue(queue, queued.ByteCount)
	q.recordDeparture(queued)
	return queued
}

// cutBatch returns at least one transaction of source, and more up to maxByteCount. It offers each but the last one of
// source to divert, and removes those that it takes. finishBatch must follow.
func (q *batchQueue) cutBatch(source cutSource, maxByteCount int, divert func(QueuedTransaction) bool) (transactions []QueuedTransaction, byteCount int) {
	for queue := q.selectQueue(source); !queue.IsEmpty(); queue = q.selectQueue(source) {
		next := queue.Peek().Value
		if byteCount > 0 && byteCount+next.ByteCount > maxByteCount {
			break
		}
		if source.countBytes() > next.ByteCount && divert(next) {
			q.removeTransaction(next.Fingerprint)
			continue
		}
		transactions, byteCount = append(transactions, q.pop(queue)), byteCount+next.ByteCount
	}
	if len(source) == 1 {
		q.chargeQueue(&source[0], computeCharge(byteCount)-byteCount)
	}
	source[0].lastCutTime, source[len(source)-1].lastCutTime = q.now, q.now
	return transactions, byteCount
}

// findForwardable returns the queue with the next transaction to forward, or nil. The own firm's operations get a batch at once.
// With that for other firms' too, one firm could make every validator send small batches.
func (q *batchQueue) findForwardable() *classQueue {
	if operations := &q.classes[classOtherOperations]; !operations.IsEmpty() {
		return operations
	}
	if queue := q.selectQueue(q.getTransfers()); !queue.IsEmpty() {
		return queue
	}
	return nil
}

func (q *batchQueue) finishBatch(transactions ...QueuedTransaction) {
	for _, queued := range transactions {
		if item := q.items[queued.Fingerprint]; item != nil && !item.IsQueued() {
			delete(q.items, queued.Fingerprint)
		}
	}
}

// hasBacklog reports that the rate, and not the batch interval, has kept transactions waiting.
func (q *batchQueue) hasBacklog() bool {
	return len(q.lost) > 0 || q.getByteCount() >= minBatchBytes && q.now-q.getOldestTime() > q.stretchTimeout(q.computeFillTime())
}

// dropLateForwards drops those that have waited for over timeout.
func (q *batchQueue) dropLateForwards(timeout time.Duration) {
	isLate := func(item *fairqueue.Item[QueuedTransaction]) bool {
		return item != nil && !item.Value.IsVerified && q.chain.computeSendingTime(q.now, item.EnqueueTime) > timeout
	}
	for class := range q.classes {
		for _, flow := range slices.Collect(q.classes[class].ListBacklogged()) {
			for isLate(flow.Peek()) {
				q.removeTransaction(flow.Peek().Value.Fingerprint)
			}
		}
	}
}
