package index

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// minRetainedBlocks stay in memory after their flush, so that a batch's lookups on arrival serve its execution.
const minRetainedBlocks = 3

// GetRowKey returns the value of row in the key table.
func GetRowKey(row *execution.EntryRow) protocol.TransferKey {
	if !row.HasKey() {
		return keytable.NoKey
	}
	return row.GetKey()
}

// AddBlock writes the rows of the block after v, without syncing them, and returns its view. It takes the Hash, Address
// and NextSnapshotEpoch of row, and the Timestamp, Rows, Keys, Balances, StateChanges and Batches of executed.
func (v *View) AddBlock(row BlockRow, batchAddresses []store.Address, executed *execution.Execution) (*View, error) {
	x, rows := v.index, executed.Rows
	added := &layer{height: v.Height + 1, firstRow: v.RowCount, keys: executed.Keys, balances: executed.Balances}
	var parts errgroup.Group
	parts.Go(func() error { added.postings = BuildPostings(rows, added.firstRow); return nil })
	parts.Go(func() error { row.RowsHash = HashRows(x.Network, rows); return nil })
	parts.Go(func() error {
		keys := make([]protocol.TransferKey, len(rows))
		for index := range rows {
			keys[index] = GetRowKey(&rows[index].EntryRow)
		}
		return x.Keys.Write(added.firstRow, keys)
	})
	parts.Go(func() error { return x.writeBatchRows(v.BatchRowCount, batchAddresses) })
	parts.Go(func() error { return x.writeEntryRows(added, rows, batchAddresses) })
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	row.Timestamp = executed.Timestamp
	next, err := v.AddSummary(row, uint64(len(rows)))
	if err != nil {
		return nil, err
	}
	next.BatchRowCount += uint64(len(batchAddresses))
	for _, batch := range executed.Batches {
		next.ByteCount += uint64(len(batch.Encoded))
	}
	if len(added.keys.Entries) > 0 || len(added.balances.Entries) > 0 || executed.StateChanges.CountRows() > 0 {
		attachFilter(added, next.layers)
		next.layers = slices.Concat([]*layer{added}, next.layers)
		next.overlay = slices.Concat(execution.Overlay{{Keys: &added.keys, Balances: &added.balances, State: executed.StateChanges}}, next.overlay)
	}
	return next, nil
}

func (x *Index) writeEntryRows(added *layer, rows []execution.Row, batchAddresses []store.Address) error {
	return parallel.RunChunks(len(rows), execution.ChunkEntries, func(start, end int) error {
		var stored execution.EntryRow
		return writeRows(&x.entries, added.firstRow+uint64(start), end-start, func(index int) codec.Message {
			executed := &rows[start+index]
			stored = executed.EntryRow
			stored.Height = added.height
			if stored.Content.Length > 0 {
				stored.Content.Address += batchAddresses[executed.BatchIndex] + store.RecordHeaderBytes
			}
			return &stored
		})
	})
}

// AddSummary is AddBlock for a block below the floor, whose rows are in history segments only. It sets the row ranges of row.
// The caller writes the block's keys to Index.Keys, and lookups find them after the next Flush.
func (v *View) AddSummary(row BlockRow, rowCount uint64) (*View, error) {
	x, next := v.index, *v
	next.Height, next.RowCount = v.Height+1, v.RowCount+rowCount
	row.FirstRow, row.EndRow, row.FirstBatchRow = v.RowCount, next.RowCount, v.BatchRowCount
	next.baseHeight = max(v.baseHeight, min(x.previousFlushedHeight.Load(), max(next.Height, minRetainedBlocks)-minRetainedBlocks))
	layerCount := v.countLayersAbove(next.baseHeight)
	next.layers, next.overlay = slices.Clone(v.layers[:layerCount]), slices.Clone(v.overlay[:layerCount])
	return &next, writeRows(&x.blocks, v.Height, 1, func(int) codec.Message { return &row })
}

// AddBalances stores the balances of distinct accounts, in Key and Value, and overwrites balances. It is for an
// import: no block may await a Flush, and no batch may have a prefetch.
func (x *Index) AddBalances(balances []sortedruns.Record) error { return x.PrepareBalances(balances)() }

// PrepareBalances is the part of AddBalances that changes no state, and so may overlap an earlier write. The caller calls write for the rest.
func (x *Index) PrepareBalances(balances []sortedruns.Record) (write func() error) {
	for index := range balances {
		balances[index].Key = x.HashAccount(protocol.AccountID(balances[index].Key))
	}
	balances = sortedruns.SortRecords(balances)
	return func() error {
		x.balanceCache.addBalances(balances)
		return x.balances.AddSorted(balances)
	}
}
