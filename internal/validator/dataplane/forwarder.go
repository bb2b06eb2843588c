package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const (
	// forwardInterval lets transactions share a datagram, and separates the copies of one. In one datagram,
	// copies would share its loss and delay.
	forwardInterval = 4 * time.Millisecond
	// Above highForwardJitter a forward has a third copy, because the earliest of several cuts the jitter.
	highForwardJitter = 140 * time.Millisecond
	// Where a proposal cannot list a batch from each validator, a small amount is forwarded crowdedForwardCount times.
	// A validator that waits for the CPU makes contendedForwardCount attempts, because it probably causes the misses itself.
	crowdedForwardCount, contendedForwardCount = 2, 8
)

// computeMaxForwardRate returns the bytes a second above which a validator fills batches of its own.
func (e *environment) computeMaxForwardRate() float64 {
	return minBatchBytes / e.computeBatchInterval().Seconds()
}

// forwarder sends submissions that would make a small batch to the batcher, which merges those of all validators.
//
// A submission is forwarded once. If no batch has it by its deadline, this validator broadcasts it, whether the
// batcher is dead, cut off, slow or faulty. Among hundreds of validators, or on a contended CPU, a substitute is tried
// first: one missed deadline would otherwise make each of them send a small batch.
type forwarder struct {
	*environment
	submitted meter
	// forwarded is in send order. An element whose submission is no longer forwarded is dropped lazily.
	forwarded []forward
	// failed have missed a deadline, and get no more forwards in their turn.
	failed []*peer

	window forwardWindow

	outgoing      []outgoingForward
	lastFlushTime time.Duration
}

type forward struct {
	*submission
	batcher  *peer
	sendTime time.Duration
}

// outgoingForward is a Forward that is sent with several flushes.
type outgoingForward struct {
	batcher   *peer
	message   *Forward
	byteCount int
	// More transactions may join while sentCount is 0.
	sentCount int
}

func newForwarder(e *environment) *forwarder {
	return &forwarder{environment: e, lastFlushTime: distantPast}
}

// selectBatcher counts a submission of byteCount, and returns the first batcher that isUsable accepts, or nil if this
// validator should batch it.
func (f *forwarder) selectBatcher(byteCount int, isUsable func(*peer) bool) *peer {
	f.submitted.add(f.now, byteCount)
	if f.fillsBatches() {
		return nil
	}
	return f.findBatcher(isUsable)
}

// fillsBatches reports a rate of submissions at which this validator batches them itself.
func (f *forwarder) fillsBatches() bool {
	return f.submitted.getRate(f.now) > f.computeMaxForwardRate()
}

// findAnyBatcher starts again with the first once all have failed. It returns nil if this validator is next.
func (f *forwarder) findAnyBatcher() *peer {
	acceptAny := func(*peer) bool { return true }
	if f.findBatcher(acceptAny) == nil {
		f.failed = nil
	}
	return f.findBatcher(acceptAny)
}

func (f *forwarder) findBatcher(isUsable func(*peer) bool) *peer {
	for _, id := range f.chain.listBatchers() {
		batcher := f.findPeer(id)
		if batcher == f.self {
			break
		}
		if batcher != nil && !slices.Contains(f.failed, batcher) && isUsable(batcher) {
			return batcher
		}
	}
	return nil
}

// selectSubstitute returns a batcher for s, or nil if this validator should send it. That has unsentBytes more in its queues.
func (f *forwarder) selectSubstitute(s *submission, unsentBytes int) *peer {
	isCrowded := len(f.current)*len(f.current) > maxManifestCopies
	mayForward := isCrowded && s.forwardCount < crowdedForwardCount || f.contention.IsContended() && s.forwardCount < contendedForwardCount
	if !mayForward || s.wasRequeued {
		return nil
	}
	for _, sent := range f.forwarded {
		if unsentBytes >= minBatchBytes {
			break
		}
		unsentBytes += sent.ByteCount
	}
	if unsentBytes+s.ByteCount >= minBatchBytes {
		return nil
	}
	return f.findAnyBatcher()
}

func (f *forwarder) forwardSubmission(s *submission, batcher *peer) {
	s.isForwarded, s.wasForwarded, f.forwarded = true, true, append(f.forwarded, forward{s, batcher, f.now})
	f.counters.ForwardedTransactions++
	s.forwardCount++
	f.window.flightBytes += s.ByteCount
	byteCount := forwardLengthBytes + s.ByteCount
	if count := len(f.outgoing); count > 0 {
		if last := &f.outgoing[count-1]; last.sentCount == 0 && last.batcher == batcher && last.byteCount+byteCount <= transport.MaxPayload {
			last.message.Transactions, last.byteCount = append(last.message.Transactions, s.Transaction), last.byteCount+byteCount
			return
		}
	}
	f.outgoing = append(f.outgoing, outgoingForward{batcher: batcher, message: &Forward{Transactions: []*Transaction{s.Transaction}}, byteCount: forwardHeaderBytes + byteCount})
}

func (f *forwarder) getFlushTime() time.Duration {
	if len(f.outgoing) == 0 {
		return never
	}
	return f.lastFlushTime + forwardInterval
}

func (f *forwarder) flush(jitter time.Duration) {
	copyCount := 2
	if jitter > highForwardJitter && !f.isShortOfCPU() {
		copyCount = 3
	}
	for index, outgoing := range f.outgoing {
		f.sendMessage(outgoing.batcher, outgoing.message)
		f.outgoing[index].sentCount++
	}
	f.outgoing = slices.DeleteFunc(f.outgoing, func(outgoing outgoingForward) bool { return outgoing.sentCount >= copyCount })
	f.lastFlushTime = f.now
}

// takeOverdue returns the submissions that were forwarded before deadline and are in no batch. It adds the later
// ones of the same batcher, so that one batch replaces them all. A miss during a late round does not count.
func (f *forwarder) takeOverdue(deadline time.Duration) (overdue []*submission) {
	f.failed = slices.DeleteFunc(f.failed, func(batcher *peer) bool { return !f.chain.isBatcher(batcher.id) })
	f.window.adapt(f.forwarded, f.now, deadline)
	f.forwarded = slices.DeleteFunc(f.forwarded, func(sent forward) bool {
		if sent.isForwarded && sent.sendTime < deadline && !slices.Contains(f.failed, sent.batcher) {
			f.failed = append(f.failed, sent.batcher)
		}
		if sent.isForwarded && slices.Contains(f.failed, sent.batcher) {
			if sent.isForwarded = false; !f.chain.isSteady(f.now, f.now-sent.sendTime) {
				sent.forwardCount = 0
			}
			overdue = append(overdue, sent.submission)
		}
		if !sent.isForwarded {
			f.window.flightBytes -= sent.ByteCount
		}
		return !sent.isForwarded
	})
	return overdue
}
