package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// TransferKind selects the rules of a transfer. Its text form is its name. Every kind but TransferPlain needs
// protocol version 2, and a transaction of ExtendedFormatVersion.
type TransferKind uint8

// Transfer kinds. Values are signed and hashed, so they never change.
const (
	TransferPlain        TransferKind = iota
	TransferReturn                    // pays back a part or all of the transfer ReturnOf
	TransferLeg                       // settles together with the other legs of Group, or not at all
	TransferFunding                   // a settlement agent credits Credit; Debit is ExternalAccount
	TransferDefunding                 // a settlement agent debits Debit; Credit is ExternalAccount
	TransferReservation               // makes Amount of Debit unavailable, until the firm of Credit answers or ReserveUntil passes
	TransferPost                      // the firm of Credit settles Amount of Reservation, and releases the rest
	TransferVoid                      // the firm of Credit releases Reservation, which has Amount
	TransferRelease                   // the ledger itself releases the reservation with ID. No transaction has this kind
	TransferQueueable                 // settles at once, or else waits in the queue of Debit until QueueUntil
	TransferCancellation              // the firm of Debit removes QueuedPayment, which has Amount, from its queue
	TransferSettlement                // the ledger itself settles the queued payment with ID. No transaction has this kind
	TransferDiscard                   // the ledger itself removes the queued payment with ID. No transaction has this kind
	TransferMessage                   // delivers Reference from the firm of Debit to the firm of Credit, and moves no money
)

var transferKindNames = []string{
	"return", "leg", "funding", "defunding", "reservation", "post", "void", "release", "queueable", "cancellation", "settlement", "discard", "message",
}

func (k TransferKind) String() string {
	if k == TransferPlain {
		return "plain"
	}
	return formatEnum(transferKindNames, k)
}

// MarshalText implements encoding.TextMarshaler.
func (k TransferKind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *TransferKind) UnmarshalText(text []byte) error {
	if string(text) == TransferPlain.String() {
		*k = TransferPlain
		return nil
	}
	return parseEnum("transfer kind", transferKindNames, k, text)
}

// NeedsAgent reports whether only a settlement agent may sign a transfer of this kind.
func (k TransferKind) NeedsAgent() bool { return k == TransferFunding || k == TransferDefunding }

// CanShareTransaction reports whether one transaction may have transfers of both kinds.
func (k TransferKind) CanShareTransaction(other TransferKind) bool {
	return k == other || k.NeedsAgent() && other.NeedsAgent() || k.IsAnswer() && other.IsAnswer()
}

// ExternalAccount, F65535-0, is the other side of funding and defunding: the money outside the ledger.
const ExternalAccount AccountID = math.MaxUint16 << 48

// ExtendedTransfer is a Transfer with the encoding of every kind but TransferPlain.
type ExtendedTransfer Transfer

// Code implements codec.Message.
func (t *ExtendedTransfer) Code(c *codec.Coder) {
	(*Transfer)(t).Code(c)
	codec.Uint8(c, &t.Kind)
	switch t.Kind {
	case TransferReturn:
		codeRequiredID(c, &t.ReturnOf)
	case TransferLeg:
		link := cmp.Or(t.Group, new(GroupLink))
		if link.Code(c); c.IsDecoding() {
			t.Group = link
		}
	case TransferFunding, TransferDefunding, TransferMessage:
	case TransferReservation, TransferPost, TransferVoid, TransferRelease, TransferQueueable, TransferCancellation, TransferSettlement, TransferDiscard:
		t.codePendingFields(c)
	default:
		c.Fail(fmt.Errorf("transfer kind is %d, expected 1 to %d", uint8(t.Kind), len(transferKindNames)))
	}
}

// validateKind checks that the transfer has the fields of its kind, and no field that its hash would omit.
func (t *Transfer) validateKind() error {
	switch {
	case int(t.Kind) > len(transferKindNames):
		return fmt.Errorf("transfer kind is %d, expected 0 to %d", uint8(t.Kind), len(transferKindNames))
	case (t.ReturnOf != nil) != (t.Kind == TransferReturn):
		return errors.New("return_of must be set for kind return, and for no other")
	case (t.Group != nil) != (t.Kind == TransferLeg):
		return errors.New("group must be set for kind leg, and for no other")
	case t.Kind == TransferFunding && t.Debit != ExternalAccount:
		return fmt.Errorf("funding debits %s, expected %s", t.Debit, ExternalAccount)
	case t.Kind == TransferDefunding && t.Credit != ExternalAccount:
		return fmt.Errorf("defunding credits %s, expected %s", t.Credit, ExternalAccount)
	case t.Kind == TransferMessage:
		return cmp.Or(t.validateMessageFields(), t.validateReservationFields())
	}
	return t.validateReservationFields()
}

