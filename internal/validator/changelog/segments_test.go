package changelog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

// writebackFailureFS fails the write-back of every write, and reports that only to the descriptor that wrote.
type writebackFailureFS struct{ vfs.FS }

type writebackFailureFile struct {
	vfs.File
	err error
}

func (f writebackFailureFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return &writebackFailureFile{File: file}, err
}

func (f *writebackFailureFile) WriteAt(data []byte, offset int64) (int, error) {
	f.err = syscall.EIO
	return f.File.WriteAt(data, offset)
}

func (f *writebackFailureFile) Sync() error { return f.err }

func TestSyncReportsAWritebackFailureThatALaterDescriptorWouldMiss(t *testing.T) {
	segments := require.Value(OpenSegments(writebackFailureFS{memfs.New()}, "/data"))
	require.NoError(t, errors.Join(segments.WriteChunk(0, []byte{1}), segments.WriteChunk(1, []byte{2})))
	if err := segments.Sync(); !errors.Is(err, syscall.EIO) {
		t.Errorf("the error is %v, expected EIO", err)
	}
}
