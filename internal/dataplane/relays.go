package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/erasure"
)

const (
	// A relay is silent once the others have relayed this many shards for each validator, and at least
	// minSilence and the spread have passed.
	silentShardsPerValidator = 4
	minSilence               = 300 * time.Millisecond
	// maxFirmShareInverse caps one firm at an eighth of a broadcast's shards, given enough firms.
	maxFirmShareInverse = 8
	shardsPerProbe      = 24
	maxReassignments    = 2
)

// relayState is what a Core knows of a validator as a relay.
type relayState struct {
	lastShardTime   time.Duration
	lastShardNumber uint64 // relaySelector.shardNumber at lastShardTime
	hasMissedShard  bool   // it did not relay an assigned shard, and has sent none since
	// unsubscribedUntil is the end of its lease, or longAgo.
	unsubscribedUntil time.Duration
}

func (c *Core) newRelayState() relayState {
	return relayState{lastShardTime: c.now, lastShardNumber: c.relays.shardNumber, unsubscribedUntil: longAgo}
}

// relaySelector cycles through a private permutation of the validators, which spreads upload evenly.
type relaySelector struct {
	order               []*peer
	cursor, probeCursor int
	isHealthy           []bool // parallel to order
	// shardNumber counts received shards, which measures silence independently of load.
	shardNumber uint64
	// echoedTime is the start of the latest own broadcast that has an echo.
	echoedTime time.Duration
}

// outbound tracks which shards of this validator's own broadcast came back from their relays.
type outbound struct {
	flight            *flight
	relays            []*peer // the latest relay of each shard
	echoed            erasure.IndexSet
	echoCount         int
	attemptTime       time.Duration
	reassignmentCount int
	isFinished        bool
}

func (o *outbound) markEchoed(index int) {
	if !o.echoed.Has(index) {
		o.echoed.Add(index)
		o.echoCount++
	}
}

func (c *Core) shuffleRelays() {
	s := &c.relays
	s.order, s.cursor, s.probeCursor, s.isHealthy = nil, 0, 0, make([]bool, c.countValidators())
	for _, index := range c.config.Random.Perm(c.countValidators()) {
		s.order = append(s.order, c.peers[c.snapshot.Validators[index].ID])
	}
}

func (c *Core) recordRelayedShard(relay *peer, a *assembly, message *ShardMessage) {
	c.relays.shardNumber++
	// A relay that is much slower than the others delays every receiver, so it counts as silent.
	if c.now <= c.computeOverdueTime(a) {
		relay.lastShardTime, relay.lastShardNumber, relay.hasMissedShard = c.now, c.relays.shardNumber, false
	}
	if o := a.outbound; o != nil && (o.relays[message.Index] == relay || message.Kind == KindRelayed) {
		o.markEchoed(message.Index)
		c.recordReply(relay)
		c.relays.echoedTime = max(c.relays.echoedTime, a.startTime)
	}
}

func (c *Core) isRelayHealthy(relay *peer) bool {
	if relay == c.self {
		return true
	}
	if relay.hasMissedShard || relay.unsubscribedUntil > c.now {
		return false
	}
	isPassedOver := c.relays.shardNumber-relay.lastShardNumber > uint64(silentShardsPerValidator*len(c.relays.order))
	return !isPassedOver || c.now-relay.lastShardTime <= minSilence+c.conditions.spread
}

