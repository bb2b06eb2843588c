package statesync

import (
	"bytes"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// FuzzCheckpointFormats checks that what each format decodes, it encodes and decodes again unchanged.
func FuzzCheckpointFormats(f *testing.F) {
	formats := []func() codec.Message{
		func() codec.Message { return new(Manifest) },
		func() codec.Message { return &Summary{NextSnapshot: new(protocol.Snapshot)} },
		func() codec.Message {
			return &balancePage{balances: []Balance{{Account: 1, Amount: -1}, {Account: 1 << 60, Amount: 1 << 60}}}
		},
		func() codec.Message { return &catalog{States: make([]State, 1)} },
		func() codec.Message { return new(LogEnd) },
		func() codec.Message { return &tableHead{registry: newSampleRegistry()} },
	}
	for formatIndex, newValue := range formats {
		f.Add(uint8(formatIndex), codec.Encode(newValue()))
	}
	f.Fuzz(func(t *testing.T, formatIndex uint8, data []byte) {
		newValue := formats[int(formatIndex)%len(formats)]
		first, second := newValue(), newValue()
		if codec.Decode(data, first) != nil {
			return
		}
		encoded := codec.Encode(first)
		if err := codec.Decode(encoded, second); err != nil || !bytes.Equal(codec.Encode(second), encoded) {
			t.Errorf("%T changes when it is encoded and decoded: %v", first, err)
		}
	})
}

func newSampleRegistry() *registry.Registry {
	return &registry.Registry{Snapshot: new(protocol.Snapshot), NextSnapshot: new(protocol.Snapshot)}
}

// FuzzRecordDecoders checks that the compactor's streaming decoder agrees with Record.Code, which an import uses.
func FuzzRecordDecoders(f *testing.F) {
	row := execution.Row{EntryRow: execution.EntryRow{Kind: execution.KindTransfer, Result: protocol.ResultSettled}, Accounts: [2]protocol.AccountID{1, 2}}
	f.Add(codec.Encode(&Record{Height: 1, Rows: []execution.Row{row, {}}, StateRows: decodeCounters([]Balance{{Account: 1 << 63, Amount: 2}}), Header: new(protocol.Header)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var record Record
		var summary Summary
		streaming := &compaction{Store: new(Store)}
		streamingErr := codec.Decode(data, codec.Func(func(decoder *codec.Coder) {
			new(Record).codeAroundRows(decoder, func() { streaming.decodeRows(decoder, data, &summary) })
		}))
		if err := codec.Decode(data, &record); (err == nil) != (streamingErr == nil) {
			t.Fatalf("Record.Code gives the error %v, and decodeRows %v", err, streamingErr)
		} else if err != nil {
			return
		}
		if summary.RowsHash != index.HashRows(streaming.network, record.Rows) || !bytes.Equal(streaming.keyData, appendRowKeys(nil, record.Rows)) {
			t.Errorf("decodeRows gives another hash or other keys for %d rows", len(record.Rows))
		}
	})
}
