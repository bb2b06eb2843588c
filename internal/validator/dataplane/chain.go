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
	// A block is overdue once its round has taken overdueMargin longer than the second longest of the recent ones.
	overdueMargin = time.Second
	// maxDeferredBlocks bounds the overdue blocks that a deferral waits for. A halt is one overdue block.
	maxDeferredBlocks = 3
	// A drain lasts at most maxDrainFactor times as long as its block was overdue, because a sender can state a false backlog.
	maxDrainFactor = 3
	// With BlockApplied.HasTimedTurns, a turn has the rounds that are scheduled in turnDuration.
	turnDuration = time.Second
)

// chain is what the applied blocks determine, and so is nearly the same on all validators.
//
// The batcher proposed the first block of the previous turn: it is drawn by stake, was alive a moment ago, and knows of
// its role before a validator that is one turn ahead forwards to it. The proposers of the turns before and after
// that one also act as batchers, for the validators that are at another height.
type chain struct {
	head BlockApplied
	// lastBlockTime is when this validator learned of certifiedHeight, which exceeds the head while it lags.
	certifiedHeight uint64
	lastBlockTime   time.Duration
	// resumeTimes has when the latest overdue blocks were certified, newest first.
	resumeTimes [maxDeferredBlocks]time.Duration
	// resendEnd is when the senders have had time to repeat the broadcasts that an overdue block interrupted. The drain of
	// its backlog lasts until drainEnd, which is at most maxDrainEnd.
	resendEnd, drainEnd, maxDrainEnd time.Duration

	blockByteCounts percentile.Window[int]
	roundDurations  percentile.Window[time.Duration]
	// proposers has that of the first block of each turn, from the current one back.
	proposers [3]protocol.ValidatorID
}

func newChain(head BlockApplied, now time.Duration) chain {
	c := chain{
		head: head, certifiedHeight: head.Height, lastBlockTime: now,
		blockByteCounts: percentile.NewWindow[int](recentBlockCount), proposers: [...]protocol.ValidatorID{head.Proposer, head.Proposer, head.Proposer},
	}
	c.roundDurations = percentile.NewWindow[time.Duration](recentBlockCount)
	for range recentBlockCount {
		c.roundDurations.Add(0)
	}
	for index := range c.resumeTimes {
		c.resumeTimes[index] = distantPast
	}
	c.blockByteCounts.Add(0)
	return c
}

// recordCertificate ends a round. Its block may be applied much later, which is no delay of the ledger.
func (c *chain) recordCertificate(now time.Duration, height uint64) {
	if height <= c.certifiedHeight {
		return
	}
	if c.isBlockOverdue(now) {
		overdueDuration := now - c.getOverdueTime()
		c.drainEnd = max(c.drainEnd, now+min(overdueDuration, maxAssemblyLifetime))
		c.maxDrainEnd = max(c.maxDrainEnd, now+maxDrainFactor*overdueDuration)
		// Before lossTimeout no sender repeats a broadcast, and its holders still serve repairs.
		c.resendEnd = max(c.resendEnd, now+min(overdueDuration-lossTimeout, maxAssemblyLifetime))
		copy(c.resumeTimes[1:], c.resumeTimes[:])
		c.resumeTimes[0] = now
	}
	c.roundDurations.Add(now - c.lastBlockTime)
	c.certifiedHeight, c.lastBlockTime = height, now
}

// appendBlock reports whether block starts a turn.
func (c *chain) appendBlock(now time.Duration, block BlockApplied, byteCount int) (startsTurn bool) {
	c.recordCertificate(now, block.Height)
	c.head = block
	startsTurn = c.computeTurn(block.Height) > c.computeTurn(block.Height-1)
	if startsTurn {
		copy(c.proposers[1:], c.proposers[:])
		c.proposers[0] = block.Proposer
	}
	c.blockByteCounts.Add(byteCount)
	return startsTurn
}

