package statesync

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// In sparseHistory, states skip checkpoints, and headers commit to them later.
var sparseHistory = testHistory{blockTransfers: 10, accountCount: 2000}

func newTestValidator(t *testing.T, disk *memfs.FS) *testValidator {
	v := openTestValidator(t, disk, "/")
	v.balancesPerBlock = 100
	return v
}

func startPeer(t *testing.T, history testHistory, height uint64) *testValidator {
	peer := newTestValidator(t, memfs.New()).startCompactor()
	peer.applyBlocks(history, height)
	return peer
}

func TestSyncFromEveryCheckpointContinuesLikeExecution(t *testing.T) {
	t.Parallel()
	peer, hasDelayedState, hasRecords := startPeer(t, sparseHistory, 8), false, false
	for peer.height < 120 {
		peer.applyBlocks(sparseHistory, peer.height+testInterval)
		for _, startHeight := range []uint64{0, peer.height / 3} {
			v, remote := startPeer(t, sparseHistory, startHeight), newTestRemote(peer)
			v.stopCompactor()
			require.NoError(t, v.ImportRemote(t.Context(), v, remote))
			state := &remote.manifest.State
			if v.height != max(startHeight, remote.manifest.Changes.Height) || startHeight == 0 && v.summaryCount != int(state.Changes.Height) {
				t.Fatalf("the import has %d summaries up to height %d, expected those of %+v", v.summaryCount, v.height, remote.manifest)
			}
			hasDelayedState, hasRecords = hasDelayedState || state.FromHeight > state.Changes.Height, hasRecords || v.height > state.FromHeight
			v.startCompactor().requireSameLedger(startPeer(t, sparseHistory, 0), sparseHistory, peer.height+24)
			// A synced validator is a source too.
			second := newTestValidator(t, memfs.New())
			require.NoError(t, second.ImportRemote(t.Context(), second, newTestRemote(v)))
			second.startCompactor().requireSameLedger(startPeer(t, sparseHistory, 0), sparseHistory, v.height)
		}
	}
	if !hasDelayedState || !hasRecords {
		t.Errorf("a state was delayed: %t, and one was followed by records: %t; expected both", hasDelayedState, hasRecords)
	}
}

func TestStateDelayKeepsItsDurationAtShortRounds(t *testing.T) {
	t.Parallel()
	// 400 accounts give a delay of 4 blocks at the default interval.
	for roundIntervalMillis, expected := range map[uint32]uint64{0: 4, 10_000: 4, 250: 32} {
		history := testHistory{blockTransfers: 1000, accountCount: 400, version5Height: 1, roundIntervalMillis: roundIntervalMillis}
		peer := startPeer(t, history, 52)
		if state := peer.findHeadManifest().State; state.FromHeight-state.Changes.Height != expected {
			t.Errorf("at round_interval_ms %d the state of height %d has FromHeight %d, expected a delay of %d", roundIntervalMillis, state.Changes.Height, state.FromHeight, expected)
		}
		v := newTestValidator(t, memfs.New())
		require.NoError(t, v.ImportRemote(t.Context(), v, newTestRemote(peer)))
		v.startCompactor().requireSameLedger(startPeer(t, history, 0), history, 88)
	}
}

func TestSyncDownloadsEachKeyAndBalanceOnce(t *testing.T) {
	t.Parallel()
	history := testHistory{blockTransfers: 5000, accountCount: 20_000}
	peer := openTestValidator(t, memfs.New(), "/").startCompactor()
	peer.applyBlocks(history, 45)
	v, remote := openTestValidator(t, memfs.New(), "/"), newTestRemote(peer)
	v.history = &history
	require.NoError(t, v.ImportRemote(t.Context(), v, remote))
	var byteCount int64
	for index := range remote.byteCounts {
		byteCount += remote.byteCounts[index].Load()
	}
	if v.importedBalanceCount != len(v.balances) || v.indexedRowCount != v.rowCount || uint64(byteCount) > 19*v.rowCount {
		t.Errorf("%d bytes gave %d balances of %d accounts and %d keys of %d rows, expected each once in 19 bytes a row", byteCount, v.importedBalanceCount, len(v.balances), v.indexedRowCount, v.rowCount)
	}
	expected := history.generateRows(7)[3]
	if key := require.Value(v.keyTable.Read(6*5000+3, 6*5000+4))[0]; key != expected.GetKey() {
		t.Errorf("the key is %v, expected %v", key, expected.GetKey())
	}
}

