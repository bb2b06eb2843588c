package dataplane

import (
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

const (
	initialSpread = 400 * time.Millisecond
	maxSpread     = 1500 * time.Millisecond
	timerMargin   = 30 * time.Millisecond
	// A few late or replayed shards stretch the range of arrival times but not the jitter. So the spread is
	// at most spreadPerJitter times the jitter, plus regionSpread for a few distant relays.
	spreadPerJitter, regionSpread = 3, 160 * time.Millisecond

	// Parity beyond the expected loss lets a receiver skip the slowest shards. That gains little on
	// steady links and much on jittery ones, so it rises linearly between these points.
	// journal/decisions/erasure-parity.md has the measurements.
	lowJitter, lowJitterSurplus   = 120 * time.Millisecond, 0.10
	highJitter, highJitterSurplus = 170 * time.Millisecond, 0.52

	// Another validator's broadcast shows at most the loss that faulty relays can cause, because its sender can feign any.
	minDeliveryRatio, minForeignDeliveryRatio = 0.4, 2.0 / 3
	// During a backlog, parity assumes that at least minBacklogDelivery of the baseline delivery ratio arrives.
	minBacklogDelivery = 0.85
)

// arrivals records when the first-attempt shards of one broadcast came, also after its completion.
type arrivals struct {
	arrived                              erasure.IndexSet
	arrivalCount, relayedCount           int
	firstArrivalTime, lastArrivalTime    time.Duration
	firstQuartileTime, thirdQuartileTime time.Duration
	// isSampled reports that the conditions are still to be updated from it.
	isSampled bool
}

// recordArrival reports whether message is a first-attempt shard that had not arrived.
func (a *assembly) recordArrival(now time.Duration, message *ShardMessage) bool {
	if message.Kind != KindRelayed && message.Kind != KindAssigned || a.arrived.Has(message.Index) {
		return false
	}
	a.arrived.Add(message.Index)
	if 4*a.arrivalCount < a.ShardCount {
		a.firstQuartileTime = now
	}
	if 4*a.arrivalCount <= 3*a.ShardCount {
		a.thirdQuartileTime = now
	}
	a.arrivalCount++
	// An assignment takes one hop and says nothing about the spread of two-hop arrivals.
	if message.Kind == KindRelayed {
		if a.relayedCount++; a.relayedCount == 1 {
			a.firstArrivalTime = now
		}
		a.lastArrivalTime = now
	}
	return true
}

// conditions are moving averages of what the network does to broadcasts. They are measured on the
// batchers' broadcasts too, so a new sender starts with current values.
type conditions struct {
	// spread is the time from a broadcast's first to its last shard, and jitter the interquartile range.
	spread, jitter time.Duration
	// deliveryRatio is the fraction of shards that arrive without repair, and ownDeliveryRatio that of this validator's broadcasts.
	deliveryRatio, ownDeliveryRatio float64
}

var initialConditions = conditions{spread: initialSpread, jitter: (lowJitter + highJitter) / 2, deliveryRatio: 1, ownDeliveryRatio: 1}

// recordArrivals samples a broadcast whose first-attempt shards have had time to arrive. A sample weighs by
// its shard count, because a few shards say little.
func (c *conditions) recordArrivals(a *assembly) {
	weight := min(float64(a.ShardCount)/128, 0.125)
	ratio := float64(a.arrivalCount) / float64(a.ShardCount)
	if a.outbound == nil {
		ratio = max(ratio, minForeignDeliveryRatio)
	} else {
		c.ownDeliveryRatio += min(float64(a.ShardCount)/128, 0.5) * (ratio - c.ownDeliveryRatio)
	}
	c.deliveryRatio += weight * (ratio - c.deliveryRatio)
	if 4*a.arrivalCount > 3*a.ShardCount {
		// A pause of this process stretches one sample, so each may only double the estimate.
		c.jitter += scaleDuration(min(a.thirdQuartileTime-a.firstQuartileTime, 2*c.jitter+timerMargin)-c.jitter, weight)
	}
	// The range of a few shards is noise, which a batcher that withholds the others could inject.
	if count := time.Duration(a.arrivalCount); count > 1 && 2*a.arrivalCount > a.ShardCount {
		// The range of count uniform samples covers (count-1)/(count+1) of the whole range.
		sample := min((a.lastArrivalTime-a.firstArrivalTime)*(count+1)/(count-1), maxSpread, spreadPerJitter*c.jitter+regionSpread)
		c.spread += scaleDuration(sample-c.spread, weight)
	}
}

func (c *conditions) computeRepairDelay() time.Duration { return c.spread*9/8 + timerMargin }

// Parity determines the shard count of a broadcast.
type Parity struct {
	// Surplus is the part of the data shards by which the arriving ones should exceed them.
	Surplus       float64
	DeliveryRatio float64
}

// computeParity skips the slowest shards only while bandwidth is spare: queues look like jitter, and more
// parity would lengthen them.
func (c *conditions) computeParity(hasBacklog bool) Parity {
	parity := Parity{Surplus: lowJitterSurplus, DeliveryRatio: max(c.deliveryRatio, minDeliveryRatio)}
	if !hasBacklog {
		fraction := min(max(float64(c.jitter-lowJitter)/float64(highJitter-lowJitter), 0), 1)
		parity.Surplus += fraction * (highJitterSurplus - lowJitterSurplus)
	}
	return parity
}

// CountShards returns the number of shards to send for a payload of byteCount.
func (p Parity) CountShards(byteCount int) int {
	dataCount := float64(erasure.CountDataShards(byteCount))
	// A small broadcast needs more than the proportional surplus to cover three standard deviations of loss.
	extra := max(p.Surplus*dataCount, 1+3*math.Sqrt(dataCount*(1-p.DeliveryRatio)))
	return int(min(math.Ceil((dataCount+extra)/p.DeliveryRatio), dataCount+erasure.MaxParityShards))
}
