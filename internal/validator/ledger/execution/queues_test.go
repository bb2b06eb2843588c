package execution_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const normal, urgent, low = protocol.PriorityNormal, protocol.PriorityUrgent, protocol.PriorityLow

var thirdAccount = ledgertest.NewAccount(3, 0)

// queueFixture names its payments, so that a test can state which of them an entry of the ledger ends.
type queueFixture struct {
	*fixture
	names map[protocol.TransferID]string
}

func newQueueFixture(t *testing.T) *queueFixture {
	return newQueueFixtureOfVersion(t, protocol.GetLatestVersion())
}

func newQueueFixtureOfVersion(t *testing.T, version protocol.Version) *queueFixture {
	return &queueFixture{newFixtureOfVersion(t, version), make(map[protocol.TransferID]string)}
}

// buildQueueable returns a payment with a distant deadline.
func (f *queueFixture) buildQueueable(name string, debit, credit protocol.AccountID, amount protocol.Amount, priority protocol.Priority) *protocol.Transaction {
	payment := f.NewQueueable(debit, credit, amount, priority, 999)
	payment.Currency, f.names[payment.ID] = f.Head().Registry.FindAccountRange(debit).Currency, name
	return f.BuildPayment(payment)
}

func (f *queueFixture) describeOutcomes(outcomes []execution.Outcome) string {
	var texts []string
	for _, outcome := range outcomes {
		if outcome.Key.Firm >= protocol.MaxFirms {
			texts = append(texts, f.names[outcome.Key.ID]+":"+outcome.Result.String())
		} else {
			texts = append(texts, outcome.Result.String())
		}
	}
	return strings.Join(texts, " ")
}

func (f *queueFixture) requireBlock(expected string, transactions ...*protocol.Transaction) {
	f.T.Helper()
	var batches []*protocol.Batch
	if len(transactions) > 0 {
		batches = append(batches, f.BuildBatch(transactions...))
	}
	if actual := f.describeOutcomes(f.CommitBlock(batches...)); actual != expected {
		f.T.Fatalf("the block has %q, expected %q", actual, expected)
	}
}

func (f *queueFixture) buildPlain(debit, credit protocol.AccountID, amount protocol.Amount) *protocol.Transaction {
	return f.BuildPayment(f.NewTransfer(debit, credit, amount))
}

func TestCycleOf20And100SettlesInTheBlockThatCompletesIt(t *testing.T) {
	f := newQueueFixture(t)
	sink := ledgertest.NewAccount(0, 0)
	f.CommitTransactions(f.buildPlain(payer, sink, 980), f.buildPlain(payee, sink, 980), f.buildPlain(thirdAccount, sink, 980))
	f.requireBlock("queued", f.buildQueueable("a", payer, payee, 100, normal))
	f.requireBlock("queued", f.buildQueueable("b", payee, thirdAccount, 100, normal))
	f.requireBlock("queued c:settled a:settled b:settled", f.buildQueueable("c", thirdAccount, payer, 100, normal))
	for _, account := range []protocol.AccountID{payer, payee, thirdAccount} {
		f.RequireBalance(account, 20)
	}
}

func TestCreditThatOnlyCompletesAnOffsetSettlesItInItsBlock(t *testing.T) {
	f := newQueueFixture(t)
	f.requireBlock("queued queued", f.buildQueueable("a", payer, payee, 6100, normal), f.buildQueueable("b", payee, payer, 5000, normal))
	f.requireBlock("settled", f.buildPlain(thirdAccount, payer, 99))
	f.requireBlock("settled a:settled b:settled", f.buildPlain(thirdAccount, payer, 1))
	f.RequireBalance(payer, 0)
}

func TestPrioritiesOrderAQueueAndPlainTransfersBypassIt(t *testing.T) {
	f := newQueueFixture(t)
	large := f.buildQueueable("large", payer, payee, 1500, normal)
	f.requireBlock("queued settled queued queued queued settled settled",
		f.buildQueueable("huge", payer, payee, 9000, low), f.buildQueueable("", payer, payee, 100, low), large, f.buildQueueable("small", payer, payee, 1, normal),
		f.buildQueueable("tiny", payer, payee, 1, low), f.buildQueueable("", payer, payee, 100, urgent), f.buildPlain(payer, payee, 100))
	f.requireBlock("queued queued", f.buildQueueable("first", payer, payee, 800, urgent), f.buildQueueable("second", payer, payee, 1, urgent))
	f.requireBlock("settled first:settled second:settled", f.buildPlain(thirdAccount, payer, 200))
	f.requireBlock("cancelled unknown_queued_payment small:settled tiny:settled", f.BuildCancellation(large.Transfers[0]), f.BuildCancellation(large.Transfers[0]))
	f.RequireBalance(payer, 97)
}

