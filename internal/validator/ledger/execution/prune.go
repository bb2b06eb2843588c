package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A transaction that takes no position changes nothing, so a block without it has the same execution. Only that
// pruned block is stored, and each of its transactions is charged to its signer. See journal/decisions/allowances.md.

// pruneBatches replaces x.Batches by those that are stored, and makes the rows refer to them.
func (x *blockRun) pruneBatches() {
	if x.skippedCount == 0 {
		return
	}
	_ = parallel.RunChunks(len(x.proposed), x.countBatchesPerTask(), func(start, end int) error {
		for index := start; index < end; index++ {
			x.Batches[index] = x.pruneBatch(x.Batches[index], x.partRows[index])
		}
		return nil
	})
	var stored []*protocol.Batch
	for index, batch := range x.Batches {
		if batch == nil {
			continue
		}
		for _, part := range x.partRows[index] {
			for row := part.start; len(stored) != index && row < part.end; row++ {
				if x.Rows[row].Content.Length > 0 {
					x.Rows[row].BatchIndex = uint16(len(stored))
				}
			}
		}
		stored = append(stored, batch)
	}
	x.Batches = stored
}

// pruneBatch returns the transactions of batch that contain the content of one of its rows, or nil if there is none.
// It makes the rows' addresses relative to the result.
func (x *blockRun) pruneBatch(batch *protocol.Batch, parts []rowRange) *protocol.Batch {
	var rows []Row
	keptIndexes := make([]int, 0, len(batch.Transactions))
	transactionEnd, removedBytes := store.Address(batchPrefixBytes), store.Address(0)
	for index := range batch.Transactions {
		transaction, hasRow := &batch.Transactions[index], false
		transactionEnd += store.Address(len(transaction.Encoded))
		for ; len(rows) == 0 && len(parts) > 0; parts = parts[1:] {
			rows = x.Rows[parts[0].start:parts[0].end]
		}
		// A row without content has address 0, and follows the row of its operation.
		for ; len(rows) > 0 && rows[0].Content.Address < transactionEnd; rows = rows[1:] {
			if rows[0].Content.Length > 0 {
				rows[0].Content.Address, hasRow = rows[0].Content.Address-removedBytes, true
			}
		}
		if hasRow {
			keptIndexes = append(keptIndexes, index)
		} else {
			removedBytes += store.Address(len(transaction.Encoded))
		}
	}
	switch len(keptIndexes) {
	case 0:
		return nil
	case len(batch.Transactions):
		return batch
	}
	kept, encodings := make([]protocol.Transaction, len(keptIndexes)), make([][]byte, len(keptIndexes))
	for index, keptIndex := range keptIndexes {
		kept[index], encodings[index] = batch.Transactions[keptIndex], batch.Transactions[keptIndex].Encoded
	}
	encoded := protocol.EncodeBatch(encodings)
	return &protocol.Batch{Hash: protocol.HashBatch(x.network, encoded), Encoded: encoded, Transactions: kept}
}

func listHashes(batches []*protocol.Batch) protocol.Manifest {
	manifest := make(protocol.Manifest, len(batches))
	for index, batch := range batches {
		manifest[index] = batch.Hash
	}
	return manifest
}
