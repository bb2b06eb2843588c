package statesync

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (h testHistory) getVersion(height uint64) protocol.Version {
	if h.version5Height > 0 && height >= h.version5Height {
		return protocol.Version5
	}
	return protocol.Version3
}

// generateStateChanges sets counters, and from version 5 also sets and deletes other rows.
func (h testHistory) generateStateChanges(height uint64) *statetable.Changes {
	random, rows := rand.New(rand.NewPCG(height, 2)), make([]statetable.Row, h.blockStateRows)
	for index := range rows {
		number := random.Uint64N(uint64(10 * h.blockStateRows))
		rows[index] = execution.GetReturnCounter(protocol.Position{Height: number}).NewRow(protocol.Amount(height))
		if h.getVersion(height).Rules().CommitsStateTable && index%4 > 0 {
			rows[index] = statetable.Row{Key: statetable.Key{Kind: 200, High: number}, Value: bytes.Repeat([]byte{byte(height)}, 20*random.IntN(3))}
		}
	}
	return statetable.NewChanges(rows)
}

func (v *testValidator) ClearStateTable() error {
	clear(v.stateRows)
	return nil
}

func (v *testValidator) AddStateRows(rows []statetable.Row) error {
	for _, row := range rows {
		if v.stateRows[row.Key] = string(row.Value); row.IsTombstone() {
			delete(v.stateRows, row.Key)
		}
	}
	return nil
}

func TestStatesHaveTheStateTableBeforeAndAfterVersion5AndWithSpills(t *testing.T) {
	t.Parallel()
	// The counters fill more than one page of balances, and the rows more than one page of rows.
	history := testHistory{blockTransfers: 20, accountCount: 100, blockStateRows: 2000, version5Height: 17}
	peer, reference := openTestValidator(t, memfs.New(), "/"), openTestValidator(t, memfs.New(), "/").startCompactor()
	peer.maxSortedBalances = 5000
	peer.startCompactor().applyBlocks(history, 2*testInterval+1)
	for ; peer.height < 42; peer.applyBlocks(history, peer.height+testInterval) {
		v := openTestValidator(t, memfs.New(), "/")
		require.NoError(t, v.ImportRemote(t.Context(), v, newTestRemote(peer)))
		reference.applyBlocks(history, v.height)
		if !maps.Equal(v.stateRows, reference.stateRows) || !maps.Equal(v.balances, reference.balances) {
			t.Fatalf("at height %d there are %d rows and %d balances, expected %d others and %d", v.height, len(v.stateRows), len(v.balances), len(reference.stateRows), len(reference.balances))
		}
		state := newTestRemote(peer).manifest.State
		for account, expected := range v.balances {
			balance, isKnown := v.FindStateBalance(account, 0, v.height)
			if state.Changes.Height == v.height && (!isKnown || balance.Amount != expected) {
				t.Fatalf("the state at height %d has balance %v for %s, expected %d", v.height, balance, account, expected)
			}
		}
	}
	peer.requireSameLedger(reference, history, peer.height+2*testInterval)
}
