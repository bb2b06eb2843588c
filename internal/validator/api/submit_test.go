package api

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEachBadInputGetsItsCodeAndQueuesNothing(t *testing.T) {
	f := newFixture(t)
	withTransfer := func(change func(*protocol.Transfer)) string {
		transfer := f.newTransfer(1)
		change(&transfer)
		return encodeBody(f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Transfers: []protocol.Transfer{transfer}}, f.secrets.Firms[0].Payment))
	}
	withBytes := func(change func([]byte) []byte) string {
		return encodeBody(&protocol.Transaction{Encoded: change(f.sign(farExpiry, f.newTransfer(1)).Encoded)})
	}
	foreign := f.sign(farExpiry, f.newTransfer(1))
	f.check(foreign.Sign(protocol.Network{1}, f.secrets.Firms[0].Payment))
	for _, test := range []struct {
		body string
		code client.Code
	}{
		{withBytes(func(data []byte) []byte { data[len(data)-20] ^= 1; return data }), client.CodeInvalidSignature},
		{withBytes(func(data []byte) []byte { return data[:len(data)-1] }), client.CodeMalformedTransaction},
		{withBytes(func(data []byte) []byte { data[0] = 9; return data }), client.CodeUnsupportedVersion},
		{encodeBody(foreign), client.CodeWrongNetwork},
		{encodeBody(f.signUnchecked(f.sign(farExpiry, f.newTransfer(1)), f.secrets.Firms[0].Administration)), client.CodeUnauthorizedKey},
		{withTransfer(func(t *protocol.Transfer) { t.Debit = protocol.NewAccountID(2, 1) }), client.CodeUnauthorizedAccount},
		{withTransfer(func(t *protocol.Transfer) { t.Debit += devnet.AccountsPerFirm }), client.CodeUnknownDebitAccount},
		{withTransfer(func(t *protocol.Transfer) { t.Credit = protocol.NewAccountID(900, 1) }), client.CodeUnknownCreditAccount},
		{withTransfer(func(t *protocol.Transfer) { t.Credit = t.Debit }), client.CodeSameAccount},
		{withTransfer(func(t *protocol.Transfer) { t.Currency = protocol.Currency{'E', 'U', 'R'} }), client.CodeCurrencyMismatch},
		{withTransfer(func(t *protocol.Transfer) { t.Currency[0] = 'u' }), client.CodeInvalidCurrency},
		{withTransfer(func(t *protocol.Transfer) { t.Amount = 0 }), client.CodeInvalidAmount},
		{withTransfer(func(t *protocol.Transfer) { t.Amount = -1 }), client.CodeInvalidAmount},
		{withTransfer(func(t *protocol.Transfer) { t.Amount = math.MinInt64 }), client.CodeInvalidAmount}, // 2^63, unsigned
		{withTransfer(func(t *protocol.Transfer) { t.Reference = make([]byte, protocol.MaxReferenceBytes+1) }), client.CodeTransactionTooLarge},
		{strings.Repeat(" ", client.MaxRequestBytes+1), client.CodeBodyTooLarge},
		{`{"transactions":[` + strings.Repeat(`"",`, client.MaxRequestTransactions) + `""]}`, client.CodeBodyTooLarge},
		{`{"transactions":[`, client.CodeMalformedJSON},
		{``, client.CodeMalformedJSON},
		{encodeBody(f.sign(farExpiry, f.newTransfer(1))) + `}`, client.CodeMalformedJSON},
		{`{"transactions":[]}`, client.CodeInvalidRequest},
		{`{"transactions":["*"]}`, client.CodeInvalidRequest},
		{`{"transactions":[{"amount":1.5}]}`, client.CodeInvalidRequest},
		{`{"transaction":"AA=="}`, client.CodeInvalidRequest},
	} {
		counter := f.server.rejections.WithLabelValues(string(test.code))
		countBefore := testutil.ToFloat64(counter)
		f.expectProblem(f.request(&f.operator, "/v1/transactions?wait_ms=60000", strings.NewReader(test.body)), test.code)
		expectEqual(t, "rejection count of "+string(test.code), testutil.ToFloat64(counter), countBefore+1)
	}
	unknownLength := io.MultiReader(strings.NewReader(strings.Repeat(" ", client.MaxRequestBytes+1)))
	f.expectProblem(f.request(&f.operator, "/v1/transactions", unknownLength), client.CodeBodyTooLarge)
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 0)
}

