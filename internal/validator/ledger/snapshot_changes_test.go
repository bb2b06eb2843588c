package ledger

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/accumulator"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSnapshotChangesLeadFromGenesisToEveryEpoch(t *testing.T) {
	f := newFixture(t, smallLimits)
	for _, epoch := range []uint64{0, 1, 5} {
		f.CommitUntil(epoch * ledgertest.EpochRounds)
		f.RequireResult(protocol.ResultSettled, f.BuildValidRotation(2))
	}
	f.CommitUntil(9*ledgertest.EpochRounds + 1)
	f.reopen()
	for epoch, expectedCount := range []int{0, 0, 1, 2, 2, 2, 2, 3, 3, 3} {
		changes, snapshot := require.Value(f.ListSnapshotChanges(uint64(epoch))), &f.genesis.Snapshot
		for _, change := range changes {
			if snapshot = change.Apply(snapshot); snapshot.Hash(f.network) != change.Header.NextSnapshotHash || len(change.Validators) != 1 || change.Beacon != nil {
				t.Fatalf("the change at height %d is %+v, expected one validator and the header's next snapshot", change.Header.Height, change)
			}
		}
		if len(changes) != expectedCount || snapshot.Hash(f.network) != require.Value(f.GetSnapshot(uint64(epoch))).Hash(f.network) {
			t.Errorf("epoch %d has %d changes, expected %d that lead to its snapshot", epoch, len(changes), expectedCount)
		}
	}
}

func (f *fixture) requireHistoryProof(height, trustedHeight uint64) {
	f.T.Helper()
	hash, trusted := require.Value(f.GetBlock(height)).Header.Hash(f.network), require.Value(f.GetBlock(trustedHeight)).Header
	require.NoError(f.T, require.Value(f.GetHistoryProof(height, trustedHeight)).Verify(f.network, &trusted, height, hash))
}

func TestHistoryRootCoversTheBlocksOfEarlierVersions(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, largeLimits)
	f.activateVersion2()
	f.CommitUntil(accumulator.ChunkBlocks - 3*ledgertest.EpochRounds)
	f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version3), 5))
	if _, err := f.GetHistoryProof(1, f.Head().Header.Height); !errors.Is(err, blocklog.ErrNotFound) {
		t.Errorf("a proof against a header of version 2 gives %v, expected blocklog.ErrNotFound", err)
	}
	f.CommitUntil(accumulator.ChunkBlocks + 3)
	f.reopen()
	f.CommitUntil(accumulator.ChunkBlocks + 6)
	for _, trustedHeight := range []uint64{accumulator.ChunkBlocks - 3, accumulator.ChunkBlocks + 1, accumulator.ChunkBlocks + 6} {
		for _, height := range []uint64{1, 20, trustedHeight - 1} {
			f.requireHistoryProof(height, trustedHeight)
		}
	}
}

// BenchmarkReceiptParts reads from a ledger of 9,000 epochs with 12 changes of the snapshot.
func BenchmarkReceiptParts(b *testing.B) {
	const epochCount = 9000
	testLimits := newDefaultLimits()
	testLimits.scrubBytesPerSecond = 0
	directory := filepath.Join(b.TempDir(), "data")
	require.NoError(b, Init(vfs.OS{}, directory, ledgertest.GetNetwork().Genesis))
	f := openFixtureAt(b, vfs.OS{}, directory, ledgertest.GetNetwork(), testLimits)
	for epoch := uint64(750); epoch <= epochCount; epoch += 750 {
		f.RequireResult(protocol.ResultSettled, f.BuildValidRotation(2))
		f.CommitUntil(epoch * ledgertest.EpochRounds)
	}
	b.Run("snapshot_changes", func(b *testing.B) {
		for b.Loop() {
			f.Reader = f.newReader(archive.ClientReads)
			require.Value(f.ListSnapshotChanges(epochCount - 1))
		}
	})
	b.Run("history_proof", func(b *testing.B) {
		for headHeight := f.Head().Header.Height; b.Loop(); {
			f.requireHistoryProof(1+f.Random.Uint64N(headHeight-1), headHeight)
		}
	})
}
