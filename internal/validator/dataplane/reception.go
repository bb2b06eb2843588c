package dataplane

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// A broadcast is remembered for assemblyLifetime, and up to maxAssemblyLifetime while it keeps its shards. So its holders
	// serve a repair for as long as the others request it.
	assemblyLifetime, maxAssemblyLifetime = 4 * time.Second, 8 * time.Second
	// After retirementLifetime, a sender itself may lower its replay filter: its sequence numbers decrease
	// if it restarts after its clock was set back.
	retirementLifetime = 30 * time.Second
	// maxSequenceAge exceeds any clock error with which a validator can vote.
	maxSequenceAge = time.Minute
	// maxRelayDelay is under the burst of small batches that a sender is allowed.
	maxRelayDelay                      = 2 * time.Second
	initialRelayTokens, maxRelayTokens = 8, 512
	// A sender's batches that lack shards take memory before any data arrives. They may have minCollectingBytes
	// beyond what the load explains.
	minCollectingBytes = 8 << 20
)

// reception collects, relays and repairs the shards of every broadcast. It relays only shards that their sender
// assigned to it, each once, and remembers a broadcast for a bounded time.
type reception struct {
	*environment
	openCodeword  func(sender *protocol.Validator, shard *erasure.Shard) Codeword
	capacity      *capacity
	shares        *shares
	limits        *senderLimits
	relays        *relaySelector
	sites         *sites
	subscriptions *subscriptions
	validation    *validationQueue
	store         *batchStore

	startTime  time.Duration
	conditions conditions
	// assemblies are in the order of their start.
	assemblies []*assembly
	byID       map[erasure.ID]*assembly
	// unfinished is indexed by the claimed hash prefix.
	unfinished map[uint64]*assembly
	// stalled has the broadcasts that lacked shards after the target delay at the latest maintenance, and
	// that still fill an honest window.
	stalled     map[*peer]stalledBroadcasts
	senders     table[protocol.ValidatorID, broadcastState]
	servedBytes table[protocol.FirmID, *rate.Limiter]
	passedBytes table[protocol.ValidatorID, *rate.Limiter]
	// echoedTime is the start of the latest own broadcast of which a relay has returned a shard.
	echoedTime    time.Duration
	outpacedUntil time.Duration
}

type stalledBroadcasts struct {
	// deliveredBytes are those of the same age that have all their shards.
	byteCount, deliveredBytes int
	// peakRate is the highest senderRate among them.
	peakRate float64
}

type broadcastState struct {
	// Shards at or below retiredSequence are ignored; see retirementLifetime.
	retiredSequence uint64
	retiredUntil    time.Duration
	// firstSequence is the lowest in a shard from the sender itself, or 0.
	firstSequence uint64
	// relayTokens is the shards that this validator may still relay beyond initialRelayTokens.
	relayTokens float64
	// collectingBytes counts its batches that lack shards.
	collectingBytes int
}

func (r *reception) isBusy() bool { return len(r.assemblies) > 0 }

