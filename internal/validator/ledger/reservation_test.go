package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// recordingChain keeps the blocks that it commits.
type recordingChain struct{ *variedHistory }

func (c recordingChain) CommitBlock(batches ...*protocol.Batch) []execution.Outcome {
	c.blocks = append(c.blocks, c.commitBatches(batches...))
	return require.Value(c.ListOutcomes(c.Head().Header.Height))
}

// readPendingFeed returns all of firm's feed of pending transfers, from short pages.
func (f *fixture) readPendingFeed(firm protocol.FirmID) (entries []*query.Entry) {
	for page := (&query.EntryPage{HasMore: true}); page.HasMore; entries = append(entries, page.Entries...) {
		page = require.Value(f.ReadPendingFeed(firm, page.Next, 23))
	}
	return entries
}

// requireEndings checks each ending of the model, its proof, and that the feeds of the payer, of the payee of a reservation, and no other, have it
// once after its start.
func (f *fixture) requireEndings(m *ledgertest.PendingModel) {
	f.T.Helper()
	kinds := make(map[protocol.TransferKey]map[protocol.FirmID]string)
	for firm := range protocol.FirmID(ledgertest.FirmCount) {
		for _, entry := range f.readPendingFeed(firm) {
			key := entry.Transfer.GetPaymentKey()
			if kinds[key] == nil {
				kinds[key] = make(map[protocol.FirmID]string)
			}
			kinds[key][firm] += entry.Transfer.Kind.String() + " "
		}
	}
	if len(kinds) != len(m.Endings)+m.CountOpen() {
		f.T.Fatalf("the feeds have %d reservations, expected %d", len(kinds), len(m.Endings)+m.CountOpen())
	}
	for key := range kinds {
		ending, _, err := f.GetEnding(key)
		expected, hasEnded := m.Endings[key]
		if !hasEnded && errors.Is(err, blocklog.ErrNotFound) {
			continue
		}
		if err != nil || ending.Outcome != expected {
			f.T.Fatalf("the ending of %v is %+v with error %v, expected %+v", key, ending, err, expected)
		}
		reservation, _, err := f.GetEntry(key)
		require.NoError(f.T, err)
		sequence, original, proof := reservation.Transfer.Kind.String()+" "+ending.Transfer.Kind.String()+" ", reservation.Transfer, require.Value(f.GetEndingProof(key))
		sequences := map[protocol.FirmID]string{original.Debit.Firm(): sequence}
		if original.Kind == protocol.TransferReservation {
			sequences[original.Credit.Firm()] = sequence
		}
		if fmt.Sprint(kinds[key]) != fmt.Sprint(sequences) {
			f.T.Fatalf("the feeds have %v of %v, expected %v", kinds[key], key, sequences)
		}
		if proof.Transfer.Debit != original.Debit || proof.Transfer.Credit != original.Credit || proof.Transfer.Currency != original.Currency ||
			proof.Transfer.Kind != protocol.TransferPost && proof.Transfer.Amount != original.Amount {
			f.T.Fatalf("the ending of %+v is proved as %+v", original, proof)
		}
		for _, proof := range []*protocol.EntryProof{proof, require.Value(f.GetEntryProof(key))} {
			require.NoError(f.T, verify.VerifyEntryProof(f.network, &require.Value(f.GetBlock(proof.Position.Height)).Header, proof))
		}
	}
}

func (f *fixture) describeEntriesAndMovements() string {
	var text strings.Builder
	for height := uint64(1); height <= f.Head().Header.Height; height++ {
		for _, outcome := range require.Value(f.ListOutcomes(height)) {
			entry := require.Value(f.GetEntryAt(outcome.Position))
			if entry.Outcome != outcome {
				f.T.Fatalf("the entry at %v is %+v, expected %+v", outcome.Position, entry.Outcome, outcome)
			}
			fmt.Fprintln(&text, outcome, entry.GetOwner(), entry.Timestamp)
		}
	}
	for firm := range protocol.FirmID(ledgertest.FirmCount) {
		balances := make(map[protocol.AccountID]protocol.Amount)
		for _, movement := range require.Value(f.ReadFeed(firm, 0, 10_000)).Movements {
			if balances[movement.Account] += movement.Amount; movement.Balance != ledgertest.InitialBalance+balances[movement.Account] {
				f.T.Fatalf("the balance of %+v is not the sum of the account's movements", movement)
			}
			fmt.Fprintln(&text, movement.Cursor, movement.Position, movement.Account, movement.Amount, movement.Transfer != nil && movement.Transfer.Kind == protocol.TransferPlain)
		}
	}
	return text.String()
}

