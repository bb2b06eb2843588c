package transport

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"time"
)

// maxQueuedPackets matches the capacity of a Linux socket's receive buffer.
const maxQueuedPackets = 4096

// PacketQueue is the receiving half of a Socket, in memory.
type PacketQueue struct {
	mutex    sync.Mutex
	packets  []Packet
	isClosed bool
	wake     chan struct{}
}

// NewPacketQueue returns an empty queue.
func NewPacketQueue() *PacketQueue { return &PacketQueue{wake: make(chan struct{}, 1)} }

// Push appends a copy of packet, unless the queue is full or closed.
func (q *PacketQueue) Push(packet Packet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed && len(q.packets) < maxQueuedPackets && len(packet.Data) <= MaxDatagram {
		packet.Data = bytes.Clone(packet.Data)
		q.packets = append(q.packets, packet)
		signalWake(q.wake)
	}
}

// Read implements Socket.
func (q *PacketQueue) Read(packets []Packet) (int, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return 0, net.ErrClosed
	}
	count := copy(packets, q.packets)
	q.packets = slices.Delete(q.packets, 0, count)
	return count, nil
}

// Wait implements Socket.
func (q *PacketQueue) Wait(deadline time.Time) error {
	q.mutex.Lock()
	isClosed, isEmpty := q.isClosed, len(q.packets) == 0
	q.mutex.Unlock()
	if isClosed {
		return net.ErrClosed
	}
	if isEmpty {
		var expired <-chan time.Time
		if !deadline.IsZero() {
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-q.wake:
		case <-expired:
		}
	}
	return nil
}

// Sleep implements Socket.
func (q *PacketQueue) Sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

// Close implements Socket.
func (q *PacketQueue) Close() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed, q.packets = true, nil
	signalWake(q.wake)
	return nil
}
