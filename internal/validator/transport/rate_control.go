package transport

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The rate is linkShare of the link's measured capacity, and at least minSendBytesPerSecond.
	linkShare             = 0.96
	minSendBytesPerSecond = 2_500_000
	// The link is sampled while more than busyShare of the rate, or of the initial rate, is used. Two samples
	// start at least sampleIntervalPerPing apart for each ping of a train, which a peer's control limit allows.
	busyShare             = 0.6
	sampleIntervalPerPing = 10 * time.Millisecond
	// The link is calm without a queue, below busyShare of the rate itself, and until the load rises by calmLoadGain.
	// The time between two samples is then the time that it has been calm, divided by calmTimeDivisor, and at most maxCalmSampleInterval.
	calmLoadGain          = 1.25
	calmTimeDivisor       = 4
	maxCalmSampleInterval = time.Second
	// A probe burst needs a backlog of minProbeBurstBacklog. It sends baseProbeBurstTime of the rate, plus one and a half times the jitter,
	// up to maxProbeBurstTime, and less behind a queue.
	minProbeBurstBacklog                  = 20 * time.Millisecond
	baseProbeBurstTime, maxProbeBurstTime = 40 * time.Millisecond, 120 * time.Millisecond
	// A probe burst leaves at the peak rate. Once one has overflowed a short queue, they leave at slowProbeBurstFactor times the rate.
	// If one still overflows it, the next leave at the rate itself, and each overflow divides the rate by slowProbeBurstFactor.
	slowProbeBurstFactor = 1.4
	// shortQueueQuantumBytes then replaces pacingQuantumBytes, which could overflow that queue at any rate.
	shortQueueQuantumBytes = 16 << 10
	// A probe burst that raises the rate by probeBurstGain is repeated at once. Otherwise the interval doubles within these limits.
	probeBurstGain                               = 1.1
	minProbeBurstInterval, maxProbeBurstInterval = 250 * time.Millisecond, 8 * time.Second
	// lateProbeBurstInterval replaces maxProbeBurstInterval after a probe burst that the sender itself has delayed.
	lateProbeBurstInterval = 500 * time.Millisecond
	// An error of worstErrorMargins times the margin leaves the rate within maxOvershoot times the link's. That limits
	// a probe burst that is short for the noise: a higher rate would overflow the queue before the next sample ends.
	worstErrorMargins = 3
	maxOvershoot      = 1.15
	// Unless a backlog has filled a probe burst by then, one of padding follows between calibrationDelay and three times
	// that after the start. The first backlog then finds the rate of a slow link, or several times the initial one.
	calibrationDelay = 500 * time.Millisecond
	// A queue above maxQueueDelay plus the noise is drained by a pause of at most maxPause.
	maxQueueDelay = 25 * time.Millisecond
	maxPause      = 250 * time.Millisecond
	// Other senders can keep a shared queue filled during one pause, so a delay belongs to the path only after maxDrainCount.
	maxDrainCount = 3
	// A probe burst would refill a queue that two samples have found, so it waits for congestedProbeBurstInterval.
	congestedProbeBurstInterval = 2 * time.Second
)

// Prober sends the packets with which a RateControl measures the link. They precede every channel, and the pacer
// counts but does not delay them.
type Prober interface {
	// GetSession returns a comparable value that changes when the clock of id may have, or nil if id is unreachable.
	GetSession(id protocol.ValidatorID) any
	// SendPing pads its datagram to datagramBytes. RateControl.RecordPong takes the answer.
	SendPing(id protocol.ValidatorID, timestamp instant, datagramBytes int)
	// SendPadding sends a datagram of datagramBytes that id discards.
	SendPadding(id protocol.ValidatorID, datagramBytes int)
	// IsActive reports whether messages were sent recently.
	IsActive(now instant) bool
}

// WeightedPeer is a possible recipient of pings, which is drawn in proportion to Weight.
type WeightedPeer struct {
	ID     protocol.ValidatorID
	Weight float64
}

// RateControl keeps the Pacer's rate just under the outbound link's capacity, so that a backlog waits in this
// validator, where consensus messages overtake it. The rate survives idle time. See journal/decisions/pacing.md.
//
// The rate rises only by a probe burst: a backlog's first bytes leave early, between two ping trains, and the
// trains' distance on arrival shows how fast the link carried them. A probe burst is bounded in bytes, so it cannot
// overflow the link however late the answers come. The next probe burst can undo a rise. Otherwise the rate falls only if a pause
// removes the queue that it caused, or if the link drops packets.
//
// It has no socket, clock or lock.
type RateControl struct {
	prober      Prober
	random      *rand.Rand
	logger      *slog.Logger
	pacer       Pacer
	peers       []WeightedPeer
	totalWeight float64

	isFixed bool
	sample  linkSample
	loss    lossSample
	// pathJitter is that of the latest sample alone, whereas linkSample.jitter also remembers queues.
	pathJitter time.Duration
	// previous marks the start of the latest interval, and previousQueueDelay is its measurement, if any.
	previous           pingTrain
	previousQueueDelay time.Duration
	// The link has been calm since calmSince, when the used rate was calmLoad.
	calmSince instant
	calmLoad  float64
	// The next sample follows drainCount consecutive pauses, before which the rate was undrainedRate.
	drainCount, undrainedRate int
	// hasRecurringQueue means that a queue was drained, and that only samples directly after a pause have since been without one.
	hasRecurringQueue bool

	probeBurstDue                 instant
	probeBurstInterval            time.Duration
	hasShortQueue, replacesOldest bool
	// hasSlowOverflow means that the latest probe burst overflowed the queue, although hasShortQueue had slowed it.
	hasSlowOverflow bool
	// rateBeforeRise is the rate before the latest probe burst if that raised it, and otherwise 0.
	rateBeforeRise int
	// calibrationDue is 0 once a whole probe burst has been sent.
	calibrationDue instant
}

