package mempool

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// journal/backlog-drain.md has the measurements behind these values.
const (
	// The ledger is stalled after this many round intervals without a block, and at least minStall.
	stallRounds = 3
	minStall    = 3 * time.Second
	lateMargin  = 500 * time.Millisecond
	// stalledBlockBytes limits a proposal at the start of a stall, because the other validators may have
	// to download the whole block within one period. The limit halves with each further round interval,
	// down to an empty block. After the stall it doubles with each round that is not slow.
	stalledBlockBytes = 4 << 20

	// A round is slow if it takes half as long again as the usual one, and at least slowMargin longer.
	slowMargin                     = 400 * time.Millisecond
	windowSamples, usualPercentile = 64, 40

	// These limit the batches that wait for validation, and the spread beyond twice the usual one.
	maxBacklogBytes, spreadMargin = 2 << 20, 300 * time.Millisecond
	saturationEconomyDuration     = 3 * time.Second

	// minAdmittedRate is 1.5 times the peak load, so slow rounds alone never cause a refusal of that load.
	minAdmittedRate = 3e6
	// While a block is late, the admitted rate is at most provenRateMargin times the last certified rate.
	provenRateMargin = 1.5
	// The admitted rate shrinks by rateDecrease with each slow round after the first in a row. With the
	// nth other round in a row it grows by n times rateIncrease, up to maxIncreaseCount times.
	maxIncreaseCount           = 2
	rateDecrease, rateIncrease = 0.8, 0.1
)

// progress derives the block limit and the admitted rate from how long rounds take. Every validator sees
// nearly the same durations. A local signal would not do, because refused clients retry elsewhere, so the
// least loaded validator would set the rate.
type progress struct {
	lastCommitTime time.Time
	certifiedRate  float64   // in bytes per second, over the latest rounds
	admittedRate   float64   // in bytes per second
	blockBytes     int       // the current limit for proposals
	steadySince    time.Time // when blockBytes last reached protocol.MaxBlockBytes

	// durations are the times from a block's timestamp to its commit.
	durations, spreads percentile.Window[time.Duration]
	lastSaturationTime time.Time
	usualSpread        time.Duration
	// slowCount and normalCount count the latest rounds of one kind. One of them is 0.
	slowCount, normalCount int
}

func newProgress(now time.Time) progress {
	return progress{
		lastCommitTime: now,
		certifiedRate:  totalByteRate,
		admittedRate:   totalByteRate,
		blockBytes:     protocol.MaxBlockBytes,
		steadySince:    now,
		durations:      percentile.NewWindow[time.Duration](windowSamples),
		spreads:        percentile.NewWindow[time.Duration](windowSamples),
		usualSpread:    maxGossipTime,
	}
}

// recordDuration updates slowCount and normalCount.
func (g *progress) recordDuration(duration time.Duration) {
	g.durations.Add(duration)
	if usual := g.durations.Get(usualPercentile); duration > usual+max(usual/2, slowMargin) {
		g.slowCount, g.normalCount = g.slowCount+1, 0
	} else {
		g.slowCount, g.normalCount = 0, g.normalCount+1
	}
}

func (p *Pool) computeBlockLimit(now time.Time) int {
	limit := p.progress.blockBytes
	if stall := now.Sub(p.progress.lastCommitTime) - max(stallRounds*p.config.RoundInterval, minStall); stall > 0 {
		limit = stalledBlockBytes >> (stall / p.config.RoundInterval)
	}
	if p.network.IsEconomizing {
		limit = min(limit, max(int(2*p.network.Capacity*p.config.RoundInterval.Seconds()), stalledBlockBytes))
	}
	return limit
}

// computeAdmittedRate returns the network-wide rate of new transactions, in bytes per second, that the
// rounds are expected to carry.
func (p *Pool) computeAdmittedRate(now time.Time) float64 {
	g := &p.progress
	if now.Sub(g.lastCommitTime) > p.config.RoundInterval+max(p.config.RoundInterval/4, lateMargin) {
		// The block may be late because the load outgrew the CPUs, which no loss or queue need show yet.
		return min(g.admittedRate, max(provenRateMargin*g.certifiedRate, minAdmittedRate))
	}
	return g.admittedRate
}

// isSaturated reports whether this validator's CPU, or the relays', falls behind the load. That shows
// seconds before a slow round does.
func (p *Pool) isSaturated() bool {
	return p.network.BacklogBytes > maxBacklogBytes || p.network.Spread > 2*p.progress.usualSpread+spreadMargin
}

// economizeWhileSaturated enters economy mode while a load above minAdmittedRate saturates the CPUs. The
// usual retries would then broadcast each late transaction again.
func (p *Pool) economizeWhileSaturated(now time.Time) {
	if p.isSaturated() && p.network.Load > minAdmittedRate {
		p.progress.lastSaturationTime = now
	}
	p.network.IsEconomizing = p.network.IsEconomizing || now.Sub(p.progress.lastSaturationTime) < saturationEconomyDuration
}

func (p *Pool) recordCommit(header *protocol.Header, byteCount int, now time.Time) {
	g := &p.progress
	g.recordDuration(now.Sub(time.UnixMilli(int64(header.Timestamp))))
	g.spreads.Add(p.network.Spread)
	g.usualSpread = g.spreads.Get(usualPercentile)

	if rate := p.computeAdmittedRate(now); rate < g.admittedRate {
		g.admittedRate, g.normalCount = rate, 0
	}
	if g.slowCount > 1 || p.isSaturated() {
		g.admittedRate = rateDecrease * min(g.admittedRate, max(p.quotas.rate.total, provenRateMargin*g.certifiedRate))
	}
	// A round that leaves a backlog shows nothing of the rate at which transactions can spread.
	if p.quotas.pending.total > p.quotas.admittedPendingBytes/2 || p.isSaturated() {
		g.normalCount = 0
	}
	g.admittedRate = min(max(g.admittedRate*(1+rateIncrease*float64(min(g.normalCount, maxIncreaseCount))), minAdmittedRate), totalByteRate)

	rate := float64(byteCount) / max(now.Sub(g.lastCommitTime), p.config.RoundInterval).Seconds()
	g.certifiedRate = max(rate, (g.certifiedRate+rate)/2)
	if limit := p.computeBlockLimit(now); limit < protocol.MaxBlockBytes {
		if g.slowCount == 0 {
			limit *= 2
		}
		// A block must hold more than one round admits, or a backlog would never shrink.
		admittedBytes := int(provenRateMargin * g.admittedRate * p.config.RoundInterval.Seconds())
		if g.blockBytes < protocol.MaxBlockBytes {
			limit = max(limit, admittedBytes)
		}
		g.blockBytes, g.steadySince = min(max(limit, stalledBlockBytes), protocol.MaxBlockBytes), now
	}
	g.lastCommitTime = now
}
