package consensus

import (
	"fmt"
)

// checkLock checks what the safety argument assumes of a validator's lock, both in memory and in a record.
func checkLock(roundPeriod RoundPeriod, justification *TimeoutQuorum, lock *PrepareQuorum, commit *ownVote) error {
	if lock != nil {
		if lock.Round != roundPeriod.Round || lock.Period > roundPeriod.Period {
			return fmt.Errorf("lock is of %+v, expected at most %+v in the same round", lock.RoundPeriod, roundPeriod)
		}
	}
	if justification != nil && justification.GetReportedRank() > lock.GetRank() {
		return fmt.Errorf("lock rank is %d, expected at least the justification's %d", lock.GetRank(), justification.GetReportedRank())
	}
	if !commit.isCast {
		return nil
	}
	if lock == nil || lock.Period != roundPeriod.Period {
		return fmt.Errorf("lock rank is %d after a commit vote in period %d, expected %d", lock.GetRank(), roundPeriod.Period, roundPeriod.Period+1)
	}
	if lock.Block != commit.block {
		return fmt.Errorf("commit vote is for block %s, expected the locked block %s", commit.block, lock.Block)
	}
	return nil
}

// checkInvariants tests only internal state: no message can make it fail, whatever stake signed it.
func (c *Core) checkInvariants() error {
	r, p := c.current, c.current.period
	for depth, later := range c.overlap.rounds {
		if expected := (RoundPeriod{Round: r.number + 1 + uint64(depth)}); later.period.RoundPeriod != expected {
			return fmt.Errorf("overlapping round is in %+v, expected %+v", later.period.RoundPeriod, expected)
		}
	}
	switch {
	case r.number != c.head.Header.Height+1:
		return fmt.Errorf("round is %d, expected the child of height %d", r.number, c.head.Header.Height)
	case len(r.retained) >= maxRetainedBlocks:
		return fmt.Errorf("%d prepared blocks are retained, expected under %d", len(r.retained), maxRetainedBlocks)
	case r.lock != nil && r.findBlock(r.lock.Block) == nil:
		return fmt.Errorf("locked block %s has no state", r.lock.Block)
	case r.decision != nil && r.decision.Round != r.number:
		return fmt.Errorf("decision is of round %d, expected %d", r.decision.Round, r.number)
	case p.commit.isCast && p.timeout.isCast && p.timeout.lockRank <= p.Period:
		return fmt.Errorf("timeout reports lock rank %d after a commit vote, expected %d", p.timeout.lockRank, p.Period+1)
	}
	return checkLock(p.RoundPeriod, p.justification, r.lock, &p.commit)
}

// assertInvariants stops the process before it sends the actions of an inconsistent state, which could fork
// the ledger.
func (c *Core) assertInvariants() {
	if err := c.checkInvariants(); err != nil {
		panic(fmt.Sprintf("consensus: invariant is broken in %+v: %v", c.current.period.RoundPeriod, err))
	}
}
