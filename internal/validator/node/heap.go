package node

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

// Go lets the heap grow to twice its live size. A large heap here is mostly batches and tables without pointers, which cost
// little to mark, so it gets maxHeapHeadroom instead, and at least minGCPercent. See journal/capacity.md.
const (
	maxHeapHeadroom  = 512 << 20
	minGCPercent     = 30
	defaultGCPercent = 100
	// While the live heap is below targetHeapBytes, the headroom shrinks to as little as gcPercentStep to keep the heap below it.
	// That leaves 128 MiB of the documented 4 GiB. A larger live heap implies a larger host.
	targetHeapBytes   = 4<<30 - 128<<20
	gcPercentStep     = 10
	heapCheckInterval = 500 * time.Millisecond
)

func computeGCPercent(liveBytes uint64) int {
	percent := int(min(100*maxHeapHeadroom/max(liveBytes, 1), defaultGCPercent))
	percent = max(percent, minGCPercent)
	if liveBytes < targetHeapBytes {
		percent = min(percent, int(100*(targetHeapBytes-liveBytes)/max(liveBytes, 1)))
	}
	return max(percent-percent%gcPercentStep, gcPercentStep)
}

// limitHeapGrowth adjusts the process's garbage collector until ctx ends, unless the environment configures it.
func limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultGCPercent; sleep(ctx, heapCheckInterval); {
		runtimemetrics.Read(live)
		if percent := computeGCPercent(live[0].Value.Uint64()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}
