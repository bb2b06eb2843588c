package node

import "golang.org/x/sys/unix"

// unsynchronizedMaxError is the kernel's error bound, in microseconds, after a boot, after the clock was set, and about
// 9 hours after the last correction.
const unsynchronizedMaxError = 16_000_000

// isKernelClockSynchronized agrees with timedatectl. It ignores STA_UNSYNC, which a time service may leave set so that the
// kernel does not write the hardware clock.
func isKernelClockSynchronized() bool {
	var state unix.Timex
	_, err := unix.Adjtimex(&state)
	return err == nil && state.Maxerror < unsynchronizedMaxError
}
