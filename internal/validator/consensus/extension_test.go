package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

func TestOutageEndsTheExtensionOfItsPeriod(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		f := newVotingFixture(t, 9)
		f.wait(20 * time.Second) // No period is extended for 15 s after a start.
		f.applyBlock()
		for range 3 {
			proposal := f.buildProposal(f.readClocks().Wall)
			f.selectProposal(proposal, 0)
			f.wait(10 * time.Second)
			f.receive(1, f.buildLock(0, proposal.Priority.Block))
			f.applyBlock()
		}
		f.takeActions()
		f.wait(8 * time.Second)
		if hasOutage {
			f.handle(consensus.QuorumSilent{})
		}
		expectSent[*consensus.TimeoutVote](f, hasOutage, "8 s into a period that follows slow ones")
		for _, isInterrupted := range []bool{hasOutage, false} {
			f.applyBlock()
			f.takeActions()
			f.wait(8 * time.Second)
			expectSent[*consensus.TimeoutVote](f, isInterrupted, "8 s into a later round")
		}
	}
}
