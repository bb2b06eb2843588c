package ledger

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestRoundIntervalChangesFromSecondNextEpoch(t *testing.T) {
	f := newFixture(t, smallLimits)
	for _, millis := range []uint32{0, protocol.LowestRoundIntervalMillis - 1, protocol.HighestRoundIntervalMillis + 1} {
		f.RequireResult(protocol.ResultInvalidAction, f.BuildGovernance(ledgertest.BuildIntervalChange(millis)))
	}
	f.CommitUntil(ledgertest.EpochRounds)
	expectedByEpoch := []uint32{0, 0, 0, 250, protocol.LowestRoundIntervalMillis, protocol.HighestRoundIntervalMillis, 2000, 2000}
	for epoch := 1; epoch < len(expectedByEpoch); epoch++ {
		if settledEpoch := epoch + protocol.ChangeDelayEpochs; settledEpoch < len(expectedByEpoch) {
			// The second change of an epoch replaces the first.
			f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildIntervalChange(999)))
			f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildIntervalChange(expectedByEpoch[settledEpoch])))
		}
		f.reopen()
		for lastHeight := f.genesis.Parameters.GetLastHeight(uint64(epoch)); f.Head().Header.Height < lastHeight; {
			f.CommitUntil(f.Head().Header.Height + 1)
			if header := f.Head().Header; header.RoundIntervalMillis != expectedByEpoch[epoch] {
				t.Fatalf("header %d has round_interval_ms %d, expected %d", header.Height, header.RoundIntervalMillis, expectedByEpoch[epoch])
			}
		}
	}
}

// At the first height of an epoch, only execution can tell that governance has not set the interval.
func TestExecutionRejectsAnotherRoundInterval(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.CommitUntil(ledgertest.EpochRounds)
	executed := require.Value(f.executeBlock(nil))
	var header protocol.Header
	executed.FillHeader(&header)
	header.RoundIntervalMillis = 250
	if err := executed.CheckHeader(&header); !errors.Is(err, execution.ErrInvalidBlock) {
		t.Errorf("CheckHeader returns %v, expected execution.ErrInvalidBlock", err)
	}
}

func TestDefaultLocalBlocksSpan25HoursAtShortRounds(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "archive.key")
	require.NoError(t, os.WriteFile(keyFile, bytes.Repeat([]byte("1"), 64), 0o600))
	for configured, expected := range map[uint64]uint64{0: 25 * 3600 * 4, 1600: 1600} {
		f := newFixture(t, smallLimits)
		require.NoError(t, f.Archiver.OpenArchive(&archive.Config{Directory: archiveDirectory, KeyFile: keyFile, LocalBlocks: configured}))
		f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildIntervalChange(250)))
		f.CommitUntil(2*ledgertest.EpochRounds + 1)
		if actual := f.Archiver.countLocalBlocks(); actual < expected || actual > expected+expected/16 {
			t.Errorf("local_blocks %d keeps %d blocks, expected %d and at most a sixteenth more", configured, actual, expected)
		}
	}
}

func TestRoundIntervalNeedsVersion5(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version4, smallLimits)
	f.RequireResult(protocol.ResultMalformedOperation, f.BuildGovernance(ledgertest.BuildIntervalChange(250)))
	f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version5), 5))
	f.CommitUntil(2 * ledgertest.EpochRounds)
	// A release without version 5 also encodes this registry, into the checkpoint that ends the epoch.
	if registry := f.Head().Registry; registry.Version != protocol.Version5 || !bytes.HasPrefix(codec.Encode(registry), []byte{2}) {
		t.Errorf("registry has version %s and format %d, expected version 5 and format 2", registry.Version, codec.Encode(registry)[0])
	}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildIntervalChange(250)))
}
