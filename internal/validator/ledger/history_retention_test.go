package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	floorPath    = testDirectory + "/" + floorName
	retainedPath = testDirectory + "/" + indexName + "/retained"
)

// openSynced returns a validator that has executed the blocks up to height, and has then imported a state.
func (h *variedHistory) openSynced(height int) *fixture {
	f := h.openEmpty()
	f.catchUp(h.blocks[:height])
	h.importCheckpoint(f)
	f.catchUp(h.blocks)
	f.restoreBlocks(h.blocks)
	return f
}

// removeAndReopen restarts f without those of paths that exist.
func (f *fixture) removeAndReopen(paths ...string) {
	require.NoError(f.T, f.Close())
	for _, path := range paths {
		if slices.Contains(f.disk.ListFiles(path), path) {
			require.NoError(f.T, f.disk.Remove(path))
		}
	}
	f.Ledger = openFixtureAt(f.T, f.disk, testDirectory, f.Secrets, f.limits).Ledger
}

// openArchived returns a validator that has executed every block, and has moved most to objects.
func (h *variedHistory) openArchived(objects *testArchive) *fixture {
	f := h.openCopy()
	objects.connectValidator(f)
	f.runHistoryFor(time.Minute, newNetworkPeers())
	return f
}

func (a *testArchive) listSegments() []string {
	return slices.DeleteFunc(a.disk.ListFiles("/"), func(path string) bool { return !strings.Contains(path, "/segments/") })
}

func (a *testArchive) removeObjects(t *testing.T, paths ...string) {
	for _, path := range paths {
		require.NoError(t, a.disk.Remove(path))
	}
}

// describeBlocks returns the answers that depend only on the blocks up to lastHeight.
func describeBlocks(f *fixture, lastHeight uint64) (string, error) {
	var text strings.Builder
	for height := uint64(1); height <= lastHeight; height++ {
		outcomes, err := f.ListOutcomes(height)
		statement, statementErr := f.ReadStatement(query.StatementQuery{Account: ledgertest.NewAccount(0, height%20), FromHeight: height, ToHeight: lastHeight, Limit: 1000})
		if err = errors.Join(err, statementErr); err == nil && len(outcomes) > 0 {
			_, err = f.ReadRowPart(height, 0)
		}
		if err != nil {
			return "", fmt.Errorf("block %d: %w", height, err)
		}
		fmt.Fprintln(&text, outcomes, statement.OpeningBalance, statement.ClosingBalance, len(statement.Movements))
	}
	return text.String(), nil
}

func TestSyncDuringAnArchiveOutageKeepsServingOwnBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		// 47 is neither a restart point nor the end of a segment.
		const ownHeight = 47
		f := h.openSynced(ownHeight)
		objects.isDown.Store(true)
		for range 2 {
			objects.connectValidator(f)
			f.runHistoryFor(time.Minute, newNetworkPeers())
			if actual, err := describeBlocks(f, ownHeight); err != nil || actual != require.Value(describeBlocks(h.fixture, ownHeight)) {
				t.Fatalf("the blocks up to %d give error %v or other answers than before the sync", ownHeight, err)
			}
			f.reopen()
		}
		objects.isDown.Store(false)
		objects.connectValidator(f)
		f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
		requireHistory(t, f, describeHistory(t, h.fixture), "after the outage")
		if _, err := f.GetLoggedBlock(ownHeight); err == nil || f.GetMissingHeight() != 0 {
			t.Errorf("the missing height is %d and the log's error %v, expected 0 and a freed block", f.GetMissingHeight(), err)
		}
	})
}