func TestRefusedTransferDoesNotAffectTheOthers(t *testing.T) {
	f := newFixture(t)
	forged, unknownPayee, foreignDebit := f.sign(farExpiry, f.newTransfer(1)), f.newTransfer(1), f.newTransfer(1)
	forged.Encoded[len(forged.Encoded)-20] ^= 1
	unknownPayee.Credit += devnet.AccountsPerFirm
	foreignDebit.Debit = protocol.NewAccountID(2, 1)
	transactions := []*protocol.Transaction{forged, {Encoded: []byte{1}}, f.sign(farExpiry, unknownPayee, f.newTransfer(1), foreignDebit, f.newTransfer(math.MaxInt64))}
	describe := func(actual reply) (descriptions []string) {
		for _, o := range decodeReply[client.SubmitResponse](f, actual).Results {
			descriptions = append(descriptions, fmt.Sprintf("%d.%d %s %s%d", o.TransactionIndex, o.TransferIndex, o.Status, o.Code, o.Result))
		}
		return descriptions
	}
	accepted := f.post("", transactions...)
	expectEqual(t, "status", accepted.status, http.StatusAccepted)
	expectEqual(t, "second transfer", describe(accepted)[3], "2.1 pending 0")
	f.commitBlock(f.takeQueue(1)...)
	expected := []string{
		"0.0 refused invalid_signature0", "1.0 refused malformed_transaction0", "2.0 rejected 4", "2.1 settled 1", "2.2 refused unauthorized_account0", "2.3 rejected 2",
	}
	if actual := describe(f.post("", transactions...)); !slices.Equal(actual, expected) {
		t.Errorf("outcomes are %q, expected %q", actual, expected)
	}
}

func TestRetryReturnsFirstResultAfterFundingExpiryAndRevocation(t *testing.T) {
	f := newFixture(t)
	overdraft := f.newTransfer(devnet.InitialBalance + 1)
	original := f.sign(startTime+blockInterval, overdraft)
	f.commitBlock(original)
	funding := f.newTransfer(10)
	funding.Debit, funding.Credit = funding.Credit, funding.Debit
	f.commitBlock(f.sign(farExpiry, funding), f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment))
	f.expectProblem(f.post("", f.sign(farExpiry, f.newTransfer(1))), client.CodeUnauthorizedKey)

	for _, retry := range []*protocol.Transaction{original, f.sign(farExpiry, overdraft)} {
		expectEqual(t, "outcome", decodeReply[client.SubmitResponse](f, f.post("?wait_ms=60000", retry)).Results[0], client.Outcome{
			ID: overdraft.ID, Status: client.StatusRejected, Result: protocol.ResultInsufficientFunds, Position: protocol.Position{Height: 1},
		})
	}
	overdraft.Amount = 1
	f.expectProblem(f.post("", f.sign(farExpiry, overdraft)), client.CodeIDConflict)
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 0)
}

func TestOutcomesStreamAsTheirBlocksCommit(t *testing.T) {
	f := newFixture(t)
	slow, fast, expiring := f.sign(farExpiry, f.newTransfer(1)), f.sign(farExpiry, f.newTransfer(2)), f.sign(startTime+2*blockInterval, f.newTransfer(3))
	outcomes := f.startSubmit(slow, fast, expiring)
	f.takeQueue(3)
	f.commitBlock(fast)
	expectEqual(t, "first outcome", <-outcomes, client.Outcome{
		TransactionIndex: 1, ID: fast.Transfers[0].ID, Status: client.StatusSettled, Result: protocol.ResultSettled, Position: protocol.Position{Height: 1},
	})
	f.commitBlock() // its timestamp equals the expiry
	f.commitBlock()
	expected := client.Outcome{TransactionIndex: 2, ID: expiring.Transfers[0].ID, Status: client.StatusExpired, Height: 3, LedgerTime: startTime + 3*blockInterval}
	expectEqual(t, "second outcome", <-outcomes, expected)
	f.commitBlock(slow)
	expectEqual(t, "height of the third outcome", (<-outcomes).Position.Height, 4)
	expectEqual(t, "status of a late retry", decodeReply[client.SubmitResponse](f, f.post("", expiring)).Results[0].Status, client.StatusExpired)
}

func TestWaitersForOneIDWithDifferentContent(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfer(1)
	winner := f.sign(farExpiry, transfer)
	transfer.Amount++
	first, loser, second := f.startSubmit(winner), f.startSubmit(f.sign(farExpiry, transfer)), f.startSubmit(winner)
	f.takeQueue(3)
	// A waiter that leaves must not take the others of its key with it.
	expectEqual(t, "status after the wait", f.post("?wait_ms=1", winner).status, http.StatusAccepted)
	f.commitBlock(winner)
	expectEqual(t, "first status", (<-first).Status, client.StatusSettled)
	expectEqual(t, "second status", (<-second).Status, client.StatusSettled)
	expectEqual(t, "loser's code", (<-loser).Code, client.CodeIDConflict)
	expectEqual(t, "waiting keys", f.server.waiters.countKeys(), 0)
}

