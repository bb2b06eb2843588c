package byzantine

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// invalidVoteCopies makes an aggregator that does not remember invalid signers bisect repeatedly.
const invalidVoteCopies = 3

// An interceptor reports whether it replaced the sending of message. It runs with the mutex held.
var interceptors = map[scenario.Behavior]func(a *Attacker, to []protocol.ValidatorID, message consensus.Message) bool{
	scenario.BehaviorEquivocate:   (*Attacker).equivocate,
	scenario.BehaviorWithholdBody: (*Attacker).withholdBody,
	scenario.BehaviorLatePriority: (*Attacker).delayPriority,
	scenario.BehaviorInvalidBlock: (*Attacker).proposeInvalidBlock,
	scenario.BehaviorInvalidVotes: (*Attacker).sendInvalidVotes,
	scenario.BehaviorDropRelay:    (*Attacker).dropRelayedMessage,
}

// forgery is a proposal that the Attacker derived from the inner validator's block original.
type forgery struct {
	original protocol.Hash
	proposal *consensus.Proposal
}

// splitPeers gives all faulty validators the same halves, so that their forgeries add up.
func splitPeers(peers []protocol.ValidatorID) (even, odd []protocol.ValidatorID) {
	for _, peer := range peers {
		if peer%2 == 0 {
			even = append(even, peer)
		} else {
			odd = append(odd, peer)
		}
	}
	return even, odd
}

func (a *Attacker) deriveOtherHash(hash protocol.Hash) protocol.Hash {
	return a.config.Network.Digest("lab-forgery", hash[:])
}

func (a *Attacker) forgeProposal(original *consensus.Proposal, edit func(block *protocol.Block)) *consensus.Proposal {
	forged := *original
	forged.Body.Lock = nil
	edit(&forged.Body.Block)
	forged.Priority.Block = forged.Body.Block.Header.Hash(a.config.Network)
	forged.Priority.Signature = signature.Sign(a.config.Keys.Signing, forged.Priority.Digest(a.config.Network))
	remember(&a.forgeries, forgery{original: original.Priority.Block, proposal: &forged})
	return &forged
}

func (a *Attacker) redirectVote(original *consensus.CommitteeVote, priority consensus.Priority) *consensus.CommitteeVote {
	forged := *original
	forged.Priority = priority
	forged.Signature = signature.Sign(a.config.Keys.Signing, forged.Digest(a.config.Network))
	return &forged
}

// findRival returns another signed priority for the period and parent of priority. It prefers a second
// block of the same proposer.
func (a *Attacker) findRival(priority *consensus.Priority) (rival consensus.Priority, exists bool) {
	for _, other := range a.priorities {
		if other.RoundPeriod == priority.RoundPeriod && other.Parent == priority.Parent && other.Block != priority.Block && (!exists || other.Proposer == priority.Proposer) {
			rival, exists = other, true
		}
	}
	return rival, exists
}

// equivocate signs two blocks wherever the protocol allows one, and shows one to each half of the peers.
func (a *Attacker) equivocate(to []protocol.ValidatorID, message consensus.Message) bool {
	even, odd := splitPeers(to)
	network := a.config.Network
	switch m := message.(type) {
	case *consensus.Priority:
		if m.Proposer != a.config.Self {
			return false
		}
		if m.IsRunnerUp {
			forged := *m
			forged.Block = a.deriveOtherHash(m.Block)
			forged.Signature = signature.Sign(a.config.Keys.Signing, forged.Digest(network))
			a.transmit(odd, &forged)
			a.config.Counters.Add(counters.ConflictingProposals, 1)
		}
		a.transmit(even, m)
	case *consensus.Proposal:
		// One millisecond later, the same batches give a second valid block.
		forged := a.forgeProposal(m, func(block *protocol.Block) { block.Header.Timestamp++ })
		remember(&a.priorities, forged.Priority)
		a.transmit(even, m)
		a.transmit(odd, &forged.Priority, forged)
		a.config.Counters.Add(counters.ConflictingProposals, 1)
	case *consensus.CommitteeVote:
		rival, exists := a.findRival(&m.Priority)
		if !exists {
			return false
		}
		a.transmit(even, m)
		a.transmit(odd, a.redirectVote(m, rival))
		a.config.Counters.Add(counters.ConflictingCommitteeVotes, 1)
	case *consensus.PrepareVote:
		forged := *m
		forged.Block = a.deriveOtherHash(m.Block)
		forged.Signature = a.config.Keys.BLS.Sign(forged.Digest(network))
		a.sendConflictingVotes(even, odd, m, &forged)
	case *consensus.CommitVote:
		forged := *m
		forged.Block = a.deriveOtherHash(m.Block)
		forged.Signature = a.config.Keys.BLS.Sign(forged.Digest(network))
		a.sendConflictingVotes(even, odd, m, &forged)
	default:
		return false
	}
	return true
}

func (a *Attacker) sendConflictingVotes(even, odd []protocol.ValidatorID, original, forged consensus.Message) {
	a.transmit(even, original)
	a.transmit(odd, forged, original)
	a.config.Counters.Add(counters.ConflictingStakeVotes, 1)
}

