package checker

import (
	"cmp"
	"slices"
)

// heightRange has the heights from first to last.
type heightRange struct{ first, last uint32 }

// unansweredTransfers has a range for each transfer that was sent, but whose position no response gave. Only a block in
// that range can hold it.
type unansweredTransfers struct {
	// future is sorted by first height. current has the last heights of the ranges that have begun.
	future  []heightRange
	current []uint32
}

// addUnanswered takes a valid transfer without a position. lastHeight is that of the last block before its expiry.
func (u *unansweredTransfers) addUnanswered(transfer *Transfer, lastHeight uint32) {
	if (transfer.IsSent || transfer.hasAttempt || transfer.mayBeUnrecorded) && transfer.expiredHeight == 0 && transfer.absentHeight < lastHeight {
		u.future = append(u.future, heightRange{first: transfer.absentHeight + 1, last: lastHeight})
	}
}

func (u *unansweredTransfers) sortRanges() {
	slices.SortFunc(u.future, func(a, b heightRange) int { return cmp.Compare(a.first, b.first) })
}

// takeTransfers assigns a transfer of its own to as many of entryCount entries at height as it can, and returns that
// number. Heights must ascend. It takes those that expire first, so no other assignment explains more entries.
func (u *unansweredTransfers) takeTransfers(height uint32, entryCount int) int {
	for ; len(u.future) > 0 && u.future[0].first <= height; u.future = u.future[1:] {
		u.current = append(u.current, u.future[0].last)
	}
	slices.Sort(u.current)
	expiredCount, _ := slices.BinarySearch(u.current, height)
	takenCount := min(entryCount, len(u.current)-expiredCount)
	u.current = u.current[expiredCount+takenCount:]
	return takenCount
}

// reportUnknownEntries reports the entries at height that no response names. Each is a violation, of one promise or the other.
func (c *Checker) reportUnknownEntries(height uint32, entryCount int) {
	unansweredCount := c.unanswered.takeTransfers(height, entryCount)
	if unansweredCount > 0 {
		c.reportViolation(PromiseRunCompleted, "block %d has %d entries that may be unanswered transfers, which no lookup covered; the replay ends there", height, unansweredCount)
	}
	if entryCount > unansweredCount {
		c.reportViolation(PromiseMoney, "block %d has %d entries that no response accounts for, and that no unanswered transfer of the workload can be: repeated or invented transfers", height, entryCount-unansweredCount)
	}
}
