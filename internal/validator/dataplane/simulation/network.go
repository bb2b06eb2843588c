package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const (
	regionCount = 5
	// reducedDatagram fits the least path MTU, with IPv6 and UDP headers.
	reducedDatagram = transport.MinPathMTU - 48
)

// A packet passes its sender's uplink, the uplink of the sender's subnet, the wide-area path, the downlink of the
// recipient's subnet, and the recipient's downlink.

// subnet is the validators of a firm or a host, with the link that they share. That link may be unlimited.
type subnet struct {
	index            int
	nodes            []*node
	uplink, downlink link
	// hasLAN means that packets between its members bypass the shared link.
	hasLAN    bool
	inTransit timingWheel
	// merged has the packets for the uplink in this step.
	merged []packet
	sorter packetSorter
	// routed has this step's packets for the subnets of each thread.
	routed [][]packet
}

// endpoint is a validator's network interface.
type endpoint struct {
	region           int
	subnet           *subnet
	uplink, downlink link
	// outbox has the packets that have passed uplink, in time order.
	outbox    []packet
	inTransit timingWheel
	// lastArrivalTimes is indexed by the recipient, and is nil unless Network.IsInOrder.
	lastArrivalTimes []time.Duration
	// socket is in arrival order. Its first readyCount packets have passed the links.
	socket     []packet
	readyCount int

	sentBytes, receivedBytes, receivedShardBytes, receivedVoteBytes int
	droppedPacketCount, droppedVoteCount                            int
}

func (s *simulator) createNetwork() {
	network := &s.Network
	if network.FirmMegabits > 0 && network.HostMegabits > 0 {
		panic("simulation: Network has both FirmMegabits and HostMegabits, expected at most one")
	}
	for a := range regionCount {
		for b := range a + 1 {
			s.delays[a][b] = max(s.delays[a][b], s.Step)
			s.delays[b][a] = s.delays[a][b]
		}
	}
	if network.FirmMegabits > 0 {
		for _, f := range s.firms {
			s.addSubnet(f.nodes, network.FirmMegabits, true)
		}
	} else {
		for _, h := range s.hosts {
			s.addSubnet(h.nodes, network.HostMegabits, false)
		}
	}
}

func (s *simulator) addSubnet(nodes []*node, megabits float64, hasLAN bool) {
	network := &s.Network
	shared, own := newLink(megabits, cmp.Or(network.SharedQueueTime, network.QueueTime)), newLink(network.ValidatorMegabits, network.QueueTime)
	added := &subnet{
		index: len(s.subnets), nodes: nodes, uplink: shared, downlink: shared, hasLAN: hasLAN,
		inTransit: s.newTimingWheel(), routed: make([][]packet, s.ThreadCount),
	}
	s.subnets = append(s.subnets, added)
	for _, n := range nodes {
		n.subnet, n.uplink, n.downlink, n.inTransit = added, own, own, s.newTimingWheel()
		if network.IsInOrder {
			n.lastArrivalTimes = slices.Repeat([]time.Duration{s.now}, len(s.nodes))
		}
	}
}

// usesSharedLink reports whether the packets between a member of b and other pass the link of b.
func (b *subnet) usesSharedLink(other *node) bool {
	return b.uplink.isLimited() && (!b.hasLAN || other.subnet != b)
}

func (n *node) recordDrop(p *packet) {
	n.droppedPacketCount++
	if p.message.channel == transport.Consensus {
		n.droppedVoteCount++
	}
}

// transmitPacket passes p to the validator's own uplink.
func (n *node) transmitPacket(p packet) {
	n.sentBytes += int(p.byteCount)
	if n.uplink.passPacket(&p) {
		n.outbox = append(n.outbox, p)
	} else {
		n.recordDrop(&p)
	}
}

