package node_test

import (
	"encoding/binary"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

var runsRelistingFlag = flag.Bool("relisting", false, "run the cluster test that must first certify 2,048 batches")

// recentBatchCount is ledger.maxRecentBatches.
const recentBatchCount = 2048

// relistingProposer proposes a child as soon as it has prepared the parent. The child lists the batch that the
// parent's commit evicts from the recently certified ones.
type relistingProposer struct {
	transport.Messenger
	id protocol.ValidatorID

	mutex          sync.Mutex
	cluster        *nodetest.Cluster // nil until the test starts
	bodies         map[protocol.Hash]*protocol.Block
	newBodies      []*protocol.Block // not yet in bodies; the history root also needs those from before the test starts
	proposalHeight uint64
}

func (p *relistingProposer) Handle(channel transport.Channel, handler transport.Handler) {
	p.Messenger.Handle(channel, func(from protocol.ValidatorID, data []byte) {
		p.observeMessage(channel, slices.Clone(data), false)
		handler(from, data)
	})
}

func (p *relistingProposer) Multicast(channel transport.Channel, to []protocol.ValidatorID, data []byte) {
	if !p.observeMessage(channel, data, true) {
		p.Messenger.Multicast(channel, to, data)
	}
}

func (p *relistingProposer) Broadcast(channel transport.Channel, data []byte) {
	if !p.observeMessage(channel, data, true) {
		p.Messenger.Broadcast(channel, data)
	}
}

// observeMessage reports whether sending the message would reveal the inner validator's rival proposal.
func (p *relistingProposer) observeMessage(channel transport.Channel, data []byte, isOutbound bool) (isRevealing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if channel != transport.Consensus {
		return false
	}
	switch m := require.Value(consensus.DecodeMessage(data)).(type) {
	case *consensus.Body:
		p.newBodies = append(p.newBodies, &m.Block)
	case *consensus.Proposal:
		p.newBodies = append(p.newBodies, &m.Body.Block)
		return m.Priority.Round == p.proposalHeight
	case *consensus.PrepareVote:
		if isOutbound && p.cluster != nil && p.proposalHeight == 0 {
			p.proposeChild(m.Block)
		}
	case *consensus.Priority:
		return m.Round == p.proposalHeight
	case *consensus.CommitteeVote:
		return m.Priority.Round == p.proposalHeight
	case *consensus.Evidence:
		return true
	}
	return false
}

func (p *relistingProposer) proposeChild(parentHash protocol.Hash) {
	for _, body := range p.newBodies {
		p.bodies[body.Header.Hash(p.cluster.Network)] = body
	}
	p.newBodies = nil
	network, genesis, parent := p.cluster.Network, p.cluster.Secrets.Genesis, p.bodies[parentHash]
	if parent == nil || len(parent.Manifest) == 0 {
		return
	}
	var certified protocol.Manifest // up to the parent's parent, newest last
	for block := p.bodies[parent.Header.Parent]; block != nil && len(certified) < recentBatchCount; block = p.bodies[block.Header.Parent] {
		certified = slices.Concat(block.Manifest, certified)
	}
	if len(certified) < recentBatchCount {
		return
	}
	height, secrets := parent.Header.Height+1, p.cluster.Secrets.Validators[p.id]
	proof, _ := sortition.Prove(network, secrets.VRF, p.id, sortition.Draw{RoundSeed: network.DeriveRoundSeed(parent.Header.SeedSignature, height), Role: sortition.RoleProposer})
	block := protocol.Block{Manifest: protocol.Manifest{certified[len(certified)-recentBatchCount]}}
	header := &block.Header
	header.Timestamp, header.Proposer, header.ProposerProof = parent.Header.Timestamp+1, p.id, proof
	// Every entry is a duplicate, so the block stores no batch, has no entry and changes no balance or state row.
	header.ProposedManifestHash, header.ManifestHash = block.Manifest.Hash(network), protocol.Manifest{}.Hash(network)
	prefix := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, height), uint64(header.Timestamp)), 0)
	const stateRowsTag = 3
	header.StateHash = network.Digest("state", parent.Header.StateHash[:], header.EntriesRoot[:], prefix, statetable.AppendRows([]byte{stateRowsTag}, nil))
	var blockHashes []protocol.Hash
	for hash := parentHash; p.bodies[hash] != nil; hash = p.bodies[hash].Header.Parent {
		blockHashes = append(blockHashes, hash)
	}
	slices.Reverse(blockHashes)
	header.HistoryRoot = protocol.ComputeMerkleRoot(network, blockHashes)
	header.CheckpointHash = parent.Header.CheckpointHash
	if verify.FillHeader(network, &genesis.Parameters, &parent.Header, header) != nil {
		return
	}
	priority := consensus.Priority{RoundPeriod: consensus.RoundPeriod{Round: height}, Parent: parentHash, Block: header.Hash(network), Proposer: p.id, Proof: proof}
	priority.Signature = signature.Sign(secrets.Signing, priority.Digest(network))
	p.proposalHeight = height
	p.Messenger.Broadcast(transport.Consensus, consensus.EncodeMessage(&consensus.Proposal{Priority: priority, Body: consensus.Body{Block: block}}))
}

// takeCertifiedProposal reports whether the proposal was certified. If another block was, it allows a new one.
func (p *relistingProposer) takeCertifiedProposal(observerID protocol.ValidatorID) bool {
	appliedHeight := p.cluster.GetStatus(observerID).Height
	p.mutex.Lock()
	height := p.proposalHeight
	isDecided := height != 0 && height <= appliedHeight
	if isDecided {
		p.proposalHeight = 0
	}
	p.mutex.Unlock()
	if !isDecided {
		return false
	}
	header := p.cluster.GetBlock(observerID, height).Header
	return header.Proposer == p.id && header.Period == 0 && header.EntryCount == 0
}

func TestProposalOfTheOldestRecentBatchIsCertifiedAndStopsNoValidator(t *testing.T) {
	if !*runsRelistingFlag {
		t.Skip("needs -relisting")
	}
	proposer := &relistingProposer{id: 0, bodies: make(map[protocol.Hash]*protocol.Block)}
	nodetest.Run(t, validatorCount, func(id protocol.ValidatorID, options *node.Options) {
		if id == proposer.id {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				proposer.Messenger = inner
				return proposer
			}
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		proposer.mutex.Lock()
		proposer.cluster = c
		proposer.mutex.Unlock()
		honest := c.ListValidators(proposer.id)
		for deadline := time.Now().Add(time.Hour); !proposer.takeCertifiedProposal(honest[0]); time.Sleep(nodetest.RoundInterval) {
			if time.Now().After(deadline) {
				t.Fatal("no proposal of an old batch was certified within an hour of virtual time")
			}
			if c.GetStatus(honest[0]).Height == 0 {
				t.Fatalf("validator %d shows no head", honest[0])
			}
			c.StartLoad(nodetest.Load{Duration: nodetest.RoundInterval, Interval: 53 * time.Millisecond, Validators: honest})
		}
		if blockCount, _ := c.MeasureBlockGaps(honest[0], 5*nodetest.RoundInterval); blockCount < 4 {
			t.Errorf("%d blocks followed in 5 round intervals, expected at least 4", blockCount)
		}
	})
}
