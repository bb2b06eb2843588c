package consensus

import (
	"math/bits"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A quorum that needs a slow minority cannot be told from one that a faulty minority delays. So an extension only
// postpones the timeout vote, has a limit, and is suspended when absent stake returns. See journal/known-slow-quorum-halt.md.
const (
	maxExtension = time.Minute
	// extensionFactor multiplies the part of the estimated quorum delay that exceeds half of the stake vote timeout.
	extensionFactor = 3
	// After a timeout that came too early, the estimate rises to at most twice its value plus minEstimateStep: the wait may
	// have been a partition.
	minEstimateStep = 2 * time.Second
	// quorumDelaySampleCount is small and the median counts: one partition extends no period, and two slow periods do.
	quorumDelaySampleCount = 3
	// A period whose number is a power of two from firstLongPeriod on, or a multiple of longPeriodSpacing, is
	// extended by longPeriodUnit times its number.
	firstLongPeriod, longPeriodSpacing = 4, 128
	longPeriodUnit                     = 500 * time.Millisecond
	// suspensionDuration covers a restart, and the periods of its fence in two rounds.
	suspensionDuration = 15 * time.Second
	// minMissedPeriodCount is the number of consecutive periods after which a validator announces its return.
	minMissedPeriodCount = 2
	// Each return of a validator doubles the interval until its next one counts, unless it has made none for returnResetTime.
	// See also resetReturnBackoff.
	maxReturnDoublings, returnResetTime = 4, 10 * time.Minute
)

// extensionState decides how long a period continues after its timers have expired.
type extensionState struct {
	// quorumDelays has period.quorumDelay of the latest periods, of any round.
	quorumDelays percentile.Window[time.Duration]
	// estimate rises to their median at once, and falls by a quarter in each period.
	estimate           time.Duration
	suspendedUntil     time.Duration
	missedPeriodCount  uint32
	nextAnnouncementAt time.Duration
	// slowRoundTrip is the highest probed round trip since the timers became long. Its end suspends the extension, but not
	// before nextClearanceAt.
	slowRoundTrip, nextClearanceAt time.Duration
	// slowQuorumRoundTrip is the highest probed round trip of a quorum since the last block with a low estimate.
	// Faulty stake can raise it, so it has its own limit on suspensions.
	slowQuorumRoundTrip, nextQuorumClearanceAt time.Duration
	// fastQuorumSince is when a quorum began to answer much sooner than slowQuorumRoundTrip, or 0.
	fastQuorumSince time.Duration
	returns         map[protocol.ValidatorID]returnHistory
}

// returnHistory limits the suspensions that one validator causes.
type returnHistory struct {
	// interval follows from its share of stake, and began with the suspension at suspendedAt. It is 0 after an ordinary restart.
	suspendedAt, interval time.Duration
	// count is the number of its recent returns, including ignored ones, of which the latest was at countedAt.
	count     int
	countedAt time.Duration
}

// computeNextAt returns the time before which a return suspends nothing.
func (h returnHistory) computeNextAt() time.Duration {
	return h.suspendedAt + h.interval<<min(max(h.count-1, 0), maxReturnDoublings)
}

func newExtensionState() extensionState {
	s := extensionState{quorumDelays: percentile.NewWindow[time.Duration](quorumDelaySampleCount), returns: make(map[protocol.ValidatorID]returnHistory)}
	s.clearEstimate()
	return s
}

func (s *extensionState) clearEstimate() {
	s.estimate = 0
	for range quorumDelaySampleCount {
		s.quorumDelays.Add(0)
	}
}

// computeExtension follows the measured quorum delays. Faulty stake can hide those by completing timeout quorums
// early, and slow validation is not among them, so a few periods are long regardless.
func (s *extensionState) computeExtension(period uint32, timers periodTimers) time.Duration {
	return min(max(extensionFactor*(s.estimate-timers.stakeVote/2), 0)+computeFixedExtension(period), maxExtension)
}

func computeFixedExtension(period uint32) time.Duration {
	if period >= firstLongPeriod && (bits.OnesCount32(period) == 1 || period%longPeriodSpacing == 0) {
		return time.Duration(period) * longPeriodUnit
	}
	return 0
}

// getExtension returns the time by which the timeout vote of p follows p.end.
func (c *Core) getExtension(p *period) time.Duration {
	if !c.hasReached(c.extension.suspendedUntil) {
		return 0
	}
	if p.isInterrupted || p.isCommitBlocked || p.isMuted {
		// The fixed extension stays, because faulty stake can cause each condition.
		return min(p.extension, computeFixedExtension(p.Period))
	}
	return p.extension
}

// getLastStepDelay returns the further wait of the last committee step. A slow validator's proposal may be the best,
// and arrive after the other steps.
func (c *Core) getLastStepDelay(p *period) time.Duration { return c.getExtension(p) / 2 }

// findLeadingCandidate returns the acceptable proposal with the most seats in the earlier steps while quorums are slow, or
// nil. The last step prefers it, because the others may be unable to get the batches of a slow validator's better proposal.
func (c *Core) findLeadingCandidate(r *round) (leader *candidate) {
	p := r.period
	// A slow validator's own timers can be so long that its period has no extension.
	isQuorumSlow := c.getExtension(p) > 0 || c.extension.estimate >= minSlowRoundTrip/2
	if !isQuorumSlow || !c.hasReached(p.getStepStart(protocol.MaxCommitteeStep)) {
		return nil
	}
	var leaderSeats uint32
	for _, candidate := range p.candidates {
		var seats uint32
		for step := range protocol.MaxCommitteeStep {
			for _, t := range p.steps[step].tallies {
				if t.block == candidate.block.hash {
					seats = max(seats, t.seats)
				}
			}
		}
		if seats > leaderSeats && !c.isCandidateRejected(r, candidate) && r.isJustified(candidate.block) {
			leader, leaderSeats = candidate, seats
		}
	}
	return leader
}

// recordSelectionDelay notes a committee quorum of step that came after the timers expired. The wait of the last step
// is left out, because the extension would otherwise grow with each split.
func (c *Core) recordSelectionDelay(step uint8) {
	p := c.current.period
	if !c.hasReached(p.end) {
		return
	}
	waitStart := p.start
	if step == protocol.MaxCommitteeStep {
		waitStart += c.getLastStepDelay(p)
	}
	c.recordQuorumDelay(waitStart)
	c.recordEarlyTimeout(c.now - waitStart)
}

// recordQuorumDelay notes that the current period has a quorum for which it has waited since waitStart, unless that is 0.
func (c *Core) recordQuorumDelay(waitStart time.Duration) {
	if p := c.current.period; waitStart > 0 {
		p.quorumDelay = max(p.quorumDelay, c.now-waitStart)
		if c.getExtension(p) > 0 && !p.timeout.isCast && c.hasReached(p.end) {
			p.minEstimate = max(p.minEstimate, p.quorumDelay)
		}
	}
}

// recordEarlyTimeout notes that the local timeout vote would have come late enough with estimate. A slow validator
// waits least for quorums, because its own vote completes them, so it would otherwise make every period fail.
func (c *Core) recordEarlyTimeout(estimate time.Duration) {
	if p := c.current.period; p.timeout.isCast && c.mayVote(c.current) && c.hasReached(c.extension.suspendedUntil) {
		p.minEstimate = max(p.minEstimate, min(estimate, 2*c.extension.estimate+minEstimateStep))
	}
}

// recordPartialTimeout notes the first proof that 1/3 of stake has timed out in the current period.
func (c *Core) recordPartialTimeout() {
	p := c.current.period
	if p.partialTimeoutAt > 0 {
		return
	}
	p.partialTimeoutAt = c.now
	if c.hasReached(p.timeout.castAt + p.timers.stakeVote) {
		// This only matches the extension of the others, so validators do not outbid each other.
		c.recordEarlyTimeout((c.now-p.end)/extensionFactor + p.timers.stakeVote/2)
	}
}

// addQuorumDelaySample is called when p ends.
func (s *extensionState) addQuorumDelaySample(p *period) {
	if p.isInterrupted {
		return
	}
	if p.quorumDelay > 0 {
		s.quorumDelays.Add(p.quorumDelay)
		s.estimate = max(s.estimate*3/4, s.quorumDelays.Get(50))
	}
	s.estimate = min(max(s.estimate, p.minEstimate), maxExtension/2)
}

// countMissedPeriods is called when the others have reached nextPeriod of the current round. A validator that was cut off skips
// periods, and one that was paused leaves each at once. Either announces its return as a restarted one does.
func (c *Core) countMissedPeriods(nextPeriod uint32) {
	s, p := &c.extension, c.current.period
	if p.timeout.message != nil || c.hasReached(p.start+minStepTimeout) {
		s.missedPeriodCount = 0
	} else {
		s.missedPeriodCount++
	}
	s.missedPeriodCount += nextPeriod - p.Period - 1
	if s.missedPeriodCount >= minMissedPeriodCount && c.mayTimeOut(c.current) && c.hasReached(s.nextAnnouncementAt) && c.suspendExtension() {
		s.nextAnnouncementAt = s.suspendedUntil
		c.broadcastWithCopies(&StatusRequest{})
	}
}

// handlePeerReturn suspends the extension, because a quorum may now form without slow or faulty stake. In the long
// run a validator can do so for its stake's share of the time, and less often if it keeps returning, as in a crash loop.
func (c *Core) handlePeerReturn(peer protocol.ValidatorID) {
	s, epoch, p := &c.extension, c.current.epoch, c.current.period
	stake, history := epoch.getStake(peer), s.returns[peer]
	nextAt := history.computeNextAt()
	isAllowed := c.hasReached(nextAt)
	if stake == 0 || isAllowed && !c.suspendExtension() {
		return
	}
	if history.count > 0 && c.hasReached(max(nextAt, history.countedAt)+returnResetTime) {
		history.count = 0
	}
	// One start sends several requests.
	if history.count == 0 || c.hasReached(history.countedAt+suspensionDuration) {
		history.count, history.countedAt = history.count+1, c.now
	}
	if isAllowed {
		history.suspendedAt, history.interval = c.now, 0
		// An ordinary restart does not delay the next return.
		if p.Period >= firstLongPeriod || p.extension > 0 {
			const maxIntervalFactor = 1 << 16 // prevents an overflow
			history.interval = suspensionDuration * time.Duration(min(epoch.GetTotalStake()/stake, maxIntervalFactor))
		}
	}
	s.returns[peer] = history
}

// resetReturnBackoff removes the doublings of the validators whose commit votes are in certificate, because their returns
// did not halt the quorum. A late period does not count: faulty stake could otherwise keep every block empty.
func (s *extensionState) resetReturnBackoff(certificate *protocol.Certificate) {
	if certificate.CommitPeriod >= firstLongPeriod {
		return
	}
	for peer, history := range s.returns {
		if certificate.Commit.Signers.Contains(peer) {
			history.count = 0
			s.returns[peer] = history
		}
	}
}

// suspendExtension reports false if the validator is short of CPU time. Its peers then miss periods because they are slow too.
func (c *Core) suspendExtension() bool {
	if c.timing.contention.IsContended() {
		return false
	}
	c.extension.suspendedUntil, c.current.period.minEstimate = c.now+suspensionDuration, 0
	c.extension.clearEstimate()
	return true
}
