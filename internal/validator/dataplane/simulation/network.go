package simulation

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	regionCount         = 5
	linkQueueTime       = 200 * time.Millisecond
	packetOverheadBytes = 53
	// socketPacketCount packets fit the receive buffer, and a message expires after sendQueueTime in the transport.
	socketPacketCount = 3640
	sendQueueTime     = 500 * time.Millisecond
	maxTransitTime    = 2 * time.Second
)

// link is one direction of a capacity with a tail-drop queue. The zero value is unlimited.
type link struct {
	nanosecondsPerByte float64
	idleTime           time.Duration
}

func newLink(megabits float64) link {
	if megabits == 0 {
		return link{}
	}
	return link{nanosecondsPerByte: 8e3 / megabits}
}

// admitPackets queues count packets at now. It returns how many fit, and when the last of those leaves.
func (l *link) admitPackets(now time.Duration, byteCount, count int) (admittedCount int, departure time.Duration) {
	if l.nanosecondsPerByte == 0 || count == 0 {
		return count, now
	}
	start, packetTime := max(l.idleTime, now), time.Duration(float64(byteCount+packetOverheadBytes)*l.nanosecondsPerByte)
	if room := now + linkQueueTime - start; room < time.Duration(count)*packetTime {
		count = int(max(room, 0) / packetTime)
	}
	l.idleTime = start + time.Duration(count)*packetTime
	return count, l.idleTime
}

// packet is one message to one recipient or to all. Exactly one of data and fetch is set.
type packet struct {
	from      *node
	byteCount int
	data      dataplane.Message
	fetch     *catchup.Message
	isShard   bool

	// to is nil for a broadcast, which goes to the validators in index order from firstIndex. The first
	// admittedCount copies leave between sendTime and departure, and the others are dropped.
	to                        *node
	excluded                  []protocol.ValidatorID
	firstIndex, admittedCount int
	sendTime, departure       time.Duration
}

type receivedPacket struct {
	*packet
	readyTime time.Duration
}

