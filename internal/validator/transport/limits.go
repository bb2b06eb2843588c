package transport

import (
	"time"

	"golang.org/x/time/rate"
)

// toTime converts now for a rate.Limiter, which needs only differences.
func toTime(now instant) time.Time { return time.Time{}.Add(now) }

type rateLimit struct{ perSecond, burst int }

// peerLimiter is created on first use, because every peer has several. The zero value is full.
type peerLimiter struct{ limiter *rate.Limiter }

func (l *peerLimiter) tryTakeToken(limit rateLimit, now instant) bool {
	if l.limiter == nil {
		l.limiter = rate.NewLimiter(rate.Limit(limit.perSecond), limit.burst)
	}
	return l.limiter.AllowN(toTime(now), 1)
}

// minUnlimitedFrameBytes exempts the larger frames of Data and Fetch from inboundLimits. The link bounds
// their rate, while one packet holds hundreds of small ones.
const minUnlimitedFrameBytes = 128

// admitFrame applies inboundLimits. A sibling's Consensus frames may be passes, so unwrapConsensusMessage charges each whole
// message to its origin. Faulty origins could otherwise exhaust the limit of an honest sibling.
func (t *Transport) admitFrame(p *peer, received frame, now instant) bool {
	channel := received.channel
	if channel == Consensus && t.isSibling(p) {
		if !received.isFragment {
			return true
		}
		channel = Data
	}
	isBulk := channel == Data || channel == Fetch
	return isBulk && len(received.data) >= minUnlimitedFrameBytes || p.tryTakeToken(channel, now)
}

func (p *peer) tryTakeToken(channel Channel, now instant) bool {
	return p.inboundBuckets[channel].tryTakeToken(inboundLimits[channel], now)
}

// inboundLimits count the messages and fragments from one peer. A consensus message can cost a
// signature check, and an honest peer sends only a few in a round.
var inboundLimits = [queueCount]rateLimit{
	Consensus: {perSecond: 300, burst: 1000},
	Data:      {perSecond: 20_000, burst: 10_000},
	Fetch:     {perSecond: 20_000, burst: 10_000},
	// The burst holds the pings of the peer's probe burst, and the pongs of a simultaneous one of this validator.
	Control: {perSecond: 200, burst: 200},
}

var (
	// handshakeLimit counts the key agreements that one peer can cause.
	handshakeLimit = rateLimit{perSecond: 5, burst: 10}
	// replayLimit counts replies to initiations that may be replays. It is separate, so that replays
	// cannot use up handshakeLimit.
	replayLimit = rateLimit{perSecond: 50, burst: 10}
)
