package api

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const archivedPaymentCount = 4

// newLateSettlementFixture has a recent block at height with a plain payment to firm 1, and then the settlements of archived queued ones.
func newLateSettlementFixture(t *testing.T) (_ *fixture, height uint64) {
	f := newFixture(t)
	blocked := f.newBlockedPayment(9999)
	payments := []protocol.Transfer{blocked}
	for range archivedPaymentCount {
		payments = append(payments, protocol.NewQueueable(f.newTransfer(1), blocked.QueueUntil, protocol.PriorityLow))
	}
	f.commitBlock(f.sign(farExpiry, payments...))
	f.archiveHistory()
	f.commitBlock(f.sign(farExpiry, f.newTransfer(7)), f.sign(farExpiry, protocol.NewCancellation(f.newID(), &blocked)))
	return f, f.ledger.Head().Header.Height
}

func TestRecentPageEndsBeforeTheSettlementOfAnArchivedPayment(t *testing.T) {
	t.Parallel()
	f, height := newLateSettlementFixture(t)
	member := f.connectTLS(f.secrets.Firms[1].Access)
	page := decodeReply[client.FeedPage](f, f.request(member, fmt.Sprint("/v1/firms/1/feed?from_height=", height), nil, "Prefer", client.PreferRecent))
	expectEqual(t, "first page", fmt.Sprint(len(page.Movements), page.Movements[0].Amount, page.HasMore), "1 7 true")

	rest := fmt.Sprint("/v1/firms/1/feed?cursor=", uint64(page.Next))
	f.expectProblem(f.request(member, rest, nil, "Prefer", client.PreferRecent), client.CodeArchived)
	streams := &f.server.limits.getFirmLimits(1).streams[streamHistory]
	f.waitUntilUnused(streams)
	streams.tryAcquire(maxFirmStreams)
	f.expectProblem(f.request(member, rest, nil), client.CodeRateLimited)
	streams.release(maxFirmStreams)
	expectEqual(t, "settlement count", len(decodeReply[client.FeedPage](f, f.request(member, rest, nil)).Movements), archivedPaymentCount)

	// The first read of each payment waits for that of all others.
	var readCount atomic.Int32
	reader := f.ledger.WithArchiveHook(func() error {
		readCount.Add(1)
		for deadline := time.Now().Add(time.Minute); readCount.Load() < archivedPaymentCount; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				return fmt.Errorf("%d reads overlap, expected %d", readCount.Load(), archivedPaymentCount)
			}
		}
		return nil
	})
	require.Value(reader.ReadFeed(1, query.Cursor(page.Next), 100))
}

func TestPreferRecentReadsNoArchiveOnAnyRoute(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	examples := f.listRouteExamples()
	f.archiveHistory()
	f.removeArchiveObjects("/")
	member := f.connectTLS(f.secrets.Firms[0].Access)
	for _, example := range examples {
		if !example.isRead() || example.isConsole() {
			continue
		}
		actual := f.request(member, example.target, example.openBody(), "Prefer", client.PreferRecent)
		if actual.status != http.StatusOK && actual.problem.Code != client.CodeArchived {
			t.Errorf("%s gives %d %.200s, expected 200 or %s", example.target, actual.status, actual.body, client.CodeArchived)
		}
	}
}

func TestNewPaymentIsQueuedBesideAnArchivedRetry(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	retried, changed, unreadable := f.newTransfer(1), f.newTransfer(1), f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, retried, changed))
	for range f.getSegmentBlocks() {
		f.commitBlock()
	}
	f.commitBlock(f.sign(farExpiry, unreadable))
	f.archiveHistory()
	f.removeArchiveObjects("/0000000001-")
	changed.Amount++
	submit := func(transfers ...protocol.Transfer) (descriptions []string) {
		for _, outcome := range decodeReply[client.SubmitResponse](f, f.post("", f.sign(farExpiry, transfers...))).Results {
			descriptions = append(descriptions, fmt.Sprint(outcome.Status, " ", outcome.Code, " ", outcome.IsArchived))
		}
		expectEqual(t, "queued transaction count", len(f.takeQueue(1)), 1)
		return descriptions
	}
	expectEqual(t, "outcomes with the archive", strings.Join(submit(retried, changed, f.newTransfer(1)), ","), "settled  false,refused id_conflict false,pending  false")
	expectEqual(t, "outcomes without it", strings.Join(submit(unreadable, f.newTransfer(1)), ","), "refused unavailable true,pending  false")
}

func TestEventStreamLeavesTheArchiveClassOnceItIsLive(t *testing.T) {
	t.Parallel()
	f, _ := newArchiveFixture(t)
	f.openEvents(f.connectTLS(f.secrets.Firms[1].Access), "/v1/firms/1/feed?cursor=0", "").readMovement()
	f.waitUntilUnused(&f.server.limits.getFirmLimits(1).streams[streamHistory])
}
