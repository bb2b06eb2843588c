package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A batch is cut at maxBatchBytes, at minBatchWait if it has minBatchBytes, and at maxBatchWait
	// otherwise. The longer wait keeps packets full and their rate low at a light load.
	minBatchWait, maxBatchWait   = 50 * time.Millisecond, 150 * time.Millisecond
	minBatchBytes, maxBatchBytes = 32 << 10, 128 << 10
	lightNetworkBatchWait        = 250 * time.Millisecond
	// fallbackBatchInterval spaces the small batches of an unscheduled validator, since every ingress
	// validator may fall back at once.
	fallbackBatchInterval = 400 * time.Millisecond
	maxPacingDelay        = 2 * time.Second
	maxQueuedBytes        = 8 << 20
	// auditSampleInverse: one in this many forwarded transactions is looked up in the ledger. That
	// finds a validator that replays certified transactions, at a fraction of the cost.
	auditSampleInverse = 16
)

var errInvalidSignature = errors.New("a transaction has an invalid signature")

type queuedTransaction struct {
	transaction *protocol.Transaction
	fingerprint uint64
	// forwarder is this validator for a local submission, whose signature is already checked.
	forwarder   protocol.ValidatorID
	isAudited   bool
	enqueueTime time.Time
}

// batchQueue holds the transactions for this validator's next batches.
type batchQueue struct {
	transactions []queuedTransaction
	byteCount    int
	// fingerprints also covers the transactions of the batch that is being cut. The value becomes false
	// if another validator's batch brings the transaction while it waits.
	fingerprints map[uint64]bool
	lastCutTime  time.Time
	lastCutBytes int
}

func (p *Pool) handleForward(from protocol.ValidatorID, message []byte, now time.Time) {
	forwarder := p.peers[from]
	if !p.isMember || !p.schedule.isScheduled(p.self) || now.Before(forwarder.forwardsIgnoredUntil) {
		return
	}
	for content := message[1:]; len(content) > 0 && p.queue.byteCount < maxQueuedBytes; {
		encoded, rest, err := splitForward(content)
		if err != nil {
			p.penalizePeer(from, &forwarder.forwardsIgnoredUntil, err)
			return
		}
		content = rest
		fingerprint := p.computeFingerprint(encoded)
		if _, isQueued := p.queue.fingerprints[fingerprint]; isQueued || p.batches.fingerprintCounts[fingerprint] > 0 {
			continue
		}
		transaction, err := protocol.ParseTransaction(p.config.Network, bytes.Clone(encoded))
		if err != nil {
			p.penalizePeer(from, &forwarder.forwardsIgnoredUntil, err)
			return
		}
		if transaction.Expiry <= p.ledgerTime || !p.config.Ledger.IsAuthorized(transaction) ||
			p.quotas.isSenderAbove(transaction.Firm, forwardTolerance) || p.isCensored(transaction.Firm) {
			continue
		}
		isAudited := now.Before(forwarder.auditedUntil) || rand.IntN(auditSampleInverse) == 0
		p.enqueueTransaction(queuedTransaction{transaction: transaction, fingerprint: fingerprint, forwarder: from, isAudited: isAudited}, now)
	}
}

func (p *Pool) enqueueTransaction(queued queuedTransaction, now time.Time) {
	q := &p.queue
	if _, isQueued := q.fingerprints[queued.fingerprint]; isQueued {
		return
	}
	queued.enqueueTime = now
	q.fingerprints[queued.fingerprint] = true
	q.transactions = append(q.transactions, queued)
	before := q.byteCount
	q.byteCount += len(queued.transaction.Encoded)
	// The cut time changes only at these thresholds.
	if before == 0 || before < minBatchBytes && q.byteCount >= minBatchBytes || before < maxBatchBytes && q.byteCount >= maxBatchBytes {
		select {
		case p.batcherWake <- struct{}{}:
		default:
		}
	}
}

// computeCutTime requires a non-empty queue.
func (p *Pool) computeCutTime() time.Time {
	q := &p.queue
	oldest := q.transactions[0].enqueueTime
	switch {
	case q.byteCount >= maxBatchBytes:
		return oldest
	case q.byteCount >= minBatchBytes:
		return oldest.Add(minBatchWait)
	}
	wait := maxBatchWait
	if p.isLightNetwork() {
		wait = lightNetworkBatchWait
	}
	cutTime := oldest.Add(max(min(wait, p.config.RoundInterval/8), minBatchWait))
	if earliest := q.lastCutTime.Add(fallbackBatchInterval); !p.schedule.isScheduled(p.self) && !p.ingress.isSelfBatching && cutTime.Before(earliest) {
		return earliest
	}
	return cutTime
}

