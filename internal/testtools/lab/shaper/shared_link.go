package shaper

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
)

// SharedLink is the link that the validators of a site, or of a firm, share for their traffic with all
// others. Their processes map it from one file.
type SharedLink struct{ ingress, egress sharedCap }

// sharedCap is a bandwidthCap whose busyUntil is in Unix nanoseconds. It is padded to a cache line.
type sharedCap struct {
	busyUntil atomic.Int64
	_         [56]byte
}

// admit is bandwidthCap.admit for times that count from origin.
func (c *sharedCap) admit(origin time.Time, now time.Duration, size int, byteTime float64, maxQueueDelay time.Duration) (time.Duration, bool) {
	originNanos := origin.UnixNano()
	for {
		busyUntil := c.busyUntil.Load()
		local := bandwidthCap{busyUntil: time.Duration(busyUntil - originNanos), maxQueueDelay: maxQueueDelay}
		dueTime, isAdmitted := local.admit(now, size, byteTime)
		if !isAdmitted || c.busyUntil.CompareAndSwap(busyUntil, originNanos+int64(dueTime)) {
			return dueTime, isAdmitted
		}
	}
}

// sharedHop is one direction of a SharedLink.
type sharedHop struct {
	cap      *sharedCap
	byteTime float64
	// groups has the site or the firm of each peer. Only the packets of another group take the hop.
	groups      []int
	dropCounter counters.Counter
}

// hopSet has bit i set if a packet has yet to pass element i of its direction's hops.
type hopSet uint8

// addSharedLink adds link, if it has a cap, outside the links that were added before.
func (s *Shaper) addSharedLink(link *SharedLink, bandwidthMbit float64, groups []int, dropCounter counters.Counter) {
	if bandwidthMbit == 0 {
		return
	}
	hop := sharedHop{cap: &link.egress, byteTime: computeByteTime(bandwidthMbit), groups: groups, dropCounter: dropCounter}
	s.egressHops = append(s.egressHops, hop)
	hop.cap = &link.ingress
	s.ingressHops = append([]sharedHop{hop}, s.ingressHops...)
}

// selectHops returns those of hops that lie between this validator and peer.
func (s *Shaper) selectHops(hops []sharedHop, peer int) (selected hopSet) {
	for index := range hops {
		if groups := hops[index].groups; groups[peer] != groups[s.config.Index] {
			selected |= 1 << index
		}
	}
	return selected
}

// passNextHop returns packet to queue, due when it has passed the next of hops, or drops it into buffers.
func (s *Shaper) passNextHop(hops []sharedHop, now time.Duration, packet heldPacket, queue *packetHeap, buffers *bufferPool) {
	index := bits.TrailingZeros8(uint8(packet.remainingHops))
	hop := &hops[index]
	// The other processes have moved the link's state to the present, so a late process must not
	// present an old time: its own lateness would count as queueing delay.
	arrivalTime := max(packet.dueTime, now-sendAhead)
	dueTime, isAdmitted := hop.cap.admit(s.origin, arrivalTime, len(packet.data), hop.byteTime, s.config.Network.GetQueueDelay())
	if !isAdmitted {
		s.counters.Add(hop.dropCounter, 1)
		buffers.put(packet.data)
		return
	}
	packet.dueTime = dueTime
	packet.remainingHops &^= 1 << index
	queue.push(packet)
}
