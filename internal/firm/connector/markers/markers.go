// Package markers defines the transfers that take a position, and can move no money.
package markers

import (
	"encoding/json"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// NewTransfer returns a transfer without its ID that takes a position, and can move no money: it is between the
// two last account numbers of firm, in ISO 4217's code for "no currency involved". Payment files use it too.
func NewTransfer(firm protocol.FirmID) protocol.Transfer {
	return protocol.Transfer{
		Debit: protocol.NewAccountID(firm, protocol.MaxAccountNumber), Credit: protocol.NewAccountID(firm, protocol.MaxAccountNumber-1),
		Currency: protocol.Currency{'X', 'X', 'X'}, Amount: 1,
	}
}

// IsMarker reports whether transfer is from NewMarkerTransfer, and so is no payment.
func IsMarker(transfer *protocol.Transfer) bool {
	expected := NewTransfer(transfer.Debit.Firm())
	return transfer.Debit == expected.Debit && transfer.Credit == expected.Credit && transfer.Currency == expected.Currency
}

// ExpiredLeg is the reference of the marker that takes the ID of a leg whose group has expired. A leg's content omits the
// expiry, and an approval is in no block, so only a position under that ID proves that no other approval settles the leg.
type ExpiredLeg struct {
	Expiry protocol.Time      `json:"group_expiry_ms"`
	Debit  protocol.AccountID `json:"debit_account"`
}

// DecodeExpiredLeg returns nil unless transfer is a marker of markExpiredLegs.
func DecodeExpiredLeg(transfer *protocol.Transfer) *ExpiredLeg {
	var leg ExpiredLeg
	if transfer == nil || !IsMarker(transfer) || json.Unmarshal(transfer.Reference, &leg) != nil || leg.Expiry == 0 {
		return nil
	}
	return &leg
}
