package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	restartPointPath = testDirectory + "/" + indexName + "/" + restartPointName
	changeDataPath   = testDirectory + "/" + changesName + "/data-0000000000"
	// variedHeight is the head of newVariedHistory, whose version 2 starts above lastVersion1Height.
	variedHeight, lastVersion1Height = 42, 16
)

// variedHistory has both protocol versions, every kind of row, counters, and changes of the registry and the snapshot.
type variedHistory struct {
	*fixture
	blocks []testBlock
}

func newVariedHistory(t testing.TB) *variedHistory {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	h, w := &variedHistory{fixture: f}, &workload{fixture: f}
	original := f.NewTransfer(ledgertest.NewAccount(2, 7), ledgertest.NewAccount(3, 7), 50)
	setAddress := func(address string) *protocol.Transaction {
		return f.BuildAdministration(1, protocol.Action{Type: protocol.ActionSetAddress, Validator: 1, Address: address})
	}
	steps := map[uint64]func() *protocol.Transaction{
		1: func() *protocol.Transaction { return f.BuildPayment(original) },
		2: func() *protocol.Transaction {
			return f.BuildAdministration(2, ledgertest.BuildRotation(2, f.GenerateValidator()))
		},
		9:  func() *protocol.Transaction { return f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version2), 5) },
		18: func() *protocol.Transaction { return f.BuildGovernance(f.BuildAppointment(100, 1000)) },
		19: func() *protocol.Transaction { return f.BuildFunding(ledgertest.NewAccount(3, 9), 70) },
		20: func() *protocol.Transaction { return f.BuildValidRotation(3) },
		21: func() *protocol.Transaction { return f.BuildGroup(nil, f.BuildExchange(1, 1)...) },
		22: func() *protocol.Transaction {
			return f.BuildReturn(f.proveOriginal(protocol.TransferKey{Firm: 2, ID: original.ID}), 30)
		},
		// The registry of the checkpoint at height 36 equals that of the one before, but not that of block 33.
		33: func() *protocol.Transaction { return setAddress("127.0.0.1:9") },
		35: func() *protocol.Transaction { return setAddress(f.genesis.State.Registrations[1].Address) },
	}
	for height := uint64(1); height <= variedHeight; height++ {
		var batches []*protocol.Batch
		if step := steps[height]; step != nil {
			batches = append(batches, f.BuildBatch(step()))
		}
		if height < 25 {
			batches = append(batches, w.generateBatch())
		} else if height%3 != 0 {
			batches = append(batches, f.BuildRandomBatch(12, 1400))
		}
		h.blocks = append(h.blocks, f.commitBatches(batches...))
		if outcomes := require.Value(f.ListOutcomes(height)); steps[height] != nil && outcomes[0].Result != protocol.ResultSettled {
			t.Fatalf("the step at height %d has result %s, expected settled", height, outcomes[0].Result)
		}
	}
	return h
}

func (h *variedHistory) openEmpty() *fixture { return h.openDisk(memfs.New()) }

func (h *variedHistory) openDisk(disk *memfs.FS) *fixture {
	h.T.Helper()
	f := openFixtureAt(h.T, disk, testDirectory, h.Secrets, smallLimits)
	f.disk = disk
	return f
}

// ledgerRemote is a statesync.Remote with one peer, and the changelog.Source of its stream.
type ledgerRemote struct {
	peer     *statesync.Store
	manifest statesync.Manifest
	stream   statesync.Stream
}

func (r ledgerRemote) GetManifest() statesync.Manifest { return r.manifest }

func (r ledgerRemote) GetSource(stream statesync.Stream) changelog.Source {
	r.stream = stream
	return r
}

func (ledgerRemote) Retry(_ context.Context, cause error) error { return cause }

func (ledgerRemote) GetMaxRangeChunks() int { return 1 }

func (r ledgerRemote) FetchListing(_ context.Context, first, end uint64, verify func([]byte) error) error {
	listing, err := r.peer.ListChunks(r.stream, math.MaxUint64, first, end)
	if err != nil {
		return err
	}
	return verify(codec.Encode(listing))
}

func (r ledgerRemote) FetchChunks(_ context.Context, first, end uint64, _ int, verify func([]byte) error) error {
	data, err := r.peer.ReadChunks(r.stream, first, end)
	if err != nil {
		return err
	}
	return verify(data)
}

