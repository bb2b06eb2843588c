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
	check := CheckObsolete{Transactions: c.sweepSubmissions()}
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

// sweepSubmissions removes the expired ones that are in no batch, and returns those that have long waited. One that can take no position,
// such as what catch-up has certified, would look like a missed deadline of its forward, or leave its batch nearly empty.
func (c *Core) sweepSubmissions() (waiting []*Transaction) {
	if !c.submissions.hasUnbatched() {
		return nil
	}
	var expired []*Transaction
	ledgerTime, needsCheck := c.chain.estimateLedgerTime(c.now), c.hasStaleBacklog || !c.isSender && !c.chain.isBlockOverdue(c.now)
	c.hasStaleBacklog = false
	for _, s := range c.submissions.byFingerprint {
		switch {
		case s.isBatched:
		case s.Expiry <= ledgerTime:
			expired = append(expired, s.Transaction)
		case needsCheck && c.now-s.acceptTime >= sweepInterval:
			waiting = append(waiting, s.Transaction)
		}
	}
	c.removeUnbatched(expired)
	return waiting
}

func (c *Core) removeUnbatched(transactions []*Transaction) {
	// The order of a map must not reach the queues, or equal seeds would give different runs.
	slices.SortFunc(transactions, func(a, b *Transaction) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) })
	for _, transaction := range transactions {
		if s := c.submissions.find(transaction.Fingerprint); s != nil && !s.isBatched {
			c.queue.removeTransaction(s.Fingerprint)
			c.deferred.removeTransaction(s.Fingerprint)
			c.submissions.remove(s)
		}
	}
}

func (c *Core) finishSweep(obsolete ObsoleteFound) {
	c.nextSweepTime = c.now + sweepInterval
	c.evictBatches(obsolete.Batches)
	c.removeUnbatched(obsolete.Transactions)
}