func TestSegmentThatNoPeerHasBlocksNeitherOthersNorArchiving(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, peerObjects, objects := newLongHistory(t), newTestArchive(), newTestArchive()
		peer, f := h.openArchived(peerObjects), h.openSynced(22)
		// The first is only in the log of f, and the others are nowhere.
		segments := peerObjects.listSegments()
		peerObjects.removeObjects(t, segments[2], segments[10], segments[16])
		peer.reopen()
		peerObjects.connectValidator(peer)
		objects.connectValidator(f)
		for range 40 {
			batch := h.BuildRandomBatch(2, 10)
			f.commitBatches(batch)
		}
		f.runHistoryFor(3*time.Minute, newNetworkPeers(peer))
		status := f.Archiver.GetHistoryStatus()
		if storedCount := uint64(len(objects.listSegments())); status.BacklogBlocks > 0 || storedCount != status.FloorHeight/ledgertest.EpochRounds-2 || f.GetMissingHeight() != 17*ledgertest.EpochRounds {
			t.Fatalf("%d segments are stored with status %+v and missing height %d, expected all but segments 10 and 16", storedCount, status, f.GetMissingHeight())
		}
	})
}

// Release 0.3 frees the rows at the sync. An index rebuild loses them too.
func TestRowsThatNoValidatorHasAreDerivedFromTheLog(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for _, lostPath := range []string{retainedPath, restartPointPath} {
		synctest.Test(t, func(t *testing.T) {
			h := newLongHistory(t)
			holder := h.openSynced(70)
			holder.removeAndReopen(lostPath)
			// This peer has only the blocks that the holder skipped.
			peerObjects := newTestArchive()
			peer := h.openArchived(peerObjects)
			peerObjects.removeObjects(t, peerObjects.listSegments()[:17]...)
			peer.reopen()
			peerObjects.connectValidator(peer)
			empty := h.openSynced(0)
			for _, f := range []*fixture{empty, holder} {
				f.runHistoryFor(2*time.Minute, newNetworkPeers(holder, peer))
				requireHistory(t, f, describeHistory(t, h.fixture), "without "+lostPath)
				if files := f.disk.ListFiles(testDirectory + "/replay"); len(files) > 0 || f.GetMissingHeight() > 0 {
					t.Errorf("the missing height is %d with files %v, expected 0 and none", f.GetMissingHeight(), files)
				}
			}
		})
	}
}

// slowRowPeers take as long as real ones to find that none has some rows.
type slowRowPeers struct{ networkPeers }

func (p slowRowPeers) FetchRowPart(ctx context.Context, height, partIndex uint64, verify func([]byte) error) error {
	err := p.networkPeers.FetchRowPart(ctx, height, partIndex, verify)
	if err != nil {
		select {
		case <-time.After(15 * time.Second):
		case <-ctx.Done():
		}
	}
	return err
}

func TestReplayDoesNotWaitForAFailedDownloadOfEachSegment(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, peerObjects := newLongHistory(t), newTestArchive()
		f, peer := h.openSynced(70), h.openArchived(peerObjects)
		f.removeAndReopen(retainedPath)
		peerObjects.removeObjects(t, peerObjects.listSegments()[:17]...)
		peer.reopen()
		peerObjects.connectValidator(peer)
		if f.runHistoryFor(time.Minute, slowRowPeers{newNetworkPeers(peer)}); f.GetMissingHeight() > 0 {
			t.Errorf("the status after a minute is %+v, expected no unchecked block", f.Archiver.GetHistoryStatus())
		}
	})
}

func TestArchiveThatLosesObjectsIsRefilled(t *testing.T) {
	t.Parallel()
	for name, selectLost := range map[string]func(*testArchive) []string{
		"all":                func(a *testArchive) []string { return a.disk.ListFiles("/") },
		"the latest":         func(a *testArchive) []string { return a.listSegments()[12:] },
		"some, and one read": func(a *testArchive) []string { return a.listSegments()[1:12] },
	} {
		synctest.Test(t, func(t *testing.T) {
			h, objects := newLongHistory(t), newTestArchive()
			f := h.openArchived(objects)
			expected := objects.disk.ListFiles("/")
			objects.removeObjects(t, selectLost(objects)...)
			if strings.HasSuffix(name, "read") {
				_, _ = f.GetBlock(6)
			}
			// This is too short for the scrub.
			if f.runHistoryFor(5*time.Second, newNetworkPeers(h.fixture)); !slices.Equal(objects.disk.ListFiles("/"), expected) || f.GetMissingHeight() > 0 {
				t.Errorf("after the loss of %s the archive has %d of %d objects, with missing height %d", name, len(objects.disk.ListFiles("/")), len(expected), f.GetMissingHeight())
			}
		})
	}
}

