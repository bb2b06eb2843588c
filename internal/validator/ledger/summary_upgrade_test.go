package ledger

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// removeSummaryHash makes the summary id what commit 6024621 writes.
func (f *fixture) removeSummaryHash(id history.ObjectID) {
	objects, ctx := f.Archiver.history.Archive, context.Background()
	stored := require.Value(objects.Open(ctx, id.String()))
	// The table of contents starts with the number of directories, tables and pages, and then has the first page.
	var page archive.Part
	page.Code(codec.NewDecoder(stored.Contents[2+2+4:]))
	require.NoError(f.T, objects.Upload(ctx, id.String(), true, func(sink archive.Sink) ([]byte, error) {
		_, err := sink.AddPart(require.Value(stored.ReadPart(ctx, page)))
		return stored.Contents, err
	}))
}

func TestSummaryWithoutAHashDoesNotStallAReadOnlyValidator(t *testing.T) {
	t.Parallel()
	for name, openReader := range map[string]func(*variedHistory) *fixture{
		"upload": (*variedHistory).openCopy,
		"check":  func(h *variedHistory) *fixture { return h.openSynced(0) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, objects, id := newLongHistory(t), newTestArchive(), history.ObjectID{Level: 1}
				writer, reader := h.openArchived(objects), openReader(h)
				writer.removeSummaryHash(id)
				var isWritable atomic.Bool
				store := openTestStore(t, objects.disk, "reader")
				reader.useStore(&faultyStore{Store: store, put: func(ctx context.Context, name string, content io.Reader, replaces bool) error {
					if !isWritable.Load() {
						return errors.New("access denied")
					}
					return store.Put(ctx, name, content, replaces)
				}})
				time.AfterFunc(time.Minute, func() {
					defer isWritable.Store(true)
					if status := reader.Archiver.GetHistoryStatus(); status.FloorHeight < 64 || status.UncheckedBlocks > 0 || status.DamagedCount > 0 || status.Err != nil {
						t.Errorf("the status is %+v, expected a floor of at least 64, and no unchecked block, damage or error", status)
					}
				})
				reader.runHistoryFor(2*time.Minute, newNetworkPeers(h.fixture))
				require.NoError(t, reader.Archiver.history.Verify(t.Context(), id, nil, nil))
				requireHistory(t, reader, describeHistory(t, h.fixture), "after the replacement")
			})
		})
	}
}

func TestSearchDoesNotCountASummaryWithoutAHashAsDamage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		f := h.openArchived(newTestArchive())
		f.removeSummaryHash(history.ObjectID{Level: 1})
		requireHistory(t, f, describeHistory(t, h.fixture), "before the replacement")
		if count := f.Archiver.GetHistoryStatus().DamagedCount; count > 0 {
			t.Errorf("DamagedCount is %d, expected 0", count)
		}
	})
}
