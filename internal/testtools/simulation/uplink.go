package simulation

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// writePackets consensus packets, or shardPackets shards, are written at once, each in writeTime.
	writePackets, shardPackets = 32, 96
	writeTime                  = 7 * time.Microsecond
	packetOverheadBytes        = transport.MaxDatagram - transport.MaxPayload
	shardBytes                 = 1440
	batchShards                = 128
)

// uplink models the send queues of package transport, in front of its real pacer and a shared host.
type uplink struct {
	host  *host
	pacer transport.Pacer
	// readyPeers have consensus messages in queues, and are served in round-robin order.
	readyPeers []protocol.ValidatorID
	queues     map[protocol.ValidatorID][]queuedMessage
	shards     []*relayedShard
	// writeEnd is when the sender returns from its last write, and wakeAt is its next wake-up, or 0.
	writeEnd, wakeAt time.Duration
	// busyUntil is when the core has done the work for the events that it has handled.
	busyUntil time.Duration
	// stallStart and stallEnd bound the present or next stall.
	stallStart, stallEnd time.Duration
}

type queuedMessage struct {
	message         consensus.Message
	size, sentBytes int
	arrival         time.Duration
	isLost          bool
}

// relayedShard is one relay's broadcast. departures has the time of each group of shardPackets.
type relayedShard struct {
	relay      *process
	assignedAt time.Duration
	departures []time.Duration
}

// assignShards gives the next relays of order the shards of one batch, and schedules the next batch.
func (s *simulator) assignShards(order []int, cursor int) {
	interval := batchShards * time.Second / time.Duration(s.Hosts.ShardsPerSecond)
	for index := range batchShards {
		if relay := s.processes[order[(cursor+index)%len(order)]]; relay.hasHostCosts() {
			s.schedule(s.drawDelay(s.processes[0], relay), func() {
				relay.uplink.shards = append(relay.uplink.shards, &relayedShard{relay: relay, assignedAt: s.now})
				relay.wakeSender(s.now)
			})
		}
	}
	s.schedule(interval, func() { s.assignShards(order, cursor+batchShards) })
}

// drawSpreadTime samples a transfer's path to p: a forward, a batcher, and the latest relays' delays.
func (p *process) drawSpreadTime() time.Duration {
	if len(p.recentShards) < batchShards {
		return 0
	}
	ingress, batcher := p.processes[p.random.IntN(len(p.processes))], p.processes[p.random.IntN(len(p.processes))]
	roundPeriod := slices.Index(p.broadcastOrder, p.id)
	var delays []time.Duration
	for _, shard := range p.recentShards {
		delays = append(delays, p.drawDelay(batcher, shard.relay)+shard.departures[roundPeriod/shardPackets]-shard.assignedAt+p.drawDelay(shard.relay, p))
	}
	slices.Sort(delays)
	const meanBatchWait = 40 * millisecond
	return max(ingress.uplink.host.sendIdleAt-p.now, 0) + min(p.drawDelay(ingress, batcher), p.drawDelay(ingress, batcher)) + meanBatchWait +
		max(batcher.uplink.host.sendIdleAt-p.now, 0) + delays[len(delays)*p.Hosts.NeededShardPercent/100]
}

func (p *process) enqueueMessage(message consensus.Message, size int, targets []protocol.ValidatorID) {
	u := p.uplink
	isByStake := targets == nil && consensus.FollowsStakeOrder(message)
	if targets == nil {
		targets = slices.Clone(p.broadcastOrder)
		if !isByStake {
			p.random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		}
	}
	for _, id := range targets {
		if id == p.id {
			continue
		}
		if len(u.queues[id]) == 0 {
			u.readyPeers = append(u.readyPeers, id)
		}
		u.queues[id] = append(u.queues[id], queuedMessage{message: message, size: size})
	}
	if isByStake {
		u.readyPeers = slices.DeleteFunc(targets, func(id protocol.ValidatorID) bool { return id == p.id })
	}
	p.wakeSender(p.now)
}

func (p *process) wakeSender(at time.Duration) {
	u := p.uplink
	if at = max(at, u.writeEnd); u.wakeAt != 0 && u.wakeAt <= at {
		return
	}
	u.wakeAt = at
	p.runAfter(at-p.now, func() {
		if u.wakeAt == at {
			u.wakeAt = 0
			p.writePackets()
		}
	})
}

// writePackets sends one group of packets from the channel with the highest priority.
func (p *process) writePackets() {
	u, channel := p.uplink, transport.Consensus
	if len(u.readyPeers) == 0 {
		channel = transport.Data
	}
	if channel == transport.Data && len(u.shards) == 0 {
		u.readyPeers, u.queues = nil, make(map[protocol.ValidatorID][]queuedMessage)
		return
	}
	if readyAt := u.pacer.GetReadyTime(channel, shardPackets*shardBytes); readyAt > p.now {
		p.wakeSender(readyAt)
		return
	}
	u.writeEnd = p.now
	if channel == transport.Data {
		p.writeShards()
	}
	for count := 0; count < writePackets && len(u.readyPeers) > 0; {
		id := u.readyPeers[0]
		for turnEnd := count + transport.ConsensusTurnPackets; count < turnEnd && len(u.queues[id]) > 0; count++ {
			p.writeConsensusPacket(id)
		}
		if u.readyPeers = u.readyPeers[1:]; len(u.queues[id]) > 0 {
			u.readyPeers = append(u.readyPeers, id)
		}
	}
	p.wakeSender(p.now)
}

// chargeSentPackets returns when the host has sent count more packets of length bytes.
func (p *process) chargeSentPackets(count, length int) time.Duration {
	u := p.uplink
	for range count {
		u.pacer.RecordPacket(length, p.now)
	}
	u.writeEnd += u.host.scaleTime(time.Duration(count) * writeTime)
	u.host.sendIdleAt = max(u.host.sendIdleAt, p.now) + u.host.scaleTime(time.Duration(count)*p.Hosts.PacketTime)
	return max(u.host.sendIdleAt, u.writeEnd)
}

func (p *process) writeShards() {
	shard := p.uplink.shards[0]
	remainingCount := len(p.processes) - len(shard.departures)*shardPackets
	shard.departures = append(shard.departures, p.chargeSentPackets(min(remainingCount, shardPackets), shardBytes))
	if remainingCount <= shardPackets {
		p.uplink.shards = p.uplink.shards[1:]
		p.recentShards = append(p.recentShards[max(len(p.recentShards)-batchShards+1, 0):], shard)
	}
}

// writeConsensusPacket coalesces the whole messages and fragments that fit one packet for id.
func (p *process) writeConsensusPacket(id protocol.ValidatorID) {
	queue, length, count := p.uplink.queues[id], 0, 0
	for ; count < len(queue); count++ {
		frameBytes := min(queue[count].size-queue[count].sentBytes, transport.MaxPayload)
		if length+frameBytes > transport.MaxPayload {
			break
		}
		length += frameBytes
		queue[count].sentBytes += frameBytes
	}
	to := p.processes[id]
	arrival, isLost := p.chargeSentPackets(1, length+packetOverheadBytes)+p.drawDelay(p, to), p.random.Float64() < p.Links.Loss
	for index := range count {
		queued := &queue[index]
		queued.arrival, queued.isLost = max(queued.arrival, arrival), queued.isLost || isLost
		if queued.sentBytes < queued.size {
			return
		}
		p.uplink.queues[id] = queue[index+1:]
		if !queued.isLost {
			p.queue.push(task{at: queued.arrival, process: to, message: queued.message, size: int32(queued.size), from: p.id})
		}
	}
}
