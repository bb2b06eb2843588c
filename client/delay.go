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
)

// peakDelay estimates what a validator adds to a transfer's latency: a probe's round trip, and the time by which it lacked a block.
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
