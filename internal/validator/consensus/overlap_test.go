package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newPipelinedFixture(t *testing.T) *fixture {
	f := newFixture(t, 9)
	f.config.Parameters.RoundIntervalMillis = 250
	return f
}

func newVotingPipelinedFixture(t *testing.T) *fixture {
	f := newPipelinedFixture(t)
	f.restart()
	for range 4 {
		f.applyBlock()
	}
	f.takeActions()
	return f
}

// viewChildOf returns a fixture that only builds the peers' messages of period 0 on the block of parent.
func (f *fixture) viewChildOf(parent *consensus.Proposal) *fixture {
	view := newFixture(f.t, len(f.keys))
	view.keys, view.config.Head = f.keys, &protocol.CertifiedBlock{Block: parent.Body.Block}
	view.start()
	return view
}

// selectChild delivers a proposal on parent with its committee's votes. Different offsets give different blocks.
func (f *fixture) selectChild(parent *consensus.Proposal, offset protocol.Time) *consensus.Proposal {
	view := f.viewChildOf(parent)
	child := view.buildProposal(parent.Body.Block.Header.Timestamp + offset)
	view.addBatch(child)
	f.receive(int(child.Priority.Proposer), child)
	f.receiveCommitteeVotes(view.buildCommitteeVotes(child, 0))
	return child
}

// newLockedFixture has a lock of period 0 on parent.
func newLockedFixture(t *testing.T) (f *fixture, parent *consensus.Proposal) {
	f = newVotingPipelinedFixture(t)
	parent = f.buildProposal(initialWall)
	f.selectProposal(parent, 0)
	f.receive(1, f.buildLock(0, parent.Priority.Block))
	f.takeActions()
	return f, parent
}

// lockInNextPeriod enters the next period with a lock on the block of proposal, or on a new one if that is nil.
func (f *fixture) lockInNextPeriod(proposal *consensus.Proposal) *consensus.Proposal {
	f.receive(1, f.buildTimeoutQuorum(f.getRoundPeriod().Period, nil))
	if proposal == nil {
		proposal = f.buildProposal(initialWall + 1)
	}
	f.receive(1, f.buildLock(f.getRoundPeriod().Period, proposal.Priority.Block))
	f.receive(1, &proposal.Body)
	return proposal
}

func (f *fixture) applyProposal(proposal *consensus.Proposal) {
	f.config.Head = &protocol.CertifiedBlock{Block: proposal.Body.Block}
	f.handle(consensus.BlockApplied{Block: f.config.Head})
}

func (f *fixture) expectPrepared(proposal *consensus.Proposal, isExpected bool, occasion string) {
	f.t.Helper()
	isPrepared := slices.ContainsFunc(listSent[*consensus.PrepareVote](f), func(vote *consensus.PrepareVote) bool {
		return vote.Block == proposal.Priority.Block && vote.Parent == proposal.Priority.Parent
	})
	if isPrepared != isExpected {
		f.t.Errorf("the block is prepared %s: %t, expected %t", occasion, isPrepared, isExpected)
	}
}

func TestRoundThatIsRepeatedOnAnotherParentUsesOnlyFreshSeats(t *testing.T) {
	f, parent := newLockedFixture(t)
	f.hasNoSeats = false
	f.receive(1, f.viewChildOf(parent).buildProposal(initialWall+1))
	f.wait(time.Second)
	expectSent[*consensus.CommitteeVote](f, true, "on the first parent")
	f.takeActions()
	other := f.lockInNextPeriod(nil)
	f.receive(1, f.viewChildOf(other).buildProposal(initialWall+2))
	f.wait(time.Second)
	if isOnOther := func(vote *consensus.CommitteeVote) bool { return vote.Priority.Parent == other.Priority.Block }; slices.ContainsFunc(listSent[*consensus.CommitteeVote](f), isOnOther) {
		t.Error("a committee seat is used again on the second parent")
	}
	f.takeActions()
	f.applyProposal(other)
	if f.hasBuildAction() {
		t.Error("a proposer seat is used again on the second parent")
	}
	expectSent[*consensus.TimeoutVote](f, true, "once the second parent is applied")
}

