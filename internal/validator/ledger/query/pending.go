package query

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// findEndingRow returns the row of the entry that ended the pending transfer with key.
func (r *historyReader) findEndingRow(key protocol.TransferKey) (_ *execution.EntryRow, rowNumber uint64, _ error) {
	if key.Firm >= protocol.MaxFirms {
		return nil, 0, ErrNotFound
	}
	row, rowNumber, err := r.findKeyRow(execution.GetEndingKey(key))
	if err == nil && row.Kind == execution.KindEnding {
		rowNumber -= min(rowNumber, row.GetEndingDistance())
		row, err = r.readRow(rowNumber)
	}
	return row, rowNumber, err
}

// GetEnding is GetEntry for the entry that ended the pending transfer with key. It gives ErrNotFound while that is open.
func (q *Reader) GetEnding(key protocol.TransferKey) (entry *Entry, head *execution.Head, err error) {
	entry, err = readHistory(q, func(r *historyReader) (*Entry, error) {
		head = r.head
		row, rowNumber, err := r.findEndingRow(key)
		if err != nil {
			return nil, err
		}
		entry, err := r.readVerifiedEntry(row.GetKey(), rowNumber, row)
		if err == nil && (!row.IsPendingEvent() || entry.Transfer.GetPaymentKey() != key) {
			return nil, r.config.ReportDivergence(fmt.Errorf("row %d does not end transfer %s", rowNumber, key.ID))
		}
		return entry, err
	})
	return entry, head, err
}

// FindEndings reports for each of keys, which are those of pending transfers, whether it has an ending. It never reads the archive.
func (q *Reader) FindEndings(keys []protocol.TransferKey) ([]bool, error) {
	endingKeys := make([]protocol.TransferKey, len(keys))
	for index, key := range keys {
		endingKeys[index] = execution.GetEndingKey(key)
	}
	return q.findKeys(endingKeys)
}

// GetEndingProof is GetEntryProof for the result of GetEnding.
func (q *Reader) GetEndingProof(key protocol.TransferKey) (*protocol.EntryProof, error) {
	return readHistory(q, func(r *historyReader) (*protocol.EntryProof, error) {
		row, _, err := r.findEndingRow(key)
		if err != nil {
			return nil, err
		}
		return r.buildEntryProof(row)
	})
}

// ReadPendingFeed returns up to limit entries that started or ended a pending transfer from firm or a reservation to it, and whose cursor is at least start.
func (q *Reader) ReadPendingFeed(firm protocol.FirmID, start Cursor, limit int) (*EntryPage, error) {
	return q.readIndexedList(index.GetPendingList(firm), start, limit)
}

// PendingPage is a part of a firm's open pending transfers at Head.
type PendingPage struct {
	execution.PendingPage
	// HasMore may hold although the following page is empty.
	HasMore bool
	Head    *execution.Head
}

// PendingList is one of a firm's lists of open pending transfers.
type PendingList func(table execution.StateTable, firm protocol.FirmID, start execution.ListCursor, limit int) (execution.PendingPage, error)

// The lists. The first is by payer and ID, and the others are by deadline and position.
var (
	IncomingReservations PendingList = execution.ListIncomingReservations
	OutgoingReservations PendingList = execution.ClassReserved.ListOutgoing
	QueuedPayments       PendingList = execution.ClassQueued.ListOutgoing
)

// ListPending returns up to limit transfers of firm's list from start on.
func (q *Reader) ListPending(firm protocol.FirmID, list PendingList, start execution.ListCursor, limit int) (*PendingPage, error) {
	limit = min(max(limit, 1), MaxPageMovements)
	for {
		view, head := q.config.GetView()
		page, err := list(view, firm, start, limit)
		if view.IsExact() {
			return &PendingPage{PendingPage: page, HasMore: len(page.Transfers) == limit, Head: head}, err
		}
	}
}

// fillReservedAmounts sets those of accounts at the height of view, unless that is not exact afterwards.
func fillReservedAmounts(view *index.View, accounts []Account) error {
	ids := make([]protocol.AccountID, len(accounts))
	for index := range accounts {
		ids[index] = accounts[index].ID
	}
	amounts, err := view.ReadAccountAmounts(execution.ReservedAmount, ids, nil)
	for index, amount := range amounts {
		accounts[index].Reserved = amount
	}
	return err
}

// ListCurrentAccounts is ListAccounts at the head, which it returns, with the reserved amounts.
func (q *Reader) ListCurrentAccounts(first protocol.AccountID, limit int) (*AccountPage, *execution.Head, error) {
	for {
		view, head := q.config.GetView()
		page, err := q.ListAccounts(head.Registry, first, head.Header.Height, limit)
		if err != nil {
			return nil, head, err
		}
		if err := fillReservedAmounts(view, page.Accounts); view.IsExact() {
			return page, head, err
		}
	}
}
