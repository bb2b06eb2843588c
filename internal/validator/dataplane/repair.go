package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

const (
	// maxDuplicatedRepair is the largest deficit that is requested twice over, to survive a loss or a peer that
	// lacks the same shards. A larger one is split between two peers.
	maxDuplicatedRepair = 16
	// senderRepairFanIn is the expected number of validators that ask the sender itself in one attempt.
	senderRepairFanIn = 16
)

// computeEchoTimeout is the time of three hops, for an echo of two.
func (r *reception) computeEchoTimeout() time.Duration {
	return r.stretchTimeout(max(r.capacity.getBaseDelay(), r.conditions.spread) + 2*timerMargin)
}

// computeOverdueTime returns when the first-attempt shards of a should have arrived.
func (r *reception) computeOverdueTime(a *assembly) time.Duration {
	// The spread counts from the first two-hop arrival. An assignment can precede that by a whole hop.
	if a.relayedCount == 0 {
		return a.startTime + max(2*r.conditions.computeRepairDelay(), r.computeEchoTimeout())
	}
	return a.firstArrivalTime + r.stretchTimeout(r.conditions.computeRepairDelay())
}

// computeQueueMargin returns how much later than usual a shard may be without being lost. Treating a queue
// as loss would lengthen it.
func (r *reception) computeQueueMargin() time.Duration {
	if r.shares.hasAnyBacklog() {
		return queueTarget
	}
	return 0
}

// computeRepairTime returns when the repair of a may start.
func (r *reception) computeRepairTime(a *assembly) time.Duration {
	switch {
	case a.isRequired:
		return r.computeOverdueTime(a)
	case r.limits.wasPenalized(a.sender) || r.chain.isBlockOverdue(r.now):
		return never
	case a.arrivalCount == 0:
		// It started with an offer or a reassigned shard, so the first attempt is over.
		return a.startTime + r.conditions.jitter
	}
	return max(r.computeOverdueTime(a), a.computeQuietTime()) + r.computeQueueMargin()
}

// offerShard lets a validator that lacks an overdue broadcast repair it before a proposal lists it. That validator may
// have no shard at all, or none from a peer with the whole batch.
func (r *reception) offerShard(to *peer, id erasure.ID) {
	if a := r.byID[id]; a != nil && a.state == stateComplete && !r.hasStalledBroadcast(a.sender) && r.now >= r.computeRepairTime(a) {
		r.sendRepair(to, a, r.random.IntN(a.CountDataShards()))
	}
}

func (r *reception) sendRepair(to *peer, a *assembly, index int) {
	if a.codeword.ProveShard(index) {
		r.sendMessage(to, &ShardMessage{Kind: KindRepaired, Shard: a.codeword.GetShard(index)})
	}
}

// requestRepair pulls the missing data shards of an overdue broadcast from two peers that sent some of it. It asks
// only for what was lost, so the receiver still gets about one copy. It backs off unless a proposal waits for the batch.
func (r *reception) requestRepair(a *assembly) {
	if len(a.origins) == 0 || r.now < r.computeRepairTime(a) {
		return
	}
	// A request and its reply take two of the base delay's three hops.
	interval := r.stretchTimeout(max(r.conditions.computeRepairDelay(), r.capacity.getBaseDelay()*2/3))
	if !a.isRequired {
		interval = interval << a.repairCount / 2
	}
	if r.now-a.lastRepairTime < interval {
		return
	}
	first, second := a.origins[r.random.IntN(len(a.origins))].relay, a.origins[r.random.IntN(len(a.origins))].relay
	// The latest relay has often answered the previous request, so it has the whole batch.
	if a.repairCount > 0 {
		first = a.origins[len(a.origins)-1].relay
	}
	// If no relay completed the broadcast, only the sender has all shards.
	if a.repairCount > 0 && r.random.IntN(len(r.current)) < senderRepairFanIn {
		second = a.sender
	}
	a.repairCount++
	a.lastRepairTime = r.now

	var indexes [2]erasure.IndexSet
	dataCount := a.CountDataShards()
	deficit := dataCount - len(a.origins)
	// A peer that is still collecting has only some shards, so each attempt starts at another index.
	for index, count := r.random.IntN(dataCount), 0; count < deficit; index = (index + 1) % dataCount {
		if a.held.Has(index) {
			continue
		}
		indexes[count%2].Add(index)
		if deficit <= maxDuplicatedRepair {
			indexes[(count+1)%2].Add(index)
		}
		count++
	}
	r.sendMessage(first, &RepairRequest{ID: a.ID, Indexes: indexes[0]})
	r.sendMessage(second, &RepairRequest{ID: a.ID, Indexes: indexes[1]})
	r.counters.RepairRequests++
}

// handleRepairRequest serves each firm its weight's part of the capacity, which is more than honest requests, spread
// over all validators, come to.
func (r *reception) handleRepairRequest(from *peer, request *RepairRequest) {
	a := r.byID[request.ID]
	if a == nil || a.state != stateComplete && a.state != stateCollecting {
		return
	}
	bytesPerSecond := r.capacity.getRate() * from.firm.weight
	for index := range a.CountDataShards() {
		if !request.Indexes.Has(index) || a.state == stateCollecting && !a.held.Has(index) {
			continue
		}
		if !r.takeTokens(r.servedBytes.obtain(from.firm.id), bytesPerSecond, max(bytesPerSecond, 2*maxBatchBytes), a.ComputeShardBytes()) {
			return
		}
		r.sendRepair(from, a, index)
	}
}
