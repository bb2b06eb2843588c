package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A delay is clearly longer than another above delayFactor times that one plus delayMargin.
// journal/decisions/slow-batchers.md has the measurements behind these values.
const delayFactor, delayMargin = 2, 20 * time.Millisecond

// maxStatedDelay bounds the notices of one batcher, and fits a DelayNotice.
const maxStatedDelay = time.Second

func isClearlyLonger(delay, other time.Duration) bool { return delay > delayFactor*other+delayMargin }

// batcherDelays has the waits for the CPU that the batcher and its substitutes have stated, so that forwards avoid a slow
// one before they miss a deadline. Forwarders only compare them, so a delay of all validators moves no forward.
type batcherDelays struct {
	*environment
	statements table[protocol.ValidatorID, delayStatement]
	// endTurn is the first in which this validator no longer takes the forwards of a slow batcher.
	endTurn uint64
}

type delayStatement struct {
	delay time.Duration
	// lastTurn is the last one in which its sender can be a batcher, if it is one turn ahead of this validator.
	lastTurn uint64
}

func (d *batcherDelays) getTurn() uint64 { return d.chain.computeTurn(d.chain.head.Height) }

// getDelay returns 0 for a batcher without a current statement.
func (d *batcherDelays) getDelay(id protocol.ValidatorID) time.Duration {
	if statement := d.statements.obtain(id); d.getTurn() <= statement.lastTurn {
		return statement.delay
	}
	return 0
}

// recordDelay keeps the longest current delay of sender, because notices can be reordered.
func (d *batcherDelays) recordDelay(sender *peer, delay time.Duration) {
	lastTurn := d.getTurn() + uint64(len(d.chain.proposers))
	*d.statements.obtain(sender.id) = delayStatement{delay: max(delay, d.getDelay(sender.id)), lastTurn: lastTurn}
}

// maintainRole broadcasts this validator's delay if it is a batcher, and that is clearly longer than its current statement.
// Long rounds have no notices: with them, the blocks of saturated validators were further apart.
func (d *batcherDelays) maintainRole(delay time.Duration) {
	if d.chain.head.RoundInterval >= turnDuration || d.self == nil || !d.chain.isBatcher(d.self.id) {
		return
	}
	if d.self.id == d.chain.proposers[2] && d.getDelay(d.chain.getBatcher()) > 0 {
		d.endTurn = d.getTurn() + 2
	}
	if delay = min(delay, maxStatedDelay); isClearlyLonger(delay, d.getDelay(d.self.id)) {
		d.recordDelay(d.self, delay)
		d.emit(Broadcast{Message: &DelayNotice{DelayMillis: uint16(delay.Milliseconds())}})
	}
}

// listBatchers is chain.listBatchers, with the previous batcher first if the current one is clearly slower. The next one is
// not compared, because it may not know its role yet.
func (d *batcherDelays) listBatchers() [3]protocol.ValidatorID {
	ids, previousIndex := d.chain.listBatchers(), 2
	if d.chain.computeTurn(d.chain.certifiedHeight) > d.getTurn() {
		previousIndex = 1
	}
	if isClearlyLonger(d.getDelay(ids[0]), d.getDelay(ids[previousIndex])) {
		ids[0], ids[previousIndex] = ids[previousIndex], ids[0]
	}
	return ids
}

// takesForwards reports that this validator is a recent proposer, or may have replaced the batcher in the previous turn, in
// which other validators may still be.
func (d *batcherDelays) takesForwards() bool {
	return d.chain.isBatcher(d.self.id) || d.getTurn() < d.endTurn
}