func TestQueuedPaymentUsesTheCreditLimitButNoReservedFunds(t *testing.T) {
	f := newQueueFixture(t)
	f.executor.SetQueueLimits(1, 9, 9) // The sweep after a change of the registry then takes the other account.
	reservation := f.NewReservation(payer, payee, 600, 99)
	f.requireBlock("queued", f.buildQueueable("", ledgertest.NewAccount(1, 1), payee, 9000, normal))
	f.requireBlock("reserved queued queued", f.BuildPayment(reservation), f.buildQueueable("a", payer, payee, 500, normal), f.buildQueueable("b", payer, payee, 700, normal))
	f.requireBlock("voided a:settled", f.BuildVoid(reservation))
	f.requireBlock("")
	f.requireBlock("settled b:settled", f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, payer, 200)))
	f.RequireBalance(payer, -200)
}

func TestFundingAndGroupsSettleQueuedPayments(t *testing.T) {
	f := newQueueFixture(t)
	f.requireBlock("settled queued queued queued", f.BuildGovernance(f.BuildAppointment(99, 99)),
		f.buildQueueable("a", payer, payee, 1010, normal), f.buildQueueable("b", payer, payee, 10, normal), f.buildQueueable("c", payer, payee, 10, normal))
	f.requireBlock("settled a:settled", f.BuildFunding(payer, 10))
	f.requireBlock("settled b:settled", f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, payer, 10)))
	f.requireBlock("settled settled c:settled", f.BuildGroup(nil, f.NewTransfer(thirdAccount, payer, 11), f.NewTransfer(payer, thirdAccount, 1)))
}

func TestPaymentToAClosedAccountOrSuspendedFirmWaitsWithoutBlockingItsQueue(t *testing.T) {
	f := newQueueFixture(t)
	closed := ledgertest.NewAccount(0, 1)
	toClosed := f.buildQueueable("closed", payer, closed, 1001, normal)
	f.requireBlock("queued queued queued", toClosed, f.buildQueueable("suspended", payer, payee, 1, normal), f.buildQueueable("open", payer, thirdAccount, 1, normal))
	f.requireBlock("settled settled settled settled open:settled", f.buildPlain(closed, thirdAccount, 1000), f.BuildAdministration(0, ledgertest.BuildClosure(closed, 1)),
		f.BuildSuspension(2, true), f.buildPlain(thirdAccount, payer, 500))
	f.requireBlock("settled suspended:settled", f.BuildSuspension(2, false))
	f.requireBlock("cancelled", f.BuildCancellation(toClosed.Transfers[0]))
}

func TestSuspendedPayerSettlesNothingButCanCancel(t *testing.T) {
	f := newQueueFixture(t)
	cancelled := f.buildQueueable("", payer, payee, 1001, normal)
	f.requireBlock("queued queued settled", cancelled, f.buildQueueable("a", payer, payee, 1, normal), f.BuildSuspension(1, true))
	f.requireBlock("cancelled", f.BuildCancellation(cancelled.Transfers[0]))
	f.requireBlock("settled a:settled", f.BuildSuspension(1, false))
}

func TestPaymentOfARevokedKeyOrRemovedFirmNeverSettles(t *testing.T) {
	for name, buildRevocation := range map[string]func(*queueFixture, protocol.PublicKey) *protocol.Transaction{
		"revocation": func(f *queueFixture, key protocol.PublicKey) *protocol.Transaction {
			return f.BuildAdministration(1, ledgertest.BuildKeyAction(protocol.ActionRevokeKey, protocol.FirmKey{Role: protocol.RolePayment, PublicKey: key}))
		},
		"removal": func(f *queueFixture, _ protocol.PublicKey) *protocol.Transaction {
			return f.BuildGovernance(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newQueueFixture(t)
			f.executor.SetPendingLimits(9, 1)
			first := f.buildQueueable("a", payer, payee, 1001, normal)
			f.requireBlock("queued queued settled settled", first, f.buildQueueable("b", payer, payee, 1, normal), f.buildPlain(thirdAccount, payer, 9), buildRevocation(f, first.PublicKey))
			f.requireBlock("a:cancelled")
			f.requireBlock("b:cancelled")
			f.RequireBalance(payee, ledgertest.InitialBalance)
		})
	}
}

