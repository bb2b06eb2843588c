package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// model is a reference implementation of transfers and funding, with no index and no overflow.
type model struct {
	network   protocol.Network
	accounts  map[protocol.AccountID]*query.Account
	initial   map[protocol.AccountID]protocol.Amount
	entries   map[protocol.TransferKey]*query.Entry
	outcomes  [][]execution.Outcome // by height minus 1
	movements []query.Movement      // without cursors
	sequence  uint64
}

func newModel() *model {
	genesis := ledgertest.GetNetwork().Genesis
	m := &model{
		network: genesis.Hash(), accounts: make(map[protocol.AccountID]*query.Account),
		initial: make(map[protocol.AccountID]protocol.Amount), entries: make(map[protocol.TransferKey]*query.Entry),
	}
	for _, accounts := range genesis.State.Accounts {
		for offset := range protocol.AccountID(accounts.Count) {
			id := accounts.First + offset
			m.accounts[id], m.initial[id] = &query.Account{ID: id, Currency: accounts.Currency, Balance: accounts.Balance, CreditLimit: accounts.CreditLimit}, accounts.Balance
		}
	}
	return m
}

func addAmounts(left, right protocol.Amount) *big.Int {
	return new(big.Int).Add(big.NewInt(int64(left)), big.NewInt(int64(right)))
}

func (m *model) moveAmount(entry *query.Entry, id protocol.AccountID, amount protocol.Amount) {
	account := m.accounts[id]
	account.Balance += amount
	m.movements = append(m.movements, query.Movement{
		Position: entry.Position, Timestamp: entry.Timestamp, Account: id, Currency: account.Currency,
		Amount: amount, Balance: account.Balance, Transfer: entry.Transfer,
	})
}

func (m *model) applyTransfer(entry *query.Entry) protocol.Result {
	transfer := entry.Transfer
	debit, credit := m.accounts[transfer.Debit], m.accounts[transfer.Credit]
	switch {
	case debit == nil:
		return protocol.ResultUnknownDebitAccount
	case credit == nil:
		return protocol.ResultUnknownCreditAccount
	case debit.Currency != transfer.Currency || credit.Currency != transfer.Currency:
		return protocol.ResultCurrencyMismatch
	case addAmounts(debit.Balance, debit.CreditLimit).Cmp(big.NewInt(int64(transfer.Amount))) < 0:
		return protocol.ResultInsufficientFunds
	case !addAmounts(credit.Balance, transfer.Amount).IsInt64():
		return protocol.ResultBalanceOverflow
	}
	m.moveAmount(entry, debit.ID, -transfer.Amount)
	m.moveAmount(entry, credit.ID, transfer.Amount)
	return protocol.ResultSettled
}

// applyOperation models valid administration, and funding that fails only for its sequence.
func (m *model) applyOperation(entry *query.Entry) protocol.Result {
	if entry.Operation.Kind == protocol.OperationAdministration {
		return protocol.ResultSettled
	}
	var governance protocol.Governance
	if codec.Decode(entry.Operation.Payload, &governance) != nil || governance.Proposal.Sequence != m.sequence {
		return protocol.ResultWrongSequence
	}
	m.sequence++
	for _, action := range governance.Proposal.Actions {
		if action.Type == protocol.ActionDefund {
			action.Amount = -action.Amount
		}
		m.moveAmount(entry, action.Account, action.Amount)
	}
	return protocol.ResultSettled
}

