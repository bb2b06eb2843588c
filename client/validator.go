package client

import (
	"container/list"
	"errors"
	"math/rand/v2"
	"time"
)

const (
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
	timing     *probeTiming // the dispatcher's
	attempts   list.List    // of *attempt, oldest first
	// assigned has deferred items and hedges. Each check of the validators replaces it.
	assigned []*item

	// bypassBytes is twice what its latest request with a refusal got accepted behind that refusal. So it stays 0 in an overload, and
	// doubles while the validator refuses only certain transactions.
	bypassBytes                 int
	window, unacknowledgedBytes int
	resumeTime                  time.Time
	failureCount                int
	// isDown is set from a failure until the validator accepts a request or reports that it is ready.
	isDown, isMisconfigured      bool
	slowUntil, undeliveringUntil time.Time
	// skipTime is when a block without its outcomes made it count as undelivering.
	skipTime time.Time

	lastAnswerTime, lastOutcomeTime time.Time
	probeTime                       time.Time // zero if no probe is open
	lastProbeTime                   time.Time
	roundTrip                       time.Duration
	delay                           peakDelay
	// lastSilentTime is that of the latest check at which it was silent.
	lastSilentTime time.Time
	blocks         blockClock
	claim          heightClaim
	// isLagging reports that its latest probe lacked a block that another validator had shown blockSpread earlier.
	isLagging bool
	// lag is that of its latest probe, and currentDelay is from the latest check.
	lag, currentDelay time.Duration
	// isDelayed selects classDelayed until the next check.
	isDelayed bool
	// answeredSendTime is the send time of its latest request that got an outcome without a retry.
	answeredSendTime time.Time
	// lastQuickOutcomeTime is that of its latest outcome within hedgeDelay of the lowest latency, without a retry.
	lastQuickOutcomeTime time.Time
}

func (v *validator) isPaused(now time.Time) bool { return now.Before(v.resumeTime) }

func (v *validator) hasAnsweredLately(now time.Time) bool {
	return now.Sub(v.lastAnswerTime) <= 2*standbyInterval
}

func (v *validator) isHealthy(now time.Time) bool { return !v.isDown && !now.Before(v.slowUntil) }

func (v *validator) isSilent(now time.Time) bool {
	limit := v.timing.minSilence + 2*v.roundTrip
	return !v.probeTime.IsZero() && now.Sub(v.probeTime) > limit && now.Sub(v.lastAnswerTime) > limit
}

// hasFailed reports a fault that the validator still shows.
func (v *validator) hasFailed(now time.Time) bool { return v.isDown || v.isLagging || v.isSilent(now) }

// isDelivering reports that the validator's latest block had a transfer that was last sent to it.
func (v *validator) isDelivering(now time.Time) bool {
	return v.isCurrentOutcome(v.lastOutcomeTime, now)
}

// isDeliveringQuickly reports that the validator's latest block had a new transfer whose latency was near the lowest.
func (v *validator) isDeliveringQuickly(now time.Time) bool {
	return v.isCurrentOutcome(v.lastQuickOutcomeTime, now)
}

func (v *validator) isCurrentOutcome(outcomeTime, now time.Time) bool {
	return !v.hasFailed(now) && now.Sub(outcomeTime) < slowPeriod && v.blocks.checkedBlockTime.Sub(outcomeTime) <= blockSpread
}

// Classes of validators, from best to worst. classFallback is added to the others.
const (
	classHealthy = 2 * iota
	// classDelayed is one of the firm's own that is clearly slower than a fallback.
	classDelayed
	// classUnprobed has not answered lately, although another has just failed and they may share the fault.
	classUnprobed
	classRecovered
	classFailed
	classCount
	classFallback = 1
)

func (d *dispatcher) classifyValidator(v *validator, now time.Time) int {
	class := classHealthy
	switch {
	case v.hasFailed(now):
		class = classFailed
	case !v.isHealthy(now):
		class = classRecovered
	case now.Sub(v.slowUntil) < slowPeriod && v.blocks.height < d.head.height:
		// It may have failed again, which counts as a lag only after blockSpread.
		class = classRecovered
	case now.Sub(d.lastFailureTime) < slowPeriod && !v.hasAnsweredLately(now):
		class = classUnprobed
	case v.isDelayed:
		class = classDelayed
	}
	if v.isFallback {
		class += classFallback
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
	v.isDown = true
	if GetCode(cause) == CodeUnavailable {
		d.markUndelivering(v, now)
	} else {
		d.markSlow(v, now)
	}
}

func (d *dispatcher) markSlow(v *validator, now time.Time) {
	v.slowUntil = getLater(v.slowUntil, now.Add(slowPeriod))
	if !v.isFallback {
		d.lastFailureTime = now
		d.client.preferNext(v.index)
	}
}

// markUndelivering is markSlow for a validator that answers, but gets no transaction certified.
func (d *dispatcher) markUndelivering(v *validator, now time.Time) {
	v.undeliveringUntil = now.Add(undeliveredPeriod)
	v.slowUntil = v.undeliveringUntil
	d.markSlow(v, now)
}

// revokeSkip takes an outcome for a transfer that no other validator was sent before skipTime. If that comes within
// blockSpread, the block did have the validator's transfers, and only their outcomes were slow.
func (v *validator) revokeSkip(now time.Time) {
	if now.Sub(v.skipTime) < blockSpread {
		v.skipTime, v.undeliveringUntil, v.slowUntil = time.Time{}, now, now
	}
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
