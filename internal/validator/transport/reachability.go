package transport

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
)

const (
	// While messages are sent, reachabilitySamplePeerCount peers are drawn by stake and pinged in each reachabilitySampleInterval. If a result
	// contradicts a peer's state, largeReachabilitySamplePeerCount are. Every reachable peer is probed once minSilentCount of one reachability sample
	// are silent, which is a third of a large one. Every other peer is once over half of those, and minAnsweredCount, answer.
	reachabilitySampleInterval                                    = 500 * time.Millisecond
	reachabilitySamplePeerCount, largeReachabilitySamplePeerCount = 4, 12
	minSilentCount, minAnsweredCount                              = 4, 3
	// reachabilitySampleLifetime is how long after the latest message the reachability samples continue.
	reachabilitySampleLifetime = 10 * time.Second
	// A reachability sample's ping has one and a half round trips, plus reachabilitySampleMargin.
	reachabilitySampleMargin = 50 * time.Millisecond
	// sweepBurst sweeps may follow each other while a quorum stays reachable. Further ones have the handshakes'
	// retry interval, so that overloaded peers, which answer late, do not cause more load.
	sweepBurst = 2
	// Sweeps of the unreachable peers have the same interval after recoverySweepBurst, because heavy loss starts some by chance.
	recoverySweepBurst = 4
	// A peer is probed once it has been silent for maxUnansweredMessages on the Data channel, and for probeInterval.
	maxUnansweredMessages = 16
	// After a quorum was unreachable, the reachability samples find the peers that have returned within sweepDuration.
	sweepDuration = 5 * time.Second
)

// reachabilitySampler finds a change in the reachability of much stake, at a cost and in a time that do not depend on the
// number of peers.
type reachabilitySampler struct {
	// reachable and unreachable hold the peers that were pinged at startedAt, by their state then.
	reachable, unreachable []*peer
	startedAt, due         instant
	lastMessageAt          instant
	sweeps, recoverySweeps *rate.Limiter
	// totalWeight is that of Transport.ring.
	totalWeight float64
	// quorumLostAt is when a third of the peers' stake was last unreachable.
	quorumLostAt instant
}

func (s *reachabilitySampler) hasRecentOutage(now instant) bool {
	return now-s.quorumLostAt < sweepDuration
}

// getWeight is the stake, plus one so that peers without any are drawn too.
func (p *peer) getWeight() float64 { return float64(p.stake) + 1 }

// advanceReachabilitySample returns when it is due again.
func (t *Transport) advanceReachabilitySample(now instant) instant {
	s := &t.reachability
	if now-s.lastMessageAt > reachabilitySampleLifetime {
		s.reachable, s.unreachable = nil, nil
		return t.nextBackground
	}
	if due := s.due + 2*t.receiveDelay; now < due {
		return due
	}
	silentCount, answeredCount := len(s.reachable)-s.countAnswers(s.reachable), s.countAnswers(s.unreachable)
	// Heavy loss or late answers rarely give a complete reachability sample, so the earlier sweeps found a partition, and the next one may follow.
	if silentCount == 0 && answeredCount == len(s.unreachable) && s.hasRecentOutage(now) && t.GetSlowRoundTrip() == 0 {
		s.sweeps, s.recoverySweeps = nil, nil
	}
	if silentCount >= minSilentCount {
		t.sweepPeers(true, now)
	}
	if answeredCount >= minAnsweredCount && 2*answeredCount > len(s.unreachable) {
		t.sweepPeers(false, now)
	}
	if len(s.reachable)+len(s.unreachable) == reachabilitySamplePeerCount && silentCount+answeredCount > 0 {
		t.startReachabilitySample(largeReachabilitySamplePeerCount, now)
	} else {
		t.startReachabilitySample(reachabilitySamplePeerCount, now)
	}
	return s.due
}

func (s *reachabilitySampler) countAnswers(peers []*peer) (count int) {
	for _, p := range peers {
		if p.answeredAt >= s.startedAt {
			count++
		}
	}
	return count
}

// startReachabilitySample pings the peers at count evenly spaced points of the stake.
func (t *Transport) startReachabilitySample(count int, now instant) {
	s := &t.reachability
	s.reachable, s.unreachable, s.startedAt, s.due = s.reachable[:0], s.unreachable[:0], now, now
	if count == reachabilitySamplePeerCount {
		s.due += reachabilitySampleInterval
	}
	spacing := s.totalWeight / float64(count)
	remaining := spacing * rand.Float64()
	for _, p := range t.ring {
		for remaining -= p.getWeight(); remaining < 0; remaining += spacing {
			if p.isReachable() {
				s.reachable = append(s.reachable, p)
			} else {
				s.unreachable = append(s.unreachable, p)
			}
			s.due = max(s.due, now+min(p.roundTrip*3/2+reachabilitySampleMargin, 2*reachabilitySampleInterval))
			if p.current != nil {
				t.startProbe(p, now)
			}
		}
	}
}

// sweepPeers probes every peer that has a session and the state isReachable.
func (t *Transport) sweepPeers(isReachable bool, now instant) {
	s := &t.reachability
	limiter, burst := &s.sweeps, sweepBurst
	if !isReachable {
		limiter, burst = &s.recoverySweeps, recoverySweepBurst
	}
	if *limiter == nil {
		*limiter = rate.NewLimiter(rate.Every(maxUrgentRetry+retryIntervalPerPeer*time.Duration(len(t.ring))), burst)
	}
	if !(*limiter).AllowN(toTime(now), 1) {
		return
	}
	for _, p := range t.peersByStake {
		if p.current != nil && p.isReachable() == isReachable && p.answeredAt < s.startedAt {
			t.startProbe(p, now)
		}
	}
}

func (t *Transport) checkQuorum(now instant) {
	unreachableWeight := 0.0
	for _, p := range t.ring {
		if !p.isReachable() {
			unreachableWeight += p.getWeight()
		}
	}
	if 3*unreachableWeight >= t.reachability.totalWeight {
		t.reachability.quorumLostAt = now
	}
}

// admitData reports whether p gets a Data message. A dead minority gets none, because the other validators need that
// part of their links to relay its shards. Without a quorum every peer does, so that a healed partition loses no data.
func (t *Transport) admitData(p *peer, now instant) bool {
	if p.isSilentSinceFailure() {
		return t.reachability.hasRecentOutage(now)
	}
	if p.unansweredCount < maxUnansweredMessages {
		p.unansweredCount++
	} else if p.isReachable() && now-p.lastHeard > probeInterval+t.receiveDelay {
		t.requestProbe(p, now)
	}
	return true
}

// GetUnreachableStake returns the stake of the peers that are not reachable, or allow only fetches.
func (t *Transport) GetUnreachableStake() (stake uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	for _, p := range t.ring {
		if !p.isReachable() || now < p.fetchOnlyUntil {
			stake += p.stake
		}
	}
	return stake
}

// GetSilentStake returns the stake of the unreachable peers from which no packet has arrived for silence. A peer
// behind a slow link fails probes too, but its packets keep arriving.
func (t *Transport) GetSilentStake(silence time.Duration) (stake uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	for _, p := range t.ring {
		if !p.isReachable() && now-p.lastHeard >= silence {
			stake += p.stake
		}
	}
	return stake
}
