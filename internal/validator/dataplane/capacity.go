package dataplane

import (
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
)

// journal/decisions/one-rate.md has the measurements behind these values. Rates are in shard bytes a second.
const (
	// A load under minExcessLoad fits the slowest supported link, of 100 Mbit/s.
	minExcessLoad = 5.5e6
	// minResumeRate is the least capacity after an overdue block, and minCapacity the least under congestion.
	minResumeRate, minCapacity = 1 << 20, 256 << 10

	// A severity of 1 is a queue of queueTarget, or a loss of toleratedLoss above the baseline one, which the parity covers.
	queueTarget, toleratedLoss = 400 * time.Millisecond, lowJitterSurplus
	// The gain falls from maxGain with the severity, and is 1 at a severity of 1.
	maxGain, minGain = 1.4, 0.7
	// Loss and the quorum delay describe what was sent a second ago, so they count up to maxLaggingSeverity only.
	maxLaggingSeverity = 1.25
	// Well below a severity of 1, and congestionMemory after the last congestion, the gain is fastGain.
	fastGain, congestionMemory = 2, 8 * time.Second
	// Until then the capacity stays under the congested load, from initialProbeShare of it, rising with the square of the time.
	initialProbeShare, probeAcceleration = 0.88, 0.007
	// peakLoadDecay of the peak load is left after a second. Congestion leaves the capacity minPeakShare of that.
	peakLoadDecay, minPeakShare = 0.97, 0.9
	// The loss of a full link still shows for up to lossLag after the load has fallen, to relievedShare of the congested load.
	lossLag, relievedShare = 4 * time.Second, 0.8
	// overdueDecay of the capacity is left for each second that a block is overdue, so one slow block costs little.
	overdueDecay = 0.25
	// A quorum delay counts for quorumDelayLifetime.
	quorumDelayLifetime = 2 * time.Second
	// Congestion leaves the capacity baselineHeadroom above the baseline load, and an overdue block resumeHeadroom above it.
	baselineHeadroom, resumeHeadroom = 1.2, 1.5
	linkGain                         = 1.25
	// Up to safeLinkShare of a validator's part of its link, a drain has the gain drainGain.
	safeLinkShare, drainGain = 0.6, 4

	initialBaseDelay, maxBaseDelay = time.Second, 1500 * time.Millisecond
)

// capacity estimates the shard bytes a second that more than two thirds of stake can receive and validate.
//
// The estimate is the load times a gain that falls with the severity of congestion. Every validator sees the same load, and
// about the same loss and wait for a worker, so all senders reach nearly the same estimate with no message between them.
// Only congestion or an overdue block lowers it, so it survives idle periods.
//
// A slower or lossier path looks like congestion. So that takes the estimate no lower than the load that was last carried
// without a backlog, the baseline load, and the base delay is measured again at that load. Loss that a lower load does not end is the path's.
type capacity struct {
	*environment
	bytesPerSecond, linkRate float64
	load                     meter
	congestion
	congestionTime time.Duration
	// peakLoad is the highest recent load, and congestedLoad is what that was when the latest congestion began.
	peakLoad, congestedLoad float64
	updateTime              time.Duration
	// sampledLoad trails the load by two acknowledgment intervals, so the quorum delays describe it.
	sampledLoad float64
	// highLoadTime is when the load was last high enough to cause loss.
	highLoadTime time.Duration

	// These have a sample for each baseline turn.
	baselineLoads, baselineDeliveryRatios percentile.Window[float64]

	// baseDelays has one sample for each turn, so that faulty batchers' reports weigh by their stake. It is
	// ownDelay if this validator has measured one since the previous turn, and otherwise reportedDelay.
	baseDelays              percentile.Window[time.Duration]
	ownDelay, reportedDelay time.Duration
	// latestDelay is the quorum delay that was measured at latestDelayTime.
	latestDelay, latestDelayTime time.Duration
}

// congestion is what this validator's own reception shows.
type congestion struct {
	// hasBacklog reports that some sender states one.
	hasBacklog bool
	// deliveryRatio is the share of shards that arrive.
	deliveryRatio float64
	// validationWait is the wait for a worker that this validator and a quorum may have.
	validationWait time.Duration
	// unsentBytes wait in this validator's queues.
	unsentBytes int
}

