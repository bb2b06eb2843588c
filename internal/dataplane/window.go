package dataplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The window bounds the bytes that all batchers have broadcast and that neither a quorum of stake has
// acknowledged nor a block has certified. Its one signal is the quorum delay, from a broadcast to its quorum,
// which covers the queues of links and of CPUs alike. The window is what the quorum takes in the base delay
// plus a queue target. journal/data-plane-window.md has the measurements.
const (
	// The queue target starts low enough for the buffer of one link: lowQueueTarget, or lowQueueShare of the base
	// delay. While congestion causes no loss, the queues are those of CPUs, and within targetRiseTime it rises to
	// maxQueueTarget, which keeps them busy. A shard loss above toleratedLoss lowers it for lossMemory.
	lowQueueTarget, maxQueueTarget = 120 * time.Millisecond, 400 * time.Millisecond
	lowQueueShare, toleratedLoss   = 0.4, 0.035
	targetRiseTime, lossMemory     = 8 * time.Second, 30 * time.Second
	// minWindowBytes is too little to build a queue, so the delays that it gives are the base delay.
	minWindowBytes = 256 << 10
	// Until a queue shows, the window holds at least headroomFactor times the usual load.
	headroomFactor = 2
	// A queue counts as congestion for congestionMemory target delays.
	congestionMemory = 4
	// The size reaches a new target within 1/adjustmentSpeed of a quorum delay, which averages out the noise.
	adjustmentSpeed = 4
	pacingGain      = 1.25
	// Other batchers' broadcasts leave a batcher at least minLaneShare of its lane's part of the window.
	minLaneShare = 0.25

	initialBaseDelay, maxBaseDelay = time.Second, 1500 * time.Millisecond
	// stallDelay without any answer of a quorum is a partition or a pause, and no queue.
	stallDelay = 5 * time.Second
	// A new batcher starts from the median base delay that batchers reported at reportedDelayCount blocks.
	reportedDelayCount = 15
)

// flight is one of this validator's batches inside the window.
type flight struct {
	hashPrefix uint64
	byteCount  int
	// sendTime is never while the batch is being built.
	sendTime time.Duration
	// flightBytes is all batchers' bytes in flight with this batch, and windowBytes their window at that time.
	flightBytes int
	windowBytes float64
	// wasLimited reports that a full batch waited behind it. wasSparse reports so little of this batcher in flight
	// that the acknowledgments may have waited for more.
	wasLimited, wasSparse bool
	// isDisturbed reports that no quorum answered for stallDelay, or that dead relays made the batch need repair.
	// Its delay then says nothing of the capacity.
	isDisturbed bool

	acknowledgers stakeSet
}

// stakeSet sums the stake of distinct validators.
type stakeSet struct {
	bits  [protocol.MaxValidators / 64]uint64
	stake uint64
}

func (s *stakeSet) add(p *peer) {
	if word, bit := p.id/64, uint64(1)<<(p.id%64); s.bits[word]&bit == 0 {
		s.bits[word] |= bit
		s.stake += p.validator.Stake
	}
}

type window struct {
	flights     []*flight
	flightBytes int
	// foreignBytes is what other batchers have broadcast within the last quorum delay.
	foreignBytes int
	// size is in bytes; see Core.computeWindow.
	size  float64
	pacer tokenBucket

	// These are 0 at the start of a turn as batcher. unloadedDelay is the moving average of the quorum delay of
	// batches that the window did not hold back, and probedDelay the lowest since the window was at its minimum.
	latestDelay, unloadedDelay, probedDelay time.Duration
	reportedDelays                          percentile.Window[time.Duration]

	// responders have acknowledged anything since lastQuorumTime. While isQuorumSilent, the window is at its
	// minimum, so that a partition strands little, and the size is kept for the time after it.
	responders     stakeSet
	lastQuorumTime time.Duration
	isQuorumSilent bool
	// isOverrun also holds the window at its minimum. It reports queues far beyond the target, before the
	// acknowledgments that will measure them.
	isOverrun bool

	// queueTolerance, from 0 to 1, places the queue target between its bounds.
	queueTolerance              float64
	toleranceTime, lastLossTime time.Duration
	// queueDelay is the moving average of the quorum delay above the base delay.
	queueDelay time.Duration

	lastSendTime                                   time.Duration
	lastCongestionTime, lastReportedCongestionTime time.Duration
}

