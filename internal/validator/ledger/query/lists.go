package query

import (
	"slices"
	"sort"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxScannedRows bounds the rows that one page reads where the index has no postings of lists.
const maxScannedRows = 64 << 10

// EntryPage is a part of a list, in position order. It may be empty although HasMore is true.
type EntryPage struct {
	Entries []*Entry
	// Next is the cursor at which the following page starts.
	Next    Cursor
	HasMore bool
	Head    *execution.Head
	// ScannedCount is the number of rows that were read because they have no postings.
	ScannedCount int
}

// ListRejections returns up to limit of firm's rejected transfers whose cursor is at least start.
func (q *Reader) ListRejections(firm protocol.FirmID, start Cursor, limit int) (*EntryPage, error) {
	return q.readList(index.GetRejectionList(firm), start, limit, func(row *execution.EntryRow) bool {
		return row.IsRejectedTransfer() && row.Firms[execution.SideDebit] == firm
	})
}

// ListProposals returns up to limit settled governance operations whose cursor is at least start.
func (q *Reader) ListProposals(start Cursor, limit int) (*EntryPage, error) {
	return q.readList(index.ProposalList, start, limit, func(row *execution.EntryRow) bool {
		return row.Kind == execution.KindOperation && row.Result == protocol.ResultSettled
	})
}

// ReadMessageFeed returns up to limit delivered messages from or to firm whose cursor is at least start.
func (q *Reader) ReadMessageFeed(firm protocol.FirmID, start Cursor, limit int) (*EntryPage, error) {
	return q.readIndexedList(index.GetMessageList(firm), start, limit)
}

// readIndexedList is readList for a list of entries that no block before findIndexedStart has.
func (q *Reader) readIndexedList(list protocol.AccountID, start Cursor, limit int) (*EntryPage, error) {
	return readHistory(q, func(r *historyReader) (*EntryPage, error) {
		indexedStart, err := r.findIndexedStart()
		if err != nil {
			return nil, err
		}
		return r.readList(list, max(start, indexedStart), min(max(limit, 1), MaxPageMovements), nil)
	})
}

// findIndexedStart returns the cursor from which every index has the postings of lists. The first release wrote none,
// and it cannot have executed a block whose version has extended transfers.
func (r *historyReader) findIndexedStart() (Cursor, error) {
	parameters := &r.config.Genesis.Parameters
	epochCount := int(parameters.GetEpoch(r.head.Header.Height)) + 1
	epoch := sort.Search(epochCount, func(epoch int) bool {
		return r.head.Registry.Schedule.GetVersion(uint64(epoch)).Rules().AllowsExtendedTransfers
	})
	if epoch == epochCount {
		return r.GetEndCursor(), nil
	}
	return r.reader.GetCursor(parameters.GetFirstHeight(uint64(epoch)))
}

// scanList is listPageCursors for the rows for which mayBeListed holds. Its page may be empty.
func (r *historyReader) scanList(start, end Cursor, limit int, mayBeListed func(*execution.EntryRow) bool) (cursors []Cursor, next Cursor, _ error) {
	r.readAhead = history.SequentialAccess
	for firstRow, startTime := (start + 1).GetRowNumber(), time.Now(); firstRow < end.GetRowNumber(); {
		endRow := end.GetRowNumber()
		if firstRow < r.floorCursor.GetRowNumber() {
			if _, err := r.findArchivedHeight(firstRow); err != nil {
				return nil, 0, err
			}
			endRow = min(endRow, r.block.EndRow)
		}
		rows, err := r.readRows(firstRow, endRow)
		if err != nil {
			return nil, 0, err
		}
		for offset := range rows {
			if !mayBeListed(&rows[offset]) {
				continue
			}
			cursor := index.NewCursor(firstRow+uint64(offset), execution.SideDebit)
			if len(cursors) == limit {
				return cursors, cursor, nil
			}
			cursors = append(cursors, cursor)
		}
		if firstRow, next = endRow, index.NewCursor(endRow, execution.SideDebit); r.isPageOverdue(startTime) {
			return cursors, next, nil
		}
	}
	return cursors, end, nil
}

func (q *Reader) readList(list protocol.AccountID, start Cursor, limit int, mayBeListed func(*execution.EntryRow) bool) (*EntryPage, error) {
	limit = min(max(limit, 1), MaxPageMovements)
	return readHistory(q, func(r *historyReader) (*EntryPage, error) { return r.readList(list, start, limit, mayBeListed) })
}

func (r *historyReader) readList(list protocol.AccountID, start Cursor, limit int, mayBeListed func(*execution.EntryRow) bool) (*EntryPage, error) {
	indexedStart, err := r.findIndexedStart()
	if err != nil {
		return nil, err
	}
	page := &EntryPage{Head: r.head}
	var cursors []Cursor
	if start < indexedStart {
		end := min(indexedStart, index.NewCursor(start.GetRowNumber()+maxScannedRows, execution.SideDebit))
		page.ScannedCount = int((end - start).GetRowNumber())
		cursors, page.Next, err = r.scanList(start, end, limit, mayBeListed)
	} else {
		cursors, page.Next, err = r.listPageCursors(list, start, r.GetEndCursor(), limit)
	}
	if err != nil {
		return nil, err
	}
	entries := make([]*Entry, len(cursors))
	count, err := r.readPageElements(len(cursors), func(r *historyReader, index int) error {
		row, err := r.readRow(cursors[index].GetRowNumber())
		if err == nil {
			entries[index], err = r.readEntry(row)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if count < len(cursors) {
		page.Next, entries = cursors[count], entries[:count]
	}
	page.HasMore = page.Next < r.GetEndCursor()
	page.Entries = slices.DeleteFunc(entries, func(entry *Entry) bool {
		return entry.Operation != nil && entry.Operation.Kind != protocol.OperationGovernance
	})
	return page, nil
}
