package ledger

import "github.com/dovetail-clearing/dovetail/protocol"

// FindEntryKey returns the key of the entry at position. It reads all rows of that block.
func (l *Ledger) FindEntryKey(position protocol.Position) (protocol.TransferKey, error) {
	rows, err := l.readBlockEntries(position.Height)
	if err != nil {
		return protocol.TransferKey{}, err
	}
	if int(position.Index) >= len(rows) {
		return protocol.TransferKey{}, ErrNotFound
	}
	entry, err := l.readEntry(&rows[position.Index])
	if err != nil {
		return protocol.TransferKey{}, err
	}
	return entry.Key, nil
}
