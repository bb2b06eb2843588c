package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// longCheckpointHeight is that of the checkpoint that the head of newLongHistory, of version 3, certifies.
const longCheckpointHeight = 80

// completeFromPeer fetches everything that f lacks from the source.
func (h *variedHistory) completeFromPeer(t *testing.T, f *fixture, expected, occasion string) {
	t.Helper()
	f.catchUp(h.blocks)
	f.restoreBlocks(h.blocks)
	require.NoError(t, f.runHistorySteps(&ledgerPeers{peer: h.Ledger}))
	requireHistory(t, f, expected, occasion)
	require.NoError(t, f.newStateChecker().checkStoredBalances(new(protocol.AccountID), 0))
	require.NoError(t, f.newStateChecker().checkStateTable(new(statetable.Key), 0))
}

func TestStateImportGivesTheExecutedLedger(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newLongHistory(t)
	expected := describeHistory(t, h.fixture)
	for _, height := range []int{0, 1, 16, 22, 49, 63, 70, 79} {
		f := h.openEmpty()
		f.catchUp(h.blocks[:height])
		if h.importCheckpoint(f); f.Head().Header.Height != longCheckpointHeight || height <= 70 && f.floor.getHeight() <= 70 {
			t.Fatalf("from height %d the head is %d and the floor %d, expected %d and a state above 70", height, f.Head().Header.Height, f.floor.getHeight(), longCheckpointHeight)
		}
		h.completeFromPeer(t, f, expected, fmt.Sprint("from height ", height))
		// A rebuild imports the stored state, because no record below it is stored.
		require.NoError(t, errors.Join(f.Close(), f.disk.Remove(restartPointPath)))
		f = h.openDisk(f.disk)
		if height := f.Head().Header.Height; height != uint64(len(h.blocks)) {
			t.Fatalf("after a rebuild the head is %d, expected %d", height, len(h.blocks))
		}
		h.completeFromPeer(t, f, expected, fmt.Sprint("after a rebuild, from height ", height))
		require.NoError(t, f.Close())
	}
}

func TestImportedStatePaysOnceAndItsHistoryIsUnavailable(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	f := h.openEmpty()
	h.importCheckpoint(f)
	key := h.blocks[0].batches[0].Transactions[0].EntryKey(0)
	for name, read := range map[string]func() error{
		"block": func() error { _, err := f.GetBlock(1); return err },
		"entry": func() error { _, _, err := f.GetEntry(key); return err },
		"proof": func() error { _, err := f.GetEntryProof(key); return err },
		"feed":  func() error { _, err := f.ReadFeed(2, 0, 1); return err },
		"statement": func() error {
			_, err := f.ReadStatement(query.StatementQuery{Account: ledgertest.NewAccount(2, 7), FromHeight: 2, ToHeight: longCheckpointHeight, Limit: 1})
			return err
		},
	} {
		if err := read(); !query.IsBlockUnavailable(err) || errors.Is(err, blocklog.ErrNotFound) {
			t.Errorf("the %s gives error %v, expected unavailable history", name, err)
		}
	}
	for _, block := range h.blocks[:lastVersion1Height] {
		if executed := require.Value(f.executeBlock(nil, block.batches[len(block.batches)-1])); executed.EntryCount != 0 {
			t.Fatalf("%d entries of block %d take a second position", executed.EntryCount, block.Header.Height)
		}
	}
}

func TestStateImportSurvivesAKillOrPowerLossAtEveryOperation(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h, random := newLongHistory(t), rand.New(rand.NewPCG(7, 7))
	expected, f := describeHistory(t, h.fixture), h.openEmpty()
	f.catchUp(h.blocks[:62])
	var images []crashImage
	disk := f.disk
	require.NoError(t, f.Close())
	recordCrashImages(disk, random, &images)
	h.importCheckpoint(f)
	disk.SetHook(nil)
	for index, image := range images {
		recovered := h.openDisk(image.disk)
		if index%2 == 0 {
			h.importCheckpoint(recovered)
		}
		recovered.catchUp(h.blocks)
		for _, block := range h.blocks[:lastVersion1Height] {
			if key := block.batches[0].Transactions[0].EntryKey(0); recovered.HasEntry(key) != h.HasEntry(key) {
				t.Fatalf("%s: the ID index differs for %v", image.description, key)
			}
		}
		// The headers have checked the state. Reading all history takes ten times as long.
		if index%9 == 0 {
			h.completeFromPeer(t, recovered, expected, image.description)
		}
		require.NoError(t, recovered.Close())
	}
	t.Log(len(images), "images")
}

