package index

import (
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxCachedAccountAmounts of one kind take about 70 MiB.
const maxCachedAccountAmounts = 1 << 21

// accountAmountCache holds the flushed amounts of one kind. Every transfer may need those of its accounts, which usually are 0, so
// the cache must answer for absent accounts too.
type accountAmountCache struct {
	kind    execution.AccountAmount
	mutex   sync.RWMutex
	amounts map[protocol.AccountID]protocol.Amount
	// hasOverflowed means that an absent account may have an amount in the runs.
	hasOverflowed bool
}

func newAccountAmountCaches() map[execution.AccountAmount]*accountAmountCache {
	return map[execution.AccountAmount]*accountAmountCache{execution.ReservedAmount: {kind: execution.ReservedAmount}, execution.WakeBalance: {kind: execution.WakeBalance}}
}

// addRows must see every row of its kind that the runs get. It ignores other rows.
func (c *accountAmountCache) addRows(rows []statetable.Row, capacity int) {
	for chunk := range slices.Chunk(rows, balancesPerLock) {
		c.mutex.Lock()
		for _, row := range chunk {
			if c.kind.GetKeys().Contains(row.Key) {
				c.setAmount(execution.GetKeyAccount(row.Key), execution.DecodeCounter(row.Value), capacity)
			}
		}
		c.mutex.Unlock()
	}
}

func (c *accountAmountCache) setAmount(account protocol.AccountID, amount protocol.Amount, capacity int) {
	delete(c.amounts, account)
	switch {
	case amount == 0:
	case len(c.amounts) < capacity:
		c.amounts[account] = amount
	default:
		c.hasOverflowed = true
	}
}

func (c *accountAmountCache) clearAmounts() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.amounts, c.hasOverflowed = make(map[protocol.AccountID]protocol.Amount), false
}

// fillAmounts sets the elements of amounts at indexes to those of their accounts, and returns the indexes that it cannot answer.
func (c *accountAmountCache) fillAmounts(accounts []protocol.AccountID, amounts []protocol.Amount, indexes []int) []int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.DeleteFunc(indexes, func(index int) bool {
		amounts[index] = c.amounts[accounts[index]]
		return amounts[index] != 0 || !c.hasOverflowed
	})
}

// loadAccountAmounts fills the caches from the runs.
func (x *Index) loadAccountAmounts() error {
	for _, cache := range x.accountAmounts {
		if err := x.fillAmountCache(cache); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) fillAmountCache(cache *accountAmountCache) error {
	const pageRows = 16 << 10
	cache.clearAmounts()
	for keys := cache.kind.GetKeys(); !cache.hasOverflowed; {
		rows, err := x.stateRuns.ListRows(keys, pageRows, nil)
		if err != nil || len(rows) == 0 {
			return err
		}
		cache.addRows(rows, x.accountAmountCapacity)
		keys.Start = rows[len(rows)-1].Key.Next()
	}
	return nil
}

// ReadAccountAmounts is that of execution.StateTable.
func (v *View) ReadAccountAmounts(kind execution.AccountAmount, accounts []protocol.AccountID, later execution.Overlay) ([]protocol.Amount, error) {
	if len(accounts) == 0 {
		return nil, nil
	}
	blocks := slices.DeleteFunc(slices.Concat(later, v.overlay[:len(v.listUnflushedLayers())]), func(changes execution.BlockChanges) bool {
		return !changes.State.HasRange(kind.GetKeys())
	})
	amounts, missingIndexes := make([]protocol.Amount, len(accounts)), make([]int, 0, len(accounts))
	for index, account := range accounts {
		if len(blocks) > 0 {
			key := kind.GetKey(account)
			if value, isChanged := blocks.FindStateValue(key.Hash(), key); isChanged {
				amounts[index] = execution.DecodeCounter(value)
				continue
			}
		}
		missingIndexes = append(missingIndexes, index)
	}
	for _, index := range v.index.accountAmounts[kind].fillAmounts(accounts, amounts, missingIndexes) {
		value, err := v.index.stateRuns.FindValue(kind.GetKey(accounts[index]))
		if err != nil {
			return nil, v.index.checkError(err)
		}
		amounts[index] = execution.DecodeCounter(value)
	}
	return amounts, nil
}
