package broadcast

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxDuplicatedRepair is the largest deficit that is requested twice over, to survive one loss.
	// A larger one is split between two peers.
	maxDuplicatedRepair = 4
	// batcherRepairFanIn is the expected number of validators that ask the batcher itself in one attempt.
	batcherRepairFanIn = 16

	servedShardsPerSecond     = 8000
	peerServedShardsPerSecond = 2000
)

// computeOverdueTime returns when the first-attempt shards of a should have arrived.
func (b *Broadcaster) computeOverdueTime(a *assembly) time.Time {
	// The spread counts from the first two-hop arrival. An assignment can precede that by a whole hop.
	if a.firstArrivalTime.IsZero() {
		return a.startTime.Add(max(2*b.conditions.computeRepairDelay(), b.conditions.computeEchoTimeout()))
	}
	return a.firstArrivalTime.Add(b.conditions.computeRepairDelay())
}

// requestRepair pulls the missing data shards of an overdue broadcast from two peers that sent some of it.
func (b *Broadcaster) requestRepair(a *assembly, now time.Time) {
	deficit := a.countDataShards() - a.heldCount
	if now.Before(b.computeOverdueTime(a)) || now.Sub(a.lastRepairTime) < b.conditions.computeRepairDelay()<<a.repairCount/2 {
		return
	}
	// Under congestion, the peers probably lack a badly damaged batch too. It is pulled whole later,
	// under the fetcher's congestion window.
	if b.congestion.isEconomizing(now) && deficit > max(a.countDataShards()/4, maxDuplicatedRepair) {
		return
	}
	first, second := a.sources[rand.IntN(len(a.sources))], a.sources[rand.IntN(len(a.sources))]
	// If no relay completed the broadcast, only the batcher has the shards.
	if a.repairCount > 0 && rand.IntN(len(b.relays.order)) < batcherRepairFanIn {
		second = a.batcher
	}
	a.repairCount++
	a.lastRepairTime = now

	var requests [2]indexSet
	for index, count := 0, 0; count < deficit; index++ {
		if a.held.has(index) {
			continue
		}
		requests[count%2].add(index)
		if deficit <= maxDuplicatedRepair {
			requests[(count+1)%2].add(index)
		}
		count++
	}
	for index, to := range [2]protocol.ValidatorID{first, second} {
		b.buffer = appendRepairRequest(b.buffer[:0], a.broadcastID, requests[index])
		b.config.Messenger.Send(transport.Data, to, b.buffer)
	}
	b.statistics.RepairRequests++
}

func (b *Broadcaster) handleRepairRequest(from protocol.ValidatorID, message []byte) {
	id, indexes, err := parseRepairRequest(message)
	a := b.assemblies[id]
	if err != nil || a == nil || a.state != stateComplete || b.shouldDropShard(id.batcher) {
		return
	}
	requester, now := &b.peers[from], time.Now()
	if requester.repairLimiter == nil {
		requester.repairLimiter = rate.NewLimiter(peerServedShardsPerSecond, peerServedShardsPerSecond/4)
	}
	for index := range a.countDataShards() {
		if !indexes.has(index) {
			continue
		}
		if !requester.repairLimiter.AllowN(now, 1) || !b.serveLimiter.AllowN(now, 1) {
			return
		}
		b.buffer = a.appendShard(b.buffer[:0], kindRepair, index)
		b.config.Messenger.Send(transport.Data, from, b.buffer)
		b.statistics.ServedShards++
	}
}
