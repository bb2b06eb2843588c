package lookup

import (
	"context"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// IsNamedBy reports whether stated has an identifier of the payment, and contradicts it in nothing.
func (p *Payment) IsNamedBy(stated *iso20022.Description) bool {
	return p.FindStoredDifference(*stated) == "" && (stated.UETR != "" && stated.UETR == p.Description.UETR || p.SharesIdentifier(stated))
}

// ReadReturnedAmount returns the sum of the settled returns of the payment with key.
func (f *Finder) ReadReturnedAmount(ctx context.Context, key protocol.TransferKey) (*client.ReturnedAmount, error) {
	return readWithPermit(ctx, f, func(ctx context.Context) (*client.ReturnedAmount, error) { return f.Ledger.GetReturnedAmount(ctx, key) })
}

// FindNamedPayments returns the payments of payers, each at its latest attempt, for which IsNamedBy holds.
func (f *Finder) FindNamedPayments(ctx context.Context, stated *iso20022.Description, payers []protocol.FirmID) ([]*Payment, error) {
	matches, err := f.findPayments(ctx, &search{stated: stated, payers: payers})
	return filterPayments(matches, func(found *Payment) bool { return found.IsNamedBy(stated) }), err
}
