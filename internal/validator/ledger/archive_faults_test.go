package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// failNextSync fails the next sync of a directory whose path ends with suffix.
func (a *testArchive) failNextSync(suffix string) {
	var hasFailed atomic.Bool
	a.disk.SetHook(func(operation, path string) error {
		if operation == "sync_directory" && strings.HasSuffix(path, suffix) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
}

// requireAllSegments fails unless the archive has each segment up to the floor of f.
func (a *testArchive) requireAllSegments(t *testing.T, f *fixture, occasion string) {
	t.Helper()
	if segmentCount := uint64(len(a.listSegments())); segmentCount == 0 || segmentCount != f.floor.getHeight()/ledgertest.EpochRounds {
		t.Errorf("%s: the archive has %d segments, with floor %d and missing height %d", occasion, segmentCount, f.floor.getHeight(), f.GetMissingHeight())
	}
}

func TestFailedDirectorySyncIsKnownAfterARestartAndToSiblings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		for name, successor := range map[string]struct {
			writerName string
			openLedger func() *fixture
		}{"a restart": {"first", h.openCopy}, "a sibling's sync": {"second", func() *fixture { return h.openSynced(0) }}} {
			for _, suffix := range []string{"segments/000000", "segments"} {
				objects, first := newTestArchive(), h.openCopy()
				first.useStore(openTestStore(t, objects.disk, "first"))
				objects.failNextSync(suffix)
				if err := first.runHistorySteps(new(ledgerPeers)); !errors.Is(err, syscall.EIO) {
					t.Fatalf("the error is %v, expected EIO", err)
				}
				f := successor.openLedger()
				f.useStore(openTestStore(t, objects.disk, successor.writerName))
				f.runHistoryFor(30*time.Second, newNetworkPeers(h.fixture))
				objects.disk = objects.disk.Crash(nil)
				objects.requireAllSegments(t, f, fmt.Sprintf("after a failed sync of %s, %s and a power loss", suffix, name))
			}
		}
	})
}

func TestLaterUploadDoesNotHideThatTheArchiveWasRestored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		for name, upload := range map[string]func(*fixture, *testArchive){
			"its own upload": func(f *fixture, _ *testArchive) {
				f.catchUp(h.blocks)
				f.indexWriter.waitForWrite()
				require.NoError(t, getError(f.newWorker(newNetworkPeers()).archiveSegment(t.Context())))
			},
			"a sibling's upload of the last segment": func(f *fixture, _ *testArchive) {
				segments := f.Archiver.history
				require.NoError(t, segments.Upload(t.Context(), segments.GetSegment(f.floor.getHeight()), h.Archiver.readLocalBlock, false))
			},
			"a sync": func(f *fixture, objects *testArchive) {
				h.importCheckpoint(f)
				objects.connectValidator(f)
			},
		} {
			// No later segment completes a summary, which would read the lost ones.
			objects, f := newTestArchive(), h.openEmpty()
			objects.connectValidator(f)
			f.catchUp(h.blocks[:74])
			require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
			objects.removeObjects(t, objects.listSegments()[12:]...)
			upload(f, objects)
			f.runHistoryFor(30*time.Second, newNetworkPeers(h.fixture))
			objects.requireAllSegments(t, f, "after "+name)
		}
	})
}

func TestArchiveThatIsRestoredDuringARefillIsNotReportedComplete(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f := h.openSynced(0)
		objects.connectValidator(f)
		w := f.newWorker(newNetworkPeers(h.fixture))
		checkSegment := func(number uint64) { require.NoError(t, w.checkSegment(t.Context(), history.ObjectID{Number: number})) }
		require.NoError(t, w.checkLocation(t.Context()))
		for _, number := range []uint64{0, w.GetSegment(f.floor.getHeight()).Number, 16} {
			checkSegment(number)
		}
		objects.removeObjects(t, objects.listSegments()[1])
		checkSegment(5)
		f.runHistoryFor(30*time.Second, newNetworkPeers(h.fixture))
		objects.requireAllSegments(t, f, "after the refill")
	})
}

// readOnlyFS is a read-only mount.
type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) Open(string) (vfs.File, error)   { return nil, syscall.EROFS }
func (readOnlyFS) Create(string) (vfs.File, error) { return nil, syscall.EROFS }

func TestReadOnlyArchiveServesItsHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newVariedHistory(t), newTestArchive()
		h.openArchived(objects)
		f := h.openCopy()
		f.useStore(archive.NewDirectory(readOnlyFS{objects.disk}, archiveDirectory, "a"))
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		objects.requireAllSegments(t, f, "on a read-only mount")
		requireHistory(t, f, describeHistory(t, h.fixture), "on a read-only mount")
	})
}

// stallingStore never answers a read of one of lostNames, until that is replaced, or a read of over maxReadBytes.
type stallingStore struct {
	archive.Store
	lostNames    sync.Map
	maxReadBytes int
	putCount     atomic.Int64
}

