package consensus_test

import (
	"strings"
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

// newUnconfirmedFixture has restarted on a host without synchronization, and no peer has reported a time.
func newUnconfirmedFixture(t *testing.T) *fixture {
	f := newFixture(t, 9)
	f.isUnsynchronized = true
	f.config.Head.Header.Timestamp = initialWall - haltMillis
	f.start()
	for peer := 1; peer < 9; peer++ {
		f.receive(peer, &consensus.StatusReply{Nonce: testNonce, RoundPeriod: f.getRoundPeriod()})
	}
	f.applyBlock()
	f.applyBlock()
	f.takeActions()
	return f
}

func TestUnconfirmedClockDatesNoBlockAndIsNotReported(t *testing.T) {
	f := newUnconfirmedFixture(t)
	f.hasNoSeats = false
	f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
	f.receive(1, &consensus.StatusRequest{IsReaction: true})
	f.wait(time.Second)
	expectSent[*consensus.PrepareVote](f, false, "with an unconfirmed clock")
	if f.hasBuildAction() {
		t.Error("a block is built with an unconfirmed clock")
	}
	if reply := listSent[*consensus.StatusReply](f)[0]; reply.Time != 0 {
		t.Errorf("StatusReply.Time is %d, expected 0", reply.Time)
	}
	if conflict := f.core.GetStatus().ClockConflict; !strings.Contains(conflict, "trust_clock") {
		t.Errorf("ClockConflict is %q, expected it to name trust_clock", conflict)
	}
	f.isUnsynchronized, f.hasNoSeats = false, true
	f.wait(500 * time.Millisecond)
	expectSent[*consensus.PrepareVote](f, true, "after the synchronization")
}

func TestUnconfirmedClockTakesTheTimeOnWhichAThirdOfStakeAgrees(t *testing.T) {
	const lead protocol.Time = 600_000
	for _, test := range []struct {
		name       string
		peerLeads  []protocol.Time
		blockLead  protocol.Time
		isPrepared bool
	}{
		{"two peers", []protocol.Time{lead, lead}, lead, false},
		{"one peer and the local clock", []protocol.Time{0}, 0, true},
		{"three peers", []protocol.Time{lead, lead, lead}, lead, true},
		{"the local time", []protocol.Time{lead, lead, lead}, 0, false},
		{"two earlier clocks", []protocol.Time{0, -lead, -lead}, -lead, false},
		{"two later clocks", []protocol.Time{0, 0, 0, lead, lead}, lead, false},
	} {
		f := newUnconfirmedFixture(t)
		for index, peerLead := range test.peerLeads {
			f.receive(1+index, &consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Time: f.readClocks().Wall + peerLead})
		}
		f.wait(500 * time.Millisecond)
		f.selectProposal(f.buildProposal(f.readClocks().Wall+test.blockLead), 0)
		expectSent[*consensus.PrepareVote](f, test.isPrepared, "with "+test.name)
	}
}

func TestDeclaredClockFarAheadOfTheHeadWaitsForAnEarlierTime(t *testing.T) {
	const lag protocol.Time = 3_600_000
	for _, hasDisagreement := range []bool{false, true} {
		f := newFixture(t, 9)
		f.config.Head.Header.Timestamp, f.config.IsClockDeclared = initialWall-haltMillis, true
		f.start()
		f.replyFrom(1, 8, consensus.StatusReply{})
		f.applyBlock()
		f.applyBlock()
		f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
		f.wait(4 * time.Second)
		expectSent[*consensus.PrepareVote](f, false, "while a ninth of stake has reported no time")
		if hasDisagreement {
			f.receive(8, &consensus.StatusReply{RoundPeriod: f.getRoundPeriod(), Time: f.readClocks().Wall - lag})
		}
		f.wait(2 * time.Second)
		expectSent[*consensus.PrepareVote](f, !hasDisagreement, "after the start check")
	}
}
