package ledger

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

func TestPagesOfAnArchivedFeedEndInTimeAndHaveEveryMovement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, clientTimeout = 150 * time.Millisecond, 5 * time.Second
		h := newLongHistory(t)
		f, store := h.openCopy(), &faultyStore{Store: openTestStore(t, memfs.New(), "a")}
		f.useStore(store)
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		f.limits = newDefaultLimits()
		f.limits.scrubBytesPerSecond = 0
		f.reopen()
		f.useStore(store)
		store.beforeRead = func(context.Context) error { time.Sleep(roundTrip); return nil }
		var actual, expected []query.Cursor
		for _, movement := range require.Value(h.ReadFeed(0, 0, 10_000)).Movements {
			expected = append(expected, movement.Cursor)
		}
		for page := (&query.MovementPage{HasMore: true}); page.HasMore; {
			startTime := time.Now()
			if page = require.Value(f.ReadFeed(0, page.Next, 10_000)); time.Since(startTime) > clientTimeout || len(page.Movements) == 0 {
				t.Fatalf("a page has %d movements after %v, expected some within %v", len(page.Movements), time.Since(startTime), clientTimeout)
			}
			for _, movement := range page.Movements {
				actual = append(actual, movement.Cursor)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the pages have %d movements, expected the same %d as without an archive", len(actual), len(expected))
		}
	})
}
