package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type abandoningCryptography struct {
	consensus.Cryptography
	isAbandoned *bool
}

func (c abandoningCryptography) IsBeaconKeyAbandoned() bool { return *c.isAbandoned }

// newVersionFixture is newVotingFixture with the head at height.
func newVersionFixture(t *testing.T, version protocol.Version, height uint64, isAbandoned *bool) *fixture {
	f := newFixture(t, 9)
	f.config.Head.Header.Height, f.config.Head.Header.SeedSignature = height-2, protocol.BLSSignature{0x80, 1}
	f.config.GetVersion = func(uint64) protocol.Version { return version }
	f.config.GetCryptography = func(uint64) consensus.Cryptography {
		return abandoningCryptography{fixtureCryptography{f.keys[0], f}, isAbandoned}
	}
	f.start()
	f.replyFrom(1, 9, consensus.StatusReply{})
	f.applyBlock()
	f.applyBlock()
	f.takeActions()
	return f
}

func (f *fixture) findAppliedBlock() *protocol.CertifiedBlock {
	for _, action := range f.actions {
		if apply, isApply := action.(consensus.ApplyBlock); isApply {
			return apply.Block
		}
	}
	return nil
}

func (f *fixture) buildCommitteeQuorum(proposal *consensus.Proposal) *consensus.CommitteeQuorum {
	roundPeriod := f.getRoundPeriod()
	quorum := &consensus.CommitteeQuorum{Round: roundPeriod.Round, Parent: proposal.Priority.Parent, Block: proposal.Priority.Block}
	quorum.Quorum.Period = roundPeriod.Period
	current := *proposal
	current.Priority.RoundPeriod = roundPeriod
	for _, vote := range f.buildCommitteeVotes(&current, 0) {
		quorum.Quorum.Votes = append(quorum.Quorum.Votes, vote.CommitteeSignature)
	}
	return quorum
}

func (f *fixture) buildDecision(period uint32, block protocol.Hash) *consensus.CommitQuorum {
	roundPeriod := consensus.RoundPeriod{Round: f.getRoundPeriod().Round, Period: period}
	quorum := f.signQuorum(f.config.Network.DigestCommit(roundPeriod.Round, period, block), 1, len(f.keys))
	return &consensus.CommitQuorum{BlockQuorum: consensus.BlockQuorum{RoundPeriod: roundPeriod, Block: block, Quorum: quorum}}
}

func TestCertificateHasNoCommitteeAfterItsCommitFromVersion2(t *testing.T) {
	for version, expectedPeriod := range map[protocol.Version]uint32{protocol.Version1: 1, protocol.Version2: 0} {
		f := newVersionFixture(t, version, initialHeight, new(false))
		proposal := f.buildProposal(initialWall)
		early := f.buildCommitteeQuorum(proposal)
		f.receive(1, f.buildTimeoutQuorum(0, nil))
		late := f.buildCommitteeQuorum(proposal)
		f.receive(1, late)
		f.receive(1, f.buildDecision(0, proposal.Priority.Block))
		for _, message := range []consensus.Message{&proposal.Body, late, early} {
			f.receive(1, message)
		}
		if block := f.findAppliedBlock(); block == nil || block.Certificate.Committee.Period != expectedPeriod {
			t.Errorf("version %s applies %+v, expected a committee of period %d", version, block, expectedPeriod)
		}
	}
}

func TestValidatorKeepsItsEarliestCommitteeQuorumWhenItPreparesAgain(t *testing.T) {
	f := newVersionFixture(t, protocol.Version2, initialHeight, new(false))
	proposal := f.buildProposal(initialWall)
	f.selectProposal(proposal, 0)
	lock := f.buildLock(0, proposal.Priority.Block)
	f.receive(1, f.buildTimeoutQuorum(0, lock))
	f.takeActions()
	f.receive(1, f.buildCommitteeQuorum(proposal))
	f.wait(2 * time.Second)
	expectSent[*consensus.PrepareVote](f, true, "in period 1")
	f.receive(1, f.buildDecision(0, proposal.Priority.Block))
	if block := f.findAppliedBlock(); block == nil || block.Certificate.Committee.Period != 0 {
		t.Errorf("applies %+v, expected the committee of period 0", block)
	}
}

func TestNoVoteForABlockWithAnotherSeed(t *testing.T) {
	for _, hasOwnSeed := range []bool{true, false} {
		f := newVersionFixture(t, protocol.Version2, initialHeight, new(false))
		proposal := f.buildProposal(initialWall)
		header, priority := &proposal.Body.Block.Header, &proposal.Priority
		if !hasOwnSeed {
			header.SeedSignature = f.config.Network.DeriveFallbackSeed(0, protocol.BLSSignature{})
		}
		priority.Block = header.Hash(f.config.Network)
		priority.Signature = f.keys[priority.Proposer].Sign(priority.Digest(f.config.Network))
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, hasOwnSeed, "for the proposal")
		if f.receive(1, f.buildDecision(0, priority.Block)); (f.findAppliedBlock() != nil) != hasOwnSeed {
			t.Errorf("own seed %t: the core built the certificate %+v", hasOwnSeed, f.findAppliedBlock())
		}
	}
}

func TestOnlyTheOperatorSelectsTheFallbackSeedAndOnlyFromVersion2(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version1, protocol.Version2, protocol.Version3} {
		parameters, isAbandoned := protocol.NewParameters("test"), false
		f := newVersionFixture(t, version, parameters.GetLastHeight(0), &isAbandoned)
		fallback := version.DeriveFallbackSeed(f.config.Network, 1, &f.config.Head.Header)
		for peer := 1; peer < len(f.keys); peer++ {
			f.receive(peer, &consensus.Seed{Epoch: 1, Signature: fallback})
		}
		f.wait(10 * time.Minute)
		if f.core.GetStatus().Beacon.HasSeed {
			t.Fatalf("version %s: peers or a timeout selected the fallback seed", version)
		}

		isAbandoned = true
		f.wait(time.Minute)
		f.takeActions()
		f.wait(time.Minute)
		usesFallback := version != protocol.Version1
		expectSent[*consensus.SeedShares](f, !usesFallback, "after the key was abandoned")
		f.receive(1, &consensus.SeedShares{Epoch: 1, IsResend: true})
		if seeds := listSent[*consensus.Seed](f); (len(seeds) == 1 && seeds[0].Signature == fallback) != usesFallback {
			t.Errorf("version %s: the validator's seeds are %v, expected the fallback: %t", version, seeds, usesFallback)
		}
	}
}
