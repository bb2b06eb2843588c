package ledger

import (
	"math"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const (
	resultSettled = protocol.ResultSettled
	agentFirm     = 5
)

// proveOriginal returns the attachment of a committed transfer, after checking its proof as a receipt does.
func (f *fixture) proveOriginal(key protocol.TransferKey) protocol.OriginalProof {
	f.t.Helper()
	proof := require.Value(f.GetEntryProof(key))
	header := &require.Value(f.GetBlock(proof.Position.Height)).Header
	require.NoError(f.t, verify.VerifyEntryProof(f.network, header, proof))
	return protocol.NewOriginalProof(header, proof)
}

func (f *fixture) buildReturn(original protocol.OriginalProof, amount protocol.Amount) *protocol.Transaction {
	firm := original.Transfer.Credit.Firm()
	return f.finishTransaction(protocol.Transaction{
		Firm: firm, Transfers: []protocol.Transfer{protocol.NewReturn(f.newID(), &original.Transfer, amount, []byte("return"))},
		Attachments: &protocol.Attachments{Originals: []protocol.OriginalProof{original}},
	}, f.secrets.Firms[firm].Payment)
}

// buildGroup is submitted by the firm of the first leg. alter, unless nil, changes the transaction before its encoding.
func (f *fixture) buildGroup(alter func(*protocol.Transaction), legs ...protocol.Transfer) *protocol.Transaction {
	group, submitter := protocol.Group{Expiry: math.MaxInt64, Legs: legs}, legs[0].Debit.Firm()
	var approvals []protocol.Approval
	for _, firm := range group.ListFirms() {
		approvals = append(approvals, require.Value(group.Approve(f.network, firm, f.secrets.Firms[firm].Payment)))
	}
	transaction := require.Value(group.BuildTransaction(f.network, submitter, approvals))
	if alter != nil {
		alter(transaction)
	}
	return f.finishTransaction(*transaction, f.secrets.Firms[submitter].Payment)
}

func (f *fixture) buildAppointment(maxAmount, dailyLimit protocol.Amount) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetSettlementAgent, Agent: &protocol.SettlementAgent{
		Currency: dollar, Firm: agentFirm, PublicKey: keys.GetPublicKey(f.secrets.Firms[agentFirm].Payment), MaxAmount: maxAmount, DailyLimit: dailyLimit,
	}}
}

// buildFunding defunds if amount is negative.
func (f *fixture) buildFunding(account protocol.AccountID, amount protocol.Amount) *protocol.Transaction {
	transfer := protocol.NewFunding(f.newID(), account, dollar, amount, []byte("deposit"))
	if amount < 0 {
		transfer = protocol.NewDefunding(transfer.ID, account, dollar, -amount, []byte("withdrawal"))
	}
	return f.finishTransaction(protocol.Transaction{Firm: agentFirm, Transfers: []protocol.Transfer{transfer}}, f.secrets.Firms[agentFirm].Payment)
}

func TestReturnsTogetherNeverExceedTheirOriginal(t *testing.T) {
	const exceeds = protocol.ResultReturnExceedsOriginal
	f := newFixture(t, smallLimits)
	payer, payee := newAccount(1, 0), newAccount(2, 0)
	payment, other := f.buildPayment(f.newTransfer(payer, payee, 100)), f.buildPayment(f.newTransfer(payer, payee, 7))
	f.commitTransactions(other, payment)
	original := f.proveOriginal(payment.EntryKey(0))
	first := f.buildReturn(original, 60)
	f.requireResults([]protocol.Result{resultSettled, exceeds, exceeds, resultSettled},
		first, first, f.buildReturn(original, 41), f.buildReturn(original, math.MaxInt64), f.buildReturn(original, 30))
	f.requireResult(resultSettled, f.buildReturn(f.proveOriginal(other.EntryKey(0)), 7))

	// A return that fails for another cause uses none of the amount.
	f.requireResults([]protocol.Result{resultSettled, protocol.ResultInsufficientFunds, resultSettled},
		f.buildPayment(f.newTransfer(payee, payee+1, initialBalance+10)), f.buildReturn(original, 10), f.buildPayment(f.newTransfer(payee+1, payee, initialBalance+10)))

	// The total moves to the sorted runs, and survives a restart.
	f.commitUntil(20)
	f.reopen()
	f.requireResults([]protocol.Result{exceeds, resultSettled, exceeds}, f.buildReturn(original, 11), f.buildReturn(original, 10), f.buildReturn(original, 1))
	f.requireBalance(payer, initialBalance)
	if amount, _, err := f.GetReturnedAmount(protocol.Position{Height: 1, Index: 1}); err != nil || amount != 100 {
		t.Errorf("returned amount is %d with error %v, expected 100", amount, err)
	}
	if returned := f.proveOriginal(first.EntryKey(0)).Transfer; *returned.ReturnOf != original.Transfer.ID {
		t.Errorf("the return's receipt names %s, expected %s", returned.ReturnOf, original.Transfer.ID)
	}
}