// routePackets runs after the hosts, and changes only b and its members.
func (s *simulator) routePackets(b *subnet) {
	for index := range b.routed {
		b.routed[index] = b.routed[index][:0]
	}
	b.merged = b.merged[:0]
	// The first member changes with each step, because the last ones suffer the tail drops among simultaneous packets.
	for offset := range b.nodes {
		n, count := b.nodes[(s.stepIndex+offset)%len(b.nodes)], 0
		for _, p := range n.outbox {
			if !b.usesSharedLink(s.nodes[p.to]) {
				s.routePacket(n, p)
			} else if p.time < s.now+s.Step {
				b.merged = append(b.merged, p)
			} else {
				break
			}
			count++
		}
		n.outbox = n.outbox[:copy(n.outbox, n.outbox[count:])]
	}
	for _, p := range b.sorter.sortPackets(b.merged, s.now, s.Step) {
		if from := s.nodes[p.from]; b.uplink.passPacket(&p) {
			s.routePacket(from, p)
		} else {
			from.recordDrop(&p)
		}
	}
}

// canHear reports whether no partition drops what sender sends to n.
func (n *node) canHear(sender *node) bool {
	return n.isPartitioned == sender.isPartitioned && (n.isOutboundIsolated || !sender.isOutboundIsolated)
}

func (n *node) sharesSite(other *node) bool { return n.simulator.HasSites && n.firm == other.firm }

func (n *node) getDelay(other *node) time.Duration {
	if n.sharesSite(other) {
		return n.simulator.Step
	}
	return n.simulator.delays[n.region][other.region]
}

func (s *simulator) getLossRate() float64 {
	if s.now < s.Network.PathChangeTime {
		return s.Network.LossRate
	}
	return s.Network.LossRate + s.Network.AddedLossRate
}

func (s *simulator) getMaxDatagram() int {
	if s.Network.ReducesMTU && s.now >= s.Network.PathChangeTime {
		return reducedDatagram
	}
	return transport.MaxDatagram
}

// routePacket applies the wide-area path.
func (s *simulator) routePacket(from *node, p packet) {
	to := s.nodes[p.to]
	if !to.canHear(from) {
		return
	}
	p.time += to.getDelay(from)
	if !to.sharesSite(from) {
		// The two halves of one draw decide the loss and the jitter.
		draw := from.randomSource.Uint64()
		if float64(uint32(draw)) < (s.getLossRate()+to.host.lossRate)*(1<<32) {
			return
		}
		p.time += time.Duration((draw >> 32) * uint64(s.Network.Jitter) >> 32)
	}
	if from.lastArrivalTimes != nil {
		p.time = max(p.time, from.lastArrivalTimes[p.to])
		from.lastArrivalTimes[p.to] = p.time
	}
	if s.ThreadCount == 1 {
		s.insertArrival(from, to, p)
		return
	}
	routed := &from.subnet.routed[to.subnet.index%s.ThreadCount]
	*routed = append(*routed, p)
}

func (s *simulator) insertArrival(from, to *node, p packet) {
	if to.subnet.usesSharedLink(from) {
		s.insertPacket(to.subnet.inTransit, p)
	} else {
		s.insertPacket(to.inTransit, p)
	}
}

// distributePackets runs after routePackets, for the subnets of one thread. It passes the next step's packets through
// their downlinks.
func (s *simulator) distributePackets(threadIndex int) {
	for _, b := range s.subnets {
		for _, p := range b.routed[threadIndex] {
			s.insertArrival(s.nodes[p.from], s.nodes[p.to], p)
		}
	}
	for index := threadIndex; index < len(s.subnets); index += s.ThreadCount {
		b := s.subnets[index]
		for _, p := range s.takePackets(b.inTransit, 1, &b.sorter) {
			if to := s.nodes[p.to]; b.downlink.passPacket(&p) {
				s.insertPacket(to.inTransit, p)
			} else {
				to.recordDrop(&p)
			}
		}
	}
}

// socketPacketCount packets fit the receive buffer.
const socketPacketCount = 3640

// receivePackets passes this step's packets through the validator's own downlink.
func (n *node) receivePackets() {
	n.countReadyPackets(n.simulator.now)
	for _, p := range n.simulator.takePackets(n.inTransit, 0, &n.host.sorter) {
		switch {
		case n.process == nil:
		case n.downlink.passPacket(&p) && n.readyCount < socketPacketCount:
			n.socket = append(n.socket, p)
		default:
			n.recordDrop(&p)
		}
	}
}

func (n *node) countReadyPackets(end time.Duration) {
	for n.readyCount < len(n.socket) && n.socket[n.readyCount].time < end {
		n.readyCount++
	}
}
