package transport

import "time"

const (
	// A peer that got Data in each of the last minDenseIntervals gets more only at the end of a holdInterval, or once a turn's worth
	// waits. The socket then sends those packets as one, at a fraction of their cost. See journal/decisions/packet-cost.md.
	holdInterval      = 10 * time.Millisecond
	minDenseIntervals = 4
	// The sender's own timer is maxReleaseDelay late, because the receiver releases them after its next read.
	maxReleaseDelay = pollInterval + time.Millisecond
	// Such packets must have one length, so each is padded by up to 1/maxPaddingDivisor of a full datagram.
	maxPaddingDivisor = 8
)

// dataHold is the state of a peer's Data queue under that rule.
type dataHold struct {
	// intervalIndex is that of the latest message. denseCount of the intervals just before it had one too.
	intervalIndex int32
	denseCount    uint8
	// isListed means that the peer is in Scheduler.heldPeers, and wasHeld that its current turn has held messages.
	isListed, wasHeld bool
}

// recordMessage reports whether the peer's traffic is dense.
func (h *dataHold) recordMessage(now instant) bool {
	switch index := int32(now / holdInterval); index - h.intervalIndex {
	case 0:
	case 1:
		h.intervalIndex, h.denseCount = index, min(h.denseCount+1, minDenseIntervals)
	default:
		h.intervalIndex, h.denseCount = index, 0
	}
	return h.denseCount == minDenseIntervals
}

func computeIntervalEnd(now instant) instant { return now.Truncate(holdInterval) + holdInterval }

// holdData follows the push of a Data message to queue, and reports whether that waits for releaseHeldData.
func (s *Scheduler) holdData(recipient Recipient, queue *sendQueue, now instant) bool {
	if !queue.recordMessage(now) || queue.isReady || queue.getLength() >= bulkTurnPackets {
		return false
	}
	if queue.wasHeld = true; !queue.isListed {
		queue.isListed = true
		s.heldPeers.pushItem(recipient)
	}
	if s.releaseTime == never {
		s.releaseTime = computeIntervalEnd(now)
		s.driver.WakeSender()
	}
	return true
}

// releaseHeldData keeps releaseTime running while messages are held, so that the first one of an interval need not wake the sender.
func (s *Scheduler) releaseHeldData(now instant) {
	if now < s.releaseTime {
		return
	}
	if s.releaseTime = never; s.heldPeers.getLength() > 0 {
		s.releaseTime = computeIntervalEnd(now)
	}
	for s.heldPeers.getLength() > 0 {
		recipient := s.heldPeers.popItem()
		queue := &recipient.GetQueues()[Data]
		queue.isListed = false
		s.markQueueReady(Data, recipient, queue)
		s.expediteData(recipient)
	}
}

// getReleaseDeadline returns the latest time for releaseHeldData.
func (s *Scheduler) getReleaseDeadline() instant {
	return min(s.releaseTime, never-maxReleaseDelay) + maxReleaseDelay
}

// padForSegmentation pads an unsealed packet for p that further held ones follow.
func (p *peer) padForSegmentation(packet []byte) []byte {
	queue, maxDatagram := &p.queues[Data], p.path.getMaxDatagram()
	if !queue.wasHeld || !queue.isReady || len(packet)+tagBytes < maxDatagram-maxDatagram/maxPaddingDivisor {
		return packet
	}
	return padPacket(packet, maxDatagram)
}