func newWindow(now time.Duration) window {
	return window{
		reportedDelays: percentile.NewWindow[time.Duration](reportedDelayCount),
		lastLossTime:   longAgo, toleranceTime: now, lastSendTime: longAgo, lastCongestionTime: longAgo, lastReportedCongestionTime: longAgo,
	}
}

// getBaseDelay returns the time of three hops without queueing, from which every timeout derives. It rises only
// with the median report, or at the smallest window, so that a growing queue does not become the base.
func (c *Core) getBaseDelay() time.Duration {
	w := &c.window
	if w.probedDelay > 0 {
		return w.probedDelay
	}
	if w.reportedDelays.Len() == 0 {
		return cmp.Or(w.unloadedDelay, initialBaseDelay)
	}
	return w.reportedDelays.Get(50)
}

func (c *Core) computeTargetDelay() time.Duration { return c.getBaseDelay() + maxQueueTarget }

func (c *Core) computeQueueTarget() time.Duration {
	low := min(max(lowQueueTarget, scaleDuration(c.getBaseDelay(), lowQueueShare)), maxQueueTarget)
	return low + scaleDuration(maxQueueTarget-low, c.window.queueTolerance)
}

// computeMinWindow adds the bytes that wait for one acknowledgment.
func (c *Core) computeMinWindow() float64 {
	return float64(minWindowBytes + c.computeAcknowledgedBytes())
}

func (c *Core) isLossy() bool { return 1-c.conditions.deliveryRatio > toleratedLoss }

func (c *Core) updateQueueTolerance() {
	w := &c.window
	step := float64(c.now-w.toleranceTime) / float64(targetRiseTime)
	w.toleranceTime = c.now
	switch {
	case c.isHalted():
		// The latest loss is that of a partition, and would slow the drain after it.
		c.conditions.deliveryRatio, w.lastLossTime = 1, longAgo
	case !c.isCongested():
		w.queueTolerance = max(w.queueTolerance-step, 0)
	case c.isLossy():
		w.queueTolerance, w.lastLossTime = 0, c.now
	case c.now-w.lastLossTime > lossMemory:
		w.queueTolerance = min(w.queueTolerance+step, 1)
	}
}

func (c *Core) isCongested() bool {
	return c.now-max(c.window.lastCongestionTime, c.window.lastReportedCongestionTime) < congestionMemory*c.computeTargetDelay()
}

func (c *Core) getQuorumDelay() time.Duration { return max(c.window.latestDelay, c.getBaseDelay()) }

// computeWindow returns the window of all batchers together.
func (c *Core) computeWindow() float64 {
	size := max(c.window.size, c.computeMinWindow())
	if c.isCongested() {
		return size
	}
	return max(size, headroomFactor*c.getUsualRate()*c.computeTargetDelay().Seconds())
}

// computeOwnWindow leaves room for a predecessor that still empties its queue.
func (c *Core) computeOwnWindow() float64 {
	// After a halt, the links first carry the batches that the next block lists and some validators lack.
	if c.window.isQuorumSilent || c.window.isOverrun || c.isRoundLate() {
		return c.computeMinWindow()
	}
	size := c.computeWindow()
	if c.isCongested() && c.isLossy() {
		// The parity that makes up for the loss must not add to the load that causes it.
		size *= max(c.conditions.deliveryRatio, minDeliveryRatio)
	}
	laneSize := size / float64(c.countLanes())
	return min(max(size-float64(c.window.foreignBytes), minLaneShare*laneSize), laneSize)
}

func (c *Core) isWindowFull() bool { return float64(c.window.flightBytes) >= c.computeOwnWindow() }

func (c *Core) computePacingLimit() rateLimit {
	return rateLimit{rate: pacingGain * c.computeOwnWindow() / c.getQuorumDelay().Seconds(), burst: 2 * maxBatchBytes}
}

