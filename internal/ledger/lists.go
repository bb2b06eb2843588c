package ledger

import (
	"math"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A list is some entries that move no money. Its postings are those of an account of an impossible firm.
const proposalList protocol.AccountID = (math.MaxUint16 - 2) << 48

func getRejectionList(firm protocol.FirmID) protocol.AccountID {
	return protocol.NewAccountID(math.MaxUint16-1, uint64(firm))
}

// maxScannedRows bounds the rows that one page reads where the index has no postings of lists.
const maxScannedRows = 64 << 10

// EntryPage is a part of a list, in position order. It may be empty although HasMore is true.
type EntryPage struct {
	Entries []*Entry
	// Next is the cursor at which the following page starts.
	Next    Cursor
	HasMore bool
	Head    *Head
	// ScannedCount is the number of rows that were read because they have no postings.
	ScannedCount int
}

// findList returns the list that has the row.
func findList(r *execution.Row) (list protocol.AccountID, exists bool) {
	if r.Result == protocol.ResultSettled {
		return proposalList, r.IsProposal
	}
	return getRejectionList(r.Firms[execution.SideDebit]), r.IsRejectedTransfer()
}

// ListRejections returns up to limit of firm's rejected transfers whose cursor is at least start.
func (l *Ledger) ListRejections(firm protocol.FirmID, start Cursor, limit int) (*EntryPage, error) {
	return l.readList(getRejectionList(firm), start, limit, func(row *execution.EntryRow) bool {
		return row.IsRejectedTransfer() && row.Firms[execution.SideDebit] == firm
	})
}

// ListProposals returns up to limit settled governance operations whose cursor is at least start.
func (l *Ledger) ListProposals(start Cursor, limit int) (*EntryPage, error) {
	return l.readList(proposalList, start, limit, func(row *execution.EntryRow) bool {
		return row.Kind == execution.KindOperation && row.Result == protocol.ResultSettled
	})
}

// findIndexedStart returns the cursor from which every index has the postings of lists. The first release wrote none,
// and it cannot have executed a block whose version has extended transfers.
func (r *movementReader) findIndexedStart() (Cursor, error) {
	parameters := &r.ledger.genesis.Parameters
	epochCount := int(parameters.GetEpoch(r.head.Header.Height)) + 1
	epoch := sort.Search(epochCount, func(epoch int) bool {
		return r.head.Registry.Schedule.GetVersion(uint64(epoch)).Rules().AllowsExtendedTransfers
	})
	if epoch == epochCount {
		return r.end, nil
	}
	return r.ledger.GetCursor(parameters.GetFirstHeight(uint64(epoch)))
}

// scanList returns up to limit+1 cursors of the rows from start to before end for which mayBeListed holds.
func (l *Ledger) scanList(start, end Cursor, limit int, mayBeListed func(*execution.EntryRow) bool) (cursors []uint64, err error) {
	firstRow := (start + 1).getRowNumber()
	rows, err := l.readEntryRows(firstRow, end.getRowNumber())
	for index := 0; index < len(rows) && len(cursors) <= limit; index++ {
		if mayBeListed(&rows[index]) {
			cursors = append(cursors, uint64(newCursor(firstRow+uint64(index), execution.SideDebit)))
		}
	}
	return cursors, err
}

func (l *Ledger) readList(list protocol.AccountID, start Cursor, limit int, mayBeListed func(*execution.EntryRow) bool) (*EntryPage, error) {
	limit = min(max(limit, 1), MaxPageMovements)
	reader := l.newMovementReader(list.Firm())
	indexedStart, err := reader.findIndexedStart()
	if err != nil {
		return nil, err
	}
	page := &EntryPage{Next: max(start, reader.end), Head: reader.head}
	var cursors []uint64
	if start < indexedStart {
		page.Next = min(indexedStart, newCursor(start.getRowNumber()+maxScannedRows, execution.SideDebit))
		page.ScannedCount = int((page.Next - start).getRowNumber())
		cursors, err = l.scanList(start, page.Next, limit, mayBeListed)
	} else {
		cursors, err = reader.listCursors(list, start, reader.end, limit+1)
	}
	if err != nil {
		return nil, err
	}
	if len(cursors) > limit {
		page.Next, cursors = Cursor(cursors[limit]), cursors[:limit]
	}
	page.HasMore = page.Next < reader.end
	for _, cursor := range cursors {
		entry, err := reader.readListedEntry(Cursor(cursor))
		if err != nil {
			return nil, err
		}
		if entry.Operation == nil || entry.Operation.Kind == protocol.OperationGovernance {
			page.Entries = append(page.Entries, entry)
		}
	}
	return page, nil
}

func (r *movementReader) readListedEntry(cursor Cursor) (*Entry, error) {
	row, err := r.ledger.readEntryRow(cursor.getRowNumber())
	if err != nil {
		return nil, err
	}
	entry, err := r.ledger.readEntry(row)
	if err != nil {
		return nil, err
	}
	entry.Timestamp, err = r.readTimestamp(row.Height)
	return entry, err
}
