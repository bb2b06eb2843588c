// Package memfs is an in-memory vfs.FS for tests. It models a disk with a volatile cache: a crash keeps what
// was synced, and any subset of the other sectors and directory changes. As on Linux with ext4, a failed sync
// marks the unsynced sectors clean: reads still show them, but they reach the disk only if they are written again.
// Likewise, a name whose directory failed its sync becomes durable only once it refers to another file.
package memfs

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

const sectorBytes = 512

// Hook runs before each operation that changes the file system, and its error fails the operation.
// operation is create, write, sync, discard, rename, remove, make_directory or sync_directory.
type Hook func(operation, path string) error

// FS implements vfs.FS. Its root directory "/" always exists.
type FS struct {
	mutex sync.Mutex
	// names and durableNames map a path to its node, as running programs and as the disk see it.
	names, durableNames map[string]*node
	// lostNames are the entries of names that a failed sync marked clean.
	lostNames map[string]*node
	locks     map[string]bool
	hook      Hook
}

type node struct {
	isDirectory       bool
	data, durableData []byte
	// lostOffsets has the start of each sector that a failed sync marked clean.
	lostOffsets map[int]bool
}

// copySector copies the cached sector at offset to target, unless it is lost.
func (n *node) copySector(target []byte, offset int) {
	if !n.lostOffsets[offset] {
		copy(target[offset:], n.data[offset:min(offset+sectorBytes, len(n.data))])
	}
}

// New returns an empty file system.
func New() *FS {
	return &FS{names: make(map[string]*node), durableNames: make(map[string]*node), lostNames: make(map[string]*node), locks: make(map[string]bool)}
}

// SetHook replaces the hook, which may be nil. The hook may call Crash and Kill.
func (f *FS) SetHook(hook Hook) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hook = hook
}

// applyChange runs the hook, and then apply under the lock.
func (f *FS) applyChange(operation, path string, apply func() error) (err error) {
	f.mutex.Lock()
	hook := f.hook
	f.mutex.Unlock()
	if hook != nil {
		err = hook(operation, path)
	}
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		err = apply()
	}
	if err != nil {
		return &fs.PathError{Op: operation, Path: path, Err: err}
	}
	return nil
}

// Kill returns a copy as the next process would find it after this one is killed: nothing is lost, but
// what was not synced still is not.
func (f *FS) Kill() *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result, copies := New(), make(map[*node]*node)
	copyNames := func(target, source map[string]*node) {
		for path, original := range source {
			if copies[original] == nil {
				copies[original] = &node{original.isDirectory, bytes.Clone(original.data), original.durableData, maps.Clone(original.lostOffsets)}
			}
			target[path] = copies[original]
		}
	}
	copyNames(result.names, f.names)
	copyNames(result.durableNames, f.durableNames)
	copyNames(result.lostNames, f.lostNames)
	return result
}

// Crash returns a copy as it would be after a power loss. Each unsynced sector, file size and directory entry
// reaches the disk with probability one half, or never if random is nil.
func (f *FS) Crash(random *rand.Rand) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	survives := func() bool { return random != nil && random.IntN(2) == 0 }
	result := New()
	paths := slices.AppendSeq(slices.Collect(maps.Keys(f.names)), maps.Keys(f.durableNames))
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		source := f.durableNames[path]
		if survives() {
			source = f.names[path]
		}
		if source == nil || !result.hasDirectory(filepath.Dir(path)) {
			continue
		}
		length := len(source.durableData)
		if survives() {
			length = len(source.data)
		}
		data := make([]byte, length)
		copy(data, source.durableData)
		for offset := 0; offset < min(length, len(source.data)); offset += sectorBytes {
			if survives() {
				source.copySector(data, offset)
			}
		}
		result.names[path] = &node{isDirectory: source.isDirectory, data: data, durableData: bytes.Clone(data)}
	}
	result.durableNames = maps.Clone(result.names)
	return result
}

func (f *FS) hasDirectory(path string) bool {
	return path == "/" || f.names[path] != nil && f.names[path].isDirectory
}

