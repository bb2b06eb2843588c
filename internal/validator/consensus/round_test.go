package consensus_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

func TestVotesWaitForDurableRecord(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.defersSaves = true
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	expectSent[*consensus.PrepareVote](f, false, "before the record is durable")
	f.receive(1, f.buildLock(0, proposal.Priority.Block))
	f.handle(consensus.RecordSaved{})
	expectSent[*consensus.PrepareVote](f, true, "after its record")
	expectSent[*consensus.CommitVote](f, false, "after a record without the lock")
	f.handle(consensus.RecordSaved{})
	expectSent[*consensus.CommitVote](f, true, "after its record")
	f.wait(time.Minute)
	expectSent[*consensus.TimeoutVote](f, false, "before the record is durable")
	f.handle(consensus.RecordSaved{})
	expectSent[*consensus.TimeoutVote](f, true, "after its record")
}

func TestLostBatchCancelsOnlyThePrepareVoteOfItsBlock(t *testing.T) {
	for _, isOwnBlock := range []bool{true, false} {
		f := newVotingFixture(t, 9)
		f.defersSaves = true
		proposal := f.buildProposal(initialWall)
		f.selectProposal(proposal, 0)
		f.takeActions()
		incomplete := protocol.Hash{1}
		if isOwnBlock {
			incomplete = proposal.Body.Block.Header.ManifestHash
		}
		f.handle(consensus.RecordSaved{IncompleteManifests: []protocol.Hash{incomplete}})
		isRevalidated := slices.ContainsFunc(f.actions, func(action consensus.Action) bool {
			_, isValidation := action.(consensus.ValidateBlock)
			return isValidation
		})
		if isRevalidated != isOwnBlock {
			t.Errorf("a second validation is %t, expected %t", isRevalidated, isOwnBlock)
		}
		expectSent[*consensus.PrepareVote](f, !isOwnBlock, "after a record with an incomplete manifest")
		f.wait(time.Minute)
		f.handle(consensus.RecordSaved{IncompleteManifests: []protocol.Hash{incomplete}})
		expectSent[*consensus.TimeoutVote](f, true, "after a record with an incomplete manifest")
	}
}

func TestNoCommitAfterTimeout(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.wait(time.Minute)
	expectSent[*consensus.TimeoutVote](f, true, "after the period timer")
	f.receive(1, f.buildLock(0, protocol.Hash{1}))
	expectSent[*consensus.CommitVote](f, false, "after a timeout")
}

func TestOnlyJustifiedProposalIsPrepared(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, protocol.Hash{1})))
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	expectSent[*consensus.PrepareVote](f, false, "for a new block despite a reported lock")
	proposal.Body.Timeout = f.buildTimeoutQuorum(0, nil)
	f.receive(1, &proposal.Body)
	expectSent[*consensus.PrepareVote](f, true, "once another timeout quorum reports no lock")
}

func TestOlderLockDoesNotJustifyProposal(t *testing.T) {
	f := newVotingFixture(t, 9)
	old := f.buildProposal(initialWall)
	old.Body.Lock = f.buildLock(0, old.Priority.Block)
	f.receive(1, f.buildTimeoutQuorum(1, f.buildLock(1, protocol.Hash{1})))
	proposal := f.buildProposal(initialWall)
	proposal.Priority.Block, proposal.Body = old.Priority.Block, old.Body
	proposal.Priority.Signature = f.keys[proposal.Priority.Proposer].Sign(proposal.Priority.Digest(f.config.Network))
	f.selectProposal(proposal, 0)
	expectSent[*consensus.PrepareVote](f, false, "for a lock below the reported one")
}

func TestLaterStepCountsOnlyAfterItsTimer(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.selectProposal(f.buildProposal(initialWall), 1)
	expectSent[*consensus.PrepareVote](f, false, "before step 1")
	f.wait(2 * time.Second)
	expectSent[*consensus.PrepareVote](f, true, "in step 1")
}

