package catchup

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	timeoutMargin = 20 * time.Millisecond
	maxTimeout    = 2 * time.Second
	// defaultRoundTrip stands in until the transport has measured one.
	defaultRoundTrip = 300 * time.Millisecond
	maxDuration      = 5 * time.Second
	// baseLifetime is how long a peer's base round trip counts.
	baseLifetime = time.Minute

	// These penalties are how long a peer is asked only if no other is available.
	timeoutPenalty = 10 * time.Second
	invalidPenalty = time.Minute

	// A source is the best of sampleSize peers that delivered recently and sampleSize random usable ones,
	// among at most maxSampleDraws.
	sampleSize       = 2
	maxSampleDraws   = 32
	maxRecentSources = 16
	// An object of an old block is rare once rareObjectAttempts have failed. The last maxRareSources that delivered one are kept.
	rareObjectAttempts, maxRareSources = 4, 4
	// downloadsPerDuration is the number of concurrent downloads that doubles a peer's expected duration.
	downloadsPerDuration = 4
	// A hint with maxHintDownloads leaves further fetches to other peers.
	maxHintDownloads, maxRetryCredit = 4, 64
	// Every validator gets the same hints for a pending batch at the same time. About hintFanIn of them ask those
	// first, and four times as many with each further attempt.
	hintFanIn = 32
	// recentContact is the silence after which a peer is more likely to be dead.
	recentContact    = 10 * time.Second
	peerListLifetime = time.Second

	// A refusal takes peerRefusalCost from the budget of its peer and flow, and flowRefusalCost from that of its
	// flow. A budget refills in real time, and holds refusalBudgetSize.
	peerRefusalCost   = 100 * time.Millisecond
	flowRefusalCost   = 20 * time.Millisecond
	refusalBudgetSize = 500 * time.Millisecond
)

// refusalBudget counts refusals. It may be overdrawn by its size, because requests were in flight. The zero value is full.
type refusalBudget struct{ limiter *rate.Limiter }

func (b refusalBudget) isExhausted(now Instant) bool {
	return b.limiter != nil && b.limiter.TokensAt(time.Time{}.Add(now)) < 0
}

func (b refusalBudget) isFull(now Instant) bool {
	return b.limiter.TokensAt(time.Time{}.Add(now)) >= float64(b.limiter.Burst())
}

func (b refusalBudget) addCost(cost time.Duration, now Instant) refusalBudget {
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(rate.Every(cost), int(refusalBudgetSize/cost))
	}
	if at := (time.Time{}).Add(now); b.limiter.TokensAt(at) > -float64(b.limiter.Burst()) {
		b.limiter.ReserveN(at, 1)
	}
	return b
}

// source is what is known about one peer as a server.
type source struct {
	id protocol.ValidatorID
	// peakDelay is a decaying maximum of the delay from a request to each of its chunks. A mean and
	// variance would underestimate it, because the chunks of one request share that request's delay.
	peakDelay time.Duration
	// initialRoundTrip is the transport's, and minRoundTrip the lowest delay to a first chunk. They count until baseExpiry.
	initialRoundTrip, minRoundTrip time.Duration
	baseExpiry                     Instant
	// meanDuration is the smoothed duration of a download of one segment.
	meanDuration  time.Duration
	downloadCount int
	avoidUntil    Instant
	// silentAt is when a request last timed out with no reply to any.
	repliedAt, silentAt Instant
	// silenceCount counts those timeouts since repliedAt.
	silenceCount int
}

func (s *source) getTimeout() time.Duration { return min(s.peakDelay*5/4+timeoutMargin, maxTimeout) }

func (s *source) recordDelay(delay time.Duration) {
	s.peakDelay = min(max(s.peakDelay, delay), maxTimeout)
}

// getBaseRoundTrip returns the usual delay to a first chunk without a queue.
func (s *source) getBaseRoundTrip(jitter time.Duration) time.Duration {
	return min(s.initialRoundTrip, s.minRoundTrip+2*jitter)
}

func (s *source) recordRoundTrip(sample time.Duration, now Instant) {
	if now > s.baseExpiry {
		s.initialRoundTrip, s.minRoundTrip = maxTimeout, sample
	}
	if sample <= s.minRoundTrip {
		s.minRoundTrip, s.baseExpiry = sample, now+baseLifetime
	}
}

// recordSilence lengthens the timeout from the minSilenceCount-th request in a row with no reply, in case the path became slower.
// The requests that time out together count once, and it reports whether this one counted.
func (s *source) recordSilence(minSilenceCount int, now Instant) bool {
	if s.silentAt != 0 && now-s.silentAt <= s.getTimeout()/2 {
		return false
	}
	s.silentAt = now
	if s.silenceCount++; s.silenceCount >= minSilenceCount {
		s.recordDelay(s.getTimeout() * 5 / 4)
	}
	return true
}

