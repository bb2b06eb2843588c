package index

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestLookupsFindTheNewestLayerAcrossFilters(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, f *fixture) {
		// The blocks fill one filter, start another, and include one that is too large for a filter.
		accountCounts := []int{10, maxFilteredLayerHashes, maxFilteredLayerHashes, maxFilteredLayerHashes, maxFilteredLayerHashes, 10, maxFilteredLayerHashes + 1, 10, 10}
		expected := make([]execution.StoredBalance, 4*maxFilteredLayerHashes)
		accounts, hashes := make([]protocol.AccountID, len(expected)), make([]uint64, len(expected))
		for index := range accounts {
			accounts[index], hashes[index] = protocol.AccountID(index), f.index.HashAccount(protocol.AccountID(index))
		}
		for blockIndex, accountCount := range accountCounts {
			executed := f.buildExecution(nil)
			for _, index := range f.random.Perm(len(accounts))[:accountCount] {
				expected[index] = execution.StoredBalance{Amount: protocol.Amount(blockIndex), Exists: true}
				executed.Balances.SetValue(hashes[index], accounts[index], expected[index].Amount)
			}
			f.view = require.Value(f.view.AddBlock(BlockRow{}, nil, executed))
		}
		actual := make([]execution.StoredBalance, len(expected))
		require.NoError(t, f.view.fillBalances(accounts, hashes, actual))
		if !slices.Equal(actual, expected) {
			t.Error("balances differ from those of the newest blocks that changed them")
		}
	})
}

func TestAbsentKeysSkipTheLayers(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, f *fixture) {
		for range 100 {
			f.addBlock(f.generateRows(20))
		}
		hashes, searchCount := make([]uint64, 1000), 0
		for index := range hashes {
			hashes[index] = f.index.HashTransferKey(protocol.TransferKey{ID: f.generateID()})
		}
		searchLayers(f.view.layers, hashes, func(int) bool { return false }, func(_ *layer, searched lookups) { searchCount += len(searched.hashes) })
		if searchCount > len(hashes) {
			t.Errorf("%d absent keys took %d searches of a layer, expected at most one each", len(hashes), searchCount)
		}
	})
}
