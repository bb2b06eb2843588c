package dataplane

import (
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
)

// never is a deadline that does not come, and distantPast a time before every timeout.
const (
	never       = time.Duration(math.MaxInt64 / 2)
	distantPast = -never
)

// environment is what every part of a Core shares. The parts read the time, the members and the chain, which only
// the Core changes, and append to the actions and the counters.
type environment struct {
	cpuShortage
	// clockOrigin is the wall clock at time 0, in microseconds.
	clockOrigin uint64
	now         time.Duration
	members
	chain    chain
	random   *rand.Rand
	actions  []Action
	counters Counters
	// onProgress is Config.OnProgress.
	onProgress func(time.Duration, timeline.Event, *Transaction)
}

func (e *environment) reportProgress(event timeline.Event, s *submission) {
	if e.onProgress != nil {
		e.onProgress(e.now, event, s.Transaction)
	}
}

func (e *environment) emit(action Action) { e.actions = append(e.actions, action) }

func (e *environment) sendMessage(to *peer, message Message) {
	e.emit(Send{To: to.id, Message: message})
}

func (e *environment) getLimiterTime() time.Time { return time.Unix(0, int64(e.now)) }

// configureLimiter creates limiter, which is then full, or updates its limits.
func (e *environment) configureLimiter(limiter **rate.Limiter, perSecond, burst float64) *rate.Limiter {
	if *limiter == nil {
		*limiter = rate.NewLimiter(rate.Limit(perSecond), int(burst))
	} else if (*limiter).Limit() != rate.Limit(perSecond) {
		(*limiter).SetLimitAt(e.getLimiterTime(), rate.Limit(perSecond))
		(*limiter).SetBurstAt(e.getLimiterTime(), int(burst))
	}
	return *limiter
}

// takeTokens reports whether limiter has count tokens at the given limits, and takes them if so.
func (e *environment) takeTokens(limiter **rate.Limiter, perSecond, burst float64, count int) bool {
	return e.configureLimiter(limiter, perSecond, burst).AllowN(e.getLimiterTime(), count)
}

// meterTimeConstant is that of every moving average of a rate.
const meterTimeConstant = 400 * time.Millisecond

// meter is an exponential moving average of a rate. The zero value reads 0.
type meter struct {
	perSecond  float64
	updateTime time.Duration
}

func (m *meter) getRate(now time.Duration) float64 {
	if now == m.updateTime {
		return m.perSecond
	}
	return m.perSecond * math.Exp(-float64(now-m.updateTime)/float64(meterTimeConstant))
}

func (m *meter) add(now time.Duration, count int) {
	m.perSecond, m.updateTime = m.getRate(now)+float64(count)/meterTimeConstant.Seconds(), now
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// getClockSequence returns the wall clock in microseconds, which a broadcast's sequence number follows.
func (e *environment) getClockSequence() uint64 {
	return e.clockOrigin + uint64(e.now.Microseconds())
}
