package consensus_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var proposedManifest, storedManifest = protocol.Manifest{{1}, {2}}, protocol.Manifest{{3}}

// buildPrunedProposal returns a proposal whose header has both manifests, and whose body has manifest.
func (f *fixture) buildPrunedProposal(manifest protocol.Manifest) *consensus.Proposal {
	proposal, network := f.buildProposal(initialWall), f.config.Network
	block, priority := &proposal.Body.Block, &proposal.Priority
	block.Manifest, block.Header.Version = manifest, protocol.Version3
	block.Header.ProposedManifestHash, block.Header.ManifestHash = proposedManifest.Hash(network), storedManifest.Hash(network)
	priority.Block = block.Header.Hash(network)
	priority.Signature = f.keys[priority.Proposer].Sign(priority.Digest(network))
	return proposal
}

// Otherwise one block hash could be valid for some validators, and invalid for those that got the other manifest.
func TestConsensusAcceptsAndServesOnlyTheProposedManifest(t *testing.T) {
	for isProposed, manifest := range map[bool]protocol.Manifest{true: proposedManifest, false: storedManifest} {
		f := newVotingFixture(t, 9)
		proposal := f.buildPrunedProposal(manifest)
		f.selectProposal(proposal, 0)
		expectSent[*consensus.PrepareVote](f, isProposed, "for the proposal")

		f.handle(consensus.BlockApplied{Block: &protocol.CertifiedBlock{Block: proposal.Body.Block}})
		f.takeActions()
		f.receive(1, &consensus.Request{RoundPeriod: proposal.Priority.RoundPeriod, Block: proposal.Priority.Block, NeedsBody: true})
		expectSent[*consensus.Body](f, isProposed, "for a request of the head")
	}
}
