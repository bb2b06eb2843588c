package ledger

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// blockChanges are the IDs and balances of some blocks: those of an execution, or of a memtable.
type blockChanges struct {
	keys     *keyTable
	balances *balanceTable
}

// overlay has the changes that follow some stored state, newest first.
type overlay []blockChanges

func (o overlay) hasKey(hash uint64, key protocol.TransferKey) bool {
	_, exists := o.findKey(hash, key)
	return exists
}

func (o overlay) findKey(hash uint64, key protocol.TransferKey) (uint64, bool) {
	for _, changes := range o {
		if value, exists := changes.keys.findValue(hash, key); exists {
			return value, true
		}
	}
	return 0, false
}

// findBalance returns stored unless a change follows it.
func (o overlay) findBalance(hash uint64, account protocol.AccountID, stored storedBalance) storedBalance {
	for _, changes := range o {
		if amount, exists := changes.balances.findValue(hash, account); exists {
			return storedBalance{amount: amount, exists: true}
		}
	}
	return stored
}

func (o overlay) warmSlots(batch *preparedBatch) {
	for _, changes := range o {
		changes.keys.warmSlots(batch.keyHashes)
		changes.balances.warmSlots(batch.accountHashes)
	}
}

// applyTo returns the state of batch's entries after the overlay, given their state before it.
func (o overlay) applyTo(batch *preparedBatch, before []prefetchedEntry) []prefetchedEntry {
	if len(o) == 0 {
		return before
	}
	o.warmSlots(batch)
	after := slices.Clone(before)
	for index := range after {
		entry, state := &batch.entries[index], &after[index]
		state.isDuplicate = state.isDuplicate || o.hasKey(batch.keyHashes[index], entry.getKey())
		if transfer := entry.getTransfer(); transfer != nil && !state.isDuplicate {
			for side, account := range [2]protocol.AccountID{transfer.Debit, transfer.Credit} {
				state.balances[side] = o.findBalance(batch.accountHashes[2*index+side], account, state.balances[side])
			}
		}
	}
	return after
}
