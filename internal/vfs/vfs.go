// Package vfs is the file system interface of a data directory. Tests replace it to inject write
// errors and to drop unsynced writes.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
)

// ErrLocked reports that another process holds a lock.
var ErrLocked = errors.New("locked by another process")

// FS is a file system. Create, Rename, Remove and new directories are durable only after SyncDirectory
// of the parent directory. Errors for missing files match fs.ErrNotExist.
type FS interface {
	// Create opens an empty file for reading and writing, and truncates an existing one.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// OpenReadOnly is Open for a file that is not written. It needs no write access.
	OpenReadOnly(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// RemoveEmptyDirectory is Remove, but fails for anything else.
	RemoveEmptyDirectory(path string) error
	// InheritAccess gives path the group of directory, and adds its permissions: to a file only those to read. It has no effect on
	// a file of another user, or on a file system without permissions.
	InheritAccess(path, directory string)
	// MakeDirectory creates a directory and its parents, unless it exists.
	MakeDirectory(path string) error
	// MakeSubdirectory is MakeDirectory, but fails if the parent does not exist.
	MakeSubdirectory(path string) error
	// ListDirectory returns the names in a directory, in ascending order.
	ListDirectory(path string) ([]string, error)
	SyncDirectory(path string) error
	// Lock takes an exclusive lock on the file at path, which it creates, or fails with ErrLocked.
	Lock(path string) (io.Closer, error)
}

// File is an open file, safe for concurrent use. Writes are visible to reads at once, and durable
// only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Sync() error
	// StartRead is a hint that the range is read soon. It does not wait for the disk.
	StartRead(offset, length int64)
	// StartWriteback is a hint that shortens a later Sync. It makes nothing durable.
	StartWriteback(offset, length int64)
	// Evict is a hint that the range is rarely read again, so the page cache can reuse its synced pages.
	Evict(offset, length int64)
	// Discard is a hint that the range is never read again, so its disk space can be released.
	Discard(offset, length int64)
}

// ReadFile returns the content of the file at path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return data, nil
}

// ReplaceFile durably replaces the file at path. A crash leaves the old or the new content.
func ReplaceFile(fs FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}