// importCheckpoint gives target the checkpoint that the source's head certifies, and opens it again after a power loss.
func (h *variedHistory) importCheckpoint(target *fixture) {
	remote := ledgerRemote{peer: h.checkpoints, manifest: statesync.Manifest{Changes: h.checkpoints.FindCertifiedCheckpoint(h.Head())}}
	if h.Head().Header.Version.Rules().CommitsState {
		remote.manifest = *require.Value(h.checkpoints.FindManifest(remote.manifest.Changes.Height))
	}
	require.NoError(h.T, target.Close())
	require.NoError(h.T, importWithLimits(context.Background(), target.disk, testDirectory, h.genesis, smallLimits, nil, remote))
	target.reopen()
}

// restoreBlocks restores every missing block, as the node does from its peers.
func (f *fixture) restoreBlocks(blocks []testBlock) {
	for heights := require.Value(f.Repairer.TakeMissingBlocks(5)); heights != nil; heights = require.Value(f.Repairer.TakeMissingBlocks(5)) {
		for _, height := range heights {
			require.NoError(f.T, f.Repairer.RestoreBlock(blocks[height-1].CertifiedBlock, blocks[height-1].batches))
		}
	}
}

// describeAnswers returns every answer of the ledger that the index or the log determines.
func describeAnswers(t *testing.T, f *fixture) string {
	t.Helper()
	var text strings.Builder
	stored, _, _ := strings.Cut(describeStoredData(t, f.Ledger), "vote record")
	head := f.Head()
	fmt.Fprintf(&text, "%s\nregistry %x\n", stored, codec.Encode(head.Registry))
	for epoch := range f.genesis.Parameters.GetEpoch(head.Header.Height) + 1 {
		fmt.Fprintln(&text, "snapshot", require.Value(f.GetSnapshot(epoch)).Hash(f.network))
	}
	for firm := range protocol.FirmID(ledgertest.FirmCount) {
		movements := require.Value(f.ReadFeed(firm, 0, query.MaxPageMovements)).Movements
		statement := require.Value(f.ReadStatement(query.StatementQuery{Account: ledgertest.NewAccount(firm, 0), FromHeight: 5, ToHeight: head.Header.Height, Limit: query.MaxPageMovements}))
		for _, movement := range append(movements, statement.Movements...) {
			fmt.Fprintln(&text, "movement", movement.Cursor, movement.Position, movement.Timestamp, movement.Account, movement.Amount, movement.Balance)
		}
		fmt.Fprintln(&text, "statement", statement.OpeningBalance, statement.ClosingBalance)
	}
	for page := (&query.EntryPage{HasMore: true}); page.HasMore; {
		page = require.Value(f.ListProposals(page.Next, query.MaxPageMovements))
		fmt.Fprintln(&text, "proposals", len(page.Entries), page.Next)
	}
	returned, _, err := f.GetReturnedAmount(protocol.Position{Height: 1})
	fmt.Fprintln(&text, "returned", returned, err)
	return text.String()
}

// requireSameLedger completes f from the source's blocks, whose headers Commit compares with its execution.
func (h *variedHistory) requireSameLedger(t *testing.T, f *fixture, expected, occasion string) {
	t.Helper()
	f.catchUp(h.blocks)
	f.restoreBlocks(h.blocks)
	if actual := describeAnswers(t, f); actual != expected {
		actualLines, expectedLines := strings.Split(actual, "\n"), strings.Split(expected, "\n")
		for index := range min(len(actualLines), len(expectedLines)) {
			if actualLines[index] != expectedLines[index] {
				t.Fatalf("%s: answer is %.300q, expected %.300q", occasion, actualLines[index], expectedLines[index])
			}
		}
		t.Fatalf("%s: %d answers, expected %d", occasion, len(actualLines), len(expectedLines))
	}
	require.NoError(t, f.newStateChecker().checkStoredState(changelog.Checkpoint{}, f.checkpoints.FindCertifiedCheckpoint(f.Head()), 0))
	require.NoError(t, f.newStateChecker().checkStoredBalances(new(protocol.AccountID), 0))
}

func TestImportFromEveryHeightGivesTheExecutedLedger(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newVariedHistory(t)
	expected := describeAnswers(t, h.fixture)
	if !strings.Contains(expected, "returned 30") {
		t.Fatal("the history has no returned total")
	}
	for height := range 36 {
		f := h.openEmpty()
		f.catchUp(h.blocks[:height])
		if h.importCheckpoint(f); f.Head().Header.Height != 36 {
			t.Fatalf("from height %d the head is %d, expected 36", height, f.Head().Header.Height)
		}
		if missing := f.Repairer.GetMissingRange(); missing != (blocklog.HeightRange{First: uint64(height) + 1, Last: 36}) {
			t.Fatalf("from height %d the missing range is %v", height, missing)
		}
		h.requireSameLedger(t, f, expected, fmt.Sprint("from height ", height))
		// The batches of restored blocks must not be released as orphans.
		f.reopen()
		h.requireSameLedger(t, f, expected, fmt.Sprint("after a restart, from height ", height))
		require.NoError(t, f.Close())
	}
}

