package dataplane

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A batch comes from a broadcast, a pull or a build into the store, and leaves it with its block or by eviction.

func (c *Core) handleValidatedBatch(event BatchValidated) {
	c.freeWorkerCount++
	if invalid, isInvalid := errors.AsType[*erasure.InvalidShardsError](event.Err); isInvalid {
		c.reception.resumeCollecting(event.Job.assembly, &invalid.Indexes)
		return
	}
	if isSenderFault(event.Err) {
		c.counters.InvalidBatches++
	}
	switch a, p := event.Job.assembly, event.Job.pull; {
	case p != nil && event.Err == nil:
		c.insertBatch(event.Batch, nil, event.HasNewTransfer, never)
	case p != nil:
		c.pulls.resolve(BatchResolved{Hash: p.hash, Err: event.Err})
	case event.Err != nil:
		c.reception.finishAssembly(a, stateFailed)
		if isSenderFault(event.Err) {
			c.limits.penalizeBroadcasts(a.sender, event.Err)
		}
	default:
		// A batch that waited at its sender or for a worker is probably late at other validators too. So
		// is one whose sender causes a load above the baseline, before any queue shows.
		listableTime := c.now
		hasWaited := a.report.HasBacklog || c.now-event.Job.item.EnqueueTime > queueTarget
		if hasWaited || c.shares.exceedsShare(a.sender, c.capacity.getLoad()) && c.capacity.exceedsBaseline() {
			listableTime = never
		}
		c.reception.finishAssembly(a, stateComplete)
		c.counters.DecodedBatches++
		c.insertBatch(event.Batch, a.sender, event.HasNewTransfer, listableTime)
		c.store.find(event.Batch.Hash).broadcastID = a.ID
		c.acknowledger.recordBatch(a.sender, a.HashPrefix, a.report.RequestsAcknowledgment)
	}
}

// insertBatch records a batch that the ledger has just stored. Unless listableTime is never, it is listed on trust from then.
func (c *Core) insertBatch(batch *Batch, sender *peer, hasNewTransfer bool, listableTime time.Duration) {
	c.pulls.resolve(BatchResolved{Hash: batch.Hash, ByteCount: batch.ByteCount, EntryCount: len(batch.Entries)})
	c.reception.releaseBatch(GetHashPrefix(batch.Hash))
	held := c.store.find(batch.Hash)
	if held == nil {
		held = c.store.insert(batch, sender, hasNewTransfer)
		c.availability.addBatch(held, listableTime, c.reception.conditions.spread)
	} else if sender != nil && sender != held.sender && held.isRefuted() {
		// The verdict was on another validator's broadcast of the same transactions.
		c.store.setSender(held, sender)
		c.availability.addBatch(held, listableTime, c.reception.conditions.spread)
	}
	isOwn := sender != nil && sender == c.self
	if isOwn {
		held.broadcastTime = max(c.now, 1)
	}
	if !held.hasNewTransfer() || !c.submissions.hasUnbatched() && c.queue.isEmpty() {
		return
	}
	for _, entry := range batch.Entries {
		if entry.Fingerprint == 0 {
			continue
		}
		s := c.submissions.find(entry.Fingerprint)
		if s != nil {
			c.forwarder.recordBatch(s, sender)
		}
		if s != nil && s.wasRequeued && !isOwn {
			continue // A faulty batcher could take it out of the queue again and again.
		}
		if s != nil && !s.isBatched {
			c.attachSubmission(s, held)
			c.deferred.recordBatched(c.now, entry.Fingerprint)
		}
		c.queue.removeTransaction(entry.Fingerprint)
	}
}

func (c *Core) handleCertifiedBlock(block BlockCertified) {
	clear(c.certified)
	for _, hash := range block.Manifest {
		c.certified[hash] = true
		c.reception.recordCertified(GetHashPrefix(hash))
	}
	c.chain.recordCertificate(c.now, block.Height)
}

func (c *Core) handleLag(blockCount uint64) {
	c.subscriptions.updateLag(blockCount)
	c.chain.recordCertificate(c.now, c.chain.head.Height+blockCount)
}