func TestMissingChildrenOfASummaryAreRepairedWithoutBackoff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f := h.openEmpty()
		objects.connectValidator(f)
		f.catchUp(h.blocks[:62])
		f.runHistoryFor(time.Second, newNetworkPeers())
		objects.removeObjects(t, objects.listSegments()[1:9]...)
		f.catchUp(h.blocks)
		f.runHistoryFor(5*time.Second, newNetworkPeers(h.fixture))
		if status := f.Archiver.GetHistoryStatus(); status.BacklogBlocks > 0 || uint64(len(objects.listSegments())) != status.FloorHeight/ledgertest.EpochRounds {
			t.Errorf("%d segments are stored with status %+v, expected all and no backlog", len(objects.listSegments()), status)
		}
	})
}

func TestSyncWithoutAnArchiveFreesTheLogAsItIsCopied(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		f := h.openSynced(70)
		initialBytes, peakBytes := countBytes(t, f.disk, blocksPrefix), 0
		f.disk.SetHook(func(operation, path string) error {
			if operation == "rename" && strings.Contains(path, "segments") {
				peakBytes = max(peakBytes, countBytes(t, f.disk, blocksPrefix)+countBytes(t, f.disk, testDirectory+"/"+historyName))
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
		historyBytes := countBytes(t, f.disk, testDirectory+"/"+historyName)
		if logBytes := countBytes(t, f.disk, blocksPrefix); logBytes > initialBytes/4 || peakBytes > historyBytes+initialBytes/2 {
			t.Errorf("the log has %d of %d bytes, history/ has %d, and both had up to %d", logBytes, initialBytes, historyBytes, peakBytes)
		}
		requireHistory(t, f, describeHistory(t, h.fixture), "after the copy")
	})
}

func TestBlocksOfStorageVersion2AreServedAfterASync(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for _, lostPaths := range [][]string{nil, {retainedPath}} {
		h := newLongHistory(t)
		f := h.openEmpty()
		f.catchUp(h.blocks[:30])
		for height := range uint64(30) {
			row := require.Value(f.index.ReadBlockRow(height + 1))
			row.RowsHash = protocol.Hash{}
			require.NoError(t, errors.Join(f.index.WriteBlockRow(height+1, row), f.index.SyncBlockRows()))
		}
		h.importCheckpoint(f)
		f.removeAndReopen(lostPaths...)
		h.completeFromPeer(t, f, describeHistory(t, h.fixture), fmt.Sprint("without ", lostPaths))
	}
}

func TestLostOrOutdatedFloorFileGivesNoWrongAnswer(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newLongHistory(t)
	expected := describeHistory(t, h.fixture)
	// A directory of release 0.3 has no file retainedPath.
	for _, lostPaths := range [][]string{{floorPath}, {floorPath, retainedPath}} {
		f := h.openSynced(0)
		h.completeFromPeer(t, f, expected, "after the sync")
		f.removeAndReopen(lostPaths...)
		if floorHeight := f.floor.getHeight(); floorHeight == 0 {
			t.Fatalf("without %v the floor is 0, although the index has no rows of the first blocks", lostPaths)
		}
		h.completeFromPeer(t, f, expected, fmt.Sprint("without ", lostPaths))
	}
	f, store := h.openEmpty(), openTestStore(t, memfs.New(), "a")
	f.useStore(store)
	f.catchUp(h.blocks[:45])
	require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
	outdated := require.Value(vfs.ReadFile(f.disk, floorPath))
	f.catchUp(h.blocks)
	require.NoError(t, errors.Join(f.runHistorySteps(new(ledgerPeers)), vfs.ReplaceFile(f.disk, floorPath, outdated)))
	f.reopen()
	f.useStore(store)
	requireHistory(t, f, expected, "with an outdated file")
}

func TestIndexOfAnotherIdentityIsRebuilt(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	f, identityPath := h.openCopy(), testDirectory+"/"+identityName
	require.NoError(t, errors.Join(f.Close(), vfs.ReplaceFile(f.disk, identityPath, require.Value(vfs.ReadFile(h.openEmpty().disk, identityPath)))))
	f.reopen()
	key, account := h.blocks[0].batches[0].Transactions[0].EntryKey(0), ledgertest.NewAccount(2, 7)
	if !f.HasEntry(key) {
		t.Fatalf("the settled transfer %v is not found", key)
	}
	if f.catchUp(h.blocks); f.GetBalance(account) != h.GetBalance(account) {
		t.Errorf("the balance is %d, expected %d", f.GetBalance(account), h.GetBalance(account))
	}
}

func TestObjectsOfAnAbandonedHistoryAreNeverReadAndAreReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		// The abandoned history has only empty blocks after the fork, also in its summary.
		abandoned := h.openEmpty()
		for abandoned.catchUp(h.blocks[:10]); abandoned.Head().Header.Height < 88; {
			abandoned.commitBatches()
		}
		objects.connectValidator(abandoned)
		abandoned.runHistoryFor(time.Minute, newNetworkPeers())
		f := h.openSynced(0)
		objects.connectValidator(f)
		request := query.StatementQuery{Account: ledgertest.NewAccount(3, 9), FromHeight: 13, ToHeight: 64, Limit: 1}
		if statement, err := f.ReadStatement(request); !errors.Is(err, query.ErrHistoryUnavailable) {
			t.Fatalf("the statement is %+v with error %v, expected query.ErrHistoryUnavailable", statement, err)
		}
		f.runHistoryFor(10*time.Second, newNetworkPeers(h.fixture))
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replacement")
	})
}