func TestOverduePaymentDoesNotSettleWhileItsDiscardIsDue(t *testing.T) {
	f := newQueueFixture(t)
	f.executor.SetPendingLimits(9, 1)
	f.requireBlock("queued queued", f.BuildPayment(f.NewQueueable(payer, payee, 1001, normal, 1), f.NewQueueable(payer, payee, 1, normal, 1)))
	f.requireBlock(":timed_out")
	f.requireBlock(":timed_out")
}

func TestFloodOfOneFirmDelaysNeitherDeadlinesNorSettlementsOfAnother(t *testing.T) {
	f := newQueueFixture(t)
	f.executor.SetPendingLimits(99, ledgertest.FirmCount)
	f.executor.SetQueueLimits(2, 4, 4)
	var flood []protocol.Transfer
	for index := range uint64(50) {
		flood = append(flood, f.NewQueueable(ledgertest.NewAccount(1, index%8), ledgertest.NewAccount(0, 0), 5000, normal, 1))
	}
	expiring := f.NewQueueable(ledgertest.NewAccount(2, 1), payer, 5000, normal, 1)
	f.names[expiring.ID] = "expiring"
	f.CommitTransactions(f.BuildPayment(flood...), f.BuildPayment(expiring))
	actual := f.describeOutcomes(f.CommitBlock(f.BuildBatch(f.buildQueueable("a", thirdAccount, payee, 5000, normal), f.buildQueueable("b", payee, thirdAccount, 5000, normal))))
	if !strings.Contains(actual, "expiring:timed_out") || !strings.Contains(actual, "a:settled") {
		t.Errorf("the block has %q, expected the timeout and the offset of the other firms", actual)
	}
}

func TestBlockSettlesAtMostItsLimitAndLaterBlocksTheRest(t *testing.T) {
	f := newQueueFixture(t)
	var transactions []*protocol.Transaction
	for range protocol.MaxSettlements + 5 {
		transactions = append(transactions, f.buildQueueable("", payer, payee, 2000, normal))
	}
	for chunk := range slices.Chunk(transactions, 500) {
		f.CommitTransactions(chunk...)
	}
	funding := f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, payer, 1<<40))
	if counts := fmt.Sprint(len(f.CommitTransactions(funding))-1, len(f.CommitBlock()), len(f.CommitBlock())); counts != "1024 5 0" {
		t.Errorf("the blocks have %s settlements, expected 1024 5 0", counts)
	}
}

func TestSweepFindsAPaymentThatNoEntryConcerns(t *testing.T) {
	f := newQueueFixtureOfVersion(t, protocol.Version5) // From version 6, the resumption itself wakes the queue.
	f.executor.SetQueueLimits(1, 9, 9)
	f.requireBlock("queued", f.buildQueueable("", ledgertest.NewAccount(1, 1), thirdAccount, 9000, normal))
	f.requireBlock("queued settled settled", f.buildQueueable("a", payer, payee, 1001, normal), f.BuildSuspension(2, true), f.buildPlain(thirdAccount, payer, 1))
	f.requireBlock("settled", f.BuildAdministration(0, protocol.Action{Type: protocol.ActionOpenAccounts, Account: ledgertest.NewAccount(0, 1<<40), Count: 1, Currency: ledgertest.Dollar}))
	f.requireBlock("settled", f.BuildSuspension(2, false))
	f.CommitUntil(31)
	f.requireBlock("a:settled")
}

func TestSettlementsAtTheLimitsOfTheirTypeDoNotOverflow(t *testing.T) {
	f := newQueueFixture(t)
	full, unlimited := ledgertest.NewAccount(0, ledgertest.FullAccount), ledgertest.NewAccount(0, ledgertest.FullAccount+1)
	setLimit := func(limit protocol.Amount) *protocol.Transaction {
		action := ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, unlimited, limit)
		action.Currency = ledgertest.Pound
		return f.BuildGovernance(action)
	}
	f.requireBlock("balance_overflow settled queued", f.buildQueueable("", unlimited, full, 11, normal), setLimit(0), f.buildQueueable("", unlimited, full, 11, normal))
	f.requireBlock("settled", setLimit(math.MaxInt64))
	f.requireBlock("queued queued a:settled b:settled", f.buildQueueable("a", payer, payee, protocol.MaxQueuedAmount, normal), f.buildQueueable("b", payee, payer, protocol.MaxQueuedAmount, normal))
	f.requireBlock("queued settled c:settled", f.buildQueueable("c", payer, payee, protocol.MaxQueuedAmount, normal),
		f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, payer, math.MaxInt64)))
}

