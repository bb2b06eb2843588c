package query

import (
	"slices"
	"sort"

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

// scanList returns up to limit+1 cursors of the rows from start to before end for which mayBeListed holds.
func (r *historyReader) scanList(start, end Cursor, limit int, mayBeListed func(*execution.EntryRow) bool) (cursors []Cursor, err error) {
	firstRow := (start + 1).GetRowNumber()
	r.readAhead = history.SequentialAccess
	rows, err := r.readRows(firstRow, end.GetRowNumber())
	for offset := 0; offset < len(rows) && len(cursors) <= limit; offset++ {
		if mayBeListed(&rows[offset]) {
			cursors = append(cursors, index.NewCursor(firstRow+uint64(offset), execution.SideDebit))
		}
	}
	return cursors, err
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
	page := &EntryPage{Next: max(start, r.GetEndCursor()), Head: r.head}
	var cursors []Cursor
	if start < indexedStart {
		page.Next = min(indexedStart, index.NewCursor(start.GetRowNumber()+maxScannedRows, execution.SideDebit))
		page.ScannedCount = int((page.Next - start).GetRowNumber())
		cursors, err = r.scanList(start, page.Next, limit, mayBeListed)
	} else {
		cursors, err = r.listCursors(list, start, r.GetEndCursor(), limit+1)
	}
	if err != nil {
		return nil, err
	}
	if len(cursors) > limit {
		page.Next, cursors = cursors[limit], cursors[:limit]
	}
	page.HasMore = page.Next < r.GetEndCursor()
	entries := make([]*Entry, len(cursors))
	if err := r.readEach(len(cursors), start, func(r *historyReader, index int) error {
		row, err := r.readRow(cursors[index].GetRowNumber())
		if err == nil {
			entries[index], err = r.readEntry(row)
		}
		return err
	}); err != nil {
		return nil, err
	}
	page.Entries = slices.DeleteFunc(entries, func(entry *Entry) bool {
		return entry.Operation != nil && entry.Operation.Kind != protocol.OperationGovernance
	})
	return page, nil
}
