package batchstore

import (
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The last MaxRecentBatches certified batches can be found without their height, and so can all of the last MinRecentBlocks.
const (
	MaxRecentBatches = 2048
	MinRecentBlocks  = ReplacedBatchHeights
)

// batchTable is the one owner of the lifetime of the batches that a manifest may list. A batch stays while
// any field of its heldBatch refers to it. Only a pending batch keeps its content in memory.
//
// The methods do no I/O. They return the records that the caller must write or discard.
type batchTable struct {
	mutex         sync.Mutex
	batches       map[protocol.Hash]*heldBatch
	recentOrder   []protocol.Hash      // oldest first
	recentLengths [MinRecentBlocks]int // of the manifests, by height
	appliedHeight uint64
}

type heldBatch struct {
	// record is nil while the batch is awaited, and after damage.
	record *batchRecord

	// pending is set from AddBatch until DropBatch or the batch's certification.
	pending *execution.Batch
	// retainedHeight is the highest height for which RetainBatches listed the batch.
	retainedHeight uint64
	isInVoteRecord bool
	recentCount    int // its occurrences in recentOrder
}

func newBatchTable() *batchTable { return &batchTable{batches: make(map[protocol.Hash]*heldBatch)} }

// ensureBatch needs t.mutex.
func (t *batchTable) ensureBatch(hash protocol.Hash) *heldBatch {
	held := t.batches[hash]
	if held == nil {
		held = new(heldBatch)
		t.batches[hash] = held
	}
	return held
}

func (t *batchTable) isReferenced(held *heldBatch) bool {
	return held.pending != nil || held.retainedHeight > t.appliedHeight || held.isInVoteRecord || held.recentCount > 0
}

// removeUnreferenced needs t.mutex.
func (t *batchTable) removeUnreferenced() (released []*batchRecord) {
	for hash, held := range t.batches {
		if t.isReferenced(held) {
			continue
		}
		delete(t.batches, hash)
		if held.record != nil {
			released = append(released, held.record)
		}
	}
	return released
}

// findBatch returns the zero value for an unknown hash.
func (t *batchTable) findBatch(hash protocol.Hash) heldBatch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held := t.batches[hash]; held != nil {
		return *held
	}
	return heldBatch{}
}

func (t *batchTable) listBatches() []heldBatch {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	batches := make([]heldBatch, 0, len(t.batches))
	for _, held := range t.batches {
		batches = append(batches, *held)
	}
	return batches
}

func (h *heldBatch) isPendingOrCertified() bool {
	return h.pending != nil || h.record != nil && h.record.certifiedHeight != 0
}

// addPending returns the batch's record, or nil if the batch is pending or certified already.
func (t *batchTable) addPending(batch *execution.Batch) *batchRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.ensureBatch(batch.Hash)
	if held.isPendingOrCertified() {
		return nil
	}
	if held.record == nil {
		held.record = newBatchRecord(batch.Batch)
	}
	held.pending = batch
	return held.record
}

// dropPending returns the record of a batch that was pending, or nil, and whether the batch stays.
func (t *batchTable) dropPending(hash protocol.Hash) (record *batchRecord, isRetained bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.batches[hash]
	if held == nil || held.pending == nil {
		return nil, false
	}
	held.pending = nil
	if isRetained = t.isReferenced(held); !isRetained {
		delete(t.batches, hash)
	}
	return held.record, isRetained
}

// retainManifest reports whether every batch of manifest is held, or height is applied.
func (t *batchTable) retainManifest(height uint64, manifest protocol.Manifest) (isComplete bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if height <= t.appliedHeight {
		return true
	}
	isComplete = true
	for _, hash := range manifest {
		held := t.ensureBatch(hash)
		held.retainedHeight = max(held.retainedHeight, height)
		isComplete = isComplete && held.record != nil
	}
	return isComplete
}

// claimRecords returns the record of each batch of the block at height, and retains it until that height is
// applied. A batch that was dropped or damaged since its execution gets a new record.
func (t *batchTable) claimRecords(height uint64, batches []*protocol.Batch) []*batchRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	records := make([]*batchRecord, len(batches))
	for index, batch := range batches {
		held := t.ensureBatch(batch.Hash)
		if held.record == nil {
			held.record = newBatchRecord(batch)
		}
		held.retainedHeight, records[index] = max(held.retainedHeight, height), held.record
	}
	return records
}

// markCertified makes the batches of an applied block the most recent ones, and ends the retention for its height.
func (t *batchTable) markCertified(block *blocklog.Record) (released []*batchRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.appliedHeight = block.Header.Height
	for index, hash := range block.Manifest {
		held := t.ensureBatch(hash)
		held.record = &batchRecord{hash: hash, certifiedHeight: t.appliedHeight, address: block.BatchAddresses[index], isPermanent: true}
		held.pending = nil
		held.recentCount++
	}
	t.recentOrder = append(t.recentOrder, block.Manifest...)
	t.recentLengths[t.appliedHeight%MinRecentBlocks] = len(block.Manifest)
	keptCount := 0
	for _, length := range t.recentLengths {
		keptCount += length
	}
	for ; len(t.recentOrder) > max(keptCount, MaxRecentBatches); t.recentOrder = t.recentOrder[1:] {
		t.batches[t.recentOrder[0]].recentCount--
	}
	return t.removeUnreferenced()
}

// addToVoteRecord marks the held batches of manifests, and returns their records.
func (t *batchTable) addToVoteRecord(manifests []protocol.Manifest) (records []*batchRecord, isListed map[protocol.Hash]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isListed = make(map[protocol.Hash]bool)
	for _, manifest := range manifests {
		for _, hash := range manifest {
			if held := t.batches[hash]; held != nil && held.record != nil && !isListed[hash] {
				held.isInVoteRecord, isListed[hash] = true, true
				records = append(records, held.record)
			}
		}
	}
	return records, isListed
}

// limitVoteRecord unmarks the batches that the durable vote record no longer lists.
func (t *batchTable) limitVoteRecord(isListed map[protocol.Hash]bool) (released []*batchRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for hash, held := range t.batches {
		held.isInVoteRecord = isListed[hash]
	}
	return t.removeUnreferenced()
}

// restoreVoteBatch adds a batch of the stored vote record. record is nil if the table has the batch, and pending
// may be nil.
func (t *batchTable) restoreVoteBatch(hash protocol.Hash, record *batchRecord, pending *execution.Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	held := t.ensureBatch(hash)
	if held.isInVoteRecord = true; record != nil {
		held.record, held.pending = record, pending
	}
}

// forgetRecord makes a batch with a damaged record count as missing, so that it is fetched again.
func (t *batchTable) forgetRecord(record *batchRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if held := t.batches[record.hash]; held != nil && held.record == record {
		held.record, held.pending = nil, nil
	}
}

// forgetCertifiedUpTo makes the batches count as missing that only blocks up to height need.
func (t *batchTable) forgetCertifiedUpTo(height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range t.batches {
		if record := held.record; record != nil && record.certifiedHeight != 0 && record.certifiedHeight <= height && held.retainedHeight <= t.appliedHeight && !held.isInVoteRecord {
			held.record = nil
		}
	}
}