func TestUpkeepOfATransferDoesNotGrowWithTheTable(t *testing.T) {
	t.Parallel()
	history := testHistory{blockTransfers: 100, accountCount: 1 << 30}
	v, rewrittenCounts := openTestValidator(t, memfs.New(), "/").startCompactor(), make(map[uint64]uint64)
	for v.height < 600 {
		v.applyBlocks(history, v.height+1)
		for _, state := range v.getShared().States {
			rewrittenCounts[state.Changes.Height] = state.BalanceCount
		}
	}
	var rewrittenCount uint64
	for _, count := range rewrittenCounts {
		rewrittenCount += count
	}
	if tableCount := len(v.getShared().States); rewrittenCount > 11*v.rowCount || tableCount > 3 {
		t.Errorf("%d transfers wrote %d balances and left %d tables, expected at most 11 each and 3 tables", v.rowCount, rewrittenCount, tableCount)
	}
}

func TestSpilledChangesGiveTheSameStates(t *testing.T) {
	t.Parallel()
	history, disk := testHistory{blockTransfers: 6000, accountCount: 30_000}, memfs.New()
	var spillCount atomic.Int64
	disk.SetHook(func(operation, path string) error {
		if operation == "remove" && strings.Contains(path, getTableName(spillHeight)) {
			spillCount.Add(1)
		}
		return nil
	})
	v := newTestValidator(t, disk)
	v.maxSortedBalances = 100
	if v.startCompactor().requireSameLedger(startPeer(t, history, 0), history, 20); spillCount.Load() == 0 {
		t.Error("no changes were spilled")
	}
}

func TestSortAndMergeKeepTheLastAmountOfEachAccount(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 200 {
		expected, mask := make(map[protocol.AccountID]protocol.Amount), random.Uint64()&random.Uint64()&random.Uint64()
		var inputs []balanceIterator
		for range 1 + random.IntN(5) {
			balances := make([]Balance, random.IntN(300))
			for index := range balances {
				balances[index] = Balance{Account: protocol.AccountID(random.Uint64() & mask), Amount: protocol.Amount(random.Uint64())}
				expected[balances[index].Account] = balances[index].Amount
			}
			balances, _ = sortBalances(balances, nil)
			inputs = append(inputs, iterateSlice(balances))
		}
		var merged []Balance
		for read, page := mergeBalances(inputs...), []Balance{{}}; len(page) > 0; merged = append(merged, page...) {
			page = require.Value(read())
		}
		for index, balance := range merged {
			if balance.Amount != expected[balance.Account] || index > 0 && merged[index-1].Account >= balance.Account {
				t.Fatalf("balance %d is %+v, expected a higher account with amount %d", index, balance, expected[balance.Account])
			}
		}
		if len(merged) != len(expected) {
			t.Fatalf("%d balances, expected %d", len(merged), len(expected))
		}
	}
}

func TestSyncThatOutlastsItsTableContinuesWithALaterOne(t *testing.T) {
	t.Parallel()
	peer := startPeer(t, sparseHistory, 60)
	v, remote := newTestValidator(t, memfs.New()), newTestRemote(peer)
	firstState := remote.manifest.State
	peer.applyBlocks(sparseHistory, 160)
	remote.onRetry = func() {}
	require.NoError(t, v.ImportRemote(t.Context(), v, remote))
	state := &remote.manifest.State
	if keyBytes := remote.byteCounts[StreamKeys].Load(); *state == firstState || uint64(keyBytes) != state.Keys.ByteCount {
		t.Errorf("%d bytes of keys led to the state at height %d, expected %d and a later state", keyBytes, state.Changes.Height, state.Keys.ByteCount)
	}
	v.startCompactor().requireSameLedger(startPeer(t, sparseHistory, 0), sparseHistory, 200)
}

func TestSyncContinuesAfterAFailureOfEachFetch(t *testing.T) {
	t.Parallel()
	peer := startPeer(t, sparseHistory, 100)
	for failingFetch, isFailed := int64(1), true; isFailed; failingFetch++ {
		var fetchCount atomic.Int64
		v, remote := newTestValidator(t, memfs.New()), newTestRemote(peer)
		remote.checkFetch = func(Stream) error {
			if fetchCount.Add(1) == failingFetch {
				return store.ErrDamaged // A peer's damage is not this validator's.
			}
			return nil
		}
		isFailed, remote.onRetry = false, func() { isFailed = true }
		require.NoError(t, v.ImportRemote(t.Context(), v, remote))
		v.startCompactor().requireSameLedger(startPeer(t, sparseHistory, 0), sparseHistory, 110)
	}
}

