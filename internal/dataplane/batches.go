package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	sweepInterval = time.Second
	// Nearly every batch is certified within usualBlockCount blocks, so only older ones are looked up.
	usualBlockCount = 2
	// A batch is evicted once maxBatchBlocks have passed it over and maxBatchAge has passed. Time alone evicts
	// nothing, so a halted ledger keeps its batches.
	maxBatchBlocks, maxBatchAge = 32, time.Minute
	// finishedGeneration is the number of finished batches that are always remembered.
	finishedGeneration = 4096
)

// route says how a batch reached this validator.
type route uint8

const (
	routeOwn route = iota
	routeBroadcast
	routePull
)

// source is the batcher, the advertiser or the first holder of a required batch.
type source struct {
	route route
	// peer is nil if it is unknown.
	peer      *peer
	firm      *firm
	isElected bool
	// isWellWithinShare reports that no honest validator is near to refusing the batch.
	isWellWithinShare bool
}

// heldBatch describes a valid batch whose bytes the ledger holds.
type heldBatch struct {
	hash      protocol.Hash
	byteCount int
	// charge is its part of firm.heldCharge.
	charge int
	source
	// generation is nil for a batch without a new transfer, which is neither advertised nor proposed.
	generation *generation
	// submissions are those of this validator that the batch has.
	submissions []*submission

	isCertified, isEvicted bool
	arrivalHeight          uint64
	arrivalTime            time.Duration
	// proposableTime is when most validators are expected to hold it.
	proposableTime time.Duration
}

func (h *heldBatch) isHeld() bool { return !h.isCertified && !h.isEvicted }

func (h *heldBatch) isListed() bool { return h.generation != nil }

// hashSet remembers the most recently added hashes.
type hashSet struct{ current, previous map[protocol.Hash]bool }

func (s *hashSet) add(hash protocol.Hash) {
	if s.current == nil || len(s.current) >= finishedGeneration {
		s.current, s.previous = make(map[protocol.Hash]bool), s.current
	}
	s.current[hash] = true
}

func (s *hashSet) has(hash protocol.Hash) bool { return s.current[hash] || s.previous[hash] }

type batchTable struct {
	// held is in arrival order.
	held         []*heldBatch
	byHash       map[protocol.Hash]*heldBatch
	prefixCounts map[uint64]int32
	index        entryIndex
	// heldCharge is the sum of firm.heldCharge.
	heldCharge int
	// certified and discarded keep late advertisements from bringing a batch back.
	certified, discarded hashSet

	lastInsertTime, nextSweepTime time.Duration
	isChecking                    bool
}

func newBatchTable() batchTable {
	return batchTable{byHash: make(map[protocol.Hash]*heldBatch), prefixCounts: make(map[uint64]int32), lastInsertTime: longAgo}
}

// insertBatch records a batch that the ledger has just stored.
func (c *Core) insertBatch(batch *Batch, from source, hasNewTransfer bool) {
	t := &c.batches
	t.lastInsertTime = c.now
	c.resolvePull(batch.Hash, batch.ByteCount, nil)
	if a := c.reception.unfinished[GetHashPrefix(batch.Hash)]; a != nil && a.state == stateCollecting {
		c.finishAssembly(a, stateReleased)
	}
	if t.byHash[batch.Hash] != nil {
		return
	}
	held := &heldBatch{
		hash: batch.Hash, byteCount: batch.ByteCount, source: from, charge: max(computeCharge(batch.ByteCount), entryCharge*len(batch.Entries)),
		arrivalHeight: c.ledger.height, arrivalTime: c.now, proposableTime: c.now + c.computeProposalDelay(from.route),
	}
	t.held, t.byHash[held.hash] = append(t.held, held), held
	countKey(t.prefixCounts, GetHashPrefix(held.hash), 1)
	c.addHeldCharge(held.firm, held.charge)
	// A certified batch that comes again has no new transfer, and a later sweep evicts it.
	if !hasNewTransfer || t.certified.has(held.hash) {
		return
	}
	t.index.addBatch(held, batch.Entries)
	if !c.ingress.hasUnbatched() && c.batcher.queue.isEmpty() {
		return
	}
	for _, entry := range batch.Entries {
		if s := c.ingress.submissions[entry.Fingerprint]; s != nil && s.isUnbatched() {
			c.recordBatchedSubmission(s, held)
		}
		c.dropQueuedTransaction(entry.Fingerprint)
	}
}

// removeBatch needs a later compactBatches.
func (c *Core) removeBatch(held *heldBatch) {
	t := &c.batches
	delete(t.byHash, held.hash)
	countKey(t.prefixCounts, GetHashPrefix(held.hash), -1)
	c.addHeldCharge(held.firm, -held.charge)
	if held.isListed() {
		held.generation.heldCount--
	}
	held.submissions = nil
}

func (c *Core) compactBatches() {
	c.batches.held = slices.DeleteFunc(c.batches.held, func(held *heldBatch) bool { return !held.isHeld() })
	c.batches.index.dropEmptyGenerations(c.ledger.height)
}

// removeCertifiedBatches returns the bytes of those that were held.
func (c *Core) removeCertifiedBatches(manifest protocol.Manifest) (byteCount int) {
	for _, hash := range manifest {
		c.batches.certified.add(hash)
		c.resolvePull(hash, 0, nil)
		held := c.batches.byHash[hash]
		if held == nil || !held.isListed() {
			c.ingress.missedBatchCount++
		}
		if held == nil {
			continue
		}
		for _, s := range held.submissions {
			c.ingress.removeSubmission(s)
		}
		held.isCertified = true
		byteCount += held.byteCount
		c.removeBatch(held)
	}
	c.compactBatches()
	return byteCount
}

// evictBatch needs a later compactBatches. The submissions of held start again.
func (c *Core) evictBatch(held *heldBatch) {
	held.isEvicted = true
	c.ingress.missedBatchCount++
	for _, s := range held.submissions {
		s.attemptCount = 0
		c.enqueueSubmission(s)
	}
	c.removeBatch(held)
	c.releaseFlights(func(f *flight) bool { return f.sendTime != never && f.hashPrefix == GetHashPrefix(held.hash) })
	c.batches.discarded.add(held.hash)
	c.counters.EvictedBatches++
	c.emit(DropBatch{Hash: held.hash})
}

// sweepBatches gives back the space of the batches that will not be certified.
func (c *Core) sweepBatches() {
	t := &c.batches
	if c.now < t.nextSweepTime || t.isChecking {
		return
	}
	t.nextSweepTime = c.now + sweepInterval
	var hashes []protocol.Hash
	for _, held := range t.held {
		switch passedCount := c.ledger.height - held.arrivalHeight; {
		case !held.isListed() && c.now-held.arrivalTime >= sweepInterval:
			c.evictBatch(held)
		case passedCount >= maxBatchBlocks && c.now-held.arrivalTime >= maxBatchAge:
			c.evictBatch(held)
		case passedCount > usualBlockCount:
			hashes = append(hashes, held.hash)
		}
	}
	c.compactBatches()
	if t.isChecking = len(hashes) > 0; t.isChecking {
		c.emit(CheckBatches{Hashes: hashes})
	}
}

func (c *Core) handleCheckedBatches(event BatchesChecked) {
	c.batches.isChecking = false
	for _, hash := range event.Obsolete {
		if held := c.batches.byHash[hash]; held != nil {
			c.evictBatch(held)
		}
	}
	c.compactBatches()
}
