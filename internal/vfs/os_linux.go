package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// control calls function with the descriptor, which a concurrent Close cannot invalidate.
func (f osFile) control(function func(descriptor int) error) error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = function(int(descriptor))
		}
	})
	return errors.Join(controlErr, err)
}

// Sync uses fdatasync, which skips the inode write when only timestamps changed.
func (f osFile) Sync() error {
	if err := f.control(unix.Fdatasync); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) StartRead(offset, length int64) {
	_ = f.control(func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, unix.FADV_WILLNEED) })
}

// StartWriteback does not wait, so it leaves any I/O error for Sync to report.
func (f osFile) StartWriteback(offset, length int64) {
	_ = f.control(func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (f osFile) Evict(offset, length int64) {
	_ = f.control(func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, unix.FADV_DONTNEED) })
}

func (f osFile) Discard(offset, length int64) {
	_ = f.control(func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}
