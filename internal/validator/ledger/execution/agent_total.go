package execution

import "github.com/dovetail-clearing/dovetail/protocol"

// ReadAgentTotal returns the sum of the settled transfers of kind in currency, on the UTC day of state's head.
func ReadAgentTotal(state State, kind protocol.TransferKind, currency protocol.Currency) (protocol.Amount, error) {
	stored, err := state.FindBalance(getAgentCounter(kind, currency, state.GetHead().Header.Timestamp))
	return stored.Resolve(&counterRange), err
}
