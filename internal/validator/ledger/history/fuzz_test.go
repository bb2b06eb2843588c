package history

import (
	"bytes"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const testHeight = 7

func buildRows(rowCount int) []execution.Row {
	rows := make([]execution.Row, rowCount)
	for rowIndex := range rows {
		rows[rowIndex].EntryRow = execution.EntryRow{Height: testHeight, Index: uint32(rowIndex), Kind: execution.KindTransfer, Result: protocol.ResultSettled}
	}
	return rows
}

// FuzzObjectParts checks that each part of an object has one encoding.
func FuzzObjectParts(f *testing.F) {
	parts := []archive.Part{{Offset: 1, Length: 2}}
	f.Add(codec.Encode(&contents{directories: parts, tables: []table{{pages: parts, firstRecords: make([]sortedruns.Record, 1)}}, certificates: parts}))
	f.Add(codec.Encode(&directory{Block: protocol.Block{Manifest: make(protocol.Manifest, 1)}, batches: parts, chunks: parts, digests: make([]byte, digestBytes)}))
	f.Add(index.EncodeChunk(nil, buildRows(2), 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []codec.Message{new(contents), new(directory), new(rowPart)} {
			if codec.Decode(data, value) == nil && !bytes.Equal(codec.Encode(value), data) {
				t.Errorf("%x is a second encoding of a %T", data, value)
			}
		}
		if rows, err := decodeChunk(data, testHeight); err == nil && len(rows) <= index.ChunkRows && !bytes.Equal(index.EncodeChunk(nil, rows, 0), data) {
			t.Errorf("%x is a second encoding of %d rows", data, len(rows))
		}
	})
}

// FuzzDecodeRowPart checks that a peer's part is accepted only with the certified rows.
func FuzzDecodeRowPart(f *testing.F) {
	network, rows := protocol.Network{1}, buildRows(3)
	block := &index.BlockRow{RowsHash: index.HashRows(network, rows)}
	valid := EncodeRowParts(network, rows)[0]
	f.Add(valid)
	f.Add(EncodeRowParts(network, rows[:2])[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeRowPart(network, testHeight, block, 0, data)
		if (err == nil) != bytes.Equal(data, valid) || err == nil && !slices.Equal(decoded, rows) {
			t.Errorf("part %x gives %d rows and the error %v, expected only %x to be accepted", data, len(decoded), err, valid)
		}
	})
}
