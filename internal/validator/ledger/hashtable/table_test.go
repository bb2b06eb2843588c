package hashtable

import (
	"math/rand/v2"
	"testing"
)

func TestHashTableMatchesAMapDespiteCollisionsAndGrowth(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 1)), New[int, int](0), make(map[int]int)
	// Three keys share each hash, and the first three have hash 0.
	hashKey := func(key int) uint64 { return uint64(key/3) * 0x9e3779b97f4a7c15 }
	for step := range 20_000 {
		key := random.IntN(5000)
		expectedValue, expectedExists := expected[key]
		if value, exists := table.FindValue(hashKey(key), key); value != expectedValue || exists != expectedExists {
			t.Fatalf("key %d has value %d and exists %t, expected %d and %t", key, value, exists, expectedValue, expectedExists)
		}
		if random.IntN(2) == 0 {
			table.SetValue(hashKey(key), key, step)
			expected[key] = step
		}
	}
	if len(table.Entries) != len(expected) {
		t.Errorf("the table has %d entries, expected %d", len(table.Entries), len(expected))
	}
}
