package mempool

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// copyInterval separates the copies of a forward message. The transport would otherwise put them
	// into one datagram, where they share its loss and delay.
	copyInterval = 4 * time.Millisecond
	// A forward message is sent twice against loss. Above highJitter it is sent three times, because
	// the earliest of several copies also cuts the jitter.
	highJitter = 140 * time.Millisecond

	minForwardTimeout, maxForwardTimeout = 500 * time.Millisecond, 2 * time.Second
	maxForwardAttempts                   = 2
	suspicionDuration                    = 10 * time.Second
	maxRetryDelay                        = 30 * time.Second
	// economyForwardAttempts replaces maxForwardAttempts after congestion.
	economyForwardAttempts = 5
	// lightRepeatDuration is how long a light ingress validator retries at a batcher that is alive.
	lightRepeatDuration = 3 * time.Second
	minBacklogCount     = 8
	retryShareInverse   = 16
	// selfBatchBytes is the batch size that justifies a manifest entry of an ingress validator's own.
	selfBatchBytes = 48 << 10

	maxExemptBytes, maxExemptOperations = 1 << 10, 4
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

// computeWaitMidpoint returns the time halfway between the latest attempt and now.
func (s *submission) computeWaitMidpoint(now time.Time) time.Time {
	return now.Add(-now.Sub(s.sendTime) / 2)
}

type forwardCopy struct {
	batcher        protocol.ValidatorID
	message        []byte
	remainingCount int
	lastSendTime   time.Time
}

type ingress struct {
	submissions map[uint64]*submission
	unbatched   []*submission

	isSelfBatching bool
	// failureTime is a time at which the latest silent batcher had already failed.
	failureTime time.Time
	// exemptionCounts cover the round interval from exemptionStart.
	exemptionCounts map[protocol.FirmID]int
	exemptionStart  time.Time

	// hasBacklog: many submissions are unbatched after maxForwardTimeout.
	hasBacklog bool
	// copies are sent by a timer, which runs while there are any.
	copies []forwardCopy

	// latency is the moving average of the time from forwarding a transaction to holding its batch.
	latency, latencyDeviation time.Duration
}

func newIngress() ingress { return ingress{submissions: make(map[uint64]*submission)} }

// computeFingerprint covers the signature, so a copy with another signature is another transaction.
// The seed is secret, and no signature check is skipped on the fingerprint alone.
func (p *Pool) computeFingerprint(encoded []byte) uint64 { return maphash.Bytes(p.hashSeed, encoded) }

func (p *Pool) hashKey(key protocol.TransferKey) uint64 { return maphash.Comparable(p.hashSeed, key) }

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
	now, isExempt := time.Now(), false
	if !isBatched {
		err := p.checkAdmission(transaction.Firm)
		if isExempt = err != nil && p.takeExemption(transaction, now); err != nil && !isExempt {
			p.statistics.RefusedTransactions++
			return err
		}
	}
	s := &submission{transaction: transaction, fingerprint: fingerprint, submitTime: now, firstBatcher: p.self}
	p.ingress.submissions[fingerprint] = s
	p.statistics.AcceptedTransactions++
	if isBatched {
		return nil
	}
	p.setUnbatched(s, true)
	p.quotas.localRate += float64(len(transaction.Encoded))
	if !p.shouldSkipForwarding() && !isExempt {
		s.firstBatcher = p.selectBatcher(now)
	}
	p.sendSubmission(s, s.firstBatcher, now)
	return nil
}

// takeExemption admits a few small operations of a firm in each round whatever its quota. The holder
// of a stolen payment key could otherwise fill the quota and so block the key's revocation.
func (p *Pool) takeExemption(transaction *protocol.Transaction, now time.Time) bool {
	if transaction.Operation == nil || len(transaction.Encoded) > maxExemptBytes || !p.isMember || p.ctx.Err() != nil {
		return false
	}
	in := &p.ingress
	if now.Sub(in.exemptionStart) >= p.config.RoundInterval {
		in.exemptionCounts, in.exemptionStart = make(map[protocol.FirmID]int), now
	}
	in.exemptionCounts[transaction.Firm]++
	return in.exemptionCounts[transaction.Firm] <= maxExemptOperations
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
	forward := forwardCopy{batcher: batcher, message: appendForward(nil, encoded), remainingCount: 1, lastSendTime: now}
	if p.network.Jitter > highJitter && !p.shouldSpareBatchers(now) {
		forward.remainingCount = 2
	}
	p.config.Messenger.Send(transport.Data, batcher, forward.message)
	if p.ingress.copies = append(p.ingress.copies, forward); len(p.ingress.copies) == 1 {
		time.AfterFunc(copyInterval, p.sendForwardCopies)
	}
}