func (r *reception) handleShard(from *peer, message *ShardMessage) {
	shard := &message.Shard
	isAssignment := message.Kind == KindAssigned || message.Kind == KindReassigned
	if isAssignment && from.id != shard.Batcher {
		r.limits.recordInvalidShard(from)
		return
	}
	relay := r.findRelay(from, message)
	if relay == nil {
		return
	}
	if from.id == shard.Batcher {
		state := r.senders.obtain(from.id)
		state.firstSequence = min(cmp.Or(state.firstSequence, shard.Sequence), shard.Sequence)
	}
	a := r.byID[shard.ID]
	if a == nil {
		a = r.startAssembly(from, shard)
	}
	// Another header under one ID may be the sender's equivocation, so it is not the relay's fault.
	if a == nil || a.state == stateFailed || a.Header != shard.Header {
		return
	}
	shouldRelay := isAssignment && a.state != stateReleased && !a.relayed.Has(shard.Index)
	shouldStore := a.state == stateCollecting && !a.held.Has(shard.Index)
	// The siblings lack the same shards, and wait for this validator's repair.
	isRepairReply := shouldStore && a.repairCount > 0 && message.Kind == KindRepaired && !r.sites.isSibling(from)
	shouldPass := (message.Hop == HopIntoSite || isRepairReply) && a.state != stateReleased && !a.passed.Has(shard.Index)
	shouldPass = shouldPass && (isRepairReply || r.admitPass(from, shard.ComputeEncodedBytes()))
	if shouldStore && !r.addShard(a, from, shard, shouldRelay || shouldPass) || (shouldRelay || shouldPass) && !shouldStore && !a.codeword.Verify(shard) {
		r.recordInvalidShard(from)
		return
	}
	if shouldRelay {
		r.relayShard(a, message)
	}
	if shouldPass {
		a.passed.Add(shard.Index)
		r.sites.passShard(from, message)
	}
	if shouldStore {
		r.storeShard(a, shardOrigin{relay: relay, lastHop: from, index: shard.Index})
	}
	// A shard that was not needed is not verified: a relay that holds the batch could compute any of them.
	if a.outbound != nil {
		r.recordEcho(relay, a, message)
	} else if !isAssignment {
		r.relays.recordShard(relay, r.now <= r.computeOverdueTime(a))
	}
	if (a.outbound == nil || a.outbound.firstRelays[shard.Index] == relay) && a.recordArrival(r.now, message) {
		r.capacity.recordShard(shard.ComputeEncodedBytes())
		if (shouldStore || a.outbound != nil) && r.now <= a.firstQuartileTime+r.stretchTimeout(maxPassDelay)+r.computeQueueMargin() {
			r.sites.recordTimelyShard(from, message.Hop)
		}
	}
}

// computeMaxRelayShare returns the share of all shards that one validator relays at most.
func (r *reception) computeMaxRelayShare() float64 {
	// With few firms, the cap on one firm's relays gives a small firm's validators more than an even share.
	return relayShareFactor * max(1/float64(len(r.current)), 1/float64(maxFirmShareInverse*r.firmCount))
}

// admitPass charges relay for a shard of byteCount that is passed to every sibling. A faulty relay could otherwise
// make this validator the distributor of all shards, and so send the load once for each sibling.
func (r *reception) admitPass(relay *peer, byteCount int) bool {
	distributorCount := max(len(r.sites.router.ListOwnDistributors()), 1)
	bytesPerSecond := receiverTolerance * r.computeMaxRelayShare() * max(r.capacity.getRate(), minExcessLoad) / float64(distributorCount)
	return r.takeTokens(r.passedBytes.obtain(relay.id), bytesPerSecond, max(bytesPerSecond, minBatchBytes), byteCount)
}

// findRelay returns the validator that relayed or assigned message, or nil if from may not send it. A sibling's word
// is enough, because a false one affects only this validator's choice of relays, and nobody's penalty.
func (r *reception) findRelay(from *peer, message *ShardMessage) *peer {
	if message.Hop != HopWithinSite {
		return from
	}
	if !r.sites.isSibling(from) || message.Relay == r.self.id {
		return nil
	}
	r.sites.monitor.RecordHeartbeat(from.id)
	return r.findPeer(message.Relay)
}

// addShard repeats a sibling's check only for a shard that isSentOn, because decoding authenticates the whole payload.
func (r *reception) addShard(a *assembly, from *peer, shard *erasure.Shard, isSentOn bool) bool {
	if !isSentOn && r.sites.monitor.PassesValidShards(from.id) {
		return a.codeword.AddDeferred(shard)
	}
	return a.codeword.Add(shard)
}

func (r *reception) recordInvalidShard(from *peer) {
	r.limits.recordInvalidShard(from)
	r.sites.monitor.RecordInvalidShard(r.now, from.id)
}

// resumeCollecting follows a decoding that has dropped the shards at invalidIndexes. The siblings that sent them are at fault, and not the sender.
func (r *reception) resumeCollecting(a *assembly, invalidIndexes *erasure.IndexSet) {
	a.origins = slices.DeleteFunc(a.origins, func(origin shardOrigin) bool {
		if !invalidIndexes.Has(origin.index) {
			return false
		}
		a.held.Remove(origin.index)
		r.recordInvalidShard(origin.lastHop)
		return true
	})
	a.state, a.job = stateCollecting, nil
	r.senders.obtain(a.sender.id).collectingBytes += a.Length
}

