package client

import (
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// A validator is silent once a probe has had no answer for minSilence plus two round trips.
	minSilence = 400 * time.Millisecond
	// slowPeriod is the time for which other validators are preferred after a failure.
	slowPeriod = 5 * time.Second
	// undeliveredPeriod replaces it for a validator that answers and delivers nothing, which may seem to have recovered while it has nothing to deliver.
	undeliveredPeriod = 30 * time.Second

	// The window bounds the bytes that a validator has neither accepted nor refused. After a refusal or
	// failure it holds one transaction. Acceptance raises it to restartWindowBytes, and then doubles it
	// in each round trip. So a validator never refuses much more than it accepts.
	restartWindowBytes = 16 << 10
	maxWindowBytes     = 8 << 20
	// maxPause bounds the time until a client notices that a validator accepts transactions again.
	minPause, maxPause = 50 * time.Millisecond, time.Second
)

// validator is a dispatcher's view of one validator.
type validator struct {
	Endpoint
	index      int
	isFallback bool
	attempts   list.List // of *attempt, oldest first
	// assigned has deferred items and hedges. Each check of the validators replaces it.
	assigned []*item

	window, unacknowledgedBytes int
	resumeTime                  time.Time
	failureCount                int
	// isDown is set from a failure until the validator accepts a request or reports that it is ready.
	isDown, isMisconfigured      bool
	slowUntil, undeliveringUntil time.Time

	lastAnswerTime, lastOutcomeTime time.Time
	probeTime                       time.Time // zero if no probe is open
	roundTrip                       time.Duration
	height                          uint64
	// lastSilentTime is that of the latest check at which it was silent.
	lastSilentTime time.Time
	// currentTime is that of the latest check at which no validator had shown a later block.
	currentTime time.Time
}

func (v *validator) isPaused(now time.Time) bool { return now.Before(v.resumeTime) }

func (v *validator) isHealthy(now time.Time) bool { return !v.isDown && !now.Before(v.slowUntil) }

func (v *validator) isSilent(now time.Time) bool {
	limit := minSilence + 2*v.roundTrip
	return !v.probeTime.IsZero() && now.Sub(v.probeTime) > limit && now.Sub(v.lastAnswerTime) > limit
}

// getClass orders validators: healthy ones first, and among equals the firm's own.
func (v *validator) getClass(now time.Time) (class int) {
	if !v.isHealthy(now) {
		class += 2
	}
	if v.isFallback {
		class++
	}
	return class
}

// getAllowedBytes returns the size limit of the next request, which its first transaction may exceed. It is 0 if the window is full.
func (v *validator) getAllowedBytes() int {
	return min(max(max(v.window, 1)-v.unacknowledgedBytes, 0), maxJoinedBytes)
}

func (v *validator) recordAcceptance(byteCount int) {
	v.window = min(max(v.window+byteCount, restartWindowBytes), maxWindowBytes)
	v.isDown, v.isMisconfigured, v.failureCount = false, false, 0
}

// pause closes the window, and delays the next request.
func (v *validator) pause(now time.Time, delay time.Duration) {
	if v.window = 0; !v.isPaused(now) {
		delay = min(max(delay, minPause), maxPause)
		v.resumeTime = now.Add(delay + rand.N(delay/4))
	}
}

// recordFailure makes submissions and reads prefer other validators.
func (d *dispatcher) recordFailure(v *validator, now time.Time, cause error) {
	// The failures of one pause count once. A pause after an overload refusal has counted none.
	if !v.isPaused(now) || v.failureCount == 0 {
		v.failureCount++
	}
	v.pause(now, max(minPause<<min(v.failureCount-1, 8), getRetryDelay(cause)))
	d.lastCause = cause
	d.markDown(v, now, cause)
}

func (d *dispatcher) markDown(v *validator, now time.Time, cause error) {
	if v.isDown = true; GetCode(cause) == CodeUnavailable {
		d.markUndelivering(v, now)
	} else {
		d.markSlow(v, now)
	}
}

func (d *dispatcher) markSlow(v *validator, now time.Time) {
	if v.slowUntil = getLater(v.slowUntil, now.Add(slowPeriod)); !v.isFallback {
		d.client.preferNext(v.index)
	}
}

// markUndelivering is markSlow for a validator that answers, but gets no transaction certified.
func (d *dispatcher) markUndelivering(v *validator, now time.Time) {
	v.undeliveringUntil = now.Add(undeliveredPeriod)
	v.slowUntil = v.undeliveringUntil
	d.markSlow(v, now)
}

func (v *validator) isUndelivering(now time.Time) bool { return now.Before(v.undeliveringUntil) }

// getRetryDelay returns the delay that a validator asked for with err, or 0.
func getRetryDelay(err error) time.Duration {
	problem, isProblem := errors.AsType[*Problem](err)
	switch {
	case !isProblem:
		return 0
	case problem.RetryAfterMillis > 0:
		return time.Duration(min(problem.RetryAfterMillis, maxPause.Milliseconds())) * time.Millisecond
	default:
		return time.Duration(min(problem.RetryAfterSeconds, 1)) * time.Second
	}
}

// startProbe asks a validator for its readiness and height, unless a probe is open.
func (d *dispatcher) startProbe(v *validator, now time.Time) {
	if !v.probeTime.IsZero() {
		return
	}
	v.probeTime = now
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
		d.observeHeight(v, health.Height, now)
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
