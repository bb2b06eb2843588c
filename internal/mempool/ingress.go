package mempool

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// forwardCoalescing is the least time between two partly filled forward messages.
	forwardCoalescing = 2 * time.Millisecond
	// A forward message is sent twice against loss. Above highJitter it is sent three times, because
	// the earliest of several copies also cuts the jitter.
	highJitter = 140 * time.Millisecond

	minForwardTimeout, maxForwardTimeout = 500 * time.Millisecond, 2 * time.Second
	maxForwardAttempts                   = 2
	suspicionDuration                    = 30 * time.Second
	maxRetryDelay                        = 30 * time.Second
	// selfBatchBytes is the batch size that justifies a manifest entry of an ingress validator's own.
	selfBatchBytes = 48 << 10
)

// submission is a transaction that this validator accepted and retries until it is certified or expires.
type submission struct {
	transaction *protocol.Transaction
	fingerprint uint64
	submitTime  time.Time
	// isUnbatched: it is in no held batch. Then it counts in the quotas and in ingress.keyCounts.
	isUnbatched  bool
	isInList     bool // it is in ingress.unbatched, which drops batched elements lazily
	attemptCount int
	// batcher and sendTime describe the latest attempt; isAwaited: that batcher owes a batch with it.
	batcher   protocol.ValidatorID
	sendTime  time.Time
	isAwaited bool
	retryTime time.Time // the earliest time of the next attempt
	// firstBatcher is the batcher of the attempt at submitTime.
	firstBatcher protocol.ValidatorID
}

type ingress struct {
	submissions map[uint64]*submission
	unbatched   []*submission

	isSelfBatching bool

	message       []byte // a forward message under construction
	messageTarget protocol.ValidatorID
	lastFlushTime time.Time
	isFlushDue    bool // a timer will send message

	// latency is the moving average of the time from forwarding a transaction to holding its batch.
	latency, latencyDeviation time.Duration
}

func newIngress() ingress { return ingress{submissions: make(map[uint64]*submission)} }

// computeFingerprint covers the signature, so a copy with another signature is another transaction.
// The seed is secret, and no signature check is skipped on the fingerprint alone.
func (p *Pool) computeFingerprint(encoded []byte) uint64 { return maphash.Bytes(p.hashSeed, encoded) }

func (p *Pool) hashKey(key protocol.TransferKey) uint64 { return maphash.Comparable(p.hashSeed, key) }

// CheckCapacity returns the refusal that Submit would return for a transaction of firm. It reserves nothing.
func (p *Pool) CheckCapacity(firm protocol.FirmID) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.checkAdmission(firm)
	if err != nil {
		p.statistics.RefusedTransactions++
	}
	return err
}

// Submit accepts a transaction whose signature and key the caller has checked, and retains it. It does
// not block. It returns ErrFirmQuota, ErrOverloaded or ErrClosed if it accepted nothing. A transaction
// that is already pending is no error.
func (p *Pool) Submit(transaction *protocol.Transaction) error {
	fingerprint := p.computeFingerprint(transaction.Encoded)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ingress.submissions[fingerprint] != nil {
		return nil
	}
	isBatched := p.batches.fingerprintCounts[fingerprint] > 0
	if !isBatched {
		if err := p.checkAdmission(transaction.Firm); err != nil {
			p.statistics.RefusedTransactions++
			return err
		}
	}
	now := time.Now()
	s := &submission{transaction: transaction, fingerprint: fingerprint, submitTime: now, firstBatcher: p.self}
	p.ingress.submissions[fingerprint] = s
	p.statistics.AcceptedTransactions++
	if isBatched {
		return nil
	}
	p.setUnbatched(s, true)
	p.quotas.localRate += float64(len(transaction.Encoded))
	if !p.shouldSkipForwarding() {
		s.firstBatcher = p.selectBatcher(now)
	}
	p.sendSubmission(s, s.firstBatcher, now)
	return nil
}

// IsPending reports whether a submission or a held batch has an entry with key.
func (p *Pool) IsPending(key protocol.TransferKey) bool {
	keyHash := p.hashKey(key)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.batches.keyCounts[keyHash] > 0
}

// shouldSkipForwarding reports whether local submissions fill a batch in the time that forwarding and
// the batcher's wait would take. The jitter estimates the earliest copy's delay.
func (p *Pool) shouldSkipForwarding() bool {
	wait := min(minBatchWait+p.network.Jitter, maxBatchWait)
	// Without hysteresis, a load near the threshold would alternate and fill no batch.
	threshold := selfBatchBytes
	if p.ingress.isSelfBatching {
		threshold = threshold * 2 / 3
	}
	p.ingress.isSelfBatching = p.quotas.localRate*wait.Seconds() >= float64(threshold)
	return p.ingress.isSelfBatching
}

func (p *Pool) setUnbatched(s *submission, isUnbatched bool) {
	if s.isUnbatched == isUnbatched {
		return
	}
	s.isUnbatched, s.isAwaited = isUnbatched, false
	change := -1
	if isUnbatched {
		change = 1
		if !s.isInList {
			s.isInList = true
			p.ingress.unbatched = append(p.ingress.unbatched, s)
		}
	}
	p.quotas.pending.add(s.transaction.Firm, change*len(s.transaction.Encoded))
	for index := range s.transaction.EntryCount() {
		p.batches.keyCounts.add(p.hashKey(s.transaction.EntryKey(index)), change)
	}
}

func (p *Pool) removeSubmission(s *submission) {
	p.setUnbatched(s, false)
	delete(p.ingress.submissions, s.fingerprint)
}

