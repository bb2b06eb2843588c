package api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// newReservation returns one of firm 0 to firm 1, which can be posted up to the block at lastHeight.
func (f *fixture) newReservation(amount protocol.Amount, lastHeight protocol.Time) protocol.Transfer {
	return protocol.NewReservation(f.newTransfer(amount), startTime+lastHeight*blockInterval, nil)
}

func (f *fixture) signAnswer(answer protocol.Transfer) *protocol.Transaction {
	return f.signUnchecked(&protocol.Transaction{Firm: 1, Expiry: farExpiry, Transfers: []protocol.Transfer{answer}}, f.secrets.Firms[1].Payment)
}

// signVoidedReservation returns a reservation and its void.
func (f *fixture) signVoidedReservation() (protocol.TransferID, []*protocol.Transaction) {
	reservation := f.newReservation(1, 99)
	return reservation.ID, []*protocol.Transaction{f.sign(farExpiry, reservation), f.signAnswer(protocol.NewVoid(f.newID(), &reservation))}
}

// chooseExampleID returns the ID with which route succeeds.
func chooseExampleID(route route, transferID, reservationID protocol.TransferID) protocol.TransferID {
	if strings.Contains(route.path, "/ending") {
		return reservationID
	}
	return transferID
}

func (f *fixture) sendAndCommit(sender *client.Client, transfer protocol.Transfer) (outcome client.Outcome, _ error) {
	err := f.settleQueued(func() (err error) {
		outcome, err = sender.Send(f.t.Context(), transfer)
		return err
	})
	return outcome, err
}

func TestLockedReservationIsPostedInPartProvedAndReturned(t *testing.T) {
	f := newFixture(t)
	payer, payee, preimage := f.newMemberClient(0), f.newMemberClient(1), protocol.Preimage{7}
	reservation := f.newReservation(100, 99)
	reservation.HashLock, reservation.Reference = new(protocol.ComputeHashLock(preimage)), []byte("order 5")
	key, before := reservation.GetPaymentKey(), require.Value(payer.GetAccount(t.Context(), reservation.Debit)).Balance
	reserved := require.Value(f.sendAndCommit(payer, reservation))
	expectEqual(t, "status", reserved.Status, client.StatusReserved)
	account := require.Value(payer.GetAccount(t.Context(), reservation.Debit))
	expectEqual(t, "account", fmt.Sprint(account.Balance, account.Reserved, account.GetAvailable()), fmt.Sprint(before, 100, before-100))
	expectEqual(t, "listed account", require.Value(payer.ListAccounts(t.Context(), 0, reservation.Debit.Number(), 1)).Accounts[0], *account)
	_, err := payer.GetEnding(t.Context(), key, 0)
	expectEqual(t, "code of an open reservation's ending", client.GetCode(err), client.CodeNotFound)

	open := require.Value(payee.ListReservations(t.Context(), client.ReservationQuery{Firm: 1, Direction: client.DirectionIncoming})).Reservations[0]
	expectEqual(t, "reference", string(require.Value(payee.GetReservation(t.Context(), key)).Reference), "order 5")
	endings := make(chan *client.TransferRecord)
	go func() { endings <- require.Value(payer.WaitForEnding(t.Context(), key)) }()
	rejected, _ := f.sendAndCommit(payee, protocol.NewPost(f.newID(), &open.Transfer, 60, &protocol.Preimage{8}))
	expectEqual(t, "result", rejected.Result, protocol.ResultWrongPreimage)
	post := protocol.NewPost(f.newID(), &open.Transfer, 60, &preimage)
	posted, ending := require.Value(f.sendAndCommit(payee, post)), <-endings
	expectEqual(t, "ending", fmt.Sprint(ending.Status, ending.Firm, ending.Position, *ending.Transfer.Preimage), fmt.Sprint(client.StatusSettled, 1, posted.Position, preimage))
	expectEqual(t, "retry of the post", require.Value(payee.Send(t.Context(), post)), posted)
	expectEqual(t, "retry of the reservation", require.Value(payer.Send(t.Context(), reservation)), reserved)
	receipt := require.Value(payer.GetEndingReceipt(t.Context(), key))
	require.NoError(t, verify.VerifyEntryProof(f.network, &receipt.Block.Header, &receipt.Entry))
	_, err = payer.GetTransfer(t.Context(), rejected.Key())
	expectEqual(t, "code of the payer's read of the rejected post", client.GetCode(err), client.CodeForbidden)

	require.NoError(t, f.settleQueued(func() error {
		_, err := payee.SendReturn(t.Context(), client.Return{ID: f.newID(), Original: key})
		return err
	}))
	for _, original := range []protocol.TransferKey{key, posted.Key()} {
		expectEqual(t, "returned amount", require.Value(payer.GetReturnedAmount(t.Context(), original)).Amount, 60)
	}
	account = require.Value(payer.GetAccount(t.Context(), reservation.Debit))
	expectEqual(t, "final account", fmt.Sprint(account.Balance, account.Reserved), fmt.Sprint(before, 0))
}

