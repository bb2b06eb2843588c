// Package transporttest provides an in-memory network for tests. It also works inside a
// testing/synctest bubble, where delays take no real time.
package transporttest

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// Conditions apply to every packet.
type Conditions struct {
	// Delay is the one-way delay. Jitter is the limit of a uniform extra delay, which reorders packets.
	Delay, Jitter time.Duration
	// IsInOrder makes each packet wait for the earlier ones between the same two sockets.
	IsInOrder bool
	// LossRate is a probability from 0 to 1.
	LossRate float64
	// BytesPerSecond caps what each socket receives, behind a 200 ms tail-drop queue; 0 is unlimited.
	BytesPerSecond int
	// SendBytesPerSecond is the same cap on what each socket sends.
	SendBytesPerSecond int
	// QueueTime replaces the 200 ms of both queues, unless it is 0.
	QueueTime time.Duration
	// MaxCPUWait limits the uniform time for which each socket's Read and Write block together, as if their process waited
	// for a core. It then runs for up to as long. Packets still arrive meanwhile.
	MaxCPUWait time.Duration
}

const linkQueueDuration = 200 * time.Millisecond

// Filter reports whether to deliver a packet between two socket indexes. It must not retain data.
type Filter func(from, to int, data []byte) bool

// Network connects sockets that are identified by an index below 65,536.
type Network struct {
	mutex      sync.Mutex
	conditions Conditions
	filter     Filter
	random     *rand.Rand
	sockets    map[netip.AddrPort]*socket
}

// NewNetwork returns a network with no socket.
func NewNetwork(conditions Conditions) *Network {
	return &Network{conditions: conditions, random: rand.New(rand.NewPCG(1, 2)), sockets: make(map[netip.AddrPort]*socket)}
}

// GetAddress returns the address of the socket with index.
func GetAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}), 7300)
}

// SetConditions applies to later packets.
func (n *Network) SetConditions(conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// SetFilter replaces the filter; nil delivers everything. Calls of filter are serialized.
func (n *Network) SetFilter(filter Filter) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.filter = filter
}

// Listen returns a socket at GetAddress(index), which replaces any earlier one.
func (n *Network) Listen(index int) transport.Socket {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	created := &socket{PacketQueue: transport.NewPacketQueue(), network: n, index: index, lastArrivals: make(map[int]time.Time)}
	n.sockets[GetAddress(index)] = created
	return created
}

type socket struct {
	*transport.PacketQueue
	network *Network
	index   int
	// Network.mutex guards the links.
	inbound, outbound link
	lastArrivals      map[int]time.Time // by receiver
	// The process runs from runStart to runEnd.
	runStart, runEnd time.Time
}

// link is a rate limit behind a tail-drop queue.
type link struct{ idleTime time.Time }

// admitPacket returns the time until the packet has passed. A bytesPerSecond of 0 is unlimited.
func (l *link) admitPacket(length, bytesPerSecond int, queueTime time.Duration, now time.Time) (queueDelay time.Duration, isAdmitted bool) {
	if bytesPerSecond == 0 {
		return 0, true
	}
	queueDelay = max(l.idleTime.Sub(now), 0) + time.Duration(length)*time.Second/time.Duration(bytesPerSecond)
	if queueDelay > cmp.Or(queueTime, linkQueueDuration) {
		return 0, false
	}
	l.idleTime = now.Add(queueDelay)
	return queueDelay, true
}

func (s *socket) LocalAddress() netip.AddrPort { return GetAddress(s.index) }

// waitForCore applies Conditions.MaxCPUWait.
func (s *socket) waitForCore() {
	n := s.network
	n.mutex.Lock()
	if maxWait := int64(n.conditions.MaxCPUWait); maxWait > 0 && time.Now().After(s.runEnd) {
		s.runStart = time.Now().Add(time.Duration(n.random.Int64N(maxWait)))
		s.runEnd = s.runStart.Add(time.Duration(n.random.Int64N(maxWait)))
	}
	runStart := s.runStart
	n.mutex.Unlock()
	time.Sleep(time.Until(runStart))
}

func (s *socket) Read(packets []transport.Packet) (int, error) {
	s.waitForCore()
	return s.PacketQueue.Read(packets)
}

func (s *socket) Write(packets []transport.Packet) error {
	s.waitForCore()
	n := s.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now()
	for _, packet := range packets {
		target := n.sockets[packet.Address]
		if target == nil || n.filter != nil && !n.filter(s.index, target.index, packet.Data) || n.random.Float64() < n.conditions.LossRate {
			continue
		}
		delay := n.conditions.Delay + time.Duration(n.random.Int64N(int64(n.conditions.Jitter)+1))
		sendDelay, isSent := s.outbound.admitPacket(len(packet.Data), n.conditions.SendBytesPerSecond, n.conditions.QueueTime, now)
		if !isSent {
			continue
		}
		receiveDelay, isReceived := target.inbound.admitPacket(len(packet.Data), n.conditions.BytesPerSecond, n.conditions.QueueTime, now)
		if !isReceived {
			continue
		}
		if delay += sendDelay + receiveDelay; n.conditions.IsInOrder {
			delay = max(delay, s.lastArrivals[target.index].Sub(now)+1)
			s.lastArrivals[target.index] = now.Add(delay)
		}
		packet.Address, packet.ArrivalTime = s.LocalAddress(), now.Add(delay)
		if delay == 0 {
			target.Push(packet)
			continue
		}
		packet.Data = bytes.Clone(packet.Data)
		time.AfterFunc(delay, func() { target.Push(packet) })
	}
	return nil
}
