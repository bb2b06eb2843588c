package ledger

import (
	"math"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestClosedAccountTakesNoPaymentAndKeepsItsHistory(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version2, smallLimits)
	account, other := ledgertest.NewAccount(1, 3), ledgertest.NewAccount(2, 0)
	closeRange := func(first protocol.AccountID, count uint32) *protocol.Transaction {
		return f.BuildAdministration(1, ledgertest.BuildClosure(first, count))
	}
	overdraft := f.NewTransfer(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount+4), ledgertest.NewAccount(2, ledgertest.FirstEuroAccount), 1)
	overdraft.Currency = ledgertest.Euro
	f.RequireResult(protocol.ResultSettled, f.BuildPayment(overdraft))
	before := codec.Encode(f.Head().Registry)
	f.RequireResult(protocol.ResultAccountNotEmpty, closeRange(account, 1))
	f.RequireResult(protocol.ResultAccountNotEmpty, closeRange(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount), 5))
	f.RequireResult(protocol.ResultUnknownAccount, closeRange(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount-1), 2))
	f.RequireResult(protocol.ResultActionNotPermitted, closeRange(ledgertest.NewAccount(2, ledgertest.FirstEuroAccount+1), 1))
	f.RequireResult(protocol.ResultInvalidAction, closeRange(account, 0))
	f.RequireResult(protocol.ResultLimitExceeded, closeRange(account, math.MaxUint32))
	f.RequireResult(protocol.ResultAccountNotEmpty, f.BuildAdministration(1, ledgertest.BuildClosure(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount), 1), ledgertest.BuildClosure(account, 1)))
	if !slices.Equal(before, codec.Encode(f.Head().Registry)) {
		t.Fatal("a rejected closure changed the registry")
	}

	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultSettled, protocol.ResultUnknownCreditAccount},
		f.BuildPayment(f.NewTransfer(account, other, ledgertest.InitialBalance)), closeRange(account, 1), f.BuildPayment(f.NewTransfer(other, account, 1)))
	f.CommitUntil(f.Head().Header.Height + 2*ledgertest.EpochRounds)
	f.reopen()
	f.RequireResult(protocol.ResultUnknownDebitAccount, f.BuildPayment(f.NewTransfer(account, other, 1)))
	f.RequireResult(protocol.ResultUnknownAccount, f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, account, 1)))
	f.RequireResult(protocol.ResultAccountExists, f.BuildAdministration(1, ledgertest.BuildOpening(account, 1)))
	f.RequireResult(protocol.ResultSettled, closeRange(account, 1))
	f.RequireResult(protocol.ResultSettled, f.BuildPayment(f.NewTransfer(account-1, account+1, 1)))
	if state, _, err := f.GetAccount(account); err != nil || !state.IsClosed || state.Balance != 0 {
		t.Errorf("account is %+v with error %v, expected closed and empty", state, err)
	}
	if page := require.Value(f.ReadFeed(1, 0, 10)); !slices.ContainsFunc(page.Movements, func(movement query.Movement) bool { return movement.Account == account }) {
		t.Errorf("the feed %+v lacks the movement of the closed account", page)
	}
}
