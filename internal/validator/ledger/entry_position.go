package ledger

import "github.com/dovetail-clearing/dovetail/protocol"

// FindEntryKey returns the key of the entry at position. It reads all rows of that block.
func (l *Ledger) FindEntryKey(position protocol.Position) (protocol.TransferKey, error) {
	return readHistory(l, func(r *historyReader) (protocol.TransferKey, error) {
		rows, err := r.readBlockEntries(position.Height)
		if err == nil && int(position.Index) >= len(rows) {
			err = ErrNotFound
		}
		if err != nil {
			return protocol.TransferKey{}, err
		}
		return rows[position.Index].GetKey(), nil
	})
}