func (s *stallingStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if _, isLost := s.lostNames.Load(name); isLost || length > s.maxReadBytes {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}

func (s *stallingStore) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	if s.putCount.Add(1); replaces {
		defer s.lostNames.Delete(name)
	}
	return s.Store.Put(ctx, name, content, replaces)
}

func TestObjectsWhoseReadsTimeOutAreReplacedWhileOthersAreReadable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		for _, firstLost := range []int{0, 3} {
			objects, f := newTestArchive(), h.openEmpty()
			store := &stallingStore{Store: openTestStore(t, objects.disk, "a"), maxReadBytes: math.MaxInt}
			f.useStore(store)
			f.catchUp(h.blocks[:45])
			require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
			for _, path := range objects.listSegments()[firstLost:] {
				store.lostNames.Store(strings.TrimPrefix(path, archiveDirectory+"/"), true)
			}
			f.catchUp(h.blocks)
			f.runHistoryFor(3*time.Minute, newNetworkPeers(h.fixture))
			if status := f.Archiver.GetHistoryStatus(); status.BacklogBlocks > 0 || status.UncheckedBlocks > 0 {
				t.Fatalf("after the loss of the segments from %d on, the status is %+v, expected no backlog and no unchecked block", firstLost, status)
			}
			requireHistory(t, f, describeHistory(t, h.fixture), "after the replacements")
		}
	})
}

// A sibling, or this validator before it saved its floor, has uploaded the next segment, so no upload gives a readable object.
func TestObjectsWhoseReadsTimeOutAreReplacedIfTheNextSegmentIsAmongThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f, store := h.openEmpty(), &stallingStore{Store: openTestStore(t, objects.disk, "a"), maxReadBytes: math.MaxInt}
		f.useStore(store)
		f.catchUp(h.blocks[:45])
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		h.openArchived(objects)
		for _, path := range objects.listSegments() {
			store.lostNames.Store(strings.TrimPrefix(path, archiveDirectory+"/"), true)
		}
		f.catchUp(h.blocks)
		f.runHistoryFor(5*time.Minute, newNetworkPeers(h.fixture))
		if status := f.Archiver.GetHistoryStatus(); status.BacklogBlocks > 0 || status.UncheckedBlocks > 0 {
			t.Fatalf("the status is %+v, expected no backlog and no unchecked block", status)
		}
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replacements")
	})
}

func TestReplacementOfAStalledObjectKeepsTheNextDiagnosisShort(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newVariedHistory(t), newTestArchive()
		f, store := h.openArchived(objects), &stallingStore{Store: openTestStore(t, objects.disk, "a"), maxReadBytes: math.MaxInt}
		f.useStore(store)
		require.NoError(t, getError(f.GetBlock(1)))
		worker := f.newWorker(newNetworkPeers(h.fixture))
		for index, expected := range []time.Duration{19 * time.Second, 7 * time.Second, 7 * time.Second} {
			store.lostNames.Store(strings.TrimPrefix(objects.listSegments()[index+1], archiveDirectory+"/"), true)
			startTime := time.Now()
			if err := worker.rebuildObject(t.Context(), history.ObjectID{Number: uint64(index) + 1}); err != nil || time.Since(startTime) > expected {
				t.Fatalf("replacement %d gives error %v after %v, expected none within %v", index, err, time.Since(startTime), expected)
			}
		}
	})
}

func TestSlowArchiveIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newVariedHistory(t), newTestArchive()
		f, store := h.openArchived(objects), &stallingStore{Store: openTestStore(t, objects.disk, "a"), maxReadBytes: math.MaxInt}
		f.useStore(store)
		require.NoError(t, errors.Join(getError(f.GetBlock(1)), getError(f.GetBlock(9))))
		store.maxReadBytes = 1
		if f.runHistoryFor(5*time.Minute, newNetworkPeers(h.fixture)); store.putCount.Load() > 0 || f.GetMissingHeight() > 0 {
			t.Errorf("%d objects were uploaded with missing height %d, expected none", store.putCount.Load(), f.GetMissingHeight())
		}
	})
}

func TestFewLostRequestsAreNotTakenForDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newVariedHistory(t), newTestArchive()
		f := h.openArchived(objects)
		store := &lossyStore{Store: openTestStore(t, objects.disk, "a")}
		f.useStore(store)
		require.NoError(t, errors.Join(getError(f.GetBlock(1)), getError(f.GetBlock(9))))
		location := f.floor.getFloor().location
		store.lossCount.Store(4)
		if f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture)); f.floor.getFloor().location != location || store.lossCount.Load() > 0 {
			t.Errorf("the location is %s with %d losses left, expected %s and none", f.floor.getFloor().location, store.lossCount.Load(), location)
		}
	})
}

// lossyStore does not answer the next lossCount reads of segment 0.
type lossyStore struct {
	archive.Store
	lossCount atomic.Int64
}

func (s *lossyStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if strings.Contains(name, history.ObjectID{}.String()) && s.lossCount.Add(-1) >= 0 {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}
