package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A validator that lags gets the certified batches by catch-up, so it asks the relays not to send it shards.
// Only a verified commit quorum proves a lag, and its signers do not lag, so a quorum never unsubscribes.
const (
	// It unsubscribes at laggingBlockCount blocks and minLag behind, and returns at currentBlockCount.
	laggingBlockCount, currentBlockCount = 3, 1
	minLag                               = 3 * time.Second
	leaseDuration, leaseRenewalInterval  = 3 * time.Second, time.Second
)

type subscription struct {
	isLagging       bool
	lagBlockCount   uint64
	nextRenewalTime time.Duration
	// unsubscribed is sorted.
	unsubscribed []protocol.ValidatorID
}

func (c *Core) updateSubscription(lagBlockCount uint64) {
	s := &c.subscription
	s.lagBlockCount = lagBlockCount
	switch {
	case !s.isLagging && lagBlockCount >= max(laggingBlockCount, uint64(minLag/c.config.RoundInterval)):
		s.isLagging, s.nextRenewalTime = true, c.now
		c.counters.Unsubscriptions++
		c.maintainSubscriptions()
	case s.isLagging && lagBlockCount <= currentBlockCount:
		s.isLagging = false
		c.emit(Broadcast{Message: &Unsubscribe{IsEnded: true}})
	}
}

func (c *Core) maintainSubscriptions() {
	s := &c.subscription
	if s.isLagging && c.now >= s.nextRenewalTime {
		s.nextRenewalTime = c.now + leaseRenewalInterval
		c.emit(Broadcast{Message: &Unsubscribe{}})
	}
	s.unsubscribed = slices.DeleteFunc(s.unsubscribed, func(id protocol.ValidatorID) bool { return c.peers[id].unsubscribedUntil <= c.now })
}

func (c *Core) handleUnsubscribe(sender *peer, message *Unsubscribe) {
	s := &c.subscription
	index, isListed := slices.BinarySearch(s.unsubscribed, sender.id)
	if message.IsEnded {
		sender.unsubscribedUntil = longAgo
		if isListed {
			s.unsubscribed = slices.Delete(s.unsubscribed, index, index+1)
		}
		return
	}
	sender.unsubscribedUntil = c.now + leaseDuration
	if !isListed {
		s.unsubscribed = slices.Insert(s.unsubscribed, index, sender.id)
	}
}
