package node

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
)

// Go lets the heap grow to twice its live size. A large heap here is mostly batches and tables without pointers, which cost
// little to mark, so it gets maxHeapHeadroom instead, and at least minGCPercent. See journal/decisions/capacity.md.
const (
	maxHeapHeadroom  = 512 << 20
	minGCPercent     = 30
	defaultGCPercent = 100
	// Near the memory budget, the headroom shrinks to as little as gcPercentStep.
	gcPercentStep     = 10
	heapCheckInterval = 500 * time.Millisecond
)

// See journal/bugs/faulty-members-exceed-memory.md.
const (
	documentedMemoryBytes = 4 << 30
	// nonRuntimeBytes are for the program's code, the C heap and the kernel's buffers.
	nonRuntimeBytes = 128 << 20
	// ledgerMemoryBytes bounds the live heap outside the API under the default block limits of protocol version 5, whatever faulty members do.
	ledgerMemoryBytes = 2048 << 20
	minAPIBytes       = 384 << 20
)

// memoryBudget divides the memory of a process.
type memoryBudget struct {
	// cgroupBytes is math.MaxInt64 without a limit.
	cgroupBytes int64
}

func readMemoryBudget(logger *slog.Logger) memoryBudget {
	cgroupBytes, err := memlimit.FromCgroup()
	if err != nil {
		if !errors.Is(err, memlimit.ErrNoLimit) {
			logger.Debug("the memory limit of the cgroup is unknown", "error", err)
		}
		return memoryBudget{cgroupBytes: math.MaxInt64}
	}
	budget := memoryBudget{cgroupBytes: int64(min(cgroupBytes, math.MaxInt64))}
	if budget.getMaxLiveBytes() < ledgerMemoryBytes+minAPIBytes {
		logger.Warn("faulty members can exceed the memory limit of the cgroup", "limit_bytes", cgroupBytes, "recommended_bytes", int64(documentedMemoryBytes))
	}
	return budget
}

// getTargetBytes returns what the Go runtime may use.
func (b memoryBudget) getTargetBytes() int64 {
	return max(min(b.cgroupBytes, documentedMemoryBytes)-nonRuntimeBytes, 0)
}

// getMaxLiveBytes returns the live heap that has the least headroom below getTargetBytes.
func (b memoryBudget) getMaxLiveBytes() int64 {
	return b.getTargetBytes() / (100 + gcPercentStep) * 100
}

// getAPIBytes returns what the ledger leaves. The API can refuse requests, whereas every validator must execute the same blocks.
func (b memoryBudget) getAPIBytes() int {
	return int(min(max(b.getMaxLiveBytes()-ledgerMemoryBytes, minAPIBytes), api.MaxMemoryBytes))
}

// computeMemoryLimit returns the runtime's soft limit, which also counts stacks and the free pages that it retains. A live heap
// above getMaxLiveBytes implies raised block limits on a larger host, so only the cgroup bounds it.
func (b memoryBudget) computeMemoryLimit(liveBytes int64) int64 {
	if liveBytes <= b.getMaxLiveBytes() {
		return b.getTargetBytes()
	}
	return max(b.cgroupBytes-nonRuntimeBytes, liveBytes/100*(100+gcPercentStep))
}

func (b memoryBudget) computeGCPercent(liveBytes int64) int {
	percent := max(min(100*maxHeapHeadroom/max(liveBytes, 1), defaultGCPercent), minGCPercent)
	if targetBytes := b.getTargetBytes(); liveBytes < targetBytes {
		percent = min(percent, 100*(targetBytes-liveBytes)/max(liveBytes, 1))
	}
	return int(max(percent-percent%gcPercentStep, gcPercentStep))
}

// limitHeapGrowth adjusts the process's garbage collector until ctx ends, unless the environment configures it.
func (b memoryBudget) limitHeapGrowth(ctx context.Context) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	// Nothing raises the limit afterwards, so a growing heap would be collected continuously.
	defer debug.SetMemoryLimit(math.MaxInt64)
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	// Each change stops the world.
	for currentPercent, currentLimit := defaultGCPercent, int64(math.MaxInt64); sleep(ctx, heapCheckInterval); {
		runtimemetrics.Read(live)
		liveBytes := int64(live[0].Value.Uint64())
		if percent, limit := b.computeGCPercent(liveBytes), b.computeMemoryLimit(liveBytes); percent != currentPercent || limit != currentLimit {
			debug.SetGCPercent(percent)
			debug.SetMemoryLimit(limit)
			currentPercent, currentLimit = percent, limit
		}
	}
}
