package query

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEntryTreeCacheIsBounded(t *testing.T) {
	for entryCount, expectedTreeCount := range map[int]int{1: maxCachedTrees, maxCachedTreeEntries / 3: 3, maxCachedTreeEntries + 1: 1} {
		var cache entryTreeCache
		salts := make([]protocol.Hash, entryCount)
		for index := range uint64(100) {
			cache.add(&entryTree{height: index / 2, salts: salts})
		}
		if len(cache.trees) != expectedTreeCount || cache.find(50-uint64(expectedTreeCount)) == nil {
			t.Errorf("the cache has %d trees of %d entries, expected the latest %d", len(cache.trees), entryCount, expectedTreeCount)
		}
	}
}
