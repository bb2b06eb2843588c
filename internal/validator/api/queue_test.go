package api

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// newBlockedPayment returns one of firm 0 to firm 1 that exceeds the funds, and can settle up to the block at lastHeight.
func (f *fixture) newBlockedPayment(lastHeight protocol.Time) protocol.Transfer {
	return protocol.NewQueueable(f.newTransfer(protocol.MaxQueuedAmount), startTime+lastHeight*blockInterval, protocol.PriorityNormal)
}

func TestQueuedPaymentIsListedSettledProvedAndReturned(t *testing.T) {
	f := newFixture(t)
	payer, payee, blocked := f.newMemberClient(0), f.newMemberClient(1), f.newBlockedPayment(99)
	payment := protocol.NewQueueable(f.newTransfer(70), blocked.QueueUntil-1, protocol.PriorityLow)
	payment.Reference = []byte("order 5")
	key := payment.GetPaymentKey()
	require.Value(f.sendAndCommit(payer, blocked))
	queued := require.Value(f.sendAndCommit(payer, payment))
	expectEqual(t, "status", queued.Status, client.StatusQueued)
	page := decodeReply[client.QueuePage](f, f.get("/v1/firms/0/queue?limit=1"))
	rest := require.Value(payer.ListQueue(t.Context(), client.QueueQuery{Cursor: page.Next}))
	expectEqual(t, "pages", fmt.Sprint(page.Payments[0].Position, page.Payments[0].Transfer.Priority, rest.Payments[0].Transfer, rest.Next), fmt.Sprint(queued.Position, protocol.PriorityLow, blocked, ""))

	endings := make(chan *client.TransferRecord)
	go func() { endings <- require.Value(payer.WaitForEnding(t.Context(), key)) }()
	cancellation := protocol.NewCancellation(f.newID(), require.Value(payer.GetQueuedPayment(t.Context(), blocked.GetPaymentKey())))
	cancelled, ending := require.Value(f.sendAndCommit(payer, cancellation)), <-endings
	expectEqual(t, "endings", fmt.Sprint(cancelled.Status, " ", ending.Status, " ", ending.Transfer.Kind, " ", ending.Position.Height), fmt.Sprint("cancelled settled settlement ", cancelled.Position.Height))
	expectEqual(t, "retry of the cancellation", require.Value(payer.Send(t.Context(), cancellation)), cancelled)
	expectEqual(t, "retry of the payment", require.Value(payer.Send(t.Context(), payment)), queued)
	expectEqual(t, "length of the payer's pending feed", len(decodeReply[client.PendingFeedPage](f, f.get("/v1/firms/0/pending-feed")).Transfers), 4)

	movement := decodeReply[client.FeedPage](f, f.get("/v1/firms/1/feed")).Movements[0]
	expectEqual(t, "movement", fmt.Sprint(movement.Position, movement.Transfer.ID, movement.Transfer.Kind, string(movement.Transfer.Reference)), fmt.Sprint(ending.Position, key.ID, protocol.TransferPlain, "order 5"))
	receipt := require.Value(payee.GetEndingReceipt(t.Context(), key))
	require.NoError(t, verify.VerifyEntryProof(f.network, &receipt.Block.Header, &receipt.Entry))
	found := decodeReply[client.LookupResponse](f, f.get(fmt.Sprintf("/v1/firms/1/transfers/%s,%s", key.ID, blocked.ID))).Transfers
	expectEqual(t, "credits that the search finds", fmt.Sprint(len(found), found[0].ID), fmt.Sprint(1, key.ID))
	require.NoError(t, f.settleQueued(func() error {
		_, err := payee.SendReturn(t.Context(), client.Return{ID: f.newID(), Original: key})
		return err
	}))
	expectEqual(t, "returned amount", require.Value(payer.GetReturnedAmount(t.Context(), key)).Amount, 70)
}

func TestPayeeCannotTellAnUnsettledQueuedPaymentFromAnUnusedID(t *testing.T) {
	f := newFixture(t)
	open, cancelled, timedOut := f.newBlockedPayment(99), f.newBlockedPayment(99), f.newBlockedPayment(1)
	cancellation := protocol.NewCancellation(f.newID(), &cancelled)
	f.commitBlock(f.sign(farExpiry, open, cancelled, timedOut), f.sign(farExpiry, cancellation))
	f.commitBlock()
	payee, unusedID := f.connectTLS(f.secrets.Firms[1].Access), f.newID()
	for _, suffix := range []string{"", "/receipt", "/proof", "/ending", "/ending/receipt", "/returned"} {
		expected := f.request(payee, fmt.Sprint("/v1/transfers/0/", unusedID, suffix), nil)
		f.expectProblem(expected, client.CodeForbidden)
		for _, id := range []protocol.TransferID{open.ID, cancelled.ID, timedOut.ID, cancellation.ID} {
			expectEqual(t, "answer to "+suffix, f.request(payee, fmt.Sprint("/v1/transfers/0/", id, suffix), nil).body, expected.body)
		}
	}
	for _, path := range []string{"/v1/firms/0/queue", "/v1/blocks/1/entries/0", "/v1/blocks/1/entries/3", "/v1/blocks/2/entries/0"} {
		f.expectProblem(f.request(payee, path, nil), client.CodeForbidden)
	}
	expectEqual(t, "length of the payee's pending feed", len(decodeReply[client.PendingFeedPage](f, f.request(payee, "/v1/firms/1/pending-feed", nil)).Transfers), 0)
}

func TestWaitForAnEndingWakesOnlyForItsOwn(t *testing.T) {
	f := newFixture(t)
	queued := f.newBlockedPayment(99)
	f.commitBlock(f.sign(farExpiry, queued))
	var checkCount atomic.Int32
	f.backend.update(func() { f.backend.afterFreshness = func() { checkCount.Add(1) } })
	replies := make(chan reply)
	go func() { replies <- f.get(fmt.Sprintf("/v1/transfers/0/%s/ending?wait_ms=60000", queued.ID)) }()
	require.WaitUntil(t, "the request has arrived", func() bool { return checkCount.Load() > 0 })
	for range 20 {
		f.commitBlock()
		f.get("/healthz") // It lets a woken request run.
	}
	f.commitBlock(f.sign(farExpiry, protocol.NewCancellation(f.newID(), &queued)))
	expectEqual(t, "status", decodeReply[client.TransferRecord](f, <-replies).Status, client.StatusCancelled)
	if count := checkCount.Load() - 20; count > 2 {
		t.Errorf("the request has checked the gate %d times in 21 blocks, expected only before and after its wait", count)
	}
}
