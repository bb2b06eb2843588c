package execution_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var payer, payee = ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0)

func TestPendingTransfersFollowTheModel(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	resultCounts, offsetCount := make(map[protocol.Result]int), 0
	for seed := range uint64(54) {
		f := newFixture(t)
		f.SetSeed(seed)
		m := ledgertest.NewPendingModel(&f.Builder)
		if seed%2 == 1 {
			m.FirmLimit, m.ReleaseLimit = 8, 6*int(1+seed%3)
			f.executor.SetPendingLimits(m.FirmLimit, m.ReleaseLimit)
		}
		if m.HasSmallQueueLimits = seed%3 == 2; m.HasSmallQueueLimits {
			f.executor.SetQueueLimits(2, 4, 7)
		}
		if seed%4 == 0 {
			m.OrderedLimit = 1
			f.executor.SetOrderedLimit(m.OrderedLimit)
		}
		for range 40 {
			m.CommitRandomBlock(f.Random.IntN(1 << f.Random.IntN(8)))
			m.RequireState(f, f.state)
		}
		for blockCount := 0; m.CountOpen() > 0; blockCount++ {
			if m.CommitRandomBlock(0); blockCount > 40 {
				t.Fatalf("with seed %d, %d transfers stay open after their deadlines", seed, m.CountOpen())
			}
		}
		// The sweep removes the accounts whose queue is empty from its list.
		f.CommitUntil(f.Head().Header.Height + 96)
		m.RequireState(f, f.state)
		offsetCount += m.OffsetCount
		for key, value := range f.state.stateRows {
			if len(value) > 0 && !execution.IsCounter(key) {
				t.Fatalf("with seed %d, row %s outlives the last pending transfer", seed, key)
			}
		}
		for result, count := range m.ResultCounts {
			resultCounts[result] += count
		}
	}
	for result := protocol.ResultReserved; result <= protocol.ResultUnknownQueuedPayment; result++ {
		if resultCounts[result] < 10 || resultCounts[protocol.ResultLimitExceeded] < 10 || offsetCount < 100 {
			t.Fatalf("the results are %v with %d offset payments, expected at least 100 of those, and 10 of %s and of limit_exceeded", resultCounts, offsetCount, result)
		}
	}
}

// In a block of this size, the movements are applied beside the goroutine that claims the IDs.
func TestLargeBlockOfReservationsAndPostsExecutesInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var batches []*protocol.Batch
	var expected []protocol.Result
	for range 20 {
		var reservations, posts, payments []protocol.Transfer
		for range 500 {
			reservation := f.NewReservation(payer, payee, 2, 5)
			reservations, posts = append(reservations, reservation), append(posts, protocol.NewPost(reservation.ID, &reservation, 1, nil))
			payments = append(payments, f.NewTransfer(payee, payer, 1))
		}
		batches = append(batches, f.BuildBatch(f.BuildPayment(reservations...), f.BuildPayment(f.NewTransfer(payer, payee, 1)), f.BuildAnswer(posts...), f.BuildPayment(payments...)))
		expected = slices.Concat(expected, slices.Repeat([]protocol.Result{protocol.ResultReserved}, 500),
			[]protocol.Result{protocol.ResultInsufficientFunds}, slices.Repeat([]protocol.Result{protocol.ResultSettled}, 1000))
	}
	executed := f.commitBatches(batches...)
	if !slices.EqualFunc(executed.Outcomes, expected, func(outcome execution.Outcome, result protocol.Result) bool { return outcome.Result == result }) {
		t.Error("the results differ from those of an execution in order")
	}
	f.RequireBalance(payer, ledgertest.InitialBalance)
	if rowCount := executed.StateChanges.CountRows(); rowCount > 10 {
		t.Errorf("the block changes %d rows, expected none for a reservation that it also ends", rowCount)
	}
}

func TestChildrenOfUncommittedBlocksSeeTheirReservations(t *testing.T) {
	f := newFixture(t)
	posted, ignored := f.NewReservation(payer, payee, 600, 9), f.NewReservation(payer, payee, 400, 2)
	var parent *execution.Execution
	for _, block := range []struct {
		transactions []*protocol.Transaction
		expected     string
	}{
		{[]*protocol.Transaction{f.BuildPayment(posted, ignored)}, "[reserved reserved]"},
		{[]*protocol.Transaction{f.BuildPayment(f.NewTransfer(payer, payee, 1)), f.BuildPost(posted, 600)}, "[insufficient_funds settled]"},
		{[]*protocol.Transaction{f.BuildVoid(posted), f.BuildPayment(f.NewTransfer(payer, payee, 400))}, "[timed_out unknown_reservation settled]"},
		{[]*protocol.Transaction{f.BuildPost(ignored, 1)}, "[unknown_reservation]"},
	} {
		parent = require.Value(f.executeBlock(parent, f.BuildBatch(block.transactions...)))
		parent.SetBlockHash(protocol.Hash{1})
		var results []string
		for _, outcome := range parent.Outcomes {
			results = append(results, outcome.Result.String())
		}
		if fmt.Sprint(results) != block.expected {
			t.Fatalf("block %d has the results %v, expected %s", parent.Height, results, block.expected)
		}
	}
}