// applyBlock returns the block's entries root.
func (m *model) applyBlock(batches []*protocol.Batch) protocol.Hash {
	height := uint64(len(m.outcomes) + 1)
	outcomes, leaves := []execution.Outcome{}, []protocol.Hash{}
	var remaining, successors []protocol.Transaction
	for _, batch := range batches {
		for _, transaction := range batch.Transactions {
			if transaction.Predecessor == nil {
				remaining = append(remaining, transaction)
			} else {
				successors = append(successors, transaction)
			}
		}
	}
	remaining = append(remaining, successors...)
	isReady := func(transaction protocol.Transaction) bool {
		return transaction.Predecessor == nil || m.entries[protocol.TransferKey{Firm: transaction.Firm, ID: transaction.Predecessor.ID}] != nil
	}
	for next := slices.IndexFunc(remaining, isReady); next >= 0; next = slices.IndexFunc(remaining, isReady) {
		transaction := remaining[next]
		remaining = slices.Delete(remaining, next, next+1)
		secrets := ledgertest.GetNetwork().Firms[transaction.Firm]
		for index := range transaction.EntryCount() {
			entry := &query.Entry{Timestamp: ledgertest.GetTimestamp(height), Operation: transaction.Operation, Outcome: execution.Outcome{
				Key: transaction.EntryKey(index), Position: protocol.Position{Height: height, Index: uint32(len(leaves))},
				ContentHash: transaction.HashEntryContent(m.network, index),
			}}
			apply, isAuthorized := m.applyOperation, transaction.PublicKey == keys.GetPublicKey(secrets.Administration)
			if transaction.Operation == nil {
				entry.Transfer, apply = &transaction.Transfers[index], m.applyTransfer
				isAuthorized = transaction.PublicKey == keys.GetPublicKey(secrets.Payment) && entry.Transfer.Debit.Firm() == transaction.Firm
			}
			if isAuthorized && transaction.Expiry >= entry.Timestamp && m.entries[entry.Key] == nil {
				entry.Result = apply(entry)
				m.entries[entry.Key], outcomes = entry, append(outcomes, entry.Outcome)
				leaves = append(leaves, protocol.HashEntry(m.network, transaction.DeriveEntrySalt(m.network, index), entry.ContentHash, entry.Result))
			}
		}
	}
	m.outcomes = append(m.outcomes, outcomes)
	return protocol.ComputeMerkleRoot(m.network, leaves)
}

func buildModel(blocks []testBlock) *model {
	m := newModel()
	for _, block := range blocks {
		m.applyBlock(block.batches)
	}
	return m
}

// readAllPages joins the pages of readPage, and clears the cursors after it checks their order.
func readAllPages(readPage func(start query.Cursor) (*query.MovementPage, error)) (movements []query.Movement, err error) {
	for start, hasMore := query.Cursor(0), true; hasMore; {
		page, err := readPage(start)
		if err != nil {
			return nil, err
		}
		for _, movement := range page.Movements {
			if movement.Cursor < start || movement.Cursor >= page.Next {
				return nil, fmt.Errorf("cursor %d is outside %d to %d", movement.Cursor, start, page.Next)
			}
			start, movement.Cursor = movement.Cursor+1, 0
			movements = append(movements, movement)
		}
		start, hasMore = page.Next, page.HasMore
	}
	return movements, nil
}

func (m *model) selectMovements(matches func(query.Movement) bool) (selected []query.Movement) {
	for _, movement := range m.movements {
		if matches(movement) {
			selected = append(selected, movement)
		}
	}
	return selected
}

func (m *model) getBalanceBefore(id protocol.AccountID, height uint64) protocol.Amount {
	for _, movement := range slices.Backward(m.movements) {
		if movement.Account == id && movement.Position.Height < height {
			return movement.Balance
		}
	}
	return m.initial[id]
}

// compareState returns the first difference in accounts and entries between the model and f.
func (m *model) compareState(f *fixture) error {
	if height := f.Head().Header.Height; height != uint64(len(m.outcomes)) {
		return fmt.Errorf("height is %d, expected %d", height, len(m.outcomes))
	}
	for id, expected := range m.accounts {
		if actual, _, err := f.GetAccount(id); err != nil || actual != *expected {
			return fmt.Errorf("account is %+v, expected %+v: %w", actual, *expected, err)
		}
	}
	for key, expected := range m.entries {
		if actual, _, err := f.GetEntry(key); err != nil || !reflect.DeepEqual(actual, expected) {
			return fmt.Errorf("entry is %+v, expected %+v: %w", actual, expected, err)
		}
	}
	if _, _, err := f.GetEntry(protocol.TransferKey{ID: protocol.TransferID{1}}); !errors.Is(err, blocklog.ErrNotFound) {
		return fmt.Errorf("unknown ID gives no blocklog.ErrNotFound: %w", err)
	}
	return nil
}

