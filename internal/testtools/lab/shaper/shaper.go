// Package shaper adds delay, jitter, loss, bandwidth caps and partitions to a validator's UDP socket.
// The receiver holds each packet, so packets in flight outlive their sender. See journal/decisions/lab-shaper.md.
package shaper

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const (
	// maxSleep bounds the time for which Wait ignores Close.
	maxSleep = 20 * time.Millisecond
	// jitterLookaheadDivisor lets at most the fastest twentieth of packets be late, by at most a twentieth
	// of the jitter. No packet is ever early.
	jitterLookaheadDivisor = 20
	// sendAhead is how early a packet may leave the egress queue, which spares short bursts a timer.
	sendAhead = time.Millisecond
)

// Config describes one validator's links.
type Config struct {
	Index        int
	IsSecondTwin bool
	// BasePort is the peer port of validator 0. Validator i has BasePort+i, and its second twin has
	// BasePort+len(Delays)+i, so a port identifies a process.
	BasePort     int
	Delays       []time.Duration // one-way, by peer
	Firms, Sites []int           // by peer
	Network      scenario.Network
	Seed         [32]byte
}

// Shaper is a transport.Socket once Wrap has been called.
type Shaper struct {
	transport.Socket
	config   Config
	counters *counters.Set
	// ingressHops and egressHops are in the order in which a packet passes them.
	ingressHops, egressHops []sharedHop
	conditions              atomic.Pointer[conditions]
	origin                  time.Time
	// lookahead is the longest wait during which the socket is not watched.
	lookahead time.Duration

	// The reading goroutine owns these.
	random         *rand.Rand
	readBatch      []transport.Packet
	inFlight       packetHeap // until the end of the link's delay
	ingressQueue   packetHeap // until the bandwidth cap has passed them
	ingressCap     bandwidthCap
	receiveBuffers bufferPool
	lastDueTimes   []time.Duration // by peer
	// deliveredBuffers are those of the latest Read's packets.
	deliveredBuffers [][]byte

	sendMutex   sync.Mutex
	writeBatch  []transport.Packet
	egressQueue packetHeap
	egressCap   bandwidthCap
	sendBuffers bufferPool
	egressTimer *time.Timer
}

// New returns a Shaper with no rules.
func New(config Config, set *counters.Set, siteLink, firmLink *SharedLink) *Shaper {
	s := &Shaper{
		config: config, counters: set, origin: time.Now(), lookahead: maxSleep,
		ingressCap: bandwidthCap{maxQueueDelay: config.Network.GetQueueDelay()}, egressCap: bandwidthCap{maxQueueDelay: config.Network.GetQueueDelay()},
		random: rand.New(rand.NewChaCha8(config.Seed)), readBatch: make([]transport.Packet, transport.ReadBatchPackets),
		lastDueTimes: make([]time.Duration, len(config.Delays)),
	}
	for peer := range config.Delays {
		link := config.buildLink(peer)
		s.lookahead = min(s.lookahead, link.delay+link.jitter/jitterLookaheadDivisor)
	}
	s.addSharedLink(siteLink, config.Network.SiteBandwidthMbit, config.Sites, counters.SiteLinkDroppedPackets)
	s.addSharedLink(firmLink, config.Network.FirmBandwidthMbit, config.Firms, counters.FirmLinkDroppedPackets)
	s.egressTimer = time.AfterFunc(time.Hour, s.drainEgressQueue)
	s.egressTimer.Stop()
	s.SetRules(nil)
	return s
}

// Wrap puts the Shaper in front of socket.
func (s *Shaper) Wrap(socket transport.Socket) transport.Socket {
	s.Socket = socket
	return s
}