// maintainWindow lets a validator that is not sending follow the window of those that are: in equilibrium, that
// is the load times the target delay.
func (c *Core) maintainWindow() {
	w := &c.window
	c.updateQueueTolerance()
	w.foreignBytes = 0
	for _, a := range slices.Backward(c.reception.assemblies) {
		if c.now-a.startTime > max(c.getQuorumDelay(), c.getReportedQuorumDelay()) {
			break
		}
		if a.outbound == nil {
			w.foreignBytes += a.Length
		}
	}
	c.checkFlightAges()
	if len(w.flights) > 0 || !c.batcher.queue.isEmpty() || c.now-w.lastSendTime < c.computeTargetDelay() {
		return
	}
	w.probedDelay, w.latestDelay, w.queueDelay, w.size = 0, 0, 0, c.computeLoad()*(c.getBaseDelay()+c.computeQueueTarget()).Seconds()
	if !c.isElected(c.self) {
		w.unloadedDelay = 0
	}
}

// checkFlightAges reacts to acknowledgments that do not come.
func (c *Core) checkFlightAges() {
	w, lateBytes := &c.window, 0
	// Less than one interval of bytes is acknowledged only on request.
	if len(w.flights) > 0 && w.flightBytes > c.computeAcknowledgedBytes() {
		silence := c.now - max(w.flights[0].sendTime, w.lastQuorumTime)
		w.isQuorumSilent = w.isQuorumSilent || silence > c.getQuorumDelay()+maxQueueTarget
		for _, f := range w.flights {
			f.isDisturbed = f.isDisturbed || silence > stallDelay
			if !f.isDisturbed && c.now-f.sendTime > c.computeTargetDelay()+maxQueueTarget {
				lateBytes += f.byteCount
			}
		}
	}
	if w.isOverrun = lateBytes > max(w.flightBytes/4, c.computeAcknowledgedBytes(), maxBatchBytes); w.isOverrun {
		w.lastCongestionTime = c.now
	}
}

// getReportedQuorumDelay returns the report of the first batcher.
func (c *Core) getReportedQuorumDelay() time.Duration {
	if len(c.election.batchers) == 0 {
		return 0
	}
	return c.election.batchers[0].asBatcher.report.QuorumDelay
}

// sampleReportedDelay takes one sample for each block, so that a faulty batcher weighs by its time in office.
func (c *Core) sampleReportedDelay() {
	if len(c.election.batchers) == 0 {
		return
	}
	first := c.election.batchers[0]
	delay := first.asBatcher.report.BaseDelay
	if first == c.self {
		delay = c.buildReport().BaseDelay
	}
	if delay > 0 {
		c.window.reportedDelays.Add(min(delay, maxBaseDelay))
	}
}

func (c *Core) buildReport() Report {
	w := &c.window
	report := Report{BaseDelay: cmp.Or(w.probedDelay, w.unloadedDelay), QuorumDelay: w.latestDelay, IsCongested: c.now-w.lastCongestionTime < c.computeTargetDelay()}
	if w.isOverrun && len(w.flights) > 0 {
		report.QuorumDelay = max(report.QuorumDelay, c.now-w.flights[0].sendTime)
	}
	return report
}

// openFlight reserves byteCount of the window for a batch that is about to be built.
func (c *Core) openFlight(byteCount int, wasLimited bool) *flight {
	w := &c.window
	w.pacer.charge(c.now, c.computePacingLimit(), byteCount)
	w.flightBytes += byteCount
	f := &flight{byteCount: byteCount, sendTime: never, flightBytes: w.flightBytes + w.foreignBytes, windowBytes: c.computeWindow(), wasLimited: wasLimited}
	f.isDisturbed = c.isRoundLate()
	f.wasSparse = !wasLimited && w.flightBytes < c.computeAcknowledgedBytes()+2*maxBatchBytes
	w.flights, w.lastSendTime = append(w.flights, f), c.now
	return f
}

func (c *Core) startFlight(f *flight, batch *Batch) {
	c.window.flightBytes += batch.ByteCount - f.byteCount
	f.hashPrefix, f.byteCount, f.sendTime = GetHashPrefix(batch.Hash), batch.ByteCount, c.now
	c.handleAcknowledgment(c.self, &Acknowledgment{HashPrefixes: []uint64{f.hashPrefix}})
}

// releaseFlights removes the flights for which isReleased is true.
func (c *Core) releaseFlights(isReleased func(*flight) bool) {
	c.window.flights = slices.DeleteFunc(c.window.flights, func(f *flight) bool {
		if !isReleased(f) {
			return false
		}
		c.window.flightBytes -= f.byteCount
		return true
	})
}

