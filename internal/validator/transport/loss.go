package transport

import (
	"math"
	"time"
)

const (
	// maxLossSilence separates loss from an outage: counters that a longer silence skipped are not counted.
	maxLossSilence = 3 * time.Second
	// A packet that waited over lossyReceiveDelay in the socket counts as lost, as a smaller buffer would
	// have dropped it.
	lossyReceiveDelay = 100 * time.Millisecond
)

// PacketCounts measure the loss of the links, from the counters of all peers' authenticated packets. A peer
// that is dead, or sends less than it should, causes none. Both counts are cumulative.
type PacketCounts struct{ Expected, Received uint64 }

// recordPacket counts a packet that raised its session's highest counter by advance, after silence.
func (c *PacketCounts) recordPacket(advance uint32, silence, receiveDelay time.Duration) {
	if silence > maxLossSilence {
		advance = 1
	}
	c.Expected += uint64(advance)
	if receiveDelay <= lossyReceiveDelay {
		c.Received++
	}
}

// ComputeLoss returns the fraction of the packets since earlier that have not arrived. Under reordering
// the number still in flight varies by about the square root of their count, so that many do not count.
func (c PacketCounts) ComputeLoss(earlier PacketCounts) float64 {
	expected, received := float64(c.Expected-earlier.Expected), float64(c.Received-earlier.Received)
	return max(expected-received-math.Sqrt(expected), 0) / max(expected, 1)
}

// GetPacketCounts returns the current counts.
func (t *Transport) GetPacketCounts() PacketCounts {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.packetCounts
}
