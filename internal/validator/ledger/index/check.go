package index

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/idindex"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// CheckLookups reports damage unless the runs have the IDs and balances of rows, which are the certified rows of the block at
// height and start at firstRow. It skips what a block in memory hides.
func (v *View) CheckLookups(height, firstRow uint64, rows []execution.Row) error {
	x, layers := v.index, v.listUnflushedLayers()
	if len(layers) > 0 && height >= layers[len(layers)-1].height {
		return nil
	}
	keys, hashes := make([]protocol.TransferKey, len(rows)), make([]uint64, len(rows))
	for index := range rows {
		keys[index] = GetRowKey(&rows[index].EntryRow)
		hashes[index] = x.HashTransferKey(keys[index])
	}
	found, err := v.FindRows(keys, hashes)
	for index := 0; index < len(rows) && err == nil; index++ {
		row, rowNumber := &rows[index], firstRow+uint64(index)
		if row.HasKey() && found[index] != rowNumber || !row.HasKey() && found[index] != idindex.NoRow {
			return x.reportDivergence(fmt.Errorf("the ID index lacks %s", row.ID))
		}
		for side, account := range row.Accounts {
			if row.HasMovement(side) && !hasBalance(layers, x.HashAccount(account), account) {
				err = errors.Join(err, x.checkStoredBalance(account, row.Balances[side], NewCursor(rowNumber, side)))
			}
		}
	}
	return err
}

// CheckBalance reports damage unless the runs have the balance that account had after the rows before endRow, or that of a later
// movement. It skips what a block in memory hides, and a different balance whose later postings may be released.
func (v *View) CheckBalance(account protocol.AccountID, expected protocol.Amount, endRow uint64) error {
	if hasBalance(v.listUnflushedLayers(), v.index.HashAccount(account), account) {
		return nil
	}
	if err := v.index.checkStoredBalance(account, expected, NewCursor(endRow-1, execution.SideCredit)); !errors.Is(err, ErrReleased) {
		return err
	}
	return nil
}

func hasBalance(layers []*layer, hash uint64, account protocol.AccountID) bool {
	return slices.ContainsFunc(layers, func(source *layer) bool {
		return source.filter.mayContain(hash) && source.balances.FindAddress(hash, account) != nil
	})
}

func (x *Index) reportDivergence(cause error) error {
	return x.ReportDamage(fmt.Errorf("%w: stored state differs from the certified one: %w", store.ErrDamaged, cause))
}

// checkStoredBalance checks that account has the balance that the movement at cursor left, or a later movement.
func (x *Index) checkStoredBalance(account protocol.AccountID, expected protocol.Amount, cursor Cursor) error {
	hash := x.HashAccount(account)
	stored, err := x.findStoredBalance(hash)
	if err != nil || stored == (execution.StoredBalance{Amount: expected, Exists: true}) {
		return err
	}
	// Flush adds postings before balances, so this read finds the movement of any balance that the first one found.
	later, err := x.postings.ListValues(hash, uint64(cursor)+1, math.MaxUint64, 1)
	if err := x.checkHistoryRead(cursor+1, err); err != nil || len(later) > 0 {
		return err
	}
	return x.reportDivergence(fmt.Errorf("account %s has balance %d, expected %d", account, stored.Amount, expected))
}

// CheckIDs reports damage unless a lookup of each key from firstRow to before endRow finds its row.
func (v *View) CheckIDs(firstRow, endRow uint64) error {
	x := v.index
	keys, err := x.Keys.Read(firstRow, endRow)
	if err != nil {
		return x.checkError(err)
	}
	hashes := make([]uint64, len(keys))
	for index, key := range keys {
		hashes[index] = x.HashTransferKey(key)
	}
	found, err := v.FindRows(keys, hashes)
	for index := 0; index < len(keys) && err == nil; index++ {
		if keys[index] != keytable.NoKey && found[index] != firstRow+uint64(index) {
			return x.reportDivergence(fmt.Errorf("the ID index lacks %s", keys[index].ID))
		}
	}
	return err
}