// GetKind returns the kind of the transaction's first transfer, or TransferPlain for an operation. All transfers of a
// valid transaction have one kind, except that funding and defunding can be mixed, and so can posts and voids.
func (t *Transaction) GetKind() TransferKind {
	if len(t.Transfers) == 0 {
		return TransferPlain
	}
	return t.Transfers[0].Kind
}

// MayDebit reports whether the transaction's signers, once authorized, may debit the account of the transfer at index.
// A reservation gives that right to its payee.
func (t *Transaction) MayDebit(index int) bool {
	transfer := &t.Transfers[index]
	return transfer.GetOwner() == t.Firm || transfer.Kind == TransferLeg || transfer.Kind.NeedsAgent()
}

// Attachments are what a transaction needs besides its transfers. They are signed, and are in no content hash.
type Attachments struct {
	// Approvals has one element for each firm that a group debits, except the transaction's, in ascending order.
	Approvals []Approval
	// Originals has one element for each return, in order.
	Originals []OriginalProof
}

// codeExtendedBody codes the part of a transaction of ExtendedFormatVersion between the expiry and the signature.
func (t *Transaction) codeExtendedBody(c *codec.Coder) {
	attachments := cmp.Or(t.Attachments, new(Attachments))
	codec.List(c, "approvals", &attachments.Approvals, MaxGroupLegs, (*Approval).Code)
	codec.List(c, "originals", &attachments.Originals, MaxTransactionReturns, (*OriginalProof).Code)
	if c.IsDecoding() {
		t.Attachments = attachments
	}
	codec.List(c, "transfers", &t.Transfers, MaxTransactionTransfers, func(transfer *Transfer, c *codec.Coder) {
		(*ExtendedTransfer)(transfer).Code(c)
	})
}

// validateKinds checks the rules that concern all transfers of the transaction together.
func (t *Transaction) validateKinds(network Network) error {
	kind := t.GetKind()
	if kind.IsLedgerEnding() {
		return fmt.Errorf("only the ledger writes a transfer of kind %s", kind)
	}
	for index := range t.Transfers {
		if other := t.Transfers[index].Kind; !kind.CanShareTransaction(other) {
			return fmt.Errorf("transfer %d has kind %s, but transfer 0 has kind %s", index, other, kind)
		}
		if kind.NeedsAgent() && t.Transfers[index].Currency != t.Transfers[0].Currency {
			return fmt.Errorf("transfer %d is in %s, but an agent's transaction has one currency, %s", index, t.Transfers[index].Currency, t.Transfers[0].Currency)
		}
	}
	var attachments Attachments
	if t.Attachments != nil {
		attachments = *t.Attachments
	}
	switch {
	case kind != TransferLeg && len(attachments.Approvals) > 0:
		return fmt.Errorf("a transaction of kind %s has approvals, which only a group has", kind)
	case kind != TransferReturn && len(attachments.Originals) > 0:
		return fmt.Errorf("a transaction of kind %s has originals, which only returns have", kind)
	case kind == TransferLeg:
		return validateGroupTransaction(network, t, attachments.Approvals)
	case kind == TransferReturn:
		return validateReturns(t.Transfers, attachments.Originals)
	}
	return nil
}

// IsSupportedBy reports whether a block with rules gives positions to the transaction's kind, and to those that it returns, and
// knows its Predecessor.
func (t *Transaction) IsSupportedBy(rules *Rules) bool {
	return t.isDecodableUnder(rules) && (t.GetKind() == TransferPlain || rules.AllowsExtendedTransfers)
}

// isDecodableUnder reports whether every release that can be a peer under rules can decode the transaction.
func (t *Transaction) isDecodableUnder(rules *Rules) bool {
	if t.Predecessor != nil && !rules.AllowsPredecessors {
		return false
	}
	kind := t.GetKind()
	needsReservations := kind.NeedsReservations()
	if kind == TransferReturn {
		needsReservations = slices.ContainsFunc(t.Attachments.Originals, func(original OriginalProof) bool { return original.Transfer.Kind.NeedsReservations() })
	}
	return (rules.AllowsReservations || !needsReservations) && (rules.AllowsMessages || kind != TransferMessage)
}