func TestMissingHistoryIsUnavailableAndPaysOnce(t *testing.T) {
	h := newVariedHistory(t)
	f := h.openEmpty()
	h.importCheckpoint(f)
	key := h.blocks[0].batches[0].Transactions[0].EntryKey(0)
	for name, read := range map[string]func() error{
		"block": func() error { _, err := f.GetBlock(1); return err },
		"entry": func() error { _, _, err := f.GetEntry(key); return err },
		"proof": func() error { _, err := f.GetEntryProof(key); return err },
		"feed":  func() error { _, err := f.ReadFeed(2, 0, 1); return err },
	} {
		if missing, isMissing := errors.AsType[*blocklog.MissingBlockError](read()); !isMissing || missing.Height != 1 || errors.Is(read(), blocklog.ErrNotFound) {
			t.Errorf("the %s gives error %v, expected missing block 1", name, read())
		}
	}
	if heights := require.Value(f.Repairer.TakeMissingBlocks(2)); !slices.Equal(heights, []uint64{1, 36, 35}) {
		t.Errorf("the next blocks are %v, expected the requested one and then the highest", heights)
	}
	for _, block := range h.blocks[:lastVersion1Height] {
		if execution := require.Value(f.executeBlock(nil, block.batches[len(block.batches)-1])); execution.EntryCount != 0 {
			t.Fatalf("%d entries of block %d take a second position", execution.EntryCount, block.Header.Height)
		}
	}
	forged := *h.blocks[0].CertifiedBlock
	forged.Header.EntryCount++
	for _, err := range []error{f.Repairer.RestoreBlock(&forged, h.blocks[0].batches), f.Repairer.RestoreBlock(h.blocks[0].CertifiedBlock, h.blocks[1].batches)} {
		if !errors.Is(err, execution.ErrInvalidBlock) {
			t.Errorf("another block gives error %v, expected execution.ErrInvalidBlock", err)
		}
	}
}

func TestSyncSurvivesAKillOrPowerLossAtEveryOperation(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h, disk, random := newVariedHistory(t), memfs.New(), rand.New(rand.NewPCG(5, 5))
	expected, f := describeAnswers(t, h.fixture), h.openDisk(disk)
	f.catchUp(h.blocks[:6])
	var images []crashImage
	recordCrashImages(disk, random, &images)
	h.importCheckpoint(f)
	require.NoError(t, f.Close())
	f = h.openDisk(disk)
	f.restoreBlocks(h.blocks)
	require.NoError(t, f.Close())
	for _, image := range images {
		recovered := h.openDisk(image.disk)
		if height := recovered.Head().Header.Height; height != 6 && height%ledgertest.EpochRounds != 0 {
			t.Fatalf("%s: the head is %d, expected 6 or a checkpoint", image.description, height)
		}
		h.requireSameLedger(t, recovered, expected, image.description)
		require.NoError(t, recovered.Close())
	}
	t.Log(len(images), "images")
}

func TestRepeatedImportAdoptsNoRestoredBlockWithoutItsBatches(t *testing.T) {
	t.Parallel()
	h, random := newVariedHistory(t), rand.New(rand.NewPCG(6, 6))
	f := h.openEmpty()
	h.importCheckpoint(f)
	f.indexWriter.waitForWrite()
	var mutex sync.Mutex
	var images []*memfs.FS
	disk := f.disk
	disk.SetHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation == "sync" && strings.HasPrefix(path, blocksPrefix) {
			images = append(images, disk.Crash(random), disk.Crash(random))
		}
		return nil
	})
	f.restoreBlocks(h.blocks)
	require.NoError(t, f.Close())
	if len(images) == 0 {
		t.Fatal("no block was synced")
	}
	for index, image := range images {
		// The import's restart point is written in the background, so the power loss can precede it.
		require.NoError(t, image.Remove(restartPointPath))
		recovered := h.openDisk(image)
		if scrubAll(recovered); len(recovered.Repairer.ListDamage()) > 0 {
			t.Fatalf("image %d has damage %v, expected each block to be whole or missing", index, recovered.Repairer.ListDamage())
		}
		require.NoError(t, recovered.Close())
	}
}