// storeShard follows addShard.
func (r *reception) storeShard(a *assembly, origin shardOrigin) {
	a.held.Add(origin.index)
	a.origins = append(a.origins, origin)
	if len(a.origins) < a.CountDataShards() {
		return
	}
	a.state, a.job = stateValidating, &ValidateBatch{Codeword: a.codeword, HashPrefix: a.HashPrefix, assembly: a}
	r.senders.obtain(a.sender.id).collectingBytes -= a.Length
	r.validation.push(r.now, a.job, a.sender, r.shares.computeWeight(a.sender), a.Length)
}

// startAssembly returns nil if the broadcast is retired, wrongly signed or refused.
func (r *reception) startAssembly(from *peer, shard *erasure.Shard) *assembly {
	sender := r.findPeer(shard.Batcher)
	if sender == nil || sender == r.self || r.subscriptions.isUnsubscribed {
		return nil
	}
	state := r.senders.obtain(sender.id)
	isRetired := shard.Sequence <= state.retiredSequence || from != sender && r.mayBeReplay(state, shard.Sequence)
	if isRetired && (from != sender || r.now < state.retiredUntil) {
		return nil
	}
	collectingLimit := minCollectingBytes + receiverTolerance*r.capacity.getLoad()*r.capacity.getTargetDelay().Seconds()
	if !r.limits.mayOpenBroadcast(sender, from) || float64(state.collectingBytes) > collectingLimit {
		r.counters.RefusedShards++
		return nil
	}
	// The sender ignores its window, so more of its batches would only expire. An outpaced validator would have to fetch them.
	if !r.isOutpaced() && r.validation.hasWaitedSince(sender, r.now-r.stretchTimeout(r.capacity.getTargetDelay()+queueTarget)) {
		r.counters.ShedShards++
		return nil
	}
	var report Report
	codeword := r.openCodeword(sender.validator, shard)
	if codeword == nil || codec.Decode(shard.Metadata[:], &report) != nil {
		r.limits.recordInvalidShard(from)
		return nil
	}
	isWithinOwnRate, isWithinFirmRate := r.limits.admitBatch(sender, shard.Length)
	if !isWithinOwnRate || r.isOverrunning(sender) {
		r.limits.penalizeOverrun(sender)
		r.counters.RefusedShards++
		return nil
	}
	if isRetired {
		state.retiredSequence = 0
	}
	a := r.addAssembly(&shard.Header, report, sender, codeword)
	if !isWithinFirmRate {
		// It is remembered, or each further shard would count as another batch of its sender.
		a.state, a.codeword = stateFailed, nil
		r.counters.RefusedShards++
		return nil
	}
	a.origins = make([]shardOrigin, 0, a.CountDataShards())
	// Any validator that has seen a header can claim its prefix.
	if first := r.unfinished[a.HashPrefix]; first == nil || first.sender == sender {
		r.unfinished[a.HashPrefix] = a
	}
	state.relayTokens = min(state.relayTokens+r.computeMaxRelayShare()*float64(a.ShardCount), maxRelayTokens)
	state.collectingBytes += a.Length
	r.limits.addHeldCharge(sender, classOtherFirms, computeCharge(a.Length))
	r.shares.recordBroadcast(sender, a.countShardBytes(), report)
	a.senderRate = r.shares.getRate(sender)
	if sender.id == r.chain.getBatcher() && report.BaseDelay > 0 {
		r.capacity.recordReport(report.BaseDelay)
	}
	return a
}

// mayBeReplay reports a relayed broadcast that is too old, or from before this validator's start. A relay could replay
// a sender's broadcasts to a validator that has not seen them, and so get that sender penalized.
func (r *reception) mayBeReplay(state *broadcastState, sequence uint64) bool {
	precedes := func(limit uint64, margin time.Duration) bool {
		return limit-min(sequence, limit) > uint64(margin.Microseconds())
	}
	firstSequence := cmp.Or(state.firstSequence, r.clockOrigin+uint64(r.startTime.Microseconds()))
	return precedes(r.getClockSequence(), maxSequenceAge) || precedes(firstSequence, maxRelayDelay)
}

