package checker

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
)

// addAttempt keeps a transfer's first attempt inline, because most transfers have no other.
func (c *Checker) addAttempt(attempt history.Attempt) {
	if int(attempt.Transfer) >= len(c.Transfers) {
		return
	}
	if transfer := &c.Transfers[attempt.Transfer]; !transfer.hasAttempt {
		transfer.hasAttempt, transfer.attempt = true, attempt.Exchange
	} else {
		c.otherAttempts[attempt.Transfer] = append(c.otherAttempts[attempt.Transfer], attempt.Exchange)
	}
}

// ListAttempts returns the submissions of the transfer at index to validators, in the order of their starts.
func (c *Checker) ListAttempts(index uint32) []history.Exchange {
	if !c.Transfers[index].hasAttempt {
		return nil
	}
	attempts := append([]history.Exchange{c.Transfers[index].attempt}, c.otherAttempts[index]...)
	slices.SortStableFunc(attempts, func(a, b history.Exchange) int { return cmp.Compare(a.Start, b.Start) })
	return attempts
}
