package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// An extension waits for votes that may still arrive. These rules look only at the votes of the period, so they
// do not depend on why it was extended, or on whether that cause has ended.
const (
	selectionResendInterval = 2 * time.Second
	// absenceTimeout is the time from an unanswered probe until its recipient counts as absent; see recordPresence.
	absenceTimeout = 3 * maxProbedDelay
)

// advanceExtension repairs a period that has passed p.end, or ends its measured extension if it cannot commit.
func (c *Core) advanceExtension() {
	r, p := c.current, c.current.period
	if !p.hasTimers || !c.isUndecided(r) || !c.mayVote(r) || c.getExtension(p) <= computeFixedExtension(p.Period) || !c.pollTimer(p.end) {
		return
	}
	isSelecting := !r.hasCurrentLock() && c.findQuorum(r) == nil
	if isSelecting && !c.timing.contention.IsContended() && c.pollTimer(p.selectionResendAt) {
		c.setTimer(&p.selectionResendAt, selectionResendInterval)
		c.resendSelection(r)
	}
	if p.timeout.isCast || !isSelecting && len(p.timeouts.first) == 0 || !c.pollTimer(p.commitCheckAt) {
		return
	}
	c.setTimer(&p.commitCheckAt, maxResendInterval)
	if step := &p.steps[protocol.MaxCommitteeStep-1]; isSelecting && p.splitAt == 0 && step.hasDrawn && c.estimatePendingSeats(r, protocol.MaxCommitteeStep-1) == 0 {
		p.splitAt = c.now
		c.repeatAdvance()
	}
	p.isCommitBlocked = len(p.timeouts.first) > 0 && !r.epoch.isQuorum(c.sumPossibleCommitStake(r)) || isSelecting && c.hasSelectionFailed(r)
}

// hasSelectionFailed reports whether no block can expect a committee quorum in r's period. Step 0 waits for the best
// proposal, so it can end after the last step, and the other steps cannot.
func (c *Core) hasSelectionFailed(r *round) bool {
	return r.period.steps[protocol.MaxCommitteeStep].hasDrawn && !c.canReachThreshold(r, protocol.MaxCommitteeStep) && !c.canReachThreshold(r, 0)
}

// canReachThreshold counts the seats of a slow validator for the leading block until its vote arrives, so the dissent of
// faulty stake alone ends no extension.
func (c *Core) canReachThreshold(r *round, step uint8) bool {
	var leaderSeats uint32
	for _, t := range r.period.steps[step].tallies {
		// A block can have become too old since the votes.
		if block := r.findBlock(t.block); block == nil || !c.isBlockRejected(r, block) {
			leaderSeats = max(leaderSeats, t.seats)
		}
	}
	return leaderSeats+c.estimatePendingSeats(r, step) >= c.getCommitteeThreshold(r, r.period.Period, step)
}

// estimatePendingSeats returns the expected seats of the votes of step that have not arrived, without those of absent
// validators. A validator without seats sends no vote, so in a large network the seats so far give the lower estimate.
func (c *Core) estimatePendingSeats(r *round, stepNumber uint8) uint32 {
	step := &r.period.steps[stepNumber]
	var presentStake, pendingStake uint64
	for _, validator := range r.epoch.GetSnapshot().Validators {
		if step.votes[validator.ID] != nil || step.hasDrawn && r.epoch.isSelf(validator.ID) {
			presentStake += validator.Stake
		} else if !c.isAbsent(validator.ID) {
			presentStake, pendingStake = presentStake+validator.Stake, pendingStake+validator.Stake
		}
	}
	seatsPerStake := float64(c.getCommitteeSeats(r, stepNumber)) / float64(r.epoch.GetTotalStake())
	presentSeats := uint32(float64(presentStake) * seatsPerStake)
	return min(uint32(float64(pendingStake)*seatsPerStake), presentSeats-min(step.seatCount, presentSeats))
}

// recordPresence ends the absence of e's sender if e shows it in the previous round or a later one. A validator whose
// disk hangs still answers probes, from an old round, but cannot vote.
func (c *Core) recordPresence(e MessageReceived) {
	var senderRound uint64
	switch m := e.Message.(type) {
	case *StatusReply:
		senderRound = m.Round
	case *Request:
		senderRound = m.Round
	case *TimeoutVote:
		senderRound = m.Round
	default:
		slot, _, _ := GetSlot(m)
		senderRound = slot.Round
	}
	if senderRound >= c.current.number-1 {
		delete(c.firstUnansweredProbeTimes, e.From)
	}
}

func (c *Core) isAbsent(id protocol.ValidatorID) bool {
	probedAt, isUnanswered := c.firstUnansweredProbeTimes[id]
	return isUnanswered && c.hasReached(probedAt+absenceTimeout)
}

// resendSelection broadcasts the local priority and committee votes of r's period again. It signs nothing.
func (c *Core) resendSelection(r *round) {
	p := r.period
	if own := p.proposer.candidate; own != nil {
		c.emit(Broadcast{own.message})
	}
	for step := range p.steps {
		if vote := p.steps[step].votes[r.epoch.self.ID]; vote != nil {
			c.emit(Broadcast{vote})
		}
	}
}

// sumPossibleCommitStake returns the stake that has committed in r's period, or is neither absent nor timed out.
func (c *Core) sumPossibleCommitStake(r *round) (stake uint64) {
	p := r.period
	for _, validator := range r.epoch.GetSnapshot().Validators {
		if p.commits.first[validator.ID] != nil || !c.isAbsent(validator.ID) && p.timeouts.first[validator.ID] == nil {
			stake += validator.Stake
		}
	}
	return stake
}
