package api

import (
	"context"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// waiterTable wakes the requests that wait for outcomes. One goroutine matches each new block against
// it, so a block costs a map lookup for each entry, and a request wakes only if the block concerns it.
//
// A request subscribes first and then looks its keys up in the ledger. Every block that the table
// processed earlier is covered by that lookup, and every later one by the subscription.
type waiterTable struct {
	ledger *ledger.Ledger

	mutex         sync.Mutex
	waiters       map[protocol.TransferKey]*waiter // the first of a list
	subscriptions map[*subscription]struct{}
	// progress is the last processed block.
	progress blockTime
	// subscribed tells watchDelivery that the table may have subscriptions.
	subscribed chan struct{}
}

type blockTime struct {
	height    uint64
	timestamp protocol.Time
}

// waiter is one key of a subscription, in a doubly linked list of the waiters for that key.
type waiter struct {
	key protocol.TransferKey
	// index identifies the waiter to its request.
	index          int
	subscription   *subscription // nil once it is out of the table
	previous, next *waiter
}

type delivery struct {
	index   int
	outcome ledger.Outcome
}

// subscription is the set of keys for which one request waits.
type subscription struct {
	waiters []waiter
	// earliestExpiry makes every block with a later timestamp wake the request.
	earliestExpiry protocol.Time
	wake           chan struct{}

	// The table's mutex guards the rest.
	deliveries []delivery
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
		ledger:        source,
		subscribed:    make(chan struct{}, 1),
		waiters:       make(map[protocol.TransferKey]*waiter),
		subscriptions: make(map[*subscription]struct{}),
		progress:      getBlockTime(&source.Head().Header),
	}
}

func getBlockTime(header *protocol.Header) blockTime {
	return blockTime{height: header.Height, timestamp: header.Timestamp}
}

// subscribe takes ownership of waiters, of which the caller has set key and index.
func (t *waiterTable) subscribe(waiters []waiter, earliestExpiry protocol.Time) *subscription {
	s := &subscription{waiters: waiters, earliestExpiry: earliestExpiry, wake: make(chan struct{}, 1)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscriptions[s] = struct{}{}
	sendSignal(t.subscribed)
	for index := range waiters {
		added := &waiters[index]
		added.subscription, added.next = s, t.waiters[added.key]
		if added.next != nil {
			added.next.previous = added
		}
		t.waiters[added.key] = added
	}
	return s
}

func (t *waiterTable) unsubscribe(s *subscription) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.subscriptions, s)
	for index := range s.waiters {
		removed := &s.waiters[index]
		if removed.subscription == nil {
			continue
		}
		if removed.next != nil {
			removed.next.previous = removed.previous
		}
		switch {
		case removed.previous != nil:
			removed.previous.next = removed.next
		case removed.next != nil:
			t.waiters[removed.key] = removed.next
		default:
			delete(t.waiters, removed.key)
		}
	}
}

// takeDeliveries returns the new outcomes. Unless hasGap is set, a key of the subscription that had no
// position when it was looked up, and has no delivery, has none up to progress.
func (t *waiterTable) takeDeliveries(s *subscription) (deliveries []delivery, progress blockTime, hasGap bool, deliveryErr error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	deliveries, s.deliveries = s.deliveries, nil
	return deliveries, t.progress, s.hasGap, s.deliveryErr
}

func (t *waiterTable) countKeys() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.waiters)
}

// run processes each new block until ctx ends or the ledger closes. It is the only writer of progress.
func (t *waiterTable) run(ctx context.Context) {
	for {
		height := t.progress.height + 1
		head, err := t.ledger.WaitForHeight(ctx, height)
		if err != nil {
			return
		}
		if t.skipIfIdle(head) {
			continue
		}
		outcomes, err := t.ledger.ListOutcomes(height)
		// The timestamp of a block below the head is not needed: expiry is noticed at the head.
		progress := blockTime{height: height, timestamp: t.progress.timestamp}
		if height == head.Header.Height {
			progress.timestamp = head.Header.Timestamp
		}
		t.deliverBlock(progress, outcomes, err != nil)
	}
}

func (t *waiterTable) skipIfIdle(head *ledger.Head) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.subscriptions) == 0 {
		t.progress = getBlockTime(&head.Header)
	}
	return len(t.subscriptions) == 0
}

func (t *waiterTable) deliverBlock(progress blockTime, outcomes []ledger.Outcome, isUnreadable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progress = progress
	for index := range outcomes {
		first, isAwaited := t.waiters[outcomes[index].Key]
		if !isAwaited {
			continue
		}
		delete(t.waiters, first.key)
		for match := first; match != nil; match = match.next {
			match.subscription.deliveries = append(match.subscription.deliveries, delivery{match.index, outcomes[index]})
			match.subscription = nil
		}
	}
	for s := range t.subscriptions {
		s.hasGap = s.hasGap || isUnreadable
		if len(s.deliveries) > 0 || s.hasGap || progress.timestamp > s.earliestExpiry {
			sendSignal(s.wake)
		}
	}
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
		s.deliveryErr = err
		sendSignal(s.wake)
	}
}
