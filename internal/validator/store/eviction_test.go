package store

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

// cacheCountingFS counts the bytes that were written and not evicted. It stores none.
type cacheCountingFS struct {
	vfs.FS
	cachedCount *int64
}

type cacheCountingFile struct {
	vfs.File
	cachedCount      *int64
	size, evictedEnd int64
}

func (f cacheCountingFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return &cacheCountingFile{File: file, cachedCount: f.cachedCount}, err
}

func (f *cacheCountingFile) WriteAt(data []byte, _ int64) (int, error) {
	f.size, *f.cachedCount = f.size+int64(len(data)), *f.cachedCount+int64(len(data))
	return len(data), nil
}

func (f *cacheCountingFile) Evict(offset, length int64) {
	if offset == f.evictedEnd {
		f.evictedEnd = min(offset+length, f.size)
		*f.cachedCount -= f.evictedEnd - offset
	}
}

func TestPageCacheKeepsOnlyTheEndOfTheLog(t *testing.T) {
	var cachedCount int64
	log, err := OpenLog(cacheCountingFS{memfs.New(), &cachedCount}, "/", [32]byte{}, 0, 25<<20)
	require.NoError(t, err)
	payload := make([]byte, 300_000)
	for writtenBytes := len(payload); writtenBytes < 4*cachedBytes; writtenBytes += len(payload) {
		_, err := log.Append(Label{}, payload)
		require.NoError(t, err)
		require.NoError(t, log.Sync())
		if cachedCount < int64(min(writtenBytes, cachedBytes)) || cachedCount > cachedBytes+2*evictionChunkBytes {
			t.Fatalf("%d of %d bytes are cached, expected the last %d", cachedCount, writtenBytes, cachedBytes)
		}
	}
}

func TestEvictionEndsAfterARecordThatExceedsItsSegmentByTheCacheSize(t *testing.T) {
	var cachedCount int64
	log, err := OpenLog(cacheCountingFS{memfs.New(), &cachedCount}, "/", [32]byte{}, 0, evictionChunkBytes)
	require.NoError(t, err)
	for _, payloadBytes := range []int{cachedBytes + 4*evictionChunkBytes, 1, 1} {
		require.Value(log.Append(Label{}, make([]byte, payloadBytes)))
		require.NoError(t, log.Sync())
	}
	if expected := int64(2 * (RecordHeaderBytes + 1)); cachedCount != expected {
		t.Errorf("%d bytes are cached, expected the %d of the short records", cachedCount, expected)
	}
}
