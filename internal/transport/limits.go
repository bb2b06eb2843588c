package transport

import "time"

// rateLimit configures a tokenBucket.
type rateLimit struct{ perSecond, burst int }

func (l rateLimit) computeDuration(tokens int) time.Duration {
	return time.Duration(tokens) * time.Second / time.Duration(l.perSecond)
}

// tokenBucket stores only the time at which it is full again, because every peer has several.
// The zero value is full.
type tokenBucket struct{ fullAt instant }

// getReadyTime returns when the bucket holds tokens.
func (b *tokenBucket) getReadyTime(limit rateLimit, tokens int) instant {
	return b.fullAt - limit.computeDuration(limit.burst-tokens)
}

func (b *tokenBucket) takeTokens(limit rateLimit, tokens int, now instant) {
	b.fullAt = max(b.fullAt, now) + limit.computeDuration(tokens)
}

func (b *tokenBucket) tryTakeToken(limit rateLimit, now instant) bool {
	if b.getReadyTime(limit, 1) > now {
		return false
	}
	b.takeTokens(limit, 1, now)
	return true
}

// minUnlimitedFrameBytes exempts the larger frames of Data and Fetch from inboundLimits. The link bounds
// their rate, while one packet holds hundreds of small ones.
const minUnlimitedFrameBytes = 128

func (f *frame) isRateLimited() bool {
	isBulk := f.channel == Data || f.channel == Fetch
	return !isBulk || len(f.data) < minUnlimitedFrameBytes
}

// inboundLimits count the messages and fragments from one peer. A consensus message can cost a
// signature check, and an honest peer sends only a few in a round.
var inboundLimits = [queueCount]rateLimit{
	Consensus:      {perSecond: 300, burst: 1000},
	Data:           {perSecond: 20_000, burst: 10_000},
	Fetch:          {perSecond: 20_000, burst: 10_000},
	controlChannel: {perSecond: 100, burst: 40},
}

var (
	// handshakeLimit counts the key agreements that one peer can cause.
	handshakeLimit = rateLimit{perSecond: 5, burst: 10}
	// replayLimit counts replies to initiations that may be replays. It is separate, so that replays
	// cannot use up handshakeLimit.
	replayLimit = rateLimit{perSecond: 50, burst: 10}
)
