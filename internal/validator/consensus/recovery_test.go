package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// recoveryValidatorCount makes 4 validators a third of stake, and 7 a quorum.
const recoveryValidatorCount = 10

// receiveReports delivers, each second for a minute, the reports that buildReport returns. It may return nil.
func (f *fixture) receiveReports(buildReport func(id int, round uint64) *consensus.RecoveryReport) {
	for range 60 {
		for id := 1; id < len(f.keys); id++ {
			if report := buildReport(id, f.getRoundPeriod().Round); report != nil {
				f.receive(id, report)
			}
		}
		f.wait(time.Second)
	}
}

func buildAuthorizedReport(_ int, round uint64) *consensus.RecoveryReport {
	return &consensus.RecoveryReport{Round: round, IsAuthorized: true}
}

func (f *fixture) buildCommitQuorum(round uint64, block protocol.Hash) *consensus.CommitQuorum {
	quorum := f.signQuorum(f.config.Network.DigestCommit(round, 0, block), 1, len(f.keys))
	return &consensus.CommitQuorum{BlockQuorum: consensus.BlockQuorum{RoundPeriod: consensus.RoundPeriod{Round: round}, Block: block, Quorum: quorum}}
}

func hasAction[A consensus.Action](f *fixture) bool {
	return slices.ContainsFunc(f.actions, func(action consensus.Action) bool {
		_, isMatch := action.(A)
		return isMatch
	})
}

func TestAbandonmentNeedsAuthorizedStakeAQuorumOfReportsAndNoHolder(t *testing.T) {
	lostBlock := protocol.Hash{1}
	for name, test := range map[string]struct {
		authorizedCount, reportCount int
		changeLastReport             func(*consensus.RecoveryReport)
		isAbandoned                  bool
		expectedReason               string
	}{
		"lost":                    {authorizedCount: 4, reportCount: 6, isAbandoned: true},
		"under_a_third":           {authorizedCount: 3, reportCount: 9},
		"no_quorum":               {authorizedCount: 4, reportCount: 5, expectedReason: "needs reports"},
		"report_of_earlier_round": {4, 6, func(m *consensus.RecoveryReport) { m.Round-- }, false, "needs reports"},
		"holder":                  {8, 9, func(m *consensus.RecoveryReport) { m.HeldBlocks = []protocol.Hash{lostBlock} }, false, "validator 9"},
		"holder_of_another_block": {8, 9, func(m *consensus.RecoveryReport) { m.HeldBlocks = []protocol.Hash{{2}} }, true, ""},
		"applied_by_a_peer":       {8, 9, func(m *consensus.RecoveryReport) { m.Round++ }, false, "validator 9"},
	} {
		for _, hasDecision := range []bool{false, true} {
			f := newVotingFixture(t, recoveryValidatorCount)
			lock := f.buildLock(0, lostBlock)
			decision := f.buildCommitQuorum(lock.Round, lostBlock)
			if f.receive(1, lock); hasDecision {
				f.receive(1, decision)
			}
			f.receiveReports(func(id int, round uint64) *consensus.RecoveryReport {
				if id > test.reportCount {
					return nil
				}
				report := &consensus.RecoveryReport{Round: round, IsAuthorized: id <= test.authorizedCount}
				if id == test.reportCount && test.changeLastReport != nil {
					test.changeLastReport(report)
				}
				return report
			})
			if reason := f.core.GetStatus().Reason; !strings.Contains(reason, test.expectedReason) {
				t.Errorf("%s: reason is %q, expected it to contain %q", name, reason, test.expectedReason)
			}
			if hasAction[consensus.ReportAbandonedBlock](f) != test.isAbandoned {
				t.Errorf("%s, hasDecision %v: abandonment is %v, expected %v", name, hasDecision, !test.isAbandoned, test.isAbandoned)
			}
			f.takeActions()
			if test.isAbandoned {
				f.receive(1, decision)
			}
			f.receive(1, f.buildTimeoutQuorum(0, lock))
			f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
			expectSent[*consensus.PrepareVote](f, test.isAbandoned, "for another block in case "+name)
		}
	}
}

func TestHolderReportsItsBlockAndKeepsItsLock(t *testing.T) {
	for _, hasPrepared := range []bool{false, true} {
		f := newVotingFixture(t, recoveryValidatorCount)
		proposal := f.buildProposal(initialWall)
		if hasPrepared {
			f.selectProposal(proposal, 0)
		} else {
			f.receive(int(proposal.Priority.Proposer), proposal)
		}
		f.receive(1, f.buildLock(0, proposal.Priority.Block))
		f.receiveReports(buildAuthorizedReport)
		reports := listSent[*consensus.RecoveryReport](f)
		if len(reports) == 0 || !slices.Contains(reports[len(reports)-1].HeldBlocks, proposal.Priority.Block) || hasAction[consensus.ReportAbandonedBlock](f) {
			t.Errorf("hasPrepared %v: reports are %+v, expected the block in them and no abandonment", hasPrepared, reports)
		}
	}
}

func TestLockAfterAnAbandonmentBindsAgain(t *testing.T) {
	f := newVotingFixture(t, recoveryValidatorCount)
	f.receive(1, f.buildLock(0, protocol.Hash{1}))
	f.receiveReports(buildAuthorizedReport)
	f.receive(1, f.buildTimeoutQuorum(1, f.buildLock(1, protocol.Hash{2})))
	f.selectProposal(f.buildProposal(f.readClocks().Wall), 0)
	expectSent[*consensus.PrepareVote](f, false, "against a lock of a later period")
}

func TestCatchUpStillAcceptsAnAbandonedBlockThatAPeerHasApplied(t *testing.T) {
	f := newVotingFixture(t, recoveryValidatorCount)
	decision := f.buildCommitQuorum(f.getRoundPeriod().Round, protocol.Hash{1})
	f.receive(1, decision)
	f.receiveReports(buildAuthorizedReport)
	f.takeActions()
	f.receive(1, &consensus.StatusReply{RoundPeriod: consensus.RoundPeriod{Round: decision.Round + 1}, Commit: decision})
	if !hasAction[consensus.CatchUp](f) {
		t.Errorf("actions are %+v, expected CatchUp", f.actions)
	}
}

func TestRecoveryForgetsTheQuorumsOfLostLaterRounds(t *testing.T) {
	f := newVotingFixture(t, recoveryValidatorCount)
	f.receive(1, f.buildCommitQuorum(f.getRoundPeriod().Round+1, protocol.Hash{1}))
	f.receiveReports(buildAuthorizedReport)
	expectSent[*consensus.TimeoutVote](f, true, "after the recovery")
	f.applyBlock()
	if status := f.core.GetStatus(); status.ProvenHeight >= status.Round {
		t.Errorf("ProvenHeight is %d in round %d, expected the head's height", status.ProvenHeight, status.Round)
	}
}

func TestAuthorizationSurvivesRestartsUntilTheNextBlock(t *testing.T) {
	f := newFixture(t, recoveryValidatorCount)
	record, _, err := consensus.AuthorizeRecovery(nil)
	if err != nil {
		t.Fatal(err)
	}
	f.config.Record = record
	f.restart()
	f.restart()
	f.wait(5 * time.Second)
	expectSent[*consensus.RecoveryReport](f, true, "before the next block")
	f.applyBlock()
	f.restart()
	f.wait(5 * time.Second)
	expectSent[*consensus.RecoveryReport](f, false, "after the next block")
}
