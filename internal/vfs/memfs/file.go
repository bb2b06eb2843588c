package memfs

import (
	"io"
	"io/fs"
)

type file struct {
	fs       *FS
	path     string
	node     *node
	isClosed bool
}

func (f *file) applyChange(operation string, apply func()) error {
	return f.fs.applyChange(operation, f.path, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		apply()
		return nil
	})
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	count := copy(data, f.node.data[min(int(offset), len(f.node.data)):])
	if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.applyChange("write", func() {
		if missing := int(offset) + len(data) - len(f.node.data); missing > 0 {
			f.node.data = append(f.node.data, make([]byte, missing)...)
		}
		count = copy(f.node.data[offset:], data)
		for start := int(offset) &^ (sectorBytes - 1); start < int(offset)+count; start += sectorBytes {
			delete(f.node.lostOffsets, start)
		}
	})
	return count, err
}

func (f *file) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *file) Sync() error {
	err := f.applyChange("sync", func() {
		synced := make([]byte, len(f.node.data))
		copy(synced, f.node.durableData)
		for offset := 0; offset < len(synced); offset += sectorBytes {
			f.node.copySector(synced, offset)
		}
		f.node.durableData = synced
	})
	if err != nil {
		f.markSectorsLost()
	}
	return err
}

// markSectorsLost marks every sector, which has no effect on one that is durable.
func (f *file) markSectorsLost() {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.node.lostOffsets = make(map[int]bool)
	for offset := 0; offset < len(f.node.data); offset += sectorBytes {
		f.node.lostOffsets[offset] = true
	}
}

func (f *file) StartWriteback(_, _ int64) {}

func (f *file) Evict(_, _ int64) {}

func (f *file) StartRead(_, _ int64) {}

// Discard zeroes the range, so that a test notices a later read.
func (f *file) Discard(offset, length int64) {
	_ = f.applyChange("discard", func() { clear(f.node.data[offset : offset+length]) })
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.isClosed = true
	return nil
}
