package sortedruns

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortsAgreeWithTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{0, 1, 2, 17, 5000} {
		records := make([]Record, length)
		for index := range records {
			// A few keys are frequent, and most occur once.
			records[index] = Record{Key: random.Uint64N(1<<random.IntN(24)) * 0x9e3779b97f4a7c15, Value: random.Uint64()}
		}
		expected := slices.SortedStableFunc(slices.Values(records), func(left, right Record) int { return cmp.Compare(left.Key, right.Key) })
		distinct := slices.CompactFunc(slices.Clone(expected), func(left, right Record) bool { return left.Key == right.Key })
		if !slices.Equal(SortDistinctRecords(records), distinct) {
			t.Errorf("SortDistinctRecords of %d records is not the first record of each key, in order", length)
		}
		slices.SortFunc(expected, func(left, right Record) int {
			return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Value, right.Value))
		})
		if !slices.Equal(SortRecords(records), expected) {
			t.Errorf("SortRecords of %d records is not their ascending order", length)
		}
	}
}
