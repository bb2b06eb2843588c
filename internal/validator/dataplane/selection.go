package dataplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// minOverdueAge is the least time for which a batch is listable here before every honest proposer lists it.
const minOverdueAge = 1500 * time.Millisecond

// maxManifestCopies bounds a proposal's batches times the copies of its manifest that the proposer sends.
// That is 10 MB, and a larger one misses the committee's step.
const maxManifestCopies = 320_000

// maxSiteManifestLength leaves 2 KiB for the rest of a proposal that goes through sites.
const maxSiteManifestLength = (transport.MaxSiteMessageBytes - 2<<10) / len(protocol.Hash{})

// maxBatchEntries bounds the entries of a batch, each of which takes at least 45 bytes.
const maxBatchEntries = protocol.MaxBatchBytes / 45

// computeProposalLimits returns the limits that every honest proposer may reach.
func (c *Core) computeProposalLimits() BlockLimits { return c.computeLimitsForCopies(len(c.current)) }

func (c *Core) computeLimitsForCopies(copyCount int) BlockLimits {
	limits := c.chain.head.NextLimits
	limits.BatchCount = min(limits.BatchCount, maxManifestCopies/max(copyCount, 1))
	return limits
}

// countManifestCopies returns the number of sites during a round's first attempt, which is over once its block is overdue. It returns
// at least half of the validator count, because a later attempt may send the same manifest to each validator, and at least the count
// that gives maxSiteManifestLength, because the first attempt does so with a longer one.
func (c *Core) countManifestCopies(now time.Duration) int {
	if c.chain.isBlockOverdue(now) {
		return len(c.current)
	}
	return min(max(c.sites.router.CountSites(), len(c.current)/2, maxManifestCopies/maxSiteManifestLength), len(c.current))
}

// listCandidates returns the listable batches that are in none of manifests, in arrival order.
func (c *Core) listCandidates(now time.Duration, manifests []protocol.Manifest) []*heldBatch {
	return slices.DeleteFunc(c.store.listOmitted(manifests), func(held *heldBatch) bool { return !c.availability.isListable(now, held) })
}

// HasMissedBatches reports that this validator was behind or outpaced a moment ago, so its proposal would omit batches that
// another proposer lists. The signers of the blocks that it missed never report that.
func (c *Core) HasMissedBatches(now time.Duration) bool { return now < c.subscriptions.missedUntil }

// SelectBatches returns the manifest for a proposal, in arrival order. ancestors are the manifests
// of the proposal's ancestors that may not be applied. If the batches exceed the block limits, their
// senders' firms share the block by weight.
func (c *Core) SelectBatches(now time.Duration, ancestors ...protocol.Manifest) (manifest protocol.Manifest) {
	candidates, limits := c.listCandidates(now, ancestors), c.computeLimitsForCopies(c.countManifestCopies(now))
	isSelected := make(map[*heldBatch]bool)
	var total blockUsage
	for _, held := range c.sortByPriority(candidates, limits) {
		if total = total.addBatch(held); !total.isWithinShare(limits, 1) {
			break
		}
		isSelected[held] = true
	}
	for _, held := range candidates {
		if isSelected[held] {
			manifest = append(manifest, held.hash)
		}
	}
	return manifest
}

// blockUsage sums what batches take of each block limit.
type blockUsage struct{ byteCount, entryCount, batchCount int }

func (u blockUsage) addBatch(held *heldBatch) blockUsage {
	return blockUsage{byteCount: u.byteCount + held.byteCount, entryCount: u.entryCount + held.entryCount, batchCount: u.batchCount + 1}
}

// isWithinShare reports whether u is at most share, from 0 to 1, of each of limits.
func (u blockUsage) isWithinShare(limits BlockLimits, share float64) bool {
	return float64(u.byteCount) <= share*float64(limits.ByteCount) && float64(u.entryCount) <= share*float64(limits.EntryCount) &&
		float64(u.batchCount) <= share*float64(limits.BatchCount)
}

// blockFlow identifies the batches that share one weight in a block: those of a firm, of one of its classes, or of one sender.
type blockFlow struct {
	firm   *firm
	class  trafficClass
	sender *peer
}

// classWeights divide a firm's part of a block.
var classWeights = [...]float64{classOwnOperations: 100, classOwnFirm: maxOwnShare, classOtherOperations: (1 - maxOwnShare) * 2 / 3, classOtherFirms: (1 - maxOwnShare) / 3}

