package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// expectRestarted relies on the timeout that a validator signs as soon as its fence is known.
func (f *fixture) expectRestarted(isExpected bool, occasion string) {
	f.t.Helper()
	expectSent[*consensus.TimeoutVote](f, isExpected, occasion)
}

func TestFenceCoversExactlyThePossibleEarlierVotes(t *testing.T) {
	f := newFixture(t, 9)
	f.start()
	round := f.getRoundPeriod().Round
	f.replyFrom(1, 9, consensus.StatusReply{RoundPeriod: consensus.RoundPeriod{Round: round, Period: 2}, Timeout: f.buildTimeoutQuorum(1, nil)})
	for _, test := range []struct {
		roundPeriod consensus.RoundPeriod
		mayVote     bool
	}{
		{consensus.RoundPeriod{Round: round, Period: 2}, false},
		{consensus.RoundPeriod{Round: round, Period: 3}, false},
		{consensus.RoundPeriod{Round: round, Period: 4}, true},
		{consensus.RoundPeriod{Round: round + 1}, false},
		{consensus.RoundPeriod{Round: round + 1, Period: 1}, true},
		{consensus.RoundPeriod{Round: round + 2}, true},
	} {
		if f.getRoundPeriod().Round < test.roundPeriod.Round {
			f.applyBlock()
		} else if f.getRoundPeriod() != test.roundPeriod {
			f.receive(1, f.buildTimeoutQuorum(test.roundPeriod.Period-1, nil))
		}
		f.selectProposal(f.buildProposal(initialWall), 0)
		expectSent[*consensus.PrepareVote](f, test.mayVote, "near the fence")
		expectSent[*consensus.TimeoutVote](f, !test.mayVote, "near the fence")
		f.takeActions()
	}
}

func TestRestartNeedsFreshRepliesFromMoreThanTwoThirds(t *testing.T) {
	f := newFixture(t, 9)
	f.start()
	f.replyFrom(1, 6, consensus.StatusReply{})
	f.replyFrom(1, 6, consensus.StatusReply{})
	f.receive(6, &consensus.StatusReply{Nonce: consensus.Nonce{2}})
	f.replyFrom(7, 9, consensus.StatusReply{RoundPeriod: consensus.RoundPeriod{Round: initialHeight + 1, Period: 5}})
	f.wait(time.Minute)
	f.expectRestarted(false, "with 6 of 9, a stale nonce and two unproven round-periods")
	f.replyFrom(6, 7, consensus.StatusReply{})
	f.wait(time.Minute)
	f.expectRestarted(true, "with 7 of 9")
}

func TestRestartNeedsQuorumOfNextSnapshot(t *testing.T) {
	f := newFixture(t, 4)
	next := newModel(t, []uint64{1, 1, 1, 9})
	f.config.Parameters.EpochRounds = initialHeight + 1
	f.config.GetCryptography = func(epoch uint64) consensus.Cryptography {
		return [...]consensus.Cryptography{f.keys[0], next[0]}[epoch]
	}
	f.start()
	f.replyFrom(1, 3, consensus.StatusReply{})
	f.wait(time.Minute)
	f.expectRestarted(false, "without a quorum of the next snapshot")
	f.replyFrom(3, 4, consensus.StatusReply{})
	f.expectRestarted(true, "with a quorum of both snapshots")
}

func TestRestartWaitsGraceIntervalForRecoveringQuorum(t *testing.T) {
	f := newFixture(t, 9)
	f.start()
	f.replyFrom(1, 8, consensus.StatusReply{IsRecovering: true})
	f.expectRestarted(false, "before the grace interval")
	f.wait(2 * time.Second)
	f.expectRestarted(true, "after the grace interval")
}

func TestRestartAdoptsLockFromReplies(t *testing.T) {
	f := newFixture(t, 9)
	f.start()
	f.replyFrom(1, 9, consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Lock: f.buildLock(0, protocol.Hash{1})})
	if votes := listSent[*consensus.TimeoutVote](f); len(votes) == 0 || votes[0].LockRank != 1 {
		t.Errorf("timeouts are %+v, expected one with lock rank 1", votes)
	}
}

