package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (f *fixture) describeStateTable() string {
	view, _ := f.getView()
	return fmt.Sprint(require.Value(view.ListStateRows(statetable.AllKeys, math.MaxInt, nil)))
}

func (f *fixture) requireStateTable(expected, occasion string) {
	f.T.Helper()
	if actual := f.describeStateTable(); actual != expected {
		f.T.Fatalf("%s: the state table is %.2000s, expected %.2000s", occasion, actual, expected)
	}
	require.NoError(f.T, f.newStateChecker().checkStateTable(new(statetable.Key), 0))
}

// openReleasedHistory opens testdata/storage-version-3.zip, which release 0.4 wrote, so it must never be regenerated. It has 38
// blocks of protocol versions 3 and 4 with every kind of counter, a restart point at height 36, and that commit's describeAnswers.
func openReleasedHistory(t *testing.T, stored *storedDirectory, disk *memfs.FS, occasion string) *variedHistory {
	t.Helper()
	var log bytes.Buffer
	l := require.Value(openWithLimits(disk, testDirectory, stored.genesis, smallLimits, Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}))
	t.Cleanup(func() { l.Close() })
	f := &fixture{Ledger: l, disk: disk}
	f.Builder = ledgertest.NewBuilder(t, ledgertest.GetNetworkOfVersion(protocol.Version3), f)
	if describeAnswers(t, f) != stored.description || strings.Contains(log.String(), "index") {
		t.Fatalf("%s: the answers differ from those of release 0.4, or the index was rebuilt; the log is %q", occasion, &log)
	}
	h := &variedHistory{fixture: f}
	for height := uint64(1); height <= f.Head().Header.Height; height++ {
		record, batches, err := f.loadBlock(height, require.Value(f.index.ReadBlockRow(height)).Address)
		require.NoError(t, err)
		block := testBlock{CertifiedBlock: &record.CertifiedBlock}
		for _, batch := range batches {
			block.batches = append(block.batches, batch.Batch)
		}
		h.blocks = append(h.blocks, block)
	}
	return h
}

func TestDirectoryOfStorageVersion3OpensWholeAfterAPowerLossAtEveryOperation(t *testing.T) {
	t.Parallel()
	stored := loadDirectoryOfVersion(t, 3)
	var images []crashImage
	recordCrashImages(stored.disk, rand.New(rand.NewPCG(5, 5)), &images)
	h := openReleasedHistory(t, stored, stored.disk, "without a crash")
	stored.disk.SetHook(nil)
	// Commit compares the state hashes and the checkpoint hashes with those of that release.
	executed := h.openEmpty()
	executed.catchUp(h.blocks)
	expected := executed.describeStateTable()
	h.requireStateTable(expected, "without a crash")
	for _, image := range images {
		recovered := openReleasedHistory(t, stored, image.disk, image.description)
		recovered.requireStateTable(expected, image.description)
		require.NoError(t, recovered.Close())
	}
}

