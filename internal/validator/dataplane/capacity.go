package dataplane

import (
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
)

// journal/shared-window.md has the measurements behind these values.
const (
	// initialCapacity, in shard bytes a second, fits the slowest supported link of 100 Mbit/s.
	initialCapacity = 11e6
	// A load under minSurgeLoad fits any supported network.
	minSurgeLoad = initialCapacity / 2
	minCapacity  = 256 << 10
	// queueTarget is the queueing delay, of links and CPUs together, at which the capacity stops growing.
	queueTarget = 400 * time.Millisecond
	// Without a queue the capacity is fastGain times the load, and slowGain within congestionMemory of a queue.
	// With a queue it is at least minGain times the load.
	fastGain, slowGain, minGain = 2, 1.25, 0.9
	congestionMemory            = 8 * time.Second
	// Shard loss of toleratedLoss above the calm one is a full link, whose buffer is shorter than queueTarget.
	toleratedLoss = 0.03
	// A queue leaves the capacity calmHeadroom above the calm load.
	calmHeadroom = 1.5
	// Each calm turn restores recoveryShare of what the capacity lacks of the initial one.
	recoveryShare = 0.25

	initialBaseDelay, maxBaseDelay = time.Second, 1500 * time.Millisecond
)

// capacity estimates the shard bytes a second that more than two thirds of stake can receive and validate.
//
// The estimate is the load, which every validator sees, times a gain that falls as the quorum delay of this
// validator's batches rises above the base delay. All senders therefore reach nearly the same estimate with no
// message between them. Only a queue or a late round lowers it, so it survives idle periods.
//
// A slower path looks like a queue. So a queue takes the estimate no lower than the load that was last carried
// without a backlog, the calm load, and the base delay and the loss are measured again at that load.
type capacity struct {
	*environment
	bytesPerSecond, linkRate float64
	load, validatedLoad      meter
	// validationWait is Core.computeValidationWait.
	validationWait time.Duration

	// These have a sample for each calm turn.
	calmLoads, calmDeliveryRatios percentile.Window[float64]
	hasBacklog                    bool
	deliveryRatio                 float64
	congestionTime                time.Duration

	// baseDelays has one sample for each turn, so that faulty batchers' reports weigh by their stake. It is
	// ownDelay if this validator has measured one since the previous turn, and otherwise reportedDelay.
	baseDelays              percentile.Window[time.Duration]
	ownDelay, reportedDelay time.Duration
	latestDelay             time.Duration
}

func newCapacity(e *environment) *capacity {
	c := &capacity{
		environment: e, bytesPerSecond: initialCapacity, linkRate: math.Inf(1), deliveryRatio: 1, congestionTime: distantPast,
		baseDelays: percentile.NewWindow[time.Duration](recentBlockCount),
		calmLoads:  percentile.NewWindow[float64](recentBlockCount), calmDeliveryRatios: percentile.NewWindow[float64](recentBlockCount),
	}
	c.calmLoads.Add(0)
	c.calmDeliveryRatios.Add(1)
	return c
}

// getRate exceeds the link's rate by slowGain at most, which is the backlog from which the transport finds a higher one.
// While batches wait for a worker, it is under the workers' rate: one of many senders measures a quorum delay only rarely.
func (c *capacity) getRate() float64 {
	rate := min(c.bytesPerSecond, slowGain*c.linkRate)
	if gain := float64(c.getTargetDelay()) / float64(c.getBaseDelay()+c.validationWait); gain < 1 {
		return min(rate, max(gain*c.validatedLoad.getRate(c.now), minCapacity))
	}
	return rate
}

// setLinkRate ignores 0. A validator relays as much as it receives, so its own link bounds the load.
func (c *capacity) setLinkRate(bytesPerSecond float64) {
	if bytesPerSecond > 0 {
		c.linkRate = bytesPerSecond
	}
}

func (c *capacity) getLoad() float64 { return c.load.getRate(c.now) }

// getBaseDelay returns the time from a broadcast to a quorum's acknowledgments without queueing, which is three
// hops. Every timeout derives from it.
func (c *capacity) getBaseDelay() time.Duration {
	if c.baseDelays.Len() == 0 {
		return initialBaseDelay
	}
	return c.baseDelays.Get(50)
}

