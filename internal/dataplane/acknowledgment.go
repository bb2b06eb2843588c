package dataplane

import (
	"slices"
	"time"
)

// Every validator acknowledges, so a batcher knows its quorum exactly. To bound what a batcher receives, the
// bytes and the time between one validator's acknowledgments grow with the number of validators. At a light
// load, certification releases the window instead.
const (
	acknowledgedBytesPerValidator      = 128
	acknowledgmentIntervalPerValidator = 250 * time.Microsecond
)

func (c *Core) computeAcknowledgedBytes() int {
	return acknowledgedBytesPerValidator * c.countValidators()
}

// pendingAcknowledgments is what this validator has to acknowledge to one batcher.
type pendingAcknowledgments struct {
	// hashPrefixes starts with sentCount that were sent once. Each is sent twice, against loss.
	hashPrefixes []uint64
	sentCount    int
	byteCount    int
	nextTime     time.Duration
	isWaiting    bool // the batcher is in reception.awaitingAcknowledgment
}

func (c *Core) acknowledgeBatch(batcher *peer, batch *Batch) {
	pending := &batcher.asBatcher.acknowledgments
	if len(pending.hashPrefixes) == maxListedPrefixes {
		c.sendAcknowledgment(batcher)
	}
	pending.hashPrefixes = append(pending.hashPrefixes, GetHashPrefix(batch.Hash))
	pending.byteCount += batch.ByteCount
	switch {
	case pending.byteCount < c.computeAcknowledgedBytes():
	case c.now >= pending.nextTime:
		c.sendAcknowledgment(batcher)
	case !pending.isWaiting:
		pending.isWaiting = true
		c.reception.awaitingAcknowledgment = append(c.reception.awaitingAcknowledgment, batcher)
	}
}

func (c *Core) sendDueAcknowledgments() {
	c.reception.awaitingAcknowledgment = slices.DeleteFunc(c.reception.awaitingAcknowledgment, func(batcher *peer) bool {
		pending := &batcher.asBatcher.acknowledgments
		if pending.byteCount > 0 && c.now >= pending.nextTime {
			c.sendAcknowledgment(batcher)
		}
		pending.isWaiting = pending.byteCount > 0
		return !pending.isWaiting
	})
}

func (c *Core) sendAcknowledgment(batcher *peer) {
	pending := &batcher.asBatcher.acknowledgments
	c.sendMessage(batcher, &Acknowledgment{HashPrefixes: pending.hashPrefixes})
	repeated := pending.hashPrefixes[max(pending.sentCount, len(pending.hashPrefixes)-maxListedPrefixes/2):]
	pending.hashPrefixes, pending.sentCount, pending.byteCount = slices.Clone(repeated), len(repeated), 0
	pending.nextTime = c.now + time.Duration(c.countValidators())*acknowledgmentIntervalPerValidator
}

// acknowledgeHeldBatches answers a probe. It needs no state of the broadcasts, so it also covers batches that
// were pulled.
func (c *Core) acknowledgeHeldBatches(batcher *peer, hashPrefixes []uint64) {
	held := slices.DeleteFunc(slices.Clone(hashPrefixes), func(prefix uint64) bool { return c.batches.prefixCounts[prefix] == 0 })
	c.sendMessage(batcher, &Acknowledgment{HashPrefixes: held})
}
