package dataplane

import (
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/percentile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The usual rate is the median over recentBlockCount blocks.
	recentBlockCount = 9
	// A round is late once it has taken lateRoundCount round intervals, and at least minLateRound.
	lateRoundCount, minLateRound = 2, 2 * time.Second
	// loadTimeConstant is that of the moving average of the broadcast payload.
	loadTimeConstant = time.Second
	// minUsualRate lets an idle network take a sudden load, in bytes a second.
	minUsualRate = 2e6
)

// ledgerState is what a Core knows of the ledger's progress. All validators measure nearly the same values.
type ledgerState struct {
	height    uint64
	timestamp protocol.Time
	limits    BlockLimits
	// lastBlockTime is when the head was applied, and steadySince when the latest late round ended.
	lastBlockTime, steadySince time.Duration
	// blockRates are the payload rates of the latest blocks, in bytes a second.
	blockRates percentile.Window[float64]

	// load is the rate of admitted broadcasts at loadTime, in bytes a second.
	load     float64
	loadTime time.Duration
}

func newLedgerState(head BlockApplied, now time.Duration) ledgerState {
	state := ledgerState{
		height: head.Height, timestamp: head.Timestamp, limits: head.NextLimits, lastBlockTime: now, steadySince: now, loadTime: now,
		blockRates: percentile.NewWindow[float64](recentBlockCount),
	}
	state.blockRates.Add(0)
	return state
}

func (c *Core) isRoundLate() bool {
	return c.now-c.ledger.lastBlockTime > max(lateRoundCount*c.config.RoundInterval, minLateRound)
}

func (c *Core) computeLoad() float64 {
	return c.ledger.load * math.Exp(-float64(c.now-c.ledger.loadTime)/float64(loadTimeConstant))
}

func (c *Core) addLoad(byteCount int) {
	c.ledger.load, c.ledger.loadTime = c.computeLoad()+float64(byteCount)/loadTimeConstant.Seconds(), c.now
}

// getUsualRate returns the payload rate of the recent blocks, which neither a halt nor a short burst changes.
func (c *Core) getUsualRate() float64 { return max(c.ledger.blockRates.Get(50), minUsualRate) }

func (c *Core) handleAppliedBlock(block BlockApplied) {
	state := &c.ledger
	byteCount := c.removeCertifiedBatches(block.Manifest)
	c.releaseCertifiedFlights(block.Manifest)
	if c.isRoundLate() {
		state.steadySince = c.now
	}
	state.blockRates.Add(float64(byteCount) / max(c.now-state.lastBlockTime, c.config.RoundInterval).Seconds())
	state.height, state.timestamp, state.limits, state.lastBlockTime = block.Height, block.Timestamp, block.NextLimits, c.now
	c.sampleReportedDelay()
	c.maintainElection()
}