func TestExecutionsOfOneBatchDoNotChangeEachOthersQueues(t *testing.T) {
	f := newQueueFixture(t)
	first, second := f.buildQueueable("a", payer, payee, 1001, normal), f.buildQueueable("b", payer, payee, 1002, normal)
	f.requireBlock("queued queued queued", first, second, f.buildQueueable("c", payer, payee, 1, normal))
	batch := f.prepareBatch(f.BuildBatch(f.BuildCancellation(first.Transfers[0]), f.BuildCancellation(second.Transfers[0])))
	entries, _, err := f.state.ReadEntries(batch)
	require.NoError(t, err)
	before := *entries[1].Pending.Queue
	executed := require.Value(f.executor.Execute(prefetchedState{f.state, entries}, nil, ledgertest.GetTimestamp(2), 0, []*execution.Batch{batch}))
	if actual := f.describeOutcomes(executed.Outcomes); actual != "cancelled cancelled c:settled" || *entries[1].Pending.Queue != before {
		t.Errorf("the block has %q, or has changed the prefetched link %+v", actual, before)
	}
}

type prefetchedState struct {
	*memoryState
	entries []execution.EntryState
}

func (s prefetchedState) ReadEntries(*execution.Batch) ([]execution.EntryState, execution.Overlay, error) {
	return s.entries, nil, nil
}

func TestUncommittedAndPrunedBlocksGiveTheSameSettlements(t *testing.T) {
	f := newQueueFixture(t)
	retry := f.buildQueueable("a", payer, payee, 1001, normal)
	parent := require.Value(f.executeBlock(nil, f.BuildBatch(retry)))
	parent.SetBlockHash(protocol.Hash{1})
	// The settlement makes the number of positions equal that of the proposed entries.
	proposed := require.Value(f.executeBlock(parent, f.BuildBatch(retry, f.buildPlain(thirdAccount, payer, 1))))
	f.commitBatches(parent.Batches...)
	stored := f.commitBatches(proposed.Batches...)
	if actual := f.describeOutcomes(stored.Outcomes); actual != "settled a:settled" || len(proposed.Batches[0].Transactions) != 1 || stored.StateHash != proposed.StateHash {
		t.Errorf("the stored block has %q in %d transactions, or another state hash than the proposed one", actual, len(proposed.Batches[0].Transactions))
	}
}

func TestQueueableTransferPaysForItsEnding(t *testing.T) {
	f := newQueueFixture(t)
	countRemaining := func() int64 { return f.GetAllowances().Get(registry.AllowanceKey{Firm: 1}).CountRemaining() }
	before, queued := countRemaining(), f.buildQueueable("", payer, payee, 1001, normal)
	if f.CommitTransactions(queued, f.BuildCancellation(queued.Transfers[0])); before-countRemaining() != 3 {
		t.Errorf("a queued payment and its cancellation cost %d, expected 3", before-countRemaining())
	}
}

func TestOnlyThePayerCancelsAndOnlyTheLedgerSettles(t *testing.T) {
	f := newQueueFixture(t)
	queued := f.buildQueueable("", payer, payee, 1001, normal)
	f.requireBlock("queued unknown_reservation", queued, f.BuildPost(queued.Transfers[0], 1))
	f.RequireNoPosition(f.FinishTransaction(protocol.Transaction{Firm: 2, Transfers: f.BuildCancellation(queued.Transfers[0]).Transfers}, f.Secrets.Firms[2].Payment))
	for _, kind := range []protocol.TransferKind{protocol.TransferSettlement, protocol.TransferDiscard} {
		ending := f.NewTransfer(payer, payee, 1001)
		ending.Kind = kind
		if _, err := protocol.ParseTransaction(f.NetworkHash, f.BuildPayment(ending).Encoded); err == nil {
			t.Errorf("a signed %s is accepted", kind)
		}
	}
}

func TestQueuesTakeNoPositionBeforeVersion5(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version4)
	queueable := f.NewQueueable(payer, payee, 5, normal, 99)
	for _, transaction := range []*protocol.Transaction{f.BuildPayment(queueable), f.BuildCancellation(queueable), f.BuildReturn(protocol.OriginalProof{Transfer: queueable}, 1)} {
		f.RequireNoPosition(transaction)
	}
}

