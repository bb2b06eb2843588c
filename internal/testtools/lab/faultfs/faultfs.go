// Package faultfs is a vfs.FS on the real disk that can be full, and that can lose every change that
// was not synced. It applies each change at once and keeps an undo log until the matching sync.
package faultfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// directoryChange is an unsynced change to the entry at path.
type directoryChange struct {
	sequence uint64
	path     string
	// savedPath is a hard link to the file that path named before, or empty if there was none.
	savedPath string
}

// FS implements vfs.FS.
type FS struct {
	vfs.OS
	// OnSync receives the duration of each sync of a file or a directory.
	OnSync   func(time.Duration)
	counters *counters.Set
	// undoDirectory is empty if no undo log is kept.
	undoDirectory string
	isFull        atomic.Bool
	// powerMutex is held for reading by every operation, and for writing from a power loss on.
	powerMutex sync.RWMutex

	mutex            sync.Mutex
	sequence         uint64
	directoryChanges []directoryChange
	inodes           map[uint64]*inode
}

// New returns an FS. If undoDirectory is not empty, it supports DropUnsyncedChanges; the directory must
// be on the file system of the data, and its content is deleted.
func New(undoDirectory string, set *counters.Set) (*FS, error) {
	f := &FS{OnSync: func(time.Duration) {}, counters: set, undoDirectory: undoDirectory, inodes: make(map[uint64]*inode)}
	if undoDirectory == "" {
		return f, nil
	}
	if err := os.RemoveAll(undoDirectory); err != nil {
		return nil, err
	}
	return f, os.MkdirAll(undoDirectory, 0o700)
}

// SetFull makes every write fail with ENOSPC, or ends that.
func (f *FS) SetFull(isFull bool) { f.isFull.Store(isFull) }

func (f *FS) checkSpace(operation, path string) error {
	if !f.isFull.Load() {
		return nil
	}
	f.counters.Add(counters.FailedWrites, 1)
	return &fs.PathError{Op: operation, Path: path, Err: syscall.ENOSPC}
}

// changeDirectory records the present state of paths, and then calls change.
func (f *FS) changeDirectory(change func() error, paths ...string) error {
	f.powerMutex.RLock()
	defer f.powerMutex.RUnlock()
	if f.undoDirectory == "" {
		return change()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, path := range paths {
		f.sequence++
		savedPath := filepath.Join(f.undoDirectory, fmt.Sprint(f.sequence))
		if err := os.Link(path, savedPath); errors.Is(err, fs.ErrNotExist) {
			savedPath = ""
		} else if err != nil {
			continue // a directory has no hard link, so its removal or renaming stays
		}
		f.directoryChanges = append(f.directoryChanges, directoryChange{sequence: f.sequence, path: filepath.Clean(path), savedPath: savedPath})
	}
	return change()
}

// Create implements vfs.FS.
func (f *FS) Create(path string) (vfs.File, error) {
	if err := f.checkSpace("create", path); err != nil {
		return nil, err
	}
	var inner vfs.File
	err := f.changeDirectory(func() (err error) {
		// Truncation in place would also empty the saved link.
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		inner, err = f.OS.Create(path)
		return err
	}, path)
	if err != nil {
		return nil, err
	}
	return f.wrapFile(path, inner)
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (vfs.File, error) {
	f.powerMutex.RLock()
	defer f.powerMutex.RUnlock()
	inner, err := f.OS.Open(path)
	if err != nil {
		return nil, err
	}
	return f.wrapFile(path, inner)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.changeDirectory(func() error { return f.OS.Rename(oldPath, newPath) }, oldPath, newPath)
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.changeDirectory(func() error { return f.OS.Remove(path) }, path)
}

// MakeDirectory implements vfs.FS.
func (f *FS) MakeDirectory(path string) error {
	var missingPaths []string
	for ancestor := filepath.Clean(path); ; ancestor = filepath.Dir(ancestor) {
		if _, err := os.Stat(ancestor); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missingPaths = append(missingPaths, ancestor)
	}
	return f.changeDirectory(func() error { return f.OS.MakeDirectory(path) }, missingPaths...)
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	f.powerMutex.RLock()
	defer f.powerMutex.RUnlock()
	sequence := f.getSequence()
	if err := f.runSync(func() error { return f.OS.SyncDirectory(path) }); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var err error
	f.directoryChanges = slices.DeleteFunc(f.directoryChanges, func(change directoryChange) bool {
		isSynced := change.sequence <= sequence && filepath.Dir(change.path) == filepath.Clean(path)
		if isSynced && change.savedPath != "" {
			err = errors.Join(err, os.Remove(change.savedPath))
		}
		return isSynced
	})
	return err
}

// getSequence returns the number of the latest change. A sync covers only the changes before it began.
func (f *FS) runSync(sync func() error) error {
	startTime := time.Now()
	err := sync()
	f.OnSync(time.Since(startTime))
	return err
}

func (f *FS) getSequence() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.sequence
}

// DropUnsyncedChanges returns the disk to its synced state. Every later operation blocks forever, so the
// caller must end the process.
func (f *FS) DropUnsyncedChanges() error {
	f.powerMutex.Lock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var errs []error
	for _, inode := range f.inodes {
		errs = append(errs, inode.undoWrites(f.counters))
	}
	for _, change := range slices.Backward(f.directoryChanges) {
		errs = append(errs, os.RemoveAll(change.path))
		if change.savedPath != "" {
			// The parent directory may itself have been lost.
			if err := os.Rename(change.savedPath, change.path); !errors.Is(err, fs.ErrNotExist) {
				errs = append(errs, err)
			}
		}
	}
	f.counters.Add(counters.UnsyncedDirectoryChangesDropped, len(f.directoryChanges))
	return errors.Join(errs...)
}