// NewRateControl returns a RateControl without peers. fixedRate is Config.SendBytesPerSecond.
func NewRateControl(prober Prober, fixedRate int, random *rand.Rand, logger *slog.Logger, now instant) RateControl {
	return RateControl{
		prober: prober, random: random, logger: logger, pacer: NewPacer(fixedRate), isFixed: fixedRate != 0,
		calibrationDue: now + calibrationDelay + time.Duration(random.Int64N(int64(2*calibrationDelay))),
	}
}

// SetPeers replaces the peers behind the uplink, and retains the slice.
func (c *RateControl) SetPeers(peers []WeightedPeer) {
	c.peers, c.totalWeight = peers, 0
	for _, candidate := range peers {
		c.totalWeight += candidate.Weight
	}
	c.sample.peers = slices.DeleteFunc(c.sample.peers, func(known *samplePeer) bool {
		return !slices.ContainsFunc(peers, func(candidate WeightedPeer) bool { return candidate.ID == known.id })
	})
}

// GetRate returns the sustained sending rate, in bytes a second.
func (c *RateControl) GetRate() int { return c.pacer.bytesPerSecond }

// advanceSampling starts or ends a sample, while consensusBytes and bulkBytes wait for the pacer. It sends no ping while the link is far from busy.
func (c *RateControl) advanceSampling(consensusBytes, bulkBytes int, now instant) {
	pacer, backlogBytes := &c.pacer, consensusBytes+bulkBytes
	if c.isFixed {
		return
	}
	if pacer.updateSpreading(consensusBytes, bulkBytes, c.selectSpreading(), now) && pacer.probeBurstBytes == 0 {
		backlogBytes = 0
	}
	c.advanceLossSample(backlogBytes, now)
	switch trains := c.sample.trains; {
	case pacer.probeBurstBytes > 0:
		if c.isProbeBurstComplete(backlogBytes, now) || backlogBytes == 0 {
			if pacer.sentBytes-trains[0].sentBytes >= pacer.probeBurstBytes && backlogBytes > 0 {
				c.calibrationDue = 0
			}
			pacer.setProbeBurst(0, peakRateFactor, now)
			c.sendTrain(now)
		}
	case len(trains) > 0:
		// The first test spares each packet the second.
		if now-c.sample.lastPongAt >= minSampleSilence && now >= c.sample.getEndTime() && !c.checkOverflow(now) {
			c.finishSample(now)
		}
	case now-c.previous.sentAt >= sampleIntervalPerPing*time.Duration(max(c.sample.pingCount, minTrainPings)) && pacer.GetReadyTime(Data, 0) <= now:
		c.startSampleIfBusy(backlogBytes, now)
	}
}

// getQuantumBytes returns the least that the sender waits for.
func (c *RateControl) getQuantumBytes() int {
	if c.hasShortQueue {
		return shortQueueQuantumBytes
	}
	return pacingQuantumBytes
}

func (c *RateControl) startSampleIfBusy(backlogBytes int, now instant) {
	pacer := &c.pacer
	usedRate := pingTrain{sentAt: now, sentBytes: pacer.sentBytes}.computeRateSince(c.previous)
	isBusy := usedRate > busyShare*float64(min(pacer.bytesPerSecond, initialSendBytesPerSecond)) && now-c.previous.sentAt > maxProbeBurstTime
	isProbeBurstDue := now >= c.probeBurstDue && backlogBytes > pacer.computeBytes(minProbeBurstBacklog)
	if c.calibrationDue != 0 && now >= c.calibrationDue && !isProbeBurstDue && c.prober.IsActive(now) {
		if c.startSample(probeBurstJitterPerPing, now); 2*len(c.sample.peers) > min(samplePeerCount, len(c.peers)) {
			c.calibrationDue = 0
			c.sendPaddingProbeBurst(pacer.computeBytes(maxProbeBurstTime), now)
		}
		return
	}
	if !isBusy && !isProbeBurstDue && c.drainCount == 0 {
		if now-c.previous.sentAt > maxPause {
			c.previous, c.previousQueueDelay, c.calmLoad = pingTrain{sentAt: now, sentBytes: pacer.sentBytes}, 0, 0
		}
		return
	}
	if !isProbeBurstDue {
		isCalm := usedRate < min(busyShare*float64(pacer.bytesPerSecond), calmLoadGain*c.calmLoad)
		if !isCalm || now-c.previous.sentAt >= min((now-c.calmSince)/calmTimeDivisor, maxCalmSampleInterval) {
			c.startSample(jitterPerPing, now)
		}
		return
	}
	c.startSample(probeBurstJitterPerPing, now)
	probeBurstTime, factor := min(baseProbeBurstTime+3*c.sample.jitter/2, maxProbeBurstTime), float64(peakRateFactor)
	if c.sample.jitter == 0 {
		probeBurstTime = maxProbeBurstTime
	}
	probeBurstTime -= min(2*c.previousQueueDelay, probeBurstTime/2)
	if c.hasShortQueue {
		if factor = slowProbeBurstFactor; c.hasSlowOverflow {
			factor = 1
		}
		pacer.spendPeakBurst(shortQueueQuantumBytes, now)
	}
	pacer.setProbeBurst(pacer.computeBytes(probeBurstTime), factor, now)
}