func TestLongCycleOfDeepQueuesSettlesInTheBlockThatCompletesIt(t *testing.T) {
	f := newQueueFixture(t)
	f.executor.SetQueueLimits(9, 9, 12)
	buildPayment := func(index uint64) *protocol.Transaction {
		return f.buildQueueable("", ledgertest.NewAccount(1, index%6), ledgertest.NewAccount(1, (index+1)%6), 5000, normal)
	}
	for index := range uint64(25) {
		f.CommitTransactions(buildPayment(index % 5))
	}
	f.requireBlock("queued"+strings.Repeat(" :settled", 6), buildPayment(5))
}

func TestOffsettingLeavesOutTheSmallestLowPaymentThatEndsTheDeficit(t *testing.T) {
	f := newQueueFixture(t)
	f.requireBlock("queued queued queued back:settled large:settled",
		f.buildQueueable("small", payer, thirdAccount, 1500, low), f.buildQueueable("large", payer, payee, 5000, low), f.buildQueueable("back", payee, payer, 5000, normal))
}

func TestOnlyUrgentPaymentsKeepTheirOrderInADeepQueue(t *testing.T) {
	for priority, expected := range map[protocol.Priority]string{normal: "queued settled small:settled", urgent: "queued queued"} {
		f := newQueueFixture(t)
		for range protocol.MaxOrderedPayments - 1 {
			f.requireBlock("queued", f.buildQueueable("", payer, payee, 5000, priority))
		}
		f.requireBlock("queued", f.buildQueueable("small", payer, payee, 1, priority))
		f.requireBlock(expected, f.buildQueueable("", payer, payee, 5000, priority), f.buildQueueable("", payer, payee, 1, priority))
	}
}

func TestAccountWhoseQueueAnExaminationDoesNotReachKeepsItsWakeBalance(t *testing.T) {
	f := newQueueFixture(t)
	f.executor.SetQueueLimits(9, 9, 1)
	f.requireBlock("queued", f.buildQueueable("a", payer, payee, 1100, normal))
	f.requireBlock("queued", f.buildQueueable("", thirdAccount, payer, 5000, normal))
	f.requireBlock("settled a:settled", f.buildPlain(payee, payer, 100))
}

func TestQueuesOnManyAccountsOfOneFirmDoNotHideTheCycleOfOthers(t *testing.T) {
	f := newQueueFixture(t)
	const floodAccountCount = 400
	getFloodAccount := func(index uint64) protocol.AccountID { return ledgertest.NewAccount(0, 1<<40+index%floodAccountCount) }
	f.requireBlock("settled", f.BuildAdministration(0, protocol.Action{Type: protocol.ActionOpenAccounts, Account: getFloodAccount(0), Count: floodAccountCount, Currency: ledgertest.Dollar}))
	buildFlood := func() *protocol.Transaction {
		var flood []protocol.Transfer
		for index := range uint64(floodAccountCount) {
			flood = append(flood, f.NewQueueable(getFloodAccount(index), getFloodAccount(index+floodAccountCount/2), protocol.Amount(1+index), urgent, 999))
		}
		return f.BuildPayment(flood...)
	}
	cycle := []protocol.AccountID{payer, payee, thirdAccount, ledgertest.NewAccount(4, 0), ledgertest.NewAccount(5, 0)}
	for index, account := range cycle {
		outcomes := f.describeOutcomes(f.CommitBlock(f.BuildBatch(buildFlood(), f.buildQueueable("cycle", account, cycle[(index+1)%len(cycle)], 5000, normal))))
		if count := strings.Count(outcomes, "cycle:settled"); count != (index+1)/len(cycle)*len(cycle) {
			t.Fatalf("the block with payment %d of a cycle of %d settles %d of them", index+1, len(cycle), count)
		}
	}
}

func TestQueuedPaymentEndsBeforeItsBlockIsArchivedByDefault(t *testing.T) {
	f := newQueueFixture(t)
	buildPayment := func(duration time.Duration) *protocol.Transaction {
		deadline := ledgertest.GetTimestamp(1) + protocol.Time(duration.Milliseconds())
		return f.BuildPayment(protocol.NewQueueable(f.NewTransfer(payer, payee, 5000), deadline, normal))
	}
	f.requireBlock("queued deadline_too_late deadline_too_late",
		buildPayment(24*time.Hour), buildPayment(24*time.Hour+time.Millisecond), buildPayment(archive.DefaultLocalBlocks*protocol.DefaultRoundInterval))
}