func (c *Core) releaseCertifiedFlights(manifest protocol.Manifest) {
	if len(c.window.flights) == 0 {
		return
	}
	isCertified := make(map[uint64]bool, len(manifest))
	for _, hash := range manifest {
		isCertified[GetHashPrefix(hash)] = true
	}
	c.releaseFlights(func(f *flight) bool { return f.sendTime != never && isCertified[f.hashPrefix] })
}

func (c *Core) handleAcknowledgment(sender *peer, acknowledgment *Acknowledgment) {
	c.recordReply(sender)
	w := &c.window
	if w.responders.add(sender); c.self != nil {
		w.responders.add(c.self)
	}
	if c.isQuorum(w.responders.stake) {
		c.checkFlightAges()
		w.responders, w.lastQuorumTime, w.isQuorumSilent = stakeSet{}, c.now, false
	}
	c.releaseFlights(func(f *flight) bool {
		if f.sendTime == never || !slices.Contains(acknowledgment.HashPrefixes, f.hashPrefix) {
			return false
		}
		if f.acknowledgers.add(sender); !c.isQuorum(f.acknowledgers.stake) {
			return false
		}
		if delay := max(c.now-f.sendTime, time.Millisecond); !f.isDisturbed {
			c.measureDelay(f, delay)
			if !f.wasSparse {
				c.adjustWindow(f, delay)
			}
		}
		return true
	})
}

// measureDelay takes the quorum delay of f as a sample.
func (c *Core) measureDelay(f *flight, delay time.Duration) {
	w := &c.window
	w.latestDelay = delay
	isSmallest, sample := float64(f.flightBytes) <= c.computeMinWindow()+maxBatchBytes, min(delay, maxBaseDelay)
	if f.wasLimited && f.windowBytes <= c.computeMinWindow() && isSmallest && !c.isLossy() {
		// If the smallest window does not shorten the delay, the path has changed.
		w.probedDelay = sample
	}
	w.probedDelay = min(w.probedDelay, sample)
	if !f.wasLimited && !c.isCongested() {
		w.unloadedDelay = cmp.Or(w.unloadedDelay, sample)
		w.unloadedDelay += (sample - w.unloadedDelay) / 8
	}
	if isSmallest || f.wasSparse {
		return
	}
	w.queueDelay += (delay - c.getBaseDelay() - w.queueDelay) / 4
	if target := c.computeQueueTarget(); w.queueDelay > target || f.wasLimited && w.queueDelay > target/2 {
		w.lastCongestionTime = c.now
	}
}

// adjustWindow scales the window by the target delay over the measured one. Until a queue shows, a window that
// holds batches back grows by headroomFactor in each quorum delay.
func (c *Core) adjustWindow(f *flight, delay time.Duration) {
	size, gain := c.computeWindow(), min(float64(c.getBaseDelay()+c.computeQueueTarget())/float64(delay), headroomFactor)
	if !c.isCongested() {
		gain = headroomFactor
	}
	// The recent load is known to fit, so a window that a disturbance has shrunk returns to it quickly.
	usualSize := c.ledger.blockRates.Get(50) * delay.Seconds() * pacingGain
	if delay < c.computeTargetDelay() && !c.isLossy() {
		gain = max(gain, min(usualSize/float64(f.flightBytes), headroomFactor))
	}
	target := gain * float64(f.flightBytes)
	if gain > 1 && f.wasLimited {
		// Another lane may have left its part unused.
		target = max(target, min(gain*f.windowBytes, headroomFactor*target))
	} else if gain > 1 {
		target = max(target, min(size, headroomFactor*target))
	}
	weight := min(adjustmentSpeed*float64(f.byteCount*c.countLanes())/float64(f.flightBytes), 1)
	c.window.size = size + weight*(target-size)
}

// buildProbe returns what a heartbeat asks every validator to acknowledge, or nil. That reopens the window after
// lost acknowledgments, restarts and partitions.
func (c *Core) buildProbe() *Acknowledgment {
	if !c.isWindowFull() {
		return nil
	}
	probe, deadline := new(Acknowledgment), c.now-c.computeTargetDelay()
	for _, f := range c.window.flights {
		if f.sendTime < deadline && len(probe.HashPrefixes) < maxListedPrefixes {
			probe.HashPrefixes = append(probe.HashPrefixes, f.hashPrefix)
		}
	}
	if len(probe.HashPrefixes) == 0 && !c.window.isQuorumSilent {
		return nil
	}
	return probe
}