func newCapacity(e *environment) *capacity {
	c := &capacity{
		environment: e, bytesPerSecond: minExcessLoad, linkRate: math.Inf(1), congestion: congestion{deliveryRatio: 1},
		congestionTime: distantPast, latestDelayTime: distantPast, baseDelays: percentile.NewWindow[time.Duration](recentBlockCount),
		baselineLoads: percentile.NewWindow[float64](recentBlockCount), baselineDeliveryRatios: percentile.NewWindow[float64](recentBlockCount),
	}
	c.baselineLoads.Add(0)
	c.baselineDeliveryRatios.Add(1)
	return c
}

// getRate exceeds the link's rate by linkGain at most, which is the backlog from which the transport finds a higher one.
func (c *capacity) getRate() float64 { return min(c.bytesPerSecond, linkGain*c.linkRate) }

// setLinkRate ignores 0. A validator relays as much as it receives, so its own link bounds the load.
func (c *capacity) setLinkRate(bytesPerSecond float64) {
	if bytesPerSecond > 0 {
		c.linkRate = bytesPerSecond
	}
}

// computeSafeRate returns a load that the link carries even if all validators of this firm share it, or 0 if that is unknown.
func (c *capacity) computeSafeRate() float64 {
	if c.self == nil || math.IsInf(c.linkRate, 1) {
		return 0
	}
	return safeLinkShare * c.linkRate / float64(max(len(c.self.firm.validators), 1))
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

// recordReport takes the batcher's getReport.
func (c *capacity) recordReport(baseDelay time.Duration) { c.reportedDelay = baseDelay }

// recordQuorumDelay takes the time from a broadcast of this validator to its quorum.
func (c *capacity) recordQuorumDelay(delay time.Duration) {
	c.latestDelay, c.latestDelayTime = delay, c.now
	sample := min(delay, c.getBaseDelay())
	// A backlog that leaves this much of the capacity unused has another cause than a queue.
	if c.isAtBaseline() || c.getRate() > resumeHeadroom*c.getLoad() {
		sample = min(delay, maxBaseDelay)
	}
	if c.ownDelay == 0 {
		c.ownDelay = sample
	}
	c.ownDelay += (sample - c.ownDelay) / 4
}

func (c *capacity) recordTurn() {
	if c.ownDelay > 0 {
		c.baseDelays.Add(c.ownDelay)
	} else if c.reportedDelay > 0 {
		c.baseDelays.Add(min(c.reportedDelay, maxBaseDelay))
	}
	c.ownDelay, c.reportedDelay = 0, 0
	if !c.hasBacklog {
		c.baselineDeliveryRatios.Add(c.deliveryRatio)
	}
	if own, quorum := c.computeSeverities(); own > 1 && quorum > 1 && c.latestDelay > maxBaseDelay+queueTarget {
		// No path is this slow, so the baseline load itself no longer fits.
		c.baselineLoads.Add(min(c.baselineLoads.Get(50), c.getLoad()/baselineHeadroom))
	} else if !c.hasBacklog {
		c.baselineLoads.Add(c.getLoad())
	}
}

func (c *capacity) getBaselineDeliveryRatio() float64 { return c.baselineDeliveryRatios.Get(50) }

func (c *capacity) getFloor() float64 {
	return max(baselineHeadroom*c.baselineLoads.Get(50), minCapacity)
}

// getExcessLoad returns the load above which no two recent turns have shown that it fits.
func (c *capacity) getExcessLoad() float64 {
	return max(fastGain*c.baselineLoads.Get(80), minExcessLoad)
}

func (c *capacity) exceedsBaseline() bool { return c.getLoad() > c.getExcessLoad() }

func (c *capacity) isAtBaseline() bool { return !c.hasBacklog || c.bytesPerSecond <= c.getFloor() }

// computeSeverities returns the congestion of this validator's own reception, and that of the quorum.
func (c *capacity) computeSeverities() (own, quorum float64) {
	own = float64(c.validationWait) / float64(queueTarget)
	if c.hasBacklog {
		own = max(own, min((c.getBaselineDeliveryRatio()-c.deliveryRatio)/toleratedLoss, maxLaggingSeverity))
	}
	if c.now-c.latestDelayTime < quorumDelayLifetime {
		quorum = min(float64(c.latestDelay-c.getBaseDelay())/float64(queueTarget), maxLaggingSeverity)
	}
	return own, quorum
}

// measurePathLoss replaces the baseline delivery ratio during a backlog, once the load has been too low for lossLag to explain the latest one.
// It compares the rate that is sent, because the load that arrives stays low behind a full link too.
func (c *capacity) measurePathLoss() {
	lowLoad := c.getFloor()
	if c.now-c.congestionTime < congestionMemory {
		lowLoad = max(lowLoad, relievedShare*c.congestedLoad)
	}
	if min(c.bytesPerSecond, c.getLoad()/max(c.deliveryRatio, minDeliveryRatio)) > lowLoad {
		c.highLoadTime = c.now
	}
	hasChanged := math.Abs(c.getBaselineDeliveryRatio()-c.deliveryRatio) > toleratedLoss/2
	if hasChanged && c.hasBacklog && c.now-c.highLoadTime > lossLag && !c.chain.isBlockOverdue(c.now) {
		for range recentBlockCount {
			c.baselineDeliveryRatios.Add(c.deliveryRatio)
		}
		c.congestionTime = distantPast
	}
}

// updateRate follows the latest congestion.
func (c *capacity) updateRate(latest congestion) {
	elapsedSeconds := (c.now - c.updateTime).Seconds()
	c.peakLoad = max(c.peakLoad*math.Pow(peakLoadDecay, elapsedSeconds), c.getLoad())
	c.sampledLoad += (c.getLoad() - c.sampledLoad) * min(elapsedSeconds/(2*c.computeAcknowledgmentInterval()).Seconds(), 1)
	c.congestion, c.updateTime = latest, c.now
	c.measurePathLoss()
	if c.chain.isBlockOverdue(c.now) {
		// The backlog leaves all senders at once, before any of them has seen congestion.
		floor := max(resumeHeadroom*c.baselineLoads.Get(50), c.computeSafeRate(), minResumeRate)
		c.bytesPerSecond = min(c.bytesPerSecond, max(c.bytesPerSecond*math.Pow(overdueDecay, elapsedSeconds), floor))
		return
	}
	own, quorum := c.computeSeverities()
	severity := max(own, quorum)
	gain := max(maxGain-(maxGain-1)*severity, minGain)
	if severity <= 1 {
		c.raiseRate(gain, severity)
		return
	}
	// The signals still show congestion after the load has fallen.
	floor := max(c.getFloor(), minPeakShare*c.peakLoad)
	switch {
	case own <= 1:
		// Faulty relays can delay a quorum at any load, and the window already slows a sender in proportion.
		floor = max(floor, resumeHeadroom*fastGain*c.baselineLoads.Get(50), minExcessLoad)
	case c.validationWait > c.getTargetDelay() && (c.chain.isRecovering(c.now) || float64(c.unsentBytes) > c.getFloor()):
		// The workers no longer carry the baseline load. Without a large backlog, perhaps only this validator is slow.
		floor = minCapacity
	}
	c.bytesPerSecond = min(c.bytesPerSecond, max(gain*c.getLoad(), floor))
	// A slow quorum alone may be a pause of this process.
	if own > 1 {
		if c.now-c.congestionTime > c.getTargetDelay() {
			c.congestedLoad = c.peakLoad
		}
		c.congestionTime = c.now
	}
}

func (c *capacity) raiseRate(gain, severity float64) {
	load := c.getLoad()
	target := gain * load
	switch baselineTime := c.now - c.congestionTime; {
	case baselineTime < congestionMemory:
		target = min(target, c.congestedLoad*(initialProbeShare+probeAcceleration*baselineTime.Seconds()*baselineTime.Seconds()))
	case c.chain.isRecovering(c.now):
		// Among thousands of validators, the load would otherwise exceed the links before most senders have a sample.
		target = gain * min(load, c.sampledLoad)
		if severity < 0.5 {
			target = max(target, min(drainGain*load, c.computeSafeRate()))
		}
	case !c.hasBacklog:
		target = max(fastGain*load, c.getExcessLoad())
	case severity < 0.5:
		target = fastGain * load
	}
	// The load counts the shards that arrive, and the capacity those that are sent.
	c.bytesPerSecond = max(c.bytesPerSecond, target/max(c.getBaselineDeliveryRatio(), minDeliveryRatio))
}
