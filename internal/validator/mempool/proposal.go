package mempool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// expiryHorizonRounds: a transfer that expires within these rounds may already have expired for the proposer.
const expiryHorizonRounds = 3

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
	horizon := p.config.Ledger.Head().Header.Timestamp + protocol.Time((expiryHorizonRounds * p.getRoundInterval()).Milliseconds())
	return slices.ContainsFunc(overdue, func(hash protocol.Hash) bool { return p.config.Ledger.HasNewTransfer(hash, horizon) })
}

// Require returns once the ledger holds every batch of block, with valid signatures. It pulls the missing ones
// whatever the limits, first from holders. It returns dataplane.ErrInvalidBatch if no valid block has the
// manifest, and otherwise fails only if ctx ends, the Pool closes or the ledger cannot write.
func (p *Pool) Require(ctx context.Context, block *protocol.Block, holders []protocol.ValidatorID) error {
	results := make(chan dataplane.BatchResolved, len(block.Manifest))
	missing := p.addWaiter(block.Manifest, holders, results)
	defer p.removeWaiter(missing, results)
	remainingBytes := int(p.config.Ledger.GetBlockLimits(block.Header.Height).Bytes)
	for range missing {
		select {
		case result := <-results:
			if result.Err != nil {
				return result.Err
			}
			if remainingBytes -= result.ByteCount; remainingBytes < 0 {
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

// addWaiter returns the batches of manifest for which results will get an element.
func (p *Pool) addWaiter(manifest protocol.Manifest, holders []protocol.ValidatorID, results chan<- dataplane.BatchResolved) (missing []protocol.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, hash := range manifest {
		if p.config.Ledger.HasBatch(hash) {
			continue
		}
		missing = append(missing, hash)
		if p.waiters[hash] = append(p.waiters[hash], results); len(p.waiters[hash]) == 1 {
			p.handleEvent(dataplane.BatchRequired{Hash: hash, Holders: holders})
		}
	}
	return missing
}

func (p *Pool) removeWaiter(hashes []protocol.Hash, results chan<- dataplane.BatchResolved) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, hash := range hashes {
		waiters, isAwaited := p.waiters[hash]
		if waiters = slices.DeleteFunc(waiters, func(waiter chan<- dataplane.BatchResolved) bool { return waiter == results }); len(waiters) > 0 {
			p.waiters[hash] = waiters
		} else if isAwaited {
			delete(p.waiters, hash)
			p.handleEvent(dataplane.BatchReleased{Hash: hash})
		}
	}
}

// notifyWaiters needs p.mutex.
func (p *Pool) notifyWaiters(result dataplane.BatchResolved) {
	for _, waiter := range p.waiters[result.Hash] {
		waiter <- result
	}
	delete(p.waiters, result.Hash)
}
