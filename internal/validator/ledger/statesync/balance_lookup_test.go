package statesync

import (
	"maps"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestStateBalanceIsFoundInPagesThatSpanChunks(t *testing.T) {
	history, disk := testHistory{blockTransfers: 30_000, accountCount: 1 << 24}, memfs.New()
	v := openTestValidator(t, disk, "/").startCompactor()
	v.applyBlocks(history, 3*testInterval)
	state, _, err := v.findCertifiedTable(v.height)
	if err != nil || state == nil || state.Balances.ChunkCount < 2 {
		t.Fatalf("the state is %+v with error %v, expected a table of several chunks", state, err)
	}
	expected := make(map[protocol.AccountID]protocol.Amount)
	for height := range state.Changes.Height {
		for _, row := range history.generateRows(height + 1) {
			expected[row.Accounts[0]], expected[row.Accounts[1]] = row.Balances[0], row.Balances[1]
		}
	}
	for _, listed := range slices.Sorted(maps.Keys(expected)) {
		for _, account := range []protocol.AccountID{listed - 1, listed} {
			amount, exists := expected[account]
			if actual, isKnown := v.FindStateBalance(account, countKeys(state.Keys), v.height); !isKnown || actual != (execution.StoredBalance{Amount: amount, Exists: exists}) {
				t.Fatalf("account %s has %+v, known %t, expected %d if it exists: %t", account, actual, isKnown, amount, exists)
			}
		}
	}
	if _, isKnown := v.FindStateBalance(0, countKeys(state.Keys)+1, v.height); isKnown {
		t.Error("a state with too few rows gives a balance")
	}
}
