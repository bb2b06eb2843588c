package mempool

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// pulledBatchDelay is how long a pulled batch is advertised before it is proposed.
	pulledBatchDelay = 500 * time.Millisecond
	// A batch is overdue after a round interval and the time until it is advertised. Late relays can
	// inflate the latter, so it has an upper bound.
	minGossipTime, maxGossipTime = time.Second, 1500 * time.Millisecond
)

// computeProposalDelay returns the time after its arrival at which a batch is probably widely held.
func (p *Pool) computeProposalDelay(r route) time.Duration {
	// A light load is not what delays a validator, and its batches need no repair.
	expectsRepair := p.network.IsEconomizing && !p.isLightNetwork()
	switch {
	case len(p.peers) == 1:
		return 0
	case expectsRepair && (r == routeBroadcast || r == routeLocal):
		// Some validators will need a repair. It should end before the round depends on it.
		return 2 * p.network.Spread
	case expectsRepair:
		return 2*p.network.Spread + pulledBatchDelay
	case r == routeBroadcast:
		return 0
	case r == routeLocal:
		// The proposal's own hop covers the rest of the batch's two.
		return p.network.Spread / 2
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

// SelectBatches returns the manifest for a proposal, in arrival order. ancestors are the manifests of
// the proposal's ancestors for which OnCommit may not have returned. The batches stay held as after Require.
func (p *Pool) SelectBatches(ancestors ...protocol.Manifest) protocol.Manifest {
	excluded := collectHashes(ancestors...)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	var batches []*heldBatch
	for _, held := range p.batches.held {
		isCensored := p.config.Hooks.Censor != nil &&
			slices.ContainsFunc(held.senders, func(sender firmBytes) bool { return p.isCensored(sender.firm) })
		if held.isListed && !excluded[held.hash] && !now.Before(held.proposableTime) && !isCensored {
			batches = append(batches, held)
		}
	}
	byArrival := func(a, b *heldBatch) int { return cmp.Compare(a.arrivalNumber, b.arrivalNumber) }
	slices.SortFunc(batches, byArrival)
	batches = p.limitBatches(batches, p.computeBlockLimit(now))
	slices.SortFunc(batches, byArrival)
	var manifest protocol.Manifest
	for _, held := range batches {
		manifest = append(manifest, held.hash)
	}
	p.pinBatches(manifest, now)
	return manifest
}

// limitBatches returns the batches that fit a block. If not all do, it applies weighted fair queueing
// among the firms that sent them, so that one firm's backlog cannot displace the others' batches.
func (p *Pool) limitBatches(byArrival []*heldBatch, byteLimit int) []*heldBatch {
	byteCount := 0
	for _, held := range byArrival {
		byteCount += held.byteCount
	}
	if byteCount <= byteLimit && len(byArrival) <= protocol.MaxManifestBatches {
		return byArrival
	}
	const slotBytes = protocol.MaxBlockBytes / protocol.MaxManifestBatches
	finishTimes, firmTimes := make(map[*heldBatch]float64, len(byArrival)), make(map[protocol.FirmID]float64)
	for _, held := range byArrival {
		weight := p.quotas.getWeight(held.firm)
		if p.schedule.isScheduled(held.origin.validator) {
			weight++ // a scheduled batcher carries every firm's transactions
		}
		firmTimes[held.firm] += float64(max(held.byteCount, slotBytes)) / weight
		finishTimes[held] = firmTimes[held.firm]
	}
	slices.SortStableFunc(byArrival, func(a, b *heldBatch) int { return cmp.Compare(finishTimes[a], finishTimes[b]) })
	count := 0
	for byteCount = 0; count < min(len(byArrival), protocol.MaxManifestBatches) && byteCount+byArrival[count].byteCount <= byteLimit; count++ {
		byteCount += byArrival[count].byteCount
	}
	return byArrival[:count]
}

// OmitsOverdueBatch implements the censorship rule for a new block whose batches Require has obtained.
// It reports whether manifest has room for, but omits, a batch that is in none of ancestors, is well
// within its quota, has a new transfer, and has been held and advertised here for a whole round. It is
// false during and soon after a stall, when honest validators hold different batches.
func (p *Pool) OmitsOverdueBatch(manifest protocol.Manifest, ancestors ...protocol.Manifest) bool {
	return slices.ContainsFunc(p.listOverdueBatches(manifest, ancestors), func(hash protocol.Hash) bool {
		// A transfer that expires within the next rounds may already have expired for the proposer.
		horizon := protocol.Time((stallRounds * p.config.RoundInterval).Milliseconds())
		isOverdue := p.config.Ledger.HasNewTransfer(hash, p.config.Ledger.GetHeader().Timestamp+horizon)
		if isOverdue {
			p.config.Logger.Debug("a proposal omits an overdue batch", "batch", hash)
		}
		return isOverdue
	})
}

func (p *Pool) listOverdueBatches(manifest protocol.Manifest, ancestors []protocol.Manifest) (overdue []protocol.Hash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	deadline := now.Add(-p.config.RoundInterval - min(max(minGossipTime, p.computeAdvertisementAge()), maxGossipTime))
	if p.computeBlockLimit(now) < protocol.MaxBlockBytes || p.progress.steadySince.After(deadline) {
		return nil
	}
	byteCount := 0
	for _, hash := range manifest {
		if held := p.batches.held[hash]; held != nil {
			byteCount += held.byteCount
		}
	}
	// An honest proposer stops at the first batch that does not fit.
	if len(manifest) >= protocol.MaxManifestBatches || byteCount+protocol.MaxBatchBytes > protocol.MaxBlockBytes {
		return nil
	}
	included := collectHashes(append([]protocol.Manifest{manifest}, ancestors...)...)
	for _, held := range p.batches.held {
		if !held.isListed || included[held.hash] || held.proposableTime.After(deadline) {
			continue
		}
		// The proposer may have refused a batch that is near a quota, or whose source it caught cheating.
		source := p.peers[held.origin.validator]
		if source != nil && !now.Before(source.broadcastsIgnoredUntil) && p.isMostlyWithinQuota(held, 0.5) &&
			!p.quotas.isAbove(p.getSourceShare(held.origin.validator), source.firm, 0.5) {
			overdue = append(overdue, held.hash)
		}
	}
	return overdue
}