func (c *capacity) getTargetDelay() time.Duration { return c.getBaseDelay() + queueTarget }

// getReport returns the base delay to tell other validators, or 0 if none is known.
func (c *capacity) getReport() time.Duration {
	if c.ownDelay > 0 || c.baseDelays.Len() == 0 {
		return c.ownDelay
	}
	return c.getBaseDelay()
}

func (c *capacity) recordShard(byteCount int) { c.load.add(c.now, byteCount) }

func (c *capacity) recordValidation(shardBytes int) { c.validatedLoad.add(c.now, shardBytes) }

// recordReport takes the batcher's getReport.
func (c *capacity) recordReport(baseDelay time.Duration) { c.reportedDelay = baseDelay }

func (c *capacity) recordTurn() {
	if delay := c.ownDelay; delay > 0 {
		c.baseDelays.Add(delay)
	} else if c.reportedDelay > 0 {
		c.baseDelays.Add(min(c.reportedDelay, maxBaseDelay))
	}
	c.ownDelay, c.reportedDelay = 0, 0
	if c.isCalm() {
		c.calmDeliveryRatios.Add(c.deliveryRatio)
	}
	if !c.hasBacklog {
		c.calmLoads.Add(c.getLoad())
		c.bytesPerSecond += recoveryShare * max(initialCapacity-c.bytesPerSecond, 0)
	}
}

func (c *capacity) getCalmDeliveryRatio() float64 { return c.calmDeliveryRatios.Get(50) }

func (c *capacity) getFloor() float64 { return max(calmHeadroom*c.calmLoads.Get(50), minCapacity) }

// restartAtFloor applies during a late round. Its backlog leaves all senders at once, before any has measured a queue.
func (c *capacity) restartAtFloor() {
	c.bytesPerSecond, c.congestionTime = min(c.bytesPerSecond, max(c.getFloor(), minSurgeLoad)), c.now
}

// isSurging reports a load that no recent block has shown to fit.
func (c *capacity) isSurging() bool {
	return c.getLoad() > max(fastGain*c.calmLoads.Get(50), minSurgeLoad)
}

func (c *capacity) isCalm() bool { return !c.hasBacklog || c.bytesPerSecond <= c.getFloor() }

// update takes whether any sender has a backlog, and the share of shards that arrive.
func (c *capacity) update(hasBacklog bool, deliveryRatio float64, validationWait time.Duration) {
	c.hasBacklog, c.deliveryRatio, c.validationWait = hasBacklog, deliveryRatio, validationWait
}

// recordQuorumDelay takes the time from a broadcast of this validator to its quorum, and the highest load in that time.
func (c *capacity) recordQuorumDelay(delay time.Duration, peakLoad float64) {
	c.latestDelay = delay
	baseDelay := c.getBaseDelay()
	sample := min(delay, baseDelay)
	if c.isCalm() {
		sample = min(delay, maxBaseDelay)
	}
	if c.ownDelay == 0 {
		c.ownDelay = sample
	}
	c.ownDelay += (sample - c.ownDelay) / 4

	// The window, which is the capacity times the target delay, already slows the senders in proportion to the delay.
	gain := max(float64(baseDelay+queueTarget)/float64(delay), minGain)
	if delay < baseDelay+queueTarget/2 {
		gain = fastGain
	}
	if c.now-c.congestionTime < congestionMemory {
		gain = min(gain, slowGain)
	}
	if c.hasBacklog && c.deliveryRatio < c.getCalmDeliveryRatio()-toleratedLoss {
		gain = minGain
	}
	estimate := gain * max(peakLoad, c.getLoad())
	if gain >= 1 {
		// The load counts the shards that arrive, and the capacity those that are sent.
		c.bytesPerSecond = max(c.bytesPerSecond, estimate/max(c.deliveryRatio, minDeliveryRatio))
		return
	}
	if delay > maxBaseDelay+queueTarget {
		// No path is this slow, so the calm load itself no longer fits.
		c.calmLoads.Add(min(c.calmLoads.Get(50), estimate/calmHeadroom))
	}
	c.bytesPerSecond, c.congestionTime = max(estimate, c.getFloor()), c.now
}
