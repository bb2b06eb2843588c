package node

import (
	"math"
	"testing"
)

func TestLargeHeapGetsLessHeadroom(t *testing.T) {
	for liveBytes, expected := range map[int64]int{0: 100, 512 << 20: 100, 1 << 30: 50, 2 << 30: 30, 3 << 30: 20, 3584 << 20: 10, 3900 << 20: 10, 8 << 30: 30} {
		if actual := (memoryBudget{cgroupBytes: math.MaxInt64}).computeGCPercent(liveBytes); actual != expected {
			t.Errorf("a live heap of %d bytes gets %d%%, expected %d%%", liveBytes, actual, expected)
		}
	}
}

func TestRuntimeMemoryLimitFollowsTheCgroupAndLeavesHeadroom(t *testing.T) {
	for _, test := range []struct{ cgroupMiB, liveMiB, minMiB, maxMiB int64 }{
		{cgroupMiB: 64 << 10, liveMiB: 3550, minMiB: 3968, maxMiB: 3968},
		{cgroupMiB: 64 << 10, liveMiB: 3900, minMiB: 63 << 10, maxMiB: 64 << 10},
		{cgroupMiB: 2048, liveMiB: 1000, minMiB: 1920, maxMiB: 1920},
		{cgroupMiB: 2048, liveMiB: 1900, minMiB: 2080, maxMiB: 2100},
	} {
		if actual := (memoryBudget{cgroupBytes: test.cgroupMiB << 20}).computeMemoryLimit(test.liveMiB<<20) >> 20; actual < test.minMiB || actual > test.maxMiB {
			t.Errorf("the limit is %d MiB for %+v", actual, test)
		}
	}
}
