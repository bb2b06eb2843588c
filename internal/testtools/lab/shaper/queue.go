package shaper

import (
	"net/netip"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const (
	// maxHeldPackets bounds the memory of each queue. It holds 750 ms of full packets at 1 Gbit/s.
	maxHeldPackets = 1 << 16
	maxFreeBuffers = 2048
)

// heldPacket is a packet that waits for dueTime, which counts from the Shaper's origin.
type heldPacket struct {
	dueTime time.Duration
	address netip.AddrPort
	data    []byte
	// remainingHops, unless empty, makes the packet enter the next shared link at dueTime.
	remainingHops hopSet
	// isBorrowed means that data belongs to the socket, whose next Read overwrites it.
	isBorrowed bool
}

func (p *heldPacket) copyBorrowedData(buffers *bufferPool) {
	if p.isBorrowed {
		p.data, p.isBorrowed = append(buffers.get(), p.data...), false
	}
}

// packetHeap is a binary min-heap on dueTime. Unlike container/heap, it allocates nothing per packet.
type packetHeap []heldPacket

func (h *packetHeap) push(packet heldPacket) {
	*h = append(*h, packet)
	heap := *h
	index := len(heap) - 1
	for ; index > 0 && heap[(index-1)/2].dueTime > packet.dueTime; index = (index - 1) / 2 {
		heap[index] = heap[(index-1)/2]
	}
	heap[index] = packet
}

func (h *packetHeap) pop() heldPacket {
	heap := *h
	first, last := heap[0], heap[len(heap)-1]
	heap[len(heap)-1] = heldPacket{}
	heap = heap[:len(heap)-1]
	*h = heap
	index := 0
	for child := 1; child < len(heap); child = 2*index + 1 {
		if child+1 < len(heap) && heap[child+1].dueTime < heap[child].dueTime {
			child++
		}
		if heap[child].dueTime >= last.dueTime {
			break
		}
		heap[index], index = heap[child], child
	}
	if len(heap) > 0 {
		heap[index] = last
	}
	return first
}

func (h packetHeap) hasDuePacket(now time.Duration) bool { return len(h) > 0 && h[0].dueTime <= now }

// bandwidthCap is one direction of a validator's access link.
type bandwidthCap struct {
	busyUntil time.Duration
	// maxQueueDelay is the length of the tail-drop queue in front of the cap.
	maxQueueDelay time.Duration
}

// admit returns the time at which a packet that arrives at now has passed, or false if the queue is full.
// The times increase strictly, so a packetHeap keeps the packets in order.
func (c *bandwidthCap) admit(now time.Duration, size int, byteTime float64) (time.Duration, bool) {
	if byteTime > 0 && c.busyUntil-now > c.maxQueueDelay {
		return 0, false
	}
	c.busyUntil = max(c.busyUntil, now) + max(1, time.Duration(float64(size)*byteTime))
	return c.busyUntil, true
}

// bufferPool recycles datagram buffers.
type bufferPool [][]byte

func (p *bufferPool) get() []byte {
	if len(*p) == 0 {
		return make([]byte, 0, transport.MaxDatagram)
	}
	buffer := (*p)[len(*p)-1]
	*p = (*p)[:len(*p)-1]
	return buffer[:0]
}

func (p *bufferPool) put(buffer []byte) {
	if len(*p) < maxFreeBuffers {
		*p = append(*p, buffer)
	}
}