func TestReturnNeedsTheProofOfASettledOriginal(t *testing.T) {
	f := newFixture(t, smallLimits)
	payment, overdraft := f.buildPayment(f.newTransfer(newAccount(1, 0), newAccount(2, 0), 100)), f.buildPayment(f.newTransfer(newAccount(1, 0), newAccount(2, 0), 5000))
	f.commitTransactions(payment, overdraft)
	valid := f.proveOriginal(payment.EntryKey(0))
	larger, misplaced, malformed := valid, valid, valid
	larger.Transfer.Amount, misplaced.Index, malformed.Header = 200, 1, []byte{0xff}
	proofs := []protocol.OriginalProof{larger, misplaced, malformed, f.proveOriginal(overdraft.EntryKey(0))}
	for _, height := range []uint64{0, 1, 7, 1000, math.MaxUint64} {
		leaf := protocol.HashEntry(f.network, protocol.Hash{}, protocol.HashTransfer(f.network, 1, &larger.Transfer), resultSettled)
		proofs = append(proofs, protocol.NewOriginalProof(&protocol.Header{Height: height, EntryCount: 1, EntriesRoot: leaf}, &protocol.EntryProof{Transfer: larger.Transfer}))
	}
	for _, proof := range proofs {
		f.requireResult(protocol.ResultUnknownOriginal, f.buildReturn(proof, 1))
	}
	byPayer := *f.buildReturn(valid, 1)
	byPayer.Firm = 1
	f.requireNoPosition(f.finishTransaction(byPayer, f.secrets.Firms[1].Payment))
	f.requireBalance(newAccount(2, 0), initialBalance+100)
}

// One validator executes a block while its parent is uncommitted, and another afterwards.
func TestReturnOfAnUncommittedParentHasOneResult(t *testing.T) {
	early, late := newFixture(t, smallLimits), newFixture(t, smallLimits)
	payment := late.buildPayment(late.newTransfer(newAccount(1, 0), newAccount(2, 0), 100))
	parentBlock := late.commitBatches(late.buildBatch(payment))
	valid, sibling := late.proveOriginal(payment.EntryKey(0)), parentBlock.Header
	sibling.Proposer++
	ofSibling := protocol.NewOriginalProof(&sibling, require.Value(late.GetEntryProof(payment.EntryKey(0))))
	childBlock := late.commitBatches(late.buildBatch(late.buildReturn(ofSibling, 100), late.buildReturn(valid, 100)))
	grandchildBlock := late.commitBatches(late.buildBatch(late.buildReturn(valid, 1)))

	var parent *Execution
	var results []protocol.Result
	for _, block := range []testBlock{parentBlock, childBlock, grandchildBlock} {
		parent = require.Value(early.executeBlock(parent, block.batches...))
		require.NoError(t, parent.CheckHeader(&block.Header))
		parent.SetBlockHash(block.Header.Hash(early.network))
		for _, outcome := range parent.outcomes {
			results = append(results, outcome.Result)
		}
	}
	if expected := []protocol.Result{resultSettled, protocol.ResultUnknownOriginal, resultSettled, protocol.ResultReturnExceedsOriginal}; !slices.Equal(results, expected) {
		t.Errorf("results are %v, expected %v", results, expected)
	}
}