func (c *RateControl) finishSample(now instant) {
	sample := &c.sample
	c.loss.recordTrain(sample)
	answered := sample.listMeasured(beforeProbeBurst)
	queueDelay, drainCount := time.Duration(0), c.drainCount
	if c.drainCount = 0; drainCount == 0 {
		c.undrainedRate = c.pacer.bytesPerSecond
	}
	if len(answered) > 0 {
		c.pathJitter = computeJitter(answered)
		sample.jitter = max(sample.jitter, c.pathJitter)
		queueDelay = max(measureQueueDelay(answered, now)-sample.trains[beforeProbeBurst].lateness, 0)
	}
	switch isQueued := queueDelay > maxQueueDelay+sample.getNoise(); {
	case isQueued && drainCount == maxDrainCount:
		// The delay belongs to the path or to other senders.
		for _, known := range sample.peers {
			known.base += queueDelay
		}
		queueDelay = 0
		c.pacer.setRate(c.undrainedRate, now)
	case isQueued:
		c.drainCount = drainCount + 1
		c.drainQueue(queueDelay, now)
	case len(sample.trains) > afterProbeBurst && len(answered) > 0:
		c.evaluateProbeBurst(answered, now)
	}
	hasQueue := drainCount > 0 || queueDelay >= maxQueueDelay/2
	c.hasRecurringQueue = c.drainCount > 0 || c.hasRecurringQueue && hasQueue
	if load := sample.trains[beforeProbeBurst].computeRateSince(c.previous); hasQueue || load >= calmLoadGain*c.calmLoad {
		c.calmSince, c.calmLoad = now, load
	}
	if len(answered) > 0 {
		sample.peers = slices.DeleteFunc(sample.peers, func(known *samplePeer) bool { return known.delays[beforeProbeBurst].count == 0 })
	}
	c.logger.Debug("sampled the outbound link", "rate", c.pacer.bytesPerSecond, "queue_delay", queueDelay, "jitter", sample.jitter, "has_probe_burst", len(sample.trains) > afterProbeBurst, "peers", len(answered))
	c.previous, c.previousQueueDelay, sample.trains = sample.trains[0], queueDelay, sample.trains[:0]
	sample.takenCount, sample.departedCount, sample.checkDue = 0, 0, 0
}

// drainQueue lowers the rate to what the link carried in the last interval, and to at least half of what was sent. It pauses for
// the queue that has grown by now.
func (c *RateControl) drainQueue(queueDelay time.Duration, now instant) {
	pacer, train := &c.pacer, c.sample.trains[0]
	interval, growth, usedRate := train.sentAt-c.previous.sentAt, max(queueDelay-c.previousQueueDelay, 0), train.computeRateSince(c.previous)
	carriedRate := int(linkShare * usedRate * interval.Seconds() / (interval + growth).Seconds())
	// A sender that is not busy shares the queue with others, and a lower rate would only delay its own bursts.
	// One delay may be a stall of the path, which outlasts a pause, whereas the queue of a slow link drains and then returns.
	minRate := min(pacer.bytesPerSecond, initialSendBytesPerSecond)
	if c.hasRecurringQueue && c.drainCount == 1 && usedRate > busyShare*float64(minRate) {
		minRate = minSendBytesPerSecond
	}
	if queueDelay > maxPause/2 {
		carriedRate = 0 // The queue may be full, and then hides the excess.
	}
	pause := queueDelay + time.Duration(float64(growth)*float64(now-train.sentAt)/float64(interval))
	// Jitter that keeps packets in order looks the same, and only a long train tells it from a queue.
	c.sample.jitter = max(c.sample.jitter, min(queueDelay, maxPause))
	pacer.pausedUntil = now + min(pause, maxPause)
	c.probeBurstDue, c.probeBurstInterval = pacer.pausedUntil+minProbeBurstInterval, minProbeBurstInterval
	if c.hasRecurringQueue || c.previousQueueDelay >= maxQueueDelay/2 {
		c.probeBurstDue = pacer.pausedUntil + congestedProbeBurstInterval
	}
	pacer.setRate(max(min(carriedRate, pacer.bytesPerSecond), min(int(usedRate), pacer.bytesPerSecond)/2, minRate), now)
}
