package dataplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	sweepInterval = time.Second
	// Nearly every batch is certified within usualBlockCount blocks and sweepInterval, so only older ones are looked up.
	usualBlockCount = 2
	// A batch is evicted once maxBatchBlocks have passed it over and maxBatchAge has passed. Time alone evicts
	// nothing, so a halted ledger keeps its batches.
	maxBatchBlocks, maxBatchAge = 32, time.Minute
)

// startSweep evicts the batches that will not be certified, and asks the ledger about what may be obsolete.
func (c *Core) startSweep() {
	if c.now < c.nextSweepTime {
		return
	}
	var obsolete []protocol.Hash
	check := CheckObsolete{Transactions: c.listOldForwards()}
	for _, held := range c.store.listHeld() {
		passedCount, age := c.chain.head.Height-held.arrivalHeight, c.now-held.arrivalTime
		blockLimit, ageLimit := uint64(maxBatchBlocks), maxBatchAge
		if held.broadcastTime > 0 {
			// The others must have evicted it before this validator sends an equal one.
			blockLimit, ageLimit = blockLimit+usualBlockCount, ageLimit+lossTimeout
		}
		switch {
		case age < sweepInterval:
		case !held.hasNewTransfer(), passedCount >= blockLimit && age >= ageLimit:
			obsolete = append(obsolete, held.hash)
		case passedCount > usualBlockCount:
			check.Batches = append(check.Batches, held.hash)
		}
	}
	c.evictBatches(obsolete)
	c.nextSweepTime = c.now + sweepInterval
	if len(check.Batches)+len(check.Transactions) > 0 {
		c.nextSweepTime = never
		c.emit(check)
	}
}

// listOldForwards returns the submissions that have long waited to be forwarded, or for their batcher. That drops what can take
// no position, such as a transaction that catch-up has certified, and this would look like a missed deadline.
func (c *Core) listOldForwards() (transactions []*Transaction) {
	if !c.submissions.hasUnbatched() || c.isSender || c.chain.isBlockOverdue(c.now) {
		return nil
	}
	for _, s := range c.submissions.byFingerprint {
		if !s.isBatched && c.now-s.acceptTime >= sweepInterval {
			transactions = append(transactions, s.Transaction)
		}
	}
	slices.SortFunc(transactions, func(a, b *Transaction) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	return transactions
}

func (c *Core) finishSweep(obsolete ObsoleteFound) {
	c.nextSweepTime = c.now + sweepInterval
	c.evictBatches(obsolete.Batches)
	for _, transaction := range obsolete.Transactions {
		if s := c.submissions.find(transaction.Fingerprint); s != nil && !s.isBatched {
			c.queue.removeTransaction(s.Fingerprint)
			c.deferred.removeTransaction(s.Fingerprint)
			c.submissions.remove(s)
		}
	}
}