// computePacingDelay keeps this batcher, and all batchers together, below the network's capacity.
// Flooding validators can raise the load, so it delays a batch only up to maxPacingDelay.
func (p *Pool) computePacingDelay(now time.Time) time.Duration {
	q := &p.queue
	sinceCut := now.Sub(q.lastCutTime)
	if p.network.IsEconomizing && p.network.Load > p.network.Capacity && sinceCut < maxPacingDelay {
		return busyTickInterval
	}
	return time.Duration(float64(q.lastCutBytes)/p.network.Capacity*float64(time.Second)) - sinceCut
}

// takeBatch returns the next batch's transactions if it is due, and otherwise the wait, which is 0
// for an empty queue.
func (p *Pool) takeBatch() (taken []queuedTransaction, self protocol.ValidatorID, wait time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	q, now := &p.queue, time.Now()
	q.transactions = slices.DeleteFunc(q.transactions, func(queued queuedTransaction) bool {
		isNeeded := q.fingerprints[queued.fingerprint]
		if !isNeeded {
			delete(q.fingerprints, queued.fingerprint)
			q.byteCount -= len(queued.transaction.Encoded)
		}
		return !isNeeded
	})
	if len(q.transactions) == 0 {
		return nil, p.self, 0
	}
	if wait = max(p.computeCutTime().Sub(now), p.computePacingDelay(now)); wait > 0 {
		return nil, p.self, wait
	}
	count, byteCount := 0, 0
	for count < len(q.transactions) && byteCount+len(q.transactions[count].transaction.Encoded) <= maxBatchBytes {
		byteCount += len(q.transactions[count].transaction.Encoded)
		count++
	}
	taken = slices.Clone(q.transactions[:count])
	q.transactions = slices.Delete(q.transactions, 0, count)
	q.byteCount, q.lastCutTime, q.lastCutBytes = q.byteCount-byteCount, now, byteCount
	return taken, p.self, 0
}

func (p *Pool) runBatcher() {
	timer := time.NewTimer(maxBatchWait)
	defer timer.Stop()
	for p.ctx.Err() == nil {
		taken, self, wait := p.takeBatch()
		if len(taken) > 0 {
			if err := p.cutBatch(taken, self); err != nil {
				p.config.Logger.Warn("cannot spread a batch", "transaction_count", len(taken), "error", err)
			}
			p.mutex.Lock()
			for index := range taken {
				delete(p.queue.fingerprints, taken[index].fingerprint)
			}
			p.mutex.Unlock()
			continue
		}
		if wait > 0 {
			timer.Reset(wait)
		}
		select {
		case <-timer.C:
		case <-p.batcherWake:
		case <-p.ctx.Done():
		}
	}
}

// filterTransactions returns the encodings of the transactions that may go into a batch. A batcher
// answers for every signature in its batch, so it trusts no forwarder.
func (p *Pool) filterTransactions(taken []queuedTransaction, self protocol.ValidatorID) [][]byte {
	items, itemIndexes := make([]signature.Item, 0, len(taken)), make([]int, 0, len(taken))
	encodings := make([][]byte, len(taken))
	var replayers []protocol.ValidatorID
	for index := range taken {
		queued := &taken[index]
		if queued.isAudited && !p.canTakePosition(queued.transaction) {
			replayers = append(replayers, queued.forwarder)
			continue
		}
		encodings[index] = queued.transaction.Encoded
		if queued.forwarder != self {
			items = append(items, signature.NewTransactionItem(p.config.Network, queued.transaction))
			itemIndexes = append(itemIndexes, index)
		}
	}
	invalid := signature.FindInvalid(items)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, item := range invalid {
		encodings[itemIndexes[item]] = nil
		if id := taken[itemIndexes[item]].forwarder; p.peers[id] != nil {
			p.penalizePeer(id, &p.peers[id].forwardsIgnoredUntil, fmt.Errorf("forward: %w", errInvalidSignature))
		}
	}
	for _, id := range replayers {
		if replayer := p.peers[id]; replayer != nil {
			replayer.auditedUntil = now.Add(auditDuration)
		}
	}
	return slices.DeleteFunc(encodings, func(encoded []byte) bool { return encoded == nil })
}

func (p *Pool) cutBatch(taken []queuedTransaction, self protocol.ValidatorID) error {
	encodings := p.filterTransactions(taken, self)
	if len(encodings) == 0 {
		return nil
	}
	batch, err := protocol.ParseBatch(p.config.Network, protocol.EncodeBatch(encodings))
	if err != nil {
		return err
	}
	// A batch that cannot be broadcast still spreads by advertisement.
	sendErr := p.broadcaster.Send(batch.Encoded, batch.Hash)
	held := p.describeBatch(batch, origin{route: routeLocal, validator: self})
	return errors.Join(sendErr, p.storeBatch(batch, held, true))
}