// compareHistory returns the first difference in outcomes, proofs, feeds and statements.
func (m *model) compareHistory(f *fixture) error {
	for index, expected := range m.outcomes {
		height := uint64(index + 1)
		if actual, err := f.ListOutcomes(height); err != nil || !slices.Equal(actual, expected) {
			return fmt.Errorf("outcomes of block %d differ: %w", height, err)
		}
		if actual, _, err := f.FindHeight(ledgertest.GetTimestamp(height) - protocol.Time(index%2)); err != nil || actual != height-uint64(index%2) {
			return fmt.Errorf("height for the time of block %d is %d: %w", height, actual, err)
		}
		if len(expected) > 0 {
			if err := m.checkProof(f, m.entries[expected[f.Random.IntN(len(expected))].Key]); err != nil {
				return err
			}
		}
	}
	for firm := range protocol.FirmID(ledgertest.FirmCount) {
		actual, err := readAllPages(func(start query.Cursor) (*query.MovementPage, error) {
			return f.ReadFeed(firm, start, 1+f.Random.IntN(40))
		})
		if expected := m.selectMovements(func(movement query.Movement) bool { return movement.Account.Firm() == firm }); err != nil || !reflect.DeepEqual(actual, expected) {
			return fmt.Errorf("feed of firm %d differs, with %d movements, expected %d: %w", firm, len(actual), len(expected), err)
		}
	}
	for range 60 {
		query := query.StatementQuery{Account: ledgertest.NewAccount(protocol.FirmID(f.Random.IntN(ledgertest.FirmCount)), f.Random.Uint64N(4)), ToHeight: f.Random.Uint64N(uint64(len(m.outcomes)) + 1)}
		query.FromHeight = f.Random.Uint64N(query.ToHeight + 2)
		if err := m.checkStatement(f, query); err != nil {
			return fmt.Errorf("statement %+v: %w", query, err)
		}
	}
	return nil
}

func (m *model) checkProof(f *fixture, entry *query.Entry) error {
	if entry.Transfer == nil {
		return nil
	}
	proof, err := f.GetEntryProof(entry.Key)
	if err != nil {
		return err
	}
	block, err := f.GetBlock(entry.Position.Height)
	if err != nil {
		return err
	}
	if proof.Position != entry.Position || !reflect.DeepEqual(&proof.Transfer, entry.Transfer) {
		return fmt.Errorf("proof is %+v, expected entry %+v", proof, entry)
	}
	leaf := protocol.HashEntry(m.network, proof.Salt, protocol.HashTransfer(m.network, proof.Firm, &proof.Transfer), proof.Result)
	return protocol.VerifyMerklePath(m.network, block.Header.EntriesRoot, leaf, proof.Position.Index, block.Header.EntryCount, proof.Path)
}

func (m *model) checkStatement(f *fixture, request query.StatementQuery) error {
	opening, closing := m.getBalanceBefore(request.Account, request.FromHeight), m.getBalanceBefore(request.Account, request.ToHeight+1)
	actual, err := readAllPages(func(start query.Cursor) (*query.MovementPage, error) {
		request.Start, request.Limit = start, 1+f.Random.IntN(10)
		statement, err := f.ReadStatement(request)
		if err != nil {
			return nil, err
		}
		if statement.OpeningBalance != opening || statement.ClosingBalance != closing {
			return nil, fmt.Errorf("balances are %d and %d, expected %d and %d", statement.OpeningBalance, statement.ClosingBalance, opening, closing)
		}
		return &statement.MovementPage, nil
	})
	expected := m.selectMovements(func(movement query.Movement) bool {
		return movement.Account == request.Account && movement.Position.Height >= request.FromHeight && movement.Position.Height <= request.ToHeight
	})
	if err == nil && !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("it differs, with %d movements, expected %d", len(actual), len(expected))
	}
	return err
}

// workload generates transactions with every transfer result, retries, conflicts and invalid authority.
type workload struct {
	*fixture
	sent []protocol.Transfer
}

