package transport

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
)

const (
	// ConsensusTurnPackets is a peer's turn on the Consensus channel. It holds a priority and a proposal, so
	// that the first peers have both while the last have neither.
	ConsensusTurnPackets = 4
	// bulkTurnPackets is the turn on other channels. The socket sends consecutive packets for one peer as one.
	bulkTurnPackets = 16
	// Above longBroadcastPeers ready peers, a turn on the Data channel is over 8 ms away at 200 Mbit/s.
	longBroadcastPeers = 128
)

// Driver connects a Scheduler to a socket or to a simulated link.
type Driver interface {
	Prober
	// WakeSender asks for a call of Scheduler.TakePacket.
	WakeSender()
}

// Recipient is a peer as a Scheduler sees it.
type Recipient interface {
	GetQueues() *PeerQueues
	GetStake() uint64
	// GetMaxDatagram returns the largest UDP payload that reaches the peer, or 0 while it has no session.
	GetMaxDatagram() int
}

// compareStakes orders peers by descending stake.
func compareStakes[R Recipient](a, b R) int { return cmp.Compare(b.GetStake(), a.GetStake()) }

// OutboundFrame is a message, or one of its fragments, in a packet.
type OutboundFrame struct {
	Message *OutboundMessage
	Data    []byte
	Channel Channel
	// FragmentCount is 0 for a whole message.
	FragmentCount, fragmentIndex uint8
}

// GetEncodedBytes returns what f adds to EmptyDatagramBytes.
func (f *OutboundFrame) GetEncodedBytes() int {
	if f.FragmentCount == 0 {
		return frameHeaderBytes + len(f.Data)
	}
	return frameHeaderBytes + fragmentHeaderBytes + len(f.Data)
}

// EmptyDatagramBytes is the UDP payload of a packet without frames.
const EmptyDatagramBytes = dataHeaderBytes + tagBytes

// Scheduler decides which packet leaves when: it has the queues, their priorities and the rate. It has no socket, clock
// or lock, so a simulator runs it too. Its times are positive, from any origin.
type Scheduler struct {
	RateControl
	driver Driver
	// readyPeers are served in round-robin order, so that a long queue delays only its own peer.
	readyPeers [queueCount]fifo[Recipient]
	readyBytes [queueCount]int
	// directPeers got a Data message of their own during a long broadcast. They stay in readyPeers, and
	// also get every other Data packet, so that forwards and shard assignments do not wait for a relayed shard.
	directPeers  fifo[Recipient]
	isDirectTurn bool
	// heldPeers have Data that waits for releaseTime, and is not in readyBytes.
	heldPeers   fifo[Recipient]
	releaseTime instant
	// siblings are on this validator's LAN. isForSibling means that the latest packet of TakePacket is for one, and is not recorded yet.
	siblings     []Recipient
	isForSibling bool
	// turnPackets counts the packets of the first of each channel's readyPeers in its current turn.
	turnPackets [queueCount]int
	// dataLeadBytes is what Data has sent more than Fetch, within one datagram either way.
	dataLeadBytes int
	// frames are those of the latest packet. Each holds a reference to its message.
	frames []OutboundFrame
	// stats also has the Transport's counters of received messages.
	stats [queueCount]ChannelStats
}

// NewScheduler takes the arguments of NewRateControl.
func NewScheduler(driver Driver, fixedRate int, random *rand.Rand, logger *slog.Logger, now instant) *Scheduler {
	return &Scheduler{RateControl: NewRateControl(driver, fixedRate, random, logger, now), driver: driver, releaseTime: never}
}

// GetQueuedBytes returns the size of the messages that wait on channel for peers with a session.
func (s *Scheduler) GetQueuedBytes(channel Channel) int { return s.readyBytes[channel] }

// GetQueueDrops returns ChannelStats.QueueDrops of channel.
func (s *Scheduler) GetQueueDrops(channel Channel) uint64 { return s.stats[channel].QueueDrops }