func TestCountersSurviveTheActivationOfVersion5AndASyncFromEveryHeight(t *testing.T) {
	t.Parallel()
	stored := loadDirectoryOfVersion(t, 3)
	h := openReleasedHistory(t, stored, stored.disk, "at the start")
	original := h.proveOriginal(h.blocks[3].batches[0].Transactions[0].EntryKey(0))
	remainder := original.Transfer.Amount - require.Value(execution.GetReturnCounter(protocol.Position{Height: 4}).ReadTotal(h.view))
	steps := map[uint64]struct {
		transaction *protocol.Transaction
		expected    protocol.Result
	}{
		39: {h.BuildDescribedProposal(h.DescribeUpgrade(protocol.Version5), 5), protocol.ResultSettled},
		45: {h.BuildReturn(original, remainder+1), protocol.ResultReturnExceedsOriginal},
		46: {h.BuildReturn(original, remainder), protocol.ResultSettled},
		47: {h.BuildFunding(ledgertest.NewAccount(3, 9), 1), protocol.ResultSettled},
		58: {h.BuildReturn(original, 1), protocol.ResultReturnExceedsOriginal},
	}
	for height := uint64(39); height <= 62; height++ {
		batches := []*protocol.Batch{h.BuildRandomBatch(3, 0)}
		step, hasStep := steps[height]
		if hasStep {
			batches = []*protocol.Batch{h.BuildBatch(step.transaction), batches[0]}
		}
		h.blocks = append(h.blocks, h.commitBatches(batches...))
		if result := require.Value(h.ListOutcomes(height))[0].Result; hasStep && result != step.expected {
			t.Fatalf("the step at height %d has result %s, expected %s", height, result, step.expected)
		}
		expected := h.describeStateTable()
		for _, startHeight := range []uint64{0, height - 14} {
			occasion, f := fmt.Sprintf("a sync from height %d to %d", startHeight, height), h.openEmpty()
			f.catchUp(h.blocks[:startHeight])
			h.importCheckpoint(f)
			f.catchUp(h.blocks)
			f.requireStateTable(expected, occasion)
			require.NoError(t, errors.Join(f.Close(), f.disk.Remove(restartPointPath)))
			f = h.openDisk(f.disk)
			f.requireStateTable(expected, "a rebuild after "+occasion)
			require.NoError(t, f.Close())
		}
		h.reopen()
		h.requireStateTable(expected, fmt.Sprint("after a restart at height ", height))
	}
	if version := h.blocks[44].Header.Version; remainder == original.Transfer.Amount || version != protocol.Version5 {
		t.Errorf("%d remained to be returned in a block of version %s, expected a part in version 5", remainder, version)
	}
}

// commitSyntheticRows commits empty blocks up to lastHeight, with changes of the state table that follow from their heights. A replay
// would lack those, so each block gets a restart point.
func (f *fixture) commitSyntheticRows(lastHeight uint64) {
	const kind, keyCount = 200, 3 * rowsPerListing
	f.limits.flushBlocks = 1
	for f.Head().Header.Height < lastHeight {
		executed := require.Value(f.executeBlock(nil))
		random := rand.New(rand.NewPCG(executed.Height, 1))
		for range keyCount / 8 {
			value := bytes.Repeat([]byte{byte(executed.Height)}, random.IntN(3))
			executed.StateChanges.SetRow(statetable.Row{Key: statetable.Key{Kind: kind, Low: random.Uint64N(keyCount)}, Value: value})
		}
		executed.StateChanges.SortKeys()
		require.NoError(f.T, f.Commit(f.buildBlock(executed), executed))
	}
}

func TestSyncDropsTheRowsThatSkippedBlocksDeleted(t *testing.T) {
	t.Parallel()
	h := &variedHistory{fixture: newFixtureOfVersion(t, protocol.Version5, smallLimits)}
	h.commitSyntheticRows(30)
	expected := h.describeStateTable()
	h.requireStateTable(expected, "at the source")
	for _, startHeight := range []uint64{0, 9} {
		f := h.openEmpty()
		f.commitSyntheticRows(startHeight)
		h.importCheckpoint(f)
		if f.floor.getHeight() <= startHeight {
			t.Fatalf("the sync from height %d skipped no block", startHeight)
		}
		f.commitSyntheticRows(30)
		f.requireStateTable(expected, fmt.Sprint("after a sync from height ", startHeight))
		if f.Head().Hash != h.Head().Hash {
			t.Errorf("after a sync from height %d, the head differs from the source's", startHeight)
		}
	}
}

func TestScrubFindsAWrongRowThatALaterBlockHasChanged(t *testing.T) {
	t.Parallel()
	f := newFixtureOfVersion(t, protocol.Version5, smallLimits)
	f.commitSyntheticRows(18)
	f.indexWriter.waitForWrite()
	rows := require.Value(f.view.ListStateRows(statetable.AllKeys, math.MaxInt, nil))
	wrong := rows[len(rows)-1]
	for _, row := range rows {
		if row.Value[0] == 18 {
			wrong = statetable.Row{Key: row.Key, Value: []byte{17}}
		}
	}
	require.NoError(t, f.index.AddStateRows([]statetable.Row{wrong}))
	if err := f.newStateChecker().checkStateTable(new(statetable.Key), 0); !errors.Is(err, ErrIndexDamaged) {
		t.Errorf("the scrub gives error %v, expected ErrIndexDamaged", err)
	}
}
