package chaintest

import (
	"encoding/hex"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// buildSettlementVectors returns a transaction of each extended kind, and receipts of their first transfers.
func buildSettlementVectors(upgraded *Ledger) []section {
	network, original := upgraded.Network, upgraded.BuildReceipt(3, 1)
	payment, expiry := &original.Entry.Transfer, upgraded.BuildTransaction(3).Expiry
	var vectors []object
	var receiptCases []ReceiptCase
	add := func(name string, transaction *protocol.Transaction, vector object) {
		transaction.Expiry, vector["transfers"] = expiry, transaction.Transfers
		vectors = append(vectors, describeTransaction(network, name, transaction, protocol.RolePayment, vector))
		receiptCases = append(receiptCases, buildExtendedReceiptCases(upgraded, name, transaction)...)
	}
	add("return", &protocol.Transaction{
		Firm: 2, Transfers: []protocol.Transfer{protocol.NewReturn(protocol.TransferID{15: 1}, payment, 500, []byte("overpaid"))},
		Attachments: &protocol.Attachments{Originals: []protocol.OriginalProof{protocol.NewOriginalProof(&original.Block.Header, &original.Entry)}},
	}, object{"original": object{"header": original.Block.Header, "entry": original.Entry}})

	counterLeg := protocol.Transfer{ID: protocol.TransferID{15: 2}, Debit: payment.Credit + 1, Credit: payment.Debit + 1, Currency: protocol.Currency{'C', 'H', 'F'}, Amount: 2300}
	group, approverKey := protocol.Group{Expiry: expiry, Legs: []protocol.Transfer{*payment, counterLeg}}, DeriveFirmKey(2, protocol.RolePayment)
	approval := require.Value(group.Approve(network, 2, approverKey))
	add("group", require.Value(group.BuildTransaction(network, 1, []protocol.Approval{approval})),
		object{"legs": group.Legs, "approval": approval, "approval_seed": hex.EncodeToString(approverKey.Seed())})

	add("funding", &protocol.Transaction{Firm: 3, Transfers: []protocol.Transfer{protocol.NewFunding(protocol.TransferID{15: 3}, payment.Debit, currency, 9000, []byte("wire 7731"))}}, object{})
	add("defunding", &protocol.Transaction{Firm: 3, Transfers: []protocol.Transfer{protocol.NewDefunding(protocol.TransferID{15: 4}, payment.Debit, currency, 800, nil)}}, object{})

	decorated := upgraded.BuildReceipt(3, 1)
	decorated.Entry.Transfer.ReturnOf = &counterLeg.ID
	receiptCases = append(receiptCases, ReceiptCase{Name: "plain_transfer_with_return_of", Receipt: decorated, Cause: verify.ErrInvalidEntryProof})
	return []section{{"settlement_transactions", vectors}, {"settlement_receipt_cases", receiptCases}}
}

// buildExtendedReceiptCases makes the transaction's first transfer the only entry of a certified block at height 17.
func buildExtendedReceiptCases(upgraded *Ledger, name string, transaction *protocol.Transaction) []ReceiptCase {
	network, draft := upgraded.Network, upgraded.Fork(16).NewDraft(2000)
	valid := upgraded.BuildReceipt(17, 0)
	entry := &valid.Entry
	entry.Firm, entry.Transfer, entry.Salt, entry.Path = transaction.Firm, transaction.Transfers[0], transaction.DeriveEntrySalt(network, 0), []protocol.Hash{}
	draft.Header.EntryCount = 1
	draft.Header.EntriesRoot = protocol.HashEntry(network, entry.Salt, transaction.HashEntryContent(network, 0), entry.Result)
	valid.Block = draft.Certify().CertifiedHeader
	plain := *valid
	plain.Entry.Transfer.Kind, plain.Entry.Transfer.ReturnOf, plain.Entry.Transfer.Group = protocol.TransferPlain, nil, nil
	return []ReceiptCase{{Name: name, Receipt: valid}, {Name: name + "_shown_as_plain", Receipt: &plain, Cause: verify.ErrInvalidEntryProof}}
}