// withholdBody announces priorities and serves no body. In odd rounds a quarter of the peers get the
// proposal, which splits the committee.
func (a *Attacker) withholdBody(to []protocol.ValidatorID, message consensus.Message) bool {
	switch m := message.(type) {
	case *consensus.Proposal:
		if m.Priority.Round%2 == 1 {
			a.transmit(slices.DeleteFunc(slices.Clone(to), func(peer protocol.ValidatorID) bool { return peer%4 != 0 }), m)
		}
	case *consensus.Body:
	default:
		return false
	}
	return a.countIf(true, counters.WithheldBodies)
}

// delayPriority makes a proposal arrive while the committee votes, so that only some members see it.
func (a *Attacker) delayPriority(to []protocol.ValidatorID, message consensus.Message) bool {
	var priority *consensus.Priority
	switch m := message.(type) {
	case *consensus.Priority:
		priority = m
	case *consensus.Proposal:
		priority = &m.Priority
	}
	if priority == nil || priority.Proposer != a.config.Self {
		return false
	}
	// The share depends on the block, so that every copy of one proposal has the same delay.
	delay := time.Duration(float64(a.selectionTime) * (0.5 + 0.6*float64(priority.Block[0])/256))
	time.AfterFunc(delay, func() { a.transmit(to, message) })
	return a.countIf(true, counters.LatePriorities)
}

// blockCorruptions each break one rule that only full validation detects.
var blockCorruptions = []func(network protocol.Network, block *protocol.Block){
	func(_ protocol.Network, block *protocol.Block) { block.Header.StateHash[0] ^= 1 },
	func(_ protocol.Network, block *protocol.Block) { block.Header.EntriesRoot[0] ^= 1 },
	func(_ protocol.Network, block *protocol.Block) { block.Header.EntryCount++ },
	func(_ protocol.Network, block *protocol.Block) { block.Header.SeedAccumulator[0] ^= 1 },
	func(_ protocol.Network, block *protocol.Block) { block.Header.NextSnapshotHash[0] ^= 1 },
	func(_ protocol.Network, block *protocol.Block) { block.Header.Timestamp += 3_600_000 },
	func(network protocol.Network, block *protocol.Block) {
		block.Manifest = append(slices.Clone(block.Manifest), network.Digest("lab-missing-batch", block.Header.Parent[:]))
		block.Header.ManifestHash, block.Header.ProposedManifestHash = block.Manifest.Hash(network), protocol.Hash{}
	},
}

// proposeInvalidBlock replaces each own proposal with a correctly signed invalid one, and votes for it.
func (a *Attacker) proposeInvalidBlock(to []protocol.ValidatorID, message consensus.Message) bool {
	switch m := message.(type) {
	case *consensus.Priority:
		return m.Proposer == a.config.Self
	case *consensus.Proposal:
		forged := a.forgeProposal(m, func(block *protocol.Block) {
			blockCorruptions[rand.IntN(len(blockCorruptions))](a.config.Network, block)
		})
		a.transmit(to, &forged.Priority, forged)
		return a.countIf(true, counters.InvalidBlocks)
	case *consensus.CommitteeVote:
		if m.Priority.Proposer != a.config.Self {
			return false
		}
		for _, forged := range a.forgeries {
			if forged.original == m.Priority.Block {
				a.transmit(to, a.redirectVote(m, forged.proposal.Priority))
			}
		}
		return true
	}
	return false
}

// sendInvalidVotes sends signatures that decode and do not verify, which cost a receiver the most.
func (a *Attacker) sendInvalidVotes(to []protocol.ValidatorID, message consensus.Message) bool {
	signOtherMessage := func() protocol.BLSSignature { return a.config.Keys.BLS.Sign(protocol.Hash{byte(rand.Int())}) }
	switch m := message.(type) {
	case *consensus.CommitteeVote:
		m.Signature[32] ^= 1
	case *consensus.PrepareVote:
		m.Signature = signOtherMessage()
	case *consensus.CommitVote:
		m.Signature = signOtherMessage()
	case *consensus.TimeoutVote:
		m.Signature = signOtherMessage()
	case *consensus.PrepareQuorum:
		m.Quorum.Signature = signOtherMessage()
	case *consensus.CommitQuorum:
		m.Quorum.Signature = signOtherMessage()
	case *consensus.SeedShares:
		for index := range m.Signatures {
			m.Signatures[index] = signOtherMessage()
		}
	default:
		return false
	}
	for range invalidVoteCopies {
		a.transmit(to, message)
	}
	return a.countIf(true, counters.InvalidVotes)
}

// dropRelayedMessage passes on nothing that other validators signed.
func (a *Attacker) dropRelayedMessage(_ []protocol.ValidatorID, message consensus.Message) bool {
	switch message.(type) {
	case *consensus.Body, *consensus.CommitteeQuorum, *consensus.PrepareQuorum, *consensus.CommitQuorum,
		*consensus.TimeoutQuorum, *consensus.Evidence, *consensus.Seed:
		return a.countIf(true, counters.DroppedRelays)
	}
	return false
}
