package dataplane

import "time"

// initialForwardBytes is the sum of all forward windows when they start to apply.
const initialForwardBytes = 1 << 20

// forwardWindow bounds the bytes that a validator has forwarded, and has not yet validated in a batch.
//
// A sender has at least one batch in flight, so hundreds of senders exceed what slow validators can validate, whatever their
// windows are. They forward instead. A forward's flight includes the wait for this validator's own workers, so the load follows
// the CPU time with no acknowledgment, and the excess waits in the queues, where batches remove the copies of clients' retries.
type forwardWindow struct {
	// sizeBytes doubles in each round trip that it limits, and halves when a forward is slow. One transaction always fits.
	sizeBytes, flightBytes int
	// decreaseTime is when sizeBytes last fell. Earlier forwards say nothing of the new size.
	decreaseTime time.Duration
}

func (w *forwardWindow) hasRoom() bool { return w.flightBytes == 0 || w.flightBytes < w.sizeBytes }

// reset admits what is in flight already, or an even part of initialForwardBytes.
func (w *forwardWindow) reset(validatorCount int) {
	w.sizeBytes = max(min(initialForwardBytes/max(validatorCount, 1), minBatchBytes), 2*w.flightBytes)
}

// adapt takes the forwards in flight, and those that have just ended. One is slow after half of its time until deadline.
func (w *forwardWindow) adapt(forwarded []forward, now, deadline time.Duration) {
	for _, sent := range forwarded {
		switch {
		case sent.sendTime <= w.decreaseTime:
		case sent.sendTime < deadline+(now-deadline)/2:
			w.sizeBytes, w.decreaseTime = w.sizeBytes/2, now
		case !sent.isForwarded && w.sizeBytes < 2*w.flightBytes:
			w.sizeBytes += sent.ByteCount
		}
	}
}

// usesForwardWindow reports that hundreds of validators may have as much to send as this one. That holds for any small amount
// while the CPU is short, and for the retry copies of other firms' transactions after a halt.
func (c *Core) usesForwardWindow() bool {
	if c.self == nil {
		return false
	}
	if c.isShortOfCPU() && !c.forwarder.fillsBatches() {
		return true
	}
	firm := c.self.firm.id
	return c.now < c.copiesEnd && 2*(c.queue.getFirmByteCount(firm)+c.deferred.getFirmByteCount(firm)) < c.countUnsentBytes()
}

func (c *Core) maintainForwardWindow() {
	if c.chain.isRecovering(c.now) && c.deferred.getByteCount() > 0 || c.now < c.copiesEnd && c.countUnsentBytes() > 0 {
		c.copiesEnd = c.now + lossTimeout
	}
	if !c.usesForwardWindow() {
		c.forwarder.window.reset(len(c.current))
	}
}

// mustForward reports that the queue leaves through the forward window, and not in batches of this validator.
func (c *Core) mustForward() bool {
	if c.hasUnforwardable || !c.usesForwardWindow() {
		return false
	}
	return !c.chain.isBatcher(c.self.id) && !c.queue.hasForwards() && !c.queue.hasLostBatch()
}

// forwardQueued pauses during a late round, whose votes need the CPU time.
func (c *Core) forwardQueued() {
	c.hasUnforwardable = c.hasUnforwardable && !c.queue.isEmpty()
	for !c.queue.isEmpty() && c.mustForward() && c.canSend() && !c.chain.isBlockOverdue(c.now) && c.forwarder.window.hasRoom() {
		s, batcher := c.submissions.find(c.queue.peekTransaction().Fingerprint), c.forwarder.findAnyBatcher()
		if c.hasUnforwardable = batcher == nil || s.forwardCount >= contendedForwardCount; c.hasUnforwardable {
			return
		}
		c.queue.popTransaction()
		s.wasRequeued = false
		c.forwarder.forwardSubmission(s, batcher)
	}
}
