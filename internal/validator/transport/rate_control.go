package transport

import (
	"cmp"
	"slices"
	"time"
)

const (
	// The rate is linkShare of the link's measured capacity, and at least minSendBytesPerSecond.
	linkShare             = 0.96
	minSendBytesPerSecond = 2_500_000
	// The link is sampled while more than busyShare of the rate, or of the initial rate, is used. Two samples
	// start at least sampleIntervalPerPing apart for each ping of a train, which a peer's control limit allows.
	busyShare             = 0.6
	sampleIntervalPerPing = 10 * time.Millisecond
	// A pulse needs a backlog of minPulseBacklog. It sends basePulseTime of the rate, plus one and a half times the jitter,
	// up to maxPulseTime, and less behind a queue.
	minPulseBacklog             = 20 * time.Millisecond
	basePulseTime, maxPulseTime = 40 * time.Millisecond, 120 * time.Millisecond
	// A pulse leaves at the peak rate. Once one has overflowed a short queue, they leave at slowPulseFactor times the rate.
	// If one still overflows it, the next leave at the rate itself, and each overflow divides the rate by slowPulseFactor.
	slowPulseFactor = 1.4
	// shortQueueQuantumBytes then replaces pacingQuantumBytes, which could overflow that queue at any rate.
	shortQueueQuantumBytes = 32 << 10
	// A pulse that raises the rate by pulseGain is repeated at once. Otherwise the interval doubles within these limits.
	pulseGain                          = 1.1
	minPulseInterval, maxPulseInterval = 250 * time.Millisecond, 8 * time.Second
	// An error of worstErrorMargins times the margin leaves the rate within maxOvershoot times the link's. That limits
	// a pulse that is short for the noise: a higher rate would overflow the queue before the next sample ends.
	worstErrorMargins = 3
	maxOvershoot      = 1.15
	// Unless a backlog has filled a pulse by then, one of filler follows between calibrationDelay and three times
	// that after the start. The first backlog then finds the rate of a slow link, or several times the initial one.
	calibrationDelay = 500 * time.Millisecond
	// A queue above maxQueueDelay plus the noise is drained by a pause of at most maxPause.
	maxQueueDelay = 25 * time.Millisecond
	maxPause      = 250 * time.Millisecond
)

// rateControl keeps the Pacer's rate just under the outbound link's capacity, so that a backlog waits in this
// validator, where consensus messages overtake it. The rate survives idle time. See journal/pacing.md.
//
// The rate rises only by a pulse: a backlog's first bytes leave early, between two ping trains, and the
// trains' distance on arrival shows how fast the link carried them. A pulse is bounded in bytes, so it cannot
// overflow the link however late the answers come. The next pulse can undo a rise. Otherwise the rate falls only if a pause
// removes the queue that it caused.
type rateControl struct {
	isFixed bool
	sample  linkSample
	// previous marks the start of the latest interval, and previousQueueDelay is its measurement, if any.
	previous           pingTrain
	previousQueueDelay time.Duration
	// undrainedRate is the rate before the pause that the next sample follows, or 0.
	undrainedRate int

	pulseDue                      instant
	pulseInterval                 time.Duration
	hasShortQueue, replacesOldest bool
	// hasSlowOverflow means that the latest pulse overflowed the queue, although hasShortQueue had slowed it.
	hasSlowOverflow bool
	// rateBeforeRise is the rate before the latest pulse if that raised it, and otherwise 0.
	rateBeforeRise int
	// calibrationDue is 0 once a whole pulse has been sent.
	calibrationDue instant
}

func (t *Transport) getBacklogBytes() int {
	return t.readyBytes[Consensus] + t.readyBytes[Data] + t.readyBytes[Fetch]
}

// advanceRateControl sends no ping while the link is far from busy.
func (t *Transport) advanceRateControl(now instant) {
	control, pacer := &t.rate, &t.pacer
	switch trains := control.sample.trains; {
	case control.isFixed:
	case pacer.pulseBytes > 0:
		if t.isPulseComplete(now) || t.getBacklogBytes() == 0 {
			if pacer.sentBytes-trains[0].sentBytes >= pacer.pulseBytes && t.getBacklogBytes() > 0 {
				control.calibrationDue = 0
			}
			pacer.setPulse(0, peakRateFactor, now)
			t.sendTrain(now)
		}
	case len(trains) > 0:
		// The first test spares each packet the second.
		if now-control.sample.lastPongAt >= minSampleSilence && now >= control.sample.getEndTime() {
			t.finishSample(now)
		}
	case now-control.previous.sentAt >= sampleIntervalPerPing*time.Duration(max(control.sample.pingCount, minTrainPings)) && pacer.GetReadyTime(Data, 0) <= now:
		t.startSampleIfBusy(now)
	}
}

