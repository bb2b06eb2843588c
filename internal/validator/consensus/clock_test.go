package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const haltMillis protocol.Time = 72 * 3600 * 1000

// newHaltedFixture has restarted with correct clocks, 72 hours after its head.
func newHaltedFixture(t *testing.T) *fixture {
	f := newFixture(t, 9)
	f.config.Head.Header.Timestamp = initialWall - haltMillis
	f.restart()
	f.applyBlock()
	f.applyBlock()
	f.takeActions()
	return f
}

func TestNewBlockAfterAHaltMustHaveARecentTimestamp(t *testing.T) {
	for age, isPrepared := range map[protocol.Time]bool{haltMillis - 1: false, 70_000: false, 50_000: true, 0: true} {
		f := newHaltedFixture(t)
		proposal := f.buildProposal(f.readClocks().Wall - age)
		f.addBatch(proposal)
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, isPrepared, "for a block of age "+(time.Duration(age)*time.Millisecond).String())
	}
}

func TestOldBlockIsPreparedIfItIsLocked(t *testing.T) {
	f := newHaltedFixture(t)
	proposal := f.buildProposal(initialWall - haltMillis + 1)
	f.receive(1, f.buildTimeoutQuorum(0, f.buildLock(0, proposal.Priority.Block)))
	f.expectPrepareVote(proposal, "for the locked block")
}

func TestOldBlockIsPreparedOnlyIfAThirdOfStakeHasSuchClocks(t *testing.T) {
	for peerCount, isPrepared := range map[int]bool{2: false, 3: true} {
		f := newHaltedFixture(t)
		for peer := 1; peer <= peerCount; peer++ {
			f.receive(peer, &consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Time: f.readClocks().Wall - haltMillis})
		}
		f.applyBlock()
		proposal := f.buildProposal(initialWall - haltMillis + 1)
		f.addBatch(proposal)
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, isPrepared, "for a block with the time of those peers")
	}
}

func TestOldBlockIsPreparedInThePeriodsThatNeedAnEmptyOne(t *testing.T) {
	f := newHaltedFixture(t)
	f.receive(1, f.buildTimeoutQuorum(7, nil))
	f.expectPrepareVote(f.buildProposal(initialWall-haltMillis+1), "for an empty block in period 8")
}

// certifyProposal delivers proposal, and applies its block.
func (f *fixture) certifyProposal(proposal *consensus.Proposal) {
	f.receive(int(proposal.Priority.Proposer), proposal)
	f.config.Head = &protocol.CertifiedBlock{Block: proposal.Body.Block}
	f.handle(consensus.BlockApplied{Block: f.config.Head})
	f.wait(100 * time.Millisecond)
}

func TestValidatorWhoseClockIsAheadOfTheLedgerKeepsVoting(t *testing.T) {
	f := newHaltedFixture(t)
	for range 5 {
		f.certifyProposal(f.buildProposal(f.readClocks().Wall - 3_600_000))
	}
	f.takeActions()
	f.selectProposal(f.buildProposal(f.readClocks().Wall-3_600_000), 0)
	expectSent[*consensus.PrepareVote](f, true, "for a block with the time of the certified ones")
}

func TestProposalsThatAreNotCertifiedDoNotMoveTheClockOffset(t *testing.T) {
	f := newVotingFixture(t, 9)
	for range 10 {
		certified := f.buildProposal(f.readClocks().Wall - 50)
		for firstID := int(certified.Priority.Proposer) + 1; firstID < 6; firstID++ {
			proposal := f.buildProposalFrom(firstID, f.readClocks().Wall+3_600_000)
			f.receive(int(proposal.Priority.Proposer), proposal)
		}
		f.certifyProposal(certified)
	}
	if offset := f.core.GetStatus().ClockOffset; offset != 0 {
		t.Errorf("ClockOffset is %v, expected 0", offset)
	}
}

func TestBlockAheadOfTheLocalClockNeedsTheElapsedTimeOfAThirdOfStake(t *testing.T) {
	const lead protocol.Time = 600_000
	for reportCount, isPrepared := range map[int]bool{2: false, 3: true} {
		f := newHaltedFixture(t)
		for peer := 1; peer <= 6; peer++ {
			reply := &consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Time: f.readClocks().Wall + lead}
			if peer <= reportCount {
				reply.ElapsedTime = reply.Time
			}
			f.receive(peer, reply)
		}
		f.applyBlock()
		f.selectProposal(f.buildProposal(f.readClocks().Wall+lead), 0)
		expectSent[*consensus.PrepareVote](f, isPrepared, "for a block with the time of those peers")
	}
}
