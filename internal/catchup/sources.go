package catchup

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	timeoutMargin = 20 * time.Millisecond
	maxTimeout    = 2 * time.Second
	// defaultRoundTrip stands in until the transport has measured one.
	defaultRoundTrip = 300 * time.Millisecond
	minHedgeDelay    = 100 * time.Millisecond
	maxDuration      = 5 * time.Second

	// These penalties are how long a peer is asked only if no other is available.
	silencePenalty = time.Second
	timeoutPenalty = 10 * time.Second
	invalidPenalty = time.Minute

	// A source is the best of sampleSize random peers without a penalty, among at most maxSampleDraws.
	sampleSize     = 4
	maxSampleDraws = 32
	// downloadsPerDuration is the number of concurrent downloads that doubles a peer's expected duration.
	downloadsPerDuration = 4
	// recentContact is the silence after which a peer is more likely to be dead.
	recentContact    = 10 * time.Second
	peerListLifetime = time.Second
)

// source is what is known about one peer as a server.
type source struct {
	id protocol.ValidatorID
	// peakDelay is a decaying maximum of the delay from a request to each of its chunks. A mean and
	// variance would underestimate it, because the chunks of one request share that request's delay.
	peakDelay time.Duration
	// meanDuration is the smoothed duration of a download of one request.
	meanDuration  time.Duration
	downloadCount int
	avoidUntil    time.Time
	// silentAt is when a request last timed out with no reply.
	silentAt time.Time
}

func (s *source) getTimeout() time.Duration { return min(s.peakDelay*5/4+timeoutMargin, maxTimeout) }

func (s *source) recordDelay(delay time.Duration) {
	s.peakDelay = min(max(s.peakDelay, delay), maxTimeout)
}

// recordSilence lengthens the timeout after a request with no reply, in case the path became slower.
func (s *source) recordSilence() {
	// The downloads that time out together count once.
	if time.Since(s.silentAt) > s.getTimeout()/2 {
		s.silentAt = time.Now()
		s.recordDelay(s.getTimeout() * 5 / 4)
		s.avoidFor(silencePenalty)
	}
}

func (s *source) recordDuration(duration time.Duration) {
	s.meanDuration += (min(duration, maxDuration) - s.meanDuration) / 4
}

func (s *source) avoidFor(penalty time.Duration) {
	if until := time.Now().Add(penalty); until.After(s.avoidUntil) {
		s.avoidUntil = until
	}
}

// sourceTable has at most one entry for each validator ID. It is guarded by Fetcher.mutex.
type sourceTable struct {
	messenger transport.Messenger
	sources   map[protocol.ValidatorID]*source
	peers     []protocol.ValidatorID
	listedAt  time.Time
	// meanDuration is source.meanDuration over the successful downloads from all peers.
	meanDuration time.Duration
}

func newSourceTable(messenger transport.Messenger) sourceTable {
	return sourceTable{messenger: messenger, sources: make(map[protocol.ValidatorID]*source), meanDuration: defaultRoundTrip}
}

func (t *sourceTable) getSource(id protocol.ValidatorID) *source {
	found := t.sources[id]
	if found == nil {
		roundTrip := t.messenger.GetPeerStatus(id).RoundTrip
		if roundTrip == 0 {
			roundTrip = defaultRoundTrip
		}
		roundTrip = min(roundTrip, maxTimeout)
		found = &source{id: id, peakDelay: roundTrip*3/2 + timeoutMargin, meanDuration: roundTrip + timeoutMargin}
		t.sources[id] = found
	}
	return found
}

// getHedgeDelay returns how long one request may take before another peer is asked as well.
func (t *sourceTable) getHedgeDelay() time.Duration { return max(3*t.meanDuration, minHedgeDelay) }

func (t *sourceTable) recordSuccess(successful *source, duration time.Duration) {
	successful.recordDuration(duration)
	successful.peakDelay -= max(successful.peakDelay-duration, 0) / 16
	t.meanDuration += (min(duration, maxTimeout) - t.meanDuration) / 16
}

// selectSource returns the first usable hint, or else the best of a random sample, or nil.
func (t *sourceTable) selectSource(hints []protocol.ValidatorID, now time.Time, isAllowed func(protocol.ValidatorID) bool) *source {
	for _, id := range hints {
		if isAllowed(id) && t.messenger.IsReachable(id) {
			if _, isUsable := t.estimateCost(t.getSource(id), now); isUsable {
				return t.getSource(id)
			}
		}
	}
	if len(t.peers) == 0 || now.Sub(t.listedAt) > peerListLifetime {
		t.peers, t.listedAt = slices.Clone(t.messenger.ListPeers()), now
	}
	var best *source
	var bestCost time.Duration
	for draw, usableCount := 0, 0; draw < min(len(t.peers), maxSampleDraws) && usableCount < sampleSize; draw++ {
		index := draw + rand.IntN(len(t.peers)-draw)
		t.peers[draw], t.peers[index] = t.peers[index], t.peers[draw]
		if !isAllowed(t.peers[draw]) {
			continue
		}
		candidate := t.getSource(t.peers[draw])
		cost, isUsable := t.estimateCost(candidate, now)
		if isUsable {
			usableCount++
		}
		if best == nil || cost < bestCost {
			best, bestCost = candidate, cost
		}
	}
	return best
}

// estimateCost ranks every usable source ahead of every other.
func (t *sourceTable) estimateCost(candidate *source, now time.Time) (cost time.Duration, isUsable bool) {
	status := t.messenger.GetPeerStatus(candidate.id)
	cost = candidate.meanDuration * time.Duration(downloadsPerDuration+candidate.downloadCount)
	switch {
	case !status.IsReachable:
		return cost + 2*time.Hour, false
	case candidate.avoidUntil.After(now) || candidate.silentAt.After(status.LastHeard):
		return cost + time.Hour + max(candidate.avoidUntil.Sub(now), 0), false
	case now.Sub(status.LastHeard) > recentContact:
		return 3 * cost, true
	}
	return cost, true
}
