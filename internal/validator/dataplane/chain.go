package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// recentBlockCount blocks give the recent block size, round duration and base delay.
	recentBlockCount = 9
	// A round is late once it has taken lateRoundCount round intervals, and at least minLateRound.
	lateRoundCount, minLateRound = 2, 2 * time.Second
	// A block is overdue once its round has taken overdueMargin longer than the median of the recent ones.
	overdueMargin = time.Second
	// maxDeferredLateRounds bounds the late rounds that a deferral waits for. A halt is one late round.
	maxDeferredLateRounds = 3
	// An elected batcher sends a heartbeat within this time, among up to 2,000 validators.
	heartbeatTimeout = 2 * time.Second
)

// chain is what the applied blocks determine, and so is nearly the same on all validators.
//
// The batcher is the proposer of the head's parent: it is drawn by stake, was alive a moment ago, and knows of its
// turn before a validator that is one block ahead forwards to it. The proposers of the blocks before and after
// that one also act as batchers, for the validators that are at another height.
type chain struct {
	head          BlockApplied
	roundInterval time.Duration
	// lastBlockTime is when the head was applied, and lastLateTime when the latest late round ended.
	lastBlockTime, lastLateTime time.Duration
	// lateRoundEnds starts with lastLateTime.
	lateRoundEnds [maxDeferredLateRounds]time.Duration
	// drainEnd is as long after each late round as that took.
	drainEnd        time.Duration
	blockByteCounts percentile.Window[int]
	roundDurations  percentile.Window[time.Duration]
	// proposers starts with that of the head.
	proposers [3]protocol.ValidatorID

	// electedBatcher sent a heartbeat at heartbeatTime. See BlockApplied.AllowsElectedBatchers.
	electedBatcher protocol.ValidatorID
	heartbeatTime  time.Duration
	dismissalEnds  table[protocol.ValidatorID, time.Duration]
}

func newChain(head BlockApplied, roundInterval, now time.Duration) chain {
	c := chain{
		head: head, roundInterval: roundInterval, lastBlockTime: now, lastLateTime: distantPast, heartbeatTime: distantPast,
		blockByteCounts: percentile.NewWindow[int](recentBlockCount), proposers: [...]protocol.ValidatorID{head.Proposer, head.Proposer, head.Proposer},
	}
	c.roundDurations = percentile.NewWindow[time.Duration](recentBlockCount)
	for range recentBlockCount {
		c.roundDurations.Add(0)
	}
	for index := range c.lateRoundEnds {
		c.lateRoundEnds[index] = distantPast
	}
	c.blockByteCounts.Add(0)
	return c
}

func (c *chain) appendBlock(now time.Duration, block BlockApplied, byteCount int) {
	if c.isRoundLate(now) {
		c.drainEnd, c.lastLateTime = max(c.drainEnd, now+now-c.lastBlockTime), now
		copy(c.lateRoundEnds[1:], c.lateRoundEnds[:])
		c.lateRoundEnds[0] = now
	}
	c.roundDurations.Add(now - c.lastBlockTime)
	c.head, c.lastBlockTime, c.proposers = block, now, [...]protocol.ValidatorID{block.Proposer, c.proposers[0], c.proposers[1]}
	c.blockByteCounts.Add(byteCount)
}

// estimateLedgerTime returns the timestamp of a block that is proposed now, at least, without the wall clock.
func (c *chain) estimateLedgerTime(now time.Duration) protocol.Time {
	return c.head.Timestamp + protocol.Time((now - c.lastBlockTime).Milliseconds())
}

func (c *chain) getRoundLimit() time.Duration {
	return max(lateRoundCount*c.roundInterval, minLateRound)
}

func (c *chain) isRoundLate(now time.Duration) bool { return now-c.lastBlockTime > c.getRoundLimit() }

// isBlockOverdue reports that the votes need the links: nothing is then cut, sent again, forwarded or repaired in the
// background, except operations. It follows a slow quorum, whose rounds must carry transactions too. See journal/late-rounds.md.
func (c *chain) isBlockOverdue(now time.Duration) bool {
	return now-c.lastBlockTime > max(c.roundDurations.Get(50), c.roundInterval)+overdueMargin
}

// isRecovering reports a late round, or the time that its backlog may need.
func (c *chain) isRecovering(now time.Duration) bool { return c.isRoundLate(now) || now < c.drainEnd }

// getDeferralTime returns the time up to which deferrals age. It trails during a recovery, by a number of late rounds,
// because a recovery does not end while every round is late.
func (c *chain) getDeferralTime(now time.Duration) time.Duration {
	if c.isRecovering(now) {
		return c.lateRoundEnds[maxDeferredLateRounds-1]
	}
	return now
}

// isSteady reports that no round has been late for duration.
func (c *chain) isSteady(now, duration time.Duration) bool {
	return !c.isRoundLate(now) && now-c.lastLateTime > duration
}

func (c *chain) hasElectedBatcher(now time.Duration) bool {
	return c.head.AllowsElectedBatchers && now-c.heartbeatTime < heartbeatTimeout
}

// recordHeartbeat follows one elected batcher for as long as it is heard. Its ticket is not checked, because
// a forward's deadline covers a false one.
func (c *chain) recordHeartbeat(now time.Duration, sender protocol.ValidatorID) {
	if now >= *c.dismissalEnds.obtain(sender) && (sender == c.electedBatcher || !c.hasElectedBatcher(now)) {
		c.electedBatcher, c.heartbeatTime = sender, now
	}
}

// dismissBatcher ignores the heartbeats of a batcher that has missed a deadline for a while.
func (c *chain) dismissBatcher(now time.Duration, id protocol.ValidatorID) {
	if *c.dismissalEnds.obtain(id) = now + distrustDuration; id == c.electedBatcher {
		c.heartbeatTime = distantPast
	}
}

// listBatchers returns the batcher, and then its substitutes.
func (c *chain) listBatchers(now time.Duration) [3]protocol.ValidatorID {
	if c.hasElectedBatcher(now) {
		return [...]protocol.ValidatorID{c.electedBatcher, c.proposers[1], c.proposers[0]}
	}
	return [...]protocol.ValidatorID{c.proposers[1], c.proposers[0], c.proposers[2]}
}

func (c *chain) getBatcher(now time.Duration) protocol.ValidatorID { return c.listBatchers(now)[0] }

func (c *chain) isBatcher(now time.Duration, id protocol.ValidatorID) bool {
	return id == c.getBatcher(now) || slices.Contains(c.proposers[:], id)
}
