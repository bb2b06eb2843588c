package client

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// delayHalfLife is the time in which a validator's peak delay halves. A busy host is late in bursts, so the peak predicts
	// the slowest transfers better than the mean does.
	delayHalfLife = 3 * time.Second
	// The preferred validator gets every request while its delay exceeds no other's by minDelayMargin, and none from maxDelayMargin
	// on. Its share falls evenly between them, so a load that itself causes the delay is divided, and does not alternate.
	minDelayMargin, maxDelayMargin = 75 * time.Millisecond, 275 * time.Millisecond
	// fallbackDelay is added to a fallback's delay. It covers the proofs and the read of each header, and keeps small gains from
	// costing another firm's CPU time.
	fallbackDelay = 200 * time.Millisecond
	// A request is late if both its validator's current delay and its own age above the lowest latency exceed hedgeDelay.
	hedgeDelay = 400 * time.Millisecond
)

// peakDelay estimates what a validator adds to a transfer's latency: a probe's round trip and the time by which it lacked
// a block, or at short rounds the result of measureDelay.
type peakDelay struct {
	peak     time.Duration
	peakTime time.Time
}

func (p *peakDelay) get(now time.Time) time.Duration {
	return time.Duration(float64(p.peak) * math.Exp2(-float64(now.Sub(p.peakTime))/float64(delayHalfLife)))
}

func (p *peakDelay) addSample(delay time.Duration, now time.Time) {
	p.peak, p.peakTime = max(p.get(now), delay), now
}

// drawDelayMargin returns the delay that a later validator must save to get the next request.
func drawDelayMargin() time.Duration { return minDelayMargin + rand.N(maxDelayMargin-minDelayMargin) }

// recordLatency takes an outcome from v for a request without a retry. A retry can be fast because another validator has broadcast it.
func (d *dispatcher) recordLatency(v *validator, sendTime, now time.Time) {
	latency := now.Sub(sendTime)
	d.latency.addSample(latency, now)
	v.answeredSendTime = getLater(v.answeredSendTime, sendTime)
	switch {
	case latency <= min(d.latency.get(), minInclusionAge)+hedgeDelay:
		v.lastQuickOutcomeTime = now
	case latency > max(maxInclusionAge, d.latency.getInclusionAge()+d.head.getRoundInterval()):
		d.lastBacklogTime = now
	}
}

func (d *dispatcher) hasBacklog(now time.Time) bool { return now.Sub(d.lastBacklogTime) < slowPeriod }

// compareDelays samples the delays that requests show, and marks the firm's own validators that are clearly slower than a fallback.
// It only compares validators, so a delay of the whole ledger moves nothing.
func (d *dispatcher) compareDelays(now time.Time) {
	maxOwnDelay, margin, checkedSendTime := time.Duration(math.MaxInt64), fallbackDelay+drawDelayMargin(), d.checkedSendTime
	// Backlogs drain at different rates, and a copy would only lengthen them.
	if d.hasBacklog(now) {
		checkedSendTime = time.Time{}
	}
	for _, v := range d.validators {
		d.checkedSendTime = getLater(d.checkedSendTime, v.answeredSendTime)
		if v.currentDelay = 0; !d.timing.comparesDelays {
			continue
		}
		// One block answers the requests of a whole round.
		v.currentDelay = v.measureDelay(now, checkedSendTime.Add(-d.head.getRoundInterval()))
		v.delay.addSample(v.currentDelay, now)
		if v.isFallback && v.hasAnsweredLately(now) && d.classifyValidator(v, now) == classHealthy+classFallback {
			maxOwnDelay = min(maxOwnDelay, v.delay.get(now)+margin)
		}
	}
	for _, v := range d.validators {
		v.isDelayed = !v.isFallback && v.delay.get(now) > maxOwnDelay
	}
}

// measureDelay returns the largest delay that v shows now: its lag, the age of a probe or request that it has not acknowledged, or the
// time by which its oldest new request without progress precedes answeredSendTime. The limit bounds the time until it is used again.
func (v *validator) measureDelay(now, answeredSendTime time.Time) time.Duration {
	delay := v.lag
	if !v.probeTime.IsZero() {
		delay += now.Sub(v.probeTime)
	}
	for element := v.attempts.Front(); element != nil; element = element.Next() {
		request := element.Value.(*attempt)
		if !request.isRetry && request.sendTime.After(v.answeredSendTime) {
			delay = max(delay, answeredSendTime.Sub(request.sendTime))
		}
		// A bulk submission is slow at any validator.
		if !request.isAcknowledged && v.unacknowledgedBytes < maxJoinedBytes {
			delay = max(delay, now.Sub(request.sendTime))
		}
	}
	return min(delay, maxLagTime)
}
