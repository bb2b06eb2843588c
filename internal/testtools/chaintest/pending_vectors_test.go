package chaintest

import (
	"encoding/hex"

	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// pendingVectorHeight is that of a block of version 5.
const pendingVectorHeight = 46

func buildPendingVectors(ledger *Ledger) []section {
	network, payment, expiry := ledger.Network, ledger.BuildReceipt(3, 1).Entry.Transfer, ledger.BuildTransaction(3).Expiry
	preimage, deadline := network.Digest("example"), expiry+60_000
	reservation, queueable := protocol.NewReservation(payment, deadline, nil), protocol.NewQueueable(payment, deadline, protocol.PriorityNormal)
	newEnding := func(kind protocol.TransferKind) protocol.Transfer {
		ending := payment
		ending.Kind, ending.Reference = kind, nil
		return ending
	}
	var transactions, endings []object
	var cases []ReceiptCase
	for _, step := range []struct {
		name     string
		transfer protocol.Transfer
		result   protocol.Result
	}{
		{"reservation", reservation, protocol.ResultReserved},
		{"locked_reservation", protocol.NewReservation(payment, deadline, new(protocol.ComputeHashLock(preimage))), protocol.ResultReserved},
		{"post", protocol.NewPost(protocol.TransferID{15: 1}, &reservation, payment.Amount, nil), protocol.ResultSettled},
		{"partial_post_with_preimage", protocol.NewPost(protocol.TransferID{15: 2}, &reservation, 1, &preimage), protocol.ResultSettled},
		{"void", protocol.NewVoid(protocol.TransferID{15: 3}, &reservation), protocol.ResultVoided},
		{"release", newEnding(protocol.TransferRelease), protocol.ResultTimedOut},
		{"queueable", queueable, protocol.ResultQueued},
		{"urgent_queueable", protocol.NewQueueable(payment, deadline, protocol.PriorityUrgent), protocol.ResultSettled},
		{"low_queueable", protocol.NewQueueable(payment, deadline, protocol.PriorityLow), protocol.ResultQueued},
		{"cancellation", protocol.NewCancellation(protocol.TransferID{15: 4}, &queueable), protocol.ResultCancelled},
		{"settlement", newEnding(protocol.TransferSettlement), protocol.ResultSettled},
		{"discard", newEnding(protocol.TransferDiscard), protocol.ResultCancelled},
		{"message", protocol.NewMessage(protocol.TransferID{15: 5}, payment.Debit.Firm(), payment.Credit.Firm(), []byte("content")), protocol.ResultDelivered},
	} {
		entry := protocol.EntryProof{
			Firm: step.transfer.GetOwner(), Transfer: step.transfer, Result: step.result, Position: protocol.Position{Height: pendingVectorHeight}, Path: []protocol.Hash{},
		}
		if step.transfer.Kind.IsLedgerEnding() {
			position := protocol.Position{Height: pendingVectorHeight, Index: uint32(258 * len(endings))}
			endings = append(endings, object{
				"name": step.name, "firm": entry.Firm, "transfer": step.transfer, "content_hash": protocol.HashTransfer(network, entry.Firm, &step.transfer),
				"position": position, "salt": protocol.DeriveLedgerSalt(network, ledger.Genesis.State.Salt, position),
			})
			entry.Salt = protocol.DeriveLedgerSalt(network, ledger.Genesis.State.Salt, entry.Position)
		} else {
			transaction := &protocol.Transaction{Firm: entry.Firm, Expiry: expiry, Transfers: []protocol.Transfer{step.transfer}}
			transactions = append(transactions, describeTransaction(network, step.name, transaction, protocol.RolePayment, object{"transfers": transaction.Transfers}))
			entry.Salt = transaction.DeriveEntrySalt(network, 0)
		}
		cases = append(cases, buildPendingReceiptCases(ledger, step.name, entry)...)
	}
	return []section{{"pending_transactions", transactions}, {"ledger_endings", endings}, {"pending_receipt_cases", cases}, {"recall_contents", buildRecallContents(&payment)}}
}

func buildRecallContents(payment *protocol.Transfer) (contents []object) {
	for _, content := range []recall.Content{
		{Type: recall.TypeRequest, Reason: "DUPL", Text: "Paid twice: 12,50 €"}, {Type: recall.TypeAccepted}, {Type: recall.TypeRefused, Reason: "CUST"}, {Type: recall.TypePending},
	} {
		content.PayerFirm, content.OriginalID = payment.Debit.Firm(), payment.ID
		contents = append(contents, object{"content": content, "encoded": hex.EncodeToString(codec.Encode(&content))})
	}
	return contents
}

// buildPendingReceiptCases makes entry the only one of a certified block.
func buildPendingReceiptCases(ledger *Ledger, name string, entry protocol.EntryProof) []ReceiptCase {
	valid, draft := ledger.BuildSmallReceipt(pendingVectorHeight, 0), ledger.Fork(pendingVectorHeight-1).NewDraft(2000)
	draft.Header.EntryCount = 1
	draft.Header.EntriesRoot = protocol.HashEntry(ledger.Network, entry.Salt, protocol.HashTransfer(ledger.Network, entry.Firm, &entry.Transfer), entry.Result)
	valid.Block, valid.Entry = draft.Certify().CertifiedHeader, entry
	cases := []ReceiptCase{{Name: name, Receipt: valid}}
	switch altered := *valid; name {
	case "queueable":
		altered.Entry.Result = protocol.ResultSettled
		return append(cases, ReceiptCase{Name: "queued_shown_as_settled", Receipt: &altered, Cause: verify.ErrInvalidEntryProof})
	case "message":
		altered.Entry.Transfer.Amount = 1
		return append(cases, ReceiptCase{Name: "message_with_amount", Receipt: &altered, Cause: verify.ErrInvalidEntryProof})
	case "settlement":
		altered.Entry.Transfer.Priority = protocol.PriorityUrgent
		return append(cases, ReceiptCase{Name: "settlement_with_priority", Receipt: &altered, Cause: verify.ErrInvalidEntryProof})
	}
	return cases
}
