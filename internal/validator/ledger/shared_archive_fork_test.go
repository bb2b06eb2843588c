package ledger

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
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