func TestPendingTransfersFollowTheModelThroughRestartsRebuildsSyncsAndArchives(t *testing.T) {
	runPendingModelWithRecoveries(t, false)
}

func TestMessagesFollowTheModelThroughRestartsRebuildsSyncsAndArchives(t *testing.T) {
	require.SkipInShortMode(t)
	runPendingModelWithRecoveries(t, true)
}

func runPendingModelWithRecoveries(t *testing.T, sendsMessages bool) {
	t.Parallel()
	h := &variedHistory{fixture: newFixture(t, smallLimits)}
	builder := ledgertest.NewBuilder(t, h.Secrets, recordingChain{h})
	m := ledgertest.NewPendingModel(&builder)
	m.SendsMessages = sendsMessages
	requireModel := func(f *fixture) {
		t.Helper()
		view, _ := f.getView()
		m.RequireState(f, view)
		f.requireStateTable(h.describeStateTable(), "after a recovery")
	}
	for step := range 44 {
		m.CommitRandomBlock(m.Random.IntN(60))
		if step > 8 && step%5 == 0 {
			synced := h.openEmpty()
			synced.catchUp(h.blocks[:m.Random.IntN(step-8)])
			h.importCheckpoint(synced)
			synced.catchUp(h.blocks)
			requireModel(synced)
			require.NoError(t, synced.Close())
		}
		if step%7 == 6 {
			h.indexWriter.waitForWrite()
			require.NoError(t, errors.Join(h.disk.Remove(restartPointPath), h.disk.SyncDirectory(testDirectory+"/"+indexName)))
		}
		if step%7 == 6 || step%7 == 2 {
			h.reopen()
		}
		requireModel(h.fixture)
	}
	h.requireMessageFeeds(m.Messages)
	if count := m.ResultCounts[protocol.ResultDelivered]; sendsMessages && count < 300 {
		t.Errorf("%d messages were delivered, expected at least 300", count)
	}
	h.requireEndings(m)
	expected := h.describeEntriesAndMovements()
	synced := h.openEmpty()
	h.importCheckpoint(synced)
	synced.catchUp(h.blocks)
	synced.restoreBlocks(h.blocks)
	require.NoError(t, synced.runHistorySteps(&ledgerPeers{peer: h.Ledger}))
	h.useStore(openTestStore(t, memfs.New(), "a"))
	require.NoError(t, h.runHistorySteps(new(ledgerPeers)))
	for _, f := range []*fixture{synced, h.fixture} {
		f.requireEndings(m)
		f.requireMessageFeeds(m.Messages)
		if f.describeEntriesAndMovements() != expected || f.floor.getHeight() < 24 {
			t.Errorf("with the floor at height %d, the answers differ or too little is archived", f.floor.getHeight())
		}
	}
}

func TestPostIsAMovementThatCanBeReturned(t *testing.T) {
	f := newFixture(t, smallLimits)
	payer, payee := ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0)
	reservation := f.NewReservation(payer, payee, 700, 99)
	f.RequireResult(protocol.ResultReserved, f.BuildPayment(reservation))
	account, _, err := f.GetAccount(payer)
	page, _, listErr := f.ListCurrentAccounts(payer, 2)
	if err != nil || listErr != nil || account.Balance != ledgertest.InitialBalance || account.Reserved != 700 || page.Accounts[0] != account || page.Accounts[1].Reserved != 0 {
		t.Fatalf("the account is %+v, and is listed in %+v, expected its whole balance with 700 reserved; the errors are %v and %v", account, page, err, listErr)
	}
	late := f.BuildPost(reservation, 1)
	f.RequireResults([]protocol.Result{protocol.ResultSettled, protocol.ResultUnknownReservation}, f.BuildPost(reservation, 300), late)
	proof := require.Value(f.GetEndingProof(reservation.GetPaymentKey()))
	original := protocol.NewOriginalProof(&f.Head().Header, proof)
	f.RequireResults([]protocol.Result{protocol.ResultReturnExceedsOriginal, protocol.ResultSettled}, f.BuildReturn(original, 301), f.BuildReturn(original, 100))
	var lines []string
	for _, movement := range require.Value(f.ReadStatement(query.StatementQuery{Account: payer, FromHeight: 1, ToHeight: 3, Limit: 9})).Movements {
		paid := movement.Transfer.GetPaymentKey().ID == reservation.ID || *movement.Transfer.ReturnOf == reservation.ID
		lines = append(lines, fmt.Sprint(movement.Transfer.Kind, movement.Amount, movement.Balance, paid))
	}
	if actual := strings.Join(lines, ", "); actual != "post -300 700 true, return 100 800 true" {
		t.Errorf("the statement has %s, expected the post and the return, which both name the reservation", actual)
	}
	payerRejections, payeeRejections := require.Value(f.ListRejections(1, 0, 9)).Entries, require.Value(f.ListRejections(2, 0, 9)).Entries
	if len(payerRejections) != 0 || len(payeeRejections) != 2 || payeeRejections[0].Key != late.EntryKey(0) {
		t.Errorf("the firms have %d and %d rejections, expected only the payee's late post and first return", len(payerRejections), len(payeeRejections))
	}
	endingKey := execution.GetEndingKey(reservation.GetPaymentKey())
	if _, _, err := f.GetEntry(endingKey); !errors.Is(err, blocklog.ErrNotFound) || f.HasEntry(endingKey) {
		t.Errorf("the key of the ending gives error %v, expected no entry", err)
	}
}

