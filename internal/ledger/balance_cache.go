package ledger

import (
	"math/bits"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The cache has slotsPerChangedAccount for each account of the largest block, up to 16 MiB.
	slotsPerChangedAccount = 16
	maxBalanceCacheSlots   = 1 << 20
)

// balanceCache holds the head's balances of recently changed accounts, which outlive the memtables here. It is
// direct-mapped by index.hashAccount, a bijection. Only a commit writes it, under Ledger.mutex.
type balanceCache struct {
	slots []cachedBalance
}

type cachedBalance struct {
	hash   uint64 // 0 in an empty slot, so the account with that hash is never found
	amount protocol.Amount
}

func (c *balanceCache) getSlot(hash uint64) *cachedBalance {
	return &c.slots[hash&uint64(len(c.slots)-1)]
}

func (c *balanceCache) findBalance(hash uint64) execution.StoredBalance {
	if len(c.slots) == 0 || hash == 0 {
		return execution.StoredBalance{}
	}
	if slot := c.getSlot(hash); slot.hash == hash {
		return execution.StoredBalance{Amount: slot.amount, Exists: true}
	}
	return execution.StoredBalance{}
}

// warmSlots is as hashTable.warmSlots.
//
//go:noinline
func (c *balanceCache) warmSlots(hashes []uint64) (sum uint64) {
	if len(c.slots) == 0 {
		return 0
	}
	for _, hash := range hashes {
		sum += c.getSlot(hash).hash
	}
	return sum
}

// addBlock must see every block, or a slot would keep an earlier balance.
func (c *balanceCache) addBlock(changes *execution.BalanceTable) {
	if slotCount := min(maxBalanceCacheSlots, 1<<bits.Len(uint(slotsPerChangedAccount*len(changes.Entries)))); slotCount > len(c.slots) {
		c.slots = make([]cachedBalance, slotCount)
	}
	for _, change := range changes.Entries {
		*c.getSlot(change.Hash) = cachedBalance{hash: change.Hash, amount: change.Value}
	}
}
