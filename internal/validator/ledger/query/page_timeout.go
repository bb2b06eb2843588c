package query

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// isPageOverdue reports whether a step that began at startTime should end its page.
func (r *historyReader) isPageOverdue(startTime time.Time) bool {
	return r.config.FeedPageTimeout > 0 && time.Since(startTime) > r.config.FeedPageTimeout
}

// listPageCursors returns the postings of key from start to before end for a page of up to limit, and next, at which the following
// page starts, or else end. A page that is overdue has fewer, but at least one.
func (r *historyReader) listPageCursors(key protocol.AccountID, start, end Cursor, limit int) (cursors []Cursor, next Cursor, _ error) {
	startTime := time.Now()
	// Each posting can be in another segment.
	for stepLength := 4; ; stepLength = min(2*stepLength, parallelHistoryReads) {
		count := limit + 1 - len(cursors)
		if start < r.floorCursor {
			count = min(count, stepLength)
		}
		found, err := r.listCursors(key, start, end, count)
		if cursors = append(cursors, found...); err != nil || len(found) < count {
			return cursors, max(start, end), err
		}
		last := len(cursors) - 1
		if start = cursors[last] + 1; last == limit || r.isPageOverdue(startTime) {
			return cursors[:last], cursors[last], nil
		}
	}
}

// readPageElements calls read for leading elements of a page of count, and returns their number, which is at least one. Any element may
// need a history segment, such as the settlement of an old payment. The page ends before that one, or else once it is overdue.
func (r *historyReader) readPageElements(count int, read func(r *historyReader, index int) error) (int, error) {
	const stepLength = 2 * parallelHistoryReads
	localCount, err := r.readLocalPrefix(count, read)
	if err != nil || localCount > 0 && r.config.FeedPageTimeout > 0 {
		return localCount, err
	}
	for first, startTime := localCount, time.Now(); first < count; first += stepLength {
		if first > 0 && r.isPageOverdue(startTime) {
			return first, nil
		}
		if err := r.readEach(first, min(first+stepLength, count), read); err != nil {
			return 0, err
		}
	}
	return count, nil
}

// readMovementPage returns the page of the movements at cursors. next follows them, and is at least end if no movement does.
func (r *historyReader) readMovementPage(cursors []Cursor, next, end Cursor, read func(r *historyReader, index int) (Movement, error)) (MovementPage, error) {
	movements := make([]Movement, len(cursors))
	count, err := r.readPageElements(len(cursors), func(r *historyReader, index int) (err error) {
		movements[index], err = read(r, index)
		return err
	})
	if count < len(cursors) {
		next = cursors[count]
	}
	return MovementPage{Movements: movements[:count], Next: next, HasMore: next < end, Head: r.head}, err
}
