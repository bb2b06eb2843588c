package dataplane

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// advertisementInterval is slightly below idleMaintenanceInterval, so that an idle validator keeps it.
	advertisementInterval = 240 * time.Millisecond
	minAdvertisementAge   = 500 * time.Millisecond
	// maxHeightDistance: further ahead, catch-up brings the batches; further behind, they are certified.
	maxHeightDistance = 2
)

// pull is a missing batch that a proposal requires or that a peer advertised.
type pull struct {
	hash          protocol.Hash
	holders       []protocol.ValidatorID
	requiredCount int
	// advertiser and advertiserFirm are nil unless an advertisement started the pull.
	advertiser     *peer
	advertiserFirm *firm
	// fetchTime is when to stop waiting for a broadcast.
	fetchTime  time.Duration
	isFetching bool
	// job is not nil once the batch is fetched.
	job        *ValidateBatch
	isFinished bool
}

type pulls struct {
	// ordered drops finished pulls lazily.
	ordered              []*pull
	byHash               map[protocol.Hash]*pull
	requiredPrefixCounts map[uint64]int32

	nextAdvertisementTime time.Duration
}

func newPulls() pulls {
	return pulls{byHash: make(map[protocol.Hash]*pull), requiredPrefixCounts: make(map[uint64]int32)}
}

func (c *Core) addPull(p *pull) *pull {
	c.pulls.ordered, c.pulls.byHash[p.hash] = append(c.pulls.ordered, p), p
	return p
}

func (c *Core) removePull(p *pull) {
	c.cancelFetch(p)
	if p.job != nil {
		c.validation.queue.remove(&p.job.item)
	}
	if p.advertiserFirm != nil {
		p.advertiserFirm.pullCount--
	}
	if p.requiredCount > 0 {
		countKey(c.pulls.requiredPrefixCounts, GetHashPrefix(p.hash), -1)
	}
	p.isFinished = true
	delete(c.pulls.byHash, p.hash)
}

func (c *Core) cancelFetch(p *pull) {
	if p.isFetching {
		p.isFetching = false
		c.emit(CancelFetch{Hash: p.hash})
	}
}

// resolvePull ends the pull of hash, if there is one.
func (c *Core) resolvePull(hash protocol.Hash, byteCount int, err error) {
	p := c.pulls.byHash[hash]
	if p == nil {
		return
	}
	if p.requiredCount > 0 {
		c.emit(BatchResolved{Hash: hash, ByteCount: byteCount, Err: err})
	}
	c.removePull(p)
}

func (c *Core) requireBatch(event BatchRequired) {
	p := c.pulls.byHash[event.Hash]
	if p == nil {
		// A proposal takes one hop and a batch two, so the last shards are often still on their way.
		p = c.addPull(&pull{hash: event.Hash, fetchTime: c.now + c.conditions.spread/2 + busyMaintenanceInterval})
	}
	if p.requiredCount++; p.requiredCount == 1 {
		p.holders = append(p.holders, event.Holders...)
		countKey(c.pulls.requiredPrefixCounts, GetHashPrefix(p.hash), 1)
	}
	c.advancePull(p)
}

func (c *Core) releaseBatch(hash protocol.Hash) {
	p := c.pulls.byHash[hash]
	if p == nil || p.requiredCount == 0 {
		return
	}
	if p.requiredCount == 1 {
		c.removePull(p)
	} else {
		p.requiredCount--
	}
}

// advancePull expedites the validation of a required batch, or fetches it.
func (c *Core) advancePull(p *pull) {
	a := c.reception.unfinished[GetHashPrefix(p.hash)]
	switch {
	case p.job != nil:
		c.expediteValidation(p.job)
	case a != nil && a.state == stateValidating:
		c.expediteValidation(a.job)
	case p.isFetching || a != nil && c.now < p.fetchTime:
	default:
		p.isFetching = true
		c.emit(FetchBatch{Hash: p.hash, Holders: p.holders, IsRequired: true})
	}
}

func (c *Core) maintainPulls() {
	for _, p := range c.pulls.ordered {
		switch {
		case p.isFinished:
		case p.requiredCount > 0:
			c.advancePull(p)
		case p.job != nil && c.expireValidation(p.job):
			c.removePull(p)
		}
	}
	c.pulls.ordered = slices.DeleteFunc(c.pulls.ordered, func(p *pull) bool { return p.isFinished })
}

