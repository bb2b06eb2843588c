package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// minOverdueAge is the least time for which a batch is listable here before every honest proposer lists it.
const minOverdueAge = 1500 * time.Millisecond

// maxManifestCopies bounds a proposal's batches times the validators, because its proposer sends each of them the
// manifest. That is 10 MB, and a larger one misses the committee's step.
const maxManifestCopies = 320_000

// maxBatchEntries bounds the entries of a batch, each of which takes at least 45 bytes.
const maxBatchEntries = protocol.MaxBatchBytes / 45

// computeProposalLimits returns the limits that an honest proposer keeps.
func (c *Core) computeProposalLimits() BlockLimits {
	limits := c.chain.head.NextLimits
	limits.BatchCount = min(limits.BatchCount, maxManifestCopies/max(len(c.current), 1))
	return limits
}

// listCandidates returns the listable batches that are in none of manifests, in arrival order.
func (c *Core) listCandidates(now time.Duration, manifests []protocol.Manifest) []*heldBatch {
	return slices.DeleteFunc(c.store.listOmitted(manifests), func(held *heldBatch) bool { return !c.availability.isListable(now, held) })
}

// HasMissedBatches reports that this validator was behind a moment ago, so its proposal would omit batches that
// another proposer lists. The signers of the blocks that it missed never report that.
func (c *Core) HasMissedBatches(now time.Duration) bool { return now < c.subscriptions.missedUntil }

// SelectBatches returns the manifest for a proposal, in arrival order. ancestors are the manifests
// of the proposal's ancestors that may not be applied. If the batches exceed the block limits, their
// senders share the block by weight.
func (c *Core) SelectBatches(now time.Duration, ancestors ...protocol.Manifest) (manifest protocol.Manifest) {
	candidates, limits := c.listCandidates(now, ancestors), c.computeProposalLimits()
	var queue fairqueue.Queue[*peer, *heldBatch]
	items := make([]fairqueue.Item[*heldBatch], len(candidates))
	for index, held := range candidates {
		// The cost is the batch's largest fraction of a limit, in bytes.
		cost := max(held.byteCount, held.entryCount*limits.ByteCount/limits.EntryCount, min(limits.ByteCount/limits.BatchCount, maxBatchBytes))
		items[index] = fairqueue.Item[*heldBatch]{Value: held, Cost: cost}
		queue.Push(held.sender, c.shares.computeWeight(held.sender), &items[index])
	}
	remainingBytes, remainingEntries := limits.ByteCount, limits.EntryCount
	for count := 0; count < limits.BatchCount && !queue.IsEmpty(); count++ {
		next := queue.Peek().Value
		if remainingBytes, remainingEntries = remainingBytes-next.byteCount, remainingEntries-next.entryCount; remainingBytes < 0 || remainingEntries < 0 {
			break
		}
		queue.Pop()
	}
	for index, held := range candidates {
		if !items[index].IsQueued() {
			manifest = append(manifest, held.hash)
		}
	}
	return manifest
}

// ListOverdueBatches supports the censorship rule for a new block of period 0 that arrived at arrivalTime, and whose
// batches are all held. It returns the batches that manifest has room for but omits, that are in none of ancestors,
// and that were confirmed and long listable by then. It returns none during and soon after a late round, when honest
// validators hold different batches.
func (c *Core) ListOverdueBatches(arrivalTime time.Duration, manifest protocol.Manifest, ancestors ...protocol.Manifest) (overdue []protocol.Hash) {
	age := c.stretchTimeout(max(minOverdueAge, 2*c.capacity.getBaseDelay()))
	if !c.chain.isSteady(arrivalTime, max(disputeLifetime, age)+age) || c.isBlockFull(manifest) {
		return nil
	}
	for _, held := range c.listCandidates(arrivalTime-age, append([]protocol.Manifest{manifest}, ancestors...)) {
		// The proposer may have refused the batch of a sender that was over a limit.
		if held.isConfirmed() && held.sender != nil && !c.limits.exceedsHeldShare(held.sender, 1) {
			overdue = append(overdue, held.hash)
		}
	}
	return overdue
}

// isBlockFull reports that manifest may lack room for a batch. An honest proposer stops at the first that does not fit.
func (c *Core) isBlockFull(manifest protocol.Manifest) bool {
	limits, byteCount, entryCount := c.computeProposalLimits(), 0, 0
	for _, hash := range manifest {
		if held := c.store.find(hash); held != nil {
			byteCount, entryCount = byteCount+held.byteCount, entryCount+held.entryCount
		}
	}
	return len(manifest) >= limits.BatchCount || byteCount+protocol.MaxBatchBytes > limits.ByteCount || entryCount+maxBatchEntries > limits.EntryCount
}
