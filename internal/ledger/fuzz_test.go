package ledger

import (
	"bytes"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// FuzzStoredFormats checks that what each stored format decodes, it encodes and decodes again unchanged.
func FuzzStoredFormats(f *testing.F) {
	formats := []func() codec.Message{
		func() codec.Message { return new(checkpoint) },
		func() codec.Message { return new(blockRecord) },
		func() codec.Message { return new(voteFile) },
		func() codec.Message { return new(entryRow) },
		func() codec.Message { return new(blockRow) },
		func() codec.Message { return new(commitMark) },
		func() codec.Message { return new(identity) },
		func() codec.Message { return new(evidenceRecord) },
		func() codec.Message { return new(pendingList) },
		func() codec.Message { return new(changeRecord) },
	}
	ledger := newFixture(f, smallLimits)
	ledger.commitTransactions(ledger.buildGovernance(buildAdjustment(protocol.ActionSetCreditLimit, newAccount(1, 0), 5)))
	record, err := ledger.readBlockRecord(1)
	require.NoError(f, err)
	f.Add(uint8(0), codec.Encode(&checkpoint{registry: ledger.Head().Registry}))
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

// FuzzOperation executes any payload, with valid approvals if it is a proposal. The ledger must be able to go on.
func FuzzOperation(f *testing.F) {
	seeds := newFixture(f, smallLimits)
	for _, rejection := range listRejections(seeds) {
		if operation := rejection.transaction.Operation; operation != nil {
			f.Add(uint8(operation.Kind), operation.Payload)
		}
	}
	base := codec.Encode(seeds.Head().Registry)
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		ledger := *seeds
		ledger.t = t
		var governance protocol.Governance
		if codec.Decode(payload, &governance) == nil {
			payload = codec.Encode(ledger.approveProposal(governance.Proposal, 5))
		}
		if len(payload) > protocol.MaxTransactionBytes-256 {
			return
		}
		batch := ledger.buildBatch(ledger.buildOperation(1, protocol.OperationKind(kind), payload))
		defer ledger.DropBatch(batch.Hash)
		execution, err := ledger.executeBlock(nil, batch)
		require.NoError(t, err)
		require.NoError(t, verify.CheckSnapshot(execution.Registry.BuildSnapshot()))
		require.NoError(t, codec.Decode(codec.Encode(execution.Registry), new(Registry)))
		if !bytes.Equal(base, codec.Encode(ledger.Head().Registry)) {
			t.Fatal("execution changed the head's registry")
		}
		const allowanceCounterCount = 3
		isChanged := execution.Registry != ledger.Head().Registry || len(execution.balances.entries) != allowanceCounterCount
		if result := execution.outcomes[0].Result; result != protocol.ResultSettled && isChanged {
			t.Fatalf("an operation with result %s changed more state than its allowance", result)
		}
	})
}