func TestVotesOfDifferentStepsDoNotAddUp(t *testing.T) {
	f := newVotingFixture(t, 9)
	proposal := f.buildProposal(initialWall)
	f.receive(1, proposal)
	for step := range uint8(protocol.MaxCommitteeStep + 2) {
		for _, vote := range f.buildCommitteeVotes(proposal, step)[:3] {
			f.receive(int(vote.Validator), vote)
		}
	}
	f.wait(time.Minute)
	expectSent[*consensus.PrepareVote](f, false, "without a quorum in any one step")
}

func TestFutureTimestampIsNotPrepared(t *testing.T) {
	for _, excess := range []protocol.Time{0, 1} {
		f := newVotingFixture(t, 9)
		f.selectProposal(f.buildProposal(initialWall+consensus.MaxClockSkew+excess), 0)
		expectSent[*consensus.PrepareVote](f, excess == 0, "at the limit of the clock skew")
	}
}

func TestExactlyTwoThirdsOfStakeIsNoQuorum(t *testing.T) {
	f := newVotingFixture(t, 9)
	lock := f.buildLock(0, protocol.Hash{1})
	for _, signerCount := range []int{6, 7} {
		short := *lock
		short.Quorum = f.signQuorum(f.config.Network.DigestPrepareOnParent(lock.Round, 0, lock.Parent, lock.Block), 1, 1+signerCount)
		f.receive(1, &short)
		expectSent[*consensus.CommitVote](f, signerCount == 7, "on a prepare quorum of 6 or 7 of 9")
	}
}

func TestEquivocatingProposerIsReportedAndIgnored(t *testing.T) {
	f := newVotingFixture(t, 9)
	first, second := f.buildProposal(initialWall), f.buildProposal(initialWall+1)
	f.receive(1, &second.Priority)
	f.selectProposal(first, 0)
	expectSent[*consensus.PrepareVote](f, false, "for an equivocator's block")
	relayed := listSent[*consensus.Evidence](f)
	if len(relayed) != 1 || relayed[0].GetSlot().Signer != first.Priority.Proposer || !consensus.VerifyEvidence(f.config.Network, f.keys[0], relayed[0]) {
		t.Fatalf("relayed evidence is %v, expected one proof against validator %d", relayed, first.Priority.Proposer)
	}

	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, first.Priority.Block)))
	again := f.buildProposal(initialWall)
	again.Priority.Block, again.Body = first.Priority.Block, first.Body
	again.Priority.Signature = f.keys[again.Priority.Proposer].Sign(again.Priority.Digest(f.config.Network))
	f.selectProposal(again, 0)
	expectSent[*consensus.PrepareVote](f, true, "for the same block once it is locked")
}

func TestMessagesOnDifferentParentsAreNoEvidence(t *testing.T) {
	f := newVotingFixture(t, 9)
	first, second := f.buildProposal(initialWall).Priority, f.buildProposal(initialWall+1).Priority
	forged := second
	forged.Signature[0]++
	second.Parent[0]++
	second.Signature = f.keys[second.Proposer].Sign(second.Digest(f.config.Network))
	for _, other := range []*consensus.Priority{&first, &second, &forged} {
		if consensus.VerifyEvidence(f.config.Network, f.keys[0], &consensus.Evidence{First: &first, Second: other}) {
			t.Errorf("%+v and %+v are accepted as a conflict", first, other)
		}
	}
}

// Two cores get the same events. One has seats, and must be indistinguishable until it uses the first.
func TestNothingRevealsSeatBeforeItsBroadcast(t *testing.T) {
	observe := func(hasSeats bool) (observations []any, isRevealed bool) {
		f := newVotingFixture(t, 4)
		f.hasNoSeats = !hasSeats
		f.applyBlock()
		proposal := f.buildProposal(initialWall)
		f.receive(1, &proposal.Priority)
		// The body is withheld, so the committee cannot vote yet, and the core has to ask for it.
		for range 100 {
			f.wait(10 * time.Millisecond)
			f.receive(2, &consensus.Request{RoundPeriod: f.getRoundPeriod(), NeedsCommittee: true})
			visible := slices.DeleteFunc(f.takeActions(), func(action consensus.Action) bool {
				_, isBuild := action.(consensus.BuildBlock)
				return isBuild
			})
			observations = append(observations, append([]consensus.Action{}, visible...), f.core.GetStatus())
		}
		f.receive(1, proposal)
		return observations, len(listSent[*consensus.CommitteeVote](f)) > 0
	}
	withSeats, isRevealed := observe(true)
	withoutSeats, _ := observe(false)
	if !isRevealed {
		t.Fatal("validator 0 has no committee seat, so the comparison shows nothing")
	}
	if !reflect.DeepEqual(withSeats, withoutSeats) {
		t.Error("packets or status differ before the first use of a seat")
	}
}