func (p *Pool) sendForwardCopies() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	in, now := &p.ingress, time.Now()
	for index := range in.copies {
		if forward := &in.copies[index]; now.Sub(forward.lastSendTime) >= copyInterval/2 {
			p.config.Messenger.Send(transport.Data, forward.batcher, forward.message)
			forward.remainingCount, forward.lastSendTime = forward.remainingCount-1, now
		}
	}
	in.copies = slices.DeleteFunc(in.copies, func(forward forwardCopy) bool { return forward.remainingCount == 0 })
	if len(in.copies) > 0 {
		time.AfterFunc(copyInterval, p.sendForwardCopies)
	}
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
	if p.network.IsEconomizing {
		return maxForwardTimeout * 3 / 2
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
	// Every ingress validator may have a backlog, so each retries only a part of the capacity.
	retryBudget := int(p.network.Capacity * busyTickInterval.Seconds() / retryShareInverse)
	lateCount := 0
	p.ingress.unbatched = slices.DeleteFunc(p.ingress.unbatched, func(s *submission) bool {
		if s.isInList = s.isUnbatched; !s.isUnbatched {
			return true
		}
		if now.Sub(s.submitTime) > maxForwardTimeout {
			lateCount++
		}
		if s.isAwaited && now.Sub(s.sendTime) < timeout || now.Before(s.retryTime) {
			return false
		}
		// An honest batcher drops the transactions of a firm that is far over its share.
		firm := s.transaction.Firm
		s.isAwaited = s.isAwaited && !p.quotas.isSenderAbove(firm, 1)
		// A retry counts against the rate before new submissions do, so it cannot starve.
		if retryBudget > 0 && !p.quotas.isAbove(&p.quotas.rate, firm, forwardTolerance) {
			retryBudget -= len(s.transaction.Encoded)
			overdue = append(overdue, s)
		}
		return false
	})
	p.ingress.hasBacklog = lateCount > minBacklogCount+len(p.ingress.unbatched)/4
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
// If that one kept batching, it omitted the transaction, and so might the next. After congestion the
// first timeout is probably not the batcher's fault, and a batcher drops a repeat that it already has.
func (p *Pool) retrySubmission(s *submission, now time.Time) {
	previous, batcher := p.peers[s.batcher], p.self
	isCongested := p.network.IsEconomizing && s.attemptCount < economyForwardAttempts
	// In a large network, one slow second would send hundreds of retries to other batchers, whose
	// duplicates slow every validator further. A live batcher drops a repeat that it already has.
	isRepeated := p.isLightIngress() && now.Sub(s.submitTime) < lightRepeatDuration && p.wasBatcherHeard(s, now)
	if previous != nil && s.isAwaited && !isCongested && !isRepeated {
		previous.suspectedUntil = now.Add(suspicionDuration)
	}
	isSilent := previous == nil || previous.lastBatchTime.Before(s.computeWaitMidpoint(now))
	switch {
	case isRepeated, isCongested && s.attemptCount == 1 && p.schedule.isScheduled(s.batcher) && p.isBatcherUsable(s.batcher, now):
		batcher = s.batcher
	case isCongested, p.isLightIngress() && s.attemptCount < candidateCount:
		batcher = p.selectNextCandidate(s.batcher, now)
	case isSilent && s.attemptCount < maxForwardAttempts:
		p.ingress.failureTime = s.computeWaitMidpoint(now)
		batcher = p.selectBatcher(now)
	}
	p.statistics.RetriedTransactions++
	p.sendSubmission(s, batcher, now)
	s.retryTime = now.Add(min(minForwardTimeout/4<<min(s.attemptCount, 8), maxRetryDelay))
}

// wasBatcherHeard reports whether the batcher of s is still scheduled, and has sent a batch or a heartbeat
// in the second half of the wait.
func (p *Pool) wasBatcherHeard(s *submission, now time.Time) bool {
	batcher := p.peers[s.batcher]
	return batcher != nil && p.schedule.isScheduled(s.batcher) && batcher.wasHeardAfter(s.computeWaitMidpoint(now))
}
