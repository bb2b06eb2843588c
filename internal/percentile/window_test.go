package percentile

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestWindowMatchesSortedLatestSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, capacity := range []int{1, 2, 7, 64} {
		window, samples := NewWindow[int](capacity), []int(nil)
		for range 300 {
			sample := random.IntN(20)
			window.Add(sample)
			samples = append(samples, sample)
			sorted := slices.Sorted(slices.Values(samples[max(len(samples)-capacity, 0):]))
			if window.Len() != len(sorted) {
				t.Fatalf("capacity %d: Len is %d, expected %d", capacity, window.Len(), len(sorted))
			}
			for _, percent := range []int{0, 40, 99} {
				if actual, expected := window.Get(percent), sorted[len(sorted)*percent/100]; actual != expected {
					t.Fatalf("capacity %d: Get(%d) is %d, expected %d of %v", capacity, percent, actual, expected, sorted)
				}
			}
		}
	}
}
