package paymentrun

// readLimit bounds a read of history by its entries, and by the blocks that have them, because each archived block costs a round
// trip. It depends neither on time nor on the length of a page, so the same ledger always gives the same reach.
type readLimit struct {
	remainingEntries, remainingBlocks int
	lastHeight                        uint64
	isExceeded                        bool
}

// countEntry counts an entry of the block at height, and reports whether it is within the limit.
func (l *readLimit) countEntry(height uint64) bool {
	if l.remainingEntries--; height != l.lastHeight {
		l.remainingBlocks, l.lastHeight = l.remainingBlocks-1, height
	}
	l.isExceeded = l.remainingEntries < 0 || l.remainingBlocks < 0
	return !l.isExceeded
}
