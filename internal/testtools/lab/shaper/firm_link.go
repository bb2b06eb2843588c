package shaper

import (
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
)

// FirmLink is the link that a firm's validators share for their traffic with other firms. Their processes
// map it from one file.
type FirmLink struct{ ingress, egress sharedCap }

// sharedCap is a bandwidthCap whose busyUntil is in Unix nanoseconds. It is padded to a cache line.
type sharedCap struct {
	busyUntil atomic.Int64
	_         [56]byte
}

// admit is bandwidthCap.admit for times that count from origin.
func (c *sharedCap) admit(origin time.Time, now time.Duration, size int, byteTime float64) (time.Duration, bool) {
	originNanos := origin.UnixNano()
	for {
		busyUntil := c.busyUntil.Load()
		local := bandwidthCap{busyUntil: time.Duration(busyUntil - originNanos)}
		dueTime, isAdmitted := local.admit(now, size, byteTime)
		if !isAdmitted || c.busyUntil.CompareAndSwap(busyUntil, originNanos+int64(dueTime)) {
			return dueTime, isAdmitted
		}
	}
}

// crossesFirmLink reports whether the packets to and from peer pass the firm's link.
func (c *Config) crossesFirmLink(peer int) bool {
	return c.Network.FirmBandwidthMbit > 0 && c.Firms[peer] != c.Firms[c.Index]
}

// passFirmLink returns packet to queue, due when it has passed direction, or drops it into buffers.
func (s *Shaper) passFirmLink(direction *sharedCap, now time.Duration, packet heldPacket, queue *packetHeap, buffers *bufferPool) {
	// The other processes have moved the link's state to the present, so a late process must not
	// present an old time: its own lateness would count as queueing delay.
	arrivalTime := max(packet.dueTime, now-sendAhead)
	dueTime, isAdmitted := direction.admit(s.origin, arrivalTime, len(packet.data), computeByteTime(s.config.Network.FirmBandwidthMbit))
	if !isAdmitted {
		s.counters.Add(counters.FirmLinkDroppedPackets, 1)
		buffers.put(packet.data)
		return
	}
	packet.dueTime, packet.awaitsFirmLink = dueTime, false
	queue.push(packet)
}
