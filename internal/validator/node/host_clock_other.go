//go:build !linux

package node

// isKernelClockSynchronized trusts the clock. Releases are for Linux; other systems only run development networks.
func isKernelClockSynchronized() bool { return true }
