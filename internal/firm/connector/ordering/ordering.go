// Package ordering selects the payments from one account that can be in flight together, and still get the results of their order.
// The ledger orders transfers only inside a transaction. See journal/connector-order-with-another-sender.md.
package ordering

import "github.com/dovetail-clearing/dovetail/protocol"

// Funds is what an account can pay.
type Funds struct {
	// Available is the largest payment that can settle. A larger one is rejected, or queued, wherever it is in the order.
	Available protocol.Amount
	// Uncommitted is the part of Available that no payment outside the sequence can take first.
	Uncommitted protocol.Amount
	// IsQueueClear is set for each priority that no queued payment is known to precede.
	IsQueueClear map[protocol.Priority]bool
}

// Round is a prefix of a sequence of transfers.
type Round struct {
	// Count is the length of the prefix.
	Count int
	// IsOrdered is set for those that must share one transaction, in their order. The others may take any positions.
	IsOrdered []bool
}

// PlanFundedRound returns the prefix in which each transfer is covered together with all others, or cannot be covered at all.
func PlanFundedRound(sequence []*protocol.Transfer, funds Funds) Round {
	count := walkSequence(sequence, funds, func(index int) bool {
		transfer := sequence[index]
		if transfer.Amount > funds.Uncommitted || takesTurnInQueue(transfer) && !funds.IsQueueClear[transfer.Priority] {
			return false
		}
		funds.Uncommitted -= transfer.Amount
		return true
	})
	return Round{Count: count, IsOrdered: make([]bool, count)}
}

// PlanOrderedRound returns the prefix in which the transfers that can be covered fit one transaction. addToTransaction gets their
// indexes in order, and returns false for one that does not fit.
func PlanOrderedRound(sequence []*protocol.Transfer, funds Funds, addToTransaction func(index int) bool) Round {
	isOrdered := make([]bool, len(sequence))
	count := walkSequence(sequence, funds, func(index int) bool {
		isOrdered[index] = true
		return addToTransaction(index)
	})
	return Round{Count: count, IsOrdered: isOrdered[:count]}
}

// takesTurnInQueue reports whether the position of transfer may decide its turn in a queue.
func takesTurnInQueue(transfer *protocol.Transfer) bool {
	return transfer.Kind == protocol.TransferQueueable && transfer.Priority != protocol.PriorityLow
}

// walkSequence calls isAccepted for each transfer that funds may cover, and returns the index of the first that cannot join the round.
func walkSequence(sequence []*protocol.Transfer, funds Funds, isAccepted func(index int) bool) int {
	// Two returns of one original compete for its amount.
	isReturned := make(map[protocol.TransferID]bool)
	for index, transfer := range sequence {
		if original := transfer.ReturnOf; original != nil {
			if isReturned[*original] {
				return index
			}
			isReturned[*original] = true
		}
		if (transfer.Amount <= funds.Available || takesTurnInQueue(transfer)) && !isAccepted(index) {
			return index
		}
	}
	return len(sequence)
}