func TestTwoRoundsRunOnCommitteeQuorumsWithEveryAncestor(t *testing.T) {
	f := newVotingPipelinedFixture(t)
	chain := []*consensus.Proposal{f.buildProposal(initialWall)}
	f.addBatch(chain[0])
	f.selectProposal(chain[0], 0)
	for range 3 {
		chain = append(chain, f.selectChild(chain[len(chain)-1], 1))
	}
	var ancestorCounts []int
	for _, action := range f.actions {
		if request, isValidation := action.(consensus.ValidateBlock); isValidation {
			ancestorCounts = append(ancestorCounts, len(request.Ancestors))
		}
	}
	if expected := []int{1, 1, 2}; !slices.Equal(ancestorCounts, expected) {
		t.Errorf("the validations have %v ancestors, expected %v", ancestorCounts, expected)
	}
	f.expectPrepared(chain[1], false, "on a parent without a lock")
	f.receive(1, f.buildLock(0, chain[0].Priority.Block))
	f.expectPrepared(chain[1], true, "on the locked parent")
	f.receive(1, f.viewChildOf(chain[0]).buildLock(0, chain[1].Priority.Block))
	f.expectPrepared(chain[2], false, "two rounds ahead")
}

func TestEarlyQuorumPermitsACommitOnlyOnceItsParentIsApplied(t *testing.T) {
	f, parent := newLockedFixture(t)
	child := f.selectChild(parent, 1)
	f.receive(1, f.viewChildOf(parent).buildLock(0, child.Priority.Block))
	expectSent[*consensus.CommitVote](f, false, "before the parent is applied")
	f.applyProposal(parent)
	expectSent[*consensus.CommitVote](f, true, "after the parent is applied")
}

func TestEarlyVotesAreAggregatedBeforeTheirParentIsApplied(t *testing.T) {
	f, parent := newLockedFixture(t)
	child, view := f.selectChild(parent, 1), f.viewChildOf(parent)
	for id := 1; id < len(f.keys); id++ {
		f.receive(id, view.buildPrepareVote(id, child.Priority.Block))
	}
	if quorums := listSent[*consensus.PrepareQuorum](f); len(quorums) != 1 || quorums[0].Parent != parent.Priority.Block {
		t.Errorf("the sent quorums are %+v, expected one that names its parent", quorums)
	}
}

func TestQuorumUnderAnotherParentIsNoLockAndNoFault(t *testing.T) {
	f, abandoned := newLockedFixture(t)
	orphan, view := f.selectChild(abandoned, 1), f.viewChildOf(abandoned)
	quorum := view.buildLock(0, orphan.Priority.Block)
	f.receive(1, quorum)
	parent := f.lockInNextPeriod(nil)
	f.applyProposal(parent)
	f.takeActions()
	f.receive(1, quorum)
	f.receive(1, &consensus.Body{Block: orphan.Body.Block, Lock: quorum})
	f.receive(1, view.buildPrepareVote(1, orphan.Priority.Block))
	f.receive(1, f.buildPrepareVote(1, protocol.Hash{1}))
	if counters := f.core.GetStatus().Counters; counters.InvalidMessages+counters.Equivocations > 0 {
		t.Errorf("the counters are %+v, expected no invalid message and no equivocation", counters)
	}
	relabelled := *quorum
	relabelled.Parent = parent.Priority.Block
	f.receive(1, &relabelled)
	expectSent[*consensus.CommitVote](f, false, "on a quorum under another parent")
	f.expectPrepared(f.selectChild(parent, 1), true, "after an early vote under another parent")
}

func TestEarlyPrepareIsCastOnceForEachHeight(t *testing.T) {
	f, first := newLockedFixture(t)
	f.expectPrepared(f.selectChild(first, 1), true, "on the first lock")
	second := f.lockInNextPeriod(nil)
	child := f.selectChild(second, 1)
	f.expectPrepared(child, false, "on the second lock")
	f.applyProposal(second)
	f.expectPrepared(child, true, "on the applied parent")
}

func TestEarlyPrepareIsTheVoteOfPeriodZeroAfterItsRoundWasDiscarded(t *testing.T) {
	f, parent := newLockedFixture(t)
	child := f.selectChild(parent, 1)
	f.lockInNextPeriod(nil)
	f.lockInNextPeriod(parent)
	f.applyProposal(parent)
	f.expectPrepared(f.selectChild(parent, 2), false, "after an early vote for its sibling")
	if !f.isBodyServed(child.Priority.Block) {
		t.Error("the block of the early vote is not served")
	}
}

