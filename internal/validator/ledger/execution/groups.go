package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// isGroupEligible reports whether the group whose first leg is at first takes positions. isUsed reports whether
// the ID of an entry of the batch has a position.
func (b *Batch) isGroupEligible(first int, registry *registry.Registry, timestamp protocol.Time, isUsed func(index int) bool) bool {
	entry := &b.Entries[first]
	if !entry.extension.hasValidApprovals || !entry.isEligible(registry, timestamp) {
		return false
	}
	for index := range entry.Transaction.Transfers {
		if isUsed(first + index) {
			return false
		}
	}
	return true
}

// executeGroup gives a position to every leg of the group whose first leg is at first, or to none.
func (x *blockRun) executeGroup(batchIndex uint16, first int, state []EntryState) {
	batch := x.proposed[batchIndex]
	isUsed := func(index int) bool {
		_, exists := x.Keys.FindValue(batch.KeyHashes[index], batch.Entries[index].GetKey())
		return exists || state[index].IsDuplicate
	}
	if !batch.isGroupEligible(first, x.Registry, x.Timestamp, isUsed) {
		return
	}
	legs := batch.Entries[first].Transaction.Transfers
	failedIndex, failure := x.findFailingLeg(legs, state[first:])
	for index := range legs {
		entry := &batch.Entries[first+index]
		x.claimKey(batch.KeyHashes[first+index], entry.GetKey())
		rowIndex, result := x.appendRow(batchIndex, entry), protocol.ResultGroupRejected
		if failure == protocol.ResultSettled {
			result = x.executeTransfer(&legs[index], &state[first+index], &x.Rows[rowIndex])
		} else if index == failedIndex {
			result = failure
		}
		x.finishEntry(entry, rowIndex, kindExtendedTransfer, result)
	}
}

// findFailingLeg returns the first leg that fails after the earlier ones settled, or ResultSettled. It changes nothing.
func (x *blockRun) findFailingLeg(legs []protocol.Transfer, state []EntryState) (int, protocol.Result) {
	var changes []registry.Adjustment
	for index := range legs {
		leg := &legs[index]
		planned := x.planMovement(leg, &state[index])
		if planned.result != protocol.ResultSettled {
			return index, planned.result
		}
		balances, _ := x.findBalances(&planned)
		for side, account := range planned.accounts {
			for _, change := range slices.Backward(changes) {
				if change.Account == account {
					balances[side] = change.Balance
					break
				}
			}
		}
		if result := planned.checkBalances(balances, x.readReservedAmount(leg.Debit)); result != protocol.ResultSettled {
			return index, result
		}
		changes = append(changes, registry.Adjustment{Account: leg.Debit, Balance: balances[SideDebit] - leg.Amount},
			registry.Adjustment{Account: leg.Credit, Balance: balances[SideCredit] + leg.Amount})
	}
	return 0, protocol.ResultSettled
}
