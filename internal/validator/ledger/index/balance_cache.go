package index

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The cache has slotsPerChangedAccount for each account of the largest flush, up to 16 MiB.
	slotsPerChangedAccount = 8
	maxBalanceCacheSlots   = 1 << 20
	// balancesPerLock bounds the wait of a reader to some microseconds.
	balancesPerLock = 1024
)

// balanceCache holds the newest flushed balances of recently changed accounts. It is direct-mapped by Hasher.HashAccount,
// a bijection.
type balanceCache struct {
	mutex sync.RWMutex
	// An empty slot has key 0, so the account with that hash is never found.
	slots []sortedruns.Record
}

// fillBalances sets each of balances that does not exist yet, and that the cache has.
func (c *balanceCache) fillBalances(hashes []uint64, balances []execution.StoredBalance) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if len(c.slots) == 0 {
		return
	}
	for index, hash := range hashes {
		if slot := c.slots[hash&uint64(len(c.slots)-1)]; slot.Key == hash && hash != 0 && !balances[index].Exists {
			balances[index] = execution.StoredBalance{Amount: protocol.Amount(slot.Value), Exists: true}
		}
	}
}

// addBalances must see every flushed balance, or a slot would keep an earlier one.
func (c *balanceCache) addBalances(balances []sortedruns.Record) {
	slots := c.slots
	if slotCount := min(maxBalanceCacheSlots, 1<<bits.Len(uint(slotsPerChangedAccount*len(balances)))); slotCount > len(slots) {
		slots = make([]sortedruns.Record, slotCount)
	}
	for chunk := range slices.Chunk(balances, balancesPerLock) {
		c.mutex.Lock()
		c.slots = slots
		for _, balance := range chunk {
			slots[balance.Key&uint64(len(slots)-1)] = balance
		}
		c.mutex.Unlock()
	}
}