func (s *source) recordDuration(duration time.Duration) {
	s.meanDuration += (min(duration, maxDuration) - s.meanDuration) / 4
}

// flowSources is what is known about the holders of one flow's objects. The nonexistent objects of one flow
// therefore do not hold back another.
type flowSources struct {
	// recent delivered an object and have not refused one since.
	recent      []*source
	budget      refusalBudget
	peerBudgets map[protocol.ValidatorID]refusalBudget
	// retryCount counts the downloads of fetches that were refused before. A budget learns of them only by their
	// refusal, so they are bounded by maxHintDownloads plus retryCredit, which a success raises and such a refusal lowers.
	// A download leaves the count when it becomes silent, because only a further attempt removes it.
	retryCount, retryCredit int
}

// sourceTable has at most one entry for each validator ID.
type sourceTable struct {
	sources       map[protocol.ValidatorID]*source
	sourcesByFlow map[flowID]*flowSources
	peers         []protocol.ValidatorID
	peersExpiry   Instant
	// rareSources has the latest first. One peer usually has a block, its batches, its rows and the following blocks, so all
	// flows share them, and a refusal removes none.
	rareSources []*source
}

func newSourceTable() sourceTable {
	return sourceTable{sources: make(map[protocol.ValidatorID]*source), sourcesByFlow: make(map[flowID]*flowSources)}
}

// getSource creates the entry of id on first use.
func (c *Core) getSource(id protocol.ValidatorID) *source {
	found := c.sources[id]
	if found == nil {
		roundTrip := min(cmp.Or(c.config.Host.GetPeerStatus(id).RoundTrip, defaultRoundTrip), maxTimeout)
		found = &source{
			id: id, peakDelay: roundTrip*3/2 + 3*targetQueueDelay, meanDuration: roundTrip + timeoutMargin,
			initialRoundTrip: roundTrip, minRoundTrip: roundTrip, baseExpiry: c.now + baseLifetime,
		}
		c.sources[id] = found
	}
	return found
}

// getFlowSources creates the entry of f's flow on first use.
func (t *sourceTable) getFlowSources(f *fetch) *flowSources {
	id := f.getFlowID()
	if t.sourcesByFlow[id] == nil {
		t.sourcesByFlow[id] = &flowSources{peerBudgets: make(map[protocol.ValidatorID]refusalBudget)}
	}
	return t.sourcesByFlow[id]
}

func (c *Core) recordSuccess(complete *download) {
	successful, l := complete.source, complete.lane
	successful.recordDuration(complete.duration)
	l.meanDuration += (min(complete.duration, maxTimeout) - l.meanDuration) / 16
	if complete.fetch.isOfOldBlock() && complete.fetch.attemptCount > rareObjectAttempts {
		others := slices.DeleteFunc(c.rareSources, func(other *source) bool { return other == successful })
		c.rareSources = slices.Insert(others[:min(len(others), maxRareSources-1)], 0, successful)
	}
	known := c.getFlowSources(complete.fetch)
	known.retryCredit = min(known.retryCredit+2, maxRetryCredit)
	if l != c.siblingLane && !slices.Contains(known.recent, successful) {
		known.recent = append(known.recent[max(len(known.recent)+1-maxRecentSources, 0):], successful)
	}
}

// recordRefusal charges the budgets. The peer may be behind or overloaded, or the object may not exist.
func (c *Core) recordRefusal(d *download) {
	c.statistics.ReceivedRefusals++
	d.fetch.wasRefused = true
	d.source.recordDuration(3 * d.source.meanDuration)
	known := c.getFlowSources(d.fetch)
	if d.isRetry {
		known.retryCredit = max(known.retryCredit-1, 0)
	}
	known.recent = slices.DeleteFunc(known.recent, func(other *source) bool { return other == d.source })
	known.budget = known.budget.addCost(flowRefusalCost, c.now)
	maps.DeleteFunc(known.peerBudgets, func(_ protocol.ValidatorID, budget refusalBudget) bool { return budget.isFull(c.now) })
	known.peerBudgets[d.source.id] = known.peerBudgets[d.source.id].addCost(peerRefusalCost, c.now)
}

// sourceChoice keeps the candidate with the lowest cost.
type sourceChoice struct {
	best *source
	cost time.Duration
}

func (s *sourceChoice) addCandidate(candidate *source, cost time.Duration) {
	if s.best == nil || cost < s.cost {
		s.best, s.cost = candidate, cost
	}
}

