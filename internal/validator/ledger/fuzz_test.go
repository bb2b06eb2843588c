package ledger

import (
	"bytes"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// FuzzStoredFormats checks that what each stored format decodes, it encodes and decodes again unchanged.
func FuzzStoredFormats(f *testing.F) {
	formats := []func() codec.Message{
		func() codec.Message { return new(restartPoint) },
		func() codec.Message { return new(blocklog.Record) },
		func() codec.Message { return new(index.Files) },
		func() codec.Message { return new(voteFile) },
		func() codec.Message { return new(execution.EntryRow) },
		func() codec.Message { return new(index.BlockRow) },
		func() codec.Message { return new(commitMark) },
		func() codec.Message { return new(identity) },
		func() codec.Message { return new(evidenceRecord) },
		func() codec.Message { return new(pendingList) },
		func() codec.Message { return new(statesync.Record) },
		func() codec.Message { return new(floor) },
	}
	ledger := newFixture(f, smallLimits)
	ledger.CommitTransactions(ledger.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, ledgertest.NewAccount(1, 0), 5)))
	record, err := ledger.blocks.ReadRecord(1)
	require.NoError(f, err)
	f.Add(uint8(0), codec.Encode(&restartPoint{registry: ledger.Head().Registry}))
	f.Add(uint8(1), codec.Encode(record))
	for index := 2; index < len(formats); index++ {
		f.Add(uint8(index), codec.Encode(formats[index]()))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		newValue := formats[int(index)%len(formats)]
		first, second := newValue(), newValue()
		if codec.Decode(data, first) != nil {
			return
		}
		encoded := codec.Encode(first)
		if err := codec.Decode(encoded, second); err != nil || !bytes.Equal(codec.Encode(second), encoded) {
			t.Fatalf("%T changes when it is encoded and decoded: %v", first, err)
		}
	})
}
