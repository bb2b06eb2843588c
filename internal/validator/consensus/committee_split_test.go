package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

// measureRepairTime returns the time until the prepare vote, after the votes of step 0 that selectVotes returns and a quorum of step 1.
func measureRepairTime(t *testing.T, selectVotes func(forBetter, forWorse []*consensus.CommitteeVote) []*consensus.CommitteeVote) time.Duration {
	f, forBetter, forWorse := newSplitFixture(t)
	start := f.now
	f.receiveCommitteeVotes(selectVotes(forBetter, forWorse))
	f.receiveCommitteeVotes(f.buildCommitteeVotes(&consensus.Proposal{Priority: forBetter[0].Priority}, 1))
	for len(listSent[*consensus.PrepareVote](f)) == 0 {
		if f.wait(10 * time.Millisecond); f.now > start+time.Minute {
			t.Fatal("no prepare vote was sent within 1m0s")
		}
	}
	return f.now - start
}

func TestOnlyAVerifiedSplitStartsStep1BeforeItsTimeout(t *testing.T) {
	type votes = []*consensus.CommitteeVote
	timeout := measureRepairTime(t, func(_, _ votes) votes { return nil })
	splitEvenly := func(forBetter, forWorse votes) votes {
		return slices.Concat(forBetter[:len(forBetter)/2], forWorse[len(forBetter)/2:])
	}
	// The fixture's step 1 has its timeout 650 ms after the start of step 0.
	if actual, expected := measureRepairTime(t, splitEvenly), timeout-650*time.Millisecond; actual != expected {
		t.Errorf("step 1 started after %s on an even split, expected %s, with step 0", actual, expected)
	}
	for name, selectVotes := range map[string]func(forBetter, forWorse votes) votes{
		"a third of the committee": func(forBetter, forWorse votes) votes {
			return splitEvenly(forBetter[:len(forBetter)/3], forWorse[:len(forBetter)/3])
		},
		"votes with invalid proofs": func(forBetter, forWorse votes) votes {
			for _, vote := range forWorse {
				vote.Proof[0]++
			}
			return splitEvenly(forBetter, forWorse)
		},
	} {
		if actual := measureRepairTime(t, selectVotes); actual != timeout {
			t.Errorf("step 1 started after %s on %s, expected %s", actual, name, timeout)
		}
	}
}

func TestStep1WaitsForTheBestProposalUntilItsTimeout(t *testing.T) {
	for name, test := range map[string]struct{ isValidated, isCensoring, votesEarly bool }{
		"pending": {}, "censoring": {isValidated: true, isCensoring: true}, "valid": {isValidated: true, votesEarly: true},
	} {
		// Validator 0 has a tenth of stake, and so seats in step 1.
		f := newVotingFixtureWithKeys(t, newModel(t, append([]uint64{33}, slices.Repeat([]uint64{1}, 299)...)))
		f.hasNoSeats, f.defersValidations = false, true
		forBetter, forWorse := f.receiveTwoProposals()
		f.receiveCommitteeVotes(slices.Concat(forBetter[:len(forBetter)/2], forWorse[len(forBetter)/2:]))
		f.wait(1200 * time.Millisecond)
		f.handle(consensus.BlockValidated{Hash: forWorse[0].Priority.Block})
		if test.isValidated {
			f.handle(consensus.BlockValidated{Hash: forBetter[0].Priority.Block, OmitsOverdueBatch: test.isCensoring})
		}
		hasVoted := func() bool {
			return slices.ContainsFunc(listSent[*consensus.CommitteeVote](f), func(vote *consensus.CommitteeVote) bool { return vote.Step == 1 })
		}
		if hasVoted() != test.votesEarly {
			t.Errorf("with a %s best proposal, a vote before the timeout of step 1 is %t, expected %t", name, hasVoted(), test.votesEarly)
		}
		if f.wait(400 * time.Millisecond); !hasVoted() {
			t.Errorf("with a %s best proposal, step 1 has no vote after its timeout, expected one", name)
		}
	}
}
