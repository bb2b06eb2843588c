package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A counter is a total that execution depends on. It is stored as the balance of an account of an impossible
// firm, so the overlay, the balance runs and the state hash cover it. These IDs are consensus rules.
const (
	agentCounterBit  = 1 << 62
	returnCounterBit = 1 << 63
	// allowanceCounterBits cannot start an agent's counter, because no transfer kind is 0x20.
	allowanceCounterBits = agentCounterBit | 0x20<<56
)

// MillisPerDay is the period of a settlement agent's daily limit.
const MillisPerDay = 24 * 60 * 60 * 1000

// GetReturnCounter returns the counter of the settled returns of the transfer at position.
func GetReturnCounter(position protocol.Position) protocol.AccountID {
	return protocol.AccountID(returnCounterBit | position.Height<<24 | uint64(position.Index))
}

// getAgentCounter returns the counter of the settled transfers of kind in currency, on the UTC day of timestamp.
func getAgentCounter(kind protocol.TransferKind, currency protocol.Currency, timestamp protocol.Time) protocol.AccountID {
	return protocol.AccountID(agentCounterBit | uint64(kind)<<56 | uint64(currency[0])<<48 | uint64(currency[1])<<40 | uint64(currency[2])<<32 |
		uint64(uint32(timestamp/MillisPerDay)))
}

// The counters of one allowance bucket.
const (
	counterCharged protocol.AccountID = iota
	counterRefilled
	counterTime
)

func getAllowanceCounter(key registry.AllowanceKey, field protocol.AccountID) protocol.AccountID {
	counter := allowanceCounterBits | protocol.AccountID(key.Firm)<<16 | field
	if key.IsOperation {
		counter |= 1 << 8
	}
	return counter
}

// counterRange gives every counter the initial value 0.
var counterRange protocol.AccountRange

func (x *blockRun) readCounter(counter protocol.AccountID) protocol.Amount {
	return x.readBalance(counter, &counterRange)
}

// IsCounter reports whether id is that of a counter rather than an account.
func IsCounter(id protocol.AccountID) bool { return id&(agentCounterBit|returnCounterBit) != 0 }
