package protocol

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// MaxSettlementAgents bounds the currencies that have an agent.
const MaxSettlementAgents = 512

// SettlementAgent is the one key that may fund and defund accounts in Currency without a proposal.
type SettlementAgent struct {
	Currency Currency `json:"currency"`
	Firm     FirmID   `json:"firm"`
	// PublicKey is a payment key of Firm, so Firm can revoke it at once.
	PublicKey PublicKey `json:"public_key"`
	// MaxAmount bounds one transfer. DailyLimit bounds the sum of funding, and separately that of defunding, in one
	// UTC day of ledger time.
	MaxAmount  Amount `json:"max_amount"`
	DailyLimit Amount `json:"daily_limit"`
}

// Code implements codec.Message.
func (a *SettlementAgent) Code(c *codec.Coder) {
	c.Fixed(a.Currency[:])
	codec.Uint16(c, &a.Firm)
	c.Fixed(a.PublicKey[:])
	codec.Uint64(c, &a.MaxAmount)
	codec.Uint64(c, &a.DailyLimit)
}

// Validate checks the rules that need no ledger state.
func (a *SettlementAgent) Validate() error {
	if !a.Currency.IsValid() {
		return fmt.Errorf("%w, got %q", ErrInvalidCurrency, a.Currency.String())
	}
	if a.MaxAmount <= 0 || a.MaxAmount > a.DailyLimit {
		return fmt.Errorf("max_amount is %d, expected 1 to daily_limit, which is %d", a.MaxAmount, a.DailyLimit)
	}
	return nil
}

// NewFunding returns the transfer with which a settlement agent credits account.
func NewFunding(id TransferID, account AccountID, currency Currency, amount Amount, reference []byte) Transfer {
	return Transfer{ID: id, Debit: ExternalAccount, Credit: account, Currency: currency, Amount: amount, Reference: reference, Kind: TransferFunding}
}

// NewDefunding returns the transfer with which a settlement agent debits account.
func NewDefunding(id TransferID, account AccountID, currency Currency, amount Amount, reference []byte) Transfer {
	return Transfer{ID: id, Debit: account, Credit: ExternalAccount, Currency: currency, Amount: amount, Reference: reference, Kind: TransferDefunding}
}
