package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// newMemberClient connects over TLS with firm's credential.
func (f *fixture) newMemberClient(firm protocol.FirmID) *client.Client {
	member := require.Value(client.New(client.Config{
		URLs: []string{f.tlsURL}, HTTPClient: f.connectTLS(f.secrets.Firms[firm].Access).HTTPClient, Network: f.network, Firm: firm,
		Signer: f.secrets.Firms[firm].Payment, Expiry: 100 * 365 * 24 * time.Hour, ReadAttempts: 1, AttemptTimeout: time.Minute,
	}))
	f.t.Cleanup(member.Close)
	return member
}

// signGroup has firm 0 submit legs, with an approval for firm 1 by the payment key of approver.
func (f *fixture) signGroup(approver protocol.FirmID, legs ...protocol.Transfer) *protocol.Transaction {
	group := protocol.Group{Expiry: farExpiry, Legs: legs}
	approval := require.Value(group.Approve(f.network, 1, f.secrets.Firms[approver].Payment))
	return f.signUnchecked(require.Value(group.BuildTransaction(f.network, 0, []protocol.Approval{approval})), f.secrets.Firms[0].Payment)
}

func (f *fixture) newLegs(firstAmount, secondAmount protocol.Amount) []protocol.Transfer {
	legs := []protocol.Transfer{f.newTransfer(firstAmount), f.newTransfer(secondAmount)}
	legs[1].Debit, legs[1].Credit = legs[1].Credit, legs[1].Debit
	return legs
}

// appointAgent commits the proposal that makes firm 3 the settlement agent.
func (f *fixture) appointAgent() {
	agent := &protocol.SettlementAgent{Currency: devnet.Currency, Firm: 3, PublicKey: keys.GetPublicKey(f.secrets.Firms[3].Payment), MaxAmount: 1000, DailyLimit: 5000}
	governance := protocol.Governance{Proposal: protocol.Proposal{Expiry: farExpiry, Actions: []protocol.Action{{Type: protocol.ActionSetSettlementAgent, Agent: agent}}}}
	for firm, secrets := range f.secrets.Firms {
		governance.Approvals = append(governance.Approvals, protocol.Approval{
			Firm: protocol.FirmID(firm), PublicKey: keys.GetPublicKey(secrets.Administration), Signature: signature.Sign(secrets.Administration, governance.Proposal.Digest(f.network)),
		})
	}
	operation := &protocol.Operation{ID: f.newID(), Kind: protocol.OperationGovernance, Payload: codec.Encode(&governance)}
	f.commitBlock(f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Operation: operation}, f.secrets.Firms[0].Administration))
}

func (f *fixture) signAsAgent(transfers ...protocol.Transfer) *protocol.Transaction {
	return f.signUnchecked(&protocol.Transaction{Firm: 3, Expiry: farExpiry, Transfers: transfers}, f.secrets.Firms[3].Payment)
}

// settleQueued commits the one transaction that send submits, and returns the error of send.
func (f *fixture) settleQueued(send func() error) error {
	result := make(chan error, 1)
	go func() { result <- send() }()
	f.commitBlock(f.takeQueue(1)...)
	return <-result
}

func TestPayeeReadsAndReturnsOnlyASettledTransfer(t *testing.T) {
	f := newFixture(t)
	payment, overdraft := f.sign(farExpiry, f.newTransfer(100)), f.sign(farExpiry, f.newTransfer(1<<60))
	f.commitBlock(payment, overdraft)
	payee, key := f.newMemberClient(1), payment.EntryKey(0)
	expectEqual(t, "amount", require.Value(payee.GetTransfer(t.Context(), key)).Transfer.Amount, 100)
	expectEqual(t, "receipt's firm", require.Value(payee.GetReceipt(t.Context(), key)).Entry.Firm, 0)
	_, err := payee.SignReturn(t.Context(), client.Return{ID: f.newID(), Original: overdraft.EntryKey(0)})
	expectEqual(t, "code for a rejected original", client.GetCode(err), client.CodeForbidden)
	_, err = f.newMemberClient(0).SignReturn(t.Context(), client.Return{ID: f.newID(), Original: key})
	expectEqual(t, "the payer cannot return", errors.Is(err, client.ErrNotReturnable), true)

	sendReturn := func(request client.Return) func() error {
		return func() error {
			_, err := payee.SendReturn(t.Context(), request)
			return err
		}
	}
	partial := client.Return{ID: f.newID(), Original: key, Amount: 30}
	f.check(f.settleQueued(sendReturn(partial)))
	f.check(sendReturn(partial)())
	rejection, _ := errors.AsType[*client.OutcomeError](f.settleQueued(sendReturn(client.Return{ID: f.newID(), Original: key})))
	expectEqual(t, "result of a second, full return", rejection.Outcome.Result, protocol.ResultReturnExceedsOriginal)
	expectEqual(t, "returned amount", require.Value(payee.GetReturnedAmount(t.Context(), key)).Amount, 30)
	movements := decodeReply[client.FeedPage](f, f.get("/v1/firms/0/feed")).Movements
	expectEqual(t, "original in the payer's feed", *movements[1].Transfer.ReturnOf, key.ID)
}

