package recall

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Errors of CheckOriginal, for use with errors.Is.
var (
	// ErrUnknownOriginal may end with a later block.
	ErrUnknownOriginal = errors.New("unknown original")
	// ErrNotRecallable is final.
	ErrNotRecallable = errors.New("the transfer cannot be recalled")
)

// CheckOriginal returns nil if firm may exchange messages about the payment with key, which its payee must know: it has settled or
// was reserved. That stays so, also after a return or a void. record is nil if the ledger shows none. It has the transfer of the
// payment, and the status of any ending. An error tells firm nothing about a transfer that it may not read.
func CheckOriginal(firm protocol.FirmID, key protocol.TransferKey, record *client.TransferRecord) error {
	if record == nil || record.Transfer == nil {
		return newUnknownError(firm, key)
	}
	transfer, payee := record.Transfer, record.Transfer.Credit.Firm()
	isKnownToPayee := transfer.Kind == protocol.TransferReservation && record.Status.HasEffect() ||
		transfer.Kind.IsReturnable() && record.Status == client.StatusSettled
	switch {
	case key.Firm != firm && (!isKnownToPayee || payee != firm):
		return newUnknownError(firm, key)
	case record.Status == client.StatusQueued || record.Status == client.StatusPending:
		return fmt.Errorf("%w: payment %s is %s, so its payee has not seen it; cancel it, or recall it once it has settled", ErrUnknownOriginal, key.ID, record.Status)
	case !isKnownToPayee:
		return fmt.Errorf("%w: %s has kind %s and status %s, expected a settled or reserved payment", ErrNotRecallable, key.ID, transfer.Kind, record.Status)
	case payee == key.Firm:
		return fmt.Errorf("%w: %s is between two accounts of firm %d", ErrNotRecallable, key.ID, firm)
	}
	return nil
}

func newUnknownError(firm protocol.FirmID, key protocol.TransferKey) error {
	if key.Firm == firm {
		return fmt.Errorf("%w: firm %d has no payment %s with a position", ErrUnknownOriginal, firm, key.ID)
	}
	return fmt.Errorf("%w: firm %d has made no payment %s to firm %d", ErrUnknownOriginal, key.Firm, key.ID, firm)
}

// GetRecipient returns the firm that a message with this content is for. original has passed CheckOriginal.
func (c *Content) GetRecipient(original *protocol.Transfer) protocol.FirmID {
	if c.Type == TypeRequest {
		return original.Credit.Firm()
	}
	return c.PayerFirm
}

// CheckFirms returns nil if message, which has this content, is a request from the payer or an answer to it. It precedes the read of the
// original, which could otherwise name any firm.
func (c *Content) CheckFirms(message *protocol.Transfer) error {
	if recipient := message.Credit.Firm(); c.Type != TypeRequest && recipient != c.PayerFirm {
		return fmt.Errorf("only the payer, firm %d, gets an answer, but the recipient is firm %d", c.PayerFirm, recipient)
	}
	return c.CheckSender(message.Debit.Firm())
}

// CheckLink returns nil if the other firm of message, which has passed CheckFirms, is the payee of original. firm and original are as for CheckOriginal.
func (c *Content) CheckLink(firm protocol.FirmID, message *protocol.Transfer, original *client.TransferRecord) error {
	payee := message.Debit.Firm()
	if c.Type == TypeRequest {
		payee = message.Credit.Firm()
	}
	if CheckOriginal(firm, c.GetOriginalKey(), original) != nil || original.Transfer.Credit.Firm() != payee {
		return fmt.Errorf("%s of firm %d is no settled or reserved payment to firm %d", c.OriginalID, c.PayerFirm, payee)
	}
	return nil
}
