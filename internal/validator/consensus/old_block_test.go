package consensus_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

func TestOldEmptyBlockIsPreparedOnlyInThePeriodsThatNeedOne(t *testing.T) {
	f := newHaltedFixture(t)
	f.selectProposal(f.buildProposal(initialWall-70_000), 0)
	expectSent[*consensus.PrepareVote](f, false, "for an old empty block in period 0")

	f = newHaltedFixture(t)
	f.receive(1, f.buildTimeoutQuorum(7, nil))
	f.expectPrepareVote(f.buildProposal(initialWall-70_000), "for an old empty block in period 8")
}

func TestOldBlockWithEntriesIsPreparedIfItIsLocked(t *testing.T) {
	f := newHaltedFixture(t)
	proposal := f.buildProposal(initialWall - 70_000)
	f.addBatch(proposal)
	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, proposal.Priority.Block)))
	f.expectPrepareVote(proposal, "for the locked block")
}