func TestPrunedBlockWithReleasesHasTheSameExecution(t *testing.T) {
	f := newFixture(t)
	posted, ignored := f.NewReservation(payer, payee, 5, 9), f.NewReservation(payer, payee, 5, 1)
	retry := f.BuildPayment(posted, ignored)
	f.CommitTransactions(retry)
	// The release makes the number of positions equal that of the proposed entries.
	expired := f.BuildPayment(f.NewTransfer(payer, payee, 1))
	expired = f.FinishTransaction(protocol.Transaction{Firm: 1, Expiry: 1, Transfers: expired.Transfers}, f.Secrets.Firms[1].Payment)
	proposed := require.Value(f.executeBlock(nil, f.BuildBatch(expired, f.BuildPost(posted, 5))))
	stored := require.Value(f.executeBlock(nil, proposed.Batches...))
	if len(proposed.Batches[0].Transactions) != 1 || stored.StateHash != proposed.StateHash || !slices.Equal(stored.Rows, proposed.Rows) {
		t.Errorf("the stored block has %d transactions and the rows %+v, expected 1 and %+v", len(proposed.Batches[0].Transactions), stored.Rows, proposed.Rows)
	}
}

func TestAnswerAfterTheDeadlineFailsWhileTheReleaseIsDue(t *testing.T) {
	f := newFixture(t)
	f.executor.SetPendingLimits(9, 1)
	first, second, timely := f.NewReservation(payer, payee, 5, 2), f.NewReservation(payer, payee, 5, 2), f.NewReservation(payer, payee, 5, 2)
	f.CommitTransactions(f.BuildPayment(first, second, timely))
	f.RequireResult(protocol.ResultSettled, f.BuildPost(timely, 5))
	f.RequireResults([]protocol.Result{protocol.ResultTimedOut, protocol.ResultUnknownReservation, protocol.ResultDeadlinePassed, protocol.ResultDeadlinePassed},
		f.BuildPost(first, 5), f.BuildPost(second, 5), f.BuildVoid(second))
	if outcomes := f.CommitBlock(); len(outcomes) != 1 || outcomes[0].Key.ID != second.ID || outcomes[0].Result != protocol.ResultTimedOut {
		t.Errorf("the outcomes are %+v, expected the release of the second reservation", outcomes)
	}
}

func TestSecondSuspensionReleasesWhatThePayeeGotAfterItsResumption(t *testing.T) {
	f := newFixture(t)
	f.executor.SetPendingLimits(9, 1)
	reserved, voided, settled := protocol.ResultReserved, protocol.ResultVoided, protocol.ResultSettled
	f.CommitTransactions(f.BuildPayment(f.NewReservation(payer, payee, 5, 99), f.NewReservation(payer, payee, 5, 99)), f.BuildSuspension(2, true))
	// The reservation of firm 0 precedes the one that was released.
	f.RequireResults([]protocol.Result{voided, settled, reserved}, f.BuildSuspension(2, false), f.BuildPayment(f.NewReservation(ledgertest.NewAccount(0, 0), payee, 5, 99)))
	f.RequireResult(settled, f.BuildSuspension(2, true))
	if counts := fmt.Sprint(len(f.CommitBlock()), len(f.CommitBlock()), len(f.CommitBlock())); counts != "1 1 0" {
		t.Errorf("the next blocks have %s releases, expected 1 1 0", counts)
	}
}

func TestOnlyThePayeeAnswersAndOnlyTheLedgerReleases(t *testing.T) {
	f := newFixture(t)
	reservation := f.NewReservation(payer, payee, 5, 99)
	f.RequireResult(protocol.ResultReserved, f.BuildPayment(reservation))
	for _, firm := range []protocol.FirmID{1, 3} {
		void := protocol.Transaction{Firm: firm, Transfers: f.BuildVoid(reservation).Transfers}
		f.RequireNoPosition(f.FinishTransaction(void, f.Secrets.Firms[firm].Payment))
	}
	release := f.NewTransfer(payer, payee, 5)
	release.ID, release.Kind = reservation.ID, protocol.TransferRelease
	if _, err := protocol.ParseTransaction(f.NetworkHash, f.BuildPayment(release).Encoded); err == nil {
		t.Error("a signed release is accepted")
	}
	f.RequireResult(protocol.ResultVoided, f.BuildVoid(reservation))
}

