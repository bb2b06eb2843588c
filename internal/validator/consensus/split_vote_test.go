package consensus_test

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Four of nine validators have seen a committee quorum for another block first, so no prepare quorum is possible.
func TestShortRoundWithDividedPrepareVotesEndsWithinASecond(t *testing.T) {
	f := newVotingPipelinedFixture(t)
	f.selectProposal(f.buildProposal(initialWall), 0)
	for id := 5; id < 9; id++ {
		f.receive(id, f.buildPrepareVote(id, protocol.Hash{1}))
	}
	var violation error
	if f.wait(time.Second); len(listSent[*consensus.TimeoutVote](f)) == 0 {
		violation = errors.New("no timeout vote was sent within 1 s")
	}
	f.wait(2 * time.Second)
	expectSent[*consensus.TimeoutVote](f, true, "within 3 s")
	require.ExpectFailure(t, "consensus-split-vote-delays-round", violation)
}
