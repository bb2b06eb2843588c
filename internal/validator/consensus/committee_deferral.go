package consensus

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Verifying committee votes is the largest cost of a round, and a vote for another block than the best
// candidate's is rarely part of a quorum. So it stays unverified until that block has enough support.
// See journal/decisions/one-host-efficiency.md.

// deferCommitteeVote reports whether m is stored, or is a repeat of a stored vote. Votes of aggregators
// and votes with an unknown priority are never deferred, because they carry more than their seats.
func (c *Core) deferCommitteeVote(r *round, m *CommitteeVote) bool {
	p := r.period
	step := &p.steps[m.Step]
	if index := slices.IndexFunc(step.deferred, func(vote *CommitteeVote) bool { return vote.Validator == m.Validator }); index >= 0 {
		first := step.deferred[index]
		if *first == *m {
			return true
		}
		// One of the two is invalid, or they are evidence.
		step.deferred = slices.Delete(step.deferred, index, index+1)
		c.acceptCommitteeVote(r, first)
		return false
	}
	rank := slices.IndexFunc(p.candidates, func(known *candidate) bool { return known.block.hash == m.Priority.Block })
	if m.IsAggregator || rank <= 0 || step.votes[m.Validator] != nil || r.epoch.getStake(m.Validator) == 0 ||
		len(step.deferred) >= int(c.getCommitteeSeats(r, m.Step)) || c.findQuorum(r) != nil {
		return false
	}
	step.deferred = append(step.deferred, m)
	c.recordSplit(p, m)
	return true
}

// verifyDeferredVotes verifies the votes for each block that may reach a quorum with them. The estimate
// can be too low, so the start of the next step releases all.
func (c *Core) verifyDeferredVotes(r *round) {
	p := r.period
	for number := range uint8(len(p.steps)) {
		step := &p.steps[number]
		if len(step.deferred) == 0 || r.isApplying || c.findQuorum(r) != nil {
			continue
		}
		hasEnded, seatCounts := c.pollTimer(p.getStepStart(number+1)), c.estimateSeats(r, number)
		votes := step.deferred
		step.deferred = nil
		for _, vote := range votes {
			if !hasEnded && 2*seatCounts[vote.Priority.Block] < uint64(c.getCommitteeThreshold(r, p.Period, number)) {
				step.deferred = append(step.deferred, vote)
			} else if !r.epoch.equivocators.Contains(vote.Validator) {
				c.acceptCommitteeVote(r, vote)
			}
		}
	}
}

// estimateSeats returns each block's verified seats plus the expected seats, rounded up, of its deferred votes.
func (c *Core) estimateSeats(r *round, stepNumber uint8) map[protocol.Hash]uint64 {
	step, seatCounts := &r.period.steps[stepNumber], make(map[protocol.Hash]uint64)
	for _, t := range step.tallies {
		seatCounts[t.block] = uint64(t.seats)
	}
	seatStake := max(r.epoch.GetTotalStake()/uint64(c.getCommitteeSeats(r, stepNumber)), 1)
	for _, vote := range step.deferred {
		seatCounts[vote.Priority.Block] += 1 + r.epoch.getStake(vote.Validator)/seatStake
	}
	return seatCounts
}
