package consensus

import (
	"math/bits"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A period lasts a number of quorum round trips, and not only a number of seconds. So it waits for a slow minority that a
// quorum needs, and no estimate can outlast the slowness. See journal/decisions/tick-votes.md.
const (
	// The quorum of lastStepTick shows that the votes of the earlier committee steps have arrived. That of fetchTick leaves
	// time to fetch their leading proposal.
	lastStepTick, fetchTick = 1, 2
	// The quorum of selectionTick shows that the last step's votes have arrived.
	selectionTick = 3
	// The quorum of lastTick shows that the prepare votes have arrived, and permits the timeout vote.
	lastTick = 4
	// tickedTimeout is enough for a phase on ordinary links.
	tickedTimeout = time.Second
)

// Faulty stake can complete the ticks without a slow minority, so a period whose number is a power of two from firstLongPeriod
// on has an extension of longPeriodUnit times its number. That has no limit, so some period is long enough for any quorum.
// Other multiples of longPeriodSpacing have maxExtension.
const (
	firstLongPeriod, longPeriodSpacing = 4, 128
	longPeriodUnit                     = 500 * time.Millisecond
	minExtension, maxExtension         = 4 * time.Second, time.Minute
)

// periodTimer decides when the steps of one period start, and when the period has failed.
type periodTimer struct {
	// start is a lower bound until hasTimers.
	start     time.Duration
	hasTimers bool
	timers    periodTimers
	// end is the earliest time of the timeout vote.
	end time.Duration
	// maxTickWait bounds the wait for a tick quorum beyond the timer that it follows.
	maxTickWait time.Duration
	// hasExpired means that the timeout vote has waited beyond end, and isExtended that it has also waited beyond the ticks.
	hasExpired, isExtended bool
	tickQuorum             *TickQuorum
	// tickVote is the latest local one.
	tickVote        *TickVote
	tickResendAt    time.Duration
	tickResendCount int
}

// newPeriodTimer returns the timer of a period that starts at start or later.
func newPeriodTimer(start time.Duration, period uint32, rules *protocol.Rules) periodTimer {
	if rules.ConsensusMessageFormat >= extendedFormat {
		return periodTimer{start: start, maxTickWait: Never}
	}
	return periodTimer{start: start, maxTickWait: computeTickWait(period)}
}

// computeTickWait applies while validators of the previous release can take part. They send no ticks, so a tick quorum may be impossible.
func computeTickWait(period uint32) time.Duration {
	return min(time.Second<<min(period, 6)-time.Second, maxExtension)
}

// inheritedWaits apply to every period of a round whose parent needed them. Late periods have small or empty blocks, so a slow
// quorum would settle little if each round had to reach them again.
type inheritedWaits struct{ tickWait, extension time.Duration }

// inheritWaits returns the waits that follow a block which was certified in p. Those of p's number are doubled, because the first
// that succeed are barely enough.
func (w inheritedWaits) inheritWaits(p *period) (next inheritedWaits) {
	if p.hasExpired {
		next.tickWait = w.tickWait
		if p.Period > 0 {
			// Period 0 had the inherited wait and failed. A locked block can pass period 1 with less.
			next.tickWait = min(2*max(w.tickWait, computeTickWait(p.Period)), maxExtension)
		}
	}
	if p.isExtended {
		next.extension = max(w.extension, 2*computeExtension(p.Period))
	}
	return next
}

func (t *periodTimer) getStepStart(step uint8) time.Duration {
	return t.start + t.timers.priority + max(time.Duration(step)*t.timers.step-t.timers.stepAdvance, 0)
}

// resetEnd runs when the timers are set, and again when an overlapping round becomes current, because no commit vote was
// possible before.
func (t *periodTimer) resetEnd(now time.Duration) {
	t.end = max(t.getStepStart(protocol.MaxCommitteeStep)+2*t.timers.step, max(t.start+time.Second, now)+t.timers.validation)
}

// awaitValidation gives the period's first proposal its time from now.
func (t *periodTimer) awaitValidation(now time.Duration) {
	t.end = max(t.end, now+t.limitTimeout(now, t.timers.validation))
}

// awaitStakeQuorum gives the quorum of a stake vote its time from now.
func (t *periodTimer) awaitStakeQuorum(now time.Duration) {
	t.end = now + t.limitTimeout(now, t.timers.stakeVote)
}

// limitTimeout shortens a timeout that begins while ticks decide the period's length.
func (t *periodTimer) limitTimeout(now, timeout time.Duration) time.Duration {
	if t.tickQuorum != nil || t.tickVote != nil && now >= t.end {
		return min(timeout, tickedTimeout)
	}
	return timeout
}

// delayUntilTick returns the time of an event that is due at moment, and also needs the quorum of tick.
func (t *periodTimer) delayUntilTick(moment time.Duration, tick uint8) time.Duration {
	if t.tickQuorum.getNumber() >= tick {
		return moment
	}
	return moment + min(t.maxTickWait, Never-moment)
}

// getTickTime returns the earliest time of the vote for tick. isSelecting means that the period has no committee quorum,
// and hasLastVote that the local validator has chosen a block in the last step.
func (t *periodTimer) getTickTime(tick uint8, period uint32, isSelecting, hasLastVote bool) time.Duration {
	switch {
	case tick >= selectionTick && isSelecting && !hasLastVote:
		return t.end
	case period > 0:
		return t.getStepStart(0)
	case isSelecting:
		return t.getStepStart(protocol.MaxCommitteeStep - 1)
	}
	return t.end - t.timers.stakeVote/2 // A timely round sends no tick.
}

// isTimeoutDue reports whether the timer, the ticks and the extension of p, which is the current period, have ended.
func (c *Core) isTimeoutDue(p *period) bool {
	isBlocked := c.isBlockedByRestart()
	// The next period has fresh seats, which no choice of the parent affects.
	isSpent := p.isVotingSuppressed && !p.prepare.isCast
	if isSpent || isBlocked && p.Period <= lastSkippedPeriod {
		return true
	}
	if !p.hasTimers || !c.pollTimer(p.end) {
		return false
	}
	p.hasExpired = true
	if !c.clock.isSet {
		return false // The next period would fail too, and late periods have small blocks and extensions.
	}
	if isBlocked {
		return true
	}
	end := p.delayUntilTick(p.end, lastTick)
	if !c.pollTimer(end) {
		return false
	}
	extension := c.getExtension(p)
	p.isExtended = p.isExtended || extension > 0
	return c.pollTimer(end + extension)
}

// getExtension returns the time by which the timeout vote of p follows its timer and its ticks.
func (c *Core) getExtension(p *period) time.Duration {
	if c.suspension.isActive(c.now) {
		return 0
	}
	return max(computeExtension(p.Period), c.inherited.extension)
}

func computeExtension(period uint32) time.Duration {
	switch {
	case period < firstLongPeriod:
	case bits.OnesCount32(period) == 1:
		return max(time.Duration(period)*longPeriodUnit, minExtension)
	case period%longPeriodSpacing == 0:
		return maxExtension
	}
	return 0
}