// selectSource returns the first usable hint, or else the best of a sample, or nil. A fetch that has been
// refused asks no peer whose budget is exhausted, and no random peer while that of its flow is.
func (c *Core) selectSource(f *fetch) *source {
	if f.request.AsksOnlyFirstHint {
		if id := f.request.Hints[0]; !f.isDownloadingFrom(id) {
			return c.getSource(id)
		}
		return nil
	}
	known := c.getFlowSources(f)
	if f.wasRefused && known.retryCount >= maxHintDownloads+known.retryCredit {
		return nil
	}
	var choice sourceChoice
	considerPeer := func(id protocol.ValidatorID) (isUsable bool) {
		isExhausted := known.peerBudgets[id].isExhausted(c.now)
		if f.isDownloadingFrom(id) || isExhausted && f.wasRefused {
			return false
		}
		cost, isUsable := c.estimateCost(c.getSource(id))
		if isExhausted || !f.mayAsk(id, c.now) {
			cost, isUsable = cost+time.Hour/2, false
		}
		choice.addCandidate(c.getSource(id), cost)
		return isUsable
	}
	hints := f.request.Hints
	// A sibling's copy spares the uplink, and only its own site asks for it, so the limits on hints do not apply.
	if len(hints) > 0 && c.findSibling(hints[0]) != nil && c.config.Host.GetPeerStatus(hints[0]).IsReachable && considerPeer(hints[0]) {
		return c.getSource(hints[0])
	}
	if f.request.Kind == KindBatch && c.config.Random.IntN(len(c.listPeers())+1) >= hintFanIn<<min(2*f.attemptCount, 16) && !known.budget.isExhausted(c.now) {
		hints = nil
	}
	for _, id := range hints {
		if c.config.Host.GetPeerStatus(id).IsReachable && considerPeer(id) && c.getSource(id).downloadCount < maxHintDownloads {
			return c.getSource(id)
		}
	}
	drawCount := sampleSize
	if f.isOfOldBlock() && f.attemptCount >= rareObjectAttempts {
		for _, rare := range c.rareSources {
			if _, isUsable := c.estimateCost(rare); isUsable && !slices.Contains(f.askedRareSources, rare) && considerPeer(rare.id) {
				f.askedRareSources = append(f.askedRareSources, rare)
				return rare
			}
		}
		drawCount = 1 // The best of several is never the most distant peer.
	}
	hasUsable := false
	for range min(sampleSize, len(known.recent)) {
		hasUsable = considerPeer(known.recent[c.config.Random.IntN(len(known.recent))].id) || hasUsable
	}
	if !known.budget.isExhausted(c.now) || !f.wasRefused && !hasUsable {
		c.drawPeers(drawCount, considerPeer)
		c.drawFormerPeer(f, considerPeer)
	}
	return choice.best
}

// drawFormerPeer offers a random reachable validator that has left, if f is of an old block that a peer has refused.
func (c *Core) drawFormerPeer(f *fetch, accept func(protocol.ValidatorID) bool) {
	if len(c.former) == 0 || !f.wasRefused || !f.isOfOldBlock() {
		return
	}
	start := c.config.Random.IntN(len(c.former))
	for offset := range min(len(c.former), maxSampleDraws) {
		if id := c.former[(start+offset)%len(c.former)]; c.config.Host.GetPeerStatus(id).IsReachable && accept(id) {
			return
		}
	}
}

func (c *Core) listPeers() []protocol.ValidatorID {
	if len(c.peers) == 0 || c.now >= c.peersExpiry {
		c.peers, c.peersExpiry = append(c.peers[:0], c.config.Host.ListPeers()...), c.now+peerListLifetime
	}
	return c.peers
}

// drawPeers offers distinct random peers until accept has returned true count times.
func (c *Core) drawPeers(count int, accept func(protocol.ValidatorID) bool) {
	peers := c.listPeers()
	for draw := 0; draw < min(len(peers), maxSampleDraws) && count > 0; draw++ {
		index := draw + c.config.Random.IntN(len(peers)-draw)
		peers[draw], peers[index] = peers[index], peers[draw]
		if accept(peers[draw]) {
			count--
		}
	}
}

// estimateCost ranks every usable source ahead of every other.
func (c *Core) estimateCost(candidate *source) (cost time.Duration, isUsable bool) {
	status := c.config.Host.GetPeerStatus(candidate.id)
	cost = candidate.meanDuration * time.Duration(downloadsPerDuration+candidate.downloadCount)
	switch {
	case !status.IsReachable:
		return cost + 2*time.Hour, false
	case candidate.avoidUntil > c.now:
		return cost + time.Hour + candidate.avoidUntil - c.now, false
	case candidate.silentAt > candidate.repliedAt && status.Silence >= c.now-candidate.silentAt:
		return cost + time.Hour, false
	case status.Silence > recentContact:
		return 3 * cost, true
	}
	return cost, true
}