// Create implements vfs.FS.
func (f *FS) Create(path string) (vfs.File, error) {
	opened := &file{fs: f, path: path}
	err := f.applyChange("create", path, func() error {
		if !f.hasDirectory(filepath.Dir(path)) {
			return fs.ErrNotExist
		}
		if f.names[path] == nil {
			f.names[path] = new(node)
		}
		opened.node = f.names[path]
		opened.node.data, opened.node.lostOffsets = nil, nil
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Open implements vfs.FS.
func (f *FS) Open(path string) (vfs.File, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.names[path] == nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: fs.ErrNotExist}
	}
	return &file{fs: f, path: path, node: f.names[path]}, nil
}

// OpenReadOnly implements vfs.FS.
func (f *FS) OpenReadOnly(path string) (vfs.File, error) { return f.Open(path) }

// InheritAccess implements vfs.FS, which has no permissions here.
func (f *FS) InheritAccess(_, _ string) {}

// RemoveEmptyDirectory implements vfs.FS.
func (f *FS) RemoveEmptyDirectory(path string) error {
	if names, err := f.ListDirectory(path); err != nil || len(names) > 0 {
		return &fs.PathError{Op: "remove", Path: path, Err: fs.ErrInvalid}
	}
	return f.Remove(path)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	return f.applyChange("rename", newPath, func() error {
		if f.names[oldPath] == nil {
			return fs.ErrNotExist
		}
		f.names[newPath] = f.names[oldPath]
		delete(f.names, oldPath)
		return nil
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.applyChange("remove", path, func() error {
		if f.names[path] == nil {
			return fs.ErrNotExist
		}
		delete(f.names, path)
		return nil
	})
}

// MakeDirectory implements vfs.FS.
func (f *FS) MakeDirectory(path string) error {
	return f.applyChange("make_directory", path, func() error {
		for missing := path; missing != "." && !f.hasDirectory(missing); missing = filepath.Dir(missing) {
			f.names[missing] = &node{isDirectory: true}
		}
		return nil
	})
}

// MakeSubdirectory implements vfs.FS.
func (f *FS) MakeSubdirectory(path string) error {
	return f.applyChange("make_directory", path, func() error {
		if !f.hasDirectory(filepath.Dir(path)) {
			return fs.ErrNotExist
		}
		if f.names[path] == nil {
			f.names[path] = &node{isDirectory: true}
		}
		return nil
	})
}

// ListDirectory implements vfs.FS.
func (f *FS) ListDirectory(path string) ([]string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.hasDirectory(path) {
		return nil, &fs.PathError{Op: "list", Path: path, Err: fs.ErrNotExist}
	}
	var names []string
	for child := range f.names {
		if filepath.Dir(child) == path {
			names = append(names, filepath.Base(child))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements vfs.FS.
func (f *FS) SyncDirectory(path string) error {
	err := f.applyChange("sync_directory", path, func() error {
		maps.DeleteFunc(f.durableNames, func(child string, _ *node) bool { return filepath.Dir(child) == path && f.names[child] == nil })
		for child, target := range f.names {
			if filepath.Dir(child) == path && f.lostNames[child] != target {
				f.durableNames[child] = target
			}
		}
		return nil
	})
	if err != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for child, target := range f.names {
			if filepath.Dir(child) == path {
				f.lostNames[child] = target
			}
		}
	}
	return err
}

type unlocker func()

func (u unlocker) Close() error {
	u()
	return nil
}

// Lock implements vfs.FS.
func (f *FS) Lock(path string) (io.Closer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.locks[path] {
		return nil, &fs.PathError{Op: "lock", Path: path, Err: vfs.ErrLocked}
	}
	f.locks[path] = true
	return unlocker(func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.locks, path)
	}), nil
}

// ListFiles returns the paths of the files that start with prefix, in ascending order.
func (f *FS) ListFiles(prefix string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.names)), func(path string) bool {
		return f.names[path].isDirectory || !strings.HasPrefix(path, prefix)
	})
}

// Damage durably replaces the content of the file at path by the result of edit, without the hook.
func (f *FS) Damage(path string, edit func(data []byte) []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := f.names[path]
	target.data = edit(target.data)
	target.durableData = bytes.Clone(target.data)
}