// isPulseComplete ends a pulse with a burst's last packet. A short queue drains between two bursts, so at any other
// time the padded pings could pass a queue that the pulse has overflowed.
func (t *Transport) isPulseComplete(now instant) bool {
	pacer := &t.pacer
	excessBytes := pacer.sentBytes - t.rate.sample.trains[beforePulse].sentBytes - pacer.pulseBytes
	isLastBurst := excessBytes >= 0 || t.getBacklogBytes() < t.rate.getQuantumBytes()
	return excessBytes >= pacingQuantumBytes || isLastBurst && pacer.GetReadyTime(Data, MaxDatagram) > now
}

// getQuantumBytes returns the least that the sender waits for.
func (c *rateControl) getQuantumBytes() int {
	if c.hasShortQueue {
		return shortQueueQuantumBytes
	}
	return pacingQuantumBytes
}

func (t *Transport) startSampleIfBusy(now instant) {
	control, pacer := &t.rate, &t.pacer
	usedRate := float64(pacer.sentBytes-control.previous.sentBytes) / (now - control.previous.sentAt).Seconds()
	isBusy := usedRate > busyShare*float64(min(pacer.bytesPerSecond, initialSendBytesPerSecond)) && now-control.previous.sentAt > maxPulseTime
	isPulseDue := now >= control.pulseDue && t.getBacklogBytes() > pacer.computeBytes(minPulseBacklog)
	if control.calibrationDue != 0 && now >= control.calibrationDue && !isPulseDue && now-t.survey.lastMessageAt < surveyLifetime {
		if t.startSample(pulseJitterPerPing, now); 2*len(control.sample.peers) > min(samplePeerCount, len(t.ring)) {
			control.calibrationDue = 0
			t.sendFillerPulse(pacer.computeBytes(maxPulseTime), now)
		}
		return
	}
	if !isBusy && !isPulseDue && control.undrainedRate == 0 {
		if now-control.previous.sentAt > maxPause {
			control.previous, control.previousQueueDelay = pingTrain{sentAt: now, sentBytes: pacer.sentBytes}, 0
		}
		return
	}
	if !isPulseDue {
		t.startSample(jitterPerPing, now)
		return
	}
	t.startSample(pulseJitterPerPing, now)
	pulseTime, factor := min(basePulseTime+3*control.sample.jitter/2, maxPulseTime), float64(peakRateFactor)
	if control.sample.jitter == 0 {
		pulseTime = maxPulseTime
	}
	pulseTime -= min(2*control.previousQueueDelay, pulseTime/2)
	if control.hasShortQueue {
		if factor = slowPulseFactor; control.hasSlowOverflow {
			factor = 1
		}
		pacer.spendPeakBurst(shortQueueQuantumBytes, now)
	}
	pacer.setPulse(pacer.computeBytes(pulseTime), factor, now)
}

func (t *Transport) finishSample(now instant) {
	control, sample := &t.rate, &t.rate.sample
	answered := sample.listMeasured(beforePulse)
	queueDelay, undrainedRate := time.Duration(0), control.undrainedRate
	control.undrainedRate = 0
	if len(answered) > 0 {
		sample.jitter = max(sample.jitter, computeJitter(answered))
		queueDelay = measureQueueDelay(answered, now)
	}
	switch isQueued := queueDelay > maxQueueDelay+sample.getNoise(); {
	case isQueued && undrainedRate > 0:
		// The delay outlasted a pause, so it belongs to the path or to other senders.
		for _, known := range sample.peers {
			known.base += queueDelay
		}
		queueDelay = 0
		t.pacer.setRate(undrainedRate, now)
	case isQueued:
		t.drainQueue(queueDelay, now)
	case len(sample.trains) > afterPulse && len(answered) > 0:
		t.evaluatePulse(answered, now)
	}
	if len(answered) > 0 {
		sample.peers = slices.DeleteFunc(sample.peers, func(known *samplePeer) bool { return known.delays[beforePulse].count == 0 })
	}
	t.logger.Debug("sampled the outbound link", "rate", t.pacer.bytesPerSecond, "queue_delay", queueDelay, "jitter", sample.jitter, "has_pulse", len(sample.trains) > afterPulse, "peers", len(answered))
	control.previous, control.previousQueueDelay, sample.trains = sample.trains[0], queueDelay, sample.trains[:0]
}

