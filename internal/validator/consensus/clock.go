package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Ledger time never decreases, so one block with a future timestamp expires transfers until real time has
// caught up. See journal/ledger-time.md.
const (
	// MaxClockSkew is how far a new block's timestamp may be ahead of the local clock, in milliseconds.
	MaxClockSkew protocol.Time = 5000
	// maxClockStep is the largest jump of the wall clock that is followed at once, in milliseconds.
	maxClockStep protocol.Time = 1000
	// clockHoldDuration is the time for which a larger jump must persist, and for which peers' clocks count.
	clockHoldDuration = 5 * time.Minute
	// maxPeerLead bounds how far peers' clocks widen MaxClockSkew, in milliseconds. With MaxClockSkew it is
	// half of a client's default expiry.
	maxPeerLead protocol.Time = 55_000
	// maxTimestampLag is how far a new block's timestamp may be behind the local clock, in milliseconds. It admits the
	// proposals of every clock that accepts the local ones.
	maxTimestampLag = maxPeerLead + MaxClockSkew
	// maxPeerTime keeps the arithmetic on peers' times from overflowing.
	maxPeerTime = 1 << 48
)

// clock derives the time that consensus uses from the monotonic clock, and follows the wall clock only where
// that is plausible. An origin is a clock's reading at monotonic time 0.
type clock struct {
	origin protocol.Time
	// wallOrigin has been within maxClockStep of its present value since wallStableAt.
	wallOrigin   protocol.Time
	wallStableAt time.Duration
	// ledgerOrigin extrapolates the head's timestamp.
	ledgerOrigin protocol.Time
	// restartOrigin is ledgerOrigin at the last block that the validator cannot have voted for since its start.
	restartOrigin protocol.Time
	// skewedPeers has the peers whose clock differed from the local one in their latest StatusReply.
	skewedPeers map[protocol.ValidatorID]peerClock
	// peerOrigin is a later clock that an honest one of them has reached, or 0. peerLag is a time by which an honest
	// one is behind, or 0.
	peerOrigin, peerLag protocol.Time
}

type peerClock struct {
	origin protocol.Time
	expiry time.Duration
}

func computeOrigin(reading protocol.Time, monotonic time.Duration) protocol.Time {
	return min(max(reading, 0), maxPeerTime) - protocol.Time(monotonic.Milliseconds())
}

func computeDistance(a, b protocol.Time) protocol.Time { return max(a-b, b-a) }

func newClock(now Instant) clock {
	origin := computeOrigin(now.Wall, now.Monotonic)
	return clock{origin: origin, wallOrigin: origin, wallStableAt: now.Monotonic, skewedPeers: make(map[protocol.ValidatorID]peerClock)}
}

// update takes a new reading, and returns it with the trusted time as Wall.
func (c *clock) update(now Instant) Instant {
	observed := computeOrigin(now.Wall, now.Monotonic)
	if computeDistance(observed, c.wallOrigin) > maxClockStep {
		c.wallStableAt = now.Monotonic
	}
	c.wallOrigin = observed
	switch {
	case computeDistance(observed, c.origin) <= maxClockStep:
		c.origin = observed
	case computeDistance(observed, c.ledgerOrigin) < computeDistance(c.origin, c.ledgerOrigin):
		// The jump corrects a clock that disagreed with the ledger.
		c.origin = observed
	case observed > c.origin && observed <= c.peerOrigin+maxClockStep:
		// The jump corrects a clock that was behind those of peers. A halted ledger would not show that.
		c.origin = observed
	case now.Monotonic >= c.wallStableAt+clockHoldDuration:
		c.origin = observed
	}
	return Instant{Monotonic: now.Monotonic, Wall: c.origin + protocol.Time(now.Monotonic.Milliseconds())}
}

// getCorrection returns the trusted time minus the wall clock, in milliseconds.
func (c *clock) getCorrection() int64 { return int64(c.origin - c.wallOrigin) }

// getLatestTimestamp returns the latest timestamp of a new block that the validator votes for. Peers' clocks
// count, so that slow clocks do not block the proposals of the rest: by maxPeerLead, or as far as the ledger agrees.
func (c *Core) getLatestTimestamp() protocol.Time {
	origin := min(max(c.clock.origin, c.clock.peerOrigin), max(c.clock.origin+maxPeerLead, c.getCertifiedOrigin()))
	return origin + protocol.Time(c.now.Monotonic.Milliseconds()) + MaxClockSkew
}

// getCertifiedOrigin returns a clock that certified blocks support. It does not follow the head, which each faulty
// proposer could move by MaxClockSkew. The allowance at a restart covers a short halt, and peers' reports a long one.
func (c *Core) getCertifiedOrigin() protocol.Time {
	return max(c.clock.restartOrigin+maxPeerLead-MaxClockSkew, c.getSampledOrigin(), c.elapsed.origin)
}

// getSampledOrigin returns the clock of recent certified blocks, or 0.
func (c *Core) getSampledOrigin() protocol.Time {
	if samples := &c.timing.clockOrigins; samples.Len() >= minSampleCount {
		return protocol.Time(samples.Get(60))
	}
	return 0
}

func (c *clock) addPeerTime(peer protocol.ValidatorID, peerTime protocol.Time, monotonic time.Duration) {
	if origin := computeOrigin(peerTime, monotonic); computeDistance(origin, c.origin) > maxClockStep {
		c.skewedPeers[peer] = peerClock{origin: origin, expiry: monotonic + clockHoldDuration}
	} else {
		delete(c.skewedPeers, peer)
	}
}

func (c *clock) updatePeerOrigin(epoch *epochState, monotonic time.Duration) {
	origins, lags := make(map[protocol.ValidatorID]protocol.Time), make(map[protocol.ValidatorID]protocol.Time)
	for id, peer := range c.skewedPeers {
		switch {
		case monotonic >= peer.expiry:
			delete(c.skewedPeers, id)
		case peer.origin > c.origin:
			origins[id] = peer.origin
		default:
			lags[id] = c.origin - peer.origin
		}
	}
	c.peerOrigin, c.peerLag = findHonestValue(epoch, origins), findHonestValue(epoch, lags)
}

// getEarliestTimestamp returns the earliest timestamp of a new block that the validator votes for. An earlier one would
// settle transfers that expired during a halt. The clocks of peers and of recent certified proposals count, so
// that a local clock that is ahead blocks nothing.
func (c *Core) getEarliestTimestamp() protocol.Time {
	origin := c.clock.origin - c.clock.peerLag
	if samples := &c.timing.clockOrigins; samples.Len() >= minSampleCount {
		origin = min(origin, protocol.Time(samples.Get(50)))
	}
	return origin + protocol.Time(c.now.Monotonic.Milliseconds()) - maxTimestampLag
}

// getProposalTime returns the local time, unless an honest third of stake would refuse it. It then returns their time.
func (c *Core) getProposalTime() protocol.Time {
	if c.clock.peerLag > maxTimestampLag && c.clock.origin > c.getCertifiedOrigin()+MaxClockSkew {
		return c.now.Wall - c.clock.peerLag
	}
	return c.now.Wall
}
