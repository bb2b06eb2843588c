package execution_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestMessageTakesOnePositionBetweenPaymentsAndMovesNoMoney(t *testing.T) {
	f := newFixture(t)
	payer, payee := ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0)
	message := f.BuildPayment(f.NewMessage(1, 2, 10))
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultDelivered, protocol.ResultSettled},
		f.BuildPayment(f.NewTransfer(payer, payee, 5)), message, message, f.BuildPayment(f.NewTransfer(payer, payee, 2)))
	f.RequireNoPosition(message)
	f.RequireBalance(payer, ledgertest.InitialBalance-7)
	f.RequireBalance(payee, ledgertest.InitialBalance+7)
}

func TestSuspendedFirmReceivesMessagesAndSendsNone(t *testing.T) {
	f := newFixture(t)
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultDelivered, protocol.ResultFirmSuspended, protocol.ResultUnknownFirm},
		f.BuildSuspension(2, true), f.BuildPayment(f.NewMessage(1, 2, 10)), f.BuildPayment(f.NewMessage(2, 1, 10)), f.BuildPayment(f.NewMessage(1, 65535, 10)))
}

func TestMessageToARemovedFirmIsRejected(t *testing.T) {
	f := newFixture(t)
	stakes := f.Secrets.Genesis.Snapshot.SumFirmStakes()
	delete(stakes, 3)
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: 3}, f.BuildBeaconChange(stakes)))
	f.RequireResult(protocol.ResultUnknownFirm, f.BuildPayment(f.NewMessage(1, 3, 10)))
}

func TestMessageNeedsACurrentPaymentKeyOfItsSender(t *testing.T) {
	f := newFixture(t)
	transfers := []protocol.Transfer{f.NewMessage(1, 2, 10)}
	f.RequireNoPosition(f.FinishTransaction(protocol.Transaction{Firm: 2, Transfers: transfers}, f.Secrets.Firms[2].Payment))
	f.RequireNoPosition(f.FinishTransaction(protocol.Transaction{Firm: 1, Transfers: transfers}, f.Secrets.Firms[1].Administration))
	revocation := ledgertest.BuildKeyAction(protocol.ActionRevokeKey, ledgertest.GetFirmKey(protocol.RolePayment, f.Secrets.Firms[1].Payment))
	f.RequireResults([]protocol.Result{protocol.ResultSettled}, f.BuildAdministration(1, revocation), f.BuildPayment(transfers...))
}

func TestMessageHasNoPositionBeforeVersion5(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version4)
	f.RequireNoPosition(f.BuildPayment(f.NewMessage(1, 2, 10)))
}

func TestMessagesUseTheAllowanceByCountAndSize(t *testing.T) {
	const burst = 100
	f := newFixture(t)
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAllowanceChange(1, 1, burst)))
	f.CommitTransactions(f.BuildPayment(f.NewMessage(1, 2, 10), f.NewMessage(1, 900, 10)), f.BuildPayment(f.NewMessage(1, 2, protocol.MaxReferenceBytes)))
	if remaining := f.GetAllowances().Get(registry.AllowanceKey{Firm: 1}).CountRemaining(); remaining != burst-2-4 {
		t.Errorf("%d transfers remain, expected %d", remaining, burst-2-4)
	}
}

func TestMessagesAmongPendingTransfersFollowTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newFixture(t)
		f.SetSeed(seed)
		m := ledgertest.NewPendingModel(&f.Builder)
		m.SendsMessages = true
		for range 40 {
			m.CommitRandomBlock(f.Random.IntN(1 << f.Random.IntN(8)))
			m.RequireState(f, f.state)
		}
		if m.ResultCounts[protocol.ResultDelivered] == 0 || m.ResultCounts[protocol.ResultUnknownFirm] == 0 {
			t.Fatalf("with seed %d, the results are %v, expected delivered and rejected messages", seed, m.ResultCounts)
		}
	}
}
