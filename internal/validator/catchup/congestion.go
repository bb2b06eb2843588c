package catchup

import (
	"math"
	"slices"
	"time"
)

const (
	minWindowBytes     = 32 << 10
	initialWindowBytes = 384 << 10
	maxWindowBytes     = 64 << 20
	// Until its first decrease, a window holds at least a round trip of linkShare of the link's rate. The broadcast
	// has the rest. defaultLinkRate is the rate, in bytes a second, without Config.GetLinkRate.
	linkShare       = 1.0 / 3
	defaultLinkRate = 11_500_000
	// A window that was not used for windowLifetime starts again.
	windowLifetime = 10 * time.Second
	// pacingBurstBytes may be requested at once. The rest of a window is spread over a round trip.
	pacingBurstBytes = initialWindowBytes

	// The window changes once for each measurement, which takes minSampleCount requests that were all sent
	// after the last decrease, half a round trip, and minMeasurementTime.
	minSampleCount     = 4
	minMeasurementTime = 20 * time.Millisecond
	// targetQueueDelay and targetLossRate are what this validator's pulls may add to a link.
	targetQueueDelay = 20 * time.Millisecond
	targetLossRate   = 0.02
	// Loss below maxPathLossRate does not hold a validator's downloads below ledgerRateFactor times the ledger's rate. It
	// would otherwise never gain, and the broadcast sends it nearly as much whatever the loss.
	maxPathLossRate, ledgerRateFactor = 1.0 / 3, 2
	// On a busy host a wait for a core looks like a queue. So a delay does not hold the downloads below delayFloorFactor times
	// that rate, as far as linkShare of the link carries it.
	delayFloorFactor = 1.25
	// minLossSampleChunks is the least that gives a loss rate.
	minLossSampleChunks = 512
	// The window grows by a sixteenth, and by a quarter at first and after slowStartCount measurements
	// in a row that found no queue.
	slowStartCount = 8
	// jitterDelayFactor converts the jitter above targetQueueDelay into jitterDelay.
	jitterDelayFactor = 8
	// If jitter explains over heavyJitterDelay, the delay is ignored, and the window holds at most a round trip of the link's rate.
	heavyJitterDelay = 80 * time.Millisecond
)

// signal is a measure of congestion: a queueing delay in seconds, or a loss rate.
type signal struct {
	// value is the latest measurement, less its margin of error.
	value, margin float64
	// base remained after the window was reduced, so the path or other traffic causes it.
	base float64
	// firstValue was measured at the first of a run of decreases, with a window of firstBytes, or else that is 0.
	firstValue float64
	firstBytes int
	// divisor is how far the window must fall before the signal counts as inelastic.
	divisor int
}

func (s *signal) recordValue(value, margin float64) {
	s.value, s.margin = value-margin, margin
	s.base -= max(s.base-max(value+margin, 0), 0) / 2
}

func (s *signal) getExcess() float64 { return s.value - s.base }

// isInelastic reports that the signal did not follow the window down to limitBytes.
func (s *signal) isInelastic(limitBytes int) bool {
	return s.hasReachedLimit(limitBytes) && s.getExcess() > (s.firstValue-s.base)/2
}

func (s *signal) hasReachedLimit(limitBytes int) bool {
	return s.firstBytes > 0 && limitBytes <= max(s.firstBytes/s.divisor, minWindowBytes)
}

// linkState is what a window does not measure by itself.
type linkState struct {
	// rate is the transport's estimate, in bytes a second. sharerCount validators may use the link.
	rate, sharerCount int
	hasHeavyJitter    bool
	// minRate is the window's share of ledgerRateFactor times the ledger's rate, or 0.
	minRate float64
}

// congestionWindow bounds the requested bytes that have not arrived, so that the queue of the slowest link
// stays short. See journal/decisions/catch-up.md.
type congestionWindow struct {
	limitBytes, inFlightBytes int
	// pacedUntil is when the requested bytes have left the token bucket.
	pacedUntil Instant
	usedAt     Instant
	// roundTrip is the mean time for which a request stays in the window.
	roundTrip time.Duration
	// jitter is the typical difference between the delays of consecutive requests. A queue changes more slowly.
	jitter time.Duration
	// jitterDelay is what jitter adds on a path that keeps packets in order, where each waits for the slowest
	// before it. That grows with the rate, as a queue does, but only to a limit.
	jitterDelay time.Duration
	// reorderDelay is the mean time by which later chunks overtake the first chunk of an object. No queue does that.
	reorderDelay time.Duration
	delay, loss  signal
	// emptyQueueCount counts the consecutive measurements that found no queue.
	emptyQueueCount int

	measuredFrom, decreasedAt Instant
	// delays has, for each request of this measurement, its round trip less the base of its peer.
	delays []time.Duration
	// excesses has the same round trips less the minimum of their peer. Unlike the base, that does not depend on the
	// jitter, so the jitter cannot raise its own measurement.
	excesses              []time.Duration
	reorderedCount        int
	chunkCount, lostCount int
	// peakBytes is the most that was in flight.
	peakBytes int
}

