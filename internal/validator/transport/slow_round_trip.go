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
	for _, p := range t.ring {
		if p.lastPong.roundTrip >= minSlowRoundTrip && now-p.lastPong.receivedAt < pongLifetime && p.stake > 0 {
			slowPeers = append(slowPeers, p)
		}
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
