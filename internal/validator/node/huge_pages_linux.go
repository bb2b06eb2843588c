package node

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// hugePageHeapBytes is the lowest part of the heap, which the runtime fills first and releases last.
	hugePageHeapBytes = 1 << 30
	// The runtime clears a whole allocation if it has used any of its pages, so small chunks leave the new pages untouched.
	hugePageChunkBytes = 16 << 20
)

// adviseHugePages requests transparent huge pages for the heap, which many distributions grant only on request. The runtime makes no
// such request, but never unmaps its heap, so the advice outlives these allocations. See journal/decisions/batch-cpu.md.
var adviseHugePages = sync.OnceFunc(func() {
	// An allocation beyond `ulimit -v`, `ulimit -d` or the kernel's commit limit is fatal, whereas a mapping only fails.
	trial, err := unix.Mmap(-1, 0, 2*hugePageHeapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
	}
	for _, chunk := range chunks {
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // A refusal costs only time.
	}
	debug.FreeOSMemory()
})
