package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetAgentTotal returns how much of its daily limit the settlement agent of currency has used for kind, on the head's UTC day.
func (l *Ledger) GetAgentTotal(kind protocol.TransferKind, currency protocol.Currency) (protocol.Amount, error) {
	total, _, err := readExactly(l, func(state *headState) (protocol.Amount, error) {
		return execution.ReadAgentTotal(state, kind, currency)
	})
	return total, err
}
