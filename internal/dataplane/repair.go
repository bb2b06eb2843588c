package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/erasure"
)

const (
	// maxDuplicatedRepair is the largest deficit that is requested twice over, to survive one loss. A larger
	// one is split between two peers.
	maxDuplicatedRepair = 4
	// batcherRepairFanIn is the expected number of validators that ask the batcher itself in one attempt.
	batcherRepairFanIn = 16
	// batcherRepairShare is the part of the retry budget that one batcher's broadcasts may use.
	batcherRepairShare = 0.5
)

// computeOverdueTime returns when the first-attempt shards of a should have arrived.
func (c *Core) computeOverdueTime(a *assembly) time.Duration {
	// The spread counts from the first two-hop arrival. An assignment can precede that by a whole hop.
	if a.relayedCount == 0 {
		return a.startTime + max(2*c.conditions.computeRepairDelay(), c.computeEchoTimeout())
	}
	return a.firstArrivalTime + c.conditions.computeRepairDelay()
}

// computeQuietTime returns when the first-attempt shards of a have stopped. While they trickle in, the missing
// ones are more likely queued than lost.
func (c *Core) computeQuietTime(a *assembly) time.Duration {
	last := max(a.lastArrivalTime, a.startTime)
	return last + (last-a.startTime)/2
}

// computeQueueAllowance returns how much later than usual a shard may be without being lost. Treating a queue
// as loss would lengthen it.
func (c *Core) computeQueueAllowance(quorumDelay time.Duration) time.Duration {
	if c.isCongested() || c.ledger.load > headroomFactor*c.getUsualRate() {
		return min(max(quorumDelay-c.getBaseDelay(), maxQueueTarget), maxSpread)
	}
	return 0
}

// requestRepair pulls the missing data shards of an overdue broadcast from two peers that sent some of it.
func (c *Core) requestRepair(a *assembly) {
	if a.heldCount == 0 || c.now < max(c.computeOverdueTime(a), c.computeQuietTime(a))+c.computeQueueAllowance(a.peer.asBatcher.report.QuorumDelay) {
		return
	}
	// A request and its reply take two of the base delay's three hops.
	if c.now-a.lastRepairTime < max(c.conditions.computeRepairDelay(), c.getBaseDelay()*2/3)<<a.repairCount/2 {
		return
	}
	deficit := a.CountDataShards() - a.heldCount
	// Each firm has a part of the budget, so broadcasts that are never completed do not take that of the others.
	limit, share := c.computeRetryLimit(), a.firm.weight
	if a.isElected {
		share = batcherRepairShare
	}
	limit.rate, limit.burst = share*limit.rate, share*limit.burst
	byteCount := deficit * a.ComputeShardBytes()
	if a.isFlood || !a.firm.repairedBytes.hasTokens(c.now, limit) || !c.takeRetryBudget(byteCount) {
		return
	}
	a.firm.repairedBytes.charge(c.now, limit, byteCount)
	random := c.config.Random
	first, second := a.senders[random.IntN(len(a.senders))], a.senders[random.IntN(len(a.senders))]
	// If no relay completed the broadcast, only the batcher has the shards.
	if a.repairCount > 0 && random.IntN(c.countValidators()) < batcherRepairFanIn {
		second = a.peer
	}
	a.repairCount++
	a.lastRepairTime = c.now

	var indexes [2]erasure.IndexSet
	for index, count := 0, 0; count < deficit; index++ {
		if a.held.Has(index) {
			continue
		}
		indexes[count%2].Add(index)
		if deficit <= maxDuplicatedRepair {
			indexes[(count+1)%2].Add(index)
		}
		count++
	}
	c.sendMessage(first, &RepairRequest{ID: a.ID, Indexes: indexes[0]})
	c.sendMessage(second, &RepairRequest{ID: a.ID, Indexes: indexes[1]})
	c.counters.RepairRequests++
}

// handleRepairRequest serves each firm its share of the payload rate, which is the most that honest requests,
// spread over all validators, come to.
func (c *Core) handleRepairRequest(sender *peer, request *RepairRequest) {
	a := c.reception.byID[request.ID]
	if a == nil || a.state != stateComplete {
		return
	}
	rate := c.computeRetryLimit().burst * sender.firm.weight
	limit := rateLimit{rate: rate, burst: max(rate, 2*maxBatchBytes)}
	for index := range a.CountDataShards() {
		if request.Indexes.Has(index) && sender.firm.servedBytes.tryCharge(c.now, limit, a.ComputeShardBytes()) {
			c.sendMessage(sender, &ShardMessage{Kind: KindRepaired, Shard: a.codeword.GetShard(index)})
		}
	}
}
