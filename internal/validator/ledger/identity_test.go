package ledger

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// storedDirectory is the content of testdata/storage-version-1.zip, which must never be regenerated. It is the
// data directory of a running validator of release 0.1, copied between a prepare vote and its block. It has a
// rejected transfer, a key rotation, a restart point at height 108 and 4 later blocks.
type storedDirectory struct {
	disk    *memfs.FS
	genesis *protocol.Genesis
	// description is that commit's describeStoredData.
	description string
}

func loadStoredDirectory(t *testing.T) *storedDirectory { return loadDirectoryOfVersion(t, 1) }

func loadDirectoryOfVersion(t *testing.T, storageVersion int) *storedDirectory {
	archive := require.Value(zip.OpenReader(fmt.Sprintf("testdata/storage-version-%d.zip", storageVersion)))
	defer archive.Close()
	disk := memfs.New()
	require.NoError(t, fs.WalkDir(archive, "data", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return errors.Join(disk.MakeDirectory("/"+path), disk.SyncDirectory(filepath.Dir("/"+path)))
		}
		return vfs.ReplaceFile(disk, "/"+path, require.Value(fs.ReadFile(archive, path)))
	}))
	genesisPath := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(genesisPath, require.Value(fs.ReadFile(archive, "genesis.json")), 0o600))
	return &storedDirectory{disk, require.Value(protocol.ReadGenesis(genesisPath)), string(require.Value(fs.ReadFile(archive, "expected.txt")))}
}

// isRefusedByVersion1 applies the check with which a release of storage version 1 opens a directory.
func isRefusedByVersion1(disk *memfs.FS) bool {
	data := require.Value(vfs.ReadFile(disk, testDirectory+"/"+identityName))
	_, isRefused := errors.AsType[*codec.VersionError](store.Unseal(identityName, data[:len(data)/2], new(identity)))
	return isRefused
}

// findChangedFile returns the path of a file that differs from the stored directory, or "".
func (s *storedDirectory) findChangedFile(disk *memfs.FS) string {
	for _, path := range append(s.disk.ListFiles(testDirectory), disk.ListFiles(testDirectory)...) {
		original, _ := vfs.ReadFile(s.disk, path)
		actual, _ := vfs.ReadFile(disk, path)
		if !bytes.Equal(actual, original) && filepath.Base(path) != identityName+".tmp" {
			return path
		}
	}
	return ""
}

// openAndCompare replays with limits under which it writes a restart point, in the current format.
func (s *storedDirectory) openAndCompare(t *testing.T, disk *memfs.FS, occasion string) (log string) {
	t.Helper()
	var buffer bytes.Buffer
	l, err := openWithLimits(disk, testDirectory, s.genesis, smallLimits, Options{Logger: slog.New(slog.NewTextHandler(&buffer, nil))})
	if err != nil {
		t.Fatalf("%s: %v", occasion, err)
	}
	if actual := describeStoredData(t, l); actual != s.description || strings.Contains(buffer.String(), "damaged") {
		t.Fatalf("%s: the log is %q, expected no damage; the ledger has:\n%s\nexpected:\n%s", occasion, &buffer, actual, s.description)
	}
	l.indexWriter.waitForWrite()
	require.NoError(t, l.Close())
	if !isRefusedByVersion1(disk.Crash(nil)) {
		t.Fatalf("%s: a release of storage version 1 accepts the migrated directory", occasion)
	}
	return buffer.String()
}

func TestMigrationSurvivesAKillOrPowerLossAtEveryOperation(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	stored, random := loadStoredDirectory(t), rand.New(rand.NewPCG(3, 3))
	disk := stored.disk.Kill()
	var mutex sync.Mutex
	var images []crashImage
	disk.SetHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, image := range []*memfs.FS{disk.Kill(), disk.Crash(nil), disk.Crash(random), disk.Crash(random)} {
			images = append(images, crashImage{disk: image, description: fmt.Sprintf("image %d, before %s of %s", len(images), operation, path)})
		}
		return nil
	})
	if log := stored.openAndCompare(t, disk, "without a crash"); !strings.Contains(log, "storage migrated") {
		t.Errorf("the log is %q, expected the migration", log)
	}
	disk.SetHook(nil)
	if log := stored.openAndCompare(t, disk, "at the second start"); strings.Contains(log, "storage migrated") || strings.Contains(log, "index") {
		t.Errorf("the second start logs %q, expected no migration of the storage and no rebuild", log)
	}
	if len(disk.ListFiles(restartPointPath)) == 0 {
		t.Error("no restart point was written, so no image has a later format")
	}
	for _, image := range images {
		if path := stored.findChangedFile(image.disk); path != "" && !isRefusedByVersion1(image.disk) {
			t.Fatalf("%s: a release of storage version 1 accepts the directory, although %s has changed", image.description, path)
		}
		stored.openAndCompare(t, image.disk, image.description)
	}
}

func TestDirectoryOfAnotherGenesisIsNotMigrated(t *testing.T) {
	stored := loadStoredDirectory(t)
	disk := stored.disk.Kill()
	if _, err := Open(disk, testDirectory, ledgertest.GetNetwork().Genesis, nil); !errors.Is(err, ErrWrongGenesis) || stored.findChangedFile(disk) != "" {
		t.Errorf("Open gives %v and changes %q, expected ErrWrongGenesis and no change", err, stored.findChangedFile(disk))
	}
}

// Release 0.2 wrote testdata/storage-version-2.zip, so it must never be regenerated. It has newVariedHistory, partly executed
// and partly imported from a checkpoint, and that commit's describeAnswers.
func TestDirectoryOfStorageVersion2OpensWholeAfterAPowerLossAtEveryOperation(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	stored, random := loadDirectoryOfVersion(t, 2), rand.New(rand.NewPCG(4, 4))
	openAndCompare := func(disk *memfs.FS, occasion string) {
		var log bytes.Buffer
		l := require.Value(openWithLimits(disk, testDirectory, stored.genesis, smallLimits, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}))
		if describeAnswers(t, &fixture{Ledger: l}) != stored.description || strings.Contains(log.String(), "index") {
			t.Fatalf("%s: the answers differ from those of release 0.2, or the index was rebuilt; the log is %q", occasion, &log)
		}
		require.NoError(t, l.Close())
	}
	var mutex sync.Mutex
	var images []crashImage
	stored.disk.SetHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		images = append(images, crashImage{disk: stored.disk.Crash(random), description: fmt.Sprintf("before %s of %s", operation, path)})
		return nil
	})
	openAndCompare(stored.disk, "without a crash")
	for _, image := range images {
		openAndCompare(image.disk, image.description)
	}
}
