package ledger

import (
	"flag"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/store/pebbleindex"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var pebbleCacheFlag = flag.Int64("pebble-cache-mib", 128, "block cache of BenchmarkPebbleLookup")

// BenchmarkPebbleLookup is BenchmarkDuplicateLookup on Pebble.
func BenchmarkPebbleLookup(b *testing.B) {
	index, err := pebbleindex.Open(b.TempDir(), *pebbleCacheFlag<<20)
	requireNoError(b, err)
	defer index.Close()
	addKeys := func(first uint64, keys []protocol.TransferKey) { requireNoError(b, index.Add(first, keys)) }
	measureIDIndex(b, addKeys, func(keys []protocol.TransferKey) (foundCount int) {
		requireNoError(b, index.Find(keys, func(index int, number uint64) {
			if deriveKey(number) == keys[index] {
				foundCount++
			}
		}))
		return foundCount
	})
}
