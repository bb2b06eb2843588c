package ledger

import (
	"bytes"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func isBatchOnDisk(f *fixture, batch *protocol.Batch) bool {
	return slices.ContainsFunc(f.disk.ListFiles(blocksPrefix), func(path string) bool {
		data, err := vfs.ReadFile(f.disk, path)
		require.NoError(f.T, err)
		return bytes.Contains(data, batch.Encoded[40_000:41_000])
	})
}

func TestBatchPendingAtACrashReleasesItsSpace(t *testing.T) {
	for _, limits := range []limits{smallLimits, largeLimits} {
		f := newFixture(t, limits)
		var blocks []testBlock
		for range 4 {
			blocks = append(blocks, f.commitBatches(f.BuildRandomBatch(20, 4000)))
		}
		early, retained, late := f.BuildRandomBatch(20, 4000), f.BuildRandomBatch(20, 4000), f.BuildRandomBatch(20, 4000)
		require.NoError(t, f.AddBatch(early))
		blocks = append(blocks, f.commitBatches(f.BuildRandomBatch(20, 4000)))
		require.NoError(t, f.AddBatch(retained))
		require.NoError(t, f.AddBatch(late))
		require.NoError(t, f.Votes.SaveVoteRecord([]byte{1}, protocol.Manifest{retained.Hash}))
		f.indexWriter.waitForWrite()

		f = openFixture(t, f.disk.Kill(), limits)
		if isBatchOnDisk(f, early) || isBatchOnDisk(f, late) {
			t.Error("a batch that no block or vote refers to is still on disk")
		}
		if !isBatchOnDisk(f, retained) {
			t.Error("the retained batch was released")
		}
		require.NoError(t, f.Votes.SaveVoteRecord([]byte{2}))
		if f.DropBatch(retained.Hash); isBatchOnDisk(f, retained) {
			t.Error("the batch is on disk after the vote record released it")
		}
		require.NoError(t, checkBlocks(f, blocks))
	}
}

func TestBatchOfADamagedBlockIsNotReleased(t *testing.T) {
	f := newFixture(t, largeLimits)
	damaged, later := f.BuildRandomBatch(20, 4000), f.BuildRandomBatch(20, 4000)
	f.commitBatches(damaged)
	f.commitBatches(later)
	disk := f.disk.Kill()
	flipByte(disk, disk.ListFiles(blocksPrefix)[0], 1000)
	if f = openFixture(t, disk, largeLimits); f.Head().Header.Height != 0 || !isBatchOnDisk(f, damaged) || !isBatchOnDisk(f, later) {
		t.Fatalf("the head has height %d, expected 0 and both batches on disk", f.Head().Header.Height)
	}
}

func TestBatchPendingAtARestartPointAndACrashReleasesItsSpace(t *testing.T) {
	f := newFixture(t, smallLimits)
	orphan, certifiedLater := f.BuildRandomBatch(20, 4000), f.BuildRandomBatch(20, 4000)
	require.NoError(t, f.AddBatch(orphan))
	require.NoError(t, f.AddBatch(certifiedLater))
	var blocks []testBlock
	commitToRestartPoint := func() {
		for flushed := f.indexWriter.flushedView; f.indexWriter.flushedView == flushed; {
			blocks = append(blocks, f.commitBatches(f.BuildRandomBatch(20, 4000)))
		}
		f.indexWriter.waitForWrite()
	}
	commitToRestartPoint()
	blocks = append(blocks, f.commitBatches(certifiedLater))
	// The first restart replays the block of a listed batch. The second has a newer restart point than the list.
	for range 2 {
		if f = openFixture(t, f.disk.Kill(), smallLimits); isBatchOnDisk(f, orphan) {
			t.Error("a batch that no block or vote refers to is still on disk")
		}
		require.NoError(t, checkBlocks(f, blocks))
		commitToRestartPoint()
	}
}
