package connector

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// identifyOriginal sets in.original from a pacs.004, or in.denial if caller may not return that payment.
func (c *Connector) identifyOriginal(ctx context.Context, caller *token, in *instruction, transaction *iso20022.Transaction) *iso20022.Reason {
	if account, unknown := c.routingTable.Load().resolveAccount(transaction.GetSender(), in.transfer.Currency, ""); unknown == nil {
		if reason := c.checkSender(account); reason != nil {
			return reason
		}
	}
	if in.denial = caller.checkRight(rightReturn); in.denial != nil {
		return nil
	}
	found, reason := c.findOriginal(ctx, caller, transaction, in.transfer.Currency)
	if reason != nil {
		return reason
	}
	if in.denial = caller.checkOriginal(found.record.Transfer); in.denial != nil {
		return nil
	}
	transfer, references := found.record.Transfer, &transaction.References
	if stated := transaction.GetReceiver().Agent.LedgerAccount; stated != "" && stated != transfer.Debit.String() {
		return iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "the receiver is %s, but the original was paid from %s", stated, transfer.Debit)
	}
	if stated := transaction.GetSender().Agent.LedgerAccount; stated != "" && stated != transfer.Credit.String() {
		return iso20022.NewTemporaryReason(iso20022.ReasonInvalidDebtorBank, "the sender is %s, but the original was paid to %s", stated, transfer.Credit)
	}
	isUnique := transaction.Original.UETR != "" || found.hasPosition(transaction.Original.ClearingReference)
	if references.TransactionID == "" && references.GetMessageID() == "" && in.transfer.Amount < transfer.Amount {
		reason := iso20022.NewReason(iso20022.ReasonMissingElement, "MsgId is %s, so a partial return needs a RtrId to tell it from another", references.MessageID)
		reason.IsTemporary = !isUnique
		return reason
	}
	in.original = &original{key: found.key, mayBeOther: !isUnique}
	return nil
}

// findOriginal returns the settled payment to this firm that transaction returns. Its receiver must be an agent that
// sent the original, or else of the same firm by the routing table, which may have changed since the original.
func (c *Connector) findOriginal(ctx context.Context, caller *token, transaction *iso20022.Transaction, currency protocol.Currency) (*ledgerPayment, *iso20022.Reason) {
	receiver, stated := transaction.GetReceiver(), &transaction.Original
	listedAccount, unlisted := c.routingTable.Load().resolveAccount(receiver, currency, iso20022.ReasonInvalidCreditorBank)
	lacksReceiver := unlisted != nil && !unlisted.IsTemporary
	isUnique := func(found *ledgerPayment) bool {
		return stated.UETR != "" || found.hasPosition(stated.ClearingReference)
	}
	if lacksReceiver && stated.UETR == "" && !isPosition(stated.ClearingReference) {
		return nil, unlisted // Any firm may use the other references.
	}
	// A correspondent pays for a debtor's agent that may be another firm, which an explicit receiver then names.
	isFromReceiver := func(found *ledgerPayment) bool {
		isOtherFirm := unlisted == nil && found.key.Firm != listedAccount.Firm()
		return receiver.Agent.Matches(found.sender) || receiver.Agent.Matches(found.debtorAgent) && (!receiver.IsExplicit || !isOtherFirm)
	}
	originals := &search{stated: stated}
	var matches []*ledgerPayment
	var err error
	if unlisted == nil {
		originals.payers = []protocol.FirmID{listedAccount.Firm()}
		matches, err = c.findSettledCredits(ctx, originals)
	}
	// Another firm may have a payment with the same TxId.
	isCertain := len(matches) > 0 && (slices.ContainsFunc(matches, isUnique) || receiver.Agent.LedgerAccount != "" || slices.ContainsFunc(matches, isFromReceiver))
	if !isCertain && err == nil {
		if originals.payers, err = c.keyring.listFirms(ctx); err == nil {
			matches, err = c.findSettledCredits(ctx, originals)
		}
	}
	candidates := matches
	switch {
	case isCertain && slices.ContainsFunc(matches, isFromReceiver):
		candidates = filterPayments(matches, isFromReceiver)
	case unlisted == nil || receiver.Agent != (iso20022.Agent{}):
		// A payer can name any agent as its sender, so that does not outrank the routing table.
		candidates = filterPayments(matches, func(found *ledgerPayment) bool {
			return isFromReceiver(found) || unlisted == nil && found.key.Firm == listedAccount.Firm()
		})
	}
	switch {
	case errors.Is(err, errAmbiguous) || len(candidates) > 1:
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonMissingElement, "%v; give OrgnlUETR or OrgnlClrSysRef, and InstdAgt", errAmbiguous)
	case err != nil:
		reason := newOutageReason("look up the original: %v", err)
		reason.IsOutage = !errors.Is(err, errUnreadableSubject)
		return nil, reason
	// Only a unique reference shows that the routing table has changed, and not that another firm has the same TxId.
	case len(candidates) == 1 && (isUnique(candidates[0]) || !lacksReceiver && (unlisted != nil || candidates[0].key.Firm == listedAccount.Firm())):
		return candidates[0], nil
	case len(matches) > 0 && lacksReceiver:
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "no payment with these references is at position %s; give InstdAgt or OrgnlUETR", stated.ClearingReference)
	case len(matches) > 0 && matches[0].isVisibleTo(caller):
		return nil, cmp.Or(unlisted, iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "the receiver is %s, but the original is from firm %d", receiver.Agent, matches[0].key.Firm))
	case originals.conflict != nil && originals.conflict.isVisibleTo(caller):
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived, "payment %s has another %s", originals.conflict.key.ID, cmp.Or(originals.conflict.findDifference(*stated), "MsgId"))
	}
	// The original may settle later, or in a block that this validator lacks.
	return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived, "no such payment to this firm was found up to height %d", c.ledger.MinHeight())
}

// findSettledCredits omits the payments of another message than the stated one, unless a UETR identifies them: a
// service between the firms may have replaced the MsgId, but a payer may also reuse every other reference.
func (c *Connector) findSettledCredits(ctx context.Context, s *search) ([]*ledgerPayment, error) {
	matches, err := c.findPayments(ctx, s)
	return filterPayments(matches, func(found *ledgerPayment) bool {
		if found.isOfOtherMessage(s.stated) && s.stated.UETR == "" {
			s.conflict = found
			return false
		}
		transfer := found.record.Transfer
		return found.record.Status == client.StatusSettled && transfer != nil && transfer.Credit.Firm() == c.firm
	}), err
}

func filterPayments(payments []*ledgerPayment, isKept func(*ledgerPayment) bool) []*ledgerPayment {
	return slices.DeleteFunc(slices.Clone(payments), func(found *ledgerPayment) bool { return !isKept(found) })
}
