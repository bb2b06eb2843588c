package execution

import "github.com/dovetail-clearing/dovetail/protocol"

// Without Rules.CommitsStateTable, the state hash and checkpoints encode a counter as the balance of an account that no firm can
// have. So does the index of storage versions 2 and 3. These accounts have the order of their counters' keys.
const (
	// FirstCounterAccount is above every account of a firm.
	FirstCounterAccount protocol.AccountID = 1 << 62
	// firstAllowanceAccount is above every agent's counter, because no transfer kind reaches 0x20.
	firstAllowanceAccount = FirstCounterAccount | 0x20<<56
	firstReturnAccount    = 1 << 63
)

// EncodeAsAccount returns the account that stands for c.
func (c Counter) EncodeAsAccount() protocol.AccountID {
	switch c.Kind {
	case stateAgentTotal:
		return FirstCounterAccount | protocol.AccountID(c.High<<32|c.Low)
	case stateAllowance:
		return firstAllowanceAccount | protocol.AccountID(uint64(c.Firm)<<16|c.High<<8|c.Low)
	}
	return firstReturnAccount | protocol.AccountID(c.High<<24|c.Low)
}

// DecodeCounterAccount is the inverse of Counter.EncodeAsAccount.
func DecodeCounterAccount(account protocol.AccountID) Counter {
	switch {
	case account < firstAllowanceAccount:
		return Counter{Kind: stateAgentTotal, High: uint64(account-FirstCounterAccount) >> 32, Low: uint64(uint32(account))}
	case account < firstReturnAccount:
		return Counter{Kind: stateAllowance, Firm: protocol.FirmID(account >> 16), High: uint64(uint8(account >> 8)), Low: uint64(uint8(account))}
	}
	return Counter{Kind: stateReturned, High: uint64(account-firstReturnAccount) >> 24, Low: uint64(account % (1 << 24))}
}
