package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The kinds of rows in the state table. They are consensus rules, and docs/specification.md has their keys and values.
const (
	stateAgentTotal statetable.Kind = iota + 1
	stateAllowance
	stateReturned
	stateFirmSummary
	stateReservedAmount
	stateReservation
	stateDeadline
	stateQueuedPayment
	stateQueueDeadline
	stateQueue
	stateWakeBalance
	stateAccountList
)

// AccountAmount is a kind of row that plain transfers need of their accounts, and that most accounts lack. Its value is encoded as that
// of a counter, and is never 0.
type AccountAmount statetable.Kind

const (
	// ReservedAmount is the sum of the open reservations that debit an account.
	ReservedAmount = AccountAmount(stateReservedAmount)
	// WakeBalance is the lowest balance at which a block examines an account's queue again.
	WakeBalance = AccountAmount(stateWakeBalance)
)

// GetKeys returns the range of all accounts' keys.
func (a AccountAmount) GetKeys() statetable.Range {
	return statetable.Range{Start: statetable.Key{Kind: statetable.Kind(a)}, End: statetable.Key{Kind: statetable.Kind(a) + 1}}
}

// GetKey returns the key of account.
func (a AccountAmount) GetKey(account protocol.AccountID) statetable.Key {
	return getAccountKey(statetable.Kind(a), account)
}

func getAccountKey(kind statetable.Kind, account protocol.AccountID) statetable.Key {
	return statetable.Key{Kind: kind, Firm: account.Firm(), High: account.Number()}
}

// GetKeyAccount is the inverse of AccountAmount.GetKey.
func GetKeyAccount(key statetable.Key) protocol.AccountID {
	return protocol.NewAccountID(key.Firm, key.High)
}

// StateTable is the state table after some block.
type StateTable interface {
	// FindStateValue returns the value of key, which is empty if there is no row. The caller must not modify it.
	FindStateValue(key statetable.Key) ([]byte, error)
	// ListStateRows returns the first limit rows in keys, after the further blocks of later.
	ListStateRows(keys statetable.Range, limit int, later Overlay) ([]statetable.Row, error)
	// ReadAccountAmounts returns the value of kind, or 0, for each of accounts, after the further blocks of later.
	ReadAccountAmounts(kind AccountAmount, accounts []protocol.AccountID, later Overlay) ([]protocol.Amount, error)
}

// overlaidTable is the state table after the blocks that follow a stored one.
type overlaidTable struct {
	stored StateTable
	blocks Overlay
}

func (t *overlaidTable) FindStateValue(key statetable.Key) ([]byte, error) {
	if len(t.blocks) > 0 {
		if value, isChanged := t.blocks.FindStateValue(key.Hash(), key); isChanged {
			return value, nil
		}
	}
	return t.stored.FindStateValue(key)
}

func (t *overlaidTable) ListStateRows(keys statetable.Range, limit int, later Overlay) ([]statetable.Row, error) {
	return t.stored.ListStateRows(keys, limit, slices.Concat(later, t.blocks))
}

func (t *overlaidTable) ReadAccountAmounts(kind AccountAmount, accounts []protocol.AccountID, later Overlay) ([]protocol.Amount, error) {
	return t.stored.ReadAccountAmounts(kind, accounts, slices.Concat(later, t.blocks))
}

// readStateValue returns the current value of key, which is empty if there is no row.
func (x *blockRun) readStateValue(key statetable.Key) []byte {
	if value, isChanged := x.StateChanges.FindValue(key.Hash(), key); isChanged {
		return value
	}
	value, err := x.parentTable.FindStateValue(key)
	x.recordError(err)
	return value
}

func (x *blockRun) recordError(err error) {
	if x.err == nil {
		x.err = err
	}
}

// finishStateChanges follows the block's last change of the state table.
func (x *blockRun) finishStateChanges() {
	x.storeRows(&x.stateRows)
	x.pendingRowCount = x.stateRows.rowCount
	x.StateChanges.SortKeys()
	if !x.rules.CommitsStateTable {
		return
	}
	x.changes = statetable.AppendRows(append(x.changes, changeStateRows), x.StateChanges.ListRows())
}
