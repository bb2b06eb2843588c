package index

import (
	"context"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// FindStateValue is that of execution.StateTable.
func (v *View) FindStateValue(key statetable.Key) ([]byte, error) {
	if value, isChanged := v.overlay[:len(v.listUnflushedLayers())].FindStateValue(key.Hash(), key); isChanged {
		return value, nil
	}
	value, err := v.index.stateRuns.FindValue(key)
	return value, v.index.checkError(err)
}

// ListStateRows is that of execution.StateTable.
func (v *View) ListStateRows(keys statetable.Range, limit int, later execution.Overlay) ([]statetable.Row, error) {
	rows, err := v.index.stateRuns.ListRows(keys, limit, slices.Concat(later, v.overlay[:len(v.listUnflushedLayers())]).ListStateChanges())
	if v.index.stateRuns.NeedsFullMerge() {
		v.index.requestMerges()
	}
	return rows, v.index.checkError(err)
}

func (x *Index) flushStateChanges(blocks execution.Overlay) error {
	iterateRange := func(keys statetable.Range) statetable.Iterator {
		var inputs []statetable.Iterator
		for _, changes := range blocks.ListStateChanges() {
			inputs = append(inputs, changes.IterateRange(keys))
		}
		return statetable.Merge(inputs...)
	}
	for kind, cache := range x.accountAmounts {
		rows, _ := iterateRange(kind.GetKeys()).ReadRows(math.MaxInt) // Rows in memory give no error.
		cache.addRows(rows, x.accountAmountCapacity)
	}
	return x.stateRuns.Add(iterateRange(statetable.AllKeys))
}

// ClearStateTable deletes every row. It has the conditions of AddBalances.
func (x *Index) ClearStateTable() error {
	for _, cache := range x.accountAmounts {
		cache.clearAmounts()
	}
	return x.stateRuns.Clear()
}

// AddStateRows stores ascending rows. It has the conditions of AddBalances.
func (x *Index) AddStateRows(rows []statetable.Row) error {
	defer x.requestMerges()
	for _, cache := range x.accountAmounts {
		cache.addRows(rows, x.accountAmountCapacity)
	}
	return x.stateRuns.Add(statetable.IterateSlice(rows))
}

// MigrateCounters copies the counters that storage versions 2 and 3 keep among the balances to the state table, maxRowCount at
// a time. Nothing reads the originals afterwards. It has the conditions of AddBalances, and precedes RunMerges.
func (x *Index) MigrateCounters(ctx context.Context, maxRowCount int) error {
	var rows []statetable.Row
	addRows := func() error {
		slices.SortFunc(rows, func(left, right statetable.Row) int { return left.Key.Compare(right.Key) })
		err := x.AddStateRows(rows)
		rows = rows[:0]
		return err
	}
	err := x.balances.VisitRecords(ctx, func(record sortedruns.Record) error {
		if account := x.InvertAccountHash(record.Key); account >= execution.FirstCounterAccount {
			rows = append(rows, execution.DecodeCounterAccount(account).NewRow(protocol.Amount(record.Value)))
		}
		if len(rows) < maxRowCount {
			return nil
		}
		return addRows()
	})
	if err != nil {
		return x.checkError(err)
	}
	return addRows()
}
