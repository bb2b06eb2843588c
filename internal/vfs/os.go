package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// OS is the operating system's file system. Its files are private to their owner, until InheritAccess.
type OS struct{}

type osFile struct{ *os.File }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Create implements FS.
func (OS) Create(path string) (File, error) { return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }

// Open implements FS.
func (OS) Open(path string) (File, error) { return openFile(path, os.O_RDWR) }

// OpenReadOnly implements FS.
func (OS) OpenReadOnly(path string) (File, error) { return openFile(path, os.O_RDONLY) }

// Rename implements FS.
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FS.
func (OS) Remove(path string) error { return os.Remove(path) }

// RemoveEmptyDirectory implements FS.
func (OS) RemoveEmptyDirectory(path string) error { return unix.Rmdir(path) }

// InheritAccess implements FS.
func (OS) InheritAccess(path, directory string) {
	var source, target unix.Stat_t
	if unix.Stat(directory, &source) != nil || unix.Stat(path, &target) != nil {
		return
	}
	added := source.Mode & 0o044
	if target.Mode&unix.S_IFMT == unix.S_IFDIR {
		added = source.Mode & (0o077 | unix.S_ISGID | unix.S_ISVTX)
	}
	// The group's permissions must not go to another group.
	if added&0o070 != 0 && target.Gid != source.Gid && unix.Chown(path, -1, int(source.Gid)) != nil {
		added &^= 0o070
	}
	if added&^target.Mode != 0 {
		_ = unix.Chmod(path, uint32((target.Mode|added)&^unix.S_IFMT)) //nolint:unconvert // Mode has 16 bits on macOS.
	}
}

// MakeDirectory implements FS.
func (OS) MakeDirectory(path string) error { return os.MkdirAll(path, 0o700) }

// MakeSubdirectory implements FS.
func (OS) MakeSubdirectory(path string) error {
	if err := os.Mkdir(path, 0o700); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// ListDirectory implements FS.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FS.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// Lock implements FS. The kernel releases the lock when the process ends.
func (OS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return osLock{file}, nil
}

type osLock struct{ file *os.File }

// Close unlocks explicitly, because a child process shares the descriptor, and its lock, between fork and exec.
func (l osLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
