package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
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

// requireNoWrongStatement compares the statements of f with those of expected. It accepts query.ErrHistoryUnavailable.
func requireNoWrongStatement(t *testing.T, f, expected *fixture) {
	t.Helper()
	describeStatement := func(statement *query.Statement) string {
		return fmt.Sprint(statement.OpeningBalance, statement.ClosingBalance, len(statement.Movements))
	}
	for number := range uint64(20) {
		for _, heights := range []blocklog.HeightRange{{First: 1, Last: 64}, {First: 13, Last: 64}, {First: 21, Last: 24}} {
			request := query.StatementQuery{Account: ledgertest.NewAccount(0, number), FromHeight: heights.First, ToHeight: heights.Last, Limit: 1000}
			statement, err := f.ReadStatement(request)
			if errors.Is(err, query.ErrHistoryUnavailable) {
				continue
			}
			require.NoError(t, err)
			if actual, expected := describeStatement(statement), describeStatement(require.Value(expected.ReadStatement(request))); actual != expected {
				t.Fatalf("the balances and movement count of %+v are %s, expected %s", request, actual, expected)
			}
		}
	}
}

func TestForkedSiblingsReplaceNoObjectOfEachOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f, sibling := h.openArchived(objects), h.openForkedSibling(objects)
		own, siblingBlock := objects.readObjects(), require.Value(sibling.GetBlock(24))
		sibling.runHistoryFor(time.Minute, newNetworkPeers())
		objects.requireObjects(t, own)
		requireHistory(t, f, describeHistory(t, h.fixture), "after the sibling's uploads")
		f.runHistoryFor(time.Minute, newNetworkPeers())
		if block, err := sibling.GetBlock(24); err != nil || block.Header != siblingBlock.Header || sibling.floor.getHeight() < 64 {
			t.Fatalf("block 24 of the sibling gives error %v or another header with floor %d, expected its own and at least 64", err, sibling.floor.getHeight())
		}
	})
}

// unreadableStore fails the reads of each object that exists, until its first Put.
type unreadableStore struct {
	archive.Store
	hasPut bool
}

func (s *unreadableStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := s.Store.ReadRange(ctx, name, offset, length)
	if err == nil && !s.hasPut {
		return nil, archive.ErrDamaged
	}
	return data, err
}

func (s *unreadableStore) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	s.hasPut = true
	return s.Store.Put(ctx, name, content, replaces)
}

func TestSegmentOfAForkedSiblingSurvivesEveryUpload(t *testing.T) {
	t.Parallel()
	id := history.ObjectID{Number: 5}
	// Each function returns the own validator's store. ensureSibling stores the sibling's segment.
	for name, wrapStore := range map[string]func(store archive.Store, ensureSibling func()) archive.Store{
		"read errors hide its history": func(store archive.Store, ensureSibling func()) archive.Store {
			ensureSibling()
			return &unreadableStore{Store: store}
		},
		"it appears before an unconditional commit": func(store archive.Store, ensureSibling func()) archive.Store {
			return &faultyStore{Store: store, put: func(ctx context.Context, name string, content io.Reader, _ bool) error {
				data := require.Value(io.ReadAll(content))
				ensureSibling()
				return store.Put(ctx, name, bytes.NewReader(data), true)
			}}
		},
	} {
		for _, isRepair := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", isRepair ", isRepair), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					h, objects := newLongHistory(t), newTestArchive()
					own, sibling := h.openCopy(), h.openForkedSibling(objects)
					ensureSegment := func(f *fixture) {
						_ = require.Value(f.Archiver.history.Ensure(t.Context(), id, f.Archiver.readLocalBlock, nil))
					}
					if isRepair {
						objects.connectValidator(own)
						ensureSegment(own)
						require.NoError(t, vfs.ReplaceFile(objects.disk, objects.listSegments()[0], []byte("damaged")))
					}
					own.useStore(wrapStore(openTestStore(t, objects.disk, "own"), func() { ensureSegment(sibling) }))
					ensureSegment(own)
					require.NoError(t, sibling.Archiver.history.Verify(t.Context(), id, sibling.Archiver.readLocalBlock, nil))
				})
			})
		}
	}
}

// replayArchive removes the checkpoints of f, and returns the result of ReplayHistory from objects.
func (f *fixture) replayArchive(t *testing.T, objects *testArchive) error {
	require.NoError(f.T, f.Close())
	removeFiles(t, f.disk, testDirectory+"/"+changesName)
	f.Ledger = require.Value(openWithLimits(f.disk, testDirectory, f.genesis, smallLimits, Options{DeferredReplayBlocks: 1000}))
	objects.connectValidator(f)
	return f.ReplayHistory(context.Background(), new(ledgerPeers).VerifyCertificate, slog.New(slog.DiscardHandler))
}

func TestReplayDoesNotChooseASideOfAFork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, objects := newLongHistory(t), newTestArchive()
		f, sibling := h.openArchived(objects), h.openForkedSibling(objects)
		sibling.runHistoryFor(time.Minute, newNetworkPeers())
		abandonedHash := require.Value(sibling.Archiver.index.ReadBlockRow(12)).Hash
		if err := f.replayArchive(t, objects); err == nil || !strings.Contains(err.Error(), abandonedHash.String()) || f.Head().Header.Height != 8 {
			t.Fatalf("the replay gives error %v at height %d, expected one that names block %s, at height 8", err, f.Head().Header.Height, abandonedHash)
		}
		// The sibling's later segments stay.
		objects.removeObjects(t, fmt.Sprintf("%s-%x", f.getLegacyPath(history.ObjectID{Number: 2}), abandonedHash[:]))
		require.NoError(t, f.replayArchive(t, objects))
		f.reopen()
		objects.connectValidator(f)
		requireHistory(t, f, describeHistory(t, h.fixture), "after the replay")
	})
}
