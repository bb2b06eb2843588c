package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minSlowRoundTrip exceeds the round trip of any healthy link, with jitter.
	minSlowRoundTrip, maxSlowRoundTrip = 1200 * time.Millisecond, time.Minute
	// pongLifetime ends the effect of past congestion. A peer whose link stays slow fails probes, so it is pinged sooner.
	pongLifetime = 20 * time.Second
)

type pongSample struct {
	roundTrip  time.Duration
	receivedAt instant
}

// GetSlowRoundTrip returns the highest recent round trip that peers with a third of all stake reach, or 0 if that is under
// minSlowRoundTrip. Faulty stake cannot raise it above that of every honest peer.
func (t *Transport) GetSlowRoundTrip() time.Duration { return time.Duration(t.slowRoundTrip.Load()) }

func (t *Transport) measureSlowRoundTrip(now instant) time.Duration {
	var slowPeers []*peer
	var recentStake, recentFastStake uint64
	// Among many peers, the token buckets allow too few pings in pongLifetime. Older pongs count while the recent ones agree.
	maxAge := max(pongLifetime, probeBurst*t.getProbeTokenInterval())
	for _, p := range t.ring {
		age, isSlow := now-p.lastPong.receivedAt, p.lastPong.roundTrip >= minSlowRoundTrip
		if isSlow && age < maxAge && p.stake > 0 {
			slowPeers = append(slowPeers, p)
		}
		if age < pongLifetime {
			if recentStake += p.stake; !isSlow {
				recentFastStake += p.stake
			}
		}
	}
	if protocol.IsStakeQuorum(recentFastStake, recentStake) {
		return 0
	}
	var slowStake, totalStake uint64
	for _, entry := range t.listedPeers {
		totalStake += entry.Stake
	}
	slices.SortFunc(slowPeers, func(a, b *peer) int { return cmp.Compare(b.lastPong.roundTrip, a.lastPong.roundTrip) })
	for _, p := range slowPeers {
		if slowStake += p.stake; !protocol.IsStakeQuorum(totalStake-slowStake, totalStake) {
			return min(p.lastPong.roundTrip, maxSlowRoundTrip)
		}
	}
	return 0
}
