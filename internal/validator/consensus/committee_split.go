package consensus

// splitMinorityDivisor divides the threshold into the seats against the leading block from which step 0 probably reaches no quorum.
// See journal/decisions/rounds-under-load.md.
const splitMinorityDivisor = 3

// recordSplit counts the periods whose step 0 votes name several blocks.
func (c *Core) recordSplit(p *period, vote *CommitteeVote) {
	switch step := &p.steps[0]; {
	case vote.Step > 0 || step.isSplit || len(p.quorums) > 0:
	case step.firstVote == nil:
		step.firstVote = vote
	case step.firstVote.Priority.Block != vote.Priority.Block:
		step.isSplit = true
		c.counters.CommitteeSplits++
	}
}

// detectSplit starts step 1 of period 0 before its timer, once step 0 has the threshold's seats but divided among blocks.
// Only verified seats count, so faulty stake alone can cause that no more often than it has a quorum of step 0.
func (c *Core) detectSplit(r *round) {
	p, step := r.period, &r.period.steps[0]
	if r.epoch.rules.ConsensusMessageFormat < extendedFormat {
		return // Validators of the previous release would neither vote in that step early nor count its quorum.
	}
	if p.Period > 0 || !step.isSplit || p.repairTime != Never || len(p.quorums) > 0 || r.isApplying || !c.hasDividedSeats(r) {
		return
	}
	c.verifyVotes(r, step, func(*CommitteeVote) bool { return true })
	if len(p.quorums) == 0 && c.hasDividedSeats(r) {
		// The remaining votes often complete a quorum, so they get a quarter of the step.
		p.repairTime = max(c.now+(p.getStepTimeout(1)-p.getStepTimeout(0))/4, p.getStepTimeout(0))
	}
}

// hasDividedSeats includes the estimated seats of deferred votes.
func (c *Core) hasDividedSeats(r *round) bool {
	var totalSeats, leaderSeats uint64
	for _, seatCount := range c.estimateSeats(r, 0) {
		totalSeats, leaderSeats = totalSeats+seatCount, max(leaderSeats, seatCount)
	}
	threshold := uint64(c.getCommitteeThreshold(r, 0, 0))
	return totalSeats >= threshold && totalSeats-leaderSeats >= threshold/splitMinorityDivisor
}
