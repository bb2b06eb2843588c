package dataplane

import "time"

// tokenBucket limits a rate that the caller passes with each call, because most rates here change. The zero
// value is full.
type tokenBucket struct {
	usedCount  float64
	updateTime time.Duration
}

// rateLimit is in tokens a second, and tokens.
type rateLimit struct{ rate, burst float64 }

func (b *tokenBucket) countUsed(now time.Duration, limit rateLimit) float64 {
	return max(b.usedCount-limit.rate*(now-b.updateTime).Seconds(), 0)
}

// hasTokens reports whether any token is left. One charge may therefore exceed the burst.
func (b *tokenBucket) hasTokens(now time.Duration, limit rateLimit) bool {
	return b.countUsed(now, limit) < limit.burst
}

// getRefillTime returns when hasTokens becomes true.
func (b *tokenBucket) getRefillTime(limit rateLimit) time.Duration {
	return b.updateTime + time.Duration((b.usedCount-limit.burst)/limit.rate*float64(time.Second)) + time.Microsecond
}

// charge takes count tokens, or returns them if it is negative.
func (b *tokenBucket) charge(now time.Duration, limit rateLimit, count int) {
	b.usedCount, b.updateTime = max(b.countUsed(now, limit)+float64(count), 0), now
}

// tryCharge takes count tokens if any is left, and reports that.
func (b *tokenBucket) tryCharge(now time.Duration, limit rateLimit, count int) bool {
	if !b.hasTokens(now, limit) {
		return false
	}
	b.charge(now, limit, count)
	return true
}
