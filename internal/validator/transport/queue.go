package transport

import (
	"slices"
	"sync"
	"time"
)

const (
	// One channel's queue for one peer holds its share of the channel's limit, and at least minPeerQueueBytes.
	minPeerQueueBytes = 2 << 20
	// A peer with no session keeps its newest messages, up to maxWaitingBytes on each channel.
	maxWaitingBytes = 16 << 10
	// messageCostBytes is charged for each queued message, so that small ones are bounded too.
	messageCostBytes = 128
)

// maxQueueAges are how long a message may wait for a session or for the pacer. Bulk data that waited
// longer has been requested again.
var maxQueueAges = [queueCount]time.Duration{
	Consensus: 2 * time.Second, Data: time.Second, Fetch: time.Second, Control: 2 * time.Second,
}

// fifo is a queue that reuses its storage while it is small.
type fifo[T any] struct {
	items []T
	head  int
}

func (f *fifo[T]) getLength() int { return len(f.items) - f.head }

func (f *fifo[T]) peekItem() T { return f.items[f.head] }

func (f *fifo[T]) sortItems(compare func(a, b T) int) {
	slices.SortStableFunc(f.items[f.head:], compare)
}

func (f *fifo[T]) pushItem(item T) {
	if len(f.items) == cap(f.items) && f.head > len(f.items)/2 {
		length := copy(f.items, f.items[f.head:])
		clear(f.items[length:])
		f.items, f.head = f.items[:length], 0
	}
	f.items = append(f.items, item)
}

func (f *fifo[T]) popItem() T {
	var zero T
	item := f.items[f.head]
	f.items[f.head] = zero
	if f.head++; f.head == len(f.items) {
		f.items, f.head = f.items[:0], 0
	}
	return item
}

// OutboundMessage is shared by the queues of all its recipients.
type OutboundMessage struct {
	Data []byte
	// Body is the decoded message of a simulator, whose Data has only a length.
	Body       any
	EnqueuedAt instant
	messageID  uint32
	// referenceCount counts the queues, and the call that is filling them.
	referenceCount int32
	isPooled       bool
}

// packetMessages recycles the messages of about one packet, which are almost all of the traffic.
var packetMessages = sync.Pool{New: func() any { return &OutboundMessage{Data: make([]byte, 0, MaxPayload)} }}

// copyMessage returns a copy of data with one reference.
func copyMessage(data []byte, messageID uint32, now instant) *OutboundMessage {
	var message *OutboundMessage
	isPooled := len(data) > MaxPayload/2 && len(data) <= MaxPayload
	if isPooled {
		message = packetMessages.Get().(*OutboundMessage)
	} else {
		message = new(OutboundMessage)
	}
	*message = OutboundMessage{Data: append(message.Data[:0], data...), EnqueuedAt: now, messageID: messageID, referenceCount: 1, isPooled: isPooled}
	return message
}

// releaseReference ignores nil.
func (m *OutboundMessage) releaseReference() {
	if m == nil {
		return
	}
	if m.referenceCount--; m.referenceCount == 0 && m.isPooled {
		packetMessages.Put(m)
	}
}

func (m *OutboundMessage) getCost() int32 { return int32(len(m.Data) + messageCostBytes) }

// sendQueue holds one channel's messages for one peer.
type sendQueue struct {
	fifo[*OutboundMessage]
	queuedBytes int32
	// nextFragment is the index of the first message's next fragment.
	nextFragment uint8
	// isReady means that the peer is in Scheduler.readyPeers and queuedBytes in Scheduler.readyBytes.
	isReady bool
	// isDirect means that the peer is in Scheduler.directPeers.
	isDirect bool
	dataHold
}

// PeerQueues holds one peer's messages, by channel. The zero value is empty.
type PeerQueues [queueCount]sendQueue

func (q *PeerQueues) hasMessages() bool {
	for channel := range q {
		if q[channel].getLength() > 0 {
			return true
		}
	}
	return false
}

// isQueueFull reports whether queue must refuse a message. Above the limit of a channel, only empty queues
// accept one. For Data, that limit is a second of sending, and at least the limit of Consensus.
func (s *Scheduler) isQueueFull(channel Channel, queue *sendQueue) bool {
	if queue.queuedBytes == 0 {
		return false
	}
	limit := [queueCount]int{Consensus: 32 << 20, Data: min(max(s.GetRate(), 32<<20), 512<<20), Fetch: 8 << 20, Control: 1 << 20}[channel]
	if queue.queuedBytes > minPeerQueueBytes && int(queue.queuedBytes) > limit/max(len(s.peers), 1) {
		return true
	}
	return queue.isReady && s.readyBytes[channel] > limit
}

// Enqueue queues message for recipient, and reports whether it did. A nil message counts as dropped.
func (s *Scheduler) Enqueue(channel Channel, recipient Recipient, message *OutboundMessage) bool {
	queue := &recipient.GetQueues()[channel]
	if message == nil || s.isQueueFull(channel, queue) {
		s.stats[channel].QueueDrops++
		return false
	}
	message.referenceCount++
	queue.pushItem(message)
	queue.queuedBytes += message.getCost()
	if queue.isReady {
		s.readyBytes[channel] += int(message.getCost())
	}
	if recipient.GetMaxDatagram() > 0 {
		if channel != Data || !s.holdData(recipient, queue, message.EnqueuedAt) {
			s.markQueueReady(channel, recipient, queue)
		}
		return true
	}
	for queue.queuedBytes > maxWaitingBytes && queue.getLength() > 1 {
		s.dropFirstMessage(channel, queue)
	}
	return true
}

func (s *Scheduler) markQueueReady(channel Channel, recipient Recipient, queue *sendQueue) {
	if queue.isReady || queue.getLength() == 0 {
		return
	}
	queue.isReady = true
	s.readyBytes[channel] += int(queue.queuedBytes)
	s.readyPeers[channel].pushItem(recipient)
	if s.readyPeers[channel].getLength() == 1 {
		s.driver.WakeSender()
	}
}

func (s *Scheduler) removeFirstMessage(channel Channel, queue *sendQueue) {
	const maxIdleCapacity = 4 * bulkTurnPackets
	message := queue.popItem()
	cost := message.getCost()
	message.releaseReference()
	queue.queuedBytes -= cost
	queue.nextFragment = 0
	if queue.isReady {
		s.readyBytes[channel] -= int(cost)
	}
	if queue.getLength() == 0 && cap(queue.items) > maxIdleCapacity {
		queue.items = nil
	}
}

func (s *Scheduler) dropFirstMessage(channel Channel, queue *sendQueue) {
	s.removeFirstMessage(channel, queue)
	s.stats[channel].QueueDrops++
}

func (s *Scheduler) dropExpiredMessages(channel Channel, queue *sendQueue, now instant) {
	for queue.getLength() > 0 && queue.nextFragment == 0 && now-queue.peekItem().EnqueuedAt > maxQueueAges[channel] {
		s.dropFirstMessage(channel, queue)
	}
}
