package transport

import "time"

const (
	// The spread time is half of the path's jitter, which hides it, within these limits.
	minSpreadTime, maxSpreadTime = 25 * time.Millisecond, 150 * time.Millisecond
	// A long broadcast is spread over the path's jitter, up to maxBroadcastSpreadTime.
	maxBroadcastSpreadTime = 300 * time.Millisecond
	// usageTimeConstant is that of the moving average of the used rate.
	usageTimeConstant = time.Second
)

// spreader sends evenly: at the recently used rate, plus what clears the backlog in the spread time. A short queue may
// be shared, so no probe burst shows which part of the link is free, and bursts at any fixed rate would collide. See journal/decisions/short-queues.md.
type spreader struct {
	// The bucket's rate is 0 while nothing is spread.
	tokenBucket
	// usedRate covers the time until updatedAt, when Pacer.sentBytes was sentBytes.
	usedRate  float64
	updatedAt instant
	sentBytes int
}

// spreading has the time in which a spreader clears a backlog, and the bytes that leave at once. The zero value ends it.
type spreading struct {
	duration   time.Duration
	burstBytes float64
}

// updateSpreading reports whether it, and not the rate, holds back the backlog. Consensus always has minSpreadTime.
func (p *Pacer) updateSpreading(consensusBytes, bulkBytes int, spread spreading, now instant) (isLimiting bool) {
	s := &p.spreader
	p.refillBuckets(now)
	if elapsed := now - s.updatedAt; elapsed >= time.Millisecond {
		s.usedRate = (s.usedRate*usageTimeConstant.Seconds() + float64(p.sentBytes-s.sentBytes)) / (usageTimeConstant + elapsed).Seconds()
		s.updatedAt, s.sentBytes = now, p.sentBytes
	}
	if spread.duration == 0 {
		s.tokenBucket = tokenBucket{}
		return false
	}
	// Only a backlog earns more than burstBytes, so that a late timer costs no rate. A probe burst leaves no debt.
	backlogRate := float64(consensusBytes)/minSpreadTime.Seconds() + float64(bulkBytes)/spread.duration.Seconds()
	s.rate, s.burst = max(s.usedRate+backlogRate, minSendBytesPerSecond), p.sustained.burst
	if backlogRate == 0 {
		s.burst = spread.burstBytes
	}
	s.tokens = min(max(s.tokens, 0), s.burst)
	return s.rate < p.sustained.rate
}

// selectSpreading spreads the bursts that could overflow a shared queue: all behind a short one, and otherwise the broadcasts
// to many peers. Among 2,000, one shard is 2.9 MB for its relay. See journal/decisions/drain-at-full-size.md.
func (c *RateControl) selectSpreading() spreading {
	switch {
	case c.hasShortQueue:
		return spreading{duration: min(max(c.sample.jitter/2, minSpreadTime), maxSpreadTime), burstBytes: shortQueueQuantumBytes}
	case c.pathJitter > minSpreadTime && len(c.peers)*MaxDatagram > minBulkBurstBytes:
		return spreading{duration: min(c.pathJitter, maxBroadcastSpreadTime), burstBytes: c.pacer.sustained.burst}
	}
	return spreading{}
}
