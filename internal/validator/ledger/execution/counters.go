package execution

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Counter is the key of a row whose value is a total that only grows. Without a row the total is 0.
type Counter statetable.Key

// MillisPerDay is the period of a settlement agent's daily limit.
const MillisPerDay = 24 * 60 * 60 * 1000

// GetReturnCounter returns the counter of the settled returns of the transfer at position.
func GetReturnCounter(position protocol.Position) Counter {
	return Counter{Kind: stateReturned, High: position.Height, Low: uint64(position.Index)}
}

// getAgentCounter returns the counter of the settled transfers of kind in currency, on the UTC day of timestamp.
func getAgentCounter(kind protocol.TransferKind, currency protocol.Currency, timestamp protocol.Time) Counter {
	high := binary.BigEndian.Uint32([]byte{byte(kind), currency[0], currency[1], currency[2]})
	return Counter{Kind: stateAgentTotal, High: uint64(high), Low: uint64(uint32(timestamp / MillisPerDay))}
}

// The counters of one allowance bucket.
const (
	counterCharged = iota
	counterRefilled
	counterTime
)

func getAllowanceCounter(key registry.AllowanceKey, field uint64) Counter {
	counter := Counter{Kind: stateAllowance, Firm: key.Firm, Low: field}
	if key.IsOperation {
		counter.High = 1
	}
	return counter
}

// IsCounter reports whether key is that of a Counter.
func IsCounter(key statetable.Key) bool {
	return key.Kind == stateAgentTotal || key.Kind == stateAllowance || key.Kind == stateReturned
}

const counterBytes = 8

// NewRow returns the row that gives c the value total.
func (c Counter) NewRow(total protocol.Amount) statetable.Row {
	return statetable.Row{Key: statetable.Key(c), Value: binary.BigEndian.AppendUint64(make([]byte, 0, counterBytes), uint64(total))}
}

// DecodeCounter returns the total of a counter whose row has value, which is empty if there is no row.
func DecodeCounter(value []byte) protocol.Amount {
	if len(value) != counterBytes {
		return 0
	}
	return protocol.Amount(binary.BigEndian.Uint64(value))
}

// ReadTotal returns the value of c in table.
func (c Counter) ReadTotal(table StateTable) (protocol.Amount, error) {
	value, err := table.FindStateValue(statetable.Key(c))
	return DecodeCounter(value), err
}

func (x *blockRun) readCounter(counter Counter) protocol.Amount {
	return DecodeCounter(x.readStateValue(statetable.Key(counter)))
}

func (x *blockRun) setCounter(counter Counter, total protocol.Amount) {
	x.StateChanges.SetRow(counter.NewRow(total))
	if !x.rules.CommitsStateTable {
		x.recordBalance(counter.EncodeAsAccount(), total)
	}
}

// ReadAgentTotal returns the sum of the settled transfers of kind in currency, on the UTC day of state's head.
func ReadAgentTotal(state State, kind protocol.TransferKind, currency protocol.Currency) (protocol.Amount, error) {
	return getAgentCounter(kind, currency, state.GetHead().Header.Timestamp).ReadTotal(state)
}
