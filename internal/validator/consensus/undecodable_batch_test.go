package consensus_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

func TestBlockWithAnUndecodableBatchIsPreparedOnlyOnceItIsLocked(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.defersValidations = true
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	f.handle(consensus.BlockValidated{Hash: proposal.Priority.Block, ListsUndecodableBatch: true})
	expectSent[*consensus.PrepareVote](f, false, "for a new block")

	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, proposal.Priority.Block)))
	again := f.buildProposal(initialWall)
	again.Priority.Block, again.Body = proposal.Priority.Block, proposal.Body
	again.Priority.Signature = f.keys[again.Priority.Proposer].Sign(again.Priority.Digest(f.config.Network))
	f.selectProposal(again, 0)
	expectSent[*consensus.PrepareVote](f, true, "for the same block once it is locked")
}