func (c *Core) handleFetchedBatch(event BatchFetched) {
	p := c.pulls.byHash[event.Hash]
	if p == nil || !p.isFetching {
		return
	}
	p.isFetching = false
	if p.advertiser != nil && event.ByteCount == 0 {
		// False advertisements must not use up the budget.
		c.refundRetryBudget(maxBatchBytes)
	} else if p.advertiser != nil {
		c.refundRetryBudget(maxBatchBytes - computeCharge(event.ByteCount))
	}
	if event.ByteCount > 0 {
		c.counters.FetchedBatches++
		p.job = &ValidateBatch{Encoded: event.Encoded, HashPrefix: GetHashPrefix(p.hash), validationJob: validationJob{pull: p}}
		c.enqueueValidation(p.job, c.getPullSource(p), event.ByteCount)
	}
	switch {
	case p.requiredCount > 0:
		c.advancePull(p)
	case event.ByteCount == 0:
		p.advertiser.advertisementPenalty = penalty{isImposed: true, endTime: c.now + faultPenalty}
		c.removePull(p)
	}
}

func (c *Core) getPullSource(p *pull) source {
	from := source{route: routePull, peer: p.advertiser, firm: p.advertiserFirm}
	if from.peer == nil && len(p.holders) > 0 {
		if from.peer = c.findPeer(p.holders[0]); from.peer != nil {
			from.firm = from.peer.firm
		}
	}
	if from.firm == nil {
		from.firm = c.getFirm(unknownFirm)
	}
	from.isWellWithinShare = float64(c.batches.heldCharge) < c.computeHeldLimit()/2
	return from
}

func (c *Core) finishPull(event BatchValidated) {
	p := event.Job.pull
	if event.Err == nil {
		c.insertBatch(event.Batch, c.getPullSource(p), event.HasNewTransfer)
		return
	}
	if isSenderFault(event.Err) {
		c.batches.discarded.add(p.hash)
		if p.advertiser != nil {
			c.penalizePeer(p.advertiser, &p.advertiser.advertisementPenalty, event.Err)
		}
	}
	switch {
	case p.isFinished:
	case p.requiredCount > 0 && errors.Is(event.Err, ErrUnregisteredKeys):
		// A proposal came to require the batch during its validation, and a valid block may list it.
		job := *p.job
		p.job = &job
		c.enqueueValidation(p.job, c.getPullSource(p), len(job.Encoded))
		c.expediteValidation(p.job)
	default:
		c.resolvePull(p.hash, 0, event.Err)
	}
}

// computeAdvertisementAge returns the age from which a peer without a batch has missed its broadcast.
func (c *Core) computeAdvertisementAge() time.Duration {
	return max(minAdvertisementAge, 2*c.conditions.spread)
}

// sendAdvertisement gossips a random subset of the listed batches to one random validator.
func (c *Core) sendAdvertisement() {
	if c.now < c.pulls.nextAdvertisementTime || c.countValidators() < 2 || c.self == nil {
		return
	}
	c.pulls.nextAdvertisementTime = c.now + advertisementInterval
	message, seenCount, random := &Advertisement{Height: c.ledger.height}, 0, c.config.Random
	latestArrival := c.now - c.computeAdvertisementAge()
	for _, held := range c.batches.held {
		if !held.isListed() || held.route != routePull && held.arrivalTime > latestArrival {
			continue
		}
		if seenCount++; seenCount <= maxAdvertisedHashes {
			message.Hashes = append(message.Hashes, held.hash)
		} else if index := random.IntN(seenCount); index < maxAdvertisedHashes {
			message.Hashes[index] = held.hash
		}
	}
	if seenCount == 0 {
		return
	}
	order := c.relays.order
	to := order[random.IntN(len(order)-1)]
	if to == c.self {
		to = order[len(order)-1]
	}
	c.sendMessage(to, message)
}

func (c *Core) isBatchMissing(hash protocol.Hash) bool {
	t := &c.batches
	if t.byHash[hash] != nil || t.certified.has(hash) || t.discarded.has(hash) {
		return false
	}
	return c.pulls.byHash[hash] == nil && c.reception.unfinished[GetHashPrefix(hash)] == nil
}

func (c *Core) handleAdvertisement(sender *peer, message *Advertisement) {
	distance := max(message.Height, c.ledger.height) - min(message.Height, c.ledger.height)
	if distance > maxHeightDistance || c.subscription.isLagging || sender.advertisementPenalty.isActive(c.now) {
		return
	}
	for _, hash := range message.Hashes {
		if !c.isBatchMissing(hash) {
			continue
		}
		if sender.firm.pullCount >= maxAdvertisedHashes || c.exceedsHeldShare(sender, 1) || !c.takeRetryBudget(maxBatchBytes) {
			return
		}
		sender.firm.pullCount++
		p := c.addPull(&pull{hash: hash, holders: []protocol.ValidatorID{sender.id}, advertiser: sender, advertiserFirm: sender.firm, isFetching: true})
		c.emit(FetchBatch{Hash: hash, Holders: p.holders})
	}
}
