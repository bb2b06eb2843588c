package execution_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// runVersions5And6 also shows that the rules of version 5 have not changed.
func runVersions5And6(t *testing.T, test func(f *queueFixture, isVersion6 bool)) {
	for _, version := range []protocol.Version{protocol.Version5, protocol.Version6} {
		t.Run(version.String(), func(t *testing.T) {
			test(newQueueFixtureOfVersion(t, version), version == protocol.Version6)
		})
	}
}

func TestLateBlockHasNoEntry(t *testing.T) {
	runVersions5And6(t, func(f *queueFixture, isVersion6 bool) {
		f.executor.SetQueueLimits(9, 9, 1)
		f.requireBlock("queued queued", f.buildQueueable("a", payer, payee, 1100, normal), f.buildQueueable("b", payer, payee, 100, normal))
		f.requireBlock("settled reserved a:settled", f.buildPlain(thirdAccount, payer, 500), f.BuildPayment(f.NewReservation(thirdAccount, payee, 5, 2)))
		for _, period := range []uint32{0, protocol.FirstEmptyPeriod - 1, protocol.FirstEmptyPeriod, protocol.FirstEmptyPeriod + 1} {
			expected, isLate := ":timed_out b:settled", isVersion6 && period >= protocol.FirstEmptyPeriod
			if isLate {
				expected = ""
			}
			executed := require.Value(f.executor.Execute(f.state, nil, ledgertest.GetTimestamp(3), period, nil))
			if actual := f.describeOutcomes(executed.Outcomes); actual != expected {
				f.T.Errorf("the block of period %d has %q, expected %q", period, actual, expected)
			}
			executed.SetBlockHash(protocol.Hash{1})
			child := require.Value(f.executeBlock(executed))
			if count := executed.EntryCount + child.EntryCount; count != 2 {
				f.T.Errorf("the block of period %d and its child have %d entries, expected 2", period, count)
			}
			batches := []*execution.Batch{f.prepareBatch(f.BuildBatch(f.buildPlain(thirdAccount, payee, 1)))}
			if _, err := f.executor.Execute(f.state, nil, ledgertest.GetTimestamp(3), period, batches); errors.Is(err, execution.ErrInvalidBlock) != isLate {
				f.T.Errorf("a block of period %d with a batch has the error %v", period, err)
			}
		}
	})
}

func TestNoFloodOfReleasesDelaysAnotherFirmsRelease(t *testing.T) {
	const releaseLimit = 2 * ledgertest.FirmCount
	runVersions5And6(t, func(f *queueFixture, isVersion6 bool) {
		f.executor.SetPendingLimits(999, releaseLimit)
		var transactions []*protocol.Transaction
		for range 3 * releaseLimit {
			transactions = append(transactions,
				f.BuildPayment(f.NewReservation(thirdAccount, payer, 1, 1)), f.BuildPayment(f.NewReservation(thirdAccount, ledgertest.NewAccount(4, 0), 1, 99)))
		}
		toSuspended, queued := f.NewReservation(payer, payee, 1, 99), f.buildQueueable("", ledgertest.NewAccount(0, 0), payer, 9000, normal)
		revocation := ledgertest.BuildKeyAction(protocol.ActionRevokeKey, protocol.FirmKey{Role: protocol.RolePayment, PublicKey: queued.PublicKey})
		suspensions := f.BuildGovernance(protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 2}, protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 4})
		f.CommitTransactions(append(transactions, f.BuildPayment(toSuspended), queued, f.BuildAdministration(0, revocation), suspensions)...)
		outcomes := f.CommitBlock()
		for _, id := range []protocol.TransferID{toSuspended.ID, queued.Transfers[0].ID} {
			if isEnded := slices.ContainsFunc(outcomes, func(outcome execution.Outcome) bool { return outcome.Key.ID == id }); isEnded != isVersion6 {
				f.T.Errorf("the first block ends %s: %v, expected %v", id, isEnded, isVersion6)
			}
		}
		if len(outcomes) != releaseLimit {
			f.T.Errorf("the first block has %d releases, expected %d", len(outcomes), releaseLimit)
		}
		releaseCount := len(outcomes)
		for range 9 {
			releaseCount += len(f.CommitBlock())
		}
		if expected := len(transactions) + 2; releaseCount != expected {
			f.T.Errorf("the blocks have %d releases, expected %d", releaseCount, expected)
		}
	})
}

func TestResumptionSettlesEveryFundedQueueAtTheRateOfTheReadyList(t *testing.T) {
	const listedCount, accountCount = 4, ledgertest.DollarAccountCount
	for _, suspendedFirm := range []protocol.FirmID{payer.Firm(), payee.Firm()} {
		runVersions5And6(t, func(f *queueFixture, isVersion6 bool) {
			f.executor.SetQueueLimits(listedCount, 99, 99)
			var payments []*protocol.Transaction
			var limits []protocol.Action
			for number := range uint64(accountCount) {
				account := ledgertest.NewAccount(payer.Firm(), number)
				payments = append(payments, f.buildQueueable("", account, payee, ledgertest.InitialBalance+1, normal))
				limits = append(limits, ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, account, 1))
			}
			countSettlements := func(transactions ...*protocol.Transaction) int {
				count := len(f.CommitBlock(f.BuildBatch(transactions...))) - len(transactions)
				for range accountCount / listedCount {
					count += len(f.CommitBlock())
				}
				return count
			}
			f.CommitTransactions(append(payments, f.BuildSuspension(suspendedFirm, true))...)
			if count := countSettlements(f.BuildGovernance(limits...)); count != 0 {
				f.T.Fatalf("%d payments settled during the suspension of firm %d", count, suspendedFirm)
			}
			if count := countSettlements(f.BuildSuspension(suspendedFirm, false)); count == accountCount != isVersion6 {
				f.T.Errorf("%d of %d payments settled after the resumption of firm %d", count, accountCount, suspendedFirm)
			}
		})
	}
}
