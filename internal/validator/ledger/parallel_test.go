package ledger

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestBlocksOfSeveralChunksWithOutdatedPrefetchesMatchTheModel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLimits)
	var batches []*protocol.Batch
	for range 4 * 5 {
		batches = append(batches, f.BuildRandomBatch(execution.ChunkEntries/2, 0))
		require.NoError(t, f.AddBatch(batches[len(batches)-1]))
	}
	var blocks []testBlock
	// Each block repeats a batch of its parent, and ends a checkpoint interval.
	for first := 0; first+5 <= len(batches); first += 4 {
		blocks = append(blocks, f.commitBatches(batches[first:first+5]...))
	}
	require.NoError(t, checkBlocks(f, blocks))
	require.NoError(t, buildModel(blocks).compareHistory(f))
}

// Each half of the block starts a background goroutine, and the operation between them must see the first one's result.
func TestBlockWhoseMovementsRunInTheBackgroundMatchesTheModel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLimits)
	var batches []*protocol.Batch
	for index := range 2 * 18 {
		transactions := make([]*protocol.Transaction, execution.ChunkEntries/128)
		for transactionIndex := range transactions {
			firm, transfers := protocol.FirmID(f.Random.IntN(3)), make([]protocol.Transfer, 64)
			for offset := range transfers {
				transfers[offset] = f.NewTransfer(ledgertest.NewAccount(firm, 0), ledgertest.NewAccount((firm+1)%3, 0), 1+protocol.Amount(f.Random.IntN(ledgertest.InitialBalance)))
			}
			transactions[transactionIndex] = f.BuildPayment(transfers...)
		}
		if batches = append(batches, f.BuildBatch(transactions...)); index == 17 {
			batches = append(batches, f.BuildBatch(f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(0, 0), 5000))))
		}
	}
	require.NoError(t, checkBlocks(f, []testBlock{f.commitBatches(batches...)}))
}
