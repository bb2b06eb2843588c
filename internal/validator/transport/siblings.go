package transport

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SetSiblings names the peers on this validator's LAN. Their messages do not cross the uplink, so the sending rate neither counts nor delays them.
func (t *Transport) SetSiblings(ids []protocol.ValidatorID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.Equal(ids, t.siblingIDs) {
		t.siblingIDs = slices.Clone(ids)
		t.updateSchedulerPeers()
	}
}

func (t *Transport) updateSchedulerPeers() {
	var siblings []Recipient
	remotePeers := make([]WeightedPeer, 0, len(t.ring))
	t.reachability.totalWeight = 0
	for _, p := range t.ring {
		if t.reachability.totalWeight += p.getWeight(); slices.Contains(t.siblingIDs, p.id) {
			siblings = append(siblings, p)
		} else {
			remotePeers = append(remotePeers, WeightedPeer{ID: p.id, Weight: p.getWeight()})
		}
	}
	t.scheduler.SetPeers(remotePeers)
	t.scheduler.SetSiblings(siblings)
}

// SetSiblings replaces the peers that the Pacer ignores, and retains the slice. SetPeers takes the others.
func (s *Scheduler) SetSiblings(siblings []Recipient) { s.siblings = siblings }

// RecordPacket counts a sent packet with a UDP payload of length bytes: that of the latest TakePacket, or else one of the Driver's.
func (s *Scheduler) RecordPacket(length int, now instant) {
	if !s.isForSibling {
		s.pacer.RecordPacket(length, now)
	}
	s.isForSibling = false
}

// countUplinkBytes is GetQueuedBytes without the siblings' part.
func (s *Scheduler) countUplinkBytes(channel Channel) int {
	byteCount := s.readyBytes[channel]
	for _, sibling := range s.siblings {
		if queue := &sibling.GetQueues()[channel]; queue.isReady {
			byteCount -= int(queue.queuedBytes)
		}
	}
	return byteCount
}

// serveSibling fills s.frames for a sibling while the Pacer delays the other peers, or returns nil. The sibling stays in readyPeers.
func (s *Scheduler) serveSibling(now instant) Recipient {
	for _, sibling := range s.siblings {
		queues := sibling.GetQueues()
		for channel := range queues {
			if queue := &queues[channel]; queue.isReady && queue.getLength() > 0 {
				if s.fillPacket(queues, sibling.GetMaxDatagram(), now); len(s.frames) > 0 {
					return sibling
				}
			}
		}
	}
	return nil
}

// getSiblingDeadline returns when serveSibling is due, because a message does not wake a sender that waits for the Pacer.
func (s *Scheduler) getSiblingDeadline(now instant) instant {
	if len(s.siblings) == 0 {
		return never
	}
	return computeIntervalEnd(now)
}
