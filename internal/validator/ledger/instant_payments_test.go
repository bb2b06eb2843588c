package ledger

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestInstantPaymentsAreSetFromVersion5(t *testing.T) {
	setInstantPayments := func(f *fixture, isAnswering bool) *protocol.Transaction {
		return f.BuildAdministration(1, protocol.Action{Type: protocol.ActionSetInstantPayments, AnswersInstantPayments: isAnswering})
	}
	old := newFixtureOfVersion(t, protocol.Version4, smallLimits)
	old.RequireResult(protocol.ResultMalformedOperation, setInstantPayments(old, true))

	f := newFixtureOfVersion(t, protocol.Version5, smallLimits)
	for _, expected := range []bool{true, false} {
		f.RequireResult(protocol.ResultSettled, setInstantPayments(f, expected))
		f.CommitUntil(f.Head().Header.Height + 2*ledgertest.EpochRounds)
		f.reopen()
		if firms := f.Head().Registry.Firms; firms[1].AnswersInstantPayments != expected || firms[0].AnswersInstantPayments {
			t.Errorf("AnswersInstantPayments of firms 0 and 1 is %t and %t, expected false and %t", firms[0].AnswersInstantPayments, firms[1].AnswersInstantPayments, expected)
		}
	}
}
