package dataplane

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// haltBacklog keeps the copies that clients' retries make during a halt from being broadcast at the same time after it.
//
// Each transaction has one owner among the senders of its firm, by a hash that all validators share. Any other
// validator defers it while the owner may be sending it, and drops it once a batch has it. A deferral ends when
// the firm's backlog does, so a transaction that its owner lacks is only sent later in the drain.
type haltBacklog struct {
	queue fairqueue.Queue[protocol.FirmID, *Transaction]
	items map[uint64]*fairqueue.Item[*Transaction]
}

func newHaltBacklog() *haltBacklog {
	return &haltBacklog{items: make(map[uint64]*fairqueue.Item[*Transaction])}
}

func (h *haltBacklog) getByteCount() int { return h.queue.GetTotalCost() }

func (h *haltBacklog) getFirmByteCount(firm protocol.FirmID) int {
	return h.queue.GetFlow(firm).GetTotalCost()
}

func (h *haltBacklog) hasTransaction(fingerprint uint64) bool { return h.items[fingerprint] != nil }

func (h *haltBacklog) deferTransaction(transaction *Transaction) {
	item := &fairqueue.Item[*Transaction]{Value: transaction, Cost: transaction.ByteCount}
	h.items[transaction.Fingerprint] = item
	h.queue.Push(transaction.Firm, 1, item)
}

// removeTransaction ignores a transaction that is absent.
func (h *haltBacklog) removeTransaction(fingerprint uint64) {
	if item := h.items[fingerprint]; item != nil {
		h.queue.Remove(item)
		delete(h.items, fingerprint)
	}
}

// release returns the oldest transactions of each firm, up to the bytes that countRoom allows it.
func (h *haltBacklog) release(countRoom func(protocol.FirmID) int) (released []*Transaction) {
	for _, flow := range slices.Collect(h.queue.ListBacklogged()) {
		for room := countRoom(flow.Peek().Value.Firm); room > 0 && flow.Len() > 0; {
			transaction := flow.Peek().Value
			h.removeTransaction(transaction.Fingerprint)
			released, room = append(released, transaction), room-transaction.ByteCount
		}
	}
	return released
}
