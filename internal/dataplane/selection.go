package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// pulledBatchDelay is how long a pulled batch is advertised before it is proposed.
	pulledBatchDelay = 500 * time.Millisecond
	// A batch is overdue after a round interval and the time until it is advertised. Late relays can inflate
	// the latter, so it has an upper bound.
	minGossipTime, maxGossipTime = time.Second, 1500 * time.Millisecond
)

// computeProposalDelay returns the time after its arrival at which a batch is probably widely held.
func (c *Core) computeProposalDelay(r route) time.Duration {
	switch {
	case c.countValidators() == 1 || r == routeBroadcast:
		return 0
	case r == routeOwn:
		// The proposal's own hop covers the rest of the batch's two.
		return c.conditions.spread / 2
	}
	return pulledBatchDelay
}

func collectHashes(manifests ...protocol.Manifest) map[protocol.Hash]bool {
	hashes := make(map[protocol.Hash]bool)
	for _, manifest := range manifests {
		for _, hash := range manifest {
			hashes[hash] = true
		}
	}
	return hashes
}

// SelectBatches returns the manifest for a proposal, in arrival order. ancestors are the manifests
// of the proposal's ancestors that may not be applied. If the batches exceed the block limits, the firms that
// sent them share the block by weight.
func (c *Core) SelectBatches(now time.Duration, ancestors ...protocol.Manifest) (manifest protocol.Manifest) {
	excluded, limits := collectHashes(ancestors...), c.ledger.limits
	slotBytes := limits.ByteCount / limits.BatchCount
	var queue fairQueue[*heldBatch]
	var items []*fairItem[*heldBatch]
	for _, held := range c.batches.held {
		if held.isListed() && !excluded[held.hash] && now >= held.proposableTime {
			item := &fairItem[*heldBatch]{value: held, cost: max(held.byteCount, slotBytes)}
			queue.push(uint32(held.firm.id), c.computeSourceWeight(held.firm, held.isElected), item)
			items = append(items, item)
		}
	}
	remainingBytes := limits.ByteCount
	for count := 0; count < limits.BatchCount && !queue.isEmpty() && queue.peek().value.byteCount <= remainingBytes; count++ {
		remainingBytes -= queue.pop().value.byteCount
	}
	for _, item := range items {
		if !item.isQueued() {
			manifest = append(manifest, item.value.hash)
		}
	}
	return manifest
}

// ListOverdueBatches supports the censorship rule for a new block of period 0 whose batches are all held. It
// returns the batches that manifest has room for but omits, that are in none of ancestors, and that have been
// held and advertised here for a whole round. It returns none during and soon after a late round, when honest
// validators hold different batches.
func (c *Core) ListOverdueBatches(now time.Duration, manifest protocol.Manifest, ancestors ...protocol.Manifest) (overdue []protocol.Hash) {
	deadline := now - c.config.RoundInterval - min(max(minGossipTime, c.computeAdvertisementAge()), maxGossipTime)
	if c.isRoundLate() || c.ledger.steadySince > deadline {
		return nil
	}
	byteCount := 0
	for _, hash := range manifest {
		if held := c.batches.byHash[hash]; held != nil {
			byteCount += held.byteCount
		}
	}
	// An honest proposer stops at the first batch that does not fit.
	if len(manifest) >= c.ledger.limits.BatchCount || byteCount+protocol.MaxBatchBytes > c.ledger.limits.ByteCount {
		return nil
	}
	included := collectHashes(slices.Concat([]protocol.Manifest{manifest}, ancestors)...)
	for _, held := range c.batches.held {
		if !held.isListed() || included[held.hash] || held.proposableTime > deadline {
			continue
		}
		// The proposer may have refused a batch that is near a limit, or whose source it caught cheating.
		if held.isWellWithinShare && held.peer != nil && !held.peer.broadcastPenalty.isActive(now) {
			overdue = append(overdue, held.hash)
		}
	}
	return overdue
}
