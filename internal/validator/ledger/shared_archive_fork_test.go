package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// openForkedSibling returns a validator of objects whose history has only empty blocks after height 10.
func (h *variedHistory) openForkedSibling(objects *testArchive) *fixture {
	sibling := h.openEmpty()
	for sibling.catchUp(h.blocks[:10]); sibling.Head().Header.Height < 88; {
		sibling.commitBatches()
	}
	objects.connectValidator(sibling)
	sibling.indexWriter.waitForWrite()
	return sibling
}

// requireNoWrongStatement compares the statements of f with those of expected. It accepts ErrHistoryUnavailable.
func requireNoWrongStatement(t *testing.T, f, expected *fixture) {
	t.Helper()
	describeStatement := func(statement *Statement) string {
		return fmt.Sprint(statement.OpeningBalance, statement.ClosingBalance, len(statement.Movements))
	}
	for number := range uint64(20) {
		for _, heights := range []HeightRange{{First: 1, Last: 64}, {First: 13, Last: 64}, {First: 21, Last: 24}} {
			query := StatementQuery{Account: ledgertest.NewAccount(0, number), FromHeight: heights.First, ToHeight: heights.Last, Limit: 1000}
			statement, err := f.ReadStatement(query)
			if errors.Is(err, ErrHistoryUnavailable) {
				continue
			}
			require.NoError(t, err)
			if actual, expected := describeStatement(statement), describeStatement(require.Value(expected.ReadStatement(query))); actual != expected {
				t.Fatalf("the balances and movement count of %+v are %s, expected %s", query, actual, expected)
			}
		}
	}
}

func TestCheckedObjectsThatAForkedSiblingReplacesAreNeverRead(t *testing.T) {
	t.Parallel()
	for _, isCached := range []bool{false, true} {
		t.Run(fmt.Sprint("isCached ", isCached), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, objects := newLongHistory(t), newTestArchive()
				f := h.openArchived(objects)
				if isCached {
					require.Value(f.GetBlock(24))
					require.Value(f.GetBlock(64))
				}
				h.openForkedSibling(objects).runHistoryFor(time.Minute, newNetworkPeers())
				requireNoWrongStatement(t, f, h.fixture)
				f.runHistoryFor(time.Minute, newNetworkPeers(h.fixture))
				requireHistory(t, f, describeHistory(t, h.fixture), "after the replacement")
			})
		})
	}
}

func TestSummaryIsNotBuiltFromASegmentOfAForkedSibling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f, sibling, peers := h.openCopy(), h.openForkedSibling(objects), newNetworkPeers(h.fixture)
		objects.connectValidator(f)
		for worker := f.newWorker(peers); f.floor.getHeight() < 40; {
			require.Value(worker.archiveSegment(t.Context()))
		}
		require.NoError(t, sibling.Archiver.history.Upload(context.Background(), history.ObjectID{Number: 5}, sibling.Archiver.readLocalBlock, true))
		f.runHistoryFor(time.Minute, peers)
		requireNoWrongStatement(t, f, h.fixture)
		f.runHistoryFor(time.Minute, peers)
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replacement")
	})
}

func TestSummaryOfAForkedSiblingIsNotReadAfterItsLastSegmentWasLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		h.openForkedSibling(objects).runHistoryFor(time.Minute, newNetworkPeers())
		objects.removeObjects(t, objects.listSegments()[15])
		f := h.openSynced(0)
		objects.connectValidator(f)
		f.runHistoryFor(10*time.Second, newNetworkPeers(h.fixture))
		requireNoWrongStatement(t, f, h.fixture)
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replacement")
	})
}

func TestSummaryOfAForkedSiblingIsNotReadAboveIntactSegments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects, siblingObjects := newLongHistory(t), newTestArchive(), newTestArchive()
		f := h.openArchived(objects)
		h.openForkedSibling(siblingObjects).runHistoryFor(time.Minute, newNetworkPeers())
		path := f.Archiver.history.Archive.String() + "/" + history.ObjectID{Level: 1}.String()
		require.NoError(t, vfs.ReplaceFile(objects.disk, path, require.Value(vfs.ReadFile(siblingObjects.disk, path))))
		requireNoWrongStatement(t, f, h.fixture)
		f.runHistoryFor(time.Minute, newNetworkPeers())
		require.NoError(t, f.Archiver.history.Verify(t.Context(), history.ObjectID{Level: 1}, nil, nil))
	})
}