func newCongestionWindow() congestionWindow {
	return congestionWindow{
		limitBytes: initialWindowBytes, emptyQueueCount: slowStartCount, roundTrip: defaultRoundTrip,
		// Several validators behind one link must all have drained their part of its queue.
		delay: signal{divisor: 8}, loss: signal{divisor: 2},
	}
}

// getPacingTime returns the time that byteCount takes at one and a half windows in each round trip.
func (w *congestionWindow) getPacingTime(byteCount int) time.Duration {
	return w.roundTrip * time.Duration(2*byteCount) / time.Duration(3*w.limitBytes)
}

// getReadyTime returns when another request may be sent, or Never while the window is full.
func (w *congestionWindow) getReadyTime() Instant {
	if w.inFlightBytes >= w.limitBytes {
		return Never
	}
	return w.pacedUntil - w.getPacingTime(min(pacingBurstBytes, w.limitBytes))
}

// recordRequest adds reservedBytes to the window, of which expectedBytes are likely to arrive.
func (w *congestionWindow) recordRequest(reservedBytes, expectedBytes int, now Instant) {
	if w.inFlightBytes == 0 && now-w.usedAt > windowLifetime {
		*w = newCongestionWindow()
	}
	w.inFlightBytes += reservedBytes
	w.peakBytes = max(w.peakBytes, w.inFlightBytes)
	w.pacedUntil, w.usedAt = max(w.pacedUntil, now)+w.getPacingTime(expectedBytes), now
}

// recordChunks counts the outcome of a request that got at least one chunk, so dead peers cause no loss.
func (w *congestionWindow) recordChunks(sentAt Instant, chunkCount, lostCount int, now Instant) {
	w.roundTrip += (min(now-sentAt, maxTimeout) - w.roundTrip) / 8
	if sentAt >= w.decreasedAt {
		w.chunkCount += chunkCount
		w.lostCount += lostCount
	}
}

// recordRoundTrip takes the first chunk of a request to peer.
func (w *congestionWindow) recordRoundTrip(sentAt Instant, peer *source, link linkState, isReordered bool, now Instant) {
	if sentAt < w.decreasedAt {
		return
	}
	baseRoundTrip := peer.getBaseRoundTrip(w.jitter)
	if w.decreasedAt == 0 {
		w.limitBytes = max(w.limitBytes, int(linkShare*float64(link.rate/link.sharerCount)*min(baseRoundTrip, now-sentAt, maxTimeout).Seconds()))
	}
	if len(w.delays) == 0 {
		w.measuredFrom, w.reorderedCount = now, 0
	}
	if isReordered {
		w.reorderedCount++
	}
	w.delays, w.excesses = append(w.delays, now-sentAt-baseRoundTrip), append(w.excesses, max(now-sentAt-peer.minRoundTrip, 0))
	// The first measurement of the jitter needs more samples.
	hasSamples := len(w.delays) >= minSampleCount && (w.jitter > 0 || len(w.delays) >= 3*minSampleCount)
	if hasSamples && now-w.measuredFrom >= max(w.roundTrip/2, minMeasurementTime) {
		w.measureDelay()
		w.adjustLimit(w.measureLoss(), link, now)
		if link.hasHeavyJitter {
			w.limitBytes = max(min(w.limitBytes, int(float64(link.rate)*w.roundTrip.Seconds())), minWindowBytes)
		}
		w.delays, w.excesses, w.peakBytes = w.delays[:0], w.excesses[:0], w.inFlightBytes
	}
}

