package dataplane

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// journal/decisions/few-senders.md has the measurements behind these values.
const (
	// A transaction that has missed this many deadlines goes into a batch of this validator. A validator that
	// waits for the CPU makes more attempts, because it probably causes the misses itself.
	ownFirmAttemptCount, otherFirmAttemptCount, contendedAttemptCount = 2, 3, 8
	// The deadline doubles from the third attempt on, maxDeadlineDoublings times at most.
	maxDeadlineDoublings = 2

	// A deadline is at least flightMargin times the longest recent flight, which halves in flightHalfLife. A faulty batcher can
	// delay its batches, so that lengthens the usual deadline by maxFlightFactor at most.
	flightMargin, flightHalfLife, maxFlightFactor = 1.25, 8 * time.Second, 3

	// forwardInterval lets transactions share a datagram, and separates the copies of one. In one datagram,
	// copies would share its loss and delay.
	forwardInterval = 4 * time.Millisecond
	// Above highForwardJitter a forward has a third copy, because the earliest of several cuts the jitter.
	highForwardJitter = 140 * time.Millisecond
)

// computeMaxForwardRate returns the bytes a second above which a validator fills batches of its own.
func (e *environment) computeMaxForwardRate() float64 {
	return minBatchBytes / e.computeFillTime().Seconds()
}

// forwarder sends submissions that would make a small batch to the batcher, which merges those of all validators.
//
// If no batch has a forward by its deadline, the next recent proposer gets it, whether the batcher is dead, cut off, slow
// or faulty. Only after several misses does this validator broadcast it, because all validators miss the same batcher.
type forwarder struct {
	*environment
	submitted meter
	isFilling bool
	window    forwardWindow
	// timeout is that of the latest takeOverdue.
	timeout time.Duration
	// peakFlight was the longest recent time from a forward to its batch at peakTime.
	peakFlight, peakTime time.Duration
	// forwarded is in send order. An element whose submission is no longer forwarded is dropped lazily.
	forwarded []forward
	// failed have missed a deadline, and get no more forwards while another batcher is left.
	failed []*peer
	delays batcherDelays

	outgoing      []outgoingForward
	lastFlushTime time.Duration
}

type forward struct {
	*submission
	batcher  *peer
	sendTime time.Duration
	// attempt counts from 1.
	attempt uint8
}

// isPending reports that no batch has the submission, and that it has not been forwarded since.
func (f forward) isPending() bool { return f.isForwarded && f.forwardCount == f.attempt }

// outgoingForward is a Forward that is sent with several flushes.
type outgoingForward struct {
	batcher   *peer
	message   *Forward
	byteCount int
	// More transactions may join while sentCount is 0.
	sentCount int
}

func newForwarder(e *environment) *forwarder {
	return &forwarder{
		environment: e, timeout: never, window: forwardWindow{environment: e, sizeBytes: maxForwardWindowBytes}, delays: batcherDelays{environment: e}, lastFlushTime: distantPast,
	}
}

// fillsBatches reports a rate of submissions at which this validator batches them itself, or a backlog that such a rate has
// left. Refusals lower the rate, and forwards would drain that backlog too slowly to end them.
func (f *forwarder) fillsBatches(hasBacklog bool) bool {
	f.isFilling = f.isFilling && hasBacklog || f.submitted.getRate(f.now) > f.computeMaxForwardRate()
	return f.isFilling
}

// reserveBytes reports whether byteCount may be forwarded now. A backlog that is held back by the highest rate or window, and not
// by slow forwards, fills batches.
func (f *forwarder) reserveBytes(byteCount int) bool {
	if f.window.reserveBytes(byteCount) {
		return true
	}
	f.isFilling = f.window.flightBytes < f.window.sizeBytes || f.window.sizeBytes == maxForwardWindowBytes
	return false
}

// hasAttemptsLeft reports whether s may be forwarded again.
func (f *forwarder) hasAttemptsLeft(s *submission) bool {
	switch {
	case f.contention.IsContended():
		return s.forwardCount < contendedAttemptCount
	case s.Firm == f.self.firm.id:
		return s.forwardCount < ownFirmAttemptCount
	}
	return s.forwardCount < otherFirmAttemptCount
}

