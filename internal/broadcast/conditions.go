package broadcast

import (
	"math"
	"time"
)

const (
	initialSpread = 400 * time.Millisecond
	maxSpread     = 1500 * time.Millisecond
	initialEcho   = 400 * time.Millisecond
	timerMargin   = 30 * time.Millisecond
	// A few late or replayed shards stretch the range of arrival times but not the jitter. So the spread is
	// at most spreadPerJitter times the jitter, plus regionSpread for a few distant relays.
	spreadPerJitter, regionSpread = 3, 160 * time.Millisecond

	// Parity beyond the expected loss lets a receiver skip the slowest shards. That gains little on
	// steady links and much on jittery ones, so it rises linearly between these points.
	// journal/erasure-parity.md has the measurements.
	lowJitter, lowJitterSurplus   = 120 * time.Millisecond, 0.10
	highJitter, highJitterSurplus = 170 * time.Millisecond, 0.52

	// economySurplus and normalDeliveryRatio replace the measurements after congestion.
	economySurplus, normalDeliveryRatio = 0.3, 0.98

	minDeliveryRatio = 0.4
)

// conditions are moving averages of what the network does to broadcasts. All but the echo time are
// measured on every batcher's broadcasts, so a new batcher starts with current values.
type conditions struct {
	spread, jitter time.Duration
	deliveryRatio  float64
	// echo is the time from assigning a shard to receiving it from its relay.
	echo, echoDeviation time.Duration
}

func newConditions() conditions {
	return conditions{spread: initialSpread, jitter: (lowJitter + highJitter) / 2, deliveryRatio: 1, echo: initialEcho, echoDeviation: initialEcho / 4}
}

// recordArrivals samples a broadcast whose first-attempt shards have had time to arrive. A sample
// weighs by its shard count, because a few shards say little.
func (c *conditions) recordArrivals(a *assembly) {
	if a.state == stateRefused {
		return
	}
	weight := min(float64(a.shardCount)/128, 0.125)
	c.deliveryRatio += weight * (float64(a.arrivalCount)/float64(a.shardCount) - c.deliveryRatio)
	if !a.thirdQuartileTime.IsZero() {
		// A pause of this process stretches one sample, so each may only double the estimate.
		c.jitter += time.Duration(weight * float64(min(a.thirdQuartileTime.Sub(a.firstQuartileTime), 2*c.jitter+timerMargin)-c.jitter))
	}
	// The range of a few shards is noise, which a batcher that withholds the others could inject.
	if count := time.Duration(a.arrivalCount); count > 1 && 2*a.arrivalCount > a.shardCount {
		// The range of count uniform samples covers (count-1)/(count+1) of the whole range.
		sample := min(a.lastArrivalTime.Sub(a.firstArrivalTime)*(count+1)/(count-1), maxSpread, spreadPerJitter*c.jitter+regionSpread)
		c.spread += time.Duration(weight * float64(sample-c.spread))
	}
}

func (c *conditions) recordEcho(sample time.Duration) {
	c.echoDeviation += ((sample - c.echo).Abs() - c.echoDeviation) / 32
	c.echo += (sample - c.echo) / 32
}

func (c *conditions) computeEchoTimeout() time.Duration {
	return min(c.echo+7*c.echoDeviation/2+timerMargin, maxSpread)
}

func (c *conditions) computeRepairDelay() time.Duration { return c.spread*9/8 + timerMargin }

// countShards returns the number of shards to send so that dataCount of them arrive early.
func (c *conditions) countShards(dataCount int) int {
	fraction := min(max(float64(c.jitter-lowJitter)/float64(highJitter-lowJitter), 0), 1)
	return addParity(dataCount, lowJitterSurplus+fraction*(highJitterSurplus-lowJitterSurplus), c.deliveryRatio)
}

func addParity(dataCount int, surplus, deliveryRatio float64) int {
	ratio := max(deliveryRatio, minDeliveryRatio)
	// A small broadcast needs more than the proportional surplus to cover three standard deviations of loss.
	extra := max(surplus*float64(dataCount), 1+3*math.Sqrt(float64(dataCount)*(1-ratio)))
	return min(int(math.Ceil((float64(dataCount)+extra)/ratio)), dataCount+maxParityShards)
}
