package execution

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEntriesRootOfChunksEqualsTheProtocolsRoot(t *testing.T) {
	source, leaves := rand.NewChaCha8([32]byte{1}), make([]protocol.Hash, 7*ChunkEntries+1)
	for index := range leaves {
		_, _ = source.Read(leaves[index][:])
	}
	for chunkCount := range 8 {
		for _, count := range []int{max(0, chunkCount*ChunkEntries-1), chunkCount * ChunkEntries, chunkCount*ChunkEntries + 1} {
			if actual, expected := computeEntriesRoot(protocol.Network{}, leaves[:count]), protocol.ComputeMerkleRoot(protocol.Network{}, leaves[:count]); actual != expected {
				t.Errorf("the root of %d leaves is %s, expected %s", count, actual, expected)
			}
		}
	}
}
