package simulation

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// pingBytes is the length of a ping or pong.
const pingBytes = 17

// message is what a validator gives its transport. All recipients share it.
type message struct {
	// payload is a dataplane.Message, *catchup.Message, consensus.Message, ping, pong or bundle, or nil for padding.
	payload any
	channel transport.Channel
	isShard bool
	// arrivedFragments is indexed by the recipient, and is nil for a message that fits one packet.
	fragmentCount    uint8
	byteCount        int32
	arrivedFragments []uint8
	queued           transport.OutboundMessage
}

type (
	ping struct{ timestamp time.Duration }
	pong struct{ timestamp, arrival time.Duration }
	// bundle has the frames of a packet with more than one. Its channel is that of the first.
	bundle []*message
)

var paddingMessage = &message{channel: transport.Data}

// peer implements transport.Recipient.
type peer struct {
	queues    transport.PeerQueues
	simulator *simulator
	stake     uint64
	id        protocol.ValidatorID
}

func (p *peer) GetQueues() *transport.PeerQueues { return &p.queues }
func (p *peer) GetStake() uint64                 { return p.stake }
func (p *peer) GetMaxDatagram() int              { return p.simulator.getMaxDatagram() }

// messenger drives the production transport.Scheduler. Handshakes, encryption and path MTU discovery are left out.
type messenger struct {
	// isAwake reports that the rate control has advanced since the sender last woke.
	isAwake   bool
	scheduler *transport.Scheduler
	// peers is indexed by ID.
	peers []peer
	// probes are the rate control's packets, which precede those of scheduler.
	probes []packet
	// sendTime is the earliest time of the next packet.
	sendTime    time.Duration
	isDataStale bool
}

// sortNodesByStake sets the order of a broadcast.
func (s *simulator) sortNodesByStake() {
	for _, n := range slices.SortedStableFunc(slices.Values(s.nodes), func(a, b *node) int { return cmp.Compare(b.Stake, a.Stake) }) {
		s.idsByStake = append(s.idsByStake, n.ID)
	}
}

func (n *node) startTransport() {
	s := n.simulator
	n.scheduler = transport.NewScheduler(n, 0, n.random, slog.New(slog.DiscardHandler), toClock(n.now))
	n.sendTime, n.peers = n.now, make([]peer, len(s.nodes))
	var siblings []transport.Recipient
	weightedPeers := make([]transport.WeightedPeer, 0, len(s.nodes))
	for _, other := range s.nodes {
		n.peers[other.ID] = peer{simulator: s, stake: other.Stake, id: other.ID}
		switch {
		case other == n:
		case n.sharesSite(other):
			siblings = append(siblings, &n.peers[other.ID])
		default:
			weightedPeers = append(weightedPeers, transport.WeightedPeer{ID: other.ID, Weight: float64(other.Stake)})
		}
	}
	n.scheduler.SetSiblings(siblings)
	n.scheduler.SetPeers(weightedPeers)
}

// WakeSender implements transport.Driver. The sender runs in each time slice anyway.
func (n *node) WakeSender() { n.isAwake = false }

// IsActive implements transport.Prober. Consensus never pauses for long.
func (n *node) IsActive(time.Duration) bool { return true }

// GetSession implements transport.Prober.
func (n *node) GetSession(id protocol.ValidatorID) any {
	other := n.simulator.nodes[id]
	if !n.canReach(other) {
		return nil
	}
	return other.process
}

// SendPing implements transport.Prober.
func (n *node) SendPing(id protocol.ValidatorID, timestamp time.Duration, datagramBytes int) {
	byteCount := max(datagramBytes, transport.MaxDatagram-transport.MaxPayload+pingBytes)
	n.probes = append(n.probes, packet{message: &message{payload: ping{timestamp}, channel: transport.Control}, to: id, byteCount: uint16(byteCount)})
}

// SendPadding implements transport.Prober.
func (n *node) SendPadding(id protocol.ValidatorID, datagramBytes int) {
	n.probes = append(n.probes, packet{message: paddingMessage, to: id, byteCount: uint16(datagramBytes)})
}

func (n *node) newMessage(channel transport.Channel, payload any, byteCount int) *message {
	m := &message{payload: payload, channel: channel, byteCount: int32(byteCount)}
	m.queued = transport.OutboundMessage{Data: zeroBytes[:byteCount], Body: m, EnqueuedAt: toClock(n.now)}
	return m
}

// multicastMessage is transport.Transport.Multicast.
func (n *node) multicastMessage(recipients []protocol.ValidatorID, m *message) {
	for _, id := range recipients {
		if n.isRecipient(id, m) {
			n.scheduler.Enqueue(m.channel, &n.peers[id], &m.queued)
			n.scheduler.ExpediteMulticast(m.channel, &n.peers[id], len(recipients))
		}
	}
}

func (n *node) sendMessage(to *node, m *message) {
	n.multicastMessage([]protocol.ValidatorID{to.ID}, m)
}

// isRecipient follows the transport, which sends no Data to a silent minority.
func (n *node) isRecipient(id protocol.ValidatorID, m *message) bool {
	return id != n.ID && (m.channel != transport.Data || !n.hasSilentMinority || n.getSilence(n.simulator.nodes[id]) <= probeTime)
}