func TestReservationSurvivesTheRevocationOfItsKey(t *testing.T) {
	f := newFixture(t)
	reservation := f.NewReservation(payer, payee, 5, 99)
	transaction := f.BuildPayment(reservation)
	revocation := f.BuildAdministration(1, ledgertest.BuildKeyAction(protocol.ActionRevokeKey, protocol.FirmKey{Role: protocol.RolePayment, PublicKey: transaction.PublicKey}))
	f.RequireResults([]protocol.Result{protocol.ResultReserved, protocol.ResultSettled}, transaction, revocation, f.BuildPayment(f.NewReservation(payer, payee, 5, 99)))
	f.RequireResult(protocol.ResultSettled, f.BuildPost(reservation, 5))
	f.RequireBalance(payee, ledgertest.InitialBalance+5)
}

func TestReservedAccountCannotBeClosedButItsPayeeCan(t *testing.T) {
	f := newFixture(t)
	debit, credit := ledgertest.NewAccount(1, ledgertest.FirstEuroAccount), ledgertest.NewAccount(2, ledgertest.FirstEuroAccount)
	reservation := f.NewReservation(debit, credit, ledgertest.EuroCreditLimit, 99)
	reservation.Currency = ledgertest.Euro
	f.RequireResults([]protocol.Result{protocol.ResultReserved, protocol.ResultAccountNotEmpty}, f.BuildPayment(reservation), f.BuildAdministration(1, ledgertest.BuildClosure(debit, 1)))
	f.RequireResult(protocol.ResultAccountNotEmpty, f.BuildAdministration(1, ledgertest.BuildClosure(debit, 1)))
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultUnknownCreditAccount, protocol.ResultVoided, protocol.ResultSettled},
		f.BuildAdministration(2, ledgertest.BuildClosure(credit, 1)), f.BuildPost(reservation, 1), f.BuildVoid(reservation), f.BuildAdministration(1, ledgertest.BuildClosure(debit, 1)))
}

func TestAmountsAtTheLimitsOfTheirTypeDoNotOverflow(t *testing.T) {
	f := newFixture(t)
	full, empty := ledgertest.NewAccount(0, ledgertest.FullAccount), ledgertest.NewAccount(0, ledgertest.FullAccount+1)
	reservePounds := func(debit, credit protocol.AccountID, amount protocol.Amount) protocol.Transfer {
		reservation := f.NewReservation(debit, credit, amount, 99)
		reservation.Currency = ledgertest.Pound
		return reservation
	}
	all := reservePounds(empty, full, math.MaxInt64)
	f.RequireResults([]protocol.Result{protocol.ResultReserved, protocol.ResultInsufficientFunds, protocol.ResultBalanceOverflow, protocol.ResultSettled},
		f.BuildPayment(all, reservePounds(empty, full, math.MaxInt64)), f.BuildPost(all, 11), f.BuildPost(all, 10))
	limit := ledgertest.BuildAdjustment(protocol.ActionSetCreditLimit, full, math.MaxInt64)
	limit.Currency = ledgertest.Pound
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultReserved, protocol.ResultBalanceOverflow},
		f.BuildGovernance(limit), f.BuildPayment(reservePounds(full, empty, math.MaxInt64), reservePounds(full, empty, 1)))
}

func TestReservationPaysForItsRelease(t *testing.T) {
	f := newFixture(t)
	countRemaining := func() int64 { return f.GetAllowances().Get(registry.AllowanceKey{Firm: 1}).CountRemaining() }
	before, transaction := countRemaining(), f.BuildPayment(f.NewReservation(payer, payee, 1, 1), f.NewReservation(payer, payee, 1, 1), f.NewReservation(payer, payee, 1, 1))
	f.CommitTransactions(transaction)
	if cost := before - countRemaining(); cost != 6 || transaction.ComputeAllowanceCost(3) != 6 {
		t.Errorf("3 reservations cost %d, and %d at submission, expected 6", cost, transaction.ComputeAllowanceCost(3))
	}
}

func TestReservationsTakeNoPositionBeforeVersion5(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version4)
	reservation := f.NewReservation(payer, payee, 5, 99)
	post := f.BuildPost(reservation, 5)
	for _, transaction := range []*protocol.Transaction{f.BuildPayment(reservation), post, f.BuildReturn(protocol.OriginalProof{Transfer: post.Transfers[0]}, 1)} {
		f.RequireNoPosition(transaction)
	}
}
