package faultfs

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// unsyncedWrite holds what is needed to undo one write.
type unsyncedWrite struct {
	sequence             uint64
	offset, previousSize int64
	length               int
	previousData         []byte
}

// inode is the state that all handles of one file share. It outlives them while it has unsynced writes.
type inode struct {
	number      uint64
	file        *os.File
	handleCount int
	size        int64
	writes      []unsyncedWrite
}

func (n *inode) undoWrites(set *counters.Set) error {
	if len(n.writes) == 0 {
		return nil
	}
	for _, write := range slices.Backward(n.writes) {
		if _, err := n.file.WriteAt(write.previousData, write.offset); err != nil {
			return err
		}
		set.Add(counters.UnsyncedBytesDropped, write.length)
	}
	return n.file.Truncate(n.writes[0].previousSize)
}

type file struct {
	vfs.File
	fs        *FS
	path      string
	inode     *inode // nil if no undo log is kept
	closeOnce sync.Once
}

func (f *FS) wrapFile(path string, inner vfs.File) (vfs.File, error) {
	wrapped := &file{File: inner, fs: f, path: path}
	if f.undoDirectory == "" {
		return wrapped, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	info, err := os.Stat(path)
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	number := info.Sys().(*syscall.Stat_t).Ino
	if f.inodes[number] == nil {
		undoFile, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil, errors.Join(err, inner.Close())
		}
		f.inodes[number] = &inode{number: number, file: undoFile, size: info.Size()}
	}
	wrapped.inode = f.inodes[number]
	wrapped.inode.handleCount++
	return wrapped, nil
}

func (h *file) ReadAt(data []byte, offset int64) (int, error) {
	h.fs.powerMutex.RLock()
	defer h.fs.powerMutex.RUnlock()
	return h.File.ReadAt(data, offset)
}

func (h *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := h.fs.checkSpace("write", h.path); err != nil {
		return 0, err
	}
	h.fs.powerMutex.RLock()
	defer h.fs.powerMutex.RUnlock()
	if h.inode == nil {
		return h.File.WriteAt(data, offset)
	}
	h.fs.mutex.Lock()
	defer h.fs.mutex.Unlock()
	previousData := make([]byte, max(0, min(int64(len(data)), h.inode.size-offset)))
	if _, err := h.inode.file.ReadAt(previousData, offset); err != nil {
		return 0, err
	}
	h.fs.sequence++
	h.inode.writes = append(h.inode.writes, unsyncedWrite{sequence: h.fs.sequence, offset: offset, previousSize: h.inode.size, length: len(data), previousData: previousData})
	count, err := h.File.WriteAt(data, offset)
	if count > 0 {
		h.inode.size = max(h.inode.size, offset+int64(count))
	}
	return count, err
}

func (h *file) Sync() error {
	h.fs.powerMutex.RLock()
	defer h.fs.powerMutex.RUnlock()
	sequence := h.fs.getSequence()
	if err := h.fs.runSync(func() error { return runWithWakePreemption(h.File.Sync) }); err != nil || h.inode == nil {
		return err
	}
	h.fs.mutex.Lock()
	defer h.fs.mutex.Unlock()
	h.inode.writes = slices.DeleteFunc(h.inode.writes, func(write unsyncedWrite) bool { return write.sequence <= sequence })
	return nil
}

func (h *file) Discard(offset, length int64) {
	h.fs.powerMutex.RLock()
	defer h.fs.powerMutex.RUnlock()
	h.File.Discard(offset, length)
}

func (h *file) Close() error {
	err := h.File.Close()
	if h.inode == nil {
		return err
	}
	h.closeOnce.Do(func() {
		h.fs.mutex.Lock()
		defer h.fs.mutex.Unlock()
		if h.inode.handleCount--; h.inode.handleCount == 0 && len(h.inode.writes) == 0 {
			delete(h.fs.inodes, h.inode.number)
			err = errors.Join(err, h.inode.file.Close())
		}
	})
	return err
}
