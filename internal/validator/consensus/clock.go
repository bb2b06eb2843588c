package consensus

import (
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Ledger time never decreases, so one block with a future timestamp expires transfers until real time has
// caught up. See journal/decisions/ledger-time.md and journal/decisions/agreed-clock.md. Times are in milliseconds.
const (
	// MaxClockSkew is how far a new block's timestamp may be ahead of the local clock.
	MaxClockSkew protocol.Time = 5000
	// maxClockStep is the largest jump of the wall clock that is followed at once.
	maxClockStep protocol.Time = 1000
	// clockHoldDuration is the time for which a larger jump must persist, and for which peers' clocks count.
	clockHoldDuration = 5 * time.Minute
	// maxPeerLead bounds how far peers' clocks widen MaxClockSkew. With MaxClockSkew it is half of a client's default expiry.
	maxPeerLead protocol.Time = 55_000
	// maxTimestampLag is how far a new block's timestamp may be behind the local clock. It admits the proposals of every
	// clock that accepts the local ones.
	maxTimestampLag = maxPeerLead + MaxClockSkew
	// maxPeerTime keeps the arithmetic on peers' times from overflowing.
	maxPeerTime = 1 << 48
	// The schedule follows the local clock if certified timestamps arrive between these ages, and otherwise assumes
	// typicalTimestampAge.
	minTimestampAge, maxTimestampAge, typicalTimestampAge = -30, 600, 80
	// clockSampleCount rounds give faulty stake 60% of the samples with a probability of 0.1%.
	minClockSampleCount, clockSampleCount = 5, 32
)

// clock derives the time that consensus uses from the monotonic clock, and follows only small steps of the wall clock.
// An origin is a clock's reading at monotonic time 0.
type clock struct {
	// isSet means that peers have agreed with origin; see comparePeerClocks. Until then origin is wallOrigin, and may neither
	// date a block nor admit a prepare vote for a new one.
	isSet          bool
	isSynchronized bool
	// restartedAt is Never until the restart procedure is complete.
	restartedAt time.Duration

	monotonic time.Duration
	origin    protocol.Time
	// wallOrigin has been within maxClockStep of its present value since wallStableAt.
	wallOrigin   protocol.Time
	wallStableAt time.Duration
	// ledgerOrigin extrapolates the head's timestamp.
	ledgerOrigin protocol.Time
	// hasLedgerTime is false before block 1, when every clock is far from the head.
	hasLedgerTime bool
	// samples are the origins of certified blocks' timestamps at the arrival of their proposals. They do not involve the
	// wall clock, so a jump of that clock shows at once.
	samples percentile.Window[protocol.Time]
	peers   map[protocol.ValidatorID]peerClock
	// peerOrigin is a later time that an honest peer votes by, or 0.
	peerOrigin protocol.Time
	// probedOrigins has an upper bound of each peer's clock. A peer reads its clock after a probe was sent, so no delay
	// can make that clock seem earlier than it is.
	probedOrigins map[protocol.ValidatorID]protocol.Time
	prober        clockProber
}

func computeOrigin(reading protocol.Time, monotonic time.Duration) protocol.Time {
	return min(max(reading, 0), maxPeerTime) - protocol.Time(monotonic.Milliseconds())
}

func computeDistance(a, b protocol.Time) protocol.Time { return max(a-b, b-a) }

func newClock(now Instant, random *rand.Rand) clock {
	c := clock{
		prober:        newClockProber(random),
		restartedAt:   Never,
		samples:       percentile.NewWindow[protocol.Time](clockSampleCount),
		peers:         make(map[protocol.ValidatorID]peerClock),
		probedOrigins: make(map[protocol.ValidatorID]protocol.Time),
	}
	c.addReading(now)
	return c
}

func (c *clock) addReading(now Instant) {
	observed := computeOrigin(now.Wall, now.Monotonic)
	if computeDistance(observed, c.wallOrigin) > maxClockStep {
		c.wallStableAt = now.Monotonic
	}
	c.monotonic, c.wallOrigin, c.isSynchronized = now.Monotonic, observed, now.IsSynchronized
	if !c.isSet || computeDistance(observed, c.origin) <= maxClockStep {
		c.origin = observed
	}
}

func (c *clock) readAt(origin protocol.Time) protocol.Time {
	return origin + protocol.Time(c.monotonic.Milliseconds())
}

func (c *clock) getTime() protocol.Time { return c.readAt(c.origin) }

// writeReport sets the clock fields of reply.
func (c *clock) writeReport(reply *StatusReply) {
	reply.WallTime, reply.IsTimeSet = c.readAt(c.wallOrigin), c.isSet
	if c.isSet || c.isSynchronized {
		reply.Time = c.getTime()
	}
}

func (c *clock) setHead(head *protocol.Header) {
	c.ledgerOrigin, c.hasLedgerTime, c.prober.hasPeerRestarted = computeOrigin(head.Timestamp, c.monotonic), head.Height > 0, false
	if c.peerOrigin != 0 {
		c.prober.compareAt = c.monotonic // Its reports may have expired.
	}
}

// isTooLate reports whether a new block's timestamp would move ledger time ahead. Peers' clocks count up to maxPeerLead, so that
// slow clocks do not block the proposals of the rest.
func (c *clock) isTooLate(timestamp protocol.Time) bool {
	return timestamp > c.readAt(min(max(c.origin, c.peerOrigin), c.origin+maxPeerLead))+MaxClockSkew
}

// isTooEarly reports whether a new block's timestamp would settle transfers that expired during a halt.
func (c *clock) isTooEarly(timestamp protocol.Time) bool {
	return timestamp < c.getTime()-maxTimestampLag
}

// addSample takes the timestamp of a certified block, whose proposal arrived at the monotonic time arrivalTime.
func (c *clock) addSample(timestamp, parentTimestamp protocol.Time, arrivalTime time.Duration) {
	origin := computeOrigin(timestamp, arrivalTime)
	// Such a timestamp only bounds the proposer's clock from above. Dropping it would leave just the
	// samples of fast clocks whenever one of them has moved ledger time ahead.
	if timestamp == parentTimestamp+1 {
		origin = min(origin, c.origin+c.getScheduleOffset()-typicalTimestampAge)
	}
	c.samples.Add(origin)
}

// getScheduleOffset returns the correction that aligns the clock with the proposers'.
func (c *clock) getScheduleOffset() protocol.Time {
	if c.samples.Len() < minClockSampleCount {
		return 0
	}
	// Overruling the clock takes 60% of the samples.
	if c.origin-c.samples.Get(40) >= minTimestampAge && c.origin-c.samples.Get(60) <= maxTimestampAge {
		return 0
	}
	return typicalTimestampAge - (c.origin - c.samples.Get(50))
}

// computeRoundStart converts the shared schedule to monotonic time. The wait is at most interval, whatever the local
// clock or the parent's proposer claims.
func (c *clock) computeRoundStart(scheduled protocol.Time, interval time.Duration) time.Duration {
	wait := int64(scheduled - c.getTime() - c.getScheduleOffset())
	return c.monotonic + time.Duration(min(max(wait, 0), interval.Milliseconds()))*time.Millisecond
}

// getWallOffset returns the whole correction of the wall clock.
func (c *clock) getWallOffset() time.Duration {
	const limit = 1 << 42 // prevents an overflow
	return time.Duration(min(max(c.origin-c.wallOrigin+c.getScheduleOffset(), -limit), limit)) * time.Millisecond
}

// needsProbes reports whether peers' times could change the clock: it is not set, or differs from the wall clock or from the samples.
func (c *clock) needsProbes() bool {
	return !c.isSet || c.wallOrigin != c.origin || computeDistance(c.getScheduleOffset(), 0) > maxClockStep
}

// getVerifiedOrigin returns the origin, corrected by the samples. It is set back by more than maxClockStep only as far as
// the clocks of an honest third of stake are behind.
func (c *clock) getVerifiedOrigin(epoch *epochState) protocol.Time {
	lags := make(map[protocol.ValidatorID]protocol.Time, len(c.probedOrigins))
	for id, origin := range c.probedOrigins {
		lags[id] = max(c.origin-origin, 0)
	}
	return c.origin + max(c.getScheduleOffset(), -findHonestValue(epoch, lags)-maxClockStep)
}