// checksummingStore fails the reads of one object until that is replaced.
type checksummingStore struct {
	archive.Store
	damagedName string
	isReplaced  atomic.Bool
}

func (s *checksummingStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if strings.Contains(name, s.damagedName) && !s.isReplaced.Load() {
		return nil, io.ErrUnexpectedEOF
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}

func (s *checksummingStore) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	s.isReplaced.CompareAndSwap(false, replaces && strings.Contains(name, s.damagedName))
	return s.Store.Put(ctx, name, content, replaces)
}

func TestObjectThatTheStoreCannotReadIsReplaced(t *testing.T) {
	t.Parallel()
	for _, segment := range []uint64{0, 3} {
		synctest.Test(t, func(t *testing.T) {
			h, objects := newVariedHistory(t), newTestArchive()
			f := h.openArchived(objects)
			f.useStore(&checksummingStore{Store: openTestStore(t, objects.disk, "a"), damagedName: history.ObjectID{Number: segment}.String()})
			for range 2 {
				_, _ = f.GetBlock(segment*ledgertest.EpochRounds + 1)
				f.runHistoryFor(5*time.Second, newNetworkPeers(h.fixture))
			}
			if _, err := f.GetBlock(segment*ledgertest.EpochRounds + 1); err != nil {
				t.Errorf("a block of segment %d gives error %v", segment, err)
			}
		})
	}
}

// delayedPeers take a second for each block.
type delayedPeers struct{ *ledgerPeers }

func (p delayedPeers) FetchBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	time.Sleep(time.Second)
	return p.ledgerPeers.FetchBlock(ctx, height)
}

