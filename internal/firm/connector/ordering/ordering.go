// Package ordering gives the payments from one account the results of their order, although they need several transactions.
package ordering

import "github.com/dovetail-clearing/dovetail/protocol"

// CountFundedTransfers returns the length of the prefix of sequence that funds covers, and that may therefore take any positions.
// A transfer above the funds ends it too: funds may arrive, and it could then take those of an earlier one.
func CountFundedTransfers(sequence []*protocol.Transfer, funds protocol.Amount) int {
	// Two returns of one original compete for its amount.
	isReturned := make(map[protocol.TransferID]bool)
	for index, transfer := range sequence {
		if original := transfer.ReturnOf; original != nil {
			if isReturned[*original] {
				return index
			}
			isReturned[*original] = true
		}
		if transfer.Amount > funds {
			return index
		}
		funds -= transfer.Amount
	}
	return len(sequence)
}
