package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSettlementOfAnArchivedPaymentIsAPlainMovementThatCanBeReturned(t *testing.T) {
	f := newFixture(t, smallLimits)
	payer, payee, other := ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), ledgertest.NewAccount(3, 0)
	queued, blocked := f.NewQueueable(payer, payee, 1200, protocol.PriorityUrgent, 999), f.NewQueueable(payer, other, 100, protocol.PriorityNormal, 999)
	queued.Reference = []byte("order 5")
	f.CommitTransactions(f.BuildPayment(queued, blocked))
	unsettled := protocol.NewOriginalProof(&f.Head().Header, require.Value(f.GetEntryProof(queued.GetPaymentKey())))
	f.RequireResult(protocol.ResultUnknownOriginal, f.BuildReturn(unsettled, 1))
	f.CommitUntil(40)
	f.useStore(openTestStore(t, memfs.New(), "a"))
	require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
	if f.floor.getHeight() == 0 {
		t.Fatal("the queued payment is not archived")
	}
	settled := protocol.ResultSettled
	f.RequireResults([]protocol.Result{settled, settled}, f.BuildPayment(f.NewTransfer(other, payer, 200)))
	original := protocol.NewOriginalProof(&f.Head().Header, require.Value(f.GetEndingProof(queued.GetPaymentKey())))
	// The return pays for the second queued payment.
	f.RequireResults([]protocol.Result{protocol.ResultReturnExceedsOriginal, settled, settled}, f.BuildReturn(original, 1201), f.BuildReturn(original, 100))
	var lines []string
	for _, movement := range require.Value(f.ReadStatement(query.StatementQuery{Account: payee, FromHeight: 1, ToHeight: 42, Limit: 9})).Movements {
		require.NoError(t, movement.Transfer.Validate())
		lines = append(lines, fmt.Sprint(movement.Position, " ", movement.Transfer.Kind, " ", movement.Amount, movement.Balance, " ", string(movement.Transfer.Reference)))
	}
	if actual := strings.Join(lines, ", "); actual != "{41 1} plain 1200 2200 order 5, {42 1} return -100 2100 return" {
		t.Errorf("the statement has %q, expected the settlement with the payer's reference, and the return", actual)
	}
}
