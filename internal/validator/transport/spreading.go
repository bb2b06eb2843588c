package transport

import "time"

const (
	// The spread time is half of the path's jitter, which hides it, within these limits.
	minSpreadTime, maxSpreadTime = 25 * time.Millisecond, 150 * time.Millisecond
	// usageTimeConstant is that of the moving average of the used rate.
	usageTimeConstant = time.Second
)

// spreader sends evenly: at the recently used rate, plus what clears the backlog in the spread time. A short queue may
// be shared, so no probe burst shows which part of the link is free, and bursts at any fixed rate would collide. See journal/decisions/short-queues.md.
type spreader struct {
	// The bucket's rate is 0 while the queue is long.
	tokenBucket
	// usedRate covers the time until updatedAt, when Pacer.sentBytes was sentBytes.
	usedRate  float64
	updatedAt instant
	sentBytes int
}

// updateSpreading reports whether it, and not the rate, holds back the backlog. Consensus always has minSpreadTime. A spreadTime of 0 ends it.
func (p *Pacer) updateSpreading(consensusBytes, bulkBytes int, spreadTime time.Duration, now instant) (isLimiting bool) {
	s := &p.spreader
	p.refillBuckets(now)
	if elapsed := now - s.updatedAt; elapsed >= time.Millisecond {
		s.usedRate = (s.usedRate*usageTimeConstant.Seconds() + float64(p.sentBytes-s.sentBytes)) / (usageTimeConstant + elapsed).Seconds()
		s.updatedAt, s.sentBytes = now, p.sentBytes
	}
	if spreadTime == 0 {
		s.tokenBucket = tokenBucket{}
		return false
	}
	// Only a backlog earns more than a quantum, so that a late timer costs no rate. A probe burst leaves no debt.
	backlogRate := float64(consensusBytes)/minSpreadTime.Seconds() + float64(bulkBytes)/spreadTime.Seconds()
	s.rate, s.burst = max(s.usedRate+backlogRate, minSendBytesPerSecond), p.sustained.burst
	if backlogRate == 0 {
		s.burst = shortQueueQuantumBytes
	}
	s.tokens = min(max(s.tokens, 0), s.burst)
	return s.rate < p.sustained.rate
}

// getSpreadTime returns 0 unless the link has a short queue.
func (c *RateControl) getSpreadTime() time.Duration {
	if !c.hasShortQueue {
		return 0
	}
	return min(max(c.sample.jitter/2, minSpreadTime), maxSpreadTime)
}
