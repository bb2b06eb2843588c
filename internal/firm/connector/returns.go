package connector

import (
	"context"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// original names the payment that an instruction returns.
type original struct {
	key protocol.TransferKey
	// hasAccounts is set if the caller stated the return's accounts, which must then be the original's, reversed.
	hasAccounts bool
	// mayBeOther is set if the stated references are not unique, so that another search may find another original.
	mayBeOther bool
}

// resolveReturn makes in.transfer the return of in.original, sets in.denial, or returns why it cannot.
func (c *Connector) resolveReturn(ctx context.Context, caller *token, in *instruction) *outcome {
	key := in.original.key
	record, err := c.payer.lookUpTransfer(ctx, key)
	if found := (&ledgerPayment{key: key, record: record}); record != nil && err == nil {
		err = c.applyEnding(ctx, found)
		record = found.record
	}
	// A validator hides every transfer of another firm that has not paid this one.
	if err != nil && client.GetCode(err) != client.CodeForbidden {
		return new(newFailure(client.CodeUnavailable, "look up the original: %v", err))
	}
	// The original may settle later, or in a block that this validator lacks. A payee must not learn of a rejected one.
	if record == nil || record.Status != client.StatusSettled || record.Transfer == nil || record.Transfer.Credit.Firm() != c.firm || pending.SettlesStart(record.Transfer) && record.Transfer.GetPaymentKey() != key {
		return new(newFailure(CodeUnknownOriginal, "up to height %d, firm %d has made no payment %s to this firm", c.ledger.MinHeight(), key.Firm, key.ID))
	}
	if problem := caller.checkOriginal(record.Transfer); problem != nil {
		in.denial = problem
		return nil
	}
	refusal := in.applyOriginal(record.Transfer)
	if refusal != nil && in.original.mayBeOther {
		refusal.status = client.StatusPending
	}
	return refusal
}

// applyOriginal makes in.transfer the return of settled, or returns why it cannot be one.
func (in *instruction) applyOriginal(settled *protocol.Transfer) *outcome {
	if !settled.Kind.IsReturnable() {
		return newRefusal(CodeUnknownOriginal, "payment %s has kind %s, which cannot be returned", settled.ID, settled.Kind)
	}
	transfer := protocol.NewReturn(in.transfer.ID, settled, in.transfer.Amount, nil)
	switch {
	case transfer.Currency != in.transfer.Currency:
		return newRefusal(client.CodeCurrencyMismatch, "the return is in %s, but the original is in %s", in.transfer.Currency, transfer.Currency)
	case in.original.hasAccounts && (transfer.Debit != in.transfer.Debit || transfer.Credit != in.transfer.Credit):
		return newRefusal(CodeUnknownOriginal, "payment %s can only be returned from %s to %s", settled.ID, transfer.Debit, transfer.Credit)
	}
	in.transfer, in.hasDebit = transfer, true
	return nil
}

// signReturn reads the proof of the original, which the transaction carries.
func (p *payer) signReturn(ctx context.Context, transfer *protocol.Transfer, deadline protocol.Time) (*protocol.Transaction, error) {
	if err := p.lookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.lookups.Release(1)
	return p.ledger.SignReturn(ctx, client.Return{
		ID: transfer.ID, Original: protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *transfer.ReturnOf}, Amount: transfer.Amount, Reference: transfer.Reference,
		Deadline: deadline,
	})
}
