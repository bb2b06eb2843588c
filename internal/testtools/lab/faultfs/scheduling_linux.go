package faultfs

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// syncTimeSlice is the shortest that Linux accepts. A waking thread preempts one with a longer slice.
const syncTimeSlice = 100 * time.Microsecond

// runWithWakePreemption calls sync outside SCHED_BATCH, if the lab has set that policy. An fsync sleeps
// several times, and holds one of the disk's few write-back tokens while it waits for the CPU.
// See journal/decisions/one-host-efficiency.md.
func runWithWakePreemption(sync func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if original, err := unix.SchedGetAttr(0, 0); err == nil && original.Policy == unix.SCHED_BATCH {
		preempting := *original
		preempting.Policy, preempting.Runtime = unix.SCHED_NORMAL, uint64(syncTimeSlice)
		// A refusal only costs time.
		_ = unix.SchedSetAttr(0, &preempting, 0)
		defer func() { _ = unix.SchedSetAttr(0, original, 0) }()
	}
	return sync()
}
