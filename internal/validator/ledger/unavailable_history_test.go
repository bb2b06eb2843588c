package ledger

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestBlocksThatNoPeerHasDoNotHoldUpTheBackfill(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	f := h.openEmpty()
	h.importCheckpoint(f)
	const firstLostHeight, lastLostHeight = 20, 29
	requestCount := 0
	for range 8 {
		_, _ = f.GetBlock(firstLostHeight)
		for _, height := range require.Value(f.Repairer.TakeMissingBlocks(5)) {
			if height == firstLostHeight {
				requestCount++
			} else if height < firstLostHeight || height > lastLostHeight {
				require.NoError(t, f.Repairer.RestoreBlock(h.blocks[height-1].CertifiedBlock, h.blocks[height-1].batches))
			}
		}
	}
	if _, err := f.GetBlock(1); err != nil || f.GetMissingHeight() != lastLostHeight || requestCount > 2 {
		t.Errorf("block 1 gives error %v with missing height %d, and a block that reads need was tried %d times; expected none, %d and at most 2",
			err, f.GetMissingHeight(), requestCount, lastLostHeight)
	}
	f.restoreBlocks(h.blocks)
	f.catchUp(h.blocks)
	requireHistory(t, f, describeHistory(t, h.fixture), "after a peer has returned")
}

func TestBlockThatNoPeerHasDoesNotHoldUpArchiving(t *testing.T) {
	t.Parallel()
	const lostHeight = 10
	for _, isDamaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			h, objects := newVariedHistory(t), newTestArchive()
			f := h.openEmpty()
			h.importCheckpoint(f)
			for index, block := range h.blocks[:f.Head().Header.Height] {
				if index+1 != lostHeight || isDamaged {
					require.NoError(t, f.Repairer.RestoreBlock(block.CertifiedBlock, block.batches))
				}
			}
			if f.catchUp(h.blocks); isDamaged {
				address := require.Value(f.blocks.ReadRecord(lostHeight)).BatchAddresses[0]
				require.NoError(t, f.log.Rewrite(address, blocklog.GetBatchLabel(protocol.Hash{1}), h.blocks[lostHeight-1].batches[0].Encoded))
			}
			require.Value(f.Repairer.TakeMissingBlocks(1))
			objects.connectValidator(f)
			f.runHistoryFor(2*time.Minute, newNetworkPeers())
			status := f.Archiver.GetHistoryStatus()
			if storedCount := uint64(len(objects.listSegments())); status.BacklogBlocks > 0 || storedCount+1 != status.FloorHeight/ledgertest.EpochRounds || f.GetMissingHeight() < lostHeight {
				t.Fatalf("%d segments are stored with status %+v and missing height %d, expected all but that of block %d", storedCount, status, f.GetMissingHeight(), lostHeight)
			}
			f.reopen()
			objects.connectValidator(f)
			for _, height := range []uint64{lostHeight - 1, lostHeight + 1} {
				require.NoError(t, getError(f.ListOutcomes(height)))
			}
			f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
			objects.requireAllSegments(t, f, "after a peer has returned")
			requireHistory(t, f, describeHistory(t, h.fixture), "after a peer has returned")
		})
	}
}

