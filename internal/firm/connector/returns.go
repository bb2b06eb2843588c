package connector

import (
	"context"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// original names the payment that an instruction returns.
type original struct {
	key protocol.TransferKey
	// settled, unless nil, is the transfer that a search found with key. It lacks its reference, for which the request holds no memory.
	settled *protocol.Transfer
	// hasAccounts is set if the caller stated the return's accounts, which must then be the original's, reversed.
	hasAccounts bool
	// mayBeOther is set if the stated references are not unique, so that another search may find another original.
	mayBeOther bool
}

// readOriginal returns the record of returned with any ending applied, or nil if its ID is unknown.
func (c *Connector) readOriginal(ctx context.Context, returned *original) (*client.TransferRecord, error) {
	if returned.settled != nil {
		return &client.TransferRecord{Status: client.StatusSettled, Transfer: returned.settled}, nil
	}
	record, err := c.finder.LookUpTransfer(ctx, returned.key)
	if record == nil || err != nil {
		return record, err
	}
	found := &lookup.Payment{Key: returned.key, Record: record}
	err = c.finder.ApplyEnding(ctx, found)
	return found.Record, err
}

// resolveReturn makes in.transfer the return of in.original, sets in.denial, or returns why it cannot.
func (c *Connector) resolveReturn(ctx context.Context, caller *tokens.Token, in *instruction) *finality.Outcome {
	key, minHeight := in.original.key, c.ledger.MinHeight()
	record, err := c.readOriginal(ctx, in.original)
	// A validator hides every transfer of another firm that has not paid this one.
	if err != nil && client.GetCode(err) != client.CodeForbidden {
		return new(finality.NewFailure(client.CodeUnavailable, "look up the original: %v", err))
	}
	// The original may settle later, or in a block that this validator lacks. A payee must not learn of a rejected one.
	if record == nil || record.Status != client.StatusSettled || record.Transfer == nil || record.Transfer.Credit.Firm() != c.firm || pending.SettlesStart(record.Transfer) && record.Transfer.GetPaymentKey() != key {
		return new(finality.NewFailure(finality.CodeUnknownOriginal, "up to height %d, firm %d has made no payment %s to this firm", minHeight, key.Firm, key.ID))
	}
	if problem := caller.CheckOriginal(record.Transfer); problem != nil {
		in.denial = problem
		return nil
	}
	refusal := in.applyOriginal(record.Transfer)
	if refusal != nil && in.original.mayBeOther {
		refusal.Status = client.StatusPending
	}
	return refusal
}

// applyOriginal makes in.transfer the return of settled, or returns why it cannot be one.
func (in *instruction) applyOriginal(settled *protocol.Transfer) *finality.Outcome {
	if !settled.Kind.IsReturnable() {
		return finality.NewRefusal(finality.CodeUnknownOriginal, "payment %s has kind %s, which cannot be returned", settled.ID, settled.Kind)
	}
	transfer := protocol.NewReturn(in.transfer.ID, settled, in.transfer.Amount, nil)
	switch {
	case transfer.Currency != in.transfer.Currency:
		return finality.NewRefusal(client.CodeCurrencyMismatch, "the return is in %s, but the original is in %s", in.transfer.Currency, transfer.Currency)
	case in.original.hasAccounts && (transfer.Debit != in.transfer.Debit || transfer.Credit != in.transfer.Credit):
		return finality.NewRefusal(finality.CodeUnknownOriginal, "payment %s can only be returned from %s to %s", settled.ID, transfer.Debit, transfer.Credit)
	}
	in.transfer, in.hasDebit = transfer, true
	return nil
}

// signReturn reads the proof of the original, which the transaction carries.
func (p *payer) signReturn(ctx context.Context, transfer *protocol.Transfer, deadline protocol.Time) (*protocol.Transaction, error) {
	return permits.Read(ctx, p.finder.Lookups, func(ctx context.Context) (*protocol.Transaction, error) {
		return p.ledger.SignReturn(ctx, client.Return{
			ID: transfer.ID, Original: protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *transfer.ReturnOf}, Amount: transfer.Amount, Reference: transfer.Reference,
			Deadline: deadline,
		})
	})
}

// identifyOriginal sets in.original from a pacs.004, or in.denial if caller may not return that payment.
func (c *Connector) identifyOriginal(ctx context.Context, caller *tokens.Token, in *instruction, transaction *iso20022.Transaction) *iso20022.Reason {
	if account, unknown := c.routingTable.Load().ResolveAccount(transaction.GetSender(), in.transfer.Currency, ""); unknown == nil {
		if reason := c.checkSender(account); reason != nil {
			return reason
		}
	}
	if in.denial = caller.CheckRight(tokens.RightReturn); in.denial != nil {
		return nil
	}
	found, reason := c.finder.FindOriginal(ctx, caller, transaction, in.transfer.Currency)
	if reason != nil {
		return reason
	}
	if in.denial = caller.CheckOriginal(found.Record.Transfer); in.denial != nil {
		return nil
	}
	transfer, references := found.Record.Transfer, &transaction.References
	if stated := transaction.GetReceiver().Agent.LedgerAccount; stated != "" && stated != transfer.Debit.String() {
		return iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "the receiver is %s, but the original was paid from %s", stated, transfer.Debit)
	}
	if stated := transaction.GetSender().Agent.LedgerAccount; stated != "" && stated != transfer.Credit.String() {
		return iso20022.NewTemporaryReason(iso20022.ReasonInvalidDebtorBank, "the sender is %s, but the original was paid to %s", stated, transfer.Credit)
	}
	isUnique := transaction.Original.UETR != "" || found.HasPosition(transaction.Original.ClearingReference)
	if references.TransactionID == "" && references.GetMessageID() == "" && in.transfer.Amount < transfer.Amount {
		reason := iso20022.NewReason(iso20022.ReasonMissingElement, "MsgId is %s, so a partial return needs a RtrId to tell it from another", references.MessageID)
		reason.IsTemporary = !isUnique
		return reason
	}
	settled := *transfer
	settled.Reference = nil
	in.original = &original{key: found.Key, settled: &settled, mayBeOther: !isUnique}
	return nil
}