func TestRestartKeepsPeriodLockAndPreparedBlock(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.receive(1, f.buildTimeoutQuorum(0, nil))
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	f.receive(1, f.buildLock(1, proposal.Priority.Block))
	roundPeriod := f.getRoundPeriod()

	f.start()
	f.receive(1, &consensus.StatusRequest{Nonce: consensus.Nonce{7}})
	if reply := listSent[*consensus.StatusReply](f)[0]; reply.RoundPeriod != roundPeriod || reply.Lock.GetRank() != 2 || reply.Timeout == nil {
		t.Errorf("status is %+v, expected round-period %+v with its quorum and a lock of rank 2", reply, roundPeriod)
	}
	f.receive(1, &consensus.Request{RoundPeriod: roundPeriod, Block: proposal.Priority.Block, NeedsBody: true, NeedsCommittee: true})
	expectSent[*consensus.Body](f, true, "for a block prepared before the restart")
	expectSent[*consensus.CommitteeQuorum](f, true, "for a block prepared before the restart")
}

func TestRecordAheadOfShortenedLedgerSilencesValidator(t *testing.T) {
	f := newVotingFixture(t, 9)
	f.wait(time.Minute)
	f.config.Head.Header.Height--
	f.start()
	f.replyFrom(1, 9, consensus.StatusReply{})
	f.receive(1, &consensus.StatusRequest{Nonce: consensus.Nonce{7}})
	expectSent[*consensus.StatusReply](f, false, "below the recorded round-period")
	f.expectRestarted(false, "below the recorded round-period")
	f.applyBlock()
	f.expectRestarted(true, "at the recorded round-period")
}

func TestHeadIsHiddenUntilFenceRoundIsApplied(t *testing.T) {
	f := newFixture(t, 9)
	f.start()
	f.applyBlock()
	if f.core.MayShowHead() {
		t.Error("the head is shown before the status replies")
	}
	f.replyFrom(1, 9, consensus.StatusReply{})
	if f.core.MayShowHead() {
		t.Error("the head is shown before the fence's round is applied")
	}
	if f.applyBlock(); !f.core.MayShowHead() {
		t.Error("the head is hidden after the fence's round is applied")
	}
}

func TestEmptyDiskIsSilentUntilItHasAppliedBlock(t *testing.T) {
	f := newFixture(t, 9)
	f.config.BeganEmpty = true
	expectActive := func(isExpected bool, occasion string) {
		t.Helper()
		f.wait(time.Minute)
		f.receive(1, &consensus.StatusRequest{Nonce: consensus.Nonce{7}})
		expectSent[*consensus.StatusReply](f, isExpected, occasion)
		expectSent[*consensus.TimeoutVote](f, isExpected, occasion)
	}
	f.start()
	f.replyFrom(1, 7, consensus.StatusReply{})
	f.wait(time.Minute)
	f.applyBlock()
	expectActive(false, "with a quorum that includes its own stake")
	f.replyFrom(7, 8, consensus.StatusReply{})
	expectActive(false, "before the fence's round is applied")
	f.start()
	f.replyFrom(1, 9, consensus.StatusReply{})
	expectActive(false, "after another restart")
	f.applyBlock()
	expectActive(true, "after the fence's round is applied")
	f.start()
	f.replyFrom(1, 9, consensus.StatusReply{})
	expectActive(true, "after a restart of the recovered validator")
}

func TestOnlyRepliesMoveTheFenceDuringTheGraceInterval(t *testing.T) {
	for _, hasLaterReply := range []bool{false, true} {
		f := newFixture(t, 9)
		f.start()
		f.replyFrom(1, 7, consensus.StatusReply{IsRecovering: true})
		f.receive(1, f.buildTimeoutQuorum(1, nil))
		if hasLaterReply {
			f.replyFrom(7, 8, consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), IsRecovering: true})
		}
		f.wait(2 * time.Second)
		if isVoting := f.core.GetStatus().IsVoting; isVoting == hasLaterReply {
			t.Errorf("voting in period 2 is %t, expected %t", isVoting, !hasLaterReply)
		}
	}
}

func TestReplyFromALaterRoundCountsOnceItsStateIsAdopted(t *testing.T) {
	for _, test := range []struct {
		name   string
		period uint32
		// The replies count after appliedCount blocks.
		appliedCount int
	}{{"period 0", 0, 2}, {"period 1", 1, 3}} {
		f := newFixture(t, 9)
		f.start()
		f.replyFrom(1, 9, consensus.StatusReply{RoundPeriod: consensus.RoundPeriod{Round: f.getRoundPeriod().Round + 2, Period: test.period}})
		for range test.appliedCount {
			f.expectRestarted(false, "before the round of replies in "+test.name)
			f.applyBlock()
		}
		if f.expectRestarted(true, "in the round of replies in "+test.name); f.core.MayShowHead() {
			t.Error("the head is shown before the fence's round is applied")
		}
	}
}