// selectRelays returns count healthy relays, with repeats if there are fewer, and a few unhealthy ones to
// probe. A probed relay that delivers looks healthy to every validator again.
func (c *Core) selectRelays(count int) (relays, probes []*peer) {
	s, healthyCount := &c.relays, 0
	for index, relay := range s.order {
		if s.isHealthy[index] = c.isRelayHealthy(relay); s.isHealthy[index] {
			healthyCount++
		}
	}
	// So few relays could not carry the upload, so such a measurement is ignored.
	usesAll := healthyCount*relayShareFactor < len(s.order)
	firmShardCounts := make(map[*firm]int, c.firmCount)
	for index, relay := range s.order {
		if s.isHealthy[index] = s.isHealthy[index] || usesAll; s.isHealthy[index] {
			firmShardCounts[relay.firm] = 0
		}
	}
	shareInverse := min(len(firmShardCounts), maxFirmShareInverse)
	firmLimit := (count + shareInverse - 1) / shareInverse
	for relays = make([]*peer, 0, count); len(relays) < count; s.cursor = (s.cursor + 1) % len(s.order) {
		if relay := s.order[s.cursor]; s.isHealthy[s.cursor] && firmShardCounts[relay.firm] < firmLimit {
			firmShardCounts[relay.firm]++
			relays = append(relays, relay)
		}
	}
	for range s.order {
		if len(probes) > count/shardsPerProbe {
			break
		}
		s.probeCursor = (s.probeCursor + 1) % len(s.order)
		if relay := s.order[s.probeCursor]; !s.isHealthy[s.probeCursor] && relay.unsubscribedUntil <= c.now {
			probes = append(probes, relay)
		}
	}
	return relays, probes
}

// sendCodeword starts the broadcast of this validator's own batch.
func (c *Core) sendCodeword(codeword Codeword, f *flight) {
	header := codeword.GetShard(0).Header
	relays, probes := c.selectRelays(header.ShardCount)
	a := c.addAssembly(&header, codeword, stateComplete)
	a.outbound = &outbound{flight: f, relays: relays, attemptTime: c.now}
	for index, relay := range relays {
		c.assignShard(a, KindAssigned, index, relay)
	}
	// A probe repeats a shard, so the shard count and the measured delivery ratio exclude it.
	for index, relay := range probes {
		c.assignShard(a, KindReassigned, index, relay)
	}
	c.counters.SentBatches++
}

func (c *Core) assignShard(a *assembly, kind Kind, index int, relay *peer) {
	message := &ShardMessage{Kind: kind, Shard: a.codeword.GetShard(index)}
	if relay != c.self {
		c.sendMessage(relay, message)
		return
	}
	c.broadcastShard(kind, message.Shard)
	a.outbound.markEchoed(index)
	if kind == KindAssigned {
		a.arrived.Add(index)
		a.arrivalCount++
	}
}

// computeEchoTimeout is the time of three hops, for an echo of two.
func (c *Core) computeEchoTimeout() time.Duration {
	return max(c.getQuorumDelay(), c.conditions.spread) + 2*timerMargin
}

// reassignShards marks the relays that missed the echo timeout. If too few shards came back to decode, it
// sends the missing ones through other relays, which spares every receiver a pull.
func (c *Core) reassignShards(a *assembly) {
	o := a.outbound
	if o.isFinished || c.self == nil || c.now < max(o.attemptTime+c.computeEchoTimeout(), c.computeQuietTime(a))+c.computeQueueAllowance(c.getQuorumDelay()) {
		return
	}
	if a.relayedCount == 0 && c.countValidators() > 1 && c.relays.echoedTime <= a.startTime {
		return // No later broadcast has an echo, so nobody hears this validator or every echo is still queued.
	}
	var missing []int
	silentCount := 0
	for index, relay := range o.relays {
		if o.echoed.Has(index) {
			continue
		}
		if missing = append(missing, index); relay.lastShardTime <= o.attemptTime {
			relay.hasMissedShard = true
			silentCount++
		}
	}
	if silentCount > (a.ShardCount-a.CountDataShards())/2 && 2*o.echoCount >= a.ShardCount {
		o.flight.isDisturbed = true
	}
	if o.isFinished = o.echoCount >= a.CountDataShards() || o.reassignmentCount >= maxReassignments; o.isFinished {
		return
	}
	if !c.takeRetryBudget(len(missing) * a.ComputeShardBytes()) {
		return
	}
	o.attemptTime = c.now
	o.reassignmentCount++
	relays, _ := c.selectRelays(len(missing))
	for offset, index := range missing {
		o.relays[index] = relays[offset]
		c.assignShard(a, KindReassigned, index, relays[offset])
	}
	c.counters.ReassignedShards += uint64(len(missing))
}
