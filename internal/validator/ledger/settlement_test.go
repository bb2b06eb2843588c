package ledger

import (
	"math"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const resultSettled = protocol.ResultSettled

// proveOriginal returns the attachment of a committed transfer, after checking its proof as a receipt does.
func (f *fixture) proveOriginal(key protocol.TransferKey) protocol.OriginalProof {
	f.T.Helper()
	proof := require.Value(f.GetEntryProof(key))
	header := &require.Value(f.GetBlock(proof.Position.Height)).Header
	require.NoError(f.T, verify.VerifyEntryProof(f.network, header, proof))
	return protocol.NewOriginalProof(header, proof)
}

func TestReturnsTogetherNeverExceedTheirOriginal(t *testing.T) {
	const exceeds = protocol.ResultReturnExceedsOriginal
	f := newFixture(t, smallLimits)
	payer, payee := ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0)
	payment, other := f.BuildPayment(f.NewTransfer(payer, payee, 100)), f.BuildPayment(f.NewTransfer(payer, payee, 7))
	f.CommitTransactions(other, payment)
	original := f.proveOriginal(payment.EntryKey(0))
	first := f.BuildReturn(original, 60)
	f.RequireResults([]protocol.Result{resultSettled, exceeds, exceeds, resultSettled},
		first, first, f.BuildReturn(original, 41), f.BuildReturn(original, math.MaxInt64), f.BuildReturn(original, 30))
	f.RequireResult(resultSettled, f.BuildReturn(f.proveOriginal(other.EntryKey(0)), 7))

	// A return that fails for another cause uses none of the amount.
	f.RequireResults([]protocol.Result{resultSettled, protocol.ResultInsufficientFunds, resultSettled},
		f.BuildPayment(f.NewTransfer(payee, payee+1, ledgertest.InitialBalance+10)), f.BuildReturn(original, 10), f.BuildPayment(f.NewTransfer(payee+1, payee, ledgertest.InitialBalance+10)))

	// The total moves to the sorted runs, and survives a restart.
	f.CommitUntil(20)
	f.reopen()
	f.RequireResults([]protocol.Result{exceeds, resultSettled, exceeds}, f.BuildReturn(original, 11), f.BuildReturn(original, 10), f.BuildReturn(original, 1))
	f.RequireBalance(payer, ledgertest.InitialBalance)
	if amount, _, err := f.GetReturnedAmount(protocol.Position{Height: 1, Index: 1}); err != nil || amount != 100 {
		t.Errorf("returned amount is %d with error %v, expected 100", amount, err)
	}
	if returned := f.proveOriginal(first.EntryKey(0)).Transfer; *returned.ReturnOf != original.Transfer.ID {
		t.Errorf("the return's receipt names %s, expected %s", returned.ReturnOf, original.Transfer.ID)
	}
}

func TestReturnNeedsTheProofOfASettledOriginal(t *testing.T) {
	f := newFixture(t, smallLimits)
	payment, overdraft := f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 100)), f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 5000))
	f.CommitTransactions(payment, overdraft)
	valid := f.proveOriginal(payment.EntryKey(0))
	larger, misplaced, malformed := valid, valid, valid
	larger.Transfer.Amount, misplaced.Index, malformed.Header = 200, 1, []byte{0xff}
	proofs := []protocol.OriginalProof{larger, misplaced, malformed, f.proveOriginal(overdraft.EntryKey(0))}
	for _, height := range []uint64{0, 1, 7, 1000, math.MaxUint64} {
		leaf := protocol.HashEntry(f.network, protocol.Hash{}, protocol.HashTransfer(f.network, 1, &larger.Transfer), resultSettled)
		proofs = append(proofs, protocol.NewOriginalProof(&protocol.Header{Height: height, EntryCount: 1, EntriesRoot: leaf}, &protocol.EntryProof{Transfer: larger.Transfer}))
	}
	for _, proof := range proofs {
		f.RequireResult(protocol.ResultUnknownOriginal, f.BuildReturn(proof, 1))
	}
	byPayer := *f.BuildReturn(valid, 1)
	byPayer.Firm = 1
	f.RequireNoPosition(f.FinishTransaction(byPayer, f.Secrets.Firms[1].Payment))
	f.RequireBalance(ledgertest.NewAccount(2, 0), ledgertest.InitialBalance+100)
}