// computeTurn follows the height, because a faulty proposer could choose timestamps with which only its own blocks start turns.
func (c *chain) computeTurn(height uint64) uint64 {
	if !c.head.HasTimedTurns {
		return height
	}
	return height / uint64(max(turnDuration/c.head.RoundInterval, 1))
}

// estimateLedgerTime returns the timestamp of a block that is proposed now, at least, without the wall clock.
func (c *chain) estimateLedgerTime(now time.Duration) protocol.Time {
	return c.head.Timestamp + protocol.Time((now - c.lastBlockTime).Milliseconds())
}

// getOverdueTime follows long rounds once they recur, because those must carry transactions too.
func (c *chain) getOverdueTime() time.Duration {
	return c.lastBlockTime + max(c.roundDurations.Get(80), c.head.RoundInterval) + overdueMargin
}

// isBlockOverdue reports that the votes need the links: nothing is then cut, sent again, forwarded or repaired in the
// background, except operations. See journal/decisions/late-rounds.md.
func (c *chain) isBlockOverdue(now time.Duration) bool { return now > c.getOverdueTime() }

// computeSendingTime returns the age of a wait for its timeout, which is 0 while a block is overdue. Only the first overdue block
// after startTime restarts the wait, or no timeout would fire while overdue blocks recur.
func (c *chain) computeSendingTime(now, startTime time.Duration) time.Duration {
	if c.isBlockOverdue(now) {
		return 0
	}
	// A wait that precedes all of resumeTimes has had its restart.
	if index := slices.IndexFunc(c.resumeTimes[:], func(resumeTime time.Duration) bool { return resumeTime <= startTime }); index > 0 {
		startTime = c.resumeTimes[index-1]
	}
	return now - startTime
}

// isFirstOverdueBlock reports an overdue block, and that no earlier one has been certified since startTime.
func (c *chain) isFirstOverdueBlock(now, startTime time.Duration) bool {
	return c.isBlockOverdue(now) && c.resumeTimes[0] <= startTime
}

// awaitsResend reports that an overdue block has followed arrivalTime, and that the senders may still repeat the broadcasts of that time.
func (c *chain) awaitsResend(now, arrivalTime time.Duration) bool {
	return c.isBlockOverdue(now) || arrivalTime < c.resumeTimes[0] && now < c.resendEnd
}

// extendDrain follows evidence that the network has a backlog.
func (c *chain) extendDrain(now time.Duration) {
	if now < c.drainEnd {
		c.drainEnd = max(c.drainEnd, min(now+activityLifetime, c.maxDrainEnd))
	}
}

// isRecovering reports an overdue block, or the drain of its backlog.
func (c *chain) isRecovering(now time.Duration) bool {
	return c.isBlockOverdue(now) || now < c.drainEnd
}

// getDeferralTime returns the time up to which deferrals age. It trails during a recovery, by a number of overdue blocks,
// because a recovery does not end while those recur.
func (c *chain) getDeferralTime(now time.Duration) time.Duration {
	if c.isRecovering(now) {
		return c.resumeTimes[maxDeferredBlocks-1]
	}
	return now
}

// isSteady reports that no block has been overdue for duration.
func (c *chain) isSteady(now, duration time.Duration) bool {
	return !c.isBlockOverdue(now) && now-c.resumeTimes[0] > duration
}

// listBatchers returns the batcher, and then its substitutes.
func (c *chain) listBatchers() [3]protocol.ValidatorID {
	if c.computeTurn(c.certifiedHeight) > c.computeTurn(c.head.Height) {
		return c.proposers // The others are in a later turn.
	}
	return [...]protocol.ValidatorID{c.getBatcher(), c.proposers[0], c.proposers[2]}
}

func (c *chain) getBatcher() protocol.ValidatorID { return c.proposers[1] }

func (c *chain) isBatcher(id protocol.ValidatorID) bool { return slices.Contains(c.proposers[:], id) }