// AdvanceRateControl is due whenever the sender wakes, once its earlier packets have left, and before those of the Driver and of TakePacket.
func (s *Scheduler) AdvanceRateControl(now instant) {
	s.sample.recordDeparture(now)
	s.sampleUplink(now)
}

func (s *Scheduler) sampleUplink(now instant) {
	s.advanceSampling(s.countUplinkBytes(Consensus), s.countUplinkBytes(Data)+s.countUplinkBytes(Fetch), now)
}

// ExpediteMulticast follows each Enqueue of a message for recipientCount chosen peers. With many, it is itself a long broadcast.
func (s *Scheduler) ExpediteMulticast(channel Channel, recipient Recipient, recipientCount int) {
	if channel == Data && recipientCount <= longBroadcastPeers {
		s.expediteData(recipient)
	}
}

// expediteData adds recipient to directPeers if its Data queue would otherwise wait for a long broadcast.
func (s *Scheduler) expediteData(recipient Recipient) {
	queue := &recipient.GetQueues()[Data]
	if s.readyPeers[Data].getLength() > longBroadcastPeers && queue.isReady && !queue.isDirect && queue.getLength() > 0 && recipient.GetMaxDatagram() > 0 {
		queue.isDirect = true
		s.directPeers.pushItem(recipient)
	}
}

// FinishBroadcast follows the Enqueue of one message for all peers, by descending stake.
func (s *Scheduler) FinishBroadcast(channel Channel) {
	// The peers that an unfinished broadcast has served would otherwise come last in this one. Bulk data
	// keeps its turns, because its overload must not starve the small validators.
	if channel == Consensus {
		s.readyPeers[channel].sortItems(compareStakes)
	}
}

// TakePacket returns the next packet in priority order. The caller passes its length to RecordPacket, and is done with
// frames before the next call. If no packet may leave now, recipient is nil, and readyTime is when one may.
func (s *Scheduler) TakePacket(now instant) (recipient Recipient, frames []OutboundFrame, readyTime instant) {
	for index := range s.frames {
		s.frames[index].Message.releaseReference()
	}
	s.frames = s.frames[:0]
	// The Driver's packets precede this call, so the next wake-up follows the departure of the pings.
	if s.sample.takenCount < len(s.sample.trains) {
		s.sample.takenCount = len(s.sample.trains)
		s.driver.WakeSender()
	}
	s.releaseHeldData(now)
	for len(s.frames) == 0 {
		channel, isReady := s.findReadyChannel()
		if !isReady {
			s.sampleUplink(now)
			return nil, nil, s.getReleaseDeadline()
		}
		if s.pacer.GetReadyTime(channel, MaxDatagram) <= now {
			recipient = s.serveTurn(channel, now)
		} else if recipient = s.serveSibling(now); recipient == nil {
			s.sampleUplink(now)
			return nil, nil, min(s.pacer.GetReadyTime(channel, s.getQuantumBytes()), s.getSiblingDeadline(now))
		}
	}
	s.isForSibling = slices.Contains(s.siblings, recipient)
	return recipient, s.frames, now
}

// getChannelOrder returns the channels by priority. Data and Fetch take turns by bytes, because under
// overload a round needs the batches of its proposal more than it needs new ones.
func (s *Scheduler) getChannelOrder() *[queueCount]Channel {
	if s.dataLeadBytes > 0 {
		return &fetchFirstOrder
	}
	return &dataFirstOrder
}

var (
	fetchFirstOrder = [queueCount]Channel{Control, Consensus, Fetch, Data}
	dataFirstOrder  = [queueCount]Channel{Control, Consensus, Data, Fetch}
)

func (s *Scheduler) findReadyChannel() (Channel, bool) {
	for _, channel := range s.getChannelOrder() {
		if s.readyPeers[channel].getLength() > 0 {
			return channel, true
		}
	}
	return 0, false
}

