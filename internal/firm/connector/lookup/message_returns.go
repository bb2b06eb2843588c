package lookup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// FindOriginal returns the settled payment to this firm that transaction returns. Its receiver must be an agent that
// sent the original, or else of the same firm by the routing table, which may have changed since the original.
func (f *Finder) FindOriginal(ctx context.Context, caller *tokens.Token, transaction *iso20022.Transaction, currency protocol.Currency) (*Payment, *iso20022.Reason) {
	receiver, stated := transaction.GetReceiver(), &transaction.Original
	listedAccount, unlisted := f.RoutingTable.Load().ResolveAccount(receiver, currency, iso20022.ReasonInvalidCreditorBank)
	lacksReceiver := unlisted != nil && !unlisted.IsTemporary
	isUnique := func(found *Payment) bool {
		return stated.UETR != "" || found.HasPosition(stated.ClearingReference)
	}
	if lacksReceiver && stated.UETR == "" && !identifiers.IsPosition(stated.ClearingReference) {
		return nil, unlisted // Any firm may use the other references.
	}
	// A correspondent pays for a debtor's agent that may be another firm, which an explicit receiver then names.
	isFromReceiver := func(found *Payment) bool {
		isOtherFirm := unlisted == nil && found.Key.Firm != listedAccount.Firm()
		return receiver.Agent.Matches(found.sender) || receiver.Agent.Matches(found.debtorAgent) && (!receiver.IsExplicit || !isOtherFirm)
	}
	originals, minHeight := &search{stated: stated}, f.Ledger.MinHeight()
	var matches []*Payment
	var err error
	if unlisted == nil {
		originals.payers = []protocol.FirmID{listedAccount.Firm()}
		matches, err = f.findCredits(ctx, originals)
	}
	// Another firm may have a payment with the same TxId.
	isCertain := len(matches) > 0 && (slices.ContainsFunc(matches, isUnique) || receiver.Agent.LedgerAccount != "" || slices.ContainsFunc(matches, isFromReceiver))
	if !isCertain && err == nil {
		if originals.payers, err = f.Keyring.ListFirms(ctx); err == nil {
			matches, err = f.findCredits(ctx, originals)
		}
	}
	candidates := matches
	switch {
	case isCertain && slices.ContainsFunc(matches, isFromReceiver):
		candidates = filterPayments(matches, isFromReceiver)
	case unlisted == nil || receiver.Agent != (iso20022.Agent{}):
		// A payer can name any agent as its sender, so that does not outrank the routing table.
		candidates = filterPayments(matches, func(found *Payment) bool {
			return isFromReceiver(found) || unlisted == nil && found.Key.Firm == listedAccount.Firm()
		})
	}
	switch {
	case errors.Is(err, ErrAmbiguous) || len(candidates) > 1:
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonMissingElement, "%v; give OrgnlUETR or OrgnlClrSysRef, and InstdAgt", ErrAmbiguous)
	case err != nil:
		reason := finality.NewOutageReason("look up the original: %v", err)
		reason.IsOutage = !errors.Is(err, errUnreadableSubject)
		return nil, reason
	case len(candidates) == 1 && candidates[0].Record.Status != client.StatusSettled: // It may settle later.
	// Only a unique reference shows that the routing table has changed, and not that another firm has the same TxId.
	case len(candidates) == 1 && (isUnique(candidates[0]) || !lacksReceiver && (unlisted != nil || candidates[0].Key.Firm == listedAccount.Firm())):
		return candidates[0], nil
	case len(matches) > 0 && lacksReceiver:
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "no payment with these references is at position %s; give InstdAgt or OrgnlUETR", stated.ClearingReference)
	case len(matches) > 0 && matches[0].isVisibleTo(caller):
		return nil, cmp.Or(unlisted, iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "the receiver is %s, but the original is from firm %d", receiver.Agent, matches[0].Key.Firm))
	case originals.conflict != nil && originals.conflict.isVisibleTo(caller):
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived, "payment %s has another %s", originals.conflict.Key.ID, cmp.Or(originals.conflict.findDifference(*stated), "MsgId"))
	}
	// The original may settle later, or in a block that this validator lacks.
	return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived, "no such payment to this firm was found up to height %d", minHeight)
}

// findCredits returns the settled payments to this firm, and its reservations in any state, which the sender of a return may mean too.
// It omits those of another message than the stated one, unless a UETR identifies them: a
// service between the firms may have replaced the MsgId, but a payer may also reuse every other reference.
func (f *Finder) findCredits(ctx context.Context, s *search) ([]*Payment, error) {
	matches, err := f.findPayments(ctx, s)
	return filterPayments(matches, func(found *Payment) bool {
		if found.isOfOtherMessage(s.stated) && s.stated.UETR == "" {
			s.conflict = found
			return false
		}
		transfer := found.Record.Transfer
		return (found.Record.Status == client.StatusSettled || found.Start != nil) && transfer != nil && transfer.Credit.Firm() == f.Firm
	}), err
}

func filterPayments(payments []*Payment, isKept func(*Payment) bool) []*Payment {
	return slices.DeleteFunc(slices.Clone(payments), func(found *Payment) bool { return !isKept(found) })
}
