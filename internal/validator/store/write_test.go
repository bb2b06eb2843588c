package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

// badPageFile fails each read and each partial write of one page, until that is written whole.
type badPageFile struct {
	vfs.File
	badStart, badEnd int64
}

func (f *badPageFile) overlapsBadPage(data []byte, offset int64) bool {
	return offset < f.badEnd && offset+int64(len(data)) > f.badStart
}

func (f *badPageFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.overlapsBadPage(data, offset) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, offset)
}

func (f *badPageFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.badStart && offset+int64(len(data)) >= f.badEnd {
		f.badStart, f.badEnd = 0, 0
	} else if f.overlapsBadPage(data, offset) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func TestWriteOverABadSectorKeepsEveryReadableByte(t *testing.T) {
	pageBytes, random := int64(os.Getpagesize()), rand.New(rand.NewPCG(1, 1))
	size := 3*pageBytes + 100
	for range 500 {
		expected, badStart := bytes.Repeat([]byte{1}, int(size)), random.Int64N(4)*pageBytes
		file := &badPageFile{require.Value(memfs.New().Create("/file")), badStart, badStart + pageBytes}
		require.Value(file.File.WriteAt(expected, 0))
		offset := random.Int64N(size)
		data := bytes.Repeat([]byte{2}, int(1+random.Int64N(size-offset)))
		if file.overlapsBadPage(data, offset) {
			expected = slices.Concat(expected[:badStart], make([]byte, pageBytes), expected[min(file.badEnd, size):])
		}
		copy(expected[offset:], data)
		require.NoError(t, WriteAt(file, data, offset))
		actual := make([]byte, require.Value(file.Size()))
		if require.Value(file.File.ReadAt(actual, 0)); !slices.Equal(actual, expected) {
			t.Fatalf("a write of %d bytes at offset %d, with a bad page at %d, left other content than expected", len(data), offset, badStart)
		}
	}
}

func TestFailedWriteOfAReadablePageStaysFatal(t *testing.T) {
	disk := memfs.New()
	file, writeCount := require.Value(disk.Create("/file")), 0
	require.NoError(t, WriteAt(file, []byte{1, 2}, 0))
	disk.SetHook(func(string, string) error { writeCount++; return syscall.EIO })
	if err := WriteAt(file, []byte{3}, 0); !errors.Is(err, syscall.EIO) || writeCount != 1 {
		t.Errorf("the error after %d writes is %v, expected EIO after 1", writeCount, err)
	}
}
