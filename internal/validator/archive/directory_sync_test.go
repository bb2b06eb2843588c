package archive

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// failingSyncFS returns err from each sync of a directory.
type failingSyncFS struct {
	vfs.OS
	err error
}

func (f *failingSyncFS) SyncDirectory(string) error { return f.err }

func TestFailedSyncKeepsTheObjectAndRequiresAnotherUpload(t *testing.T) {
	for _, replaces := range []bool{false, true} {
		disk := new(failingSyncFS)
		directory := NewDirectory(disk, t.TempDir(), "a")
		if replaces {
			require.NoError(t, directory.Put(t.Context(), "object", strings.NewReader("data"), false))
		}
		disk.err = syscall.EIO
		if err := directory.Put(t.Context(), "object", strings.NewReader("data"), replaces); !errors.Is(err, syscall.EIO) {
			t.Fatalf("replaces=%t: the upload gives error %v, expected EIO", replaces, err)
		}
		disk.err = nil
		if data, err := directory.ReadRange(t.Context(), "object", 0, 100); string(data) != "data" {
			t.Errorf("replaces=%t: the object is %q with error %v, expected \"data\"", replaces, data, err)
		}
		if err := directory.Sync(t.Context(), "object"); !errors.Is(err, ErrDamaged) {
			t.Errorf("replaces=%t: Sync before another upload gives error %v, expected ErrDamaged", replaces, err)
		}
		require.NoError(t, directory.Put(t.Context(), "object", strings.NewReader("data"), true))
		require.NoError(t, directory.Sync(t.Context(), "object"))
	}
}