func TestForkedSiblingsKeepEachOthersOnlyCopies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f, sibling := h.openArchived(objects), h.openForkedSibling(objects)
		expected, siblingBlock := describeHistory(t, h.fixture), require.Value(sibling.GetBlock(24))
		for range 2 {
			sibling.runHistoryFor(time.Minute, newNetworkPeers())
			if block, err := sibling.GetBlock(24); err != nil || block.Header != siblingBlock.Header || sibling.floor.getHeight() < 64 {
				t.Fatalf("block 24 of the sibling gives error %v or another header with floor %d, expected its own and at least 64", err, sibling.floor.getHeight())
			}
			if f.runHistoryFor(time.Minute, newNetworkPeers()); f.GetMissingHeight() > 0 {
				t.Fatalf("the status is %+v, expected no unchecked block", f.Archiver.GetHistoryStatus())
			}
			requireHistory(t, f, expected, "after the sibling's uploads")
		}
	})
}

// Commit 6024621 writes no hash after the pages, and compares only the pages and the table of contents.
func TestSummaryWithoutAHashIsReplacedAndNotCountedAsDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f, id := h.openArchived(objects), history.ObjectID{Level: 1}
		segments := f.Archiver.history
		f.removeSummaryHash(id)
		requireHistory(t, f, describeHistory(t, h.fixture), "before the replacement")
		f.runHistoryFor(time.Minute, newNetworkPeers())
		require.NoError(t, segments.Verify(t.Context(), id, nil, nil))
		if status := f.Archiver.GetHistoryStatus(); status.RepairedCount > 0 || status.DamagedCount > 0 || status.UncheckedBlocks > 0 {
			t.Errorf("the status is %+v, expected no repair, damage or unchecked block", status)
		}
	})
}

func TestSegmentThatAForkedSiblingUploadsDuringVerifyIsCopied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects, id := newLongHistory(t), newTestArchive(), history.ObjectID{Number: 5}
		f, sibling := h.openCopy(), h.openForkedSibling(objects)
		objects.connectValidator(f)
		require.NoError(t, f.Archiver.history.Upload(t.Context(), id, f.Archiver.readLocalBlock, false))
		replaceSegment := sync.OnceFunc(func() {
			require.NoError(t, sibling.Archiver.history.Upload(t.Context(), id, sibling.Archiver.readLocalBlock, true))
		})
		_, err := f.Archiver.history.Ensure(t.Context(), id, func(ctx context.Context, height uint64) (*history.Block, error) {
			replaceSegment()
			return f.Archiver.readLocalBlock(ctx, height)
		}, nil)
		require.NoError(t, err)
		name := fmt.Sprintf("forks/%010d-%x", id.Number, require.Value(sibling.Archiver.index.ReadBlockRow(24)).Hash[:])
		_, err = f.Archiver.history.Archive.OpenCopy(t.Context(), name, id.String())
		require.NoError(t, err)
	})
}

// unreadableStartStore fails each read of the first byte of an object, as a bad sector does.
type unreadableStartStore struct{ archive.Store }

func (s unreadableStartStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if offset == 0 {
		return nil, archive.ErrDamaged
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}

func TestSegmentOfAForkedSiblingIsKeptIfItsCopyFails(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects, id := newLongHistory(t), newTestArchive(), history.ObjectID{Number: 5}
		f, sibling := h.openCopy(), h.openForkedSibling(objects)
		require.NoError(t, sibling.Archiver.history.Upload(t.Context(), id, sibling.Archiver.readLocalBlock, false))
		f.useStore(unreadableStartStore{openTestStore(t, objects.disk, "a")})
		if _, err := f.Archiver.history.Ensure(t.Context(), id, f.Archiver.readLocalBlock, nil); err == nil {
			t.Error("Ensure succeeded, expected the error of the copy")
		}
		require.NoError(t, sibling.Archiver.history.Verify(t.Context(), id, sibling.Archiver.readLocalBlock, nil))
	})
}
