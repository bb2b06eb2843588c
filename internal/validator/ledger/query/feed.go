package query

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ReadFeed returns up to limit movements of firm's accounts whose cursor is at least start. A page that waits for history
// segments may have fewer although more follow, but then at least one. Rejected transfers move nothing, and are in no feed.
func (q *Reader) ReadFeed(firm protocol.FirmID, start Cursor, limit int) (*MovementPage, error) {
	limit = min(max(limit, 1), MaxPageMovements)
	return readHistory(q, func(r *historyReader) (*MovementPage, error) { return r.readFeed(firm, start, limit) })
}

// feedRows are movements before their transfers are read.
type feedRows struct {
	cursors []Cursor
	rows    []*execution.EntryRow
	err     error
}

func (r *historyReader) readFeed(firm protocol.FirmID, start Cursor, limit int) (*MovementPage, error) {
	r.readAhead = history.SequentialAccess
	found, isCutShort := r.findFeedRows(firm, start, limit)
	if found.err != nil {
		return nil, found.err
	}
	if isCutShort {
		limit = len(found.cursors) - 1
	}
	next := max(start, r.GetEndCursor())
	if len(found.cursors) > limit {
		next, found.cursors = found.cursors[limit], found.cursors[:limit]
	}
	page, err := r.readMovementPage(found.cursors, next, r.GetEndCursor(), func(r *historyReader, index int) (Movement, error) {
		return r.buildMovement(found.cursors[index], found.rows[index])
	})
	if err != nil {
		return nil, err
	}
	return &page, nil
}

// findFeedRows returns over limit movements from start on, or all. With isCutShort it has at least 2, and has run out of time.
func (r *historyReader) findFeedRows(firm protocol.FirmID, start Cursor, limit int) (found feedRows, isCutShort bool) {
	startTime := time.Now()
	// A chunk usually has many movements, so a few postings at a time keep a page from reading segments that it does not need.
	for next, chunkCount := start, 4; ; chunkCount *= 2 {
		// The round trips of a group overlap.
		groupLength := 1
		if next < r.floorCursor {
			chunkCount, groupLength = min(chunkCount, parallelHistoryReads), parallelHistoryReads
		}
		chunkEnds, err := r.listCursors(index.GetFeedKey(firm), next, r.GetEndCursor(), chunkCount)
		if err != nil {
			return feedRows{err: err}, false
		}
		for group := range slices.Chunk(chunkEnds, groupLength) {
			for _, chunk := range r.readFeedChunks(firm, next, group, limit+1-len(found.cursors)) {
				found = feedRows{cursors: append(found.cursors, chunk.cursors...), rows: append(found.rows, chunk.rows...), err: chunk.err}
				if found.err != nil || len(found.cursors) > limit {
					return found, false
				}
			}
			if next = group[len(group)-1] + 1; len(found.cursors) > 1 && r.isPageOverdue(startTime) {
				return found, true
			}
		}
		if len(chunkEnds) < chunkCount {
			return found, false
		}
	}
}

// readFeedChunks returns up to limit movements from start on of each chunk, given its posting.
func (r *historyReader) readFeedChunks(firm protocol.FirmID, start Cursor, chunkEnds []Cursor, limit int) []feedRows {
	chunks := make([]feedRows, len(chunkEnds))
	read := func(r *historyReader, position int) error {
		chunk, lastRow, first := &chunks[position], chunkEnds[position].GetRowNumber(), start
		if position > 0 {
			first = chunkEnds[position-1] + 1
		}
		r.readAhead = history.SequentialAccess
		chunk.err = r.visitFirmRows(firm, max(first, index.NewCursor(lastRow-lastRow%index.FeedChunkRows, execution.SideDebit)), chunkEnds[position],
			func(cursor Cursor, row *execution.EntryRow) bool {
				chunk.cursors, chunk.rows = append(chunk.cursors, cursor), append(chunk.rows, row)
				return len(chunk.cursors) < limit
			})
		return nil
	}
	var err error
	if len(chunks) == 1 {
		err = read(r, 0)
	} else {
		err = r.readEach(0, len(chunks), read)
	}
	if err != nil {
		return []feedRows{{err: err}}
	}
	return chunks
}
