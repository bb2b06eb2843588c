package dataplane

import (
	"time"
)

// A faulty validator ignores its window, so each receiver also divides what it accepts among the firms that
// send. All validators see the same broadcasts, so they reach nearly the same verdicts.
const (
	// minBatchCharge is the least that a batch counts, so that the limits on bytes also bound batch counts.
	minBatchCharge = minBatchBytes
	// entryCharge is the memory that a held entry takes in the ledger, however short its encoding is.
	entryCharge = 256

	// Honest batchers pause while the uncertified batches exceed heldBlockCount blocks of the recent size,
	// or minHeldBytes if that is more.
	minHeldBytes, heldBlockCount = 64 << 20, 4
	// An elected batcher's firm has electedWeight on top of its own, because it carries every firm's transactions.
	electedWeight = 1.0 / batcherCount

	// unelectedRate is the bytes a second that all validators which are not elected may broadcast together.
	unelectedRate, unelectedBurst = 4e6, 2 * time.Second
	// receiverTolerance multiplies the senders' limits, which they apply to a slightly different history.
	receiverTolerance = 3
	// Beyond floodTolerance times a rate, each receiver admits another subset of the broadcasts. A proposal of one
	// subset would make all the others pull it, so those batches are neither proposed nor advertised.
	floodTolerance = 2
)

// smallBatchLimit bounds the batches below maxBatchBytes/2 of an elected batcher, which cuts at most one in minBatchWait.
var smallBatchLimit = rateLimit{rate: 1.5 * float64(time.Second/minBatchWait), burst: 64}

func computeCharge(byteCount int) int { return max(byteCount, minBatchCharge) }

func (c *Core) computeHeldLimit() float64 {
	blockBytes := c.ledger.blockRates.Get(99) * c.config.RoundInterval.Seconds()
	// More than two blocks would only make other firms' transactions wait behind a backlog.
	return min(max(heldBlockCount*blockBytes, minHeldBytes), 2*float64(c.ledger.limits.ByteCount))
}

func (c *Core) computeSourceWeight(sender *firm, isElected bool) float64 {
	if isElected {
		return sender.weight + electedWeight
	}
	return sender.weight
}

// exceedsHeldShare reports whether both all uncertified batches and those of the sender's firm are above
// factor times their limits.
func (c *Core) exceedsHeldShare(sender *peer, factor float64) bool {
	limit := factor * c.computeHeldLimit()
	if float64(c.batches.heldCharge) < limit {
		return false
	}
	return float64(sender.firm.heldCharge) > c.computeSourceWeight(sender.firm, c.isElected(sender))*limit/2
}

func (c *Core) addHeldCharge(sender *firm, change int) {
	sender.heldCharge += change
	c.batches.heldCharge += change
}

// computeUnelectedLimit has the rate of the firm's own validators, and the burst of its receivers.
func computeUnelectedLimit(sender *firm, burstFactor float64) rateLimit {
	rate := unelectedRate * sender.weight
	return rateLimit{rate: rate, burst: burstFactor * max(rate*unelectedBurst.Seconds(), maxBatchBytes)}
}

func (c *Core) computeOwnUnelectedLimit() rateLimit { return computeUnelectedLimit(c.self.firm, 1) }

// canReceiveBroadcast applies factor times the senders' limits.
func (c *Core) canReceiveBroadcast(sender *peer, byteCount int, factor float64) bool {
	if sender.broadcastPenalty.isActive(c.now) || c.exceedsHeldShare(sender, factor*2/receiverTolerance) {
		return false
	}
	return c.isWithinRate(sender, byteCount, factor)
}

func (c *Core) isWithinRate(sender *peer, byteCount int, factor float64) bool {
	if !c.isElected(sender) {
		return sender.firm.unelectedBytes.hasTokens(c.now, computeUnelectedLimit(sender.firm, factor*2))
	}
	limit := rateLimit{rate: smallBatchLimit.rate, burst: smallBatchLimit.burst * factor / receiverTolerance}
	return byteCount >= maxBatchBytes/2 || sender.asBatcher.smallBatches.hasTokens(c.now, limit)
}

// recordFlood evicts the small batches that the source sent while it was within its burst. A flooding batcher
// also gets no forwards, because most of its broadcasts are refused.
func (c *Core) recordFlood(from source) {
	if from.isElected {
		from.peer.floodPenalty = penalty{isImposed: true, endTime: c.now + faultPenalty}
	}
	for _, held := range c.batches.held {
		isSameSource := held.peer == from.peer || !from.isElected && !held.isElected && held.firm == from.firm
		if isSameSource && held.route == routeBroadcast && held.isListed() && held.byteCount < minBatchBytes {
			c.evictBatch(held)
		}
	}
	c.compactBatches()
}

func (c *Core) chargeBroadcast(sender *peer, byteCount int) {
	c.addLoad(byteCount)
	if !c.isElected(sender) || sender == c.self && !c.acceptsForwards() {
		sender.firm.unelectedBytes.charge(c.now, computeUnelectedLimit(sender.firm, 1), computeCharge(byteCount))
	} else if byteCount < maxBatchBytes/2 {
		sender.asBatcher.smallBatches.charge(c.now, smallBatchLimit, 1)
	}
}
