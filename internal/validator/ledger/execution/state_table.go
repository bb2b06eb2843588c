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
)

// StateTable is the state table after some block.
type StateTable interface {
	// FindStateValue returns the value of key, which is empty if there is no row. The caller must not modify it.
	FindStateValue(key statetable.Key) ([]byte, error)
	// ListStateRows returns the first limit rows in keys, after the further blocks of later.
	ListStateRows(keys statetable.Range, limit int, later Overlay) ([]statetable.Row, error)
	// ReadReservedAmounts returns the value at GetReservedAmountKey of each of accounts, after the further blocks of later.
	ReadReservedAmounts(accounts []protocol.AccountID, later Overlay) ([]protocol.Amount, error)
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

func (t *overlaidTable) ReadReservedAmounts(accounts []protocol.AccountID, later Overlay) ([]protocol.Amount, error) {
	return t.stored.ReadReservedAmounts(accounts, slices.Concat(later, t.blocks))
}

// readStateValue returns the current value of key, which is empty if there is no row.
func (x *blockRun) readStateValue(key statetable.Key) []byte {
	if value, isChanged := x.StateChanges.FindValue(key.Hash(), key); isChanged {
		return value
	}
	value, err := x.parentTable.FindStateValue(key)
	if x.err == nil {
		x.err = err
	}
	return value
}

// finishStateChanges follows the block's last change of the state table.
func (x *blockRun) finishStateChanges() {
	x.storeRows(x.StateChanges)
	x.StateChanges.SortKeys()
	if !x.rules.CommitsStateTable {
		return
	}
	x.changes = statetable.AppendRows(append(x.changes, changeStateRows), x.StateChanges.ListRows())
}