// buildExchange returns the legs in which firm 1 pays dollars, and firm 2 euros.
func (f *fixture) buildExchange(dollars, euros protocol.Amount) []protocol.Transfer {
	euroLeg := f.newTransfer(newAccount(2, firstEuroAccount), newAccount(1, firstEuroAccount), euros)
	euroLeg.Currency = euro
	return []protocol.Transfer{f.newTransfer(newAccount(1, 0), newAccount(2, 0), dollars), euroLeg}
}

func TestAllLegsSettleOrNoneDoes(t *testing.T) {
	const rejected, insufficient = protocol.ResultGroupRejected, protocol.ResultInsufficientFunds
	f := newFixture(t, smallLimits)
	f.requireResults([]protocol.Result{rejected, insufficient}, f.buildGroup(nil, f.buildExchange(100, euroCreditLimit+1)...))
	f.requireResults([]protocol.Result{insufficient, rejected}, f.buildGroup(nil, f.buildExchange(initialBalance+1, 1)...))
	unknown := f.buildExchange(1, 1)
	unknown[1].Credit += 50
	f.requireResults([]protocol.Result{rejected, protocol.ResultUnknownCreditAccount}, f.buildGroup(nil, unknown...))
	f.requireBalance(newAccount(1, 0), initialBalance)

	exchange := f.buildGroup(nil, f.buildExchange(100, 90)...)
	f.requireResults([]protocol.Result{resultSettled, resultSettled}, exchange, exchange)
	f.requireNoPosition(exchange)
	f.requireBalance(newAccount(2, 0), initialBalance+100)
	f.requireBalance(newAccount(1, firstEuroAccount), 90)

	// Each leg finds the balances that the earlier ones leave.
	first, second := newAccount(3, 0), newAccount(4, 0)
	f.requireResults([]protocol.Result{rejected, insufficient}, f.buildGroup(nil, f.newTransfer(first, second, 600), f.newTransfer(first, second, 600)))
	f.requireResults([]protocol.Result{resultSettled, resultSettled}, f.buildGroup(nil, f.newTransfer(first, second, 600), f.newTransfer(second, first, 1600)))
	f.requireBalance(second, 0)

	f.reopen()
	leg := f.proveOriginal(exchange.EntryKey(1))
	if *leg.Transfer.Group != *exchange.Transfers[1].Group {
		t.Errorf("the leg's receipt has group %v, expected %v", leg.Transfer.Group, exchange.Transfers[1].Group)
	}
	f.requireResult(resultSettled, f.buildReturn(leg, 90))
}

func TestGroupWithAnIneligibleLegTakesNoPosition(t *testing.T) {
	f := newFixture(t, smallLimits)
	legs := f.buildExchange(100, 90)
	approve := func(group protocol.Group, signer protocol.FirmID) func(*protocol.Transaction) {
		return func(transaction *protocol.Transaction) {
			transaction.Attachments.Approvals[0] = require.Value(group.Approve(f.network, 2, f.secrets.Firms[signer].Payment))
		}
	}
	for name, alter := range map[string]func(*protocol.Transaction){
		"another firm's key": approve(protocol.Group{Expiry: math.MaxInt64, Legs: legs}, 1),
		"other legs":         approve(protocol.Group{Expiry: math.MaxInt64, Legs: []protocol.Transfer{f.buildExchange(200, 90)[0], legs[1]}}, 2),
		"an earlier expiry":  approve(protocol.Group{Expiry: 1, Legs: legs}, 2),
		"expired": func(transaction *protocol.Transaction) {
			approve(protocol.Group{Expiry: 1, Legs: legs}, 2)(transaction)
			transaction.Expiry = 1
		},
	} {
		batch := f.buildBatch(f.buildGroup(alter, legs...))
		require.NoError(t, f.AddBatch(batch))
		if f.HasNewTransfer(batch.Hash, getTimestamp(99)) || f.commitBatches(batch).Header.EntryCount != 0 {
			t.Errorf("%s: the group counts as new, or took a position", name)
		}
	}

	// The second leg's ID is used in the same block, and then in an earlier one.
	group := f.buildGroup(nil, legs...)
	f.requireResults([]protocol.Result{resultSettled}, f.buildPayment(legs[1]), group)
	f.requireNoPosition(group)
	f.requireBalance(newAccount(1, 0), initialBalance)
	f.requireResult(resultSettled, f.buildPayment(legs[0]))
}

