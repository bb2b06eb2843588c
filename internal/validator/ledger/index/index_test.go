package index

import (
	"errors"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestReadsMatchModelAcrossFlushesMergesAndRestarts(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, f *fixture) {
		for range 100 {
			f.runRandomStep()
			if f.random.IntN(15) == 0 {
				require.NoError(t, f.openIndex(f.disk.Crash(f.random)))
			}
			f.requireModelAnswers()
		}
	})
}

func TestEarlierViewIgnoresLaterBlocks(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, f *fixture) {
		f.addSavedBlocks(2)
		f.addBlock(f.generateRows(10))
		view, expected := f.view, f.model
		for range 15 {
			f.runRandomStep()
			require.NoError(t, errors.Join(f.compareView(view, expected)...))
		}
		for _, row := range f.model.rows[len(expected.rows):] {
			if _, exists, err := view.FindRow(row.GetKey()); exists || err != nil {
				t.Fatalf("the view of height %d gives %t and error %v for a key of block %d", view.Height, exists, err, row.Height)
			}
		}
	})
}

// buildBatch returns a batch with one transfer for the key and accounts of each of rows.
func (f *fixture) buildBatch(rows []execution.Row) *execution.Batch {
	batch := new(execution.Batch)
	for _, row := range rows {
		transfer := protocol.Transfer{ID: row.ID, Debit: row.Accounts[execution.SideDebit], Credit: row.Accounts[execution.SideCredit]}
		batch.Entries = append(batch.Entries, execution.Entry{Transaction: &protocol.Transaction{Firm: transfer.Debit.Firm(), Transfers: []protocol.Transfer{transfer}}})
		batch.KeyHashes = append(batch.KeyHashes, f.index.HashTransferKey(row.GetKey()))
		batch.AccountHashes = append(batch.AccountHashes, f.index.HashAccount(transfer.Debit), f.index.HashAccount(transfer.Credit))
	}
	return batch
}

func TestPrefetchedEntriesWithOverlayMatchModel(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, f *fixture) {
		rows := f.generateRows(20)
		batch := f.buildBatch(rows)
		// Each iteration makes one more entry of the batch a duplicate.
		for addedRows := range slices.Chunk(rows, 1) {
			f.addBlock(addedRows)
			f.runRandomStep()
			entries, later, err := f.view.ReadEntries(batch)
			require.NoError(t, err)
			for index, row := range rows {
				_, isInOverlay := later.FindKey(batch.KeyHashes[index], row.GetKey())
				isDuplicate := entries[index].IsDuplicate || isInOverlay
				if isDuplicate != f.model.hasKey(row.GetKey()) {
					t.Fatalf("at height %d, entry %d has IsDuplicate %t, expected %t", f.view.Height, index, isDuplicate, !isDuplicate)
				}
				for side, account := range row.Accounts {
					actual := later.FindBalance(f.index.HashAccount(account), account, entries[index].Balances[side])
					if expected := f.model.findBalance(account); !isDuplicate && actual != expected {
						t.Fatalf("at height %d, account %s has balance %v, expected %v", f.view.Height, account, actual, expected)
					}
				}
			}
		}
	})
}

func TestReleaseKeepsKeysBalancesAndLaterHistory(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, f *fixture) {
		f.addSavedBlocks(postingRunOptions.FanIn + 8)
		f.floorHeight = 1 + f.random.Uint64N(8)
		f.index.ReleaseHistory(&f.model.blocks[f.floorHeight-1])
		f.mergeRuns()
		f.requireModelAnswers()

		lastRow := f.model.getEndRow(f.floorHeight) - 1
		start, end := NewCursor(lastRow, execution.SideCredit), f.view.GetEndCursor()
		_, rowsErr := f.index.ReadEntryRows(lastRow, lastRow+1)
		_, listErr := f.view.ListCursors(listAccounts()[0], start, end, 1)
		_, lastErr := f.view.FindLastCursors(listAccounts(), start, end)
		visitErr := f.index.VisitFirmRows(0, start, end-1, func(Cursor, *execution.EntryRow) bool { return true })
		errs := map[string]error{"ReadEntryRows": rowsErr, "ListCursors": listErr, "FindLastCursors": lastErr, "VisitFirmRows": visitErr}
		if endRow := f.model.blocks[f.floorHeight-1].FirstBatchRow; endRow > 0 {
			_, errs["ReadBatchAddresses"] = f.index.ReadBatchAddresses(endRow-1, endRow)
		}
		for method, err := range errs {
			if !errors.Is(err, ErrReleased) {
				t.Errorf("%s below the floor gives %v, expected ErrReleased", method, err)
			}
		}
		f.saveIndex()
		require.NoError(t, f.openIndex(f.disk.Crash(nil)))
		f.requireModelAnswers()
	})
}

func TestImportedStateGivesKeysAndBalancesWithoutRows(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, f *fixture) {
		emptyDisk := f.disk.Kill()
		f.addSavedBlocks(5)
		source := f.model
		f.saved = savedState{}
		require.NoError(t, f.openIndex(emptyDisk))

		f.model, f.floorHeight = model{rows: source.rows}, source.getHeight()
		for _, block := range source.blocks {
			f.view = require.Value(f.view.AddSummary(block, block.EndRow-block.FirstRow))
			block.FirstBatchRow = 0
			f.model.blocks = append(f.model.blocks, block)
		}
		var keys []protocol.TransferKey
		for _, row := range source.rows {
			keys = append(keys, GetRowKey(&row.EntryRow))
		}
		var balances []sortedruns.Record
		for _, account := range listAccounts() {
			if balance := source.findBalance(account); balance.Exists {
				balances = append(balances, sortedruns.Record{Key: uint64(account), Value: uint64(balance.Amount)})
			}
		}
		require.NoError(t, errors.Join(f.index.Keys.Write(0, keys), f.index.IndexKeys(t.Context(), f.view.RowCount/2), f.index.AddBalances(balances)))
		f.saveIndex()
		f.requireModelAnswers()
		require.NoError(t, f.openIndex(f.disk.Crash(nil)))
		f.addBlock(f.generateRows(10))
		f.requireModelAnswers()
	})
}