func (w *workload) generateTransfer(firm protocol.FirmID) protocol.Transfer {
	random := w.Random
	otherFirm := protocol.FirmID(random.IntN(ledgertest.FirmCount))
	transfer := w.NewTransfer(ledgertest.NewAccount(firm, random.Uint64N(1+random.Uint64N(ledgertest.DollarAccountCount+1))), ledgertest.NewAccount(otherFirm, random.Uint64N(1+random.Uint64N(ledgertest.DollarAccountCount+3))), 1+protocol.Amount(random.IntN(900)))
	switch random.IntN(12) {
	case 0:
		transfer.Debit, transfer.Credit, transfer.Currency = ledgertest.NewAccount(firm, ledgertest.FirstEuroAccount), ledgertest.NewAccount(otherFirm, ledgertest.FirstEuroAccount+1), ledgertest.Euro
	case 1:
		transfer.Credit = ledgertest.NewAccount(otherFirm, ledgertest.FirstEuroAccount)
	case 2:
		side := random.Uint64N(2)
		transfer.Debit, transfer.Credit, transfer.Currency = ledgertest.NewAccount(0, ledgertest.FullAccount+side), ledgertest.NewAccount(0, ledgertest.FullAccount+1-side), ledgertest.Pound
		transfer.Amount = []protocol.Amount{5, 11, math.MaxInt64 - 10, math.MaxInt64}[random.IntN(4)]
	case 3, 4:
		if len(w.sent) > 0 {
			transfer = w.sent[len(w.sent)-1-random.IntN(1+random.IntN(len(w.sent)))]
			transfer.Amount = max(1, transfer.Amount-protocol.Amount(random.IntN(2)))
		}
	case 5:
		transfer.Reference = make([]byte, 1+random.IntN(protocol.MaxReferenceBytes))
		_, _ = w.Source.Read(transfer.Reference)
	}
	if transfer.Debit == transfer.Credit {
		transfer.Credit++
	}
	w.sent = append(w.sent, transfer)
	return transfer
}

func (w *workload) generateTransaction() *protocol.Transaction {
	if w.Random.IntN(60) == 0 {
		account := ledgertest.NewAccount(protocol.FirmID(w.Random.IntN(ledgertest.FirmCount)), w.Random.Uint64N(3))
		return w.BuildGovernance(
			protocol.Action{Type: protocol.ActionFund, Account: account, Currency: ledgertest.Dollar, Amount: 700},
			protocol.Action{Type: protocol.ActionDefund, Account: account, Currency: ledgertest.Dollar, Amount: 200},
		)
	}
	transaction := protocol.Transaction{Transfers: []protocol.Transfer{w.generateTransfer(protocol.FirmID(w.Random.IntN(ledgertest.FirmCount)))}}
	transaction.Firm = transaction.Transfers[0].Debit.Firm()
	for w.Random.IntN(3) == 0 && len(transaction.Transfers) < 8 {
		transaction.Transfers = append(transaction.Transfers, w.generateTransfer(transaction.Firm))
	}
	key := w.Secrets.Firms[transaction.Firm].Payment
	switch w.Random.IntN(20) {
	case 0:
		key = w.Secrets.Firms[transaction.Firm].Administration
	case 1:
		key = w.Secrets.Firms[(transaction.Firm+1)%ledgertest.FirmCount].Payment
	case 2, 3:
		transaction.Expiry = ledgertest.GetTimestamp(w.Head().Header.Height+1+w.Random.Uint64N(3)) - protocol.Time(w.Random.IntN(2))
	}
	if w.Random.IntN(3) == 0 && w.Head().Registry.Version.Rules().AllowsPredecessors {
		// Most predecessors are recent transfers of the firm, which may be in this transaction, in no block, or in an earlier one.
		for _, sent := range slices.Backward(w.sent) {
			if transaction.Predecessor = (&protocol.Predecessor{ID: sent.ID}); sent.Debit.Firm() == transaction.Firm && w.Random.IntN(4) == 0 {
				break
			}
		}
	}
	return w.FinishTransaction(transaction, key)
}

