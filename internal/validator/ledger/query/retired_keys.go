package query

import "github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"

// IsKeyRetired reports whether an applied operation has revoked or replaced an encoded public key of any type.
func (q *Reader) IsKeyRetired(key []byte) (bool, error) {
	view, _ := q.config.GetView()
	_, exists, err := view.FindRow(execution.GetRetiredKeyID(q.config.Network, key))
	return exists, err
}