// isOverrunning reports whether sender, which is no batcher, exceeds its share and goes on while a whole window of
// its earlier broadcasts is stalled. An honest sender whose window overran its link has slowed down by then, or most of
// its broadcasts arrive.
//
// A validator that is behind or outpaced cannot tell: it loses shards itself, and would have to fetch every batch that it refuses.
func (r *reception) isOverrunning(sender *peer) bool {
	if r.subscriptions.lagBlockCount > 0 || r.isOutpaced() {
		return false
	}
	stalled, rate := r.stalled[sender], r.shares.getRate(sender)
	if stalled.byteCount <= stalled.deliveredBytes || float64(stalled.byteCount) <= 2*maxBatchBytes+rate*r.capacity.getTargetDelay().Seconds() || rate < stalled.peakRate/2 {
		return false
	}
	return r.shares.exceedsShare(sender, max(r.capacity.getLoad(), minExcessLoad)) && !r.chain.isBatcher(sender.id)
}

// hasStalledBroadcast reports that a broadcast of sender has lacked shards for the target delay.
func (r *reception) hasStalledBroadcast(sender *peer) bool { return r.stalled[sender].byteCount > 0 }

func (r *reception) addAssembly(header *erasure.Header, report Report, sender *peer, codeword Codeword) *assembly {
	a := &assembly{Header: *header, report: report, sender: sender, codeword: codeword, startTime: r.now, repairWaitEnd: r.now, lastRepairTime: distantPast}
	// Any other validator could feign loss or jitter.
	a.isSampled = sender == r.self || r.chain.isBatcher(sender.id)
	r.assemblies, r.byID[a.ID] = append(r.assemblies, a), a
	return a
}

func (r *reception) relayShard(a *assembly, message *ShardMessage) {
	a.relayed.Add(message.Index)
	if state := r.senders.obtain(a.sender.id); state.relayTokens > -initialRelayTokens {
		state.relayTokens--
		r.broadcastShard(message.Kind, message.Shard)
	}
}

// broadcastShard sends an assigned shard to every subscribed validator.
func (r *reception) broadcastShard(assignmentKind Kind, shard erasure.Shard) {
	relayed := &ShardMessage{Kind: KindRelayed, Shard: shard}
	if assignmentKind == KindReassigned {
		relayed.Kind = KindRepaired
	}
	r.sites.relayShard(relayed)
}

// computeSiteDelay returns how long this validator leaves the repair or fetch of a batch to its siblings.
func (r *reception) computeSiteDelay(hashPrefix uint64) time.Duration {
	return time.Duration(r.sites.countRequestRounds(hashPrefix)) * (r.stretchTimeout(r.capacity.getBaseDelay()) + r.computeQueueMargin())
}

// expediteBroadcast gives the broadcast of a required batch repair without delay, or the next free worker. It returns how long
// after the requirement that broadcast is still likely to be faster than a fetch.
func (r *reception) expediteBroadcast(hashPrefix uint64) time.Duration {
	a := r.unfinished[hashPrefix]
	switch {
	case a == nil:
		return 0
	case a.state == stateValidating:
		r.validation.expediteJob(a.job)
		return never
	}
	// A proposal takes one hop and a batch two, so the last shards are often still on their way.
	a.isRequired = true
	if 2*len(a.origins) > a.CountDataShards() {
		return r.stretchTimeout(r.conditions.spread/2 + r.capacity.getBaseDelay())
	}
	return r.stretchTimeout(r.conditions.spread/2 + busyMaintenanceInterval)
}

// releaseBatch stops collecting a batch that came another way.
func (r *reception) releaseBatch(hashPrefix uint64) {
	if a := r.unfinished[hashPrefix]; a != nil && a.state == stateCollecting {
		r.finishAssembly(a, stateReleased)
	}
}

// cancelBatch is releaseBatch for a batch that needs no validation either.
func (r *reception) cancelBatch(hashPrefix uint64) {
	if a := r.unfinished[hashPrefix]; a != nil && (a.state == stateCollecting || r.validation.cancel(a.job)) {
		r.finishAssembly(a, stateReleased)
	}
}

