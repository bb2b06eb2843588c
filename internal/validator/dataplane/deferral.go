package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxDeferral bounds what a false or lasting backlog costs a transaction, beyond the wait in its firm's own queues.
// After a halt, it applies once as long again has passed, or after maxDeferredBlocks overdue blocks.
const maxDeferral = 3 * time.Second

// deferrals keeps the copies that clients' retries make during a halt or a backlog from being broadcast at the same time.
//
// Each transaction has one owner among the senders of its firm, by a hash that all validators share. Any other
// validator defers it while the owner may be sending it, and drops it once a batch has it. A deferral ends when
// the firm's backlog does, so a transaction that its owner lacks is only sent later in the drain.
type deferrals struct {
	queue fairqueue.Queue[protocol.FirmID, *Transaction]
	items map[uint64]*fairqueue.Item[*Transaction]
	// ownerDelays has the longest deferral that a batch has ended, since the firm last had none.
	ownerDelays table[protocol.FirmID, time.Duration]
}

func newDeferrals() *deferrals {
	return &deferrals{items: make(map[uint64]*fairqueue.Item[*Transaction])}
}

func (d *deferrals) getByteCount() int { return d.queue.GetTotalCost() }

func (d *deferrals) getFirmByteCount(firm protocol.FirmID) int {
	return d.queue.GetFlow(firm).GetTotalCost()
}

func (d *deferrals) hasTransaction(fingerprint uint64) bool { return d.items[fingerprint] != nil }

func (d *deferrals) deferTransaction(now time.Duration, transaction *Transaction) {
	if d.getFirmByteCount(transaction.Firm) == 0 {
		*d.ownerDelays.obtain(transaction.Firm) = 0
	}
	item := &fairqueue.Item[*Transaction]{Value: transaction, Cost: transaction.ByteCount, EnqueueTime: now}
	d.items[transaction.Fingerprint] = item
	d.queue.Push(transaction.Firm, 1, item)
}

// recordBatched drops a transaction that a batch has, and ignores one that is absent.
func (d *deferrals) recordBatched(now time.Duration, fingerprint uint64) {
	if item := d.items[fingerprint]; item != nil {
		delay := d.ownerDelays.obtain(item.Value.Firm)
		*delay = max(*delay, now-item.EnqueueTime)
		d.removeItem(item)
	}
}

func (d *deferrals) removeTransaction(fingerprint uint64) {
	if item := d.items[fingerprint]; item != nil {
		d.removeItem(item)
	}
}

func (d *deferrals) removeItem(item *fairqueue.Item[*Transaction]) {
	d.queue.Remove(item)
	delete(d.items, item.Value.Fingerprint)
}

// release returns the oldest transactions of each firm, up to the bytes of getRoom. It adds those that their owners
// should have sent by dueTime. An earlier release would make every validator with a copy send the same ones at the same time.
func (d *deferrals) release(getRoom func(protocol.FirmID) int, dueTime time.Duration) (released []*Transaction) {
	for _, flow := range slices.Collect(d.queue.ListBacklogged()) {
		firm := flow.Peek().Value.Firm
		room, overdueTime := getRoom(firm), dueTime-*d.ownerDelays.obtain(firm)-maxDeferral
		for item := flow.Peek(); item != nil && (room > 0 || item.EnqueueTime <= overdueTime); item = flow.Peek() {
			d.removeItem(item)
			released, room = append(released, item.Value), room-item.Cost
		}
	}
	return released
}