func computeMessageBytes(message dataplane.Message) int {
	switch message := message.(type) {
	case *dataplane.ShardMessage:
		return 1 + message.ComputeEncodedBytes()
	case *dataplane.Forward:
		byteCount := 8
		for _, transaction := range message.Transactions {
			byteCount += 4 + transaction.ByteCount
		}
		return byteCount
	}
	var buffer [transport.MaxPayload]byte
	return len(dataplane.AppendMessage(buffer[:0], message))
}

// multicastData also serves a broadcast, which on the Data channel differs only in its order.
func (n *node) multicastData(recipients []protocol.ValidatorID, data dataplane.Message) {
	m := n.newMessage(transport.Data, data, computeMessageBytes(data))
	_, m.isShard = data.(*dataplane.ShardMessage)
	n.multicastMessage(recipients, m)
}

func (n *node) sendData(to *node, data dataplane.Message) {
	n.multicastData([]protocol.ValidatorID{to.ID}, data)
}

func (n *node) broadcastData(data dataplane.Message) { n.multicastData(n.simulator.idsByStake, data) }

// sendPackets sends what the pacer and the send thread's CPU time allow before end.
func (n *node) sendPackets(end time.Duration) {
	cost := n.simulator.scaleCost(sendCost, 1)
	sendPacket := func(p packet) {
		n.scheduler.RecordPacket(int(p.byteCount), toClock(n.sendTime))
		p.from, p.time = n.ID, n.sendTime
		n.transmitPacket(p)
		n.sendTime, n.sender.remaining = n.sendTime+cost, n.sender.remaining+cost
	}
	for n.isAwake = false; n.sendTime < end; {
		if !n.isAwake {
			n.isAwake = true
			n.scheduler.AdvanceRateControl(toClock(n.sendTime))
		}
		if len(n.probes) > 0 {
			sendPacket(n.probes[0])
			n.probes = n.probes[1:]
			continue
		}
		recipient, frames, readyTime := n.scheduler.TakePacket(toClock(n.sendTime))
		switch {
		case recipient != nil:
			sendPacket(n.buildPacket(recipient.(*peer).id, frames))
		case len(n.probes) > 0:
		case readyTime < toClock(end):
			n.sendTime, n.isAwake = max(n.sendTime+time.Microsecond, readyTime-bootTime), false
		default:
			n.sendTime = end
		}
	}
}

func (n *node) buildPacket(to protocol.ValidatorID, frames []transport.OutboundFrame) packet {
	p := packet{to: to, byteCount: transport.EmptyDatagramBytes}
	var messages bundle
	for index := range frames {
		frame := &frames[index]
		p.message, p.byteCount = frame.Message.Body.(*message), p.byteCount+uint16(frame.GetEncodedBytes())
		if frame.FragmentCount > 0 && p.message.arrivedFragments == nil {
			p.message.fragmentCount, p.message.arrivedFragments = frame.FragmentCount, make([]uint8, len(n.simulator.nodes))
		}
		if len(frames) > 1 {
			messages = append(messages, p.message)
		}
	}
	if messages != nil {
		p.message = &message{payload: messages, channel: messages[0].channel}
	}
	return p
}

// readSocket handles as many packets as the receive thread has CPU time for.
func (n *node) readSocket() {
	n.receiveCredit += n.receiver.granted
	if n.readyCount == 0 {
		return
	}
	cost := n.simulator.scaleCost(receiveCost, 1)
	count := min(n.readyCount, max(int(n.receiveCredit/cost), 0))
	n.receiveCredit -= time.Duration(count) * cost
	for _, p := range n.socket[:count] {
		n.isDataStale = transport.IsDataStale(n.isDataStale, n.now-p.time)
		n.receiveMessage(n.simulator.nodes[p.from], p.message, p.time)
	}
	n.socket, n.readyCount = n.socket[:copy(n.socket, n.socket[count:])], n.readyCount-count
}

func (n *node) receiveMessage(from *node, m *message, arrivalTime time.Duration) {
	if m.fragmentCount > 0 {
		m.arrivedFragments[n.ID]++
		if m.arrivedFragments[n.ID] < m.fragmentCount {
			return
		}
	}
	if m.isShard {
		n.receivedShardBytes += int(m.byteCount)
	}
	switch payload := m.payload.(type) {
	case bundle:
		for _, part := range payload {
			n.receiveMessage(from, part, arrivalTime)
		}
	case ping:
		n.sendMessage(from, n.newMessage(transport.Control, pong{payload.timestamp, toClock(arrivalTime)}, pingBytes))
	case pong:
		n.scheduler.RecordPong(from.ID, payload.timestamp, payload.arrival, toClock(n.now))
	case *catchup.Message:
		n.receivedBytes += int(m.byteCount)
		n.handleCatchUpEvent(catchup.MessageReceived{From: from.ID, Message: payload})
	case dataplane.Message:
		n.receivedBytes += int(m.byteCount)
		if !n.isDataStale {
			n.receiveData(from, payload)
		}
	case consensus.Message:
		n.receivedVoteBytes += int(m.byteCount)
		n.queueConsensusMessage(consensus.MessageReceived{From: from.ID, Message: payload, Size: int(m.byteCount)})
	}
}
