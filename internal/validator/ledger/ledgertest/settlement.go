package ledgertest

import (
	"math"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (b *Builder) BuildReturn(original protocol.OriginalProof, amount protocol.Amount) *protocol.Transaction {
	firm := original.Transfer.Credit.Firm()
	return b.FinishTransaction(protocol.Transaction{
		Firm: firm, Transfers: []protocol.Transfer{protocol.NewReturn(b.newID(), &original.Transfer, amount, []byte("return"))},
		Attachments: &protocol.Attachments{Originals: []protocol.OriginalProof{original}},
	}, b.Secrets.Firms[firm].Payment)
}

// BuildGroup is submitted by the firm of the first leg. alter, unless nil, changes the transaction before its encoding.
func (b *Builder) BuildGroup(alter func(*protocol.Transaction), legs ...protocol.Transfer) *protocol.Transaction {
	group, submitter := protocol.Group{Expiry: math.MaxInt64, Legs: legs}, legs[0].Debit.Firm()
	var approvals []protocol.Approval
	for _, firm := range group.ListFirms() {
		approvals = append(approvals, require.Value(group.Approve(b.NetworkHash, firm, b.Secrets.Firms[firm].Payment)))
	}
	transaction := require.Value(group.BuildTransaction(b.NetworkHash, submitter, approvals))
	if alter != nil {
		alter(transaction)
	}
	return b.FinishTransaction(*transaction, b.Secrets.Firms[submitter].Payment)
}

func (b *Builder) BuildAppointment(maxAmount, dailyLimit protocol.Amount) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetSettlementAgent, Agent: &protocol.SettlementAgent{
		Currency: Dollar, Firm: AgentFirm, PublicKey: keys.GetPublicKey(b.Secrets.Firms[AgentFirm].Payment), MaxAmount: maxAmount, DailyLimit: dailyLimit,
	}}
}

// BuildFunding defunds if amount is negative.
func (b *Builder) BuildFunding(account protocol.AccountID, amount protocol.Amount) *protocol.Transaction {
	transfer := protocol.NewFunding(b.newID(), account, Dollar, amount, []byte("deposit"))
	if amount < 0 {
		transfer = protocol.NewDefunding(transfer.ID, account, Dollar, -amount, []byte("withdrawal"))
	}
	return b.FinishTransaction(protocol.Transaction{Firm: AgentFirm, Transfers: []protocol.Transfer{transfer}}, b.Secrets.Firms[AgentFirm].Payment)
}

// BuildExchange returns the legs in which firm 1 pays dollars, and firm 2 euros.
func (b *Builder) BuildExchange(dollars, euros protocol.Amount) []protocol.Transfer {
	euroLeg := b.NewTransfer(NewAccount(2, FirstEuroAccount), NewAccount(1, FirstEuroAccount), euros)
	euroLeg.Currency = Euro
	return []protocol.Transfer{b.NewTransfer(NewAccount(1, 0), NewAccount(2, 0), dollars), euroLeg}
}