func TestBlockThatNoPeerHasKeepsOnlyItsSegmentInTheLog(t *testing.T) {
	t.Parallel()
	const lostHeight = 10
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f := h.openEmpty()
		// Each start continues in a new file of the log.
		for height := ledgertest.EpochRounds; height <= len(h.blocks); height += ledgertest.EpochRounds {
			f.catchUp(h.blocks[:height])
			f.reopen()
		}
		address := require.Value(f.blocks.ReadRecord(lostHeight)).BatchAddresses[0]
		require.NoError(t, f.log.Rewrite(address, blocklog.GetBatchLabel(protocol.Hash{1}), h.blocks[lostHeight-1].batches[0].Encoded))
		objects.connectValidator(f)
		f.runHistoryFor(3*time.Minute, newNetworkPeers())
		f.removeAndReopen()
		floorHeight := f.floor.getHeight()
		if floorHeight < 5*lostHeight {
			t.Fatalf("the floor is %d, expected at least %d", floorHeight, 5*lostHeight)
		}
		for height := uint64(1); height <= floorHeight-ledgertest.EpochRounds; height++ {
			_, err := f.blocks.ReadRecord(height)
			if isExpected := (height-1)/ledgertest.EpochRounds == (lostHeight-1)/ledgertest.EpochRounds; (err == nil) != isExpected {
				t.Errorf("reading block %d from the log gives error %v, expected a record: %v", height, err, isExpected)
			}
		}
		objects.connectValidator(f)
		for height := uint64(lostHeight + 1); height <= floorHeight; height++ {
			require.NoError(t, getError(f.ListOutcomes(height)))
			for _, batch := range h.blocks[height-1].batches {
				require.NoError(t, getError(f.ReadBatch(height, batch.Hash)))
			}
		}
		rebuilt := h.openDisk(f.disk.Kill())
		rebuilt.removeAndReopen(rebuilt.disk.ListFiles(testDirectory + "/" + indexName)...)
		for name, f := range map[string]*fixture{"after a peer has returned": f, "after a rebuild": rebuilt} {
			objects.connectValidator(f)
			f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
			objects.requireAllSegments(t, f, name)
			requireHistory(t, f, describeHistory(t, h.fixture), name)
		}
	})
}

func TestHandoffsAreServedWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		lastEpoch := h.genesis.Parameters.GetEpoch(h.Head().Header.Height)
		expected := require.Value(h.ListSnapshotChanges(lastEpoch))
		for name, f := range map[string]*fixture{"executed": h.openCopy(), "synced": h.openSynced(0)} {
			objects.isDown.Store(false)
			objects.connectValidator(f)
			f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
			f.reopen()
			objects.isDown.Store(true)
			objects.connectValidator(f)
			for epoch := range lastEpoch {
				handoff, expectedErr := h.FindHandoff(epoch)
				if actual, err := f.FindHandoff(epoch); errors.Is(err, blocklog.ErrNotFound) != (expectedErr != nil) || expectedErr == nil && (err != nil || actual.Header != handoff.Header) {
					t.Fatalf("%s: the handoff from epoch %d gives error %v or another block, expected error %v", name, epoch, err, expectedErr)
				}
			}
			if changes, err := f.ListSnapshotChanges(lastEpoch); err != nil || len(changes) != len(expected) || len(expected) < 2 {
				t.Errorf("%s: %d changes of the snapshot with error %v, expected %d and at least 2", name, len(changes), err, len(expected))
			}
		}
	})
}

func TestPeersAndClientsDoNotTakeEachOthersArchiveReads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newVariedHistory(t), newTestArchive()
		f := h.openArchived(objects)
		readers := []*query.Reader{f.Reader, f.PeerReader}
		for index, flooded := range readers {
			f.useStore(&faultyStore{Store: openTestStore(t, objects.disk, "a"), beforeRead: func(context.Context) error { time.Sleep(time.Second); return nil }})
			var reads sync.WaitGroup
			for range 600 {
				reads.Go(func() { _, _ = flooded.GetBlock(1) })
			}
			// Each read of the flood now needs its own request, for the certificate.
			time.Sleep(2*time.Second + time.Millisecond)
			startTime := time.Now()
			if _, err := readers[1-index].GetBlock(9); err != nil || time.Since(startTime) > 3*time.Second {
				t.Errorf("during a flood of reader %d, the other's three requests give error %v after %v, expected none after 3 s", index, err, time.Since(startTime))
			}
			reads.Wait()
			time.Sleep(time.Minute)
		}
	})
}

func TestUnreachableNewArchiveDoesNotHideLocalSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f := h.openSynced(0)
		f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
		f.reopen()
		objects.isDown.Store(true)
		objects.connectValidator(f)
		f.runHistoryFor(time.Minute, newNetworkPeers())
		requireHistory(t, f, describeHistory(t, h.fixture), "before the archive answers")
	})
}

