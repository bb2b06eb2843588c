package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// dissentDivisor is the inverse of the share of stake whose earlier clocks make a start distrust its own.
	dissentDivisor = 10
	// startCheckDuration is the time after the restart procedure in which validators that start late can still dissent.
	startCheckDuration = 8 * time.Second
	leadProbeInterval  = 10 * time.Second
)

// startCheck compares the clock of a new process with those of its peers, because it has no earlier reading that
// could show a jump.
type startCheck struct {
	// dissenters have a clock far behind the local one, and confirmers do not.
	confirmers, dissenters protocol.Bitmap
	// dissentOrigin is the latest of the dissenters' clocks.
	dissentOrigin protocol.Time
	// end is 0 until the restart procedure is complete.
	end, requestAt time.Duration
}

func (c *Core) recordStartClock(peer protocol.ValidatorID, peerTime protocol.Time) {
	check := &c.restart.clockCheck
	if check.confirmers.Contains(peer) || check.dissenters.Contains(peer) {
		return
	}
	if origin := computeOrigin(peerTime, c.now.Monotonic); origin < c.clock.origin-maxPeerLead {
		check.dissenters.Add(peer)
		check.dissentOrigin = max(check.dissentOrigin, origin)
	} else {
		check.confirmers.Add(peer)
	}
}

// isClockUnconfirmed reports whether the local time would move ledger time far, while enough stake could still dissent.
func (c *Core) isClockUnconfirmed() bool {
	check, epoch := &c.restart.clockCheck, c.current.epoch
	if c.hasReached(check.end) || c.head.Header.Height == 0 || c.clock.origin-max(c.clock.ledgerOrigin, c.elapsed.origin) <= maxPeerLead {
		return false
	}
	confirmedStake := epoch.sumStake(check.confirmers)
	if epoch.self != nil && !check.confirmers.Contains(epoch.self.ID) {
		confirmedStake += epoch.self.Stake
	}
	return dissentDivisor*(epoch.GetTotalStake()-confirmedStake) >= epoch.GetTotalStake()
}

// advanceStartCheck treats the wall clock as one that has just jumped, if enough stake contradicts it. On a
// running ledger with correct time, the next update undoes that, because the wall clock is nearer to the ledger.
func (c *Core) advanceStartCheck() {
	if !c.isClockUnconfirmed() {
		return
	}
	check, epoch := &c.restart.clockCheck, c.current.epoch
	if dissentDivisor*epoch.sumStake(check.dissenters) >= epoch.GetTotalStake() {
		check.end = c.now.Monotonic
		c.updateElapsedOrigin()
		c.clock.origin, c.clock.wallStableAt = max(check.dissentOrigin, c.clock.ledgerOrigin, min(c.elapsed.origin, c.clock.origin)), c.now.Monotonic
		c.now.Wall = c.clock.origin + protocol.Time(c.now.Monotonic.Milliseconds())
		return
	}
	if !c.pollTimer(check.requestAt) {
		return
	}
	c.setTimer(&check.requestAt, maxResendInterval)
	var targets []protocol.ValidatorID
	for _, validator := range epoch.GetSnapshot().Validators {
		if id := validator.ID; !check.confirmers.Contains(id) && !check.dissenters.Contains(id) && !epoch.isSelf(id) {
			targets = append(targets, id)
		}
	}
	c.send(epoch, &StatusRequest{Nonce: c.restart.nonce, IsReaction: true}, targets...)
}

// computePlaceholderStart returns the start of a round on parent in which the validator would propose a placeholder, or 0.
// The schedule in such headers is from before the halt, so it would not space the rounds.
func (c *Core) computePlaceholderStart(parent *protocol.Block) time.Duration {
	if !c.restart.isComplete || !c.isClockUnconfirmed() || c.now.Wall-parent.Header.Timestamp <= maxPeerLead {
		return 0
	}
	return min(c.now.Monotonic+c.timing.interval, c.restart.clockCheck.end)
}

// isPlaceholder reports whether block neither settles anything nor moves ledger time. A validator proposes such
// blocks while its clock is unconfirmed.
func (r *round) isPlaceholder(block *blockState) bool {
	return block.isEmpty() && block.body.Header.Timestamp == r.parent.Header.Timestamp+1
}

// leadCheck tells a local clock that is ahead from proposals that arrive late. A peer reads its clock after the
// probe was sent, so no delay can make that clock seem earlier than it is.
type leadCheck struct {
	key     uint64
	probeAt time.Duration
	// peerOrigins has an upper bound of each peer's clock. It is nil while the clock samples show no lead.
	peerOrigins map[protocol.ValidatorID]protocol.Time
}

func (c *Core) advanceLeadCheck() {
	check := &c.leadCheck
	if c.timing.getClockOffset(c.now) >= -int64(maxClockStep) {
		check.peerOrigins = nil
		return
	}
	if !c.pollTimer(check.probeAt) {
		return
	}
	if check.peerOrigins == nil {
		check.key, check.peerOrigins = c.random.Uint64()|1, make(map[protocol.ValidatorID]protocol.Time)
	}
	c.setTimer(&check.probeAt, leadProbeInterval)
	c.sendProbe(c.current.epoch, check.key)
}

func (l *leadCheck) addReply(from protocol.ValidatorID, m *StatusReply) {
	if sentAt, isMatch := parseProbeNonce(m.Nonce, l.key); isMatch && l.peerOrigins != nil {
		l.peerOrigins[from] = computeOrigin(m.Time, sentAt)
	}
}

// getVerifiedOrigin returns the trusted clock, corrected by the clock samples. It is set back by more than
// maxClockStep only as far as the clocks of an honest third of stake are behind.
func (c *Core) getVerifiedOrigin() protocol.Time {
	leads := make(map[protocol.ValidatorID]protocol.Time, len(c.leadCheck.peerOrigins))
	for id, origin := range c.leadCheck.peerOrigins {
		leads[id] = c.clock.origin - origin
	}
	lead := max(findHonestValue(c.current.epoch, leads), 0) + maxClockStep
	return c.clock.origin + max(protocol.Time(c.timing.getClockOffset(c.now)), -lead)
}