// serveTurn fills s.frames for the peer whose turn it is on channel. It may have nothing to send.
func (s *Scheduler) serveTurn(channel Channel, now instant) Recipient {
	if channel == Data {
		s.isDirectTurn = !s.isDirectTurn && s.directPeers.getLength() > 0
	}
	if channel == Data && s.isDirectTurn {
		recipient := s.directPeers.popItem()
		queues := recipient.GetQueues()
		s.fillPacket(queues, recipient.GetMaxDatagram(), now)
		queues[Data].isDirect = false
		s.expediteData(recipient)
		return recipient
	}
	recipient := s.readyPeers[channel].peekItem()
	queues, maxDatagram := recipient.GetQueues(), recipient.GetMaxDatagram()
	s.fillPacket(queues, maxDatagram, now)
	s.advanceTurn(channel, &queues[channel], maxDatagram > 0)
	return recipient
}

// advanceTurn counts a packet of the first ready peer of channel, and ends its turn if that is due.
func (s *Scheduler) advanceTurn(channel Channel, queue *sendQueue, hasSession bool) {
	hasMore := queue.getLength() > 0 && hasSession
	turnLimit := bulkTurnPackets
	if channel == Consensus {
		turnLimit = ConsensusTurnPackets
	}
	if s.turnPackets[channel]++; hasMore && s.turnPackets[channel] < turnLimit {
		return
	}
	s.turnPackets[channel], queue.wasHeld = 0, false
	recipient := s.readyPeers[channel].popItem()
	if hasMore {
		s.readyPeers[channel].pushItem(recipient)
	} else {
		queue.isReady = false
		s.readyBytes[channel] -= int(queue.queuedBytes)
	}
}

// fillPacket coalesces whatever fits from all of one peer's queues.
func (s *Scheduler) fillPacket(queues *PeerQueues, maxDatagram int, now instant) {
	if maxDatagram == 0 {
		return
	}
	freeBytes := maxDatagram - EmptyDatagramBytes
	var frameBytes [queueCount]int
	for _, channel := range s.getChannelOrder() {
		if queue := &queues[channel]; queue.queuedBytes > 0 {
			frameBytes[channel] = s.takeFrames(channel, queue, maxDatagram, freeBytes, now)
			freeBytes -= frameBytes[channel]
		}
	}
	s.dataLeadBytes = min(max(s.dataLeadBytes+frameBytes[Data]-frameBytes[Fetch], -MaxDatagram), MaxDatagram)
}

// takeFrames moves up to freeBytes of frames from queue to s.frames, and returns their size.
func (s *Scheduler) takeFrames(channel Channel, queue *sendQueue, maxDatagram, freeBytes int, now instant) (byteCount int) {
	maxPayload := maxDatagram - packetOverheadBytes
	maxFragment := maxPayload - fragmentHeaderBytes
	for s.dropExpiredMessages(channel, queue, now); queue.getLength() > 0; {
		message := queue.peekItem()
		next := OutboundFrame{Message: message, Data: message.Data, Channel: channel}
		if len(message.Data) > maxPayload {
			start := int(queue.nextFragment) * maxFragment
			next.Data = message.Data[start:min(start+maxFragment, len(message.Data))]
			next.fragmentIndex, next.FragmentCount = queue.nextFragment, uint8((len(message.Data)+maxFragment-1)/maxFragment)
		}
		if byteCount+next.GetEncodedBytes() > freeBytes {
			break
		}
		message.referenceCount++
		s.frames, byteCount = append(s.frames, next), byteCount+next.GetEncodedBytes()
		if queue.nextFragment++; queue.nextFragment < next.FragmentCount {
			break
		}
		s.stats[channel].SentMessages++
		s.stats[channel].SentBytes += uint64(len(message.Data))
		s.removeFirstMessage(channel, queue)
	}
	return byteCount
}
