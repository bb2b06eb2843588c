package execution_test

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BenchmarkPruning executes 100,000 transfers of 500 bytes in 250 batches, of which some repeat one transaction.
func BenchmarkPruning(b *testing.B) {
	for _, prunedCount := range []int{0, 25, 250} {
		f := newFixture(b)
		var batches []*execution.Batch
		for batchIndex := range 250 {
			batch := f.BuildRandomBatch(400, 340)
			if batchIndex < prunedCount {
				batch = require.Value(protocol.ParseBatch(f.NetworkHash, append(batch.Encoded, batch.Transactions[0].Encoded...)))
			}
			batches = append(batches, f.prepareBatch(batch))
		}
		b.Run(fmt.Sprint("pruned_batches=", prunedCount), func(b *testing.B) {
			for b.Loop() {
				require.Value(f.executor.Execute(f.state, nil, ledgertest.GetTimestamp(1), 0, batches))
			}
		})
	}
}
