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
	messageCostBytes   = 128
	maxFinishedPackets = 4096
	// Above longBroadcastPeers ready peers, a turn on the Data channel is over 8 ms away at 200 Mbit/s.
	longBroadcastPeers = 128
)

// maxQueueAges are how long a message may wait for a session or for the pacer. Bulk data that waited
// longer has been requested again.
var maxQueueAges = [queueCount]time.Duration{
	Consensus: 2 * time.Second, Data: 500 * time.Millisecond, Fetch: time.Second, controlChannel: 2 * time.Second,
}

// isQueueFull reports whether queue must refuse a message. Above the limit of a channel, only empty queues
// accept one. For Data, that limit is a second of sending, and at least the limit of Consensus.
func (t *Transport) isQueueFull(channel Channel, queue *sendQueue) bool {
	limit := [queueCount]int{Consensus: 32 << 20, Data: min(max(t.pacer.bytesPerSecond, 32<<20), 512<<20), Fetch: 8 << 20, controlChannel: 1 << 20}[channel]
	if int(queue.queuedBytes) > max(limit/max(len(t.ring), 1), minPeerQueueBytes) {
		return true
	}
	return queue.isReady && queue.queuedBytes > 0 && t.readyBytes[channel] > limit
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

// outboundMessage is shared by the queues of all its recipients.
type outboundMessage struct {
	data       []byte
	enqueuedAt instant
	messageID  uint32
	// referenceCount counts the queues, and the call that is filling them.
	referenceCount int32
}

// packetMessages recycles the messages of about one packet, which are almost all of the traffic.
var packetMessages = sync.Pool{New: func() any { return &outboundMessage{data: make([]byte, 0, MaxPayload)} }}

func isPacketSized(data []byte) bool { return len(data) > MaxPayload/2 && len(data) <= MaxPayload }

// releaseReference ignores nil.
func (m *outboundMessage) releaseReference() {
	if m == nil {
		return
	}
	if m.referenceCount--; m.referenceCount == 0 && isPacketSized(m.data) {
		packetMessages.Put(m)
	}
}

func (m *outboundMessage) getCost() int32 { return int32(len(m.data) + messageCostBytes) }

// sendQueue holds one channel's messages for one peer.
type sendQueue struct {
	fifo[*outboundMessage]
	queuedBytes int32
	// nextFragment is the index of the first message's next fragment.
	nextFragment uint8
	// isReady means that the peer is in outbound.readyPeers and queuedBytes in outbound.readyBytes.
	isReady bool
	// isDirect means that the peer is in outbound.directPeers.
	isDirect bool
}

// outbound is guarded by Transport.mutex.
type outbound struct {
	// readyPeers are served in round-robin order, so that a long queue delays only its own peer.
	readyPeers    [queueCount]fifo[*peer]
	readyBytes    [queueCount]int
	packets       fifo[Packet]
	pacer         Pacer
	rate          rateControl
	nextMessageID uint32
	sendNonce     nonce
	// directPeers got a Data message of their own during a long broadcast. They stay in readyPeers, and
	// also get every other Data packet, so that forwards and shard assignments do not wait for a relayed shard.
	directPeers  fifo[*peer]
	isDirectTurn bool
	// turnPackets counts the packets of the first of each channel's readyPeers in its current turn.
	turnPackets [queueCount]int
	// dataLeadBytes is what Data has sent more than Fetch, within one datagram either way.
	dataLeadBytes int
}

// newMessage returns a copy with one reference, or nil if data exceeds MaxMessage.
func (t *Transport) newMessage(data []byte) *outboundMessage {
	if len(data) > MaxMessage {
		t.logger.Error("message exceeds transport.MaxMessage", "length", len(data), "limit", MaxMessage)
		return nil
	}
	t.nextMessageID++
	t.survey.lastMessageAt = t.readClock()
	var message *outboundMessage
	if isPacketSized(data) {
		message = packetMessages.Get().(*outboundMessage)
	} else {
		message = new(outboundMessage)
	}
	*message = outboundMessage{data: append(message.data[:0], data...), enqueuedAt: t.survey.lastMessageAt, messageID: t.nextMessageID, referenceCount: 1}
	return message
}

// enqueuePacket queues a finished handshake or ping, ahead of every channel.
func (t *Transport) enqueuePacket(packet Packet) {
	if t.packets.getLength() < maxFinishedPackets {
		t.packets.pushItem(packet)
		signalWake(t.wakeSender)
	}
}

func (t *Transport) enqueueMessage(channel Channel, p *peer, message *outboundMessage) {
	if !p.mayUseChannel(channel) {
		return
	}
	queue := &p.queues[channel]
	if message == nil || t.isQueueFull(channel, queue) {
		t.channelStats[channel].QueueDrops++
		return
	}
	if channel == Data && !t.admitData(p, message.enqueuedAt) {
		return
	}
	message.referenceCount++
	queue.pushItem(message)
	queue.queuedBytes += message.getCost()
	if queue.isReady {
		t.readyBytes[channel] += int(message.getCost())
	}
	if p.current != nil {
		t.markQueueReady(channel, p)
		return
	}
	for queue.queuedBytes > maxWaitingBytes && queue.getLength() > 1 {
		t.removeFirstMessage(channel, queue)
		t.channelStats[channel].QueueDrops++
	}
	t.expediteHandshake(p)
}

func (t *Transport) markQueueReady(channel Channel, p *peer) {
	queue := &p.queues[channel]
	if queue.isReady || queue.getLength() == 0 {
		return
	}
	queue.isReady = true
	t.readyBytes[channel] += int(queue.queuedBytes)
	t.readyPeers[channel].pushItem(p)
	if t.readyPeers[channel].getLength() == 1 {
		signalWake(t.wakeSender)
	}
}

// expediteData adds p to directPeers if its Data queue would otherwise wait for a long broadcast.
func (t *Transport) expediteData(p *peer) {
	queue := &p.queues[Data]
	if !queue.isDirect && queue.getLength() > 0 && p.current != nil && t.readyPeers[Data].getLength() > longBroadcastPeers {
		queue.isDirect = true
		t.directPeers.pushItem(p)
	}
}

func (t *Transport) removeFirstMessage(channel Channel, queue *sendQueue) {
	const maxIdleCapacity = 4 * bulkTurnPackets
	message := queue.popItem()
	cost := message.getCost()
	message.releaseReference()
	queue.queuedBytes -= cost
	queue.nextFragment = 0
	if queue.isReady {
		t.readyBytes[channel] -= int(cost)
	}
	if queue.getLength() == 0 && cap(queue.items) > maxIdleCapacity {
		queue.items = nil
	}
}

func (t *Transport) dropExpiredMessages(channel Channel, queue *sendQueue, now instant) {
	for queue.getLength() > 0 && queue.nextFragment == 0 && now-queue.peekItem().enqueuedAt > maxQueueAges[channel] {
		t.removeFirstMessage(channel, queue)
		t.channelStats[channel].QueueDrops++
	}
}

func (p *peer) hasQueuedMessages() bool {
	for channel := range p.queues {
		if p.queues[channel].getLength() > 0 {
			return true
		}
	}
	return false
}
