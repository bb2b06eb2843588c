package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// recentBlockCount blocks' batches are served by hash and need no download if a block lists them again.
const recentBlockCount = 16

var blockLimits = dataplane.BlockLimits{ByteCount: 160 << 20, BatchCount: 2048, EntryCount: 1 << 19}

// batch is shared by all validators. Only the code between two steps changes it.
type batch struct {
	dataplane.Batch
	transfers []*transfer
	isInvalid bool
	// height is that of the first block that lists it, or 0.
	height uint64
	// validatedStake sums the validators that have stored it.
	validatedStake uint64
}

// codeword stands for the shards of a batch, which have no bytes. A shard with a proof is a corrupted one.
type codeword struct {
	header erasure.Header
	batch  *batch
}

func (c *codeword) Verify(shard *erasure.Shard) bool { return shard.Proof == nil }

func (c *codeword) Add(shard *erasure.Shard) bool { return c.Verify(shard) }

func (c *codeword) GetShard(index int) erasure.Shard {
	return erasure.Shard{Header: c.header, Index: index}
}

// storage is a validator's ledger.
type storage struct {
	// appliedTimes has an element for each applied block.
	appliedTimes []time.Duration
	// A retained batch was dropped while a candidate lists it, or was in the vote record at a restart.
	pending, retained map[*batch]bool
	// newCodewords and storedBatches are this step's, and are published after it.
	newCodewords  []*codeword
	storedBatches []*batch
	lastSequence  uint64
	// decisions are this step's too.
	decisions []consensus.ApplyBlock
	votes     voteStorage
}

// GetHeight implements catchup.Host.
func (n *node) GetHeight() uint64 { return uint64(len(n.appliedTimes)) }

func (n *node) hasApplied(height uint64) bool { return height != 0 && height <= n.GetHeight() }

func (n *node) hasBatch(b *batch) bool {
	return n.pending[b] || n.retained[b] || n.isRecent(b)
}

func (n *node) isRecent(b *batch) bool {
	return n.hasApplied(b.height) && b.height+recentBlockCount > n.GetHeight()
}

func (n *node) hasNewTransfer(b *batch) bool {
	return slices.ContainsFunc(b.transfers, func(t *transfer) bool { return !n.hasApplied(t.height) })
}

// storeBatch returns what the Core is told of b.
func (n *node) storeBatch(b *batch) *dataplane.Batch {
	if !n.hasBatch(b) {
		n.storedBatches = append(n.storedBatches, b)
	}
	if !n.isRecent(b) {
		n.pending[b] = true
	}
	if n.simulator.OmitsUnusedEntries && !n.isGateway && !n.isBatcher() {
		return &dataplane.Batch{Hash: b.Hash, ByteCount: b.ByteCount, Content: b.Content}
	}
	return &b.Batch
}

func (n *node) dropBatch(b *batch) {
	if n.pending[b] && n.isListed(b) {
		n.retained[b] = true
	}
	delete(n.pending, b)
}

// loseBatches keeps only those of the vote record, as a restart does.
func (n *node) loseBatches() {
	retained := make(map[*batch]bool)
	for _, manifest := range n.votes.record.Retained {
		for _, hash := range manifest {
			if b := n.simulator.batches[hash]; n.pending[b] || n.retained[b] {
				retained[b] = true
			}
		}
	}
	n.pending, n.retained = make(map[*batch]bool), retained
}

// newBatch returns a batch that other validators can look up once encodeBatch has returned and the step has ended.
func (n *node) newBatch(transfers []*transfer) *batch {
	b, digest := &batch{transfers: transfers}, sha256.New()
	for index, t := range transfers {
		b.AddTransaction(index, t.Firm, t.IsOperation)
		b.Entries, b.ByteCount = append(b.Entries, t.Entry), b.ByteCount+t.ByteCount
		digest.Write(binary.BigEndian.AppendUint64(nil, t.Fingerprint))
	}
	b.Hash = protocol.Hash(digest.Sum(nil))
	if known := n.simulator.batches[b.Hash]; known != nil {
		return known
	}
	return b
}

func (n *node) encodeBatch(b *batch, header erasure.Header, parity dataplane.Parity) *codeword {
	header.Length, header.ShardCount, header.HashPrefix = b.ByteCount, parity.CountShards(b.ByteCount), dataplane.GetHashPrefix(b.Hash)
	if n.isByzantine {
		// The attack and the Core share one series.
		n.lastSequence = max(n.lastSequence+1, uint64(n.now.Microseconds()))
		header.Sequence = n.lastSequence
	}
	c := &codeword{header, b}
	n.newCodewords = append(n.newCodewords, c)
	return c
}

// publishBatches runs between two steps.
func (s *simulator) publishBatches() {
	for _, n := range s.nodes {
		for _, c := range n.newCodewords {
			if known := s.batches[c.batch.Hash]; known != nil && known != c.batch {
				n.replaceBatch(c.batch, known)
				c.batch = known
			}
			s.codewords[c.header.ID], s.batches[c.batch.Hash] = c, c.batch
			s.recordBroadcast(n, c.batch)
		}
		for _, b := range n.storedBatches {
			b.validatedStake += n.Stake
		}
		n.newCodewords, n.storedBatches = n.newCodewords[:0], n.storedBatches[:0]
	}
}

// replaceBatch merges two equal batches that were built in one step.
func (n *node) replaceBatch(duplicate, known *batch) {
	if n.pending[duplicate] {
		delete(n.pending, duplicate)
		n.pending[known] = true
	}
}
