package ledger

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// isGroupEligible reports whether the group whose first leg is at first takes positions. isUsed reports whether
// the ID of an entry of the batch has a position.
func (b *preparedBatch) isGroupEligible(first int, registry *Registry, timestamp protocol.Time, isUsed func(index int) bool) bool {
	entry := &b.entries[first]
	if !entry.extension.hasValidApprovals || !entry.isEligible(registry, timestamp) {
		return false
	}
	for index := range entry.transaction.Transfers {
		if isUsed(first + index) {
			return false
		}
	}
	return true
}

// executeGroup gives a position to every leg of the group whose first leg is at first, or to none.
func (x *executor) executeGroup(batchIndex uint16, first int, state []prefetchedEntry) {
	batch := x.batches[batchIndex]
	isUsed := func(index int) bool {
		_, exists := x.keys.findValue(batch.keyHashes[index], batch.entries[index].getKey())
		return exists || state[index].isDuplicate
	}
	if !batch.isGroupEligible(first, x.Registry, x.Timestamp, isUsed) {
		return
	}
	legs := batch.entries[first].transaction.Transfers
	failedIndex, failure := x.findFailingLeg(legs, state[first:])
	for index := range legs {
		entry := &batch.entries[first+index]
		x.claimKey(batch.keyHashes[first+index], entry.getKey())
		rowIndex, result := x.appendRow(batchIndex, entry), protocol.ResultGroupRejected
		if failure == protocol.ResultSettled {
			result = x.executeTransfer(&legs[index], &state[first+index], &x.rows[rowIndex])
		} else if index == failedIndex {
			result = failure
		}
		x.finishEntry(entry, rowIndex, kindExtendedTransfer, result)
	}
}

// findFailingLeg returns the first leg that fails after the earlier ones settled, or ResultSettled. It changes nothing.
func (x *executor) findFailingLeg(legs []protocol.Transfer, state []prefetchedEntry) (int, protocol.Result) {
	var changes []adjustment
	for index := range legs {
		leg := &legs[index]
		ranges, result := x.findTransferRanges(leg)
		if result != protocol.ResultSettled {
			return index, result
		}
		var balances [2]protocol.Amount
		for side, account := range [2]protocol.AccountID{leg.Debit, leg.Credit} {
			balances[side] = x.getBalance(account, ranges[side], state[index].balances[side])
			for _, change := range slices.Backward(changes) {
				if change.account == account {
					balances[side] = change.balance
					break
				}
			}
		}
		if result := x.checkBalances(leg, ranges[sideDebit], balances); result != protocol.ResultSettled {
			return index, result
		}
		changes = append(changes, adjustment{account: leg.Debit, balance: balances[sideDebit] - leg.Amount},
			adjustment{account: leg.Credit, balance: balances[sideCredit] + leg.Amount})
	}
	return 0, protocol.ResultSettled
}
