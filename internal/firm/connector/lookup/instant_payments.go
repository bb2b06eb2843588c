package lookup

import (
	"context"
	"errors"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// FindInstantPayment returns the one payment to this firm whose key transaction states. It may have settled without a reservation.
func (f *Finder) FindInstantPayment(ctx context.Context, transaction *iso20022.Transaction) (_ *Payment, _ *iso20022.Reason) {
	payer, isAddressed := f.findCounterparty(transaction)
	s := &search{stated: &transaction.Original, payers: []protocol.FirmID{payer}}
	minHeight := f.Ledger.MinHeight()
	var matches []*Payment
	var err error
	if !isAddressed {
		s.payers, err = f.Keyring.ListFirms(ctx)
	}
	if err == nil {
		keys, derivedID := f.listStatedKeys(ctx, s)
		matches, err = f.readMatches(ctx, s, keys, derivedID)
	}
	matches = filterPayments(matches, func(found *Payment) bool {
		// Only a payment that the instant route can have delivered is answered, so another firm's does not pass for it.
		isOtherMessage := found.isOfOtherMessage(s.stated) && s.stated.UETR == ""
		return found.Description.MessageID != "" && !isOtherMessage && found.Record.Transfer.Credit.Firm() == f.Firm && (found.Start != nil || found.Record.Status == client.StatusSettled)
	})
	switch {
	case errors.Is(err, errUnreadableSubject):
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonNarrative, "%v", err)
	case err != nil:
		return nil, finality.NewOutageReason("look up the payment: %v", err)
	case len(matches) > 1:
		return nil, iso20022.NewReason(iso20022.ReasonMissingElement, "%v; give the payer as InstdAgt", ErrAmbiguous)
	case len(matches) == 1:
		return matches[0], nil
	}
	return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived,
		"up to height %d, no payment to this firm has these references; give its OrgnlUETR, or OrgnlTxId if it has no UETR", minHeight)
}