// The quorum may be the only copy: its other holders can have lost their disks before applying the block.
func TestCommitQuorumFromFarAheadDecidesItsRound(t *testing.T) {
	f := newVotingFixture(t, 9)
	roundPeriod, block := consensus.RoundPeriod{Round: f.getRoundPeriod().Round + 10}, protocol.Hash{1}
	quorum := f.signQuorum(f.config.Network.DigestCommit(roundPeriod.Round, 0, block), 1, 9)
	f.receive(1, &consensus.CommitQuorum{BlockQuorum: consensus.BlockQuorum{RoundPeriod: roundPeriod, Block: block, Quorum: quorum}})
	for f.getRoundPeriod() != roundPeriod {
		f.applyBlock()
	}
	f.receive(2, &consensus.Request{RoundPeriod: roundPeriod})
	if replies := listSent[*consensus.StatusReply](f); len(replies) != 1 || replies[0].Commit.Block != block {
		t.Errorf("replies to a peer in that round are %+v, expected one with the commit quorum", replies)
	}
	if !slices.ContainsFunc(listSent[*consensus.Request](f), func(request *consensus.Request) bool { return request.Block == block }) {
		t.Error("the decided block was not requested")
	}
}

func TestCommitteeVotesWithInvalidSignaturesFormNoQuorum(t *testing.T) {
	f, votes, _ := newSplitFixture(t)
	for _, vote := range votes[10:] {
		vote.Signature[0]++
	}
	f.receiveCommitteeVotes(votes)
	expectSent[*consensus.PrepareVote](f, false, "on 10 valid votes")
}

func TestRunnerUpBuildsOnlyWithoutABetterProposal(t *testing.T) {
	for _, hasBetterProposal := range []bool{true, false} {
		f := newVotingFixture(t, 20)
		isRunnerUp := func(id int) (isRunnerUp, hasSeats bool) {
			_, seats := f.drawSeats(id, sortition.RoleProposer, 0)
			return sortition.Priority(f.config.Network, seats.Result, seats.Count)[0] >= 256/4, seats.Count > 0
		}
		f.hasNoSeats = false
		for isLate, hasSeats := false, false; !isLate || !hasSeats; isLate, hasSeats = isRunnerUp(0) {
			f.takeActions()
			f.applyBlock()
		}
		for id := 1; id < 20 && hasBetterProposal; id++ {
			if isLate, _ := isRunnerUp(id); !isLate {
				f.receive(id, f.buildProposalFrom(id, f.readClocks().Wall))
			}
		}
		f.wait(time.Second)
		if isBuilt := f.hasBuildAction(); isBuilt == hasBetterProposal {
			t.Errorf("a block is built: %t, with a better proposal: %t", isBuilt, hasBetterProposal)
		}
	}
}

func TestTimeoutSharesOnlyAWriteWithItsPeriodAndLock(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"nothing": func(*fixture) {},
		"period":  func(f *fixture) { f.receive(1, f.buildTimeoutQuorum(1, nil)) },
		"lock":    func(f *fixture) { f.receive(1, f.buildLock(0, protocol.Hash{1})) },
	} {
		f := newVotingFixture(t, 9)
		f.receive(1, f.buildTimeoutQuorum(0, nil))
		f.defersSaves = true
		f.selectProposal(f.buildProposal(initialWall), 0)
		change(f)
		partial := f.buildTimeoutQuorum(f.getRoundPeriod().Period, nil)
		partial.IsPartial = true
		f.receive(1, partial)
		f.wait(time.Minute)
		expectSent[*consensus.TimeoutVote](f, false, "before any write")
		f.handle(consensus.RecordSaved{})
		expectSent[*consensus.TimeoutVote](f, name == "nothing", "after the prepare vote's write and a change of "+name)
	}
}
