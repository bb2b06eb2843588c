package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// A broadcast is remembered for assemblyLifetime, and up to maxCollectingTime while it lacks shards.
	assemblyLifetime, maxCollectingTime = 4 * time.Second, 8 * time.Second
	// After retirementLifetime, a batcher itself may lower its replay filter: its sequence numbers decrease
	// if it restarts after its clock was set back.
	retirementLifetime = 30 * time.Second
	// A validator relays up to relayShareFactor times an even share of a batcher's shards. That bounds the
	// amplification by a batcher that assigns each shard many times.
	relayShareFactor                       = 8
	initialRelayAllowance, maxRelaySavings = 8, 512
)

// invalidShardLimit bounds the signature checks that one faulty sender can waste.
var invalidShardLimit = rateLimit{rate: 16, burst: 16}

type assemblyState uint8

const (
	stateCollecting assemblyState = iota
	stateValidating               // it waits for a worker, or a worker owns the codeword
	stateComplete
	stateReleased // its batch was pulled, certified or evicted, so its shards are not needed
	stateFailed
)

// assembly is one broadcast with a valid signature.
type assembly struct {
	erasure.Header
	codeword  Codeword
	state     assemblyState
	startTime time.Duration
	source
	// isFlood reports that its batcher was beyond floodTolerance.
	isFlood bool

	held, relayed erasure.IndexSet
	heldCount     int
	senders       []*peer // of the held shards
	job           *ValidateBatch

	arrivals
	repairCount    int
	lastRepairTime time.Duration

	outbound *outbound // nil unless this validator is the batcher
}

func (a *assembly) isUnfinished() bool {
	return a.state == stateCollecting || a.state == stateValidating
}

// broadcastState is the part of batcherState that the reception of shards owns.
type broadcastState struct {
	// Shards at or below retiredSequence are ignored; see retirementLifetime.
	retiredSequence uint64
	retiredUntil    time.Duration
	// unfinishedSince is the start of its oldest unfinished broadcast at the latest maintenance, or never.
	unfinishedSince time.Duration
	smallBatches    tokenBucket
	// relaySavings is the shards that this validator may still relay beyond initialRelayAllowance.
	relaySavings float64
}

type reception struct {
	// assemblies are in the order of their start.
	assemblies []*assembly
	byID       map[erasure.ID]*assembly
	// unfinished is indexed by the claimed hash prefix.
	unfinished             map[uint64]*assembly
	awaitingAcknowledgment []*peer
}

func newReception() reception {
	return reception{byID: make(map[erasure.ID]*assembly), unfinished: make(map[uint64]*assembly)}
}

func (c *Core) handleShard(sender *peer, message *ShardMessage) {
	shard := &message.Shard
	isAssignment := message.Kind == KindAssigned || message.Kind == KindReassigned
	if isAssignment && sender.id != shard.Batcher {
		c.recordInvalidShard(sender)
		return
	}
	a := c.reception.byID[shard.ID]
	if a == nil {
		a = c.startAssembly(sender, shard)
	}
	// Another header under one ID may be the batcher's equivocation, so it is not the sender's fault.
	if a == nil || a.state == stateFailed || a.Header != shard.Header {
		return
	}
	shouldRelay := isAssignment && a.state != stateReleased && !a.relayed.Has(shard.Index)
	shouldStore := a.state == stateCollecting && !a.held.Has(shard.Index)
	if shouldStore && !a.codeword.Add(shard) || shouldRelay && !shouldStore && !a.codeword.Verify(shard) {
		c.recordInvalidShard(sender)
		return
	}
	if shouldRelay {
		c.relayShard(a, message)
	}
	if shouldStore {
		a.held.Add(shard.Index)
		a.heldCount++
		if a.senders = append(a.senders, sender); a.heldCount == a.CountDataShards() {
			c.enqueueAssembly(a)
		}
	}
	// A shard that was not needed is not verified: it could only make its sender look alive, which the sender
	// can also do by relaying.
	if !isAssignment {
		c.recordRelayedShard(sender, a, message)
	}
	a.recordArrival(c.now, message)
}

func (c *Core) recordInvalidShard(sender *peer) {
	c.counters.InvalidShards++
	sender.invalidShards.tryCharge(c.now, invalidShardLimit, 1)
}

