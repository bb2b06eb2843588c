package ledger

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newFixtureOfVersion is newFixture for a network that starts at version.
func newFixtureOfVersion(t testing.TB, version protocol.Version, limits limits) *fixture {
	secrets, disk := ledgertest.GetNetworkOfVersion(version), memfs.New()
	require.NoError(t, Init(disk, testDirectory, secrets.Genesis))
	f := openFixtureAt(t, disk, testDirectory, secrets, limits)
	f.disk = disk
	return f
}

func TestVersionChangesAtStartOfSecondNextEpoch(t *testing.T) {
	for _, settlementHeight := range []uint64{ledgertest.EpochRounds + 1, 2 * ledgertest.EpochRounds} {
		f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
		f.CommitUntil(settlementHeight - 1)
		f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version2), 5))
		// A repetition must not postpone the version.
		f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version2), 5))
		for f.Head().Header.Height < 6*ledgertest.EpochRounds {
			f.reopen()
			header := f.commitRandomBlocks(1)[0].Header
			if isVersion2 := header.Version == protocol.Version2; isVersion2 != (header.Height > 3*ledgertest.EpochRounds) {
				t.Fatalf("after an activation at height %d, block %d has version %s", settlementHeight, header.Height, header.Version)
			}
		}
	}
}

func TestBlockOfAnotherVersionIsInvalid(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	f.CommitUntil(ledgertest.EpochRounds)
	executed := require.Value(f.executeBlock(nil))
	block := f.buildBlock(executed)
	block.Header.Version = protocol.Version2
	if err := f.Commit(block, executed); !errors.Is(err, execution.ErrInvalidBlock) {
		t.Errorf("commit gives %v, expected execution.ErrInvalidBlock", err)
	}
}

func TestExecutionStopsBeforeUnsupportedVersion(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.GetLatestVersion().Next()), 5))
	f.CommitUntil(2*ledgertest.EpochRounds - 1)
	require.NoError(t, f.CheckVersion(f.Head()))
	f.CommitUntil(2 * ledgertest.EpochRounds)
	f.reopen()
	if _, err := f.executeBlock(nil); !errors.Is(err, protocol.ErrUnsupportedVersion) {
		t.Errorf("execution gives %v, expected ErrUnsupportedVersion", err)
	}
	if err := f.CheckVersion(f.Head()); err == nil || !strings.Contains(err.Error(), "from height 9 need release v9.1.0") {
		t.Errorf("error is %v, expected one that names the height and the release", err)
	}
}

func TestRollbackBelowActiveVersionKeepsIndex(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.commitRandomBlocks(8)
	require.NoError(t, f.Close())
	state, path := new(restartPoint), filepath.Join(testDirectory, indexName, restartPointName)
	require.NoError(t, store.ReadSealedFile(f.disk, path, state))
	state.header.Version = protocol.GetLatestVersion().Next()
	require.NoError(t, store.WriteSealedFile(f.disk, path, state))
	if _, err := Open(f.disk, testDirectory, f.genesis, nil); !errors.Is(err, protocol.ErrUnsupportedVersion) {
		t.Fatalf("Open gives %v, expected ErrUnsupportedVersion", err)
	}
	if data, err := vfs.ReadFile(f.disk, path); err != nil || string(data) != string(store.Seal(state)) {
		t.Errorf("the restart point was changed or removed: %v", err)
	}
}
