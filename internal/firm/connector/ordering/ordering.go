// Package ordering selects the payments from one account that can be in flight together, and still get the results of their order.
// The ledger orders transfers only inside a transaction. See journal/bugs/connector-order-with-another-sender.md.
package ordering

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Funds is what an account can pay.
type Funds struct {
	// Uncommitted is the amount that no payment outside the sequence can take first.
	Uncommitted protocol.Amount
	// IsQueueClear is set for each priority that no queued payment is known to precede.
	IsQueueClear map[protocol.Priority]bool
}

// CountFundedTransfers returns the length of the prefix of sequence that funds covers, and that may therefore take any positions.
// A transfer above the funds ends it too: funds may arrive, and it could then take those of an earlier one.
func CountFundedTransfers(sequence []*protocol.Transfer, funds Funds) int {
	// Two returns of one original compete for its amount.
	isReturned := make(map[protocol.TransferID]bool)
	for index, transfer := range sequence {
		if original := transfer.ReturnOf; original != nil {
			if isReturned[*original] {
				return index
			}
			isReturned[*original] = true
		}
		if transfer.Amount > funds.Uncommitted || takesTurnInQueue(transfer) && !funds.IsQueueClear[transfer.Priority] {
			return index
		}
		funds.Uncommitted -= transfer.Amount
	}
	return len(sequence)
}

// CountLowPriorityTransfers returns the length of the prefix of sequence with low priority, which has no order.
func CountLowPriorityTransfers(sequence []*protocol.Transfer) int {
	isOrdered := func(transfer *protocol.Transfer) bool {
		return transfer.Kind != protocol.TransferQueueable || takesTurnInQueue(transfer)
	}
	if index := slices.IndexFunc(sequence, isOrdered); index >= 0 {
		return index
	}
	return len(sequence)
}

// takesTurnInQueue reports whether the position of transfer may decide its turn in a queue.
func takesTurnInQueue(transfer *protocol.Transfer) bool {
	return transfer.Kind == protocol.TransferQueueable && transfer.Priority != protocol.PriorityLow
}
