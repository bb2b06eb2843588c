package protocol

import "fmt"

// A message is an entry that moves no money. Its reference is content for one other firm, which the sender encrypts. Every validator
// reads the other fields, so they name only the two firms: no account, amount or payment.

// NoCurrency is ISO 4217's code for a transaction without a currency.
var NoCurrency = Currency{'X', 'X', 'X'}

// NewMessage returns the transfer with which sender delivers content to recipient.
func NewMessage(id TransferID, sender, recipient FirmID, content []byte) Transfer {
	return Transfer{ID: id, Debit: NewAccountID(sender, 0), Credit: NewAccountID(recipient, 0), Currency: NoCurrency, Kind: TransferMessage, Reference: content}
}

func (t *Transfer) validateMessageFields() error {
	switch {
	case t.Amount != 0 || t.Currency != NoCurrency:
		return fmt.Errorf("a message has amount %d and currency %s, expected 0 and %s", t.Amount, t.Currency, NoCurrency)
	case t.Debit.Number() != 0 || t.Credit.Number() != 0:
		return fmt.Errorf("a message is from %s to %s, expected account number 0 of both firms", t.Debit, t.Credit)
	}
	return nil
}