func TestAgentFundsAndDefundsWithinItsLimits(t *testing.T) {
	const exceeded = protocol.ResultAgentLimitExceeded
	f, account := newFixture(t, smallLimits), newAccount(1, 0)
	deposit := f.buildFunding(account, 2000)
	f.requireNoPosition(deposit)
	f.requireResults([]protocol.Result{resultSettled, resultSettled, exceeded, resultSettled, exceeded}, f.buildGovernance(f.buildAppointment(2000, 4500)),
		deposit, deposit, f.buildFunding(account, 2001), f.buildFunding(account+1, 2000), f.buildFunding(account, 501))
	f.requireResults([]protocol.Result{resultSettled, protocol.ResultInsufficientFunds, protocol.ResultUnknownCreditAccount, protocol.ResultCurrencyMismatch},
		f.buildFunding(account, -2000), f.buildFunding(account, -1001), f.buildFunding(account+50, 1), f.buildFunding(newAccount(1, firstEuroAccount), 1))
	byOtherFirm := *f.buildFunding(account, 1)
	byOtherFirm.Firm = 1
	f.requireNoPosition(f.finishTransaction(byOtherFirm, f.secrets.Firms[1].Payment))

	f.commitUntil(20)
	f.reopen()
	f.requireResults([]protocol.Result{exceeded, resultSettled}, f.buildFunding(account, 501), f.buildFunding(account, 500))
	f.requireBalance(account, initialBalance+500)
	movement := require.Value(f.ReadFeed(1, 0, 1)).Movements[0]
	if movement.Transfer != nil || movement.Amount != 2000 || movement.AgentFirm != agentFirm || string(movement.AgentTransfer.Reference) != "deposit" {
		t.Errorf("the first movement is %+v, expected the deposit", movement)
	}
	if page := require.Value(f.ReadFeed(agentFirm, 0, 10)); len(page.Movements) != 0 {
		t.Errorf("the agent's feed has %d movements, expected 0", len(page.Movements))
	}
	f.proveOriginal(deposit.EntryKey(0))

	nextDay := f.buildBatch(f.buildFunding(account, 2000))
	require.NoError(t, f.AddBatch(nextDay))
	for timestamp, expected := range map[protocol.Time]protocol.Result{millisPerDay - 1: exceeded, millisPerDay: resultSettled} {
		if result := require.Value(f.Execute(nil, timestamp, protocol.Manifest{nextDay.Hash})).outcomes[0].Result; result != expected {
			t.Errorf("result at time %d is %s, expected %s", timestamp, result, expected)
		}
	}
}

func TestAgentLosesItsAuthority(t *testing.T) {
	f, account := newFixture(t, smallLimits), newAccount(1, 0)
	removal := protocol.Action{Type: protocol.ActionRemoveSettlementAgent, Currency: dollar}
	foreignKey := f.buildAppointment(1, 1)
	foreignKey.Agent.Firm = 4
	f.requireResult(protocol.ResultUnknownKey, f.buildGovernance(foreignKey))
	f.requireResult(protocol.ResultInvalidAction, f.buildGovernance(f.buildAppointment(2, 1)))
	f.requireResult(protocol.ResultInvalidAction, f.buildGovernance(removal))
	f.requireResult(protocol.ResultActionNotPermitted, f.buildAdministration(agentFirm, f.buildAppointment(1, 1)))

	f.requireResult(resultSettled, f.buildGovernance(f.buildAppointment(1, 1), removal))
	f.requireNoPosition(f.buildFunding(account, 1))
	f.requireResult(resultSettled, f.buildGovernance(f.buildAppointment(1, 1), f.buildAppointment(5, 100), protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 2}))
	f.requireResults([]protocol.Result{resultSettled, protocol.ResultFirmSuspended}, f.buildFunding(account, 5), f.buildFunding(newAccount(2, 0), 5))
	revocation := buildKeyAction(protocol.ActionRevokeKey, getFirmKey(protocol.RolePayment, f.secrets.Firms[agentFirm].Payment))
	f.requireResults([]protocol.Result{resultSettled}, f.buildAdministration(agentFirm, revocation), f.buildFunding(account, 1))
}