func TestPendingFeedHasEachStepForBothFirms(t *testing.T) {
	f := newFixture(t)
	voided, ignored := f.newReservation(1, 99), f.newReservation(2, 2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	feeds := make(chan string)
	for firm := range protocol.FirmID(2) {
		follower, lines := f.newMemberClient(firm), []string(nil)
		go func() {
			err := follower.FollowPendingFeed(ctx, client.FeedQuery{Firm: firm, Limit: 1}, func(page *client.PendingFeedPage) error {
				for _, record := range page.Transfers {
					lines = append(lines, fmt.Sprint(record.Firm, " ", record.Transfer.Kind, " ", record.Transfer.Amount, " ", record.Status))
				}
				if len(lines) == 4 {
					return errors.New(strings.Join(lines, ", "))
				}
				return nil
			})
			feeds <- err.Error()
		}()
	}
	f.commitBlock(f.sign(farExpiry, voided, ignored, f.newReservation(1<<60, 99)), f.sign(farExpiry, f.newTransfer(1)))
	void := require.Value(f.sendAndCommit(f.newMemberClient(1), protocol.NewVoid(f.newID(), &voided)))
	expectEqual(t, "status", void.Status, client.StatusVoided)
	f.commitBlock()
	for range 2 {
		expectEqual(t, "feed", <-feeds, "0 reservation 1 reserved, 0 reservation 2 reserved, 1 void 1 voided, 0 release 2 timed_out")
	}
	release := decodeReply[client.TransferRecord](f, f.get("/v1/blocks/3/entries/0"))
	expectEqual(t, "ID of the release", release.ID, ignored.ID)
	expectEqual(t, "length of the documented feed", len(decodeReply[client.PendingFeedPage](f, f.get("/v1/firms/1/pending-feed")).Transfers), 4)
	proven := decodeReply[client.ProvenEntry](f, f.get(fmt.Sprintf("/v1/transfers/0/%s/ending/proof", ignored.ID)))
	require.NoError(t, verify.VerifyEntryProof(f.network, &proven.Header, &proven.Entry))
	expectEqual(t, "movements", len(decodeReply[client.FeedPage](f, f.get("/v1/firms/1/feed")).Movements), 1)
}

func TestThirdFirmCannotTellAReservationFromAnUnusedID(t *testing.T) {
	f := newFixture(t)
	open, ended := f.newReservation(1, 99), f.newReservation(1, 1)
	f.commitBlock(f.sign(farExpiry, open, ended))
	f.commitBlock()
	outsider, unusedID := f.connectTLS(f.secrets.Firms[2].Access), f.newID()
	for _, pattern := range []string{"/v1/transfers/0/%s", "/v1/transfers/0/%s/ending", "/v1/transfers/0/%s/ending/receipt", "/v1/transfers/0/%s/returned", "/v1/transfers/1024/%s"} {
		expected := f.request(outsider, fmt.Sprintf(pattern, unusedID), nil)
		f.expectProblem(expected, client.CodeForbidden)
		for _, id := range []protocol.TransferID{open.ID, ended.ID} {
			expectEqual(t, "answer to "+pattern, f.request(outsider, fmt.Sprintf(pattern, id), nil).body, expected.body)
		}
	}
	for _, path := range []string{"/v1/firms/1/reservations", "/v1/firms/0/pending-feed", "/v1/blocks/2/entries/0"} {
		f.expectProblem(f.request(outsider, path, nil), client.CodeForbidden)
	}
}

func TestReservationRequestsWithBadInputNameTheCause(t *testing.T) {
	f := newFixture(t)
	plain, first, second := f.newTransfer(1), f.newReservation(1, 99), f.newReservation(2, 98)
	f.commitBlock(f.sign(farExpiry, plain), f.sign(farExpiry, first, second))
	for path, expected := range map[string]string{
		"/v1/firms/0/reservations?direction=up":            "expected incoming or outgoing",
		"/v1/firms/0/reservations?cursor=00":               "is not the next of a page",
		fmt.Sprintf("/v1/transfers/0/%s/ending", plain.ID): "only a transfer with result reserved",
	} {
		actual := f.get(path)
		f.expectProblem(actual, client.CodeInvalidRequest)
		expectEqual(t, "cause in "+actual.body, strings.Contains(actual.body, expected), true)
	}
	page := decodeReply[client.ReservationPage](f, f.get("/v1/firms/0/reservations?direction=outgoing&limit=1"))
	rest := decodeReply[client.ReservationPage](f, f.get("/v1/firms/0/reservations?direction=outgoing&cursor="+page.Next))
	expectEqual(t, "pages", fmt.Sprint(page.Reservations[0].Transfer, rest.Reservations[0].Transfer, rest.Next), fmt.Sprint(second, first, ""))
	outcome, _ := f.newMemberClient(0).Send(t.Context(), protocol.NewVoid(f.newID(), &first))
	expectEqual(t, "refusal of the payer's void", fmt.Sprint(outcome.Code, ": ", outcome.Detail), "unauthorized_account: firm 0 cannot post or void a reservation to account "+first.Credit.String())
}
