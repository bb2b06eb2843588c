package money

import (
	"fmt"
	"math/big"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Totals has sums of minor units by currency. A sum can exceed 63 bits.
type Totals map[protocol.Currency]*big.Int

// Add adds the amount of transfer.
func (t Totals) Add(transfer *protocol.Transfer) {
	total := t[transfer.Currency]
	if total == nil {
		total = new(big.Int)
		t[transfer.Currency] = total
	}
	total.Add(total, big.NewInt(int64(transfer.Amount)))
}

// FormatMoney returns minor units of currency in both units, such as "12.50 USD (1250 minor units)".
func FormatMoney(amount *big.Int, currency protocol.Currency) string {
	if major := FormatMajor(protocol.Amount(amount.Int64()), currency); major != "" && amount.IsInt64() {
		return fmt.Sprintf("%s %s (%s minor units)", major, currency, amount)
	}
	return fmt.Sprintf("%s minor units of %s", amount, currency)
}
