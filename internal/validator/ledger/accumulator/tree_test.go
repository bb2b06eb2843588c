package accumulator

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const cachePath = "/accumulator"

var network = protocol.Network{1}

// blockTable has blockCount blocks, and counts the hashes that are read.
type blockTable struct {
	blockCount uint64
	readCount  atomic.Uint64
}

func (b *blockTable) readHashes(firstHeight, count uint64) ([]protocol.Hash, error) {
	if firstHeight == 0 || firstHeight+count-1 > b.blockCount {
		panic("read of a block that is not applied")
	}
	b.readCount.Add(count)
	hashes := make([]protocol.Hash, count)
	for index := range hashes {
		binary.BigEndian.PutUint64(hashes[index][:], firstHeight+uint64(index))
	}
	return hashes, nil
}

func TestRootsAndPathsEqualThoseOfTheWholeTree(t *testing.T) {
	table, random := &blockTable{blockCount: 7*ChunkBlocks + 5}, rand.New(rand.NewPCG(1, 2))
	tree, leaves := NewTree(network, table.readHashes, memfs.New(), cachePath), require.Value(table.readHashes(1, table.blockCount))
	counts := []uint64{1, 2, 3, 4, 5}
	for chunkEnd := uint64(ChunkBlocks); chunkEnd < table.blockCount; chunkEnd += ChunkBlocks {
		counts = append(counts, chunkEnd-1, chunkEnd, chunkEnd+1, 1+random.Uint64N(table.blockCount))
	}
	for _, count := range counts {
		trusted := &protocol.Header{Height: count + 1, HistoryRoot: protocol.ComputeMerkleRoot(network, leaves[:count])}
		if frontier := require.Value(tree.GetFrontier(count)); !frontier.IsValid() || frontier.ComputeRoot(network) != trusted.HistoryRoot {
			t.Fatalf("the frontier of %d blocks is %v, expected root %s", count, frontier, trusted.HistoryRoot)
		}
		for _, height := range []uint64{1, count, 1 + random.Uint64N(count)} {
			proof := protocol.HistoryProof{Path: require.Value(tree.BuildPath(height, count))}
			require.NoError(t, proof.Verify(network, trusted, height, leaves[height-1]))
			if proof.Verify(network, trusted, height, protocol.Hash{1}) == nil || proof.Verify(network, trusted, height+1, leaves[height-1]) == nil {
				t.Fatalf("the path of block %d of %d also proves another hash or height", height, count)
			}
		}
	}
}

func TestCacheBoundsTheReadsOfAStartAndMayBeDamaged(t *testing.T) {
	table, disk := &blockTable{blockCount: 20*ChunkBlocks + 7}, memfs.New()
	first := NewTree(network, table.readHashes, disk, cachePath)
	expected := require.Value(first.GetFrontier(table.blockCount))
	require.NoError(t, first.SaveCache(table.blockCount))
	for _, expectedReadCount := range []uint64{7, table.blockCount} {
		table.readCount.Store(0)
		actual := require.Value(NewTree(network, table.readHashes, disk, cachePath).GetFrontier(table.blockCount))
		if readCount := table.readCount.Load(); !slices.Equal(actual.Peaks, expected.Peaks) || readCount != expectedReadCount {
			t.Errorf("a start read %d hashes and has peaks %v, expected %d and %v", readCount, actual.Peaks, expectedReadCount, expected.Peaks)
		}
		data := require.Value(vfs.ReadFile(disk, cachePath))
		data[40]++
		require.NoError(t, vfs.ReplaceFile(disk, cachePath, data))
	}
}

// BenchmarkYear has the blocks of 9,000 epochs.
func BenchmarkYear(b *testing.B) {
	table, disk := &blockTable{blockCount: 9000*1800 + 1}, memfs.New()
	tree := NewTree(network, table.readHashes, disk, cachePath)
	require.NoError(b, tree.SaveCache(table.blockCount))
	for name, path := range map[string]string{"start": cachePath, "start_without_cache": "/absent"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Value(NewTree(network, table.readHashes, disk, path).GetFrontier(table.blockCount))
			}
		})
	}
	b.Run("path", func(b *testing.B) {
		for b.Loop() {
			require.Value(tree.BuildPath(1+rand.Uint64N(table.blockCount), table.blockCount))
		}
	})
}