// endpoint is a validator's network interface.
type endpoint struct {
	region           int
	uplink, downlink link
	// outbox has this step's packets, and inbox the previous step's unicasts.
	outbox, inbox []*packet
	// inTransit is indexed by the arrival step, modulo its length. lastArrivalSteps is indexed by the sender.
	inTransit        [][]*packet
	lastArrivalSteps []int32
	// socket is in arrival order. Its first readyCount packets have passed the links.
	socket     []receivedPacket
	readyCount int

	receivedBytes, receivedShardBytes, droppedPacketCount int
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

// sendData broadcasts if to is nil.
func (n *node) sendData(to *node, message dataplane.Message, excluded []protocol.ValidatorID) {
	_, isShard := message.(*dataplane.ShardMessage)
	n.sendPacket(&packet{to: to, data: message, isShard: isShard, byteCount: computeMessageBytes(message), excluded: slices.Clone(excluded)})
}

func (n *node) sendPacket(p *packet) {
	s, count, remoteCount := n.simulator, 1, 1
	if p.to == nil {
		count, remoteCount, p.firstIndex = len(s.nodes)-1-len(p.excluded), len(s.nodes)-len(n.firm.nodes), n.random.IntN(len(s.nodes))
	} else if p.to.firm == n.firm {
		remoteCount = 0
	}
	if n.sender.remaining > sendQueueTime || count <= 0 {
		n.droppedPacketCount += count
		return
	}
	p.from, p.sendTime = n, n.now+n.sender.remaining
	n.sender.remaining += s.scaleCost(sendCost, count)
	admittedCount, departure := n.uplink.admitPackets(n.now, p.byteCount, count)
	admittedCount, hostDeparture := n.host.uplink.admitPackets(n.now, p.byteCount, admittedCount)
	remoteCount = min(remoteCount, admittedCount)
	admittedRemoteCount, firmDeparture := n.firm.uplink.admitPackets(n.now, p.byteCount, remoteCount)
	admittedCount -= remoteCount - admittedRemoteCount
	n.droppedPacketCount += count - admittedCount
	p.departure, p.admittedCount = max(departure, hostDeparture, firmDeparture, n.now+n.sender.remaining), admittedCount*len(s.nodes)/count
	p.sendTime = max(p.sendTime, p.departure-time.Duration(float64(admittedCount*p.byteCount)*n.uplink.nanosecondsPerByte))
	if admittedCount > 0 {
		n.outbox = append(n.outbox, p)
	}
}

// collectPackets runs between two steps.
func (s *simulator) collectPackets() {
	s.broadcasts = s.broadcasts[:0]
	for _, n := range s.nodes {
		for _, p := range n.outbox {
			if p.to == nil {
				s.broadcasts = append(s.broadcasts, p)
			} else {
				p.to.inbox = append(p.to.inbox, p)
			}
		}
		n.outbox = n.outbox[:0]
	}
}

// canHear reports whether no partition drops what sender sends to n.
func (n *node) canHear(sender *node) bool {
	return n.isPartitioned == sender.isPartitioned && (n.isUnheard || !sender.isUnheard)
}

func (n *node) getDelay(other *node) time.Duration { return n.simulator.delays[n.region][other.region] }

func (n *node) routePacket(p *packet, departure time.Duration) {
	s := n.simulator
	// The two halves of one draw decide the loss and the jitter.
	draw := n.randomSource.Uint64()
	if !n.canHear(p.from) || float64(uint32(draw)) < s.Network.LossRate*(1<<32) {
		return
	}
	arrival := departure + n.getDelay(p.from) + time.Duration((draw>>32)*uint64(s.Network.Jitter)>>32)
	step := min(max(int((arrival+s.Step/2)/s.Step), s.stepIndex), s.stepIndex+len(n.inTransit)-1)
	if s.Network.IsInOrder {
		step = max(step, int(n.lastArrivalSteps[p.from.ID]))
		n.lastArrivalSteps[p.from.ID] = int32(step)
	}
	bucket := &n.inTransit[step&(len(n.inTransit)-1)]
	*bucket = append(*bucket, p)
}

// receivePackets routes the previous step's packets, and queues those that arrive in this step.
func (n *node) receivePackets() {
	s := n.simulator
	for _, p := range s.broadcasts {
		offset := int(n.ID) - p.firstIndex
		if offset < 0 {
			offset += len(s.nodes)
		}
		if _, isExcluded := slices.BinarySearch(p.excluded, n.ID); !isExcluded && p.from != n && offset < p.admittedCount {
			n.routePacket(p, p.sendTime+(p.departure-p.sendTime)*time.Duration(offset)/time.Duration(p.admittedCount))
		}
	}
	for _, p := range n.inbox {
		n.routePacket(p, p.departure)
	}
	bucket := &n.inTransit[s.stepIndex&(len(n.inTransit)-1)]
	for _, p := range *bucket {
		n.admitPacket(p)
	}
	clear(*bucket)
	n.inbox, *bucket = n.inbox[:0], (*bucket)[:0]
	for n.readyCount < len(n.socket) && n.socket[n.readyCount].readyTime < s.now+s.Step {
		n.readyCount++
	}
}

func (n *node) admitPacket(p *packet) {
	now, count := n.simulator.now, 1
	var firmDeparture time.Duration
	if p.from.firm != n.firm {
		count, firmDeparture = n.firm.downlink.admitPackets(now, p.byteCount, count)
	}
	count, hostDeparture := n.host.downlink.admitPackets(now, p.byteCount, count)
	count, departure := n.downlink.admitPackets(now, p.byteCount, count)
	if count == 0 || n.readyCount >= socketPacketCount || n.process == nil {
		n.droppedPacketCount++
		return
	}
	n.receivedBytes += p.byteCount
	if p.isShard {
		n.receivedShardBytes += p.byteCount
	}
	n.socket = append(n.socket, receivedPacket{p, max(firmDeparture, hostDeparture, departure)})
}

// readSocket handles as many packets as the receive thread has CPU time for.
func (n *node) readSocket() {
	cost := n.simulator.scaleCost(receiveCost, 1)
	n.receiveCredit += n.receiver.granted
	count := min(n.readyCount, max(int(n.receiveCredit/cost), 0))
	n.receiveCredit -= time.Duration(count) * cost
	for _, p := range n.socket[:count] {
		if p.fetch != nil {
			n.handleCatchUpEvent(catchup.MessageReceived{From: p.from.ID, Message: p.fetch})
		} else {
			n.receiveData(p.from, p.data)
		}
	}
	n.socket, n.readyCount = slices.Delete(n.socket, 0, count), n.readyCount-count
}
