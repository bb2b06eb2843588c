package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BlockChanges are the IDs, balances and rows of the state table that one block set.
type BlockChanges struct {
	Keys     *KeyTable
	Balances *BalanceTable
	State    *statetable.Changes
}

// Overlay has the changes that follow some stored state, newest first.
type Overlay []BlockChanges

func (o Overlay) hasKey(hash uint64, key protocol.TransferKey) bool {
	_, exists := o.FindKey(hash, key)
	return exists
}

// FindKey returns the value of key in the newest changes that have it.
func (o Overlay) FindKey(hash uint64, key protocol.TransferKey) (uint64, bool) {
	for _, changes := range o {
		if value, exists := changes.Keys.FindValue(hash, key); exists {
			return value, true
		}
	}
	return 0, false
}

// FindBalance returns stored unless a change follows it.
func (o Overlay) FindBalance(hash uint64, account protocol.AccountID, stored StoredBalance) StoredBalance {
	for _, changes := range o {
		if amount, exists := changes.Balances.FindValue(hash, account); exists {
			return StoredBalance{Amount: amount, Exists: true}
		}
	}
	return stored
}

// FindStateValue returns the value of key in the newest changes that have it. hash is key.Hash().
func (o Overlay) FindStateValue(hash uint64, key statetable.Key) (value []byte, isChanged bool) {
	for _, changes := range o {
		if value, isChanged := changes.State.FindValue(hash, key); isChanged {
			return value, true
		}
	}
	return nil, false
}

// ListStateChanges returns those of each block, oldest first.
func (o Overlay) ListStateChanges() (blocks []*statetable.Changes) {
	for _, changes := range slices.Backward(o) {
		blocks = append(blocks, changes.State)
	}
	return blocks
}

func (o Overlay) warmSlots(batch *Batch) {
	for _, changes := range o {
		changes.Keys.WarmSlots(batch.KeyHashes)
		changes.Balances.WarmSlots(batch.AccountHashes)
	}
}

// applyTo returns the state of batch's entries after the overlay, given their state before it.
func (o Overlay) applyTo(batch *Batch, before []EntryState) []EntryState {
	if len(o) == 0 {
		return before
	}
	o.warmSlots(batch)
	after := slices.Clone(before)
	for index := range after {
		entry, state := &batch.Entries[index], &after[index]
		state.IsDuplicate = state.IsDuplicate || o.hasKey(batch.KeyHashes[index], entry.GetKey())
		if transfer := entry.GetTransfer(); transfer != nil && !state.IsDuplicate {
			for side, account := range [2]protocol.AccountID{transfer.Debit, transfer.Credit} {
				state.Balances[side] = o.FindBalance(batch.AccountHashes[2*index+side], account, state.Balances[side])
			}
		}
	}
	return after
}

// The hashes of these tables are Hasher.HashTransferKey and Hasher.HashAccount.
type (
	KeyTable     = hashtable.Table[protocol.TransferKey, uint64]
	BalanceTable = hashtable.Table[protocol.AccountID, protocol.Amount]
)
