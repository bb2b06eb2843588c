package archive

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// callbackReader is an empty reader that calls itself.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestUploadDoesNotCreateAnUnmountedRoot(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(root, 0o700))
	content := io.MultiReader(strings.NewReader("data"), callbackReader(func() { _ = os.Rename(root, root+".unmounted") }))
	err := NewDirectory(vfs.OS{}, root, "a").Put(t.Context(), "segments/0", content, false)
	if _, statErr := os.Stat(root); err == nil || !errors.Is(statErr, fs.ErrNotExist) {
		t.Fatalf("the upload gives error %v and the root %v, expected a failure and no root", err, statErr)
	}
}

func TestWritersWithOneNameDoNotDamageEachOthersObjects(t *testing.T) {
	root := t.TempDir()
	first, second := NewDirectory(vfs.OS{}, root, "a"), NewDirectory(vfs.OS{}, root, "a")
	require.NoError(t, os.WriteFile(filepath.Join(root, "upload-a.tmp"), []byte("interrupted"), 0o600))
	require.NoError(t, second.Put(t.Context(), "earlier", strings.NewReader("earlier"), false))
	content := io.MultiReader(callbackReader(func() {
		require.NoError(t, second.Put(t.Context(), "second", strings.NewReader("second"), false))
	}), strings.NewReader("first"))
	err := first.Put(t.Context(), "first", content, false)
	if stored := string(require.Value(second.ReadRange(t.Context(), "second", 0, 100))); stored != "second" || err != nil {
		t.Fatalf("the second object is %q, and the first upload gives error %v", stored, err)
	}
	if paths := require.Value(filepath.Glob(root + "/*.tmp")); len(paths) > 0 {
		t.Errorf("temporary files are %v, expected none", paths)
	}
}

func TestSyncOfAHungMountEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, recovery := memfs.New(), make(chan struct{})
		defer close(recovery)
		require.NoError(t, disk.MakeDirectory("/archive"))
		disk.SetHook(func(string, string) error { <-recovery; return nil })
		startTime := time.Now()
		object := &Object{archive: New(NewDirectory(disk, "/archive", "a"), Key{1}, protocol.Network{}), name: "object"}
		if err := object.Sync(t.Context()); !errors.Is(err, errTimeout) {
			t.Errorf("the error after %v is %v, expected errTimeout", time.Since(startTime), err)
		}
	})
}

func TestObjectsAreAsAccessibleAsTheRoot(t *testing.T) {
	for rootMode, objectMode := range map[fs.FileMode]fs.FileMode{0o700: 0o600, 0o770 | fs.ModeSetgid: 0o640, 0o755: 0o644} {
		root := t.TempDir()
		require.NoError(t, errors.Join(os.Mkdir(root+"/segments", 0o700), os.Chmod(root, rootMode)))
		require.NoError(t, NewDirectory(vfs.OS{}, root, "a").Put(t.Context(), "segments/0/7", strings.NewReader("data"), false))
		for name, expected := range map[string]fs.FileMode{"segments": fs.ModeDir | rootMode, "segments/0": fs.ModeDir | rootMode, "segments/0/7": objectMode} {
			if mode := require.Value(os.Stat(filepath.Join(root, name))).Mode(); mode != expected {
				t.Errorf("with root mode %v, %s has mode %v, expected %v", rootMode, name, mode, expected)
			}
		}
	}
}

// userFS can change the access only of the directories that it has created. If isKilled is set, its goroutine ends at the first attempt.
type userFS struct {
	vfs.OS
	ownedPaths map[string]bool
	isKilled   bool
}

func (f userFS) MakeSubdirectory(path string) error {
	_, err := os.Stat(path)
	f.ownedPaths[path] = errors.Is(err, fs.ErrNotExist)
	return f.OS.MakeSubdirectory(path)
}

func (f userFS) InheritAccess(path, directory string) {
	if f.ownedPaths[path] {
		if f.isKilled {
			runtime.Goexit()
		}
		f.OS.InheritAccess(path, directory)
	}
}

func TestAnotherUserReplacesASubdirectoryThatAKillLeftPrivate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := t.TempDir()
		require.NoError(t, os.Chmod(root, 0o770))
		go func() {
			err := NewDirectory(userFS{ownedPaths: map[string]bool{}, isKilled: true}, root, "a").Put(t.Context(), "segments/7", strings.NewReader("data"), false)
			t.Errorf("the upload returned %v, expected the kill", err)
		}()
		synctest.Wait()
		require.NoError(t, NewDirectory(userFS{ownedPaths: map[string]bool{}}, root, "b").Put(t.Context(), "segments/7", strings.NewReader("data"), false))
		if mode := require.Value(os.Stat(root + "/segments")).Mode().Perm(); mode != 0o770 {
			t.Errorf("the subdirectory has mode %v, expected that of the root", mode)
		}
	})
}
