package ledger

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetAgentTotals returns the sums of settled funding and defunding in currency, on the UTC day of timestamp.
func (l *Ledger) GetAgentTotals(currency protocol.Currency, timestamp protocol.Time) (funded, defunded protocol.Amount, _ error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	funding, fundingErr := l.findBalance(execution.GetAgentCounter(protocol.TransferFunding, currency, timestamp))
	defunding, defundingErr := l.findBalance(execution.GetAgentCounter(protocol.TransferDefunding, currency, timestamp))
	return funding.Amount, defunding.Amount, errors.Join(fundingErr, defundingErr)
}
