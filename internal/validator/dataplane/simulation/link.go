package simulation

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// defaultQueueTime is that of the lab's links.
	defaultQueueTime = 200 * time.Millisecond
	// ipHeaderBytes counts IPv4 and UDP headers.
	ipHeaderBytes = 28
)

// packet is one datagram.
type packet struct {
	message *message
	// time is when it reaches its next link, or the socket.
	time     time.Duration
	from, to protocol.ValidatorID
	// byteCount is the UDP payload.
	byteCount uint16
}

// link is one direction of a capacity with a tail-drop queue. The zero value is unlimited.
type link struct {
	nanosecondsPerByte  float64
	queueTime, idleTime time.Duration
}

func newLink(megabits float64, queueTime time.Duration) link {
	if megabits == 0 {
		return link{}
	}
	return link{nanosecondsPerByte: 8e3 / megabits, queueTime: cmp.Or(queueTime, defaultQueueTime), idleTime: -bootTime}
}

func (l *link) isLimited() bool { return l.nanosecondsPerByte > 0 }

// passPacket advances p.time to the packet's departure, or reports false if the queue is full. Packets must come in time order.
func (l *link) passPacket(p *packet) bool {
	if !l.isLimited() {
		return true
	}
	if l.idleTime-p.time > l.queueTime {
		return false
	}
	l.idleTime = max(l.idleTime, p.time) + time.Duration(float64(p.byteCount+ipHeaderBytes)*l.nanosecondsPerByte)
	p.time = l.idleTime
	return true
}

// timingWheel holds the packets in transit to one link. It is indexed by the arrival step, modulo its length.
type timingWheel [][]packet

func (s *simulator) newTimingWheel() timingWheel {
	network := &s.Network
	queueTime := cmp.Or(network.QueueTime, defaultQueueTime) + cmp.Or(network.SharedQueueTime, network.QueueTime, defaultQueueTime)
	return make(timingWheel, 1<<bits.Len(uint((queueTime+network.MaxDelay+network.Jitter)/s.Step+3)))
}

func (s *simulator) insertPacket(wheel timingWheel, p packet) {
	stepCount := int(uint32((p.time-s.now)>>4) / uint32(s.Step>>4))
	bucket := &wheel[(s.stepIndex+stepCount)&(len(wheel)-1)]
	*bucket = append(*bucket, p)
}

// packetSorter sorts the packets of one step by time, to a 32nd of the step or better.
type packetSorter struct{ sorted []packet }

// sortPackets takes packets from start until a step later. It is stable, and its result is valid until the next call.
func (o *packetSorter) sortPackets(packets []packet, start, step time.Duration) []packet {
	const bucketBits = 6
	if len(packets) == 0 {
		return nil
	}
	shift := bits.Len(uint(step)) - bucketBits
	var offsets [1 << bucketBits]int32
	for index := range packets {
		offsets[(packets[index].time-start)>>shift]++
	}
	total := int32(0)
	for index, count := range offsets {
		offsets[index], total = total, total+count
	}
	o.sorted = slices.Grow(o.sorted[:0], len(packets))[:len(packets)]
	for _, p := range packets {
		offset := &offsets[(p.time-start)>>shift]
		o.sorted[*offset] = p
		*offset++
	}
	return o.sorted
}

// takePackets removes and sorts the packets that arrive stepCount steps from now.
func (s *simulator) takePackets(wheel timingWheel, stepCount int, sorter *packetSorter) []packet {
	bucket := &wheel[(s.stepIndex+stepCount)&(len(wheel)-1)]
	sorted := sorter.sortPackets(*bucket, s.now+time.Duration(stepCount)*s.Step, s.Step)
	*bucket = (*bucket)[:0]
	return sorted
}