func (w *workload) generateBatch() *protocol.Batch {
	transactions := make([]*protocol.Transaction, 1+w.Random.IntN(1+w.Random.IntN(80)))
	for index := range transactions {
		transactions[index] = w.generateTransaction()
	}
	w.Random.Shuffle(len(transactions), reflect.Swapper(transactions))
	return w.BuildBatch(transactions...)
}

// selectBatches returns up to 3 batches. Some arrived many blocks ago, or are already certified.
func (w *workload) selectBatches(earlier *[]*protocol.Batch) (batches []*protocol.Batch) {
	held := w.generateBatch()
	require.NoError(w.T, w.AddBatch(held))
	*earlier = append(*earlier, held)
	for range w.Random.IntN(4) {
		batch := (*earlier)[len(*earlier)-1-w.Random.IntN(min(12, len(*earlier)))]
		if w.Random.IntN(2) == 0 {
			batch = w.generateBatch()
		}
		if !slices.Contains(batches, batch) {
			batches = slices.Insert(batches, w.Random.IntN(len(batches)+1), batch)
		}
	}
	return batches
}

func runModelTest(t *testing.T, seed uint64, limits limits, stepCount int) (*fixture, *model) {
	f, expected := newFixture(t, limits), newModel()
	f.SetSeed(seed)
	w := &workload{fixture: f}
	var earlier []*protocol.Batch
	for range stepCount {
		// A chain of speculative executions, with a competing block that must leave no trace.
		var chain []*execution.Execution
		var parent *execution.Execution
		parentHash := f.Head().Hash
		for range 1 + f.Random.IntN(3) {
			_, err := f.executeBlock(parent, w.selectBatches(&earlier)...)
			require.NoError(t, err)
			batches := w.selectBatches(&earlier)
			parent, err = f.executeBlock(parent, batches...)
			require.NoError(t, err)
			header := protocol.Header{Parent: parentHash}
			parent.FillHeader(&header)
			parentHash = header.Hash(f.network)
			parent.SetBlockHash(parentHash)
			if root := expected.applyBlock(batches); parent.EntriesRoot != root {
				t.Fatalf("block %d has entries root %s, expected %s", parent.Height, parent.EntriesRoot, root)
			}
			if chain = append(chain, parent); f.Random.IntN(2) == 0 {
				require.NoError(t, f.Commit(f.buildBlock(chain[0]), chain[0]))
				chain = chain[1:]
			}
		}
		f.DropBatch(earlier[len(earlier)-1].Hash)
		for _, execution := range chain {
			require.NoError(t, f.Commit(f.buildBlock(execution), execution))
		}
		if f.Random.IntN(12) == 0 {
			f.reopen()
			require.NoError(t, expected.compareState(f))
		}
	}
	require.NoError(t, expected.compareState(f))
	require.NoError(t, expected.compareHistory(f))
	return f, expected
}

func TestLedgerMatchesModel(t *testing.T) {
	require.SkipInShortMode(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed_", seed), func(t *testing.T) {
			t.Parallel()
			f, _ := runModelTest(t, seed, []limits{smallLimits, smallLimits, largeLimits}[seed%3], 35)
			require.NoError(t, f.Err())
		})
	}
}

func TestArchivedBlocksOfTheModelReplay(t *testing.T) {
	f, _ := runModelTest(t, 7, largeLimits, 15)
	replica := newFixture(t, largeLimits)
	for height := uint64(1); height <= f.Head().Header.Height; height++ {
		require.NoError(t, replica.commitHistoryBlock(require.Value(f.Archiver.readLocalBlock(t.Context(), height))))
	}
	if actual, expected := replica.Head().Hash, f.Head().Hash; actual != expected {
		t.Errorf("the replayed head is %s, expected %s", actual, expected)
	}
}

func TestModelComparisonDetectsDifferences(t *testing.T) {
	f, expected := runModelTest(t, 99, smallLimits, 6)
	expected.accounts[ledgertest.NewAccount(1, 1)].Balance++
	if expected.compareState(f) == nil {
		t.Error("a changed balance was not detected")
	}
	expected.movements = expected.movements[1:]
	if expected.compareHistory(f) == nil {
		t.Error("a missing movement was not detected")
	}
}
