package consensus

import (
	"cmp"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minReportedHalt is the age of the head, in milliseconds, from which a validator reports its elapsed time. The
	// allowance of getCertifiedOrigin covers a shorter halt.
	minReportedHalt protocol.Time = 30_000
	// minHaltReportedAtRestart applies to the request of a restart, which would otherwise lose the halt's length so far. A loss
	// of MaxClockSkew makes a validator with a slow clock refuse proposals.
	minHaltReportedAtRestart = MaxClockSkew / 2
	// elapsedUpdateInterval bounds the work that reports cause.
	elapsedUpdateInterval = time.Second
)

// elapsedReports tell a validator that started during a halt how long that has lasted. An elapsed time is a certified
// timestamp plus the monotonic time since, so no wall clock can raise it. See journal/consensus-slow-clock-after-halt-stops-payments.md.
type elapsedReports struct {
	byPeer map[protocol.ValidatorID]elapsedReport
	// origin is one that an honest report has reached, or 0. It was computed at updatedAt.
	origin    protocol.Time
	updatedAt time.Duration
}

type elapsedReport struct {
	origin protocol.Time
	// height is that of the local head at the report's arrival.
	height uint64
}

func (c *Core) addElapsedReport(peer protocol.ValidatorID, elapsedTime protocol.Time) {
	if c.elapsed.byPeer == nil {
		c.elapsed.byPeer = make(map[protocol.ValidatorID]elapsedReport)
	}
	c.elapsed.byPeer[peer] = elapsedReport{computeOrigin(elapsedTime, c.now.Monotonic), c.head.Header.Height}
}

// updateElapsedOrigin also drops the reports that the validator's own clock samples have replaced.
func (c *Core) updateElapsedOrigin() {
	reports := &c.elapsed
	origins := make(map[protocol.ValidatorID]protocol.Time, len(reports.byPeer))
	for id, report := range reports.byPeer {
		if c.head.Header.Height >= report.height+clockSampleCount {
			delete(reports.byPeer, id)
		} else {
			origins[id] = report.origin
		}
	}
	reports.origin, reports.updatedAt = findHonestValue(c.current.epoch, origins), c.now.Monotonic
}

// sendElapsedTime follows a StatusReply during a halt. It is a reply of its own, because commit 6024621 discards one with ElapsedTime.
func (c *Core) sendElapsedTime(peer protocol.ValidatorID, request *StatusRequest) {
	if c.hasReached(c.elapsed.updatedAt + elapsedUpdateInterval) {
		c.updateElapsedOrigin()
	}
	origin := min(c.clock.origin, max(c.clock.restartOrigin, cmp.Or(c.getSampledOrigin(), c.clock.ledgerOrigin), c.elapsed.origin))
	if elapsedTime := origin + protocol.Time(c.now.Monotonic.Milliseconds()); elapsedTime >= c.head.Header.Timestamp+c.getMinReportedHalt(request) {
		c.send(c.current.epoch, &StatusReply{RoundPeriod: c.current.period.RoundPeriod, IsRecovering: !c.MayShowHead(), Time: c.now.Wall, ElapsedTime: elapsedTime}, peer)
	}
}

func (c *Core) getMinReportedHalt(request *StatusRequest) protocol.Time {
	switch {
	case request.IsReaction:
		return minReportedHalt
	case !c.MayShowHead():
		return 0 // The local age of the head may lack the start of the halt, and successive restarts would each add such a loss.
	}
	return minHaltReportedAtRestart
}
