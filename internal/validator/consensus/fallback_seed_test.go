package consensus_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newBeaconSeedFixture is in the first round of epoch 1. The validator and its peers use the beacon's seed.
func newBeaconSeedFixture(t *testing.T, isAbandoned *bool) *fixture {
	parameters := protocol.NewParameters("test")
	f := newVersionFixture(t, protocol.Version2, parameters.GetLastHeight(0), isAbandoned)
	digest := f.config.Network.DigestSeedMessage(1, f.config.Head.Header.SeedAccumulator)
	for id := 1; id < len(f.keys); id++ {
		f.receive(id, &consensus.SeedShares{Epoch: 1, Signatures: f.keys[id].SignShares(digest)})
	}
	seeds := listSent[*consensus.Seed](f)
	if len(seeds) != 1 {
		t.Fatalf("%d seeds were sent after all shares, expected 1", len(seeds))
	}
	f.peerSeed = &seeds[0].Signature
	return f
}

// expectPrepareVote delivers a committee quorum of the current period for proposal.
func (f *fixture) expectPrepareVote(proposal *consensus.Proposal, occasion string) {
	f.t.Helper()
	f.takeActions()
	f.receive(1, f.buildCommitteeQuorum(proposal))
	f.receive(1, &proposal.Body)
	f.wait(2 * time.Second)
	expectSent[*consensus.PrepareVote](f, true, occasion)
}

func TestWithheldLockWithTheBeaconSeedIsUsableAfterAbandonment(t *testing.T) {
	isAbandoned := false
	f := newBeaconSeedFixture(t, &isAbandoned)
	proposal := f.buildProposal(initialWall)
	lock := f.buildLock(0, proposal.Priority.Block)

	isAbandoned = true
	f.restart()
	f.receive(1, f.buildTimeoutQuorum(1, lock))
	f.receive(1, &proposal.Body)
	f.receive(1, f.buildTimeoutQuorum(2, lock))
	f.expectPrepareVote(proposal, "for the locked block")
}

func TestWithheldDecisionWithTheBeaconSeedIsAppliedAfterAbandonment(t *testing.T) {
	isAbandoned := false
	f := newBeaconSeedFixture(t, &isAbandoned)
	proposal := f.buildProposal(initialWall)
	f.expectPrepareVote(proposal, "in period 0")

	isAbandoned = true
	f.restart()
	f.receive(1, f.buildDecision(0, proposal.Priority.Block))
	if f.findAppliedBlock() == nil {
		t.Error("the validator prepared the decided block, and did not apply it")
	}
}

func TestAbandonmentAppliesInTheNextPeriodAfterTheBeaconSeedHasArrived(t *testing.T) {
	isAbandoned := false
	f := newBeaconSeedFixture(t, &isAbandoned)

	isAbandoned = true
	f.receive(1, f.buildTimeoutQuorum(0, nil))
	f.peerSeed = new(f.config.Network.DeriveFallbackSeed(1, f.config.Head.Header.SeedSignature))
	f.expectPrepareVote(f.buildProposal(initialWall), "for a block with the fallback seed")
}
