package ledger

import (
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A cached entry takes 96 bytes, so the cache holds 12 MiB, which is 16 blocks at the peak load, or one larger block.
const (
	maxCachedTrees       = 16
	maxCachedTreeEntries = 128 << 10
)

// entryTree has what the proofs of one block need, by entry index. It never changes.
type entryTree struct {
	height uint64
	salts  []protocol.Hash
	merkle protocol.MerkleTree
}

// entryTreeCache keeps the latest built trees, because a firm asks for many receipts of one block.
type entryTreeCache struct {
	mutex      sync.Mutex
	trees      []*entryTree // oldest first
	entryCount int
}

func (c *entryTreeCache) findLocked(height uint64) *entryTree {
	if index := slices.IndexFunc(c.trees, func(tree *entryTree) bool { return tree.height == height }); index >= 0 {
		return c.trees[index]
	}
	return nil
}

func (c *entryTreeCache) find(height uint64) *entryTree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findLocked(height)
}

func (c *entryTreeCache) add(tree *entryTree) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.findLocked(tree.height) != nil {
		return
	}
	c.trees, c.entryCount = append(c.trees, tree), c.entryCount+len(tree.salts)
	for len(c.trees) > maxCachedTrees || c.entryCount > maxCachedTreeEntries && len(c.trees) > 1 {
		c.entryCount -= len(c.trees[0].salts)
		c.trees = slices.Delete(c.trees, 0, 1)
	}
}

// HasCachedProofs reports whether GetEntryProof would now answer for the block at height without reading all of it.
func (l *Ledger) HasCachedProofs(height uint64) bool { return l.entryTrees.find(height) != nil }

// GetEntryProof returns the proof of a transfer against the header of its block. It reads the whole
// block, unless its tree is cached. An operation has no proof, and gives ErrNotFound.
func (l *Ledger) GetEntryProof(key protocol.TransferKey) (*protocol.EntryProof, error) {
	return readHistory(l, func(r *historyReader) (*protocol.EntryProof, error) { return r.buildEntryProof(key) })
}

func (r *historyReader) buildEntryProof(key protocol.TransferKey) (*protocol.EntryProof, error) {
	l := r.ledger
	target, err := r.findEntryRow(key)
	if err != nil {
		return nil, err
	}
	if target.Kind == execution.KindOperation {
		return nil, fmt.Errorf("%w: ID %s is an operation, not a transfer", ErrNotFound, key.ID)
	}
	tree := l.entryTrees.find(target.Height)
	if tree == nil {
		if tree, err = r.buildEntryTree(target.Height); err != nil {
			return nil, err
		}
		l.entryTrees.add(tree)
	}
	proof := &protocol.EntryProof{
		Firm: key.Firm, Position: target.GetPosition(), Result: target.Result,
		Salt: tree.salts[target.Index], Path: tree.merkle.GetPath(int(target.Index)),
	}
	if err := r.readTransfer(target, &proof.Transfer); err != nil {
		return nil, err
	}
	return proof, nil
}

// readBatchList returns a record that has the manifest and batch addresses of the block at height.
func (r *historyReader) readBatchList(height uint64) (record *blockRecord, err error) {
	if !r.isArchived(height) {
		record, err = r.ledger.readBlockRecord(height)
		return record, r.ledger.missing.requestBlock(err)
	}
	record = new(blockRecord)
	record.Manifest, err = r.readArchivedManifest(height)
	record.batchAddresses = listRelativeAddresses(uint16(len(record.Manifest)))
	return record, err
}

func (r *historyReader) parseBatch(height uint64, record *blockRecord, batchIndex int) (*protocol.Batch, error) {
	if !r.isArchived(height) {
		hash := record.Manifest[batchIndex]
		batch, err := r.ledger.parseStoredBatch(&batchRecord{hash: hash, address: record.batchAddresses[batchIndex]})
		return batch, r.ledger.reportDamage(Damage{Height: height, Batch: hash}, err)
	}
	encoded, err := r.readArchivedBatch(height, batchIndex)
	if err != nil {
		return nil, err
	}
	return protocol.ParseBatch(r.ledger.network, encoded)
}

func (r *historyReader) buildEntryTree(height uint64) (*entryTree, error) {
	l := r.ledger
	record, err := r.readBatchList(height)
	if err != nil {
		return nil, err
	}
	rows, err := r.readBlockEntries(height)
	if err != nil {
		return nil, err
	}
	salts, leaves := make([]protocol.Hash, 0, len(rows)), make([]protocol.Hash, 0, len(rows))
	for batchIndex, address := range record.batchAddresses {
		batch, err := r.parseBatch(height, record, batchIndex)
		if err != nil {
			return nil, err
		}
		for _, entry := range execution.ListEntries(l.network, batch) {
			// An entry without a position has no row.
			if len(leaves) == len(rows) || record.resolveAddress(rows[len(leaves)].Content) != address+store.RecordHeaderBytes+entry.Content.Address {
				continue
			}
			salt := entry.Transaction.DeriveEntrySalt(l.network, int(entry.Index))
			salts, leaves = append(salts, salt), append(leaves, protocol.HashEntry(l.network, salt, entry.ContentHash, rows[len(leaves)].Result))
		}
	}
	if len(leaves) != len(rows) {
		return nil, fmt.Errorf("block %d has %d entry rows, but its batches match %d", height, len(rows), len(leaves))
	}
	return &entryTree{height: height, salts: salts, merkle: protocol.NewMerkleTree(l.network, leaves)}, nil
}