func TestValidatorsThatFillOneArchiveFetchEachBlockAboutOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		peers, validators := &ledgerPeers{peer: h.Ledger}, []*fixture{h.openSynced(0), h.openSynced(0)}
		floorHeight := validators[0].floor.getHeight()
		var workers sync.WaitGroup
		for _, f := range validators {
			objects.connectValidator(f)
			workers.Go(func() { f.runHistoryFor(time.Minute, delayedPeers{peers}) })
		}
		workers.Wait()
		if fetchCount := uint64(peers.fetchCount.Load()); 4*fetchCount > 7*floorHeight || validators[0].GetMissingHeight() > 0 {
			t.Errorf("%d blocks were fetched for a floor of %d, with missing height %d", fetchCount, floorHeight, validators[0].GetMissingHeight())
		}
	})
}

func TestOnlySegmentThatTheStoreCannotReadIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newVariedHistory(t), newTestArchive()
		f := h.openEmpty()
		objects.connectValidator(f)
		for height := 1; f.floor.getHeight() == 0; height++ {
			f.catchUp(h.blocks[:height])
			f.Archiver.localBlocks = max(uint64(height), ledgertest.EpochRounds+1) - ledgertest.EpochRounds
			require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		}
		f.catchUp(h.blocks)
		f.useStore(&checksummingStore{Store: openTestStore(t, objects.disk, "a"), damagedName: history.ObjectID{}.String()})
		f.runHistoryFor(10*time.Second, newNetworkPeers(h.fixture))
		_, err := f.GetBlock(1)
		require.NoError(t, err)
	})
}

// Release 0.3 drops the postings below the floor, and leaves the rows if the file system cannot punch holes.
func TestRetainedBlocksWhosePostingsWereDroppedGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	f := h.openSynced(70)
	f.indexWriter.waitForWrite()
	require.NoError(t, f.Close())
	state := require.Value(f.directory.loadRestartPoint(f.genesis, false))
	state.files.Postings = state.files.Postings[1:]
	require.NoError(t, store.WriteSealedFile(f.disk, restartPointPath, state))
	requireNoWrongStatement(t, h.openDisk(f.disk), h.fixture)
}

func TestRetainedProposalWhosePostingWasDroppedIsStillListed(t *testing.T) {
	t.Parallel()
	h := &variedHistory{fixture: newFixture(t, smallLimits)}
	for height := 1; height <= 48; height++ {
		var batches []*protocol.Batch
		if height == 20 {
			batches = append(batches, h.BuildBatch(h.BuildGovernance(h.BuildAppointment(1000, 10_000))))
		}
		h.blocks = append(h.blocks, h.commitBatches(batches...))
	}
	objects := newTestArchive()
	archived := h.openCopy()
	objects.connectValidator(archived)
	require.NoError(t, archived.runHistorySteps(new(ledgerPeers)))
	for _, dropsRuns := range []bool{false, true} {
		f := h.openSynced(28)
		f.indexWriter.waitForWrite()
		require.NoError(t, f.Close())
		state := require.Value(f.directory.loadRestartPoint(f.genesis, false))
		if dropsRuns {
			state.files.Postings = nil
		}
		require.NoError(t, store.WriteSealedFile(f.disk, restartPointPath, state))
		f = h.openDisk(f.disk)
		if !dropsRuns && len(f.floor.getFloor().retained) == 0 {
			t.Fatal("an intact index has no retained blocks")
		}
		objects.connectValidator(f)
		if page := require.Value(f.ListProposals(0, 10)); len(page.Entries) != 1 {
			t.Errorf("dropsRuns %t: %d proposals are listed, expected 1", dropsRuns, len(page.Entries))
		}
	}
}

// Each opening draws its own limits.flushBlocks.
func TestSyncBeforeTheFirstRestartPointKeepsOwnBlocks(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	f := h.openEmpty()
	f.limits = largeLimits
	ownHeight := smallLimits.flushBlocks * 4 / 3
	f.catchUp(h.blocks[:ownHeight])
	h.importCheckpoint(f)
	if actual, err := describeBlocks(f, ownHeight); err != nil || actual != require.Value(describeBlocks(h.fixture, ownHeight)) {
		t.Errorf("the blocks up to %d give error %v or other answers than before the sync", ownHeight, err)
	}
}
