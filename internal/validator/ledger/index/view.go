package index

import (
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/idindex"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// layer has the changes of one block. It takes the tables of the block's execution, so a commit copies nothing.
type layer struct {
	height, firstRow uint64
	keys             execution.KeyTable // to the distance from firstRow
	balances         execution.BalanceTable
	postings         Postings
	filter           *layerFilter // nil for a large layer
}

// View is the index after the block at Height. It is immutable. A lookup of an ID, balance or state row may show a later block, unless
// IsExact holds afterwards.
type View struct {
	index                           *Index
	Height, RowCount, BatchRowCount uint64
	// ByteCount is that of the batches that were added since Open.
	ByteCount uint64
	// layers has each block above baseHeight that changed anything, newest first, and overlay has their tables.
	baseHeight uint64
	layers     []*layer
	overlay    execution.Overlay
}

// IsExact reports whether the runs have no later block yet.
func (v *View) IsExact() bool { return v.index.flushingHeight.Load() <= v.Height }

func (v *View) countLayersAbove(height uint64) int {
	return sort.Search(len(v.layers), func(index int) bool { return v.layers[index].height <= height })
}

// listUnflushedLayers must precede the read of the runs, which then have all other blocks.
func (v *View) listUnflushedLayers() []*layer {
	return v.layers[:v.countLayersAbove(v.index.flushedHeight.Load())]
}

// FindRows returns the row number of each of keys, or idindex.NoRow. hashes are those of Hasher.HashTransferKey.
func (v *View) FindRows(keys []protocol.TransferKey, hashes []uint64) ([]uint64, error) {
	rows := slices.Repeat([]uint64{idindex.NoRow}, len(keys))
	searchLayers(v.listUnflushedLayers(), hashes, func(index int) bool { return rows[index] != idindex.NoRow }, func(source *layer, searched lookups) {
		source.keys.WarmSlots(searched.hashes)
		for _, index := range searched.indexes {
			if distance, exists := source.keys.FindValue(hashes[index], keys[index]); exists {
				rows[index] = source.firstRow + distance
			}
		}
	})
	return rows, v.index.checkError(v.index.ids.FindRows(keys, hashes, rows))
}

// FindRow returns the row number of key. Its result is exact.
func (v *View) FindRow(key protocol.TransferKey) (rowNumber uint64, exists bool, err error) {
	rows, err := v.FindRows([]protocol.TransferKey{key}, []uint64{v.index.HashTransferKey(key)})
	return rows[0], err == nil && rows[0] < v.RowCount, err
}

// fillBalances sets each of balances that does not exist yet. hashes are those of Hasher.HashAccount.
func (v *View) fillBalances(accounts []protocol.AccountID, hashes []uint64, balances []execution.StoredBalance) error {
	searchLayers(v.listUnflushedLayers(), hashes, func(index int) bool { return balances[index].Exists }, func(source *layer, searched lookups) {
		source.balances.WarmSlots(searched.hashes)
		for _, index := range searched.indexes {
			balances[index].Amount, balances[index].Exists = source.balances.FindValue(hashes[index], accounts[index])
		}
	})
	v.index.balanceCache.fillBalances(hashes, balances)
	missingHashes, missingIndexes := make([]uint64, 0, len(hashes)), make([]int32, 0, len(hashes))
	for index, hash := range hashes {
		if !balances[index].Exists {
			missingHashes, missingIndexes = append(missingHashes, hash), append(missingIndexes, int32(index))
		}
	}
	return v.index.checkError(v.index.balances.FindNewest(missingHashes, func(index int, value uint64) {
		balances[missingIndexes[index]] = execution.StoredBalance{Amount: protocol.Amount(value), Exists: true}
	}))
}

func (x *Index) findStoredBalance(hash uint64) (balance execution.StoredBalance, err error) {
	err = x.balances.Find(hash, func(value uint64) bool {
		balance = execution.StoredBalance{Amount: protocol.Amount(value), Exists: true}
		return false
	})
	return balance, x.checkError(err)
}

// FindBalance looks up an account.
func (v *View) FindBalance(account protocol.AccountID) (execution.StoredBalance, error) {
	var balances [1]execution.StoredBalance
	err := v.fillBalances([]protocol.AccountID{account}, []uint64{v.index.HashAccount(account)}, balances[:])
	return balances[0], err
}

// ReadEntries is that of execution.State. It keeps its lookups in batch, so that a call for a later view reads no file.
func (v *View) ReadEntries(batch *execution.Batch) ([]execution.EntryState, execution.Overlay, error) {
	if current := batch.Prefetch.Load(); current != nil && current.Height >= v.baseHeight && current.Height <= v.Height {
		return current.Entries, v.overlay[:v.countLayersAbove(current.Height)], nil
	}
	keys := make([]protocol.TransferKey, len(batch.Entries))
	for index := range keys {
		keys[index] = batch.Entries[index].GetKey()
	}
	rows, err := v.FindRows(keys, batch.KeyHashes)
	if err != nil {
		return nil, nil, err
	}
	accounts, balances := make([]protocol.AccountID, 2*len(keys)), make([]execution.StoredBalance, 2*len(keys))
	for index := range keys {
		if transfer := batch.Entries[index].GetTransfer(); transfer != nil && rows[index] == idindex.NoRow {
			accounts[2*index+execution.SideDebit], accounts[2*index+execution.SideCredit] = transfer.Debit, transfer.Credit
		} else {
			balances[2*index].Exists, balances[2*index+1].Exists = true, true // Execution does not read them.
		}
	}
	if err := v.fillBalances(accounts, batch.AccountHashes, balances); err != nil {
		return nil, nil, err
	}
	entries := make([]execution.EntryState, len(keys))
	for index := range entries {
		entries[index] = execution.EntryState{Balances: [2]execution.StoredBalance(balances[2*index:]), IsDuplicate: rows[index] != idindex.NoRow}
		if entries[index].Pending, err = batch.Entries[index].FindEndedTransfer(v); err != nil {
			return nil, nil, err
		}
	}
	batch.Prefetch.Store(&execution.Prefetch{Height: v.Height, Entries: entries})
	return entries, nil, nil
}
