package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A transaction that takes no position changes nothing, so a block without it has the same execution. Only that
// pruned block is stored, and each of its transactions is charged to its signer. See journal/decisions/allowances.md.

// batchEnd is the number of rows and of positions of a block up to the end of one batch.
type batchEnd struct{ rowCount, positionCount int }

// pruneBatches replaces x.Batches by those that are stored, and makes the rows refer to them.
func (x *blockRun) pruneBatches() {
	if x.batchEnds[len(x.proposed)].positionCount-x.batchEnds[0].positionCount == x.proposedEntryCount {
		return
	}
	getRows := func(index int) []Row { return x.Rows[x.batchEnds[index].rowCount:x.batchEnds[index+1].rowCount] }
	_ = parallel.RunChunks(len(x.proposed), x.countBatchesPerTask(), func(start, end int) error {
		for index := start; index < end; index++ {
			if positionCount := x.batchEnds[index+1].positionCount - x.batchEnds[index].positionCount; positionCount < len(x.proposed[index].Entries) {
				x.Batches[index] = pruneBatch(x.network, x.Batches[index], getRows(index))
			}
		}
		return nil
	})
	var stored []*protocol.Batch
	for index, batch := range x.Batches {
		if batch == nil {
			continue
		}
		for rows, row := getRows(index), 0; len(stored) != index && row < len(rows); row++ {
			if rows[row].Content.Length > 0 {
				rows[row].BatchIndex = uint16(len(stored))
			}
		}
		stored = append(stored, batch)
	}
	x.Batches = stored
}

// pruneBatch returns the transactions of batch that contain the content of one of its rows, or nil if there is none.
// It makes the rows' addresses relative to the result.
func pruneBatch(network protocol.Network, batch *protocol.Batch, rows []Row) *protocol.Batch {
	var kept []protocol.Transaction
	var encodings [][]byte
	transactionEnd, removedBytes := store.Address(batchPrefixBytes), store.Address(0)
	for index := range batch.Transactions {
		transaction, hasRow := &batch.Transactions[index], false
		transactionEnd += store.Address(len(transaction.Encoded))
		// A row without content has address 0, and follows the row of its operation.
		for ; len(rows) > 0 && rows[0].Content.Address < transactionEnd; rows = rows[1:] {
			if rows[0].Content.Length > 0 {
				rows[0].Content.Address, hasRow = rows[0].Content.Address-removedBytes, true
			}
		}
		if hasRow {
			kept, encodings = append(kept, *transaction), append(encodings, transaction.Encoded)
		} else {
			removedBytes += store.Address(len(transaction.Encoded))
		}
	}
	switch len(kept) {
	case 0:
		return nil
	case len(batch.Transactions):
		return batch
	}
	encoded := protocol.EncodeBatch(encodings)
	return &protocol.Batch{Hash: protocol.HashBatch(network, encoded), Encoded: encoded, Transactions: kept}
}

func listHashes(batches []*protocol.Batch) protocol.Manifest {
	manifest := make(protocol.Manifest, len(batches))
	for index, batch := range batches {
		manifest[index] = batch.Hash
	}
	return manifest
}
