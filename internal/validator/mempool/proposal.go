package mempool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A transfer that expires within expiryHorizonRounds, or within minExpiryHorizon, may already have expired for the proposer.
const expiryHorizonRounds, minExpiryHorizon = 3, 6 * time.Second

// SelectBatches is dataplane.Core.SelectBatches.
func (p *Pool) SelectBatches(ancestors ...protocol.Manifest) protocol.Manifest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.SelectBatches(p.readClock(), ancestors...)
}

// HasMissedBatches is dataplane.Core.HasMissedBatches.
func (p *Pool) HasMissedBatches() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.HasMissedBatches(p.readClock())
}

// OmitsOverdueBatch implements the censorship rule for a block that arrived at arrivalTime, and that Require
// has obtained. It reports whether
// one of dataplane.Core.ListOverdueBatches has a new transfer.
func (p *Pool) OmitsOverdueBatch(block *protocol.Block, arrivalTime time.Time, ancestors ...protocol.Manifest) bool {
	if block.Header.Period > 0 {
		return false
	}
	p.mutex.Lock()
	p.handleEvent(dataplane.BlockProposed{ArrivalTime: arrivalTime.Sub(p.startTime), Manifests: append([]protocol.Manifest{block.Manifest}, ancestors...)})
	overdue := p.core.ListOverdueBatches(arrivalTime.Sub(p.startTime), block.Manifest, ancestors...)
	p.mutex.Unlock()
	head := &p.config.Ledger.Head().Header
	horizon := head.Timestamp + protocol.Time(max(expiryHorizonRounds*p.getRoundInterval(head), minExpiryHorizon).Milliseconds())
	return slices.ContainsFunc(overdue, func(hash protocol.Hash) bool { return p.config.Ledger.HasNewTransfer(hash, horizon) })
}

// Require returns once the ledger holds every batch of block, with valid signatures. It pulls the missing ones
// whatever the limits, first from holders. It returns dataplane.ErrInvalidBatch if no valid block has the
// manifest, and otherwise fails only if ctx ends, the Pool closes or the ledger cannot write.
func (p *Pool) Require(ctx context.Context, block *protocol.Block, holders []protocol.ValidatorID) error {
	added := &waiter{results: make(chan dataplane.BatchResolved, len(block.Manifest)), isMissing: make(map[protocol.Hash]bool)}
	defer p.removeWaiter(added)
	remainingBytes := int(p.config.Ledger.GetBlockLimits(block.Header.Height).Bytes)
	remainingEntries := p.config.Ledger.GetMaxEntries(block.Header.Height)
	for range p.addWaiter(added, block.Manifest, holders) {
		select {
		case result := <-added.results:
			if result.Err != nil {
				return result.Err
			}
			if remainingBytes, remainingEntries = remainingBytes-result.ByteCount, remainingEntries-result.EntryCount; remainingBytes < 0 || remainingEntries < 0 {
				return fmt.Errorf("%w: the manifest's batches exceed the block limit", dataplane.ErrInvalidBatch)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.ctx.Done():
			return ErrClosed
		}
	}
	return nil
}

// waiter is one call of Require. Each batch that leaves isMissing adds an element to results.
type waiter struct {
	results   chan dataplane.BatchResolved
	isMissing map[protocol.Hash]bool
}

func (p *Pool) addWaiter(added *waiter, manifest protocol.Manifest, holders []protocol.ValidatorID) (missingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters = append(p.waiters, added)
	for _, hash := range manifest {
		if !added.isMissing[hash] && !p.config.Ledger.HasBatch(hash) {
			added.isMissing[hash], missingCount = true, missingCount+1
			p.handleEvent(dataplane.BatchRequired{Hash: hash, Holders: holders})
			p.endGathering()
		}
	}
	return missingCount
}

func (p *Pool) removeWaiter(removed *waiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters = slices.DeleteFunc(p.waiters, func(other *waiter) bool { return other == removed })
	for hash := range removed.isMissing {
		p.handleEvent(dataplane.BatchReleased{Hash: hash})
	}
}

// notifyWaiters needs p.mutex.
func (p *Pool) notifyWaiters(result dataplane.BatchResolved) {
	for _, waiting := range p.waiters {
		if waiting.isMissing[result.Hash] {
			delete(waiting.isMissing, result.Hash)
			waiting.results <- result
		}
	}
}