func TestGroupHasAnOutcomeForEachLeg(t *testing.T) {
	f := newFixture(t)
	first, second := f.newMemberClient(0), f.newMemberClient(1)
	var outcomes []client.Outcome
	sendGroup := func(sender, approver *client.Client, legs []protocol.Transfer) func() error {
		return func() (err error) {
			group := &protocol.Group{Expiry: farExpiry, Legs: legs}
			outcomes, err = sender.SendGroup(t.Context(), group, require.Value(approver.ApproveGroup(group)))
			return err
		}
	}
	legs := f.newLegs(5, 6)
	f.check(f.settleQueued(sendGroup(first, second, legs)))
	f.check(sendGroup(second, first, legs)())
	expectEqual(t, "the repeated group's second leg", fmt.Sprint(outcomes[1].Firm, outcomes[1].Position), "1 {1 1}")
	expectEqual(t, "status of a leg's receipt", f.get(fmt.Sprintf("/v1/transfers/1/%s/receipt", legs[1].ID)).status, http.StatusOK)
	rejection, _ := errors.AsType[*client.OutcomeError](f.settleQueued(sendGroup(first, second, f.newLegs(5, 1<<60))))
	expectEqual(t, "results", fmt.Sprint(outcomes[0].Result, rejection.Outcome.Result), "group_rejected insufficient_funds")

	// The second leg's ID is used while the group waits, and then before it is sent.
	legs = f.newLegs(5, 6)
	waiting := f.startSubmit(f.signGroup(1, legs...))
	f.takeQueue(1)
	f.commitBlock(f.sign(farExpiry, legs[1]))
	expectEqual(t, "codes while waiting", fmt.Sprint([]client.Code{(<-waiting).Code, (<-waiting).Code}), "[group_conflict id_conflict]")
	refusal, _ := errors.AsType[*client.OutcomeError](sendGroup(first, second, legs)())
	expectEqual(t, "codes", fmt.Sprint([]client.Code{outcomes[0].Code, refusal.Outcome.Code}), "[group_conflict id_conflict]")
}

func TestInvalidGroupIsRefusedWhole(t *testing.T) {
	f := newFixture(t)
	usedLegs, unknownAccount := f.newLegs(1, 1), f.newLegs(1, 1)
	f.commitBlock(f.sign(farExpiry, usedLegs[1]))
	unknownAccount[1].Credit += devnet.AccountsPerFirm
	otherExpiry := f.signGroup(1, f.newLegs(1, 1)...)
	otherExpiry.Expiry++
	for code, transaction := range map[client.Code]*protocol.Transaction{
		client.CodeUnauthorizedKey:      f.signGroup(0, usedLegs...), // and nothing shows that firm 1 used the ID
		client.CodeInvalidSignature:     f.signUnchecked(otherExpiry, f.secrets.Firms[0].Payment),
		client.CodeUnknownCreditAccount: f.signGroup(1, unknownAccount...),
	} {
		actual := f.request(f.connectTLS(f.secrets.Firms[0].Access), "/v1/transactions", strings.NewReader(encodeBody(transaction)))
		f.expectProblem(actual, code)
		expectEqual(t, "code of the second leg", actual.problem.Results[1].Code, code)
	}
}