// measureDelay uses medians. A queue on this validator's link delays every peer, and a slow or faulty peer
// only itself. The margin is two standard errors.
func (w *congestionWindow) measureDelay() {
	count := len(w.delays)
	differences := make([]time.Duration, count-1)
	for index := range differences {
		differences[index] = (w.excesses[index+1] - w.excesses[index]).Abs()
	}
	slices.Sort(differences)
	slices.Sort(w.delays)
	if difference := differences[len(differences)/2]; w.jitter == 0 {
		w.jitter = difference + 1
	} else {
		w.jitter += (difference - w.jitter) / 8
	}
	w.jitterDelay -= w.jitterDelay / 1024
	if 2*w.reorderedCount < count {
		w.jitterDelay = max(w.jitterDelay, jitterDelayFactor*(w.jitter-targetQueueDelay))
	}
	w.delay.recordValue(w.delays[count/2].Seconds(), 2.5*w.jitter.Seconds()/math.Sqrt(float64(count)))
}

// measureLoss reports whether enough chunks were requested for a new value.
func (w *congestionWindow) measureLoss() bool {
	// Requests that lose a chunk end late, so a sample spans a window.
	if w.chunkCount < max(minLossSampleChunks, w.limitBytes/chunkBytes) {
		return false
	}
	w.loss.recordValue(float64(w.lostCount)/float64(w.chunkCount), 2*math.Sqrt(float64(w.lostCount))/float64(w.chunkCount))
	w.chunkCount, w.lostCount = 0, 0
	return true
}

func (w *congestionWindow) getToleratedDelay() float64 {
	return max(targetQueueDelay, w.jitterDelay, w.jitter/2, 2*w.reorderDelay).Seconds()
}

// hasHeavyJitter reports that the delay cannot show a queue before it is full.
func (w *congestionWindow) hasHeavyJitter() bool {
	return w.getToleratedDelay() > heavyJitterDelay.Seconds()
}

func (w *congestionWindow) adjustLimit(isLossNew bool, link linkState, now Instant) {
	isLossy, isDelayed := w.loss.getExcess() > targetLossRate, w.delay.getExcess() > w.getToleratedDelay() && !link.hasHeavyJitter
	switch floorBytes := min(int(link.minRate*w.roundTrip.Seconds()), maxWindowBytes); {
	case isLossy && !isDelayed && w.loss.value < maxPathLossRate && w.limitBytes <= floorBytes:
		w.limitBytes, w.loss.base, w.loss.firstBytes = floorBytes, w.loss.value+w.loss.margin, 0
	case isLossy && isLossNew:
		// The delay of a full queue does not follow the window, so it must not become the base.
		w.delay.firstBytes = 0
		w.handleCongestion(&w.loss, now)
	case isDelayed:
		w.handleCongestion(&w.delay, now)
		if !isLossy {
			spareRate := min(delayFloorFactor*link.minRate, linkShare*float64(link.rate/link.sharerCount))
			w.limitBytes = max(w.limitBytes, min(int(spareRate*w.roundTrip.Seconds()), maxWindowBytes))
		}
	case !isLossy:
		w.increaseLimit()
	}
}

func (w *congestionWindow) increaseLimit() {
	w.delay.firstBytes, w.loss.firstBytes = 0, 0
	if w.emptyQueueCount++; w.delay.getExcess() > w.getToleratedDelay()/2 {
		w.emptyQueueCount = 0
	}
	if w.peakBytes < w.limitBytes {
		return
	}
	increase := w.limitBytes/16 + minWindowBytes/8
	if w.emptyQueueCount >= slowStartCount {
		increase = w.limitBytes / 4
	}
	w.limitBytes = min(w.limitBytes+increase, maxWindowBytes)
}

// handleCongestion removes the share of the window that waits in a queue, unless that has proved useless.
func (w *congestionWindow) handleCongestion(cause *signal, now Instant) {
	// A window that is far from full would otherwise not change the signal.
	w.limitBytes = max(min(w.limitBytes, w.peakBytes), w.limitBytes/2, minWindowBytes)
	if cause.isInelastic(w.limitBytes) {
		w.limitBytes = max(cause.firstBytes/2, minWindowBytes)
		cause.base, cause.firstBytes = cause.value+cause.margin, 0
		return
	}
	if cause.firstBytes == 0 || cause.hasReachedLimit(w.limitBytes) {
		cause.firstValue, cause.firstBytes = cause.value, w.limitBytes
	}
	factor := min(max(1-w.delay.getExcess()/w.roundTrip.Seconds(), 0.5), 0.8)
	w.limitBytes = max(int(factor*float64(w.limitBytes)), minWindowBytes)
	w.emptyQueueCount, w.decreasedAt = 0, now
	w.chunkCount, w.lostCount = 0, 0
}
