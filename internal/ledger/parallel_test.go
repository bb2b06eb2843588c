package ledger

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/require"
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