// One validator executes a block while its parent is uncommitted, and another afterwards.
func TestReturnOfAnUncommittedParentHasOneResult(t *testing.T) {
	early, late := newFixture(t, smallLimits), newFixture(t, smallLimits)
	payment := late.BuildPayment(late.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 100))
	parentBlock := late.commitBatches(late.BuildBatch(payment))
	valid, sibling := late.proveOriginal(payment.EntryKey(0)), parentBlock.Header
	sibling.Proposer++
	ofSibling := protocol.NewOriginalProof(&sibling, require.Value(late.GetEntryProof(payment.EntryKey(0))))
	childBlock := late.commitBatches(late.BuildBatch(late.BuildReturn(ofSibling, 100), late.BuildReturn(valid, 100)))
	grandchildBlock := late.commitBatches(late.BuildBatch(late.BuildReturn(valid, 1)))

	var parent *execution.Execution
	var results []protocol.Result
	for _, block := range []testBlock{parentBlock, childBlock, grandchildBlock} {
		parent = require.Value(early.executeBlock(parent, block.batches...))
		require.NoError(t, parent.CheckHeader(&block.Header))
		parent.SetBlockHash(block.Header.Hash(early.network))
		for _, outcome := range parent.Outcomes {
			results = append(results, outcome.Result)
		}
	}
	if expected := []protocol.Result{resultSettled, protocol.ResultUnknownOriginal, resultSettled, protocol.ResultReturnExceedsOriginal}; !slices.Equal(results, expected) {
		t.Errorf("results are %v, expected %v", results, expected)
	}
}

func TestAllLegsSettleOrNoneDoes(t *testing.T) {
	const rejected, insufficient = protocol.ResultGroupRejected, protocol.ResultInsufficientFunds
	f := newFixture(t, smallLimits)
	f.RequireResults([]protocol.Result{rejected, insufficient}, f.BuildGroup(nil, f.BuildExchange(100, ledgertest.EuroCreditLimit+1)...))
	f.RequireResults([]protocol.Result{insufficient, rejected}, f.BuildGroup(nil, f.BuildExchange(ledgertest.InitialBalance+1, 1)...))
	unknown := f.BuildExchange(1, 1)
	unknown[1].Credit += 50
	f.RequireResults([]protocol.Result{rejected, protocol.ResultUnknownCreditAccount}, f.BuildGroup(nil, unknown...))
	f.RequireBalance(ledgertest.NewAccount(1, 0), ledgertest.InitialBalance)

	exchange := f.BuildGroup(nil, f.BuildExchange(100, 90)...)
	f.RequireResults([]protocol.Result{resultSettled, resultSettled}, exchange, exchange)
	f.RequireNoPosition(exchange)
	f.RequireBalance(ledgertest.NewAccount(2, 0), ledgertest.InitialBalance+100)
	f.RequireBalance(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount), 90)

	// Each leg finds the balances that the earlier ones leave.
	first, second := ledgertest.NewAccount(3, 0), ledgertest.NewAccount(4, 0)
	f.RequireResults([]protocol.Result{rejected, insufficient}, f.BuildGroup(nil, f.NewTransfer(first, second, 600), f.NewTransfer(first, second, 600)))
	f.RequireResults([]protocol.Result{resultSettled, resultSettled}, f.BuildGroup(nil, f.NewTransfer(first, second, 600), f.NewTransfer(second, first, 1600)))
	f.RequireBalance(second, 0)

	f.reopen()
	leg := f.proveOriginal(exchange.EntryKey(1))
	if *leg.Transfer.Group != *exchange.Transfers[1].Group {
		t.Errorf("the leg's receipt has group %v, expected %v", leg.Transfer.Group, exchange.Transfers[1].Group)
	}
	f.RequireResult(resultSettled, f.BuildReturn(leg, 90))
}

func TestAgentFundsAndDefundsWithinItsLimits(t *testing.T) {
	const exceeded = protocol.ResultAgentLimitExceeded
	f, account := newFixture(t, smallLimits), ledgertest.NewAccount(1, 0)
	deposit := f.BuildFunding(account, 2000)
	f.RequireNoPosition(deposit)
	f.RequireResults([]protocol.Result{resultSettled, resultSettled, exceeded, resultSettled, exceeded}, f.BuildGovernance(f.BuildAppointment(2000, 4500)),
		deposit, deposit, f.BuildFunding(account, 2001), f.BuildFunding(account+1, 2000), f.BuildFunding(account, 501))
	f.RequireResults([]protocol.Result{resultSettled, protocol.ResultInsufficientFunds, protocol.ResultUnknownCreditAccount, protocol.ResultCurrencyMismatch},
		f.BuildFunding(account, -2000), f.BuildFunding(account, -1001), f.BuildFunding(account+50, 1), f.BuildFunding(ledgertest.NewAccount(1, ledgertest.FirstEuroAccount), 1))
	byOtherFirm := *f.BuildFunding(account, 1)
	byOtherFirm.Firm = 1
	f.RequireNoPosition(f.FinishTransaction(byOtherFirm, f.Secrets.Firms[1].Payment))

	f.CommitUntil(20)
	f.reopen()
	f.RequireResults([]protocol.Result{exceeded, resultSettled}, f.BuildFunding(account, 501), f.BuildFunding(account, 500))
	f.RequireBalance(account, ledgertest.InitialBalance+500)
	movement := require.Value(f.ReadFeed(1, 0, 1)).Movements[0]
	if movement.Transfer != nil || movement.Amount != 2000 || movement.AgentFirm != ledgertest.AgentFirm || string(movement.AgentTransfer.Reference) != "deposit" {
		t.Errorf("the first movement is %+v, expected the deposit", movement)
	}
	if page := require.Value(f.ReadFeed(ledgertest.AgentFirm, 0, 10)); len(page.Movements) != 0 {
		t.Errorf("the agent's feed has %d movements, expected 0", len(page.Movements))
	}
	f.proveOriginal(deposit.EntryKey(0))

	nextDay := f.BuildBatch(f.BuildFunding(account, 2000))
	require.NoError(t, f.AddBatch(nextDay))
	for timestamp, expected := range map[protocol.Time]protocol.Result{execution.MillisPerDay - 1: exceeded, execution.MillisPerDay: resultSettled} {
		if result := require.Value(f.Execute(nil, timestamp, 0, protocol.Manifest{nextDay.Hash})).Outcomes[0].Result; result != expected {
			t.Errorf("result at time %d is %s, expected %s", timestamp, result, expected)
		}
	}
}

