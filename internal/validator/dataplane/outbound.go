package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

const maxReassignments = 2

// A second copy of each assignment adds one shard in len(current) to what a validator receives, so it needs
// minCopyingValidators. From copySurplus of parity on, the jitter is high and the bandwidth is spare.
const minCopyingValidators, copySurplus = 32, (lowJitterSurplus + highJitterSurplus) / 2

// outbound tracks which shards of this validator's own broadcast came back from their relays.
type outbound struct {
	flight *flight
	// firstRelays and relays have the first and the latest relay of each shard.
	firstRelays, relays []*peer
	echoed              erasure.IndexSet
	echoCount           int
	attemptTime         time.Duration
	reassignmentCount   int
	isFinished          bool
	// probes have repeated the first shards. firstEchoes and probeEchoes have the shards that firstRelays and probes echoed.
	probes                   []*peer
	firstEchoes, probeEchoes erasure.IndexSet
	hasRecordedDeliveries    bool
}

func (o *outbound) markEchoed(index int) {
	if !o.echoed.Has(index) {
		o.echoed.Add(index)
		o.echoCount++
	}
}

// sendCodeword starts the broadcast of this validator's own batch.
func (r *reception) sendCodeword(codeword Codeword, f *flight) {
	header := codeword.GetShard(0).Header
	relays, probes := r.relays.selectRelays(header.ShardCount, r.conditions.spread, r.shares.hasAnyBacklog())
	a := r.addAssembly(&header, Report{}, r.self, codeword)
	a.state, a.outbound = stateComplete, &outbound{flight: f, firstRelays: relays, relays: slices.Clone(relays), probes: probes, attemptTime: r.now}
	for index, relay := range relays {
		r.assignShard(a, KindAssigned, index, relay)
	}
	// A probe repeats a shard, so the shard count and the measured delivery ratio exclude it.
	for index, relay := range probes {
		r.assignShard(a, KindReassigned, index, relay)
	}
	r.counters.SentBatches++
}

// copyAssignments follows sendCodeword. A relay passes on the earlier of two copies, which cuts the jitter of the first hop.
func (r *reception) copyAssignments(codeword Codeword, parity Parity) {
	if parity.Surplus < copySurplus || len(r.current) < minCopyingValidators || r.chain.head.RoundInterval >= turnDuration {
		return
	}
	for index, relay := range r.byID[codeword.GetShard(0).ID].outbound.firstRelays {
		if relay != r.self {
			r.sendMessage(relay, &ShardMessage{Kind: KindAssigned, Shard: codeword.GetShard(index)})
		}
	}
}

func (r *reception) assignShard(a *assembly, kind Kind, index int, relay *peer) {
	message := &ShardMessage{Kind: kind, Shard: a.codeword.GetShard(index)}
	if relay != r.self {
		r.sendMessage(relay, message)
		return
	}
	r.broadcastShard(kind, message.Shard)
	a.outbound.markEchoed(index)
	if a.recordArrival(r.now, message) {
		r.capacity.recordShard(a.ComputeEncodedBytes())
	}
}

func (r *reception) recordEcho(relay *peer, a *assembly, message *ShardMessage) {
	if r.now <= r.computeOverdueTime(a) {
		r.relays.recordEcho(relay)
	}
	o := a.outbound
	if message.Index < len(o.probes) && o.probes[message.Index] == relay {
		o.probeEchoes.Add(message.Index)
	}
	if o.firstRelays[message.Index] == relay {
		o.firstEchoes.Add(message.Index)
	}
	if o.relays[message.Index] == relay || o.firstRelays[message.Index] == relay {
		o.markEchoed(message.Index)
		r.echoedTime = max(r.echoedTime, a.startTime)
	}
}

// recordDeliveries rates the relays once a broadcast has had its target delay. If most of them missed it, the cause
// is this validator's own link, a partition or the load.
func (r *reception) recordDeliveries(a *assembly) {
	o := a.outbound
	if o.hasRecordedDeliveries || r.now-a.startTime < r.stretchTimeout(r.capacity.getTargetDelay()) {
		return
	}
	if o.hasRecordedDeliveries = true; 2*o.echoCount < a.ShardCount {
		return
	}
	for index, relay := range o.firstRelays {
		r.relays.recordDelivery(relay, o.firstEchoes.Has(index))
	}
	for index, relay := range o.probes {
		r.relays.recordDelivery(relay, o.probeEchoes.Has(index))
	}
}

// reassignShards marks the relays that missed the echo timeout. If too few shards came back to decode, it
// sends the missing ones through other relays, which spares every receiver a pull.
func (r *reception) reassignShards(a *assembly) {
	o := a.outbound
	if o.isFinished || r.self == nil || r.now < max(o.attemptTime+r.computeEchoTimeout(), a.computeQuietTime())+r.computeQueueMargin() {
		return
	}
	if a.relayedCount == 0 && !r.relays.isSelfQuorum() && r.echoedTime <= a.startTime {
		return // No later broadcast has an echo, so nobody hears this validator or every echo is still queued.
	}
	var missing []int
	silentCount := 0
	for index, relay := range o.relays {
		if o.echoed.Has(index) {
			continue
		}
		if missing = append(missing, index); r.relays.recordMissedShard(relay, o.attemptTime) {
			silentCount++
		}
	}
	if silentCount > (a.ShardCount-a.CountDataShards())/2 && 2*o.echoCount >= a.ShardCount {
		o.flight.isSample = false
	}
	if o.isFinished = o.echoCount >= a.CountDataShards() || o.reassignmentCount >= maxReassignments; o.isFinished {
		return
	}
	o.attemptTime = r.now
	o.reassignmentCount++
	relays, _ := r.relays.selectRelays(len(missing), r.conditions.spread, r.shares.hasAnyBacklog())
	for offset, index := range missing {
		o.relays[index] = relays[offset]
		r.assignShard(a, KindReassigned, index, relays[offset])
	}
	r.counters.ReassignedShards += uint64(len(missing))
}
