package consensus_test

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOutageEndsTheExtensionOfItsPeriod(t *testing.T) {
	for _, hasOutage := range []bool{false, true} {
		f := newVotingFixture(t, 9)
		f.wait(20 * time.Second) // No period is extended for 15 s after a start.
		f.applySlowBlocks()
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

func TestCommitVoteResetsTheBackoffOfReturns(t *testing.T) {
	const returnInterval = 9 * 15 * time.Second // for 1/9 of stake
	for name, test := range map[string]struct {
		signer       protocol.ValidatorID
		commitPeriod uint32
		interval     time.Duration
		isSuspended  bool
	}{
		"signed":                   {1, 0, returnInterval, true},
		"not signed":               {2, 0, returnInterval, false},
		"signed in a late period":  {1, 8, returnInterval, false},
		"above the share of stake": {1, 0, returnInterval / 4, false},
	} {
		f := newVotingFixture(t, 9)
		f.receive(1, &consensus.StatusRequest{}) // An ordinary restart.
		for _, isSuspended := range []bool{true, test.isSuspended} {
			f.wait(test.interval)
			f.applySlowBlocks()
			f.receive(1, &consensus.StatusRequest{})
			f.wait(8 * time.Second)
			expectSent[*consensus.TimeoutVote](f, isSuspended, "8 s after a return, in case "+name)
			f.config.Head.Certificate.CommitPeriod = test.commitPeriod
			f.config.Head.Certificate.Commit.Signers.Add(test.signer)
			f.applyBlock()
			f.config.Head.Certificate = protocol.Certificate{}
		}
	}
}

// applySlowBlocks leaves the core at the start of a round with a measured extension.
func (f *fixture) applySlowBlocks() {
	f.applyBlock()
	for range 3 {
		proposal := f.buildProposal(f.readClocks().Wall)
		f.selectProposal(proposal, 0)
		f.wait(10 * time.Second)
		f.receive(1, f.buildLock(0, proposal.Priority.Block))
		f.applyBlock()
	}
	f.takeActions()
}

func TestIgnoredReturnsDoubleTheInterval(t *testing.T) {
	for _, isCrashLoop := range []bool{false, true} {
		f := newVotingFixture(t, 9)
		f.wait(20 * time.Second)
		f.applySlowBlocks()
		f.receive(1, &consensus.StatusRequest{})
		for range 8 {
			if f.wait(15 * time.Second); isCrashLoop {
				f.receive(1, &consensus.StatusRequest{})
			}
		}
		f.applySlowBlocks()
		f.receive(1, &consensus.StatusRequest{})
		f.wait(8 * time.Second)
		expectSent[*consensus.TimeoutVote](f, !isCrashLoop, "8 s after a return that follows the undoubled interval")
	}
}

// Validator 1 starts failedStartCount times, is down for 3 minutes, and then keeps running. Its fence allows only a timeout vote.
func TestReturnAfterACrashLoopEndsTheExtension(t *testing.T) {
	hasTimedOut := func(failedStartCount int) bool {
		f := newVotingFixture(t, 9)
		f.wait(20 * time.Second)
		f.applySlowBlocks()
		for range failedStartCount {
			f.receive(1, &consensus.StatusRequest{})
			f.wait(15 * time.Second)
		}
		f.wait(3 * time.Minute)
		f.applySlowBlocks()
		f.receive(1, &consensus.StatusRequest{})
		for range 12 {
			// Every validator answers, so none counts as absent.
			f.replyFrom(1, 9, consensus.StatusReply{RoundPeriod: f.getRoundPeriod()})
			f.receive(1, f.buildTimeoutVote(1, nil))
			f.wait(time.Second)
		}
		return len(listSent[*consensus.TimeoutVote](f)) > 0
	}
	if !hasTimedOut(1) {
		t.Fatal("the period is still extended 12 s after a return that follows one failed start")
	}
	var violation error
	if !hasTimedOut(3) {
		violation = errors.New("the period is still extended 12 s after a return that follows three failed starts")
	}
	require.ExpectFailure(t, "consensus-failed-starts-delay-resumption", violation)
}