// activateVersion2 commits blocks until the next one has protocol version 2.
func (f *fixture) activateVersion2() {
	proposal := f.BuildProposal()
	proposal.Description = f.DescribeUpgrade(protocol.Version2)
	f.RequireResult(resultSettled, f.WrapGovernance(f.ApproveProposal(proposal, 5)))
	for f.Head().Registry.Version != protocol.Version2 {
		f.commitBatches()
	}
}

func TestVersion1SkipsExtendedTransfers(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	payment := f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 100))
	f.CommitTransactions(payment)
	f.RequireResult(protocol.ResultMalformedOperation, f.BuildGovernance(f.BuildAppointment(1, 1)))
	extended := []*protocol.Transaction{f.BuildReturn(f.proveOriginal(payment.EntryKey(0)), 100), f.BuildGroup(nil, f.BuildExchange(1, 1)...), f.BuildFunding(ledgertest.NewAccount(1, 0), 1)}
	f.RequireResults([]protocol.Result{resultSettled}, append(extended, f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(3, 0), ledgertest.NewAccount(4, 0), 1)))...)

	// Their IDs are unused, and an original of version 1 can be returned.
	f.activateVersion2()
	f.RequireResults([]protocol.Result{resultSettled, resultSettled, resultSettled}, extended...)
}

// The lists span blocks without postings, the sorted runs and the memtables.
func TestListsHaveEveryRejectionAndProposal(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	var rejections, proposals []protocol.TransferKey
	for index := range 24 {
		if index == 8 {
			f.activateVersion2()
			proposals = append(proposals, protocol.TransferKey{})
		}
		overdraft, proposal := f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1<<40)), f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(1, 0), 1))
		f.CommitTransactions(f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(2, 0), ledgertest.NewAccount(1, 0), 1<<40)), overdraft, proposal,
			f.WrapGovernance(f.ApproveProposal(f.BuildProposal(), 1)), f.BuildAdministration(1, ledgertest.BuildOpening(ledgertest.NewAccount(1, uint64(1000+index)), 1)))
		rejections, proposals = append(rejections, overdraft.EntryKey(0)), append(proposals, proposal.EntryKey(0))
	}
	for _, limit := range []int{1, 5, 100} {
		listKeys := func(readPage func(query.Cursor) (*query.EntryPage, error)) (listed []protocol.TransferKey) {
			for page := (&query.EntryPage{HasMore: true}); page.HasMore; {
				page = require.Value(readPage(page.Next))
				for _, entry := range page.Entries {
					listed = append(listed, entry.Key)
				}
			}
			return listed
		}
		if listed := listKeys(func(start query.Cursor) (*query.EntryPage, error) { return f.ListRejections(1, start, limit) }); !slices.Equal(listed, rejections) {
			t.Errorf("limit %d: rejections are %v, expected %v", limit, listed, rejections)
		}
		listed := listKeys(func(start query.Cursor) (*query.EntryPage, error) { return f.ListProposals(start, limit) })
		if len(listed) != len(proposals) || !slices.Equal(listed[:8], proposals[:8]) || !slices.Equal(listed[9:], proposals[9:]) {
			t.Errorf("limit %d: proposals are %v, expected %v with the activation at index 8", limit, listed, proposals)
		}
	}
}

func TestListedAccountsMatchTheirStatements(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.commitRandomBlocks(12)
	for _, height := range []uint64{0, 3, 11, 12} {
		var accounts []query.Account
		for page := (&query.AccountPage{Next: ledgertest.NewAccount(1, 0), HasMore: true}); page.HasMore; {
			page = require.Value(f.ListAccounts(f.Head().Registry, page.Next, height, 4))
			accounts = append(accounts, page.Accounts...)
		}
		if len(accounts) != ledgertest.DollarAccountCount+5 {
			t.Fatalf("firm 1 has %d accounts, expected %d", len(accounts), ledgertest.DollarAccountCount+5)
		}
		for _, account := range accounts {
			if expected := require.Value(f.ReadStatement(query.StatementQuery{Account: account.ID, FromHeight: 1, ToHeight: height})).ClosingBalance; account.Balance != expected {
				t.Errorf("%s has balance %d at height %d, expected %d", account.ID, account.Balance, height, expected)
			}
		}
	}
}
