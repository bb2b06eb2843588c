//go:build !linux

package faultfs

func runWithWakePreemption(sync func() error) error { return sync() }