// sortByPriority returns candidates in the order in which they enter a block with limits.
func (c *Core) sortByPriority(candidates []*heldBatch, limits BlockLimits) []*heldBatch {
	// The cost is the batch's largest fraction of a limit, in bytes.
	computeCost := func(held *heldBatch) int {
		return max(held.byteCount, held.entryCount*limits.ByteCount/limits.EntryCount, min(limits.ByteCount/limits.BatchCount, maxBatchBytes))
	}
	getSenderFlow := func(held *heldBatch) (blockFlow, float64) {
		return blockFlow{sender: held.sender, class: held.getClass()}, c.shares.computeWeight(held.sender)
	}
	getFirmFlow := func(held *heldBatch) (blockFlow, float64) {
		// A batcher carries other firms' transactions.
		if held.sender == nil || c.chain.isBatcher(held.sender.id) {
			return blockFlow{sender: held.sender}, c.shares.computeWeight(held.sender)
		}
		return blockFlow{firm: held.sender.firm}, c.getFirmWeight(held.sender.firm.id)
	}
	getClassFlow := func(held *heldBatch) (blockFlow, float64) {
		flow, _ := getFirmFlow(held)
		flow.class = held.getClass()
		return flow, classWeights[flow.class]
	}
	// Each sort orders the batches within the flows of the next, and decides its ties.
	sorted := sortFairly(candidates, computeCost, getSenderFlow)
	slices.SortStableFunc(sorted, func(a, b *heldBatch) int { return cmp.Compare(classWeights[b.getClass()], classWeights[a.getClass()]) })
	sorted = sortFairly(sortFairly(sorted, computeCost, getClassFlow), computeCost, getFirmFlow)

	// A fair queue serves one batch of every flow first, whatever its weight, and those alone can fill the block. So the
	// batches within their firm's weight of the block precede all others.
	firmUsages := make(map[*firm]blockUsage)
	var withinShare, pooled []*heldBatch
	var pooledWeight float64
	for _, held := range sorted {
		if held.sender == nil {
			continue
		}
		usage, weight := firmUsages[held.sender.firm].addBatch(held), c.getFirmWeight(held.sender.firm.id)
		firmUsages[held.sender.firm] = usage
		if usage.isWithinShare(limits, weight) {
			withinShare = append(withinShare, held)
		} else if usage.batchCount == 1 {
			pooled, pooledWeight = append(pooled, held), pooledWeight+weight
		}
	}
	// The firms whose first batch exceeds their weight share the sum of their weights, and at least one batch. Otherwise the
	// other firms' parts could exclude them from every block.
	var pooledUsage blockUsage
	for index, held := range pooled {
		if pooledUsage = pooledUsage.addBatch(held); index > 0 && !pooledUsage.isWithinShare(limits, pooledWeight) {
			pooled = pooled[:index]
			break
		}
	}
	reserved, isReserved := slices.Concat(pooled, withinShare), make(map[*heldBatch]bool)
	for _, held := range reserved {
		isReserved[held] = true
	}
	return append(reserved, slices.DeleteFunc(sorted, func(held *heldBatch) bool { return isReserved[held] })...)
}

// sortFairly returns batches in the order of a fair queue. getFlow returns a batch's flow and its weight.
func sortFairly(batches []*heldBatch, computeCost func(*heldBatch) int, getFlow func(*heldBatch) (blockFlow, float64)) []*heldBatch {
	var queue fairqueue.Queue[blockFlow, *heldBatch]
	for _, held := range batches {
		flow, weight := getFlow(held)
		queue.Push(flow, weight, &fairqueue.Item[*heldBatch]{Value: held, Cost: computeCost(held)})
	}
	sorted := make([]*heldBatch, len(batches))
	for index := range sorted {
		sorted[index] = queue.Pop().Value
	}
	return sorted
}

// ListOverdueBatches supports the censorship rule for a new block of period 0 that arrived at arrivalTime, and whose
// batches are all held. It returns the batches that manifest has room for but omits, that are in none of ancestors,
// and that a clear majority holds and that were long listable by then. An overdue round restarts that time, because honest
// validators then hold different batches.
func (c *Core) ListOverdueBatches(arrivalTime time.Duration, manifest protocol.Manifest, ancestors ...protocol.Manifest) (overdue []protocol.Hash) {
	age := c.stretchTimeout(max(minOverdueAge, 2*c.capacity.getBaseDelay()))
	if c.isBlockFull(manifest) {
		return nil
	}
	for _, held := range c.listCandidates(arrivalTime-age, append([]protocol.Manifest{manifest}, ancestors...)) {
		if !c.chain.isSteady(arrivalTime, 2*age) && c.chain.computeSendingTime(arrivalTime, held.listableTime) <= 2*age {
			continue
		}
		// The proposer may have refused the batch of a sender that was over a limit.
		if held.computeMargin() >= decisiveMargin && held.sender != nil && !c.limits.exceedsHeldShare(held.sender, 1) {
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