func TestWrongChunkIsNotServedAndIsRepaired(t *testing.T) {
	t.Parallel()
	peer := startPeer(t, sparseHistory, 130)
	for _, prefix := range []string{"/data-", "/chunks", "/summaries-", "/summaries.", "/keys.", "/balances-", "the key table"} {
		disk := memfs.New()
		v := newTestValidator(t, disk).startCompactor()
		v.applyBlocks(sparseHistory, 120)
		require.Value(v.waitForState(t.Context(), 120))
		for _, path := range disk.ListFiles(prefix) {
			disk.Damage(path, func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) })
		}
		if prefix == "the key table" {
			require.NoError(t, v.keyTable.Write(5, []protocol.TransferKey{{Firm: 1}})) // with a valid checksum
		}
		if v.Scrub(func(int) bool { return true }); v.CountDamagedStreams() != 1 {
			t.Fatalf("damage of %s is found in %d streams, expected 1", prefix, v.CountDamagedStreams())
		}
		for stream, chunks := range v.damage {
			if data, err := v.ReadChunks(stream, chunks.first, chunks.first+1); data != nil || !errors.Is(err, store.ErrDamaged) {
				t.Errorf("damage of %s gives error %v, expected ErrDamaged and no data", prefix, err)
			}
		}
		remote := newTestRemote(peer)
		remote.checkFetch = func(Stream) error { return ErrNotStored }
		if err := v.RepairDamage(t.Context(), remote.GetSource); (err == nil) != (v.CountDamagedStreams() == 0) {
			t.Errorf("a repair of %s with error %v leaves %d streams listed", prefix, err, v.CountDamagedStreams())
		}
		require.NoError(t, v.RepairDamage(t.Context(), newTestRemote(peer).GetSource))
		if v.Scrub(func(int) bool { return true }); v.CountDamagedStreams() != 0 {
			t.Errorf("damage of %s remains after its repair", prefix)
		}
	}
}

func TestRebuildImportsTheStateBelowTheReleasedRecords(t *testing.T) {
	t.Parallel()
	const releasedHeight = 40
	disk := memfs.New()
	source := newTestValidator(t, disk).startCompactor()
	source.applyBlocks(sparseHistory, 150)
	require.NoError(t, source.ReleaseChanges(releasedHeight+1))
	if _, err := source.ReadChunks(Stream{Kind: StreamChanges}, 0, 1); !errors.Is(err, ErrNotStored) || source.CountDamagedStreams() > 0 {
		t.Errorf("a released chunk gives error %v, expected ErrNotStored", err)
	}
	v := newTestValidator(t, disk.Crash(nil))
	require.NoError(t, v.ImportStored(t.Context(), v))
	if v.summaryCount != releasedHeight || v.height != source.GetCertified().Height {
		t.Errorf("the rebuild has %d summaries and height %d, expected %d and %d", v.summaryCount, v.height, releasedHeight, source.GetCertified().Height)
	}
	v.startCompactor().requireSameLedger(startPeer(t, sparseHistory, 0), sparseHistory, 180)

	// Without intact keys, the second attempt imports nothing, and a download takes only what is damaged.
	damaged := disk.Crash(nil)
	for _, path := range []string{"/keys", "/data-0000000000"} {
		damaged.Damage(path, func(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) })
	}
	v = newTestValidator(t, damaged)
	if err := v.ImportStored(t.Context(), v); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("damaged keys give error %v, expected ErrDamaged", err)
	}
	v = newTestValidator(t, damaged)
	remote := newTestRemote(source)
	require.NoError(t, errors.Join(v.ImportStored(t.Context(), v), v.ImportRemote(t.Context(), v, remote)))
	if keyBytes := uint64(remote.byteCounts[StreamKeys].Load()); keyBytes == 0 || keyBytes > remote.manifest.State.Keys.ByteCount/4 {
		t.Errorf("%d of %d bytes of keys were downloaded, expected the first range", keyBytes, remote.manifest.State.Keys.ByteCount)
	}
	v.startCompactor().requireSameLedger(startPeer(t, sparseHistory, 0), sparseHistory, 180)
}

func TestImportRefusesACheckpointOfAnotherHistory(t *testing.T) {
	v := startPeer(t, testHistory{blockTransfers: 1, accountCount: 2}, 9)
	v.stopCompactor()
	if err := v.ImportRemote(t.Context(), v, newTestRemote(startPeer(t, sparseHistory, 40))); !errors.Is(err, changelog.ErrDiverged) {
		t.Errorf("error is %v, expected ErrDiverged", err)
	}
}

func FuzzServedRanges(f *testing.F) {
	peer := openTestValidator(f, memfs.New(), "/").startCompactor()
	peer.applyBlocks(sparseHistory, 40)
	for _, end := range []uint64{0, 1, 3, 1 << 40, 1<<64 - 1} {
		for kind := range uint8(5) {
			f.Add(kind, uint64(0), uint64(2), end)
			f.Add(kind, peer.findHeadManifest().State.Changes.Height, end, end+1)
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, height, first, end uint64) {
		stream := Stream{Kind: StreamKind(kind), Height: height}
		_, manifestErr := peer.FindManifest(first)
		_, listErr := peer.ListChunks(stream, end, first, end)
		_, readErr := peer.ReadChunks(stream, first, end)
		if err := errors.Join(manifestErr, listErr, readErr); errors.Is(err, store.ErrDamaged) || peer.CountDamagedStreams() > 0 {
			t.Errorf("a request gives %v, expected no damage", err)
		}
	})
}
