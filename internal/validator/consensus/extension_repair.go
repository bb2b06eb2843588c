package consensus

import "time"

// An extension waits for votes that may still arrive. These rules look only at the votes of the period, so they
// do not depend on why it was extended, or on whether that cause has ended.
const (
	selectionResendInterval = 2 * time.Second
	// absenceTimeout is the time from an unanswered probe until its recipient counts as absent. Any message ends the absence.
	absenceTimeout = 3 * maxProbedDelay
)

// advanceExtension repairs a period that has passed p.end, or ends its measured extension if it cannot commit.
func (c *Core) advanceExtension() {
	r, p := c.current, c.current.period
	if !p.hasTimers || !c.isUndecided(r) || !c.mayVote(r) || c.getExtension(p) <= computeFixedExtension(p.Period) || !c.pollTimer(p.end) {
		return
	}
	if !r.hasCurrentLock() && c.findQuorum(r) == nil && !c.timing.contention.IsContended() && c.pollTimer(p.selectionResendAt) {
		c.setTimer(&p.selectionResendAt, selectionResendInterval)
		c.resendSelection(r)
	}
	if !p.timeout.isCast && len(p.timeouts.first) > 0 && c.pollTimer(p.commitCheckAt) {
		c.setTimer(&p.commitCheckAt, maxResendInterval)
		p.isCommitBlocked = !r.epoch.isQuorum(c.sumPossibleCommitStake(r))
	}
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
		probedAt, isUnanswered := c.firstUnansweredProbeTimes[validator.ID]
		isAbsent := isUnanswered && c.hasReached(probedAt+absenceTimeout)
		if p.commits.first[validator.ID] != nil || !isAbsent && p.timeouts.first[validator.ID] == nil {
			stake += validator.Stake
		}
	}
	return stake
}