// IsCertified reports that the latest BlockCertified lists hash. A quorum has verified the signatures of that batch.
func (c *Core) IsCertified(hash protocol.Hash) bool { return c.certified[hash] }

// FindValidation returns the unfinished job of a broadcast that claims the prefix of hash, or nil. The caller may decode its Codeword.
func (c *Core) FindValidation(hash protocol.Hash) *ValidateBatch {
	if a := c.reception.unfinished[GetHashPrefix(hash)]; a != nil {
		return a.job
	}
	return nil
}

func (c *Core) handleAppliedBlock(block BlockApplied) {
	for _, hash := range block.Manifest {
		c.pulls.resolve(BatchResolved{Hash: hash})
		c.reception.recordCertified(GetHashPrefix(hash))
		c.reception.cancelBatch(GetHashPrefix(hash))
		c.window.releaseBatch(GetHashPrefix(hash))
	}
	byteCount := 0
	for _, held := range c.store.removeCertified(block.Manifest) {
		for _, s := range held.submissions {
			c.submissions.remove(s)
		}
		held.submissions, byteCount = nil, byteCount+held.byteCount
	}
	if c.chain.appendBlock(c.now, block, byteCount) {
		c.capacity.recordTurn()
	}
}

// maintainBatches takes the submissions back from the batches that have failed to spread, and later evicts those. The
// window sends this validator's own batches again.
func (c *Core) maintainBatches() {
	// The others no longer hold the batches of the blocks that this validator has yet to apply.
	if c.subscriptions.lagBlockCount > 0 {
		c.isSampling = false
		return
	}
	var obsolete []protocol.Hash
	for _, held := range c.store.listHeld() {
		if c.chain.isFirstOverdueBlock(c.now, held.arrivalTime) || c.reception.hasStalledBroadcast(held.sender) {
			c.availability.requireConfirmation(held)
		}
		switch {
		case held.broadcastTime > 0:
		case held.sender != nil && c.limits.wasPenalized(held.sender):
			// Each validator has admitted another subset of a penalized sender's batches.
			obsolete = append(obsolete, held.hash)
		case c.availability.hasFailed(held, c.computeDeliveryTimeout()):
			c.requeueSubmissions(held)
			if held.isTrusted {
				c.availability.penalizeSender(held.sender)
			}
			if c.availability.hasFailed(held, c.stretchTimeout(lossTimeout)) {
				obsolete = append(obsolete, held.hash)
			}
		}
	}
	c.evictBatches(obsolete)
	c.isSampling = c.availability.sampleBatches(c.store.listHeld(), c.stretchTimeout(c.capacity.getTargetDelay()))
}

func (c *Core) evictBatches(hashes []protocol.Hash) {
	if len(hashes) == 0 {
		return
	}
	for _, held := range c.store.remove(hashes, false) {
		c.requeueSubmissions(held)
		c.window.releaseBatch(GetHashPrefix(held.hash))
		c.counters.EvictedBatches++
		c.emit(DropBatch{Hash: held.hash})
	}
}

// handleProbe needs no state of the broadcasts, so its answer also covers batches that were pulled.
func (c *Core) handleProbe(sender *peer, probe *Probe) {
	// Silence tells a validator whose broadcasts are refused to send its clients elsewhere.
	if c.limits.wasPenalized(sender) {
		return
	}
	c.shares.recordActivity(sender)
	c.sendMessage(sender, &Acknowledgment{HashPrefixes: slices.DeleteFunc(slices.Clone(probe.HashPrefixes), func(prefix uint64) bool {
		return !c.store.hasValidated(prefix)
	})})
}

// handleAvailabilityQuery gives no answer while this validator lags, because it is then no voter, like a dead one.
func (c *Core) handleAvailabilityQuery(sender *peer, query *AvailabilityQuery) {
	if c.subscriptions.isLagging {
		return
	}
	reply := &AvailabilityReply{Nonce: query.Nonce}
	for index, prefix := range query.HashPrefixes {
		if c.store.hasValidated(prefix) {
			reply.Held.Add(index)
		}
	}
	c.sendMessage(sender, reply)
}