// Each block commits while the request for its transfer is in flight, and the next one is past its expiry.
func TestCommitDuringSubmissionIsNeverMissedOrReportedExpired(t *testing.T) {
	f := newFixture(t)
	for range 100 {
		height := f.ledger.Head().Header.Height + 1
		transaction := f.sign(startTime+protocol.Time(height)*blockInterval, f.newTransfer(1))
		outcomes := f.startSubmit(transaction)
		f.commitBlock(transaction)
		f.commitBlock()
		expectEqual(t, "position", (<-outcomes).Position, protocol.Position{Height: height})
	}
	require.WaitUntil(f.t, "the quotas are released", func() bool {
		limits := &f.server.limits.operator
		return limits.waiters.isUnused() && limits.bodyBytes.isUnused() && limits.requests.isUnused()
	})
}

func TestOverloadIsRefusedBeforeSignatureChecks(t *testing.T) {
	f := newFixture(t)
	forged := f.sign(farExpiry, f.newTransfer(1))
	forged.Encoded[len(forged.Encoded)-20] ^= 1
	for err, code := range map[error]client.Code{ErrFirmQuota: client.CodeRateLimited, errors.New("full"): client.CodeOverloaded} {
		f.backend.update(func() { f.backend.capacityErr = err })
		f.expectProblem(f.post("", forged), code)
	}
	f.backend.update(func() { f.backend.capacityErr = nil })
	f.server.limits.operator.waiters.tryAcquire(maxSharedWaiters)
	f.expectProblem(f.post("?wait_ms=1", f.sign(farExpiry, f.newTransfer(1))), client.CodeOverloaded)
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 0)
}

func TestRetryGetsItsResultDuringOverload(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	expectEqual(t, "status", f.post("", transaction).status, http.StatusAccepted)
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	expectEqual(t, "status while pending", f.post("", transaction).status, http.StatusAccepted)
	f.commitBlock(f.takeQueue(1)[0])
	expectEqual(t, "status once certified", (<-f.startSubmit(transaction)).Status, client.StatusSettled)
}

// The pool accepts a repeat only until its block is committed, which can happen after the lookup of results.
func TestRetryGetsItsResultIfItsBlockIsCommittedDuringOverload(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	expectEqual(t, "status", f.post("", transaction).status, http.StatusAccepted)
	f.backend.update(func() {
		f.backend.interceptSubmit = func() error {
			f.commitBlock(transaction)
			return ErrFirmQuota
		}
	})
	expectEqual(t, "status of the retry", (<-f.startSubmit(transaction)).Status, client.StatusSettled)
}

func TestLaggingValidatorAcceptsButDoesNotRefuseFromOldState(t *testing.T) {
	f := newFixture(t)
	expectEqual(t, "status", f.post("?min_height=1", f.sign(farExpiry, f.newTransfer(1))).status, http.StatusAccepted)
	transfer := f.newTransfer(1)
	transfer.Credit += devnet.AccountsPerFirm
	f.expectProblem(f.post("?min_height=1", f.sign(farExpiry, transfer)), client.CodeBehindMinHeight)
	f.expectProblem(f.post("?min_height=10", f.sign(farExpiry, f.newTransfer(1))), client.CodeBehindMinHeight)
}

func TestShutdownAnswersWaitersWithPending(t *testing.T) {
	f := newFixture(t)
	outcomes := f.startSubmit(f.sign(farExpiry, f.newTransfer(1)))
	f.takeQueue(1)
	f.stop()
	expectEqual(t, "status", (<-outcomes).Status, client.StatusPending)
}

func TestClientSendsTransfersAndOperations(t *testing.T) {
	f := newFixture(t)
	ledger, transfer := f.newClient(), f.newTransfer(7)
	errs := make(chan error)
	go func() {
		_, err := ledger.Send(t.Context(), transfer)
		errs <- err
		_, err = ledger.Submit(t.Context(), []*protocol.Transaction{f.signRevocation(protocol.RoleAccess, f.secrets.Firms[0].Access)}, nil)
		errs <- err
	}()
	for range 2 {
		f.commitBlock(f.takeQueue(1)...)
		f.check(<-errs)
	}
	expectEqual(t, "min_height", ledger.MinHeight(), 2)
	expectEqual(t, "balance", require.Value(ledger.GetAccount(t.Context(), transfer.Credit)).Balance, devnet.InitialBalance+7)
	expectEqual(t, "keys of firm 0", len(require.Value(ledger.GetRegistry(t.Context())).Firms[0].Keys), 2)
}