func TestRebuildExecutesOnlyTheBlocksAboveAnIntactCheckpoint(t *testing.T) {
	h := newVariedHistory(t)
	expected := describeAnswers(t, h.fixture)
	require.NoError(t, h.Close())
	for _, damagesChunk := range []bool{false, true} {
		disk := h.disk.Crash(nil)
		require.NoError(t, disk.Remove(restartPointPath))
		// An execution from genesis would stop at this batch.
		flipByte(disk, disk.ListFiles(blocksPrefix)[0], store.RecordHeaderBytes)
		if damagesChunk {
			flipByte(disk, changeDataPath, int(h.checkpoints.GetCertified().ByteCount)-5000)
		}
		f := h.openDisk(disk)
		if height := f.Head().Header.Height; height != variedHeight || f.Repairer.GetMissingRange() != (blocklog.HeightRange{}) {
			t.Fatalf("the head is %d and the missing range %v, expected %d and none", height, f.Repairer.GetMissingRange(), variedHeight)
		}
		scrubAll(f)
		repairDamage(f, h.blocks)
		h.requireSameLedger(t, f, expected, fmt.Sprint("with chunk damage ", damagesChunk))
	}
}

func removeFiles(t *testing.T, disk *memfs.FS, prefix string) {
	for _, path := range disk.ListFiles(prefix) {
		require.NoError(t, disk.Remove(path))
	}
}

func TestLostCheckpointFilesAreRebuiltFromTheLog(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	expected := describeAnswers(t, h.fixture)
	require.NoError(t, h.Close())
	for _, name := range []string{"", "chunks", "states", "balances-", "certified"} {
		disk := h.disk.Crash(nil)
		removeFiles(t, disk, testDirectory+"/"+changesName+"/"+name)
		f := h.openDisk(disk)
		// A lost table shows when the next state is derived from it.
		for f.Head().Header.Height < variedHeight+200 && name == "balances-" && f.Err() == nil {
			if executed, err := f.executeBlock(nil); err == nil {
				_ = f.Commit(f.buildBlock(executed), executed)
			}
		}
		if name == "balances-" {
			if f.reopen(); f.Head().Header.Height <= variedHeight {
				t.Fatalf("without the tables the head is %d, expected above %d", f.Head().Header.Height, variedHeight)
			}
		} else {
			h.requireSameLedger(t, f, expected, "without changes/"+name)
		}
		if f.checkpoints.Scrub(func(int) bool { return true }); f.GetStatistics().DamagedCount > 0 {
			t.Errorf("without changes/%s, %d streams stay damaged", name, f.GetStatistics().DamagedCount)
		}
		require.NoError(t, f.Close())
	}
}

func TestDamagedChunkIsCountedUntilItsRepair(t *testing.T) {
	h := newVariedHistory(t)
	disk := h.disk.Kill()
	flipByte(disk, changeDataPath, 0)
	f := h.openDisk(disk)
	if f.checkpoints.Scrub(func(int) bool { return true }); f.GetStatistics().DamagedCount != 1 {
		t.Fatalf("the damage count is %d, expected 1", f.GetStatistics().DamagedCount)
	}
	if require.NoError(t, f.checkpoints.RepairDamage(t.Context(), ledgerRemote{peer: h.checkpoints}.GetSource)); f.GetStatistics().DamagedCount != 0 {
		t.Errorf("after the repair the damage count is %d, expected 0", f.GetStatistics().DamagedCount)
	}
}

func TestLongReplayIsDeferredOnlyWithoutACheckpoint(t *testing.T) {
	h := newVariedHistory(t)
	require.NoError(t, h.Close())
	for lostName, expectedHeight := range map[string]uint64{indexName: variedHeight, changesName: 0} {
		disk := h.disk.Crash(nil)
		removeFiles(t, disk, testDirectory+"/"+lostName)
		for _, deferredBlocks := range []uint64{8, 0} {
			l := require.Value(openWithLimits(disk, testDirectory, h.genesis, smallLimits, Options{DeferredReplayBlocks: deferredBlocks}))
			if height := l.Head().Header.Height; height != expectedHeight || l.IsReplayDeferred() != (height == 0) || l.GetStoredHeight() != variedHeight {
				t.Errorf("without %s the head is %d of %d stored blocks, expected %d", lostName, height, l.GetStoredHeight(), expectedHeight)
			}
			require.NoError(t, l.Close())
			expectedHeight = variedHeight
		}
	}
}

