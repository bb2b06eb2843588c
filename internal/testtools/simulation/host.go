package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// Hosts describes machines that several validators share. It suits measurements without faults.
type Hosts struct {
	// Count machines run the validators, validator i on machine i % Count.
	Count int
	// PacketTime is the mean time that a machine takes for one datagram in each direction. Machines differ
	// by up to a factor of 2 in this time and in the time for cryptography.
	PacketTime time.Duration
	// ShardsPerSecond is the rate at which each validator receives shards, and NeededShardPercent is the
	// share of a batch's shards that decodes it.
	ShardsPerSecond, NeededShardPercent int
	// StallShare is the share of the time in which a validator on the median machine waits for a core, or for its own other work.
	// It is lognormal over the machines.
	StallShare float64
	// ExecutionShare is the CPU time of a block's execution, as a share of the time since its parent was built. Stalls lengthen it.
	ExecutionShare float64
}

const (
	// firstChargedHeight exempts the restart procedure, whose messages grow with the square of the validator count.
	firstChargedHeight = 2
	// sendBytesPerSecond is the rate that the transport finds on a link of 200 Mbit/s.
	sendBytesPerSecond = 23_000_000
	// meanPollDelay is the mean wait of a packet in a polled socket.
	meanPollDelay = 2 * millisecond
	// A stall's length is exponential, with the mean baseStallLength/(1-share), as the wait in a queue.
	baseStallLength, maxStallShare = 10 * millisecond, 0.85
	// maxBlockSpan is the time in which the load fills a block.
	maxBlockSpan = 2 * time.Second
)

// host is one machine, with a first-in, first-out queue in each direction.
type host struct {
	slowdown, stallShare      float64
	sendIdleAt, receiveIdleAt time.Duration
}

func (h *host) scaleTime(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * h.slowdown)
}

func (s *simulator) initializeHosts() {
	if s.Hosts == nil {
		return
	}
	hosts := make([]host, s.Hosts.Count)
	for index := range hosts {
		hosts[index].slowdown = (2 + 2*s.random.Float64()) / 3
		if s.Hosts.StallShare > 0 {
			hosts[index].stallShare = min(s.Hosts.StallShare*math.Exp(s.random.NormFloat64()/2), maxStallShare)
		}
	}
	for _, p := range s.processes {
		p.uplink = &uplink{host: &hosts[int(p.id)%len(hosts)], pacer: transport.NewPacer(sendBytesPerSecond), queues: make(map[protocol.ValidatorID][]queuedMessage)}
	}
	s.broadcastOrder = s.ListValidators()
	slices.SortStableFunc(s.broadcastOrder, func(a, b protocol.ValidatorID) int { return cmp.Compare(s.Stakes[0][b], s.Stakes[0][a]) })
	s.assignShards(s.random.Perm(len(s.processes)), 0)
}

func (p *process) hasHostCosts() bool { return p.uplink != nil && p.getHeight() >= firstChargedHeight }

// isStalled reports whether p gets no CPU time until p.uplink.stallEnd.
func (p *process) isStalled() bool {
	u := p.uplink
	if !p.hasHostCosts() || u.host.stallShare == 0 {
		return false
	}
	for u.stallEnd <= p.now {
		u.stallStart = u.stallEnd + time.Duration(p.random.ExpFloat64()*float64(baseStallLength)/u.host.stallShare)
		u.stallEnd = u.stallStart + time.Duration(p.random.ExpFloat64()*float64(baseStallLength)/(1-u.host.stallShare))
	}
	return u.stallStart <= p.now
}

// getLoadExecutionTime returns the mean time for the transfers that arrived between the builds of block's parent and of block.
func (p *process) getLoadExecutionTime(block *builtBlock) time.Duration {
	parent := p.blocks[block.Header.Parent]
	if !p.hasHostCosts() || parent == nil {
		return 0
	}
	h := p.uplink.host
	return h.scaleTime(time.Duration(float64(min(block.builtAt-parent.builtAt, maxBlockSpan)) * p.Hosts.ExecutionShare / (1 - h.stallShare)))
}

// getBacklog returns the time until p has done the work for the events that it has handled.
func (p *process) getBacklog() time.Duration {
	if !p.hasHostCosts() {
		return 0
	}
	return max(p.uplink.busyUntil-p.now, 0)
}

// chargeReceivedPacket queues a consensus packet at the host. The queue drains at the rate that shards leave.
func (p *process) chargeReceivedPacket() {
	if !p.hasHostCosts() {
		return
	}
	h := p.uplink.host
	packetTime := h.scaleTime(p.Hosts.PacketTime)
	idleShare := max(1-packetTime.Seconds()*float64(p.Hosts.ShardsPerSecond*len(p.processes))/float64(p.Hosts.Count), 0.1)
	h.receiveIdleAt = max(h.receiveIdleAt, p.now) + time.Duration(float64(packetTime)/idleShare)
	p.uplink.busyUntil = max(p.uplink.busyUntil, p.now+time.Duration(float64(h.receiveIdleAt-p.now)*idleShare)+meanPollDelay)
}

// CPUMeter takes the CPU time that one validator uses.
type CPUMeter interface{ ChargeTime(cost time.Duration) }

// ChargeTime implements CPUMeter.
func (p *process) ChargeTime(cost time.Duration) {
	u := p.uplink
	u.busyUntil = max(u.busyUntil, p.now) + u.host.scaleTime(cost)
}

// timedCryptography charges the measured times of the real operations to meter.
type timedCryptography struct {
	consensus.Cryptography
	meter CPUMeter
}

func (c timedCryptography) chargeTime(microseconds time.Duration) {
	c.meter.ChargeTime(microseconds * time.Microsecond)
}

func (c timedCryptography) VerifySeats(id protocol.ValidatorID, draw sortition.Draw, proof protocol.VRFProof) consensus.Seats {
	c.chargeTime(170)
	return c.Cryptography.VerifySeats(id, draw, proof)
}

func (c timedCryptography) VerifySignature(id protocol.ValidatorID, digest protocol.Hash, signature protocol.Signature) bool {
	c.chargeTime(70)
	return c.Cryptography.VerifySignature(id, digest, signature)
}

func (c timedCryptography) VerifySignatures(digest protocol.Hash, votes []protocol.CommitteeSignature) bool {
	c.chargeTime(45 * time.Duration(len(votes)))
	return c.Cryptography.VerifySignatures(digest, votes)
}

func (c timedCryptography) DecodeVoteWithY(signature protocol.BLSSignature, y bls.YCoordinate) consensus.DecodedVote {
	if y == (bls.YCoordinate{}) {
		return c.DecodeVote(signature)
	}
	c.chargeTime(2)
	return c.Cryptography.DecodeVoteWithY(signature, y)
}

func (c timedCryptography) DecodeVote(signature protocol.BLSSignature) consensus.DecodedVote {
	c.chargeTime(40)
	return c.Cryptography.DecodeVote(signature)
}

func (c timedCryptography) VerifyAggregate(digest protocol.Hash, aggregate *protocol.StakeQuorum) bool {
	c.chargeTime(3500)
	return c.Cryptography.VerifyAggregate(digest, aggregate)
}