// selectBatcher returns the first batcher that has not failed, and prefers one that isUsable accepts. It may be this validator.
func (f *forwarder) selectBatcher(isUsable func(*peer) bool) *peer {
	var candidates []*peer
	for _, id := range f.delays.listBatchers() {
		if batcher := f.findPeer(id); batcher != nil && !slices.Contains(f.failed, batcher) {
			candidates = append(candidates, batcher)
		}
	}
	switch index := slices.IndexFunc(candidates, isUsable); {
	case index >= 0:
		return candidates[index]
	case len(candidates) > 0:
		return candidates[0]
	case len(f.failed) == 0:
		return f.self // No recent proposer is a member.
	}
	f.failed = nil
	return f.selectBatcher(isUsable)
}

func (f *forwarder) forwardSubmission(s *submission, batcher *peer) {
	s.isForwarded, s.wasRequeued = true, false
	if s.forwardCount++; s.forwardCount == 1 {
		s.firstBatcher, s.forwardTime = batcher, f.now
	}
	f.reportProgress(timeline.Forwarded, s)
	f.forwarded = append(f.forwarded, forward{submission: s, batcher: batcher, sendTime: f.now, attempt: s.forwardCount})
	f.counters.ForwardedTransactions++
	byteCount := forwardLengthBytes + s.ByteCount
	if count := len(f.outgoing); count > 0 {
		if last := &f.outgoing[count-1]; last.sentCount == 0 && last.batcher == batcher && last.byteCount+byteCount <= transport.MaxPayload {
			last.message.Transactions, last.byteCount = append(last.message.Transactions, s.Transaction), last.byteCount+byteCount
			return
		}
	}
	f.outgoing = append(f.outgoing, outgoingForward{batcher: batcher, message: &Forward{Transactions: []*Transaction{s.Transaction}}, byteCount: forwardHeaderBytes + byteCount})
}

func (f *forwarder) getPeakFlight() time.Duration {
	return scaleDuration(f.peakFlight, math.Exp2(-float64(f.now-f.peakTime)/float64(flightHalfLife)))
}

// recordBatch takes a submission in a batch of sender, also after its deadline. On a busy host a missed deadline is mostly
// a wait for a core, which no timer shows, and each repeated forward adds a copy that every validator must process.
func (f *forwarder) recordBatch(s *submission, sender *peer) {
	if sender != nil && sender == s.firstBatcher {
		f.peakFlight, f.peakTime = max(f.getPeakFlight(), min(f.chain.computeSendingTime(f.now, s.forwardTime), lossTimeout)), f.now
		s.firstBatcher = nil
	}
}

func (f *forwarder) getFlushTime() time.Duration {
	if len(f.outgoing) == 0 {
		return never
	}
	return f.lastFlushTime + forwardInterval
}

func (f *forwarder) flush(jitter time.Duration) {
	copyCount := 2
	if jitter > highForwardJitter && !f.contention.IsContended() {
		copyCount = 3
	}
	for index, outgoing := range f.outgoing {
		f.sendMessage(outgoing.batcher, outgoing.message)
		f.outgoing[index].sentCount++
	}
	f.outgoing = slices.DeleteFunc(f.outgoing, func(outgoing outgoingForward) bool { return outgoing.sentCount >= copyCount })
	f.lastFlushTime = f.now
}

// takeOverdue returns the submissions that have missed their deadline, which is timeout for a first attempt. It adds the
// later ones of the same batcher, which would miss theirs too. A forward that takes over usualTime shrinks the window.
func (f *forwarder) takeOverdue(timeout, usualTime time.Duration) (overdue []*submission) {
	f.timeout = timeout
	f.failed = slices.DeleteFunc(f.failed, func(batcher *peer) bool { return !f.chain.isBatcher(batcher.id) })
	f.window.shrinkIfOverdue()
	f.forwarded = slices.DeleteFunc(f.forwarded, func(sent forward) bool {
		if !sent.isPending() {
			f.window.recordDelivery(sent.ByteCount)
			return true
		}
		age := f.chain.computeSendingTime(f.now, sent.sendTime)
		if age > timeout<<min(max(int(sent.attempt)-2, 0), maxDeadlineDoublings) && !slices.Contains(f.failed, sent.batcher) {
			f.failed = append(f.failed, sent.batcher)
		}
		if !slices.Contains(f.failed, sent.batcher) {
			if age > usualTime {
				f.window.recordDelay(sent.sendTime)
			}
			return false
		}
		sent.isForwarded, overdue = false, append(overdue, sent.submission)
		f.window.recordMiss(sent.ByteCount)
		return true
	})
	return overdue
}
