package store

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

type writebackCountingFS struct {
	vfs.FS
	count *int
}

type writebackCountingFile struct {
	vfs.File
	count *int
}

func (f writebackCountingFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return writebackCountingFile{file, f.count}, err
}

func (f writebackCountingFile) StartWriteback(_, _ int64) { *f.count++ }

func TestWritebackStartsOnlyForLargeUnsyncedAmounts(t *testing.T) {
	var count int
	log, err := OpenLog(writebackCountingFS{memfs.New(), &count}, "/", [32]byte{}, 0, DefaultSegmentBytes)
	require.NoError(t, err)
	appendChunks := func(chunkCount int) {
		for range chunkCount {
			_, err := log.Append(Label{}, make([]byte, writebackChunkBytes))
			require.NoError(t, err)
		}
		require.NoError(t, log.Sync())
	}
	for range 8 {
		appendChunks(2)
	}
	if count != 0 {
		t.Errorf("write-back started %d times with a Sync after every 2 chunks, expected 0", count)
	}
	if appendChunks(8); count != 6 {
		t.Errorf("write-back started %d times for 8 chunks, expected 6", count)
	}
}
