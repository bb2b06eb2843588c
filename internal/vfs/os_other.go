//go:build !linux

package vfs

// Only Linux has system calls for these hints.

func (osFile) StartRead(_, _ int64) {}

func (osFile) StartWriteback(_, _ int64) {}

func (osFile) Evict(_, _ int64) {}

func (osFile) Discard(_, _ int64) {}