// Read implements transport.Socket.
func (s *Shaper) Read(packets []transport.Packet) (int, error) {
	for _, buffer := range s.deliveredBuffers {
		s.receiveBuffers.put(buffer)
	}
	s.deliveredBuffers = s.deliveredBuffers[:0]
	current := s.conditions.Load()
	now, err := s.drainSocket(current)
	if err != nil {
		return 0, err
	}
	count, byteCount, siteByteCount := 0, 0, 0
	deliverPacket := func(packet *heldPacket) {
		packets[count] = transport.Packet{Address: packet.address, Data: packet.data, ArrivalTime: s.origin.Add(packet.dueTime)}
		count, byteCount = count+1, byteCount+len(packet.data)
		if peer := int(packet.address.Port()) - s.config.BasePort; s.config.Sites[peer] != s.config.Sites[s.config.Index] {
			siteByteCount += len(packet.data)
		}
		if !packet.isBorrowed {
			s.deliveredBuffers = append(s.deliveredBuffers, packet.data)
		}
	}
	for count < len(packets) && s.ingressQueue.hasDuePacket(now) {
		deliverPacket(new(s.ingressQueue.pop()))
	}
	for s.inFlight.hasDuePacket(now) {
		packet, isAdmitted := s.inFlight.pop(), false
		if packet.remainingHops != 0 {
			s.passNextHop(s.ingressHops, now, packet, &s.inFlight, &s.receiveBuffers)
			continue
		}
		if len(s.ingressQueue) < maxHeldPackets {
			packet.dueTime, isAdmitted = s.ingressCap.admit(packet.dueTime, len(packet.data), current.byteTime)
		}
		switch {
		case !isAdmitted:
			s.counters.Add(counters.QueueDroppedPackets, 1)
			if !packet.isBorrowed {
				s.receiveBuffers.put(packet.data)
			}
		case len(s.ingressQueue) == 0 && packet.dueTime <= now && count < len(packets):
			deliverPacket(&packet)
		default:
			packet.copyBorrowedData(&s.receiveBuffers)
			s.ingressQueue.push(packet)
		}
	}
	s.counters.Add(counters.ReceivedPackets, count)
	s.counters.Add(counters.ReceivedBytes, byteCount)
	s.counters.Add(counters.SiteReceivedBytes, siteByteCount)
	return count, nil
}

// drainSocket moves the socket's packets to inFlight, and returns the time. Only those that are due then can be borrowed.
func (s *Shaper) drainSocket(current *conditions) (time.Duration, error) {
	for {
		count, err := s.Socket.Read(s.readBatch)
		if err != nil {
			return 0, err
		}
		// A flood must not keep Read from returning.
		now, isLast := time.Since(s.origin), count < len(s.readBatch) || len(s.inFlight) >= maxHeldPackets
		for index := range count {
			if packet, isKept := s.delayPacket(current, &s.readBatch[index]); isKept {
				if !isLast || packet.dueTime > now || packet.remainingHops != 0 {
					packet.copyBorrowedData(&s.receiveBuffers)
				}
				s.inFlight.push(packet)
			}
		}
		if isLast {
			return now, nil
		}
	}
}

// delayPacket applies the link of packet, which may drop it.
func (s *Shaper) delayPacket(current *conditions, packet *transport.Packet) (_ heldPacket, isKept bool) {
	peer := int(packet.Address.Port()) - s.config.BasePort
	isFromSecondTwin := peer >= len(current.links)
	if isFromSecondTwin {
		peer -= len(current.links)
	}
	if peer < 0 || peer >= len(current.links) {
		return heldPacket{}, false
	}
	link := &current.links[peer]
	switch {
	case link.dropsReceived || isFromSecondTwin != link.reachesSecondTwin:
		s.counters.Add(counters.PartitionedPackets, 1)
		return heldPacket{}, false
	case link.maxPacketBytes > 0 && len(packet.Data) > link.maxPacketBytes:
		s.counters.Add(counters.OversizedPackets, 1)
		return heldPacket{}, false
	case link.lossRate > 0 && s.random.Float64() < link.lossRate:
		s.counters.Add(counters.LostPackets, 1)
		return heldPacket{}, false
	case len(s.inFlight) >= maxHeldPackets:
		s.counters.Add(counters.QueueDroppedPackets, 1)
		return heldPacket{}, false
	case isFromSecondTwin:
		s.counters.Add(counters.SecondTwinPackets, 1)
	case link.isDegraded:
		s.counters.Add(counters.DegradedPackets, 1)
	}
	dueTime := packet.ArrivalTime.Sub(s.origin) + link.delay + time.Duration(s.random.Int64N(int64(link.jitter)+1))
	if !s.config.Network.Reorder {
		dueTime = max(dueTime, s.lastDueTimes[peer]+1)
		s.lastDueTimes[peer] = dueTime
	}
	source := netip.AddrPortFrom(packet.Address.Addr(), uint16(s.config.BasePort+peer))
	return heldPacket{dueTime: dueTime, address: source, data: packet.Data, isBorrowed: true, remainingHops: s.selectHops(s.ingressHops, peer)}, true
}

