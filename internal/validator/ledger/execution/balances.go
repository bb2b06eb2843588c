package execution

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// balanceWriter holds the balances and pending transfers that a block has changed. It has its own allocation, so that it shares no
// cache line with the goroutine that claims IDs meanwhile.
type balanceWriter struct {
	pendingWriter
	hasher Hasher
	// height and timestamp are those of the block.
	height             uint64
	timestamp          protocol.Time
	maxFirmPending     uint32
	maxOrderedPayments int
	// signedEndings are the posts, voids and cancellations that have ended a pending transfer.
	signedEndings []*entryPlan
	balances      BalanceTable
	changes       []byte // the input of the state hash
}

// getBalance returns the current balance of account. stored is its state after the parent block.
func (w *balanceWriter) getBalance(account protocol.AccountID, accounts *protocol.AccountRange, stored StoredBalance) protocol.Amount {
	if balance, exists := w.balances.FindValue(w.hasher.HashAccount(account), account); exists {
		return balance
	}
	return stored.Resolve(accounts)
}

// Tags of the elements of balanceWriter.changes.
const (
	changeBalance = iota + 1
	changeOperation
	changeStateRows
)

const balanceChangeBytes = 17

func (w *balanceWriter) setBalance(account protocol.AccountID, balance protocol.Amount) {
	w.balances.SetValue(w.hasher.HashAccount(account), account, balance)
	w.recordBalance(account, balance)
}

// recordBalance adds a change of w.balances to the state hash.
func (w *balanceWriter) recordBalance(account protocol.AccountID, balance protocol.Amount) {
	w.changes = binary.BigEndian.AppendUint64(append(w.changes, changeBalance), uint64(account))
	w.changes = binary.BigEndian.AppendUint64(w.changes, uint64(balance))
}

// findBalances returns the current balances of the movement's accounts, and their addresses in w.balances or nil.
func (w *balanceWriter) findBalances(m *movement) (balances [2]protocol.Amount, addresses [2]*protocol.Amount) {
	balances = m.balances
	for side, account := range m.accounts {
		if addresses[side] = w.balances.FindAddress(w.hasher.HashAccount(account), account); addresses[side] != nil {
			balances[side] = *addresses[side]
		}
	}
	return balances, addresses
}

// applyMovement completes m.result, and moves the money if that is ResultSettled.
func (w *balanceWriter) applyMovement(m *movement) {
	if m.result != protocol.ResultSettled {
		return
	}
	balances, addresses := w.findBalances(m)
	m.result = m.checkBalances(balances, w.getReservedAmount(m.accounts[SideDebit], m.reserved))
	if m.result == protocol.ResultSettled {
		w.moveAmount(m, balances, addresses)
	}
}

// moveAmount changes both balances, given the results of findBalances.
func (w *balanceWriter) moveAmount(m *movement, balances [2]protocol.Amount, addresses [2]*protocol.Amount) {
	m.balances = [2]protocol.Amount{balances[SideDebit] - m.amount, balances[SideCredit] + m.amount}
	for side, address := range addresses {
		if address != nil {
			*address = m.balances[side]
		}
	}
	// An insertion invalidates the addresses, so it follows both writes.
	for side, account := range m.accounts {
		if addresses[side] == nil {
			w.balances.SetValue(w.hasher.HashAccount(account), account, m.balances[side])
		}
		w.recordBalance(account, m.balances[side])
	}
}

// applyPlans applies the movements of the transfers that have a position.
func (w *balanceWriter) applyPlans(ranges []planRange) {
	for _, pending := range ranges {
		w.balances.WarmSlots(pending.accountHashes)
		for index := range pending.plans {
			switch plan := &pending.plans[index]; {
			case !plan.hasPosition:
			case plan.step != nil:
				w.applyPendingStep(plan)
			default:
				w.applyMovement(&plan.movement)
			}
		}
	}
}
