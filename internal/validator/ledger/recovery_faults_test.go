package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOrphanIsReleasedAfterAStartThatFoundADamagedBlock(t *testing.T) {
	f := newFixture(t, smallLimits)
	orphan := f.BuildRandomBatch(20, 4000)
	require.NoError(t, f.AddBatch(orphan))
	blocks := []testBlock{f.commitBatches(f.BuildRandomBatch(20, 4000)), f.commitBatches()}
	disk := f.disk.Kill()
	flipByte(disk, disk.ListFiles(blocksPrefix)[1], 1000)
	if f = openFixture(t, disk, smallLimits); f.Head().Header.Height != 0 || !isBatchOnDisk(f, orphan) {
		t.Fatalf("the head has height %d, expected 0 and the batch on disk", f.Head().Header.Height)
	}
	f.catchUp(blocks)
	f.SetSeed(1)
	blocks = append(blocks, f.commitRandomBlocks(7)...)
	if f.reopen(); isBatchOnDisk(f, orphan) {
		t.Error("a batch that no block or vote refers to is still on disk")
	}
	require.NoError(t, checkBlocks(f, blocks))
}

func TestOrphanIsReleasedAfterAnInterruptedStart(t *testing.T) {
	f := newFixture(t, largeLimits)
	orphan := f.BuildRandomBatch(20, 4000)
	require.NoError(t, f.AddBatch(orphan))
	blocks := f.commitRandomBlocks(10)
	disk := f.disk.Kill()
	var image atomic.Pointer[memfs.FS]
	var restartPointCount atomic.Int64
	disk.SetHook(func(operation, path string) error {
		if operation == "rename" && path == restartPointPath && restartPointCount.Add(1) == 2 {
			image.Store(disk.Kill())
		}
		return nil
	})
	require.NoError(t, openFixture(t, disk, smallLimits).Close())
	if f = openFixture(t, image.Load(), smallLimits); isBatchOnDisk(f, orphan) {
		t.Error("a batch that no block or vote refers to is still on disk")
	}
	require.NoError(t, checkBlocks(f, blocks))
}

func TestCanceledRebuildEndsAndLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newVariedHistory(t)
		expected, f := describeAnswers(t, h.fixture), h.openCopy()
		require.NoError(t, errors.Join(f.Close(), f.disk.Remove(restartPointPath)))
		removeFiles(t, f.disk, testDirectory+"/"+changesName)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var blockCount atomic.Int64
		f.disk.SetHook(func(operation, path string) error {
			if operation == "write" && strings.HasSuffix(path, "index/blocks") && blockCount.Add(1) == 5 {
				cancel()
				time.Sleep(time.Second)
			}
			return nil
		})
		opened, err := openWithLimits(f.disk, testDirectory, h.genesis, smallLimits, Options{Context: ctx})
		if err == nil {
			opened.Close()
		}
		if !errors.Is(err, query.ErrClosed) || blockCount.Load() != 5 {
			t.Fatalf("the rebuild gives error %v after %d blocks, expected query.ErrClosed after 5", err, blockCount.Load())
		}
		if describeAnswers(t, h.openDisk(f.disk.Crash(nil))) != expected {
			t.Error("the answers differ after the next start")
		}
	})
}

func TestObjectWhoseNameFailedItsSyncSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	h, shared := newVariedHistory(t), memfs.New()
	f := h.openCopy()
	f.useStore(openTestStore(t, shared, "a"))
	var syncCount atomic.Int64
	shared.SetHook(func(operation, path string) error {
		if operation == "sync_directory" && strings.HasSuffix(path, "segments/000000") && syncCount.Add(1) == 1 {
			return syscall.EIO
		}
		return nil
	})
	if err := f.runHistorySteps(new(ledgerPeers)); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the error is %v, expected EIO", err)
	}
	require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
	f.useStore(openTestStore(t, shared.Crash(nil), "a"))
	_, err := f.GetBlock(1)
	require.NoError(t, err)
}

func TestRowReplayContinuesAfterAPowerLoss(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, random := newLongHistory(t), rand.New(rand.NewPCG(8, 8))
		expected, f := describeHistory(t, h.fixture), h.openSynced(70)
		f.removeAndReopen(retainedPath)
		peerObjects := newTestArchive()
		peer := h.openArchived(peerObjects)
		peerObjects.removeObjects(t, peerObjects.listSegments()[:17]...)
		images := make(chan *memfs.FS, 8)
		var syncCount atomic.Int64
		f.disk.SetHook(func(operation, path string) error {
			if operation == "sync" && strings.Contains(path, "/"+replayName+"/") && syncCount.Add(1)%97 == 0 && len(images) < cap(images) {
				images <- f.disk.Crash(random)
			}
			return nil
		})
		peer.reopen()
		peerObjects.connectValidator(peer)
		f.runHistoryFor(time.Minute, newNetworkPeers(peer))
		if close(images); len(images) < 4 {
			t.Fatalf("the replay gave %d images, expected at least 4", len(images))
		}
		for image := range images {
			recovered := h.openDisk(image)
			recovered.runHistoryFor(2*time.Minute, newNetworkPeers(peer))
			requireHistory(t, recovered, expected, "after a power loss")
		}
	})
}

func TestScrubFindsAnIDThatTheIndexHasLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newVariedHistory(t)
		f := h.openCopy()
		f.limits.scrubBytesPerSecond = 1 << 20
		f.startMaintenance()
		// The comparison of each block is over by then.
		time.Sleep(10*time.Minute + time.Millisecond)
		synctest.Wait()
		require.NoError(t, f.Err())
		// The runs then lack the key of a row, and every checksum is valid.
		require.NoError(t, f.index.Keys.Write(20, []protocol.TransferKey{{Firm: 1, ID: protocol.TransferID{1}}}))
		if time.Sleep(time.Hour); !errors.Is(f.Err(), ErrIndexDamaged) {
			t.Fatalf("the ledger's error is %v, expected ErrIndexDamaged", f.Err())
		}
	})
}

func TestBlockInASegmentWhoseNameFailedItsSyncIsNotShown(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.disk.SetHook(func(operation, path string) error {
		if operation == "sync_directory" && strings.HasSuffix(path, blocksName) {
			return syscall.EIO
		}
		return nil
	})
	executed := require.Value(f.executeBlock(nil))
	if err := f.Commit(f.buildBlock(executed), executed); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the commit gives error %v, expected EIO", err)
	}
	f = openFixture(t, f.disk.Kill(), smallLimits)
	shownHeight := f.Head().Header.Height
	if f.reopen(); f.Head().Header.Height < shownHeight {
		t.Errorf("the restart showed height %d, and a power loss left %d", shownHeight, f.Head().Header.Height)
	}
}