// Wait implements transport.Socket.
func (s *Shaper) Wait(deadline time.Time) error {
	for _, queue := range []packetHeap{s.inFlight, s.ingressQueue} {
		if len(queue) > 0 && (deadline.IsZero() || queue[0].dueTime < deadline.Sub(s.origin)) {
			deadline = s.origin.Add(queue[0].dueTime)
		}
	}
	// A packet that arrives from now on is almost never due within lookahead, so none wakes the process.
	if remaining := time.Until(deadline); !deadline.IsZero() && remaining <= s.lookahead {
		return s.Sleep(remaining)
	}
	return s.Socket.Wait(deadline)
}

// Write implements transport.Socket.
func (s *Shaper) Write(packets []transport.Packet) error {
	current := s.conditions.Load()
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	now, byteCount := time.Since(s.origin), 0
	s.writeBatch = s.writeBatch[:0]
	for _, packet := range packets {
		byteCount += len(packet.Data)
		peer := int(packet.Address.Port()) - s.config.BasePort
		if peer < 0 || peer >= len(current.links) {
			continue
		}
		dueTime, isAdmitted := s.egressCap.admit(now, len(packet.Data), current.byteTime)
		if current.links[peer].reachesSecondTwin {
			packet.Address = netip.AddrPortFrom(packet.Address.Addr(), packet.Address.Port()+uint16(len(current.links)))
		}
		hops := s.selectHops(s.egressHops, peer)
		switch {
		case !isAdmitted || len(s.egressQueue) >= maxHeldPackets:
			s.counters.Add(counters.QueueDroppedPackets, 1)
		case current.links[peer].dropsSent:
			s.counters.Add(counters.PartitionedPackets, 1)
		case len(s.egressQueue) == 0 && dueTime <= now+sendAhead && hops == 0:
			s.writeBatch = append(s.writeBatch, packet)
		default:
			s.egressQueue.push(heldPacket{dueTime: dueTime, address: packet.Address, data: append(s.sendBuffers.get(), packet.Data...), remainingHops: hops})
		}
	}
	s.counters.Add(counters.SentPackets, len(packets))
	s.counters.Add(counters.SentBytes, byteCount)
	return s.flushWriteBatch(now)
}

func (s *Shaper) drainEgressQueue() {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.writeBatch = s.writeBatch[:0]
	// A refused packet is a lost packet, and the sender's next Write reports a closed socket.
	_ = s.flushWriteBatch(time.Since(s.origin))
}

// flushWriteBatch writes writeBatch and the queued packets that are due. It requires sendMutex.
func (s *Shaper) flushWriteBatch(now time.Duration) error {
	unqueuedCount := len(s.writeBatch)
	for s.egressQueue.hasDuePacket(now + sendAhead) {
		if packet := s.egressQueue.pop(); packet.remainingHops != 0 {
			s.passNextHop(s.egressHops, now, packet, &s.egressQueue, &s.sendBuffers)
		} else {
			s.writeBatch = append(s.writeBatch, transport.Packet{Address: packet.address, Data: packet.data})
		}
	}
	var err error
	if len(s.writeBatch) > 0 {
		err = s.Socket.Write(s.writeBatch)
	}
	for _, packet := range s.writeBatch[unqueuedCount:] {
		s.sendBuffers.put(packet.Data)
	}
	clear(s.writeBatch)
	if len(s.egressQueue) > 0 {
		s.egressTimer.Reset(s.egressQueue[0].dueTime - time.Since(s.origin))
	}
	return err
}