// recordCertified ignores a batch that is validated here, because any sender can claim its prefix for another broadcast.
func (r *reception) recordCertified(hashPrefix uint64) {
	a := r.unfinished[hashPrefix]
	if a != nil && a.state == stateValidating && r.now-a.job.item.EnqueueTime > queueTarget && !r.store.hasValidated(hashPrefix) {
		r.markOutpaced()
	}
}

func (r *reception) markOutpaced() {
	r.outpacedUntil = r.now + lossTimeout + r.chain.head.RoundInterval
	r.subscriptions.recordMiss()
}

// isOutpaced reports that a quorum has lately certified a batch that was waiting for a worker here, or has been blocks ahead
// while one waited. That wait is then this validator's own shortage of CPU time, and no congestion of the network.
func (r *reception) isOutpaced() bool { return r.now < r.outpacedUntil }

// IsOutpaced reports that this validator has lately had too little CPU time to follow the ledger.
func (c *Core) IsOutpaced() bool { return c.reception.isOutpaced() }

func (r *reception) finishAssembly(a *assembly, state assemblyState) {
	if a.state == stateCollecting {
		r.senders.obtain(a.sender.id).collectingBytes -= a.Length
	}
	a.state, a.origins, a.job = state, nil, nil
	if state != stateComplete {
		a.codeword = nil
	}
	if r.unfinished[a.HashPrefix] == a {
		delete(r.unfinished, a.HashPrefix)
	}
	r.limits.addHeldCharge(a.sender, classOtherFirms, -computeCharge(a.Length))
}

// maintainBroadcasts repairs, measures and retires broadcasts.
func (r *reception) maintainBroadcasts() {
	// A validator that is behind sees the manifests late, so recordCertified misses that its workers verify certified batches.
	if r.subscriptions.lagBlockCount > 1 && r.validation.getLongestWait(r.now) > queueTarget {
		r.markOutpaced()
	}
	clear(r.stalled)
	r.assemblies = slices.DeleteFunc(r.assemblies, func(a *assembly) bool {
		age := r.now - a.startTime
		switch {
		case a.state == stateCollecting && r.now < r.computeRepairTime(a):
			a.repairWaitEnd = r.now
		case a.state == stateCollecting && r.now >= a.repairWaitEnd+r.computeSiteDelay(a.HashPrefix):
			r.requestRepair(a)
		case a.state == stateComplete && r.store.findPrefix(a.HashPrefix) == nil:
			a.state, a.codeword = stateReleased, nil
		case a.state == stateComplete && a.outbound != nil:
			r.recordDeliveries(a)
			r.reassignShards(a)
		}
		if a.state != stateFailed && age > r.stretchTimeout(r.capacity.getTargetDelay()) && age < r.stretchTimeout(lossTimeout) {
			stalled := r.stalled[a.sender]
			if a.state == stateCollecting {
				stalled.byteCount, stalled.peakRate = stalled.byteCount+a.Length, max(stalled.peakRate, a.senderRate)
			} else {
				stalled.deliveredBytes += a.Length
			}
			r.stalled[a.sender] = stalled
		}
		if a.isSampled && a.state != stateFailed && age >= r.stretchTimeout(2*r.conditions.spread+queueTarget) && r.now >= a.computeQuietTime() {
			a.isSampled = false
			r.conditions.recordArrivals(a)
		}
		if age < r.stretchTimeout(assemblyLifetime) || a.codeword != nil && age < r.stretchTimeout(maxAssemblyLifetime) {
			return false
		}
		// Catch-up would have to download it again.
		if a.state == stateValidating && (r.subscriptions.lagBlockCount > 0 || !r.validation.remove(a.job)) {
			return false
		}
		r.retireAssembly(a)
		return true
	})
}

func (r *reception) retireAssembly(a *assembly) {
	delete(r.byID, a.ID)
	if a.outbound != nil {
		return
	}
	if a.isUnfinished() {
		r.finishAssembly(a, stateFailed)
		r.counters.AbandonedBatches++
	}
	state := r.senders.obtain(a.sender.id)
	state.retiredSequence, state.retiredUntil = max(state.retiredSequence, a.Sequence), r.now+retirementLifetime
}
