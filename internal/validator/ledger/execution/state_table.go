package execution

import "github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"

// The kinds of rows in the state table. They are consensus rules, and docs/specification.md has their keys and values.
const (
	stateAgentTotal statetable.Kind = iota + 1
	stateAllowance
	stateReturned
)

// StateTable is the state table after some block.
type StateTable interface {
	// FindStateValue returns the value of key, which is empty if there is no row. The caller must not modify it.
	FindStateValue(key statetable.Key) ([]byte, error)
}

// readStateValue returns the current value of key, which is empty if there is no row.
func (x *blockRun) readStateValue(key statetable.Key) []byte {
	hash := key.Hash()
	if value, isChanged := x.StateChanges.FindValue(hash, key); isChanged {
		return value
	}
	if value, isChanged := x.ancestors.FindStateValue(hash, key); isChanged {
		return value
	}
	value, err := x.state.FindStateValue(key)
	if x.err == nil {
		x.err = err
	}
	return value
}

// finishStateChanges follows the block's last change of the state table.
func (x *blockRun) finishStateChanges() {
	x.StateChanges.SortKeys()
	if !x.rules.CommitsStateTable {
		return
	}
	x.changes = statetable.AppendRows(append(x.changes, changeStateRows), x.StateChanges.ListRows())
}
