package consensus

import (
	"cmp"
	"maps"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Where the clocks of a restarted network disagree, each side is right in some history with the same inputs. So a validator
// waits, which can be undone, and never selects a side. See journal/decisions/agreed-clock.md.
const (
	// startCheckDuration is the time in which a peer that starts late can still dispute a synchronized wall clock.
	startCheckDuration = 5 * time.Second
	// disputeDuration is the time that a time service gets to correct wall clocks at the launch, or if only unsynchronized ones dispute them.
	disputeDuration = time.Minute
)

// peerClock is the latest report of a peer. Its origins are early by the delay of the reply.
type peerClock struct {
	// origin is the time by which the peer votes, or 0 until it has one.
	origin, wallOrigin protocol.Time
	// isSet is false for releases 0.4 and 0.5, which vote by a wall clock that no peer has agreed with.
	isSet bool
	// isConfirmed means that the peer has a set time, or counts its wall clock as synchronized.
	isConfirmed bool
	expiry      time.Duration
}

// addPeerReport takes the clocks in the status reply m of peer.
func (c *clock) addPeerReport(peer protocol.ValidatorID, m *StatusReply) {
	wallTime := cmp.Or(m.WallTime, m.Time)
	if wallTime == 0 {
		delete(c.peers, peer)
		return
	}
	report := peerClock{wallOrigin: computeOrigin(wallTime, c.monotonic), isSet: m.IsTimeSet && m.Time != 0, isConfirmed: m.Time != 0, expiry: c.monotonic + clockHoldDuration}
	if report.isSet || m.WallTime == 0 {
		report.origin = computeOrigin(m.Time, c.monotonic)
	}
	c.peers[peer] = report
}

// comparePeerClocks is the only place that sets the clock, or moves it by more than maxClockStep.
func (c *clock) comparePeerClocks(epoch *epochState) {
	maps.DeleteFunc(c.peers, func(_ protocol.ValidatorID, peer peerClock) bool { return c.monotonic >= peer.expiry })
	if origin, isAgreed := c.findAgreedOrigin(epoch); isAgreed {
		c.isSet, c.origin = true, origin
	}
	c.peerOrigin = c.findHonestOrigin(epoch, func(peer peerClock) bool { return peer.origin > c.origin+maxClockStep })
}

// findAgreedOrigin returns the origin that the clock must take, if there is one.
func (c *clock) findAgreedOrigin(epoch *epochState) (origin protocol.Time, isAgreed bool) {
	if (!c.isSet || c.origin != c.wallOrigin) && c.isWallClockShared(epoch) {
		return c.wallOrigin, true
	}
	if c.isSet && c.isWallClockLasting(epoch) {
		return c.wallOrigin, true
	}
	if c.isOutvoted(epoch) {
		return c.findSharedOrigin(epoch, func(peer peerClock) bool { return peer.origin != 0 })
	}
	if c.isSet {
		return 0, false
	}
	if origin, isAgreed = c.findSharedOrigin(epoch, func(peer peerClock) bool { return peer.isSet }); isAgreed {
		return origin, true
	}
	return c.wallOrigin, c.monotonic >= c.computeStartTime(epoch)
}

// sumPeerStake returns the stake of the peers whose reports satisfy isCounted.
func (c *clock) sumPeerStake(epoch *epochState, isCounted func(id protocol.ValidatorID, peer peerClock) bool) (stake uint64) {
	for id, peer := range c.peers {
		if !epoch.isSelf(id) && isCounted(id, peer) {
			stake += epoch.getStake(id)
		}
	}
	return stake
}

// findHonestOrigin applies findHonestValue to the origins of the reports that satisfy isCounted.
func (c *clock) findHonestOrigin(epoch *epochState, isCounted func(peerClock) bool) protocol.Time {
	origins := make(map[protocol.ValidatorID]protocol.Time)
	for id, peer := range c.peers {
		if isCounted(peer) {
			origins[id] = peer.origin
		}
	}
	return findHonestValue(epoch, origins)
}

// findSharedOrigin returns an origin that an honest report has reached, if an honest one is also near it. Faulty stake could
// otherwise choose any earlier time.
func (c *clock) findSharedOrigin(epoch *epochState, isCounted func(peerClock) bool) (origin protocol.Time, isShared bool) {
	origin = c.findHonestOrigin(epoch, isCounted)
	isShared = epoch.includesHonestStake(c.sumPeerStake(epoch, func(_ protocol.ValidatorID, peer peerClock) bool {
		return isCounted(peer) && computeDistance(peer.origin, origin) <= MaxClockSkew
	}))
	// Faulty stake can still choose within that distance, and each copy of a copy would add to the error.
	if computeDistance(origin, c.wallOrigin) <= MaxClockSkew+maxClockStep {
		return c.wallOrigin, isShared
	}
	return origin, isShared
}

// matchesWallClock reports whether origin, of the report of peer id, is within tolerance of the local wall clock. It allows for
// the delay that a probe has measured.
func (c *clock) matchesWallClock(id protocol.ValidatorID, origin, tolerance protocol.Time) bool {
	delay := min(max(c.probedOrigins[id]-c.peers[id].origin, 0), maxPeerLead)
	return origin-tolerance <= c.wallOrigin && c.wallOrigin <= origin+delay+tolerance
}

// isWallClockShared reports whether the set clocks of a third of stake are at the local wall clock. For a jump of a set
// clock, the times of releases 0.4 and 0.5 count too: they follow no jump alone either.
func (c *clock) isWallClockShared(epoch *epochState) bool {
	return epoch.includesHonestStake(c.sumPeerStake(epoch, func(id protocol.ValidatorID, peer peerClock) bool {
		return (peer.isSet || c.isSet && peer.origin != 0) && c.matchesWallClock(id, peer.origin, maxClockStep)
	}))
}

// isWallClockLasting reports whether the wall clock is synchronized, is that of a quorum, and has not jumped for clockHoldDuration.
// A jump forward toward the head's timestamp needs no hold, because ledger time is there already.
func (c *clock) isWallClockLasting(epoch *epochState) bool {
	approachesHead := c.wallOrigin > c.origin && computeDistance(c.wallOrigin, c.ledgerOrigin) < c.ledgerOrigin-c.origin
	return c.isSynchronized && (approachesHead || c.monotonic >= c.wallStableAt+clockHoldDuration) &&
		epoch.isQuorum(epoch.getOwnStake()+c.sumPeerStake(epoch, func(id protocol.ValidatorID, peer peerClock) bool {
			return c.matchesWallClock(id, peer.wallOrigin, MaxClockSkew)
		}))
}

// isOutvoted reports whether probes show a quorum of peers that votes by other times, so that the ledger does not depend on the
// local one. Other replies may just be late.
func (c *clock) isOutvoted(epoch *epochState) bool {
	return epoch.isQuorum(c.sumPeerStake(epoch, func(id protocol.ValidatorID, peer peerClock) bool {
		probedOrigin, isProbed := c.probedOrigins[id]
		return isProbed && peer.origin != 0 && (peer.origin > c.origin+MaxClockSkew || max(peer.origin, probedOrigin) < c.origin-MaxClockSkew)
	}))
}

// clockTally divides the stake by its reports, as seen from the local wall clock.
type clockTally struct {
	// confirmedAgreeing and confirmedDisputing are the parts of agreeing and disputing with peerClock.isConfirmed.
	agreeing, confirmedAgreeing, disputing, confirmedDisputing uint64
}

func (c *clock) isFarFromHead() bool {
	return computeDistance(c.wallOrigin, c.ledgerOrigin) > maxPeerLead
}

// tallyClocks counts the local stake as agreeing. A clock that is not set, and precedes the head by more than any vote permits, is
// slow and disputes no later one. It supports only a time near the head's.
func (c *clock) tallyClocks(epoch *epochState) clockTally {
	tally := clockTally{agreeing: epoch.getOwnStake()}
	for id, peer := range c.peers {
		origin, stake, confirmedStake := cmp.Or(peer.origin, peer.wallOrigin), epoch.getStake(id), uint64(0)
		if peer.isConfirmed {
			confirmedStake = stake
		}
		switch {
		case epoch.isSelf(id):
		case computeDistance(origin, c.wallOrigin) <= maxPeerLead:
			tally.agreeing, tally.confirmedAgreeing = tally.agreeing+stake, tally.confirmedAgreeing+confirmedStake
		case peer.isSet || origin >= min(c.ledgerOrigin-maxTimestampLag, c.wallOrigin):
			tally.disputing, tally.confirmedDisputing = tally.disputing+stake, tally.confirmedDisputing+confirmedStake
		case !c.isFarFromHead():
			tally.agreeing += stake
		}
	}
	return tally
}

// computeStartTime returns the monotonic time from which a clock that is not set may take the wall clock. That is Never unless a quorum
// agrees with it, and it or a tenth of stake in that quorum is synchronized.
func (c *clock) computeStartTime(epoch *epochState) time.Duration {
	tally, start := c.tallyClocks(epoch), max(c.restartedAt, c.wallStableAt)
	switch {
	case c.restartedAt == Never || !epoch.isQuorum(tally.agreeing):
		return Never
	case !c.isSynchronized && !epoch.includesTenthOfStake(tally.confirmedAgreeing):
		return Never
	case !c.isFarFromHead():
		return start
	case c.hasLedgerTime && epoch.includesTenthOfStake(tally.confirmedDisputing):
		return start + clockHoldDuration
	case 10*tally.disputing > epoch.GetTotalStake():
		return start + disputeDuration
	case epoch.includesTenthOfStake(epoch.GetTotalStake() - tally.agreeing):
		return start + startCheckDuration
	}
	return start
}
