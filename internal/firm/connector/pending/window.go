package pending

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// recordBytes is the memory of a record in a window, without its reference.
const recordBytes = 400

// window has every entry of the pending feed from the position first up to, and excluding, end.
type window struct {
	first, end          protocol.Position
	records             []*client.TransferRecord
	starts, endings     map[protocol.TransferKey]*client.TransferRecord
	byteCount, maxBytes int
}

func newWindow(maxBytes int) window {
	return window{maxBytes: maxBytes, starts: make(map[protocol.TransferKey]*client.TransferRecord), endings: make(map[protocol.TransferKey]*client.TransferRecord)}
}

// ComparePositions orders positions as the ledger does.
func ComparePositions(left, right protocol.Position) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Index, right.Index))
}

func selectLaterPosition(left, right protocol.Position) protocol.Position {
	if ComparePositions(left, right) < 0 {
		return right
	}
	return left
}

func getNextPosition(position protocol.Position) protocol.Position {
	return protocol.Position{Height: position.Height, Index: position.Index + 1}
}

func (w *window) open(height uint64) {
	w.first, w.end = protocol.Position{Height: height}, protocol.Position{Height: height}
}

func (w *window) isOpen() bool { return w.first.Height > 0 }

// covers reports whether the window has, or will get, every entry from position on.
func (w *window) covers(position protocol.Position) bool {
	return w.isOpen() && ComparePositions(position, w.first) >= 0
}

func (w *window) selectIndex(record *client.TransferRecord) map[protocol.TransferKey]*client.TransferRecord {
	if record.Status.HasEnding() {
		return w.starts
	}
	return w.endings
}

func (w *window) addPage(page *client.PendingFeedPage) {
	for _, record := range page.Transfers { // A copy does not keep its whole page in memory.
		w.selectIndex(&record)[record.Transfer.GetPaymentKey()] = &record
		w.records, w.end = append(w.records, &record), getNextPosition(record.Position)
		w.byteCount += recordBytes + len(record.Transfer.Reference)
	}
	if !page.HasMore {
		w.end = selectLaterPosition(w.end, protocol.Position{Height: page.Height + 1})
	}
	for w.byteCount > w.maxBytes {
		oldest := w.records[0]
		delete(w.selectIndex(oldest), oldest.Transfer.GetPaymentKey())
		w.records[0] = nil
		w.records, w.first = w.records[1:], getNextPosition(oldest.Position)
		w.byteCount -= recordBytes + len(oldest.Transfer.Reference)
	}
}

// listOpen returns up to limit selected starts without an ending from position from on, and the position that follows them.
func (w *window) listOpen(from protocol.Position, limit int, isSelected func(*protocol.Transfer) bool) (open []*client.TransferRecord, next protocol.Position, hasMore bool) {
	index, _ := slices.BinarySearchFunc(w.records, from, func(record *client.TransferRecord, from protocol.Position) int {
		return ComparePositions(record.Position, from)
	})
	for _, record := range w.records[index:] {
		if !record.Status.HasEnding() || w.endings[record.Transfer.GetPaymentKey()] != nil || !isSelected(record.Transfer) {
			continue
		}
		if len(open) == limit {
			return open, record.Position, true
		}
		open = append(open, record)
	}
	return open, selectLaterPosition(from, w.end), false
}

// startCache has the starts that were read last: at least those of two full pages.
type startCache struct {
	current, previous map[protocol.TransferKey]*client.TransferRecord
}

func (c *startCache) find(key protocol.TransferKey) *client.TransferRecord {
	return cmp.Or(c.current[key], c.previous[key])
}

func (c *startCache) add(key protocol.TransferKey, record *client.TransferRecord) {
	if c.current == nil || len(c.current) == 2*client.MaxPageLength {
		c.current, c.previous = make(map[protocol.TransferKey]*client.TransferRecord), c.current
	}
	c.current[key] = record
}
