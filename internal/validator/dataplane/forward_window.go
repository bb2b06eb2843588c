package dataplane

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxForwardWindowBytes does not limit the forward rate on any supported path.
	maxForwardWindowBytes = 256 << 10
	// resumedForwardBytes is the sum of the idle validators' forward windows after an overdue block.
	resumedForwardBytes = 1 << 20
	// A backlog leaves at backlogRateFactor times the maximum forward rate, which is below what a batcher accepts.
	backlogRateFactor = 1.5
)

// forwardWindow bounds the bytes that a validator has forwarded, and has not yet validated in a batch.
//
// A forward's flight includes the wait for this validator's own workers, so the load follows the links and the CPU time with no
// acknowledgment. The excess waits in the queues, where batches remove the copies of clients' retries.
type forwardWindow struct {
	*environment
	// sizeBytes doubles in each round trip that it limits, and halves when a forward is slow. One transaction always fits.
	sizeBytes, flightBytes int
	// decreaseTime is when sizeBytes last fell. Earlier forwards say nothing of the new size.
	decreaseTime time.Duration
	limiter      *rate.Limiter
}

// reserveBytes reports whether byteCount may be forwarded now, and adds it to the flight if so.
func (w *forwardWindow) reserveBytes(byteCount int) bool {
	bytesPerSecond := backlogRateFactor * w.computeMaxForwardRate()
	if w.flightBytes > 0 && w.flightBytes >= w.sizeBytes || !w.takeTokens(&w.limiter, bytesPerSecond, bytesPerSecond, byteCount) {
		return false
	}
	w.flightBytes += byteCount
	return true
}

func (w *forwardWindow) recordDelivery(byteCount int) {
	w.flightBytes -= byteCount
	w.sizeBytes = min(w.sizeBytes+byteCount, maxForwardWindowBytes)
}

func (w *forwardWindow) recordMiss(byteCount int) { w.flightBytes -= byteCount }

func (w *forwardWindow) recordDelay(sendTime time.Duration) {
	if sendTime > w.decreaseTime {
		w.sizeBytes, w.decreaseTime = min(w.sizeBytes, w.flightBytes)/2, w.now
	}
}

// shrinkIfOverdue shrinks the window once a block is overdue, because every validator may then collect a backlog.
func (w *forwardWindow) shrinkIfOverdue() {
	if w.chain.isBlockOverdue(w.now) && w.decreaseTime <= w.chain.lastBlockTime {
		w.sizeBytes = min(w.sizeBytes, max(resumedForwardBytes/max(len(w.current), 1), 2*w.flightBytes))
		w.decreaseTime = w.now
	}
}
