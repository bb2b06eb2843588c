package statesync

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The stream of keys has the firm and the ID of each row, and its chunks have whole keys.
const (
	firmBytes     = 2
	keyBytes      = firmBytes + len(protocol.TransferID{})
	keyChunkBytes = changelog.MaxChunkBytes / keyBytes * keyBytes
)

func appendKey(data []byte, key protocol.TransferKey) []byte {
	return append(binary.BigEndian.AppendUint16(data, uint16(key.Firm)), key.ID[:]...)
}

func appendRowKeys(data []byte, rows []execution.Row) []byte {
	for rowIndex := range rows {
		data = appendKey(data, index.GetRowKey(&rows[rowIndex].EntryRow))
	}
	return data
}

func countKeys(prefix changelog.Prefix) uint64 { return prefix.ByteCount / uint64(keyBytes) }

// keyContent is a changelog.Content in the index's key table, so that a validator stores each ID once.
type keyContent struct{ *keytable.Table }

// Close leaves the table to the index.
func (keyContent) Close() error { return nil }

func (k keyContent) ReadChunk(offset uint64, data []byte) error {
	firstRow := offset / uint64(keyBytes)
	keys, err := k.Read(firstRow, firstRow+uint64(len(data)/keyBytes))
	data = data[:0]
	for _, key := range keys {
		data = appendKey(data, key)
	}
	return err
}

func (k keyContent) WriteChunk(offset uint64, data []byte) error {
	keys := make([]protocol.TransferKey, len(data)/keyBytes)
	for index := range keys {
		encoded := data[index*keyBytes:]
		keys[index] = protocol.TransferKey{Firm: protocol.FirmID(binary.BigEndian.Uint16(encoded)), ID: protocol.TransferID(encoded[firmBytes:])}
	}
	return k.Write(offset/uint64(keyBytes), keys)
}