func TestLostLogFileCountsAsMissingHistoryBeforeTheScrubReachesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newVariedHistory(t)
		f := h.openCopy()
		f.removeAndReopen(f.disk.ListFiles(blocksPrefix)[0])
		f.limits.scrubBytesPerSecond = 1
		f.startMaintenance()
		for range 2 {
			if height := f.GetUnverifiedHeight(); height == 0 {
				t.Fatal("the unverified height is 0 without the first file of the log")
			}
			synctest.Wait()
		}
		for damage := f.Repairer.ListDamage(); len(damage) > 0; damage = f.Repairer.ListDamage() {
			block := h.blocks[damage[0].Height-1]
			if damage[0].IsBlock() {
				require.NoError(t, f.Repairer.RepairBlock(block.CertifiedBlock))
			} else {
				require.NoError(t, f.Repairer.RepairBatch(damage[0].Height, require.Value(h.ReadBatch(damage[0].Height, damage[0].Batch))))
			}
		}
		if height := f.GetUnverifiedHeight(); height != 0 {
			t.Errorf("the unverified height is %d after the repairs, expected 0", height)
		}
		requireHistory(t, f, describeHistory(t, h.fixture), "after the repairs")
	})
}

// A peer that has loaded the checkpoint starts its consensus from that block.
func TestBlockOfTheCertifiedCheckpointIsServedWhileTheArchiveIsDown(t *testing.T) {
	t.Parallel()
	h, objects := newLongHistory(t), newTestArchive()
	f := h.openCopy()
	objects.connectValidator(f)
	require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
	objects.isDown.Store(true)
	objects.connectValidator(f)
	height := f.checkpoints.GetCertified().Height
	if _, err := f.GetBlock(height); err != nil || f.floor.getHeight() != height {
		t.Errorf("block %d gives error %v with floor %d, expected none and the floor at that block", height, err, f.floor.getHeight())
	}
}

func TestTruncatedLogFileCountsAsMissingHistoryBeforeTheScrubReachesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newVariedHistory(t)
		paths := h.openCopy().disk.ListFiles(blocksPrefix)
		for _, path := range paths[:len(paths)/2] {
			for _, removedBytes := range []int{0, 1, getFileSize(t, h.disk, path) / 2} {
				disk := h.disk.Crash(nil)
				disk.Damage(path, func(content []byte) []byte { return content[:len(content)-removedBytes] })
				f := h.openDisk(disk)
				f.limits.scrubBytesPerSecond = 1
				f.startMaintenance()
				synctest.Wait()
				if height := f.GetUnverifiedHeight(); (height > 0) != (removedBytes > 0) {
					t.Errorf("the unverified height is %d without the last %d bytes of %s", height, removedBytes, path)
				}
				require.NoError(t, f.Close())
			}
		}
	})
}

func TestValidatorThatSyncsDuringAnArchiveOutageFetchesTheHandoffs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		peer, f := h.openArchived(objects), h.openSynced(0)
		objects.isDown.Store(true)
		peer.reopen()
		objects.connectValidator(peer)
		objects.connectValidator(f)
		f.runHistoryFor(time.Minute, newNetworkPeers(peer))
		requireSnapshotChanges(t, f, h)
	})
}

func TestValidatorFetchesTheHandoffsWhileOnlyThePeersArchivesAreDown(t *testing.T) {
	t.Parallel()
	for _, ownArchive := range []*testArchive{nil, newTestArchive()} {
		synctest.Test(t, func(t *testing.T) {
			h, peerArchive := newLongHistory(t), newTestArchive()
			peer, f := h.openArchived(peerArchive), h.openSynced(0)
			peerArchive.isDown.Store(true)
			peer.reopen()
			peerArchive.connectValidator(peer)
			ownArchive.connectValidator(f)
			f.runHistoryFor(time.Minute, newNetworkPeers(peer))
			requireSnapshotChanges(t, f, h)
		})
	}
}

func requireSnapshotChanges(t *testing.T, f *fixture, h *variedHistory) {
	t.Helper()
	lastEpoch := h.genesis.Parameters.GetEpoch(h.Head().Header.Height)
	expected := require.Value(h.ListSnapshotChanges(lastEpoch))
	if changes, err := f.ListSnapshotChanges(lastEpoch); err != nil || !reflect.DeepEqual(changes, expected) || len(expected) < 2 {
		t.Errorf("%d changes of the snapshot with error %v, expected the peer's %d and at least 2", len(changes), err, len(expected))
	}
}