func TestReportSumsPositionsAndFunding(t *testing.T) {
	f := newFixture(t)
	account := protocol.NewAccountID(1, 2)
	deposit := f.signAsAgent(protocol.NewFunding(f.newID(), account, devnet.Currency, 500, []byte("deposit")), protocol.NewDefunding(f.newID(), account, devnet.Currency, 20, nil))
	f.expectProblem(f.post("", deposit), client.CodeUnauthorizedKey)
	f.appointAgent()
	expectEqual(t, "status of funding", f.post("", deposit).status, http.StatusAccepted)
	legs, toThirdFirm := f.newLegs(100, 30), f.newLegs(0, 7)[1]
	toThirdFirm.Credit = protocol.NewAccountID(2, 0)
	overdraft := f.sign(farExpiry, f.newLegs(0, 1<<60)[1])
	f.commitBlock(deposit, f.sign(farExpiry, legs[0]), f.sign(farExpiry, legs[1], toThirdFirm), overdraft)
	f.commitBlock(f.sign(farExpiry, f.newTransfer(9999)))

	member := f.newMemberClient(1)
	report := require.Value(member.GetReport(t.Context(), client.ReportQuery{Firm: 1, FromHeight: 2, ToHeight: 2}))
	expectEqual(t, "positions", fmt.Sprint(report.Positions), "[{0 {USD 30 1 100 1 70}} {2 {USD 7 1 0 0 -7}}]")
	expectEqual(t, "funding", fmt.Sprint(report.Funding), "[{USD 20 1 500 1 480}]")
	var changes []protocol.Amount
	for _, balances := range report.Accounts {
		changes = append(changes, balances.ClosingBalance-balances.OpeningBalance)
	}
	expectEqual(t, "changes", fmt.Sprint(len(changes), changes[:4]), fmt.Sprint(devnet.AccountsPerFirm, " [0 63 480 0]"))
	f.expectProblem(f.get("/v1/firms/1/report?to_time=2100-01-01T00:00:00Z"), client.CodeCutoffNotReached)

	funding := decodeReply[client.FeedPage](f, f.get("/v1/firms/1/feed")).Movements[0].Funding
	expectEqual(t, "funding in the feed", fmt.Sprintf("%d %s", funding.Firm, funding.Reference), "3 deposit")
	expectEqual(t, "kind in the holder's receipt", require.Value(member.GetReceipt(t.Context(), deposit.EntryKey(1))).Entry.Transfer.Kind, protocol.TransferDefunding)
	expectEqual(t, "agents", len(decodeReply[client.Registry](f, f.get("/v1/registry")).SettlementAgents), 1)
	for _, path := range []string{"/v1/firms/1/report", "/v1/firms/1/rejections", "/v1/governance/history"} {
		expectEqual(t, "status of "+path, f.get(path).status, http.StatusOK)
	}
	rejections := require.Value(member.ListRejections(t.Context(), 1, client.ListQuery{})).Transfers
	expectEqual(t, "rejections", fmt.Sprint(len(rejections), rejections[0].ID), fmt.Sprint(1, overdraft.Transfers[0].ID))
	proposals := require.Value(member.ListProposals(t.Context(), client.ListQuery{})).Proposals
	expectEqual(t, "agent in the history", proposals[0].Proposal.Actions[0].Agent.Firm, 3)
	page := require.Value(member.ListAccounts(t.Context(), 1, 2, 3))
	expectEqual(t, "page of accounts", fmt.Sprint(page.Accounts[0].ID, len(page.Accounts), page.Next, page.HasMore), "F1-2 3 5 true")
}

func TestLongReportSendsWhiteSpaceWhileItSums(t *testing.T) {
	var elapsedSeconds atomic.Int64
	f := newFixture(t, func(config *Config) {
		config.WallClock = func() time.Time { return time.Unix(elapsedSeconds.Add(1), 0) }
	})
	var transactions []*protocol.Transaction
	for range 2*client.MaxPageLength + 1 {
		transactions = append(transactions, f.sign(farExpiry, f.newTransfer(2)))
	}
	f.commitBlock(transactions...)
	expectEqual(t, "start of the body", f.get("/v1/firms/1/report").body[:3], "  {")
	report := require.Value(f.newMemberClient(1).GetReport(t.Context(), client.ReportQuery{Firm: 1}))
	expectEqual(t, "positions", fmt.Sprint(report.Positions), "[{0 {USD 0 0 4002 2001 4002}}]")
}
