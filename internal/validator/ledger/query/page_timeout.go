package query

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// isPageOverdue reports whether a step that began at startTime should not read the history segment of cursor.
func (r *historyReader) isPageOverdue(startTime time.Time, cursor Cursor) bool {
	return cursor < r.floorCursor && r.config.FeedPageTimeout > 0 && time.Since(startTime) > r.config.FeedPageTimeout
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
		if start = cursors[last] + 1; last == limit || r.isPageOverdue(startTime, start) {
			return cursors[:last], cursors[last], nil
		}
	}
}

// readPageElements is readEach for the count elements of a page, whose cursors do not decrease. It returns the number of leading
// ones that it has read before the page was overdue, which is at least one.
func (r *historyReader) readPageElements(count int, getCursor func(index int) Cursor, read func(r *historyReader, index int) error) (int, error) {
	const stepLength = 2 * parallelHistoryReads
	for first, startTime := 0, time.Now(); first < count; first += stepLength {
		if first > 0 && r.isPageOverdue(startTime, getCursor(first)) {
			return first, nil
		}
		if err := r.readEach(min(stepLength, count-first), getCursor(first), func(r *historyReader, offset int) error { return read(r, first+offset) }); err != nil {
			return 0, err
		}
	}
	return count, nil
}

// readMovementPage returns the page of the movements at cursors. next follows them, and is at least end if no movement does.
func (r *historyReader) readMovementPage(cursors []Cursor, next, end Cursor, read func(r *historyReader, index int) (Movement, error)) (MovementPage, error) {
	movements := make([]Movement, len(cursors))
	count, err := r.readPageElements(len(cursors), func(index int) Cursor { return cursors[index] }, func(r *historyReader, index int) (err error) {
		movements[index], err = read(r, index)
		return err
	})
	if count < len(cursors) {
		next = cursors[count]
	}
	return MovementPage{Movements: movements[:count], Next: next, HasMore: next < end, Head: r.head}, err
}
