package index

import (
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxCachedReservedAmounts take about 70 MiB.
const maxCachedReservedAmounts = 1 << 21

// reservedAmountCache holds the flushed reserved amounts. Every transfer needs that of its debit account, which usually is 0, so
// the cache must answer for absent accounts too.
type reservedAmountCache struct {
	mutex   sync.RWMutex
	amounts map[protocol.AccountID]protocol.Amount
	// hasOverflowed means that an absent account may have an amount in the runs.
	hasOverflowed bool
}

// addRows must see every row of execution.ReservedAmountKeys that the runs get. It ignores other rows.
func (c *reservedAmountCache) addRows(rows []statetable.Row, capacity int) {
	for chunk := range slices.Chunk(rows, balancesPerLock) {
		c.mutex.Lock()
		for _, row := range chunk {
			if execution.ReservedAmountKeys.Contains(row.Key) {
				c.setAmount(execution.GetReservedAccount(row.Key), execution.DecodeCounter(row.Value), capacity)
			}
		}
		c.mutex.Unlock()
	}
}

func (c *reservedAmountCache) setAmount(account protocol.AccountID, amount protocol.Amount, capacity int) {
	delete(c.amounts, account)
	switch {
	case amount == 0:
	case len(c.amounts) < capacity:
		c.amounts[account] = amount
	default:
		c.hasOverflowed = true
	}
}

func (c *reservedAmountCache) clearAmounts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.amounts, c.hasOverflowed = make(map[protocol.AccountID]protocol.Amount), false
}

// fillAmounts sets the elements of amounts at indexes to those of their accounts, and returns the indexes that it cannot answer.
func (c *reservedAmountCache) fillAmounts(accounts []protocol.AccountID, amounts []protocol.Amount, indexes []int) []int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(indexes, func(index int) bool {
		amounts[index] = c.amounts[accounts[index]]
		return amounts[index] != 0 || !c.hasOverflowed
	})
}

// loadReservedAmounts fills the cache from the runs.
func (x *Index) loadReservedAmounts() error {
	const pageRows = 16 << 10
	x.reservedAmounts.clearAmounts()
	for keys := execution.ReservedAmountKeys; !x.reservedAmounts.hasOverflowed; {
		rows, err := x.stateRuns.ListRows(keys, pageRows, nil)
		if err != nil || len(rows) == 0 {
			return err
		}
		x.reservedAmounts.addRows(rows, x.reservedAmountCapacity)
		keys.Start = rows[len(rows)-1].Key.Next()
	}
	return nil
}

// ReadReservedAmounts is that of execution.StateTable.
func (v *View) ReadReservedAmounts(accounts []protocol.AccountID, later execution.Overlay) ([]protocol.Amount, error) {
	if len(accounts) == 0 {
		return nil, nil
	}
	blocks := slices.DeleteFunc(slices.Concat(later, v.overlay[:len(v.listUnflushedLayers())]), func(changes execution.BlockChanges) bool {
		return !changes.State.HasRange(execution.ReservedAmountKeys)
	})
	amounts, missingIndexes := make([]protocol.Amount, len(accounts)), make([]int, 0, len(accounts))
	for index, account := range accounts {
		if len(blocks) > 0 {
			key := execution.GetReservedAmountKey(account)
			if value, isChanged := blocks.FindStateValue(key.Hash(), key); isChanged {
				amounts[index] = execution.DecodeCounter(value)
				continue
			}
		}
		missingIndexes = append(missingIndexes, index)
	}
	for _, index := range v.index.reservedAmounts.fillAmounts(accounts, amounts, missingIndexes) {
		value, err := v.index.stateRuns.FindValue(execution.GetReservedAmountKey(accounts[index]))
		if err != nil {
			return nil, v.index.checkError(err)
		}
		amounts[index] = execution.DecodeCounter(value)
	}
	return amounts, nil
}