// startAssembly returns nil if the broadcast is retired, wrongly signed or refused.
func (c *Core) startAssembly(sender *peer, shard *erasure.Shard) *assembly {
	batcher := c.findPeer(shard.Batcher)
	// Only a broadcast's first shard costs a signature check, so a sender's other shards stay useful.
	if batcher == nil || batcher == c.self || c.subscription.isLagging || !sender.invalidShards.hasTokens(c.now, invalidShardLimit) {
		return nil
	}
	state := batcher.obtainBatcherState()
	isRetired := shard.Sequence <= state.retiredSequence
	if isRetired && (sender != batcher || c.now < state.retiredUntil) {
		return nil
	}
	if !c.canReceiveBroadcast(batcher, shard.Length, receiverTolerance) {
		// The refusal precedes the signature check, so that a flood costs none.
		c.counters.RefusedShards++
		return nil
	}
	var report Report
	codeword := c.config.Environment.OpenCodeword(batcher.validator, shard)
	if codeword == nil || codec.Decode(shard.Metadata[:], &report) != nil {
		c.recordInvalidShard(sender)
		return nil
	}
	if isRetired {
		state.retiredSequence = 0
	}
	a := c.addAssembly(&shard.Header, codeword, stateCollecting)
	a.source = source{
		route: routeBroadcast, peer: batcher, firm: batcher.firm, isElected: c.isElected(batcher),
		isWellWithinShare: c.canReceiveBroadcast(batcher, shard.Length, 1),
	}
	if a.isFlood = !c.isWithinRate(batcher, shard.Length, floodTolerance); a.isFlood {
		c.recordFlood(a.source)
	}
	a.senders = make([]*peer, 0, a.CountDataShards())
	c.reception.unfinished[a.HashPrefix] = a
	// With few firms, the cap on one firm's relays gives a small firm's validators more than an even share.
	evenShare := max(1/float64(c.countValidators()), 1/float64(maxFirmShareInverse*c.firmCount))
	state.relaySavings = min(state.relaySavings+relayShareFactor*evenShare*float64(a.ShardCount), maxRelaySavings)
	c.addHeldCharge(a.firm, computeCharge(a.Length))
	c.chargeBroadcast(batcher, a.Length)
	c.recordBatcherSignal(batcher, report)
	return a
}

func (c *Core) addAssembly(header *erasure.Header, codeword Codeword, state assemblyState) *assembly {
	a := &assembly{Header: *header, codeword: codeword, state: state, startTime: c.now, lastRepairTime: longAgo}
	c.reception.assemblies, c.reception.byID[a.ID] = append(c.reception.assemblies, a), a
	return a
}

func (c *Core) relayShard(a *assembly, message *ShardMessage) {
	a.relayed.Add(message.Index)
	if a.outbound != nil || a.peer.asBatcher.relaySavings <= -initialRelayAllowance {
		return
	}
	a.peer.asBatcher.relaySavings--
	c.broadcastShard(message.Kind, message.Shard)
}

// broadcastShard sends an assigned shard to every subscribed validator.
func (c *Core) broadcastShard(assignmentKind Kind, shard erasure.Shard) {
	relayed := &ShardMessage{Kind: KindRelayed, Shard: shard}
	if assignmentKind == KindReassigned {
		relayed.Kind = KindRepaired
	}
	c.emit(Broadcast{Message: relayed, Excluded: c.subscription.unsubscribed})
}

func (c *Core) finishAssembly(a *assembly, state assemblyState) {
	a.state, a.senders, a.job = state, nil, nil
	if state != stateComplete {
		a.codeword = nil
	}
	if c.reception.unfinished[a.HashPrefix] == a {
		delete(c.reception.unfinished, a.HashPrefix)
	}
	c.addHeldCharge(a.firm, -computeCharge(a.Length))
}

// maintainAssemblies repairs, measures and retires broadcasts.
func (c *Core) maintainAssemblies() {
	for _, p := range c.election.candidates {
		p.asBatcher.unfinishedSince = never
	}
	c.reception.assemblies = slices.DeleteFunc(c.reception.assemblies, func(a *assembly) bool {
		age := c.now - a.startTime
		switch {
		case a.state == stateCollecting:
			c.requestRepair(a)
		case a.state == stateComplete && c.batches.prefixCounts[a.HashPrefix] == 0:
			a.state, a.codeword = stateReleased, nil
		case a.state == stateComplete && a.outbound != nil:
			c.reassignShards(a)
		}
		if a.isUnfinished() {
			a.peer.asBatcher.unfinishedSince = min(a.peer.asBatcher.unfinishedSince, a.startTime)
		}
		if !a.isMeasured && age >= 2*c.conditions.spread+maxQueueTarget && c.now >= c.computeQuietTime(a) {
			a.isMeasured = true
			c.conditions.recordArrivals(a)
		}
		if age < assemblyLifetime || a.state == stateCollecting && age < maxCollectingTime || a.state == stateValidating && !c.expireValidation(a.job) {
			return false
		}
		c.retireAssembly(a)
		return true
	})
}

func (c *Core) retireAssembly(a *assembly) {
	delete(c.reception.byID, a.ID)
	if a.outbound != nil {
		return
	}
	if a.isUnfinished() {
		c.finishAssembly(a, stateFailed)
		c.counters.AbandonedBatches++
	}
	state := a.peer.asBatcher
	state.retiredSequence, state.retiredUntil = max(state.retiredSequence, a.Sequence), c.now+retirementLifetime
}