// drainQueue lowers the rate to what the link carried in the last interval, by at most half, and pauses for
// the queue that has grown by now.
func (t *Transport) drainQueue(queueDelay time.Duration, now instant) {
	control, pacer, train := &t.rate, &t.pacer, t.rate.sample.trains[0]
	interval, growth := train.sentAt-control.previous.sentAt, max(queueDelay-control.previousQueueDelay, 0)
	carriedRate := int(linkShare * float64(train.sentBytes-control.previous.sentBytes) / (interval + growth).Seconds())
	// A sender that is not busy shares the queue with others, and a lower rate would only delay its own bursts.
	minRate := min(pacer.bytesPerSecond, initialSendBytesPerSecond)
	if float64(train.sentBytes-control.previous.sentBytes) > busyShare*float64(minRate)*interval.Seconds() {
		minRate = minSendBytesPerSecond
	}
	if queueDelay > maxPause/2 {
		carriedRate = 0 // The queue may be full, and then hides the excess.
	}
	pause := queueDelay + time.Duration(float64(growth)*float64(now-train.sentAt)/float64(interval))
	// Jitter that keeps packets in order looks the same, and only a long train tells it from a queue.
	control.sample.jitter = max(control.sample.jitter, min(queueDelay, maxPause))
	control.undrainedRate, pacer.pausedUntil = pacer.bytesPerSecond, now+min(pause, maxPause)
	control.pulseDue, control.pulseInterval = pacer.pausedUntil+minPulseInterval, minPulseInterval
	pacer.setRate(max(min(carriedRate, pacer.bytesPerSecond), pacer.bytesPerSecond/2, minRate), now)
}

// evaluatePulse raises the rate to what the pulse has proved.
func (t *Transport) evaluatePulse(answered []*samplePeer, now instant) {
	control, sample, oldRate := &t.rate, &t.rate.sample, t.pacer.bytesPerSecond
	before, after := sample.trains[beforePulse], sample.trains[afterPulse]
	intact := slices.DeleteFunc(slices.Clone(answered), func(known *samplePeer) bool {
		return !known.hasPaddedPong || 2*known.delays[afterPulse].count < known.delays[beforePulse].count
	})
	rateBeforeRise, likelyRate := control.rateBeforeRise, 0.0
	if control.rateBeforeRise = 0; 2*len(intact) <= len(answered) {
		if control.hasSlowOverflow {
			t.pacer.setRate(max(int(float64(oldRate)/slowPulseFactor), minSendBytesPerSecond), now)
		}
		if control.hasShortQueue {
			control.pulseInterval = 0
		}
		control.hasShortQueue, control.hasSlowOverflow = true, control.hasShortQueue
		control.calibrationDue = 0 // Filler is not paced, so it would only overflow the queue again.
	} else {
		control.hasSlowOverflow = false
		sample.jitter = max(sample.jitter, sample.inferJitter(intact))
		// A queue that held half of a pulse is long enough.
		control.hasShortQueue = control.hasShortQueue && sample.estimatePulseDelay(intact) < basePulseTime/2
		sendTime := after.sentAt - before.sentAt
		duration := max(sendTime+sample.estimatePulseDelay(intact), time.Duration(float64(sendTime+getQuantile(intact, 0.75, (*samplePeer).getPulseDelay))/linkShare))
		byteCount, likelyDuration := float64(after.sentBytes-before.sentBytes), sendTime+computeLikelyPulseDelay(intact)
		provedRate := min(byteCount/duration.Seconds(), maxOvershoot*byteCount/(likelyDuration+worstErrorMargins*sample.computeMargin(intact)).Seconds())
		likelyRate = byteCount / likelyDuration.Seconds()
		if newRate := int(min(provedRate, peakRateFactor*float64(oldRate))); newRate > oldRate {
			control.rateBeforeRise = oldRate
			t.pacer.setRate(newRate, now)
		} else if rateBeforeRise > 0 && likelyRate < float64(oldRate) {
			// The rise was an error of measurement, which a standing queue would show only a round trip later.
			t.pacer.setRate(min(oldRate, max(int(likelyRate), rateBeforeRise)), now)
		}
	}
	// One noisy pulse must not end a series of rises while its likely rate is still well above the proved one.
	isInconclusive := control.pulseInterval == 0 && likelyRate >= pulseGain*float64(t.pacer.bytesPerSecond)
	if float64(t.pacer.bytesPerSecond) >= pulseGain*float64(oldRate) {
		control.pulseInterval = 0
	} else {
		control.pulseInterval = min(max(2*control.pulseInterval, minPulseInterval), maxPulseInterval)
		// The slowest peer is replaced, because the limit may be its own link.
		// Every other time it is the oldest, because faulty peers would otherwise stay until they are the majority.
		if control.replacesOldest = !control.replacesOldest; len(t.ring) > samplePeerCount {
			replaced := sample.peers[0]
			if !control.replacesOldest && 2*len(intact) > len(answered) {
				replaced = slices.MaxFunc(intact, func(a, b *samplePeer) int { return cmp.Compare(a.getPulseDelay(), b.getPulseDelay()) })
			}
			sample.peers = slices.DeleteFunc(sample.peers, func(known *samplePeer) bool { return known == replaced })
		}
	}
	if control.pulseDue = now; !isInconclusive {
		control.pulseDue += control.pulseInterval
	}
}