func TestBlockOfAnEarlyPrepareIsDurableAcrossRestarts(t *testing.T) {
	for _, isParentAppliedFirst := range []bool{false, true} {
		f, parent := newLockedFixture(t)
		child := f.selectChild(parent, 1)
		_, manifests, err := consensus.AuthorizeRecovery(f.config.Record)
		require.NoError(t, err)
		if !slices.Equal(manifests[len(manifests)-1], child.Body.Block.Manifest) {
			t.Errorf("the record retains %v, expected the child's batches", manifests)
		}
		if isParentAppliedFirst {
			f.applyProposal(parent)
		}
		f.restart()
		f.restart()
		f.applyProposal(parent)
		if !f.isBodyServed(child.Priority.Block) {
			t.Errorf("the block of the early vote is not served, with isParentAppliedFirst=%t", isParentAppliedFirst)
		}
	}
}

func TestEarlyPrepareWaitsForItsRecordAndItsBatches(t *testing.T) {
	for _, isComplete := range []bool{true, false} {
		f, parent := newLockedFixture(t)
		f.defersSaves = true
		child := f.selectChild(parent, 1)
		f.expectPrepared(child, false, "before the record is durable")
		var saved consensus.RecordSaved
		if !isComplete {
			saved.IncompleteManifests = []protocol.Hash{child.Body.Block.Header.GetProposedManifestHash()}
		}
		f.handle(saved)
		f.expectPrepared(child, isComplete, "after the record")
	}
}

func TestLongRoundsOverlapOnlyOnALockAndPrepareNothingEarly(t *testing.T) {
	f := newVotingFixture(t, 9)
	parent := f.buildProposal(initialWall)
	f.selectProposal(parent, 0)
	child := f.selectChild(parent, 1)
	f.receive(1, f.buildLock(0, parent.Priority.Block))
	f.expectPrepared(child, false, "before its parent is applied")
	f.applyProposal(parent)
	f.expectPrepared(child, true, "after its parent is applied")
}

// The interval becomes long two rounds after the fence, where the validator may still have voted on an early lock.
func TestFenceOfPipelinedRoundsCoversThreeMoreRounds(t *testing.T) {
	for _, laterIntervalMillis := range []uint32{250, 2000} {
		f := newPipelinedFixture(t)
		f.restart()
		for roundsAfterFence := 1; roundsAfterFence <= 4; roundsAfterFence++ {
			f.applyBlock()
			f.config.Head.Header.RoundIntervalMillis = laterIntervalMillis
			if isVoting := f.core.GetStatus().IsVoting; isVoting != (roundsAfterFence == 4) {
				t.Errorf("IsVoting is %t, %d rounds after the fence", isVoting, roundsAfterFence)
			}
		}
	}
}

// An early quorum may have let the validator commit in the round after the fence, and a timeout would hide that lock.
func TestEmptyDiskSignsNoTimeoutInThePipelinedRoundAfterTheFence(t *testing.T) {
	f := newPipelinedFixture(t)
	f.config.BeganEmpty = true
	f.restart()
	f.applyBlock()
	f.wait(time.Minute)
	expectSent[*consensus.TimeoutVote](f, false, "in the round after the fence")
	f.applyBlock()
	expectSent[*consensus.TimeoutVote](f, true, "after that round")
}

func TestFencedValidatorSignsNothingInOverlappingRounds(t *testing.T) {
	f := newPipelinedFixture(t)
	f.restart()
	f.applyBlock()
	f.hasNoSeats = false
	parent := f.buildProposal(initialWall)
	f.selectProposal(parent, 0)
	f.receive(1, f.buildLock(0, parent.Priority.Block))
	f.selectChild(f.selectChild(parent, 1), 1)
	f.wait(time.Second)
	expectSent[*consensus.PrepareVote](f, false, "two rounds after the fence")
	expectSent[*consensus.CommitteeVote](f, false, "up to three rounds after the fence")
}

func TestPreparesConflictOnlyUnderOneParent(t *testing.T) {
	f, parent := newLockedFixture(t)
	view := f.viewChildOf(parent)
	first := view.buildPrepareVote(1, protocol.Hash{1})
	for second, isEvidence := range map[*consensus.PrepareVote]bool{
		view.buildPrepareVote(1, protocol.Hash{2}):                                          true,
		f.viewChildOf(f.buildProposal(initialWall+1)).buildPrepareVote(1, protocol.Hash{2}): false,
	} {
		stored, err := consensus.DecodeMessage(consensus.EncodeMessage(&consensus.Evidence{First: first, Second: second}))
		require.NoError(t, err)
		if consensus.VerifyEvidence(f.config.Network, f.keys[0], stored.(*consensus.Evidence)) != isEvidence {
			t.Errorf("the votes under parents %s and %s are evidence: %t", first.Parent, second.Parent, !isEvidence)
		}
	}
}
