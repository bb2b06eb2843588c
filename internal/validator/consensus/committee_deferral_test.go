package consensus_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// newSplitFixture returns a fixture that holds two proposals, and the step 0 votes for each.
func newSplitFixture(t *testing.T) (f *fixture, forBetter, forWorse []*consensus.CommitteeVote) {
	f = newVotingFixture(t, 300)
	first := f.buildProposal(initialWall)
	proposals := []*consensus.Proposal{first, f.buildProposalFrom(int(first.Priority.Proposer)+1, initialWall)}
	computePriority := func(proposal *consensus.Proposal) protocol.Hash {
		_, seats := f.drawSeats(int(proposal.Priority.Proposer), sortition.RoleProposer, 0)
		return sortition.Priority(f.config.Network, seats.Result, seats.Count)
	}
	slices.SortFunc(proposals, func(a, b *consensus.Proposal) int {
		return bytes.Compare(new(computePriority(a))[:], new(computePriority(b))[:])
	})
	for _, proposal := range proposals {
		f.receive(int(proposal.Priority.Proposer), proposal)
	}
	f.proofCount = 0
	return f, f.buildCommitteeVotes(proposals[0], 0), f.buildCommitteeVotes(proposals[1], 0)
}

func (f *fixture) receiveCommitteeVotes(votes []*consensus.CommitteeVote) {
	for _, vote := range votes {
		f.receive(int(vote.Validator), vote)
	}
}

func TestMinorityCommitteeVotesAreNotVerified(t *testing.T) {
	f, forBetter, forWorse := newSplitFixture(t)
	f.receiveCommitteeVotes(forWorse[:10])
	f.receiveCommitteeVotes(forWorse[:10])
	if f.proofCount != 0 {
		t.Errorf("10 votes for a runner-up cost %d proofs, expected 0", f.proofCount)
	}
	f.receiveCommitteeVotes(forBetter[10:])
	expectSent[*consensus.PrepareVote](f, true, "on a quorum for the best proposal")
	if count := f.core.GetStatus().Counters.CommitteeSplits; count != 1 {
		t.Errorf("CommitteeSplits is %d, expected 1", count)
	}
}

func TestDeferredCommitteeVotesFormAQuorumWithoutDelay(t *testing.T) {
	f, _, forWorse := newSplitFixture(t)
	var seatCount uint32
	for _, vote := range forWorse {
		forged := *vote
		forged.Signature[0]++
		f.receiveCommitteeVotes([]*consensus.CommitteeVote{&forged, vote})
		_, seats := f.drawSeats(int(vote.Validator), f.getCommitteeRole(0), 0)
		seatCount += seats.Count
		expectSent[*consensus.PrepareVote](f, seatCount >= f.getCommitteeRole(0).GetThreshold(&f.config.Parameters), "on votes for a runner-up")
	}
	f, _, forWorse = newSplitFixture(t)
	f.receiveCommitteeVotes(forWorse)
	expectSent[*consensus.PrepareVote](f, true, "on a quorum for a runner-up")
}

func TestDeferredCommitteeVotesAreVerifiedWhenTheirStepEnds(t *testing.T) {
	f, _, forWorse := newSplitFixture(t)
	f.receiveCommitteeVotes(forWorse[:10])
	if f.wait(4 * time.Second); f.proofCount != 10 {
		t.Errorf("%d proofs were verified after the step, expected 10", f.proofCount)
	}
}

func TestDeferredCommitteeVoteIsEvidence(t *testing.T) {
	f, forBetter, forWorse := newSplitFixture(t)
	f.receiveCommitteeVotes([]*consensus.CommitteeVote{forWorse[0], forBetter[0]})
	expectSent[*consensus.Evidence](f, true, "on two votes of one member")
}
