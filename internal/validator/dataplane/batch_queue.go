package dataplane

import (
	"errors"
	"fmt"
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

	// The queue accepts what its rate sends in maxQueueWait, and at most maxQueuedBytes.
	maxQueueWait, maxQueuedBytes = time.Second, 64 << 20
	reservedQueueBytes           = maxQueuedBytes / 4
	// maxOperationBytes of each firm may wait.
	maxOperationBytes = 1 << 20
	// After a halt, the accepted backlog starts at haltLimitFactor times the actual one, and falls by
	// haltLimitDecay of each byte that leaves. So the usual load is accepted while the backlog drains.
	haltLimitFactor, haltLimitDecay = 2, 0.25
)

// Retryable refusals, for use with errors.Is.
var (
	// ErrFirmQuota reports that one firm's backlog is over its share, while other firms are served.
	ErrFirmQuota = errors.New("firm is over its quota")
	// ErrOverloaded reports that the validator holds as many unbatched transactions as it can soon deliver.
	ErrOverloaded = errors.New("validator is overloaded")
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

// flowKey gives a firm's operations a flow of their own, so a flood from a stolen payment key cannot delay the key's
// revocation. A forward counts for the forwarder's firm, because its signature is not yet checked.
type flowKey struct {
	firm                     protocol.FirmID
	isOperation, isForwarded bool
}

type (
	queueItem        = fairqueue.Item[QueuedTransaction]
	transactionQueue = fairqueue.Queue[flowKey, QueuedTransaction]
)

// batchQueue holds the transactions for this validator's next batches, once each, and serves the firms by weight.
// Its size is bounded by admission for submissions, and by a deadline for forwards.
type batchQueue struct {
	*environment
	// operations has those of this validator's firm, which get batches of their own. With other firms' in it, one firm could
	// make every validator send small batches.
	queue, operations transactionQueue
	// items also has the transactions of the batches that are being built, by fingerprint.
	items          map[uint64]*queueItem
	forwardedBytes int
	// lost has the transactions of batches that are to be sent again, before any other.
	lost                              [][]QueuedTransaction
	lastCutTime, lastOperationCutTime time.Duration

	// byteLimit is the backlog that is accepted, of which haltLimit is due to a halt. backloggedWeight is the
	// total weight of the flows that wait.
	byteLimit, haltLimit, backloggedWeight float64
}

func newBatchQueue(e *environment) *batchQueue {
	return &batchQueue{environment: e, items: make(map[uint64]*queueItem), lastCutTime: distantPast, lastOperationCutTime: distantPast, byteLimit: maxQueuedBytes}
}

func (q *batchQueue) isEmpty() bool { return q.queue.IsEmpty() && len(q.lost) == 0 }

func (q *batchQueue) getByteCount() int { return q.queue.GetTotalCost() }

func (q *batchQueue) getFirmByteCount(firm protocol.FirmID) int {
	return q.queue.GetFlow(flowKey{firm: firm}).GetTotalCost()
}

func (q *batchQueue) hasForwards() bool { return q.forwardedBytes > 0 }

func (q *batchQueue) hasTransaction(fingerprint uint64) bool { return q.items[fingerprint] != nil }

// pushSubmission replaces a forwarded copy, which a deadline could drop.
func (q *batchQueue) pushSubmission(transaction *Transaction) {
	q.removeTransaction(transaction.Fingerprint)
	if !q.hasTransaction(transaction.Fingerprint) {
		isOwnOperation := transaction.IsOperation && q.self != nil && transaction.Firm == q.self.firm.id
		key := flowKey{firm: transaction.Firm, isOperation: transaction.IsOperation}
		q.push(key, QueuedTransaction{Transaction: transaction, IsVerified: true, isOwnOperation: isOwnOperation})
	}
}

// pushForward takes a transaction that hasTransaction denies.
func (q *batchQueue) pushForward(transaction *Transaction, forwarder *peer) {
	q.forwardedBytes += transaction.ByteCount
	q.push(flowKey{firm: forwarder.firm.id, isForwarded: true}, QueuedTransaction{Transaction: transaction, Forwarder: forwarder.id})
}

func (q *batchQueue) push(key flowKey, queued QueuedTransaction) {
	item := &queueItem{Value: queued, Cost: queued.ByteCount, EnqueueTime: q.now}
	q.items[queued.Fingerprint] = item
	q.selectQueue(queued).Push(key, q.getFirmWeight(key.firm), item)
}

func (q *batchQueue) selectQueue(queued QueuedTransaction) *transactionQueue {
	if queued.isOwnOperation {
		return &q.operations
	}
	return &q.queue
}

func (q *batchQueue) pushLostBatch(transactions []QueuedTransaction) {
	q.lost = append(q.lost, transactions)
}

func (q *batchQueue) recordDeparture(item *queueItem) {
	if !item.Value.IsVerified {
		q.forwardedBytes -= item.Cost
	}
	q.haltLimit = max(q.haltLimit-haltLimitDecay*float64(item.Cost), 0)
}

// removeTransaction ignores a transaction that is absent or being built.
func (q *batchQueue) removeTransaction(fingerprint uint64) {
	if item := q.items[fingerprint]; item != nil && item.IsQueued() {
		q.selectQueue(item.Value).Remove(item)
		q.recordDeparture(item)
		delete(q.items, fingerprint)
	}
}

// getCutTime returns when the next batch is due, which should have batchBytes. The queue is not empty.
func (q *batchQueue) getCutTime(batchBytes int) time.Duration {
	switch {
	case len(q.lost) > 0 || q.getByteCount() >= maxBatchBytes:
		return q.lastCutTime
	case q.getByteCount() >= batchBytes:
		return q.lastCutTime + q.stretchTimeout(shortBatchInterval)
	case q.chain.isBatcher(q.self.id):
		return q.lastCutTime + q.stretchTimeout(q.computeBatchInterval())
	}
	return q.lastCutTime + q.computeFillTime()*time.Duration(max(batchBytes, minBatchBytes))/minBatchBytes
}

// cutBatch returns at least one transaction, and more up to maxByteCount. It offers each but the last one in the
// queue to divert, and removes those that it takes. finishBatch must follow.
func (q *batchQueue) cutBatch(maxByteCount int, divert func(QueuedTransaction) bool) (transactions []QueuedTransaction, byteCount int) {
	q.lastCutTime = q.now
	if len(q.lost) > 0 {
		transactions, q.lost[0], q.lost = q.lost[0], nil, q.lost[1:]
		for _, queued := range transactions {
			byteCount += queued.ByteCount
		}
		return transactions, byteCount
	}
	return q.popBatch(&q.queue, maxByteCount, divert)
}

// getOperationCutTime returns never if no operation waits.
func (q *batchQueue) getOperationCutTime() time.Duration {
	if q.operations.IsEmpty() {
		return never
	}
	// All validators of a firm together stay within its rate of small batches, and each has one a second.
	firmInterval := min(time.Second*time.Duration(len(q.self.firm.validators))/firmSmallBatches, time.Second)
	return q.lastOperationCutTime + max(q.computeBatchInterval(), firmInterval)
}

// cutOperations is cutBatch for the operations.
func (q *batchQueue) cutOperations() (transactions []QueuedTransaction, byteCount int) {
	q.lastOperationCutTime = q.now
	return q.popBatch(&q.operations, maxBatchBytes, divertNothing)
}

func divertNothing(QueuedTransaction) bool { return false }

func (q *batchQueue) popBatch(source *transactionQueue, maxByteCount int, divert func(QueuedTransaction) bool) (transactions []QueuedTransaction, byteCount int) {
	for !source.IsEmpty() && (byteCount == 0 || byteCount+source.Peek().Cost <= maxByteCount) {
		if next := source.Peek().Value; source.Len() > 1 && divert(next) {
			q.removeTransaction(next.Fingerprint)
			continue
		}
		item := source.Pop()
		q.recordDeparture(item)
		transactions, byteCount = append(transactions, item.Value), byteCount+item.Cost
	}
	return transactions, byteCount
}

func (q *batchQueue) hasLostBatch() bool { return len(q.lost) > 0 }

// peekTransaction returns the next transaction of a queue that has one, and no lost batch.
func (q *batchQueue) peekTransaction() *Transaction { return q.queue.Peek().Value.Transaction }

// popTransaction removes the result of peekTransaction.
func (q *batchQueue) popTransaction() {
	item := q.queue.Pop()
	q.recordDeparture(item)
	delete(q.items, item.Value.Fingerprint)
}

func (q *batchQueue) finishBatch(transactions []QueuedTransaction) {
	for _, queued := range transactions {
		if item := q.items[queued.Fingerprint]; item != nil && !item.IsQueued() {
			delete(q.items, queued.Fingerprint)
		}
	}
}

// hasBacklog reports that the rate, and not the batch interval, has kept transactions waiting.
func (q *batchQueue) hasBacklog() bool {
	return len(q.lost) > 0 || q.getByteCount() >= minBatchBytes && q.now-q.queue.GetOldestTime() > q.stretchTimeout(q.computeFillTime())
}

// dropLateForwards drops those that have waited for over timeout.
func (q *batchQueue) dropLateForwards(timeout time.Duration) {
	isLate := func(item *queueItem) bool {
		return item != nil && !item.Value.IsVerified && q.chain.computeSendingTime(q.now, item.EnqueueTime) > timeout
	}
	for _, flow := range slices.Collect(q.queue.ListBacklogged()) {
		for isLate(flow.Peek()) {
			q.removeTransaction(flow.Peek().Value.Fingerprint)
		}
	}
}

// updateLimit takes the rate at which the queue is sent. During a halt nothing is sent and refusals only cause
// retries, so the backlog waits here.
func (q *batchQueue) updateLimit(bytesPerSecond float64, isHalted bool) {
	q.backloggedWeight = 0
	for flow := range q.queue.ListBacklogged() {
		q.backloggedWeight += flow.GetWeight()
	}
	if isHalted {
		q.haltLimit = haltLimitFactor * float64(q.getByteCount())
	} else if q.queue.IsEmpty() {
		q.haltLimit = 0
	}
	q.byteLimit = min(bytesPerSecond*maxQueueWait.Seconds()+q.haltLimit, maxQueuedBytes)
}

// checkAdmission returns a refusal with cause, or nil. A flood can lower the rate and so byteLimit, so neither
// affects a firm's guarantee: its weight's part of what the slowest supported link sends in maxQueueWait, and at least a batch.
func (q *batchQueue) checkAdmission(now time.Duration, key flowKey, cause error) error {
	flow, limit := q.queue.GetFlow(key), float64(maxQueuedBytes)
	// The rate needs some time to follow a step in the load.
	if flow.Len() > 0 && now-flow.Peek().EnqueueTime > maxQueueWait {
		limit = q.byteLimit
	}
	share := limit * flow.GetWeight() / max(q.backloggedWeight, flow.GetWeight())
	share = max(share, flow.GetWeight()*minExcessLoad*maxQueueWait.Seconds(), maxBatchBytes)
	if flow.Len() == 0 || float64(q.getByteCount()) < limit || float64(flow.GetTotalCost()) < share {
		return nil
	}
	return &refusalError{cause: cause, firm: key.firm, waitingBytes: flow.GetTotalCost(), shareBytes: int(share)}
}

func (q *batchQueue) checkOperationAdmission(firm protocol.FirmID, cause error) error {
	key := flowKey{firm: firm, isOperation: true}
	if byteCount := q.operations.GetFlow(key).GetTotalCost() + q.queue.GetFlow(key).GetTotalCost(); byteCount >= maxOperationBytes {
		return &refusalError{cause: cause, firm: firm, waitingBytes: byteCount, shareBytes: maxOperationBytes}
	}
	return nil
}

func (q *batchQueue) isRefusing() bool {
	return float64(q.getByteCount()) >= q.byteLimit && q.now-q.queue.GetOldestTime() > maxQueueWait
}

// refusalError formats its message only on demand, because an overloaded validator refuses often.
type refusalError struct {
	cause                    error
	firm                     protocol.FirmID
	waitingBytes, shareBytes int
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("%v: %d bytes of firm %d wait for a batch here, and its share is %d", e.cause, e.waitingBytes, e.firm, e.shareBytes)
}

// RetryDelay is the time in which the queue sends what it accepts.
func (e *refusalError) RetryDelay() time.Duration { return maxQueueWait }

func (e *refusalError) Unwrap() error { return e.cause }
