package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A validator lags from laggingBlockCount blocks and minLag behind, until it is a third of that behind.
	laggingBlockCount                   = 3
	minLag                              = 3 * time.Second
	leaseDuration, leaseRenewalInterval = 3 * time.Second, time.Second
)

// subscriptions keeps shards from the validators that are far behind, which get the certified batches by catch-up.
// Only a verified commit quorum proves a lag, and its signers do not lag, so a quorum never unsubscribes.
//
// Catch-up itself trails the head by several blocks. So a validator unsubscribes only at three times the lag at which
// it lags, and returns at twice that lag: from there the broadcast brings the batches.
type subscriptions struct {
	*environment
	lagBlockCount             uint64
	isLagging, isUnsubscribed bool
	// missedUntil is when the batches that it missed while it was behind are certified.
	missedUntil     time.Duration
	nextRenewalTime time.Duration
	// unsubscribed is sorted.
	unsubscribed []protocol.ValidatorID
	leaseEnds    table[protocol.ValidatorID, time.Duration]
}

func (s *subscriptions) hasLease(id protocol.ValidatorID) bool {
	_, isListed := slices.BinarySearch(s.unsubscribed, id)
	return isListed
}

func (s *subscriptions) computeThreshold() uint64 {
	return max(laggingBlockCount, uint64(minLag/s.chain.head.RoundInterval))
}

func (s *subscriptions) isBehind() bool { return s.lagBlockCount > s.computeThreshold()/3 }

func (s *subscriptions) recordMiss() { s.missedUntil = s.now + s.chain.head.RoundInterval }

func (s *subscriptions) updateLag(blockCount uint64) {
	threshold := s.computeThreshold()
	s.lagBlockCount = blockCount
	s.isLagging = blockCount >= threshold || s.isLagging && s.isBehind()
	if s.isBehind() {
		s.recordMiss()
	}
	switch {
	case s.isUnsubscribed && blockCount <= 2*threshold:
		s.isUnsubscribed = false
		s.emit(Broadcast{Message: &Unsubscribe{IsEnded: true}})
	case !s.isUnsubscribed && blockCount >= 3*threshold:
		s.isUnsubscribed, s.nextRenewalTime = true, s.now
		s.counters.Unsubscriptions++
		s.maintainSubscriptions()
	}
}

func (s *subscriptions) maintainSubscriptions() {
	if s.isUnsubscribed && s.now >= s.nextRenewalTime {
		s.nextRenewalTime = s.now + leaseRenewalInterval
		s.emit(Broadcast{Message: &Unsubscribe{}})
	}
	s.unsubscribed = slices.DeleteFunc(s.unsubscribed, func(id protocol.ValidatorID) bool { return *s.leaseEnds.obtain(id) <= s.now })
}

func (s *subscriptions) recordLease(sender *peer, message *Unsubscribe) {
	*s.leaseEnds.obtain(sender.id) = s.now + leaseDuration
	switch index, isListed := slices.BinarySearch(s.unsubscribed, sender.id); {
	case isListed && message.IsEnded:
		s.unsubscribed = slices.Delete(s.unsubscribed, index, index+1)
	case !isListed && !message.IsEnded:
		s.unsubscribed = slices.Insert(s.unsubscribed, index, sender.id)
	}
}
