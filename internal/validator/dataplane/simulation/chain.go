package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A proposer can be a batcher for batcherTurnCount turns, each of a round or of minTurnTime.
const batcherTurnCount, minTurnTime = 3, time.Second

// block is a certified block, which all validators share.
type block struct {
	certified *protocol.CertifiedBlock
	hash      protocol.Hash
	height    uint64
	manifest  protocol.Manifest
	// batches is parallel to manifest.
	batches       []*batch
	transferCount int
	proposer      *node
	// certifiedTime is when the first validator had the certificate.
	proposedTime, certifiedTime time.Duration
}

func (s *simulator) getHeight() uint64 { return uint64(len(s.chain)) }

func (s *simulator) isQuorum(stake uint64) bool { return 3*stake > 2*s.totalStake }

func (s *simulator) sumStake(isCounted func(*node) bool) (stake uint64) {
	for _, n := range s.nodes {
		if isCounted(n) {
			stake += n.Stake
		}
	}
	return stake
}

// publishBlocks runs between two steps.
func (s *simulator) publishBlocks() {
	for _, n := range s.nodes {
		for _, decision := range n.decisions {
			if height := decision.Block.Header.Height; height > s.getHeight() {
				s.appendBlock(decision)
			} else if s.chain[height-1].hash != decision.Hash {
				s.reportViolation(CheckCertified, "validator %d has certified another block at height %d", n.ID, height)
			}
		}
		n.decisions = n.decisions[:0]
	}
}

func (s *simulator) appendBlock(decision consensus.ApplyBlock) {
	header := &decision.Block.Header
	b := &block{
		certified: decision.Block, hash: decision.Hash, height: header.Height, manifest: decision.Block.Manifest,
		transferCount: s.countTransfers(decision.Block.Manifest), proposer: s.nodes[header.Proposer],
		proposedTime: toScenarioTime(header.Timestamp), certifiedTime: s.now,
	}
	b.proposer.proposedHeight, s.chain = b.height, append(s.chain, b)
	certifiedCount := 0
	for _, hash := range b.manifest {
		listed := s.batches[hash]
		b.batches = append(b.batches, listed)
		if listed.height == 0 {
			listed.height = b.height
		}
		for _, t := range listed.transfers {
			if t.height == 0 {
				t.height = b.height
				if !t.isSpam {
					certifiedCount++
				}
			}
		}
	}
	s.recordBlock(b, certifiedCount)
}

// isBatcher reports whether n has proposed in the turns that can make it a batcher.
func (n *node) isBatcher() bool {
	s := n.simulator
	return n.proposedHeight != 0 && n.proposedHeight+batcherTurnCount*uint64(max(minTurnTime/s.RoundInterval, 1)) > s.getHeight()
}
