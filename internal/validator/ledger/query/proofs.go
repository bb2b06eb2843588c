package query

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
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
	// operationIndexes is sorted. Those entries have no proof.
	operationIndexes []uint32
}

// entryTreeCache keeps the latest built trees, because a firm asks for many receipts of one block.
type entryTreeCache struct {
	mutex      sync.Mutex
	trees      []*entryTree // oldest first
	entryCount int
	// builds lets the requests that one block wakes share its tree.
	builds singleflight.Group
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
func (q *Reader) HasCachedProofs(height uint64) bool { return q.entryTrees.find(height) != nil }

// GetEntryProof returns the proof of a transfer against the header of its block. It reads the whole
// block, unless its tree is cached. An operation has no proof, and gives ErrNotFound.
func (q *Reader) GetEntryProof(key protocol.TransferKey) (*protocol.EntryProof, error) {
	return readHistory(q, func(r *historyReader) (*protocol.EntryProof, error) {
		row, _, err := r.findEntryRow(key)
		if err != nil {
			return nil, err
		}
		return r.buildEntryProof(row)
	})
}

// GetEntryPath returns the salt and the Merkle path of GetEntryProof, for a position that the caller got from this ledger.
// With a cached tree it reads nothing.
func (q *Reader) GetEntryPath(position protocol.Position) (salt protocol.Hash, path []protocol.Hash, err error) {
	tree := q.entryTrees.find(position.Height)
	if tree == nil {
		if tree, err = readHistory(q, func(r *historyReader) (*entryTree, error) { return r.obtainEntryTree(position.Height) }); err != nil {
			return salt, nil, err
		}
	}
	if _, isOperation := slices.BinarySearch(tree.operationIndexes, position.Index); isOperation || int(position.Index) >= len(tree.salts) {
		return salt, nil, fmt.Errorf("%w: block %d has no transfer at index %d", ErrNotFound, position.Height, position.Index)
	}
	return tree.salts[position.Index], tree.merkle.GetPath(int(position.Index)), nil
}

func (r *historyReader) obtainEntryTree(height uint64) (*entryTree, error) {
	cache := &r.reader.entryTrees
	if tree := cache.find(height); tree != nil {
		return tree, nil
	}
	buildTree := func() (*entryTree, error) {
		tree, err := r.buildEntryTree(height)
		if err == nil {
			cache.add(tree)
		}
		return tree, err
	}
	// Only the reader itself is reported to HandleSlowArchiveReads, so no other may wait for it.
	if r.isArchived(height) {
		return buildTree()
	}
	tree, err, _ := cache.builds.Do(fmt.Sprint(height), func() (any, error) { return buildTree() })
	return tree.(*entryTree), err
}

func (r *historyReader) buildEntryProof(target *execution.EntryRow) (*protocol.EntryProof, error) {
	if target.Kind == execution.KindOperation {
		return nil, fmt.Errorf("%w: ID %s is an operation, not a transfer", ErrNotFound, target.ID)
	}
	tree, err := r.obtainEntryTree(target.Height)
	if err != nil {
		return nil, err
	}
	proof := &protocol.EntryProof{
		Firm: target.GetOwner(), Position: target.GetPosition(), Result: target.Result,
		Salt: tree.salts[target.Index], Path: tree.merkle.GetPath(int(target.Index)),
	}
	if err := r.readTransfer(target, &proof.Transfer); err != nil {
		return nil, err
	}
	return proof, nil
}

// readBatchList returns a record that has the manifest and batch addresses of the block at height.
func (r *historyReader) readBatchList(height uint64) (record *blocklog.Record, err error) {
	if !r.isArchived(height) {
		record, err = r.config.Blocks.ReadRecord(height)
		return record, r.config.Blocks.Missing.RequestBlock(err)
	}
	record = new(blocklog.Record)
	record.Manifest, err = r.readArchivedManifest(height)
	record.BatchAddresses = blocklog.ListRelativeAddresses(uint16(len(record.Manifest)))
	return record, err
}

func (r *historyReader) parseBatch(height uint64, record *blocklog.Record, batchIndex int) (*protocol.Batch, error) {
	if !r.isArchived(height) {
		hash := record.Manifest[batchIndex]
		batch, err := r.config.Blocks.ParseBatchAt(hash, record.BatchAddresses[batchIndex])
		return batch, r.config.Blocks.ReportDamage(blocklog.Damage{Height: height, Batch: hash}, err)
	}
	encoded, err := r.readArchivedBatch(height, batchIndex)
	if err != nil {
		return nil, err
	}
	return protocol.ParseBatch(r.config.Network, encoded)
}

func (r *historyReader) buildEntryTree(height uint64) (*entryTree, error) {
	record, err := r.readBatchList(height)
	if err != nil {
		return nil, err
	}
	rows, err := r.readBlockEntries(height)
	if err != nil {
		return nil, err
	}
	salts, leaves := make([]protocol.Hash, 0, len(rows)), make([]protocol.Hash, 0, len(rows))
	// The ledger's own entries precede and follow those of the batches.
	addLedgerEndings := func() {
		for len(leaves) < len(rows) && rows[len(leaves)].IsLedgerEnding() {
			salt, _, leaf := rows[len(leaves)].HashLedgerEnding(r.config.Network, r.config.Genesis.State.Salt, r.head.Registry, height)
			salts, leaves = append(salts, salt), append(leaves, leaf)
		}
	}
	addLedgerEndings()
	// getNextAddress returns 0 unless the next row is of a batch's entry.
	getNextAddress := func() store.Address {
		if len(leaves) == len(rows) || rows[len(leaves)].IsLedgerEnding() {
			return 0
		}
		return record.ResolveAddress(rows[len(leaves)].Content)
	}
	addEntry := func(salt, contentHash protocol.Hash) {
		salts, leaves = append(salts, salt), append(leaves, protocol.HashEntry(r.config.Network, salt, contentHash, rows[len(leaves)].Result))
	}
	// The entries of transactions with a predecessor follow all others, in another order.
	type successorEntry struct{ salt, contentHash protocol.Hash }
	successors := make(map[store.Address]successorEntry)
	for batchIndex, batchAddress := range record.BatchAddresses {
		batch, err := r.parseBatch(height, record, batchIndex)
		if err != nil {
			return nil, err
		}
		for _, entry := range execution.ListEntries(r.config.Network, batch) {
			address, salt := batchAddress+store.RecordHeaderBytes+entry.Content.Address, entry.Transaction.DeriveEntrySalt(r.config.Network, int(entry.Index))
			if entry.Transaction.Predecessor != nil {
				successors[address] = successorEntry{salt, entry.ContentHash}
			} else if address == getNextAddress() { // An entry without a position has no row.
				addEntry(salt, entry.ContentHash)
			}
		}
	}
	for entry, exists := successors[getNextAddress()]; exists; entry, exists = successors[getNextAddress()] {
		addEntry(entry.salt, entry.contentHash)
	}
	if addLedgerEndings(); len(leaves) != len(rows) {
		return nil, fmt.Errorf("block %d has %d entry rows, but its batches match %d", height, len(rows), len(leaves))
	}
	tree := &entryTree{height: height, salts: salts, merkle: protocol.NewMerkleTree(r.config.Network, leaves)}
	for index := range rows {
		if rows[index].Kind == execution.KindOperation {
			tree.operationIndexes = append(tree.operationIndexes, uint32(index))
		}
	}
	return tree, nil
}