func (p *Pool) sendSubmission(s *submission, batcher protocol.ValidatorID, now time.Time) {
	s.attemptCount++
	s.batcher, s.sendTime, s.isAwaited = batcher, now, true
	encoded := s.transaction.Encoded
	p.quotas.rate.add(s.transaction.Firm, len(encoded))
	if batcher == p.self {
		p.enqueueTransaction(queuedTransaction{transaction: s.transaction, fingerprint: s.fingerprint, forwarder: p.self}, now)
		return
	}
	p.statistics.ForwardedTransactions++
	in := &p.ingress
	if in.messageTarget != batcher || len(in.message)+forwardLengthBytes+len(encoded) > transport.MaxPayload {
		p.flushForward(now)
	}
	in.message, in.messageTarget = appendForward(in.message, encoded), batcher
	if wait := forwardCoalescing - now.Sub(in.lastFlushTime); wait <= 0 {
		p.flushForward(now)
	} else if !in.isFlushDue {
		in.isFlushDue = true
		time.AfterFunc(wait, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			in.isFlushDue = false
			p.flushForward(time.Now())
		})
	}
}

func (p *Pool) flushForward(now time.Time) {
	in := &p.ingress
	if len(in.message) == 0 {
		return
	}
	copyCount := 2
	if p.network.Jitter > highJitter {
		copyCount = 3
	}
	for range copyCount {
		p.config.Messenger.Send(transport.Data, in.messageTarget, in.message)
	}
	in.message, in.lastFlushTime = in.message[:0], now
}

// recordForwardLatency takes a sample from a submission that came back from its first batcher. A sample
// that comes after the timeout counts too: it shows that the timeout is too short, not the batcher faulty.
func (p *Pool) recordForwardLatency(s *submission, now time.Time) {
	in, sample := &p.ingress, now.Sub(s.submitTime)
	if sample > maxForwardTimeout {
		return
	}
	if in.latency == 0 {
		in.latency, in.latencyDeviation = sample, sample/4
	}
	in.latencyDeviation += ((sample - in.latency).Abs() - in.latencyDeviation) / 8
	in.latency += (sample - in.latency) / 8
	if batcher := p.peers[s.firstBatcher]; batcher != nil && s.attemptCount > 1 {
		batcher.suspectedUntil = time.Time{}
	}
}

func (p *Pool) computeForwardTimeout() time.Duration {
	in := &p.ingress
	timeout := maxForwardTimeout
	if in.latency > 0 {
		timeout = max(in.latency+4*in.latencyDeviation, 2*p.network.Spread) + maxBatchWait
		timeout = min(max(timeout, minForwardTimeout), maxForwardTimeout)
	}
	if p.network.IsDelayed {
		// The transaction may be in the batch that is late. A retry would then only add load.
		timeout *= 2
	}
	return timeout
}

// takeOverdueSubmissions returns the submissions to retry now. The rate quota paces them.
func (p *Pool) takeOverdueSubmissions(now time.Time) (overdue []*submission) {
	timeout := p.computeForwardTimeout()
	retryBudget := int(firmByteRate * busyTickInterval.Seconds() * 2)
	p.ingress.unbatched = slices.DeleteFunc(p.ingress.unbatched, func(s *submission) bool {
		if s.isInList = s.isUnbatched; !s.isUnbatched {
			return true
		}
		if s.isAwaited && now.Sub(s.sendTime) < timeout || now.Before(s.retryTime) {
			return false
		}
		// An honest batcher drops the transactions of a firm that is far over its share.
		firm := s.transaction.Firm
		s.isAwaited = s.isAwaited && !p.quotas.isSenderAbove(firm, 1)
		if retryBudget > 0 && !p.quotas.isAbove(&p.quotas.rate, firm, 1) {
			retryBudget -= len(s.transaction.Encoded)
			overdue = append(overdue, s)
		}
		return false
	})
	return overdue
}

// canTakePosition looks up the ledger, so the caller does not hold the mutex.
func (p *Pool) canTakePosition(transaction *protocol.Transaction) bool {
	return transaction.Expiry > p.config.Ledger.GetHeader().Timestamp && p.config.Ledger.IsAuthorized(transaction) && !p.hasAllEntries(transaction)
}

func (p *Pool) retrySubmissions(overdue []*submission) {
	for _, s := range overdue {
		canTakePosition := p.canTakePosition(s.transaction)
		p.mutex.Lock()
		if s.isUnbatched && canTakePosition {
			p.retrySubmission(s, time.Now())
		} else if s.isUnbatched {
			p.removeSubmission(s)
		}
		p.mutex.Unlock()
	}
}

// retrySubmission forwards to the next batcher if the last one went silent, which keeps batches large.
// If that one kept batching, it omitted the transaction, and so might the next.
func (p *Pool) retrySubmission(s *submission, now time.Time) {
	previous, batcher := p.peers[s.batcher], p.self
	if previous != nil && s.isAwaited {
		previous.suspectedUntil = now.Add(suspicionDuration)
	}
	isSilent := previous == nil || now.Sub(previous.lastBatchTime) > now.Sub(s.sendTime)/2
	if s.attemptCount < maxForwardAttempts && isSilent {
		batcher = p.selectBatcher(now)
	}
	p.statistics.RetriedTransactions++
	p.sendSubmission(s, batcher, now)
	s.retryTime = now.Add(min(time.Duration(max(s.attemptCount-maxForwardAttempts, 0))*2*time.Second, maxRetryDelay))
}
