package ledger

import (
	"bytes"
	"errors"
	"runtime"
	"testing"
	"weak"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (f *fixture) requireBatch(batch *protocol.Batch) {
	f.T.Helper()
	if encoded, err := f.GetBatch(batch.Hash); err != nil || !bytes.Equal(encoded, batch.Encoded) {
		f.T.Fatalf("batch %s is not held: %v", batch.Hash, err)
	}
}

func (f *fixture) buildSmallBatches(count int) (batches []*protocol.Batch) {
	for range count {
		batches = append(batches, f.BuildRandomBatch(1, 0))
	}
	return batches
}

func TestRetainedBatchOutlivesTheRecentSet(t *testing.T) {
	f := newFixture(t, largeLimits)
	oldest := f.commitBatches(f.buildSmallBatches(protocol.MaxManifestBatches)...).batches[0]
	f.commitBatches(f.buildSmallBatches(batchstore.MaxRecentBatches - protocol.MaxManifestBatches)...)
	f.CommitUntil(batchstore.MinRecentBlocks)
	manifest := protocol.Manifest{oldest.Hash}
	if !f.RetainBatches(batchstore.MinRecentBlocks+2, manifest) {
		t.Fatal("the oldest recent batch is missing")
	}
	f.commitBatches(f.buildSmallBatches(2)...)
	f.requireBatch(oldest)
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{1}, manifest))
	f.commitBatches()
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{2}))
	if count := f.batches.GetStatistics().TrackedCount; f.HasBatch(oldest.Hash) || count != batchstore.MaxRecentBatches {
		t.Errorf("the table has %d batches after the height was applied, expected the %d recent ones", count, batchstore.MaxRecentBatches)
	}
	require.Value(f.ReadBatch(1, oldest.Hash))
}

func TestBatchesOfTheLastBlocksStayBeyondTheRecentCount(t *testing.T) {
	f := newFixture(t, largeLimits)
	oldest := f.commitBatches(f.buildSmallBatches(1)...).batches[0]
	for range 3 {
		f.commitBatches(f.buildSmallBatches(batchstore.MaxRecentBatches / 2)...)
	}
	f.requireBatch(oldest)
	if f.CommitUntil(batchstore.MinRecentBlocks + 1); f.HasBatch(oldest.Hash) {
		t.Errorf("a batch of block 1 is held at height %d", batchstore.MinRecentBlocks+1)
	}
}

func TestDroppedRetainedBatchLeavesMemoryAndStaysUntilItsHeight(t *testing.T) {
	f := newFixture(t, largeLimits)
	winner, loser := f.BuildRandomBatch(1, 0), f.BuildRandomBatch(20, 4000)
	if f.RetainBatches(2, protocol.Manifest{winner.Hash, loser.Hash}) {
		t.Fatal("absent batches count as complete")
	}
	for _, batch := range []*protocol.Batch{winner, loser} {
		added := require.Value(protocol.ParseBatch(f.network, bytes.Clone(batch.Encoded)))
		content := weak.Make(&added.Encoded[0])
		require.NoError(t, f.AddBatch(added))
		f.DropBatch(batch.Hash)
		if runtime.GC(); content.Value() != nil {
			t.Errorf("a dropped batch of %d bytes is in memory", len(batch.Encoded))
		}
	}
	f.commitBatches()
	f.requireBatch(loser)
	execution := require.Value(f.Execute(nil, ledgertest.GetTimestamp(2), 0, protocol.Manifest{winner.Hash}))
	require.NoError(t, f.Commit(f.buildBlock(execution), execution))
	if f.HasBatch(loser.Hash) || isBatchOnDisk(f, loser) {
		t.Error("a batch of a rival block outlived its height")
	}
	f.reopen()
	require.Value(f.ReadBatch(2, winner.Hash))
}