func TestReturnCannotSpendReservedFunds(t *testing.T) {
	f := newFixture(t, smallLimits)
	payment := f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 50)
	f.CommitTransactions(f.BuildPayment(payment), f.BuildPayment(f.NewReservation(payment.Credit, payment.Debit, ledgertest.InitialBalance+10, 99)))
	original := f.proveOriginal(payment.GetPaymentKey())
	f.RequireResults([]protocol.Result{protocol.ResultInsufficientFunds, protocol.ResultSettled}, f.BuildReturn(original, 41), f.BuildReturn(original, 40))
}

func TestOpenReservationsAreListedInPages(t *testing.T) {
	f := newFixture(t, smallLimits)
	var reservations []protocol.Transfer
	for index := range uint64(7) {
		reservations = append(reservations, f.NewReservation(ledgertest.NewAccount(1, index), ledgertest.NewAccount(2, 0), 1, 99-index))
	}
	f.CommitTransactions(f.BuildPayment(reservations...), f.BuildVoid(reservations[3]))
	lists := map[bool]query.PendingList{false: query.OutgoingReservations, true: query.IncomingReservations}
	for firm, isIncoming := range map[protocol.FirmID]bool{1: false, 2: true} {
		var numbers []uint64
		for next, hasMore := (execution.ListCursor{}), true; hasMore; {
			page := require.Value(f.ListPending(firm, lists[isIncoming], next, 2))
			for _, reservation := range page.Transfers {
				numbers = append(numbers, reservation.Debit.Number())
			}
			next, hasMore = page.Next, page.HasMore
		}
		if isIncoming {
			slices.Sort(numbers)
			slices.Reverse(numbers)
		}
		if opposite := require.Value(f.ListPending(firm, lists[!isIncoming], execution.ListCursor{}, 2)); fmt.Sprint(numbers) != "[6 5 4 2 1 0]" || len(opposite.Transfers) > 0 {
			t.Errorf("firm %d lists the debit accounts %v, and %d reservations in the other direction", firm, numbers, len(opposite.Transfers))
		}
	}
}

func TestAnswerThatArrivesEarlySeesTheBlocksUpToItsExecution(t *testing.T) {
	for delay := range uint64(12) {
		f := newFixture(t, smallLimits)
		payer, payee := ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0)
		opened, ended := f.NewReservation(payer, payee, 1, 99), f.NewReservation(payer, payee, 1, 99)
		f.CommitTransactions(f.BuildPayment(ended))
		early := f.BuildBatch(f.BuildPost(opened, 1), f.BuildPost(ended, 1))
		require.NoError(t, f.AddBatch(early))
		f.CommitTransactions(f.BuildPayment(opened), f.BuildVoid(ended))
		f.CommitUntil(2 + delay)
		if outcomes := f.CommitBlock(early); outcomes[0].Result != protocol.ResultSettled || outcomes[1].Result != protocol.ResultUnknownReservation {
			t.Errorf("after %d blocks the outcomes are %+v, expected settled and unknown_reservation", delay, outcomes)
		}
	}
}
