package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEntriesRootOfChunksEqualsTheProtocolsRoot(t *testing.T) {
	source, leaves := rand.NewChaCha8([32]byte{1}), make([]protocol.Hash, 7*chunkEntries+1)
	for index := range leaves {
		_, _ = source.Read(leaves[index][:])
	}
	for chunkCount := range 8 {
		for _, count := range []int{max(0, chunkCount*chunkEntries-1), chunkCount * chunkEntries, chunkCount*chunkEntries + 1} {
			if actual, expected := computeEntriesRoot(protocol.Network{}, leaves[:count]), protocol.ComputeMerkleRoot(protocol.Network{}, leaves[:count]); actual != expected {
				t.Errorf("the root of %d leaves is %s, expected %s", count, actual, expected)
			}
		}
	}
}

func TestBlocksOfSeveralChunksWithOutdatedPrefetchesMatchTheModel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLimits)
	var batches []*protocol.Batch
	for range 4 * 5 {
		batches = append(batches, f.buildRandomBatch(chunkEntries/2, 0))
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
