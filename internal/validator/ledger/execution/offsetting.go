package execution

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// offsetAccount is an account of the candidates for settlement.
type offsetAccount struct {
	// funds is what the account can pay, after the candidates that are selected so far. It matters only for a payer.
	funds protocol.Amount
	// shortfall is the least amount that the account lacked for any decision. With less than that added, no decision changes.
	shortfall protocol.Amount
	// blockedPass is the last pass of selectCovered in which a candidate has held back those behind it.
	blockedPass int
	// ordered and unordered are its candidates in the offsetting set: by priority and position, and by amount and position.
	ordered, unordered []*candidate
}

// candidate is a queued payment that settles if its payer has the funds.
type candidate struct {
	*PendingTransfer
	payer, payee *offsetAccount
	// isOrdered means that no candidate behind it in its queue settles without it.
	isOrdered, isSelected bool
}

func (c *candidate) setSelected(isSelected bool) {
	amount := c.Amount
	if c.isSelected = isSelected; !isSelected {
		amount = -amount
	}
	c.payer.funds, c.payee.funds = c.payer.funds-amount, c.payee.funds+amount
}

// selectPayments returns the candidates that settle, in the order of their entries. Those of each payer are by priority and position.
func selectPayments(candidates []*candidate) []*PendingTransfer {
	covered := selectCovered(candidates)
	return append(covered, selectOffsetting(slices.DeleteFunc(candidates, func(c *candidate) bool { return c.isSelected }))...)
}

// selectCovered selects the candidates that their payers can pay one by one. Offsetting finds those at the end of a longer chain.
func selectCovered(candidates []*candidate) (selected []*PendingTransfer) {
	const maxPasses = 4
	for pass, previousCount := 1, -1; pass <= maxPasses && len(selected) > previousCount; pass++ {
		previousCount = len(selected)
		for _, c := range candidates {
			switch {
			case c.isSelected || c.payer.blockedPass == pass:
			case c.payer.funds >= c.Amount:
				c.setSelected(true)
				selected = append(selected, c.PendingTransfer)
			default:
				if c.payer.shortfall = min(c.payer.shortfall, c.Amount-c.payer.funds); c.isOrdered {
					c.payer.blockedPass = pass
				}
			}
		}
	}
	return selected
}

// selectOffsetting is the algorithm of Bech and Soramäki (2001): it selects all candidates, and then removes one of the payer with the largest
// deficit until none has one. Without unordered candidates, that leaves the largest set that keeps the order of every queue.
func selectOffsetting(candidates []*candidate) (selected []*PendingTransfer) {
	var payers []*offsetAccount
	for _, c := range candidates {
		if !c.payer.hasSelected() {
			payers = append(payers, c.payer)
		}
		if c.setSelected(true); c.isOrdered {
			c.payer.ordered = append(c.payer.ordered, c)
		} else {
			c.payer.unordered = append(c.payer.unordered, c)
		}
	}
	for _, payer := range payers {
		slices.SortStableFunc(payer.unordered, func(left, right *candidate) int { return cmp.Compare(left.Amount, right.Amount) })
	}
	for len(payers) > 0 {
		lowestIndex, lowestFunds := 0, payers[0].funds
		for index, payer := range payers {
			if payer.funds < lowestFunds {
				lowestIndex, lowestFunds = index, payer.funds
			}
		}
		if lowestFunds >= 0 {
			break
		}
		if payers[lowestIndex].removeCandidate(); !payers[lowestIndex].hasSelected() {
			payers = slices.Delete(payers, lowestIndex, lowestIndex+1)
		}
	}
	for _, c := range candidates {
		if c.isSelected {
			selected = append(selected, c.PendingTransfer)
		}
	}
	return selected
}

func (a *offsetAccount) hasSelected() bool { return len(a.ordered)+len(a.unordered) > 0 }

// removeCandidate removes the smallest unordered candidate that ends the deficit, or else the largest, or else the last ordered one.
func (a *offsetAccount) removeCandidate() {
	a.shortfall = min(a.shortfall, -a.funds)
	if len(a.unordered) == 0 {
		a.ordered[len(a.ordered)-1].setSelected(false)
		a.ordered = a.ordered[:len(a.ordered)-1]
		return
	}
	index, _ := slices.BinarySearchFunc(a.unordered, -a.funds, func(c *candidate, deficit protocol.Amount) int { return cmp.Compare(c.Amount, deficit) })
	index = min(index, len(a.unordered)-1)
	a.unordered[index].setSelected(false)
	a.unordered = slices.Delete(a.unordered, index, index+1)
}
