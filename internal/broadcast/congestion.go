package broadcast

import (
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// MaxCapacity is Status.Capacity without congestion, in payload bytes per second.
	MaxCapacity = 24e6
	minCapacity = 256e3
	// A decrease leaves at most minDecrease of the capacity, and at least maxDecrease of the load.
	minDecrease, maxDecrease = 0.95, 0.3

	controlInterval = 500 * time.Millisecond
	// A first decrease needs this many congested intervals in a row.
	congestedIntervalCount = 3
	// economyDuration is how long after a decrease validators save bytes at the cost of latency.
	economyDuration = 15 * time.Second

	// congestionLoss is the shard loss, above the baseline, that counts as congestion.
	congestionLoss = 0.07
	// congestionDelay is the wait for a worker, or for the CPU, that counts as congestion.
	congestionDelay = 200 * time.Millisecond
	// lossGrace keeps a sudden rise of jitter, which the spread follows late, from counting as loss.
	lossGrace       = 350 * time.Millisecond
	minSampleShards = 48
	// packetLossIntervals covers the time from sending a shard to counting it as lost.
	packetLossIntervals = 3
	// shardHopCount is the number of packets that must arrive for a shard to arrive.
	shardHopCount = 2
	// The baseline shrinks by baselineDecay in each interval, so that a wrong one does not last.
	maxBaselineLoss, baselineDecay = 0.5, 0.005
)

type lossSample struct{ shardCount, arrivalCount int }

// congestion estimates the payload rate that the links and CPUs carry. Every validator receives every
// broadcast, so each runs this controller on its own measurements and they reach similar values.
type congestion struct {
	capacity float64
	// load is the byte count of started broadcasts, which decays with a time constant of one second.
	load           float64
	loadUpdateTime time.Time

	intervalStart time.Time
	samples       map[protocol.ValidatorID]lossSample
	// packetCounts are those at the start of the last packetLossIntervals intervals, oldest first.
	packetCounts [packetLossIntervals]transport.PacketCounts
	// minDelay is the interval's shortest time from a broadcast's last needed shard to its delivery.
	minDelay       time.Duration
	congestedCount int
	decreaseTime   time.Time

	// baselineLoss is loss that a lower load does not cure, such as that of a damaged link.
	baselineLoss float64
	// episodeLoad and episodeLoss are those at the first of consecutive decreases, or 0.
	episodeLoad, episodeLoss float64
}

func newCongestion(now time.Time) congestion {
	return congestion{
		capacity: MaxCapacity, loadUpdateTime: now, intervalStart: now,
		samples: make(map[protocol.ValidatorID]lossSample), minDelay: -1,
	}
}

func (c *congestion) isEconomizing(now time.Time) bool {
	return now.Sub(c.decreaseTime) < economyDuration
}

func (c *congestion) addLoad(byteCount int, now time.Time) {
	c.load = c.load*math.Exp(-now.Sub(c.loadUpdateTime).Seconds()) + float64(byteCount)
	c.loadUpdateTime = now
}

// recordLoss ignores a broadcast from before the last decrease, which says nothing about the new rate.
func (c *congestion) recordLoss(a *assembly) {
	if a.state != stateRefused && a.startTime.After(c.decreaseTime) {
		sample := c.samples[a.batcher]
		c.samples[a.batcher] = lossSample{sample.shardCount + a.shardCount, sample.arrivalCount + a.arrivalCount}
	}
}

func (c *congestion) recordDelay(delay time.Duration) {
	if c.minDelay < 0 || delay < c.minDelay {
		c.minDelay = delay
	}
}

// takeLoss returns the lowest loss of any batcher with enough shards, or of the others together.
// Congestion affects every batcher, so a faulty one that withholds its own shards cannot imitate it.
func (c *congestion) takeLoss() (loss float64, isKnown bool) {
	loss = 1
	consider := func(sample lossSample) bool {
		if sample.shardCount >= minSampleShards {
			loss, isKnown = min(loss, 1-float64(sample.arrivalCount)/float64(sample.shardCount)), true
		}
		return sample.shardCount >= minSampleShards
	}
	var others lossSample
	for _, sample := range c.samples {
		if !consider(sample) {
			others = lossSample{others.shardCount + sample.shardCount, others.arrivalCount + sample.arrivalCount}
		}
	}
	if consider(others); isKnown {
		clear(c.samples)
	}
	return loss, isKnown
}

// update runs one control step if it is due. queueAge is that of the oldest undelivered complete broadcast.
func (c *congestion) update(now time.Time, queueAge time.Duration, packetCounts transport.PacketCounts) {
	c.addLoad(0, now)
	elapsed := now.Sub(c.intervalStart)
	if elapsed < controlInterval {
		return
	}
	loss, isLossKnown := c.takeLoss()
	// Dead and faulty relays also lose shards, but only the links lose packets.
	loss = min(loss, shardHopCount*packetCounts.ComputeLoss(c.packetCounts[0]))
	copy(c.packetCounts[:], c.packetCounts[1:])
	c.packetCounts[packetLossIntervals-1] = packetCounts
	if c.minDelay < 0 {
		c.minDelay = queueAge
	}
	isDelayed, isLossy := c.minDelay > congestionDelay, isLossKnown && loss > c.baselineLoss+congestionLoss
	c.intervalStart, c.minDelay = now, -1
	if isLossKnown {
		c.baselineLoss = max(min(c.baselineLoss-baselineDecay, loss), 0)
	}

	if !isDelayed && !isLossy {
		if isLossKnown || now.Sub(c.decreaseTime) > assemblyLifetime {
			c.congestedCount, c.episodeLoad = 0, 0
			// Growth is slow near the rate that failed, and quick once that is some seconds ago.
			quiet := now.Sub(c.decreaseTime).Seconds()
			limit := MaxCapacity
			if c.isEconomizing(now) {
				// A capacity that the load has not approached is untested.
				limit = min(limit, max(c.capacity, 1.5*c.load))
			}
			c.capacity = min(c.capacity*math.Exp(min(0.04+0.01*quiet*quiet, 1)*elapsed.Seconds()), limit)
		}
		return
	}
	// Delay has one cause, so it needs no third interval.
	if c.congestedCount++; isDelayed {
		c.congestedCount++
	}
	if c.congestedCount < congestedIntervalCount && !c.isEconomizing(now) {
		return
	}
	if !isDelayed && c.load < c.episodeLoad/3 && loss > 0.8*c.episodeLoss && loss <= maxBaselineLoss {
		c.baselineLoss, c.capacity, c.episodeLoad = loss, c.episodeLoad, 0
		return
	}
	if c.episodeLoad == 0 {
		c.episodeLoad, c.episodeLoss = c.load, loss
	}
	factor := 0.75
	if isLossy {
		factor = min(max(1-loss+c.baselineLoss, maxDecrease), 0.8)
	}
	// The decrease starts from the load, which every validator sees alike, so their capacities converge.
	// If the load does not follow, only this validator's link is congested, and a lower capacity cures nothing.
	floor := max(min(c.load*maxDecrease, c.capacity), minCapacity)
	c.capacity, c.decreaseTime = max(min(c.capacity*minDecrease, c.load*factor), floor), now
	clear(c.samples)
}
