package consensus

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Ledger time never decreases, so one block with a future timestamp expires transfers until real time has
// caught up. See journal/decisions/ledger-time.md and journal/decisions/confirmed-clock.md. Times are in milliseconds.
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
	// startCheckDuration is the time after the restart procedure in which a late peer can still contradict a declared clock.
	startCheckDuration = 5 * time.Second
	// maxPeerTime keeps the arithmetic on peers' times from overflowing.
	maxPeerTime = 1 << 48
	// The schedule follows the local clock if certified timestamps arrive between these ages, and otherwise assumes
	// typicalTimestampAge.
	minTimestampAge, maxTimestampAge, typicalTimestampAge = -30, 600, 80
	// clockSampleCount rounds give faulty stake 60% of the samples with a probability of 0.1%.
	minClockSampleCount, clockSampleCount = 5, 32
)

// clockSource is what has confirmed a clock.
type clockSource uint8

const (
	sourceNone clockSource = iota
	// sourcePeers means that the time is that of peers with confirmed clocks; see comparePeerClocks.
	sourcePeers
	// sourceHost means that a reading had Instant.IsSynchronized.
	sourceHost
)

// clock derives the time that consensus uses from the monotonic clock, and follows the wall clock only where
// that is plausible. An origin is a clock's reading at monotonic time 0.
type clock struct {
	// isUnchecked means that the clock is declared, and that its start check has not ended; see checkDeclaredClock.
	isUnchecked bool
	// checkEnd is 0 until the restart procedure is complete.
	checkEnd time.Duration
	// contradictedUntil is when the peers that shared a clock which failed that check count again.
	contradictedUntil time.Duration

	source    clockSource
	monotonic time.Duration
	origin    protocol.Time
	// wallOrigin has been within maxClockStep of its present value since wallStableAt.
	wallOrigin   protocol.Time
	wallStableAt time.Duration
	// ledgerOrigin extrapolates the head's timestamp.
	ledgerOrigin protocol.Time
	// restartOrigin is ledgerOrigin at the last block that the validator cannot have voted for since its start. It stands in
	// for the samples that a restart loses.
	restartOrigin protocol.Time
	// samples are the origins of certified blocks' timestamps at the arrival of their proposals. They do not involve the
	// wall clock, so a jump of that clock shows at once.
	samples percentile.Window[protocol.Time]
	// skewedPeers has the peers whose latest reported time differed from the local one, or arrived while that was unconfirmed.
	skewedPeers map[protocol.ValidatorID]peerClock
	// peerOrigin is a later clock that an honest one of them has reached, or 0. peerLag is a time by which an honest
	// one is behind, or 0.
	peerOrigin, peerLag protocol.Time
	// probedOrigins has an upper bound of each peer's clock. A peer reads its clock after a probe was sent, so no delay
	// can make that clock seem earlier than it is.
	probedOrigins map[protocol.ValidatorID]protocol.Time
	prober        clockProber
}

type peerClock struct {
	origin protocol.Time
	expiry time.Duration
}

func computeOrigin(reading protocol.Time, monotonic time.Duration) protocol.Time {
	return min(max(reading, 0), maxPeerTime) - protocol.Time(monotonic.Milliseconds())
}

func computeDistance(a, b protocol.Time) protocol.Time { return max(a-b, b-a) }

