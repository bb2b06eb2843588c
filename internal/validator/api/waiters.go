package api

import (
	"context"
	"hash/maphash"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/recent"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// waiterTable wakes the requests that wait for outcomes. For each new block, it looks up the waiting keys in an index of that
// block, on all cores and without a lock that a new request needs. A request wakes only if the block concerns it.
//
// A request subscribes first and then looks its keys up in the ledger. Every block that the table began to process
// earlier is covered by that lookup, and every later one by the subscription.
type waiterTable struct {
	ledger *ledger.Ledger
	// height is that of the last processed block. Only run uses it and block.
	height uint64
	block  outcomeIndex
	// outcomes gets each processed block, for retries.
	outcomes       *outcomeCache
	unansweredTime atomic.Pointer[time.Time]

	mutex         sync.Mutex
	subscriptions map[*subscription]struct{}
	// subscribed tells watchDelivery that the table may have subscriptions.
	subscribed chan struct{}
	keyCount   atomic.Int64
}

type blockTime struct {
	height    uint64
	timestamp protocol.Time
}

// waiter is one key of a subscription.
type waiter struct {
	key protocol.TransferKey
	// index identifies the waiter to its request.
	index int32
}

type delivery struct {
	index   int
	outcome execution.Outcome
}

// subscription is the set of keys for which one request waits.
type subscription struct {
	// earliestExpiry makes every block with a later timestamp wake the request.
	earliestExpiry protocol.Time
	wake           chan struct{}

	mutex      sync.Mutex
	waiters    []waiter // those without a delivery
	deliveries []delivery
	// progress is the last block that was processed for it.
	progress blockTime
	// hasGap reports that a block could not be read, so that the absence of a delivery proves nothing.
	hasGap bool
	// deliveryErr is an error of Backend.CheckDelivery.
	deliveryErr error
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func newWaiterTable(source *ledger.Ledger) *waiterTable {
	return &waiterTable{
		ledger: source, height: source.Head().Header.Height, block: outcomeIndex{seed: maphash.MakeSeed()},
		outcomes:      recent.NewMap[protocol.TransferKey, cachedOutcome](outcomeCacheLength),
		subscriptions: make(map[*subscription]struct{}), subscribed: make(chan struct{}, 1),
	}
}

// subscribe takes ownership of waiters.
func (t *waiterTable) subscribe(waiters []waiter, earliestExpiry protocol.Time) *subscription {
	s := &subscription{waiters: waiters, earliestExpiry: earliestExpiry, wake: make(chan struct{}, 1)}
	t.keyCount.Add(int64(len(waiters)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscriptions[s] = struct{}{}
	sendSignal(t.subscribed)
	return s
}

func (t *waiterTable) unsubscribe(s *subscription) {
	t.mutex.Lock()
	delete(t.subscriptions, s)
	t.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.keyCount.Add(-int64(len(s.waiters)))
	s.waiters = nil
}

func (t *waiterTable) listSubscriptions() []*subscription {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.AppendSeq(make([]*subscription, 0, len(t.subscriptions)), maps.Keys(t.subscriptions))
}

// takeDeliveries returns the new outcomes. Unless hasGap is set, a key of the subscription that had no
// position when it was looked up, and has no delivery, has none up to progress.
func (s *subscription) takeDeliveries() (deliveries []delivery, progress blockTime, hasGap bool, deliveryErr error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deliveries, s.deliveries = s.deliveries, nil
	return deliveries, s.progress, s.hasGap, s.deliveryErr
}

func (t *waiterTable) countKeys() int { return int(t.keyCount.Load()) }

// subscriptionChunkLength is the work of one goroutine.
const subscriptionChunkLength = 64

// run processes each new block until ctx ends or the ledger closes.
func (t *waiterTable) run(ctx context.Context) {
	for {
		head, err := t.ledger.WaitForHeight(ctx, t.height+1)
		if err != nil {
			return
		}
		subscriptions := t.listSubscriptions()
		isCaching := t.outcomes.IsActive()
		t.height++
		if len(subscriptions) == 0 {
			t.height = head.Header.Height // the outcomes of earlier blocks may need disk reads
			if !isCaching {
				continue
			}
		}
		outcomes, err := t.ledger.ListOutcomes(t.height)
		// The timestamp of a block below the head is not needed: expiry is noticed at the head.
		progress := blockTime{height: t.height}
		if t.height == head.Header.Height {
			progress.timestamp = head.Header.Timestamp
		}
		t.block.setOutcomes(outcomes)
		_ = parallel.RunChunks(len(subscriptions), subscriptionChunkLength, func(start, end int) error {
			for _, s := range subscriptions[start:end] {
				t.deliverBlock(s, progress, err != nil)
			}
			return nil
		})
		t.block.outcomes = nil
		if isCaching {
			cacheOutcomes(t.outcomes, outcomes)
		}
	}
}

func (t *waiterTable) deliverBlock(s *subscription, progress blockTime, isUnreadable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	waiterCount := len(s.waiters)
	s.waiters = slices.DeleteFunc(s.waiters, func(waiting waiter) bool {
		outcome := t.block.findOutcome(waiting.key)
		if outcome == nil {
			return false
		}
		if s.deliveries == nil {
			s.deliveries = make([]delivery, 0, waiterCount)
		}
		s.deliveries = append(s.deliveries, delivery{int(waiting.index), *outcome})
		return true
	})
	t.keyCount.Add(int64(len(s.waiters) - waiterCount))
	s.progress, s.hasGap = progress, s.hasGap || isUnreadable
	if len(s.deliveries) > 0 || s.hasGap || progress.timestamp > s.earliestExpiry {
		sendSignal(s.wake)
	}
}

// outcomeIndex finds the outcomes of one block by key. It reuses its memory, which is a fraction of a built-in map's.
type outcomeIndex struct {
	seed     maphash.Seed
	outcomes []execution.Outcome
	// A slot is 0, or an index in outcomes plus 1. At most a quarter are used, so few lookups read an outcome in vain.
	slots []uint32
}

func (x *outcomeIndex) setOutcomes(outcomes []execution.Outcome) {
	slotCount := 4 << bits.Len(uint(len(outcomes)))
	x.outcomes, x.slots = outcomes, slices.Grow(x.slots[:0], slotCount)[:slotCount]
	clear(x.slots)
	for index := range outcomes {
		*x.findSlot(outcomes[index].Key) = uint32(index + 1)
	}
}

func (x *outcomeIndex) findSlot(key protocol.TransferKey) *uint32 {
	for index := maphash.Comparable(x.seed, key); ; index++ {
		if slot := &x.slots[index&uint64(len(x.slots)-1)]; *slot == 0 || x.outcomes[*slot-1].Key == key {
			return slot
		}
	}
}

// findOutcome returns nil if the block lacks key.
func (x *outcomeIndex) findOutcome(key protocol.TransferKey) *execution.Outcome {
	if slot := *x.findSlot(key); slot != 0 {
		return &x.outcomes[slot-1]
	}
	return nil
}

// deliveryCheckInterval bounds the time for which requests wait at a validator that cannot deliver.
const deliveryCheckInterval = 100 * time.Millisecond

// watchDelivery wakes every subscription while checkDelivery fails, until ctx ends. It is idle without subscriptions.
func (t *waiterTable) watchDelivery(ctx context.Context, checkDelivery func() error) {
	for {
		select {
		case <-t.subscribed:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(deliveryCheckInterval):
		case <-ctx.Done():
			return
		}
		t.reportDelivery(checkDelivery())
	}
}

func (t *waiterTable) reportDelivery(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.subscriptions) > 0 {
		sendSignal(t.subscribed)
	}
	if err == nil {
		return
	}
	for s := range t.subscriptions {
		s.mutex.Lock()
		s.deliveryErr = err
		s.mutex.Unlock()
		sendSignal(s.wake)
	}
}