// activateVersion2 commits blocks until the next one has protocol version 2.
func (f *fixture) activateVersion2() {
	proposal := f.buildProposal()
	proposal.Description = f.describeUpgrade(protocol.Version2)
	f.requireResult(resultSettled, f.wrapGovernance(f.approveProposal(proposal, 5)))
	for f.Head().Registry.Version != protocol.Version2 {
		f.commitBatches()
	}
}

func TestVersion1SkipsExtendedTransfers(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	payment := f.buildPayment(f.newTransfer(newAccount(1, 0), newAccount(2, 0), 100))
	f.commitTransactions(payment)
	f.requireResult(protocol.ResultMalformedOperation, f.buildGovernance(f.buildAppointment(1, 1)))
	extended := []*protocol.Transaction{f.buildReturn(f.proveOriginal(payment.EntryKey(0)), 100), f.buildGroup(nil, f.buildExchange(1, 1)...), f.buildFunding(newAccount(1, 0), 1)}
	f.requireResults([]protocol.Result{resultSettled}, append(extended, f.buildPayment(f.newTransfer(newAccount(3, 0), newAccount(4, 0), 1)))...)

	// Their IDs are unused, and an original of version 1 can be returned.
	f.activateVersion2()
	f.requireResults([]protocol.Result{resultSettled, resultSettled, resultSettled}, extended...)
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
		overdraft, proposal := f.buildPayment(f.newTransfer(newAccount(1, 0), newAccount(2, 0), 1<<40)), f.buildGovernance(buildAdjustment(protocol.ActionFund, newAccount(1, 0), 1))
		f.commitTransactions(f.buildPayment(f.newTransfer(newAccount(2, 0), newAccount(1, 0), 1<<40)), overdraft, proposal,
			f.wrapGovernance(f.approveProposal(f.buildProposal(), 1)), f.buildAdministration(1, buildOpening(newAccount(1, uint64(1000+index)), 1)))
		rejections, proposals = append(rejections, overdraft.EntryKey(0)), append(proposals, proposal.EntryKey(0))
	}
	for _, limit := range []int{1, 5, 100} {
		listKeys := func(readPage func(Cursor) (*EntryPage, error)) (listed []protocol.TransferKey) {
			for page := (&EntryPage{HasMore: true}); page.HasMore; {
				page = require.Value(readPage(page.Next))
				for _, entry := range page.Entries {
					listed = append(listed, entry.Key)
				}
			}
			return listed
		}
		if listed := listKeys(func(start Cursor) (*EntryPage, error) { return f.ListRejections(1, start, limit) }); !slices.Equal(listed, rejections) {
			t.Errorf("limit %d: rejections are %v, expected %v", limit, listed, rejections)
		}
		listed := listKeys(func(start Cursor) (*EntryPage, error) { return f.ListProposals(start, limit) })
		if len(listed) != len(proposals) || !slices.Equal(listed[:8], proposals[:8]) || !slices.Equal(listed[9:], proposals[9:]) {
			t.Errorf("limit %d: proposals are %v, expected %v with the activation at index 8", limit, listed, proposals)
		}
	}
}

func TestListedAccountsMatchTheirStatements(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.commitRandomBlocks(12)
	for _, height := range []uint64{0, 3, 11, 12} {
		var accounts []Account
		for page := (&AccountPage{Next: newAccount(1, 0), HasMore: true}); page.HasMore; {
			page = require.Value(f.ListAccounts(f.Head().Registry, page.Next, height, 4))
			accounts = append(accounts, page.Accounts...)
		}
		if len(accounts) != dollarAccountCount+5 {
			t.Fatalf("firm 1 has %d accounts, expected %d", len(accounts), dollarAccountCount+5)
		}
		for _, account := range accounts {
			if expected := require.Value(f.ReadStatement(StatementQuery{Account: account.ID, FromHeight: 1, ToHeight: height})).ClosingBalance; account.Balance != expected {
				t.Errorf("%s has balance %d at height %d, expected %d", account.ID, account.Balance, height, expected)
			}
		}
	}
}