func TestWrongValuesWithValidChecksumsAreFoundAndRepaired(t *testing.T) {
	h := newVariedHistory(t)
	expected := describeAnswers(t, h.fixture)
	require.NoError(t, h.Close())
	for name, alterState := range map[string]func(*fixture) error{
		"balance": func(f *fixture) error {
			return f.index.AddBalances([]sortedruns.Record{{Key: uint64(ledgertest.NewAccount(0, ledgertest.FullAccount)), Value: math.MaxInt32}})
		},
		"counter": func(f *fixture) error {
			return f.index.AddStateRows([]statetable.Row{execution.GetReturnCounter(protocol.Position{Height: 1}).NewRow(0)})
		},
		"ID": func(f *fixture) error {
			f.index.Secret[0]++
			return nil
		},
		"result": func(f *fixture) error {
			row := &require.Value(f.index.ReadEntryRows(0, 1))[0]
			row.Result = protocol.ResultInsufficientFunds
			entries, encoded := store.Table{File: require.Value(f.disk.Open(f.directory.getIndexPath("entries"))), RowBytes: 64}, make([]byte, 64)
			codec.Append(encoded[:0], row)
			return entries.Write(0, encoded)
		},
		"block hash": func(f *fixture) error {
			row := require.Value(f.index.ReadBlockRow(3))
			row.Hash[0]++
			return f.index.WriteBlockRow(3, row)
		},
	} {
		f := h.openDisk(h.disk.Crash(nil))
		require.NoError(t, alterState(f))
		if err := f.newStateChecker().checkStoredState(changelog.Checkpoint{}, f.checkpoints.FindCertifiedCheckpoint(f.Head()), 0); !errors.Is(err, ErrIndexDamaged) || !errors.Is(f.Err(), ErrIndexDamaged) {
			t.Fatalf("a wrong %s gives error %v, expected ErrIndexDamaged", name, err)
		}
		f.reopen()
		h.requireSameLedger(t, f, expected, name)
	}
}

func TestHeaderWithAnotherCheckpointIsInvalid(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.commitRandomBlocks(2 * ledgertest.EpochRounds)
	executed := require.Value(f.executeBlock(nil))
	block := f.buildBlock(executed)
	if block.Header.CheckpointHash == f.Head().Header.CheckpointHash {
		t.Fatal("block 9 commits to no later checkpoint than block 8")
	}
	block.Header.CheckpointHash = f.Head().Header.CheckpointHash
	if err := f.Commit(block, executed); !errors.Is(err, execution.ErrInvalidBlock) {
		t.Errorf("error is %v, expected execution.ErrInvalidBlock", err)
	}
}

// The hash covers the encodings of chunks, records, rows and the registry. Once version 2 is released, it never changes.
func TestCheckpointHashOfVersion2IsFixed(t *testing.T) {
	const expected = "1b2abf653ea880dcb9f311e5d9415c4822f87e9fbc211f0cc7d159a8cc82862c"
	f := newFixtureOfVersion(t, protocol.Version2, smallLimits)
	f.CommitTransactions(
		f.BuildGovernance(f.BuildAppointment(100, 1000), ledgertest.BuildAdjustment(protocol.ActionDefund, ledgertest.NewAccount(1, 0), 5)),
		f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 7), f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 2*ledgertest.InitialBalance)),
		f.BuildFunding(ledgertest.NewAccount(3, 0), 9),
	)
	f.CommitUntil(2*ledgertest.EpochRounds + 1)
	if actual := f.Head().Header.CheckpointHash.String(); actual != expected {
		t.Errorf("checkpoint_hash is %s, expected %s", actual, expected)
	}
}

func TestCheckpointCostFollowsWhatChanged(t *testing.T) {
	h := newVariedHistory(t)
	h.CommitUntil(12 * ledgertest.EpochRounds)
	before := h.checkpoints.GetLogEnd().Prefix
	h.CommitUntil(13 * ledgertest.EpochRounds)
	if after := h.checkpoints.GetLogEnd().Prefix; after.ChunkCount != before.ChunkCount+1 || after.ByteCount > before.ByteCount+1000 {
		t.Errorf("a checkpoint of empty blocks goes from %+v to %+v, expected one chunk under 1,000 bytes", before, after)
	}
}

// recordCrashImages appends to images what a power loss or a kill before each later operation on disk would leave.
func recordCrashImages(disk *memfs.FS, random *rand.Rand, images *[]crashImage) {
	var mutex sync.Mutex
	disk.SetHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		image := disk.Crash(random)
		if len(*images)%4 == 0 {
			image = disk.Kill()
		}
		*images = append(*images, crashImage{disk: image, description: fmt.Sprintf("image %d, before %s of %s", len(*images), operation, path)})
		return nil
	})
}