func TestWrongValueThatNoRecentBlockUsesIsFoundAndRepaired(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newLongHistory(t)
	expected := describeHistory(t, h.fixture)
	returned := execution.GetReturnCounter(protocol.Position{Height: 1})
	setRow := func(row statetable.Row) func(*fixture) error {
		return func(f *fixture) error { return f.index.AddStateRows([]statetable.Row{row}) }
	}
	for name, alterState := range map[string]func(*fixture) error{
		"wrong balance": func(f *fixture) error {
			return f.index.AddBalances([]sortedruns.Record{{Key: uint64(ledgertest.NewAccount(0, ledgertest.FullAccount)), Value: 7}})
		},
		"low counter":  setRow(returned.NewRow(7)),
		"high counter": setRow(returned.NewRow(31)),
		"lost row":     setRow(statetable.Row{Key: statetable.Key(returned)}),
		"surplus row":  setRow(execution.GetReturnCounter(protocol.Position{Height: 2}).NewRow(7)),
	} {
		f := h.openEmpty()
		h.importCheckpoint(f)
		require.NoError(t, alterState(f))
		checker := f.newStateChecker()
		err := errors.Join(checker.checkStoredBalances(new(protocol.AccountID), 0), checker.checkStateTable(new(statetable.Key), 0))
		if !errors.Is(err, ErrIndexDamaged) || !errors.Is(f.Err(), ErrIndexDamaged) {
			t.Fatalf("a %s gives error %v, expected ErrIndexDamaged", name, err)
		}
		f.reopen()
		h.completeFromPeer(t, f, expected, "after the rebuild")
	}
}

func TestLostCheckpointsAreRebuiltFromTheArchive(t *testing.T) {
	t.Parallel()
	h, shared := newLongHistory(t), memfs.New()
	expected, f := describeHistory(t, h.fixture), h.openCopy()
	f.useStore(openTestStore(t, shared, "a"))
	require.NoError(t, errors.Join(f.runHistorySteps(new(ledgerPeers)), f.Close()))
	removeFiles(t, f.disk, testDirectory+"/"+changesName)
	f.Ledger = require.Value(openWithLimits(f.disk, testDirectory, h.genesis, smallLimits, Options{DeferredReplayBlocks: 1000}))
	if !f.IsReplayDeferred() || f.floor.getHeight() < 72 {
		t.Fatalf("the replay is deferred: %t, with floor %d; expected so, and at least 72", f.IsReplayDeferred(), f.floor.getHeight())
	}
	logger := slog.New(slog.DiscardHandler)
	if err := f.ReplayHistory(t.Context(), new(ledgerPeers).VerifyCertificate, logger); err == nil || f.Err() != nil {
		t.Fatalf("without the archive the error is %v and the ledger's %v, expected only the first", err, f.Err())
	}
	f.useStore(openTestStore(t, shared, "a"))
	errForged := errors.New("forged")
	if err := f.ReplayHistory(t.Context(), func(*protocol.CertifiedBlock) error { return errForged }, logger); !errors.Is(err, errForged) || f.Head().Header.Height != 0 {
		t.Fatalf("an invalid certificate gives error %v at height %d, expected its error at 0", err, f.Head().Header.Height)
	}
	require.NoError(t, f.ReplayHistory(t.Context(), new(ledgerPeers).VerifyCertificate, logger))
	f.reopen()
	f.useStore(openTestStore(t, shared, "a"))
	requireHistory(t, f, expected, "after the replay")
	synced := h.openEmpty()
	(&variedHistory{fixture: f}).importCheckpoint(synced)
	h.completeFromPeer(t, synced, expected, "after a sync from the rebuilt checkpoints")
}

func TestStateImportLeavesNoMergeOfBalancesDue(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	for height := 0; height < 70; height += 3 {
		f := h.openEmpty()
		f.catchUp(h.blocks[:height])
		h.importCheckpoint(f)
		runCounts := make(map[uint8]int)
		for _, run := range require.Value(f.directory.loadRestartPoint(f.genesis, false)).files.Balances {
			if runCounts[run.Level]++; runCounts[run.Level] == 4 {
				t.Errorf("from height %d, the import leaves 4 runs of level %d", height, run.Level)
			}
		}
		require.NoError(t, f.Close())
	}
}