func newClock(now Instant, isDeclared bool, random *rand.Rand) clock {
	c := clock{
		prober:        newClockProber(random),
		isUnchecked:   isDeclared,
		samples:       percentile.NewWindow[protocol.Time](clockSampleCount),
		skewedPeers:   make(map[protocol.ValidatorID]peerClock),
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
	c.monotonic, c.wallOrigin = now.Monotonic, observed
	if c.followsWallClock(now.IsSynchronized) {
		c.origin = observed
	}
	if now.IsSynchronized && !c.isUnchecked {
		c.source = sourceHost
	}
}

func (c *clock) followsWallClock(isSynchronized bool) bool {
	switch {
	case c.source == sourceNone || computeDistance(c.wallOrigin, c.origin) <= maxClockStep:
		return true
	case c.wallOrigin > c.origin && c.wallOrigin <= c.peerOrigin+maxClockStep && c.monotonic >= c.contradictedUntil:
		// The jump corrects a clock that was behind those of peers. A halted ledger would not show that.
		return true
	case !isSynchronized:
		return false
	}
	isNearerToLedger := computeDistance(c.wallOrigin, c.ledgerOrigin) < computeDistance(c.origin, c.ledgerOrigin)
	return c.source == sourcePeers || isNearerToLedger || c.monotonic >= c.wallStableAt+clockHoldDuration
}

// isConfirmed reports whether the time may date a block, or decide on another validator's timestamp.
func (c *clock) isConfirmed() bool { return c.source != sourceNone }

func (c *clock) readAt(origin protocol.Time) protocol.Time {
	return origin + protocol.Time(c.monotonic.Milliseconds())
}

func (c *clock) getTime() protocol.Time { return c.readAt(c.origin) }

// getReportedTime returns the value of StatusReply.Time.
func (c *clock) getReportedTime() protocol.Time {
	if !c.isConfirmed() && !c.isUnchecked {
		return 0
	}
	return c.getTime()
}

func (c *clock) setHeadTimestamp(timestamp protocol.Time, isRestarting bool) {
	c.ledgerOrigin = computeOrigin(timestamp, c.monotonic)
	if isRestarting {
		c.restartOrigin = c.ledgerOrigin
	}
}

// isTooLate reports whether a new block's timestamp would move ledger time ahead. Peers' clocks count, so that slow
// clocks do not block the proposals of the rest: by maxPeerLead, or as far as the samples agree.
func (c *clock) isTooLate(timestamp protocol.Time) bool {
	limit := max(c.origin, c.restartOrigin) + maxPeerLead
	if c.samples.Len() >= minClockSampleCount {
		limit = max(limit, c.samples.Get(60))
	}
	return !c.isConfirmed() || timestamp > c.readAt(min(max(c.origin, c.peerOrigin), limit))+MaxClockSkew
}

// getProposalTime returns the local time, or the time of an honest third of stake that would refuse it. The samples must show
// that ledger time is behind already, so slow clocks cannot date the first block after a halt.
func (c *clock) getProposalTime() protocol.Time {
	if c.peerLag > maxTimestampLag && c.samples.Len() >= minClockSampleCount && c.origin > c.samples.Get(60)+MaxClockSkew {
		return c.readAt(max(c.origin-c.peerLag, c.samples.Get(60)))
	}
	return c.getTime()
}

// isTooEarly reports whether a new block's timestamp would settle transfers that expired during a halt. The clocks of
// peers and the samples count, so that a local clock that is ahead blocks nothing.
func (c *clock) isTooEarly(timestamp protocol.Time) bool {
	origin := c.origin - c.peerLag
	if c.samples.Len() >= minClockSampleCount {
		origin = min(origin, c.samples.Get(50))
	}
	return !c.isConfirmed() || timestamp < c.readAt(origin)-maxTimestampLag
}

// addPeerTime takes the Time of a StatusReply.
func (c *clock) addPeerTime(peer protocol.ValidatorID, peerTime protocol.Time) {
	origin := computeOrigin(peerTime, c.monotonic)
	if peerTime == 0 || c.isConfirmed() && computeDistance(origin, c.origin) <= maxClockStep {
		delete(c.skewedPeers, peer)
		return
	}
	c.skewedPeers[peer] = peerClock{origin: origin, expiry: c.monotonic + clockHoldDuration}
}

// comparePeerClocks evaluates the times that addPeerTime has taken.
func (c *clock) comparePeerClocks(epoch *epochState) {
	origins := make(map[protocol.ValidatorID]protocol.Time)
	for id, peer := range c.skewedPeers {
		if c.monotonic >= peer.expiry {
			delete(c.skewedPeers, id)
		} else {
			origins[id] = peer.origin
		}
	}
	if c.isUnchecked {
		if c.checkDeclaredClock(epoch, origins); c.isUnchecked {
			return
		}
	}
	honestOrigin := findHonestValue(epoch, origins)
	// A late reply makes a peer's clock seem earlier, so a clock that follows peers only advances.
	if c.source == sourceNone || c.source == sourcePeers && honestOrigin > c.origin+maxClockStep {
		c.adoptPeerOrigin(epoch, honestOrigin)
	}
	if c.source == sourceNone && honestOrigin == 0 {
		c.adoptMinorityOrigin(epoch, origins)
	}
	c.peerOrigin, c.peerLag = 0, findHonestValue(epoch, c.computeLags(origins))
	if honestOrigin > c.origin {
		c.peerOrigin = honestOrigin
	}
}

// computeLags returns the time by which each of origins is behind the local one, or 0.
func (c *clock) computeLags(origins map[protocol.ValidatorID]protocol.Time) map[protocol.ValidatorID]protocol.Time {
	lags := make(map[protocol.ValidatorID]protocol.Time, len(origins))
	for id, origin := range origins {
		lags[id] = max(c.origin-origin, 0)
	}
	return lags
}

// checkDeclaredClock confirms a clock that only the configuration declares correct. One that would move ledger time far
// waits until no tenth of stake can still report an earlier time. If a tenth does, the wall clock counts as having just jumped.
func (c *clock) checkDeclaredClock(epoch *epochState, origins map[protocol.ValidatorID]protocol.Time) {
	silentStake := epoch.GetTotalStake()
	for _, validator := range epoch.GetSnapshot().Validators {
		if _, hasReported := origins[validator.ID]; hasReported || epoch.isSelf(validator.ID) {
			silentStake -= validator.Stake
		}
	}
	switch lag := findValueOfStake(epoch, c.computeLags(origins), epoch.includesTenthOfStake); {
	case c.origin-c.ledgerOrigin <= maxPeerLead:
	case lag > maxPeerLead:
		c.origin, c.wallStableAt, c.contradictedUntil = max(c.origin-lag, c.ledgerOrigin), c.monotonic, c.monotonic+clockHoldDuration
	case epoch.includesTenthOfStake(silentStake) && (c.checkEnd == 0 || c.monotonic < c.checkEnd):
		return
	}
	c.source, c.isUnchecked = sourceHost, false
}

// adoptPeerOrigin takes origin, which an honest clock has reached, if an honest clock is also near it. Faulty stake
// could otherwise choose any earlier time.
func (c *clock) adoptPeerOrigin(epoch *epochState, origin protocol.Time) {
	var stake uint64
	for id, peer := range c.skewedPeers {
		if computeDistance(peer.origin, origin) <= MaxClockSkew {
			stake += epoch.getStake(id)
		}
	}
	if epoch.includesHonestStake(stake) {
		c.source, c.origin = sourcePeers, origin
	}
}

// adoptMinorityOrigin takes the time of a tenth of stake, if the wall clock has reached it too. That stake may be faulty,
// so it can only select an earlier time than the host's.
func (c *clock) adoptMinorityOrigin(epoch *epochState, origins map[protocol.ValidatorID]protocol.Time) {
	origin := findValueOfStake(epoch, origins, epoch.includesTenthOfStake)
	if origin != 0 && origin <= c.wallOrigin+maxClockStep {
		c.source, c.origin = sourcePeers, origin
	}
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

// seemsAhead reports whether the samples show a clock that is ahead, or proposals that arrive late.
func (c *clock) seemsAhead() bool { return c.getScheduleOffset() < -maxClockStep }

// needsProbes reports whether peers' times could confirm the clock, a lead that the samples show, or a jump of the wall clock ahead.
func (c *clock) needsProbes() bool {
	return !c.isConfirmed() || c.seemsAhead() || c.wallOrigin > c.origin+maxClockStep
}

// getVerifiedOrigin returns the origin, corrected by the samples. It is set back by more than maxClockStep only as far as
// the clocks of an honest third of stake are behind.
func (c *clock) getVerifiedOrigin(epoch *epochState) protocol.Time {
	lead := findHonestValue(epoch, c.computeLags(c.probedOrigins)) + maxClockStep
	return c.origin + max(c.getScheduleOffset(), -lead)
}

// describeConflict returns the value of Status.ClockConflict.
func (c *clock) describeConflict() string {
	switch {
	case !c.isConfirmed() && !c.isUnchecked:
		return "This host's clock is not synchronized, and too few peers have reported a confirmed time, so this validator " +
			"neither proposes nor votes for a new block. Synchronize the clock, or check it and set trust_clock in the configuration."
	case c.peerOrigin != 0 && c.isTooLate(c.readAt(c.peerOrigin)):
		return fmt.Sprintf("The clocks of a third of stake are at least %d s ahead of this validator's, so it refuses their proposals. "+
			"If this host's clock is slow, set it.", (c.peerOrigin-c.origin)/1000)
	}
	return ""
}
