package index

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Flush writes the IDs, balances, state rows and postings of the blocks up to v to runs, so that later views need not keep them in memory.
func (v *View) Flush(ctx context.Context) error {
	x := v.index
	flushedHeight := x.flushedHeight.Load()
	layers := v.layers[:v.countLayersAbove(flushedHeight)]
	x.flushingHeight.Store(v.Height)
	x.previousFlushedHeight.Store(flushedHeight)
	var parts errgroup.Group
	parts.Go(func() error { return x.ids.Extend(ctx, v.RowCount) })
	parts.Go(func() error { return x.flushStateChanges(v.overlay[:len(layers)]) })
	parts.Go(func() error {
		balances := make(chan []sortedruns.Record, 1)
		go func() { balances <- listBalances(layers) }()
		// checkStoredBalance relies on this order.
		if err := x.postings.Add(x.listPostings(layers)); err != nil {
			return err
		}
		records := <-balances
		x.balanceCache.addBalances(records)
		return x.balances.AddSorted(records)
	})
	if err := parts.Wait(); err != nil {
		return x.checkError(err)
	}
	x.flushedHeight.Store(v.Height)
	x.requestMerges()
	return nil
}

func (x *Index) listPostings(layers []*layer) []sortedruns.Record {
	recordCount := 0
	for _, source := range layers {
		recordCount += len(source.postings.Accounts) + len(source.postings.Feeds)
	}
	records := make([]sortedruns.Record, 0, recordCount)
	// In this order the cursors of a key ascend, which saves most of its sorting.
	for _, source := range slices.Backward(layers) {
		records = append(append(records, source.postings.Accounts...), source.postings.Feeds...)
	}
	for index := range records {
		records[index].Key = x.HashAccount(protocol.AccountID(records[index].Key))
	}
	return records
}

// listBalances returns the newest balance of each account, in the order of their hashes.
func listBalances(layers []*layer) []sortedruns.Record {
	recordCount := 0
	for _, source := range layers {
		recordCount += len(source.balances.Entries)
	}
	records := make([]sortedruns.Record, 0, recordCount)
	for _, source := range layers {
		for _, entry := range source.balances.Entries {
			records = append(records, sortedruns.Record{Key: entry.Hash, Value: uint64(entry.Value)})
		}
	}
	return sortedruns.SortDistinctRecords(records)
}

// Save flushes v, makes its files durable, and calls saveFiles to store their list. It then removes the files that only
// earlier lists name.
func (v *View) Save(ctx context.Context, saveFiles func(Files) error) error {
	if err := v.Flush(ctx); err != nil {
		return err
	}
	x, files := v.index, Files{RowCount: v.RowCount, BatchRowCount: v.BatchRowCount}
	var removeIDs, removeBalances, removePostings, removeStateRuns func() error
	files.IDs, removeIDs = x.ids.GetState()
	files.Balances, removeBalances = x.balances.ListRuns()
	files.Postings, removePostings = x.postings.ListRuns()
	files.StateTable, removeStateRuns = x.stateRuns.ListRuns()
	for _, step := range []func() error{
		x.Keys.Sync, x.entries.File.Sync, x.batches.File.Sync, x.blocks.File.Sync,
		// The names of the runs must be durable before their list.
		func() error { return x.FileSystem.SyncDirectory(x.Directory) },
		func() error { return saveFiles(files) },
		removeIDs, removeBalances, removePostings, removeStateRuns,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// FillKeyTable copies the keys of the entry rows to the key table, which storage versions 1 and 2 lack. A Flush follows it.
func (v *View) FillKeyTable() error {
	const stepRows = 64 << 10
	for firstRow := uint64(0); firstRow < v.RowCount; firstRow += stepRows {
		rows, err := readRows[execution.EntryRow](&v.index.entries, firstRow, min(v.RowCount, firstRow+stepRows))
		if err != nil {
			return v.index.checkError(err)
		}
		keys := make([]protocol.TransferKey, len(rows))
		for index := range rows {
			keys[index] = GetRowKey(&rows[index])
		}
		if err := v.index.Keys.Write(firstRow, keys); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) requestMerges() {
	for _, requests := range []chan struct{}{x.idMerges, x.sortedRunMerges, x.stateMerges} {
		select {
		case requests <- struct{}{}:
		default:
		}
	}
}

// RunMerges merges runs until ctx ends or a merge fails. A merge of IDs can take hours, so it does not hold up the others.
func (x *Index) RunMerges(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	for requests, merge := range map[chan struct{}]func(context.Context) error{
		x.idMerges: x.MergeIDs, x.sortedRunMerges: x.mergeSortedRuns, x.stateMerges: x.stateRuns.Merge,
	} {
		workers.Go(func() (err error) {
			for err == nil {
				select {
				case <-requests:
					err = merge(ctx)
				case <-ctx.Done():
					err = ctx.Err()
				}
			}
			return err
		})
	}
	return x.checkError(workers.Wait())
}

func (x *Index) mergeSortedRuns(ctx context.Context) error {
	return errors.Join(x.balances.Merge(ctx), x.postings.DropRunsBelow(x.releasedCursor.Load()), x.postings.Merge(ctx))
}

// MergeIDs returns once no merge of ID runs is due.
func (x *Index) MergeIDs(ctx context.Context) error { return x.ids.Merge(ctx) }
