package client

import (
	"context"
	"errors"
	"time"
)

// heightClaim is a height that only a fallback has shown. The client verifies its certificate at the second probe after that,
// because the firm's own validators usually show the block sooner, at no cost.
type heightClaim struct {
	height      uint64
	time        time.Time
	isVerifying bool
}

// maxClaimChecks is the number of check intervals by which a verified block is dated before its verification, at most.
const maxClaimChecks = 2

// startProbe asks a validator for its readiness and height, unless a probe is open.
func (d *dispatcher) startProbe(v *validator, now time.Time) {
	if !v.probeTime.IsZero() {
		return
	}
	v.probeTime, v.lastProbeTime = now, now
	go func() {
		c := d.client
		ctx, cancel := context.WithTimeout(context.Background(), c.config.AttemptTimeout)
		defer cancel()
		var health Health
		err := v.Get(ctx, "/readyz", nil, &health)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		d.finishProbe(v, &health, err)
	}()
}

func (d *dispatcher) finishProbe(v *validator, health *Health, err error) {
	now, startTime := time.Now(), v.probeTime
	if v.isSilent(now) {
		sendSignal(d.wake)
	}
	v.probeTime = time.Time{}
	switch code := GetCode(err); {
	case err == nil:
		v.lastAnswerTime, v.isDown = now, false
		v.roundTrip += (min(now.Sub(startTime), time.Second) - v.roundTrip) / 4
		d.observeHeight(v, health.Height, startTime, now)
	case code == CodeUnavailable, code == CodeCatchingUp:
		v.lastAnswerTime = now
		d.markDown(v, now, err)
	case code != "", v.lastAnswerTime.After(startTime):
		// The validator answers, so its requests show whether it works.
	case errors.Is(err, context.DeadlineExceeded):
		d.recordFailure(v, now, err)
		for element := v.attempts.Front(); element != nil; element = element.Next() {
			element.Value.(*attempt).cancel(err)
		}
	default:
		d.markDown(v, now, err)
	}
}

func (d *dispatcher) observeHeight(v *validator, height uint64, probeTime, now time.Time) {
	if v.isFallback {
		// An overstated height that never grows would hide each block that skips the validator's transfers.
		v.blocks.observeHeight(min(height, d.head.height+1), now)
	} else {
		v.blocks.observeHeight(height, now)
	}
	lag := d.head.getLag(height, probeTime)
	v.lag = lag
	v.delay.addSample(now.Sub(probeTime)+lag, now)
	if v.isLagging = lag > maxLagTime; v.isLagging {
		d.markSlow(v, now)
	}
	switch claim := &v.claim; {
	case !v.isFallback:
		d.head.observeHeight(height, now)
	case claim.isVerifying:
	case claim.height <= d.head.height:
		*claim = heightClaim{height: height, time: now}
	case now.Sub(claim.time) >= 3*d.timing.checkInterval/2:
		claim.isVerifying = true
		go d.verifyClaim(v, *claim)
	}
}

// verifyClaim keeps another firm's validator from making the firm's own seem to lag.
func (d *dispatcher) verifyClaim(v *validator, claim heightClaim) {
	c := d.client
	header := c.confirmer.fetchHeader(context.Background(), &v.Endpoint, claim.height)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if header != nil {
		// The fallback may have announced the block before it existed, and held back the read until then.
		d.head.observeHeight(header.Height, getLater(claim.time, time.Now().Add(-maxClaimChecks*d.timing.checkInterval)))
	}
	v.claim = heightClaim{}
}
