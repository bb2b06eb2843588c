package faultfs

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

type testDisk struct {
	*FS
	t    *testing.T
	root string
}

// newTestDisk returns a disk with the durable file "old".
func newTestDisk(t *testing.T) *testDisk {
	disk := &testDisk{t: t, root: t.TempDir()}
	var err error
	disk.FS, err = New(filepath.Join(t.TempDir(), "undo"), new(counters.Set))
	disk.check(err)
	disk.check(vfs.ReplaceFile(disk, disk.join("old"), []byte("abc")))
	return disk
}

func (d *testDisk) check(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *testDisk) join(name string) string { return filepath.Join(d.root, name) }

func (d *testDisk) write(open func(string) (vfs.File, error), name string, offset int64, data string, isSynced bool) {
	d.t.Helper()
	file, err := open(d.join(name))
	d.check(err)
	_, err = file.WriteAt([]byte(data), offset)
	d.check(err)
	if isSynced {
		d.check(file.Sync())
	}
	d.check(file.Close())
}

func (d *testDisk) readAll() map[string]string {
	contents := make(map[string]string)
	d.check(fs.WalkDir(os.DirFS(d.root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(d.join(name))
			contents[name] = string(data)
		}
		return err
	}))
	return contents
}

func TestPowerLossKeepsOnlySyncedChanges(t *testing.T) {
	unchanged := map[string]string{"old": "abc"}
	for name, test := range map[string]struct {
		change   func(d *testDisk)
		expected map[string]string
	}{
		"append":    {func(d *testDisk) { d.write(d.Open, "old", 3, "def", false) }, unchanged},
		"overwrite": {func(d *testDisk) { d.write(d.Open, "old", 1, "xyz", false); d.write(d.Open, "old", 0, "12", false) }, unchanged},
		"sync by a later handle": {func(d *testDisk) {
			d.write(d.Open, "old", 3, "d", false)
			d.write(d.Open, "old", 4, "e", true)
			d.write(d.Open, "old", 5, "f", false)
		}, map[string]string{"old": "abcde"}},
		"create without directory sync": {func(d *testDisk) { d.write(d.Create, "new", 0, "x", true) }, unchanged},
		"create without file sync": {func(d *testDisk) {
			d.write(d.Create, "new", 0, "x", false)
			d.check(d.SyncDirectory(d.root))
		}, map[string]string{"old": "abc", "new": ""}},
		"truncate": {func(d *testDisk) { d.write(d.Create, "old", 0, "x", false) }, unchanged},
		"remove":   {func(d *testDisk) { d.check(d.Remove(d.join("old"))) }, unchanged},
		"rename without directory sync": {func(d *testDisk) {
			d.write(d.Create, "new", 0, "x", true)
			d.check(d.Rename(d.join("new"), d.join("old")))
		}, unchanged},
		"durable replacement": {func(d *testDisk) { d.check(vfs.ReplaceFile(d, d.join("old"), []byte("x"))) }, map[string]string{"old": "x"}},
		"directory without parent sync": {func(d *testDisk) {
			d.check(d.MakeDirectory(d.join("a/b")))
			d.check(vfs.ReplaceFile(d, d.join("a/b/new"), []byte("x")))
		}, unchanged},
	} {
		t.Run(name, func(t *testing.T) {
			disk := newTestDisk(t)
			test.change(disk)
			if before := disk.readAll(); maps.Equal(before, unchanged) {
				t.Fatal("the change is not visible before the power loss")
			}
			disk.check(disk.DropUnsyncedChanges())
			if actual := disk.readAll(); !maps.Equal(actual, test.expected) {
				t.Errorf("files are %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestFullDiskFailsWritesUntilItEnds(t *testing.T) {
	disk := newTestDisk(t)
	file, err := disk.Open(disk.join("old"))
	disk.check(err)
	defer file.Close()
	disk.SetFull(true)
	if _, err := file.WriteAt([]byte("x"), 3); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("write returned %v, expected ENOSPC", err)
	}
	disk.SetFull(false)
	disk.write(disk.Open, "old", 3, "d", true)
}
