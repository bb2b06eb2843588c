package node

import "testing"

func TestLargeHeapGetsLessHeadroom(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 512 << 20: 100, 1 << 30: 50, 2 << 30: 30, 3 << 30: 20, 3584 << 20: 10, 3900 << 20: 10, 8 << 30: 30} {
		if actual := computeGCPercent(liveBytes); actual != expected {
			t.Errorf("a live heap of %d bytes gets %d%%, expected %d%%", liveBytes, actual, expected)
		}
	}
}