func TestDamagedRetainedBatchCountsAsMissingUntilItIsAddedAgain(t *testing.T) {
	f := newFixture(t, largeLimits)
	batch := f.BuildRandomBatch(3, 0)
	manifest := protocol.Manifest{batch.Hash}
	f.RetainBatches(1, manifest)
	require.NoError(t, f.AddBatch(batch))
	f.DropBatch(batch.Hash)
	flipByte(f.disk, f.disk.ListFiles(blocksPrefix)[0], 100)
	var missing *batchstore.MissingBatchesError
	if _, err := f.Execute(nil, 1000, 0, manifest); !errors.As(err, &missing) || f.RetainBatches(1, manifest) {
		t.Fatalf("execution gives error %v, expected a missing batch and an incomplete manifest", err)
	}
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{1}, manifest))
	require.NoError(t, checkBlocks(f, []testBlock{f.commitBatches(batch)}))
}

func TestVoteRecordOfManyBlocksLoadsOneBlockIntoMemory(t *testing.T) {
	f := newFixture(t, largeLimits)
	var batches []*protocol.Batch
	var manifests []protocol.Manifest
	for byteCount := 0; byteCount <= protocol.MaxBlockBytes; byteCount += len(batches[0].Encoded) {
		batch := f.BuildRandomBatch(60, protocol.MaxReferenceBytes)
		require.NoError(t, f.AddBatch(batch))
		batches, manifests = append(batches, batch), append(manifests, protocol.Manifest{batch.Hash})
	}
	// The record has the size of 500 blocks with full manifests.
	record := make([]byte, 500*protocol.MaxManifestBatches*len(protocol.Hash{})+1<<20)
	require.NoError(t, f.Votes.SaveVoteRecord(record, manifests...))
	f.reopen()
	if count := len(f.ListPendingBatches()); count != len(batches)-1 || len(f.Votes.LoadVoteRecord().Record) != len(record) {
		t.Errorf("%d batches are pending, expected %d and the whole record", count, len(batches)-1)
	}
	for _, batch := range batches {
		f.requireBatch(batch)
	}
}

func TestManifestAboveTheEntryLimitIsInvalidAndTrimmed(t *testing.T) {
	f := newFixture(t, largeLimits)
	limits := f.GetBlockLimits(1)
	if version1Limits := protocol.Version1.Rules().DefaultBlockLimits; int(version1Limits.Bytes)/execution.TransferFixedBytes > version1Limits.GetMaxEntries(protocol.Version1.Rules()) {
		t.Error("a block of version 1 can reach the entry limit")
	}
	// The batches share their entries, because only the count matters.
	entries := make([]execution.Entry, 4096)
	f.batches = batchstore.New(batchstore.Config{
		PrepareBatch:  func(batch *protocol.Batch) *execution.Batch { return &execution.Batch{Batch: batch, Entries: entries} },
		PrefetchState: func(*execution.Batch) error { return nil },
		CheckWritable: f.checkWritable,
	})
	var manifest protocol.Manifest
	for index := range f.GetMaxEntries(1)/len(entries) + 1 {
		hash := protocol.Hash{byte(index), byte(index >> 8), 1}
		require.NoError(t, f.batches.AddBatch(&protocol.Batch{Hash: hash}))
		manifest = append(manifest, hash)
	}
	if _, err := f.Execute(nil, 1000, 0, manifest); !errors.Is(err, execution.ErrInvalidBlock) {
		t.Errorf("execution gives error %v, expected execution.ErrInvalidBlock", err)
	}
	trimmed := f.TrimManifest(1, manifest)
	if _, err := f.batches.CollectBatches(trimmed, limits, f.GetMaxEntries(1)); err != nil || len(trimmed) != len(manifest)-1 {
		t.Errorf("%d batches remain and give error %v, expected %d valid ones", len(trimmed), err, len(manifest)-1)
	}
}

// A validator that has the certificate and lacks a batch pulls it by hash.
func TestEveryBatchOfTheLatestBlocksIsRecent(t *testing.T) {
	f := newFixture(t, largeLimits)
	largest := f.commitBatches(f.buildSmallBatches(protocol.HighestBlockBatchCount)...)
	for range batchstore.ReplacedBatchHeights {
		f.requireBatch(largest.batches[0])
		f.commitBatches(f.buildSmallBatches(1)...)
	}
	if count := f.batches.GetStatistics().TrackedCount; count != batchstore.MaxRecentBatches {
		t.Errorf("the table has %d batches, expected %d", count, batchstore.MaxRecentBatches)
	}
}
