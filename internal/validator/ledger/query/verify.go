package query

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A checksum does not show that faulty memory has changed a value before it was written. So a balance or an entry is served only if it
// agrees with data that was written separately.

// verifyBalance compares the balance of an account at the reader's head with the row of its last movement, or else with a state.
func (r *historyReader) verifyBalance(id protocol.AccountID, balance, initialBalance protocol.Amount) error {
	cursor, exists, err := r.FindLastMovement(id, r.floorCursor)
	if err != nil {
		return err
	}
	if !exists {
		return r.verifyIdleBalance(id, balance, initialBalance)
	}
	row, err := r.readRow(cursor.GetRowNumber())
	if err != nil {
		return err
	}
	return r.compareBalance(id, balance, row.Balances[cursor.GetSide()])
}

// verifyIdleBalance is verifyBalance for an account without a movement above the floor. It accepts any balance if no certified state
// from the floor on is readable, because a balance must not depend on the archive.
func (r *historyReader) verifyIdleBalance(id protocol.AccountID, balance, initialBalance protocol.Amount) error {
	if r.floorCursor == 0 {
		return r.compareBalance(id, balance, initialBalance)
	}
	certified, isKnown := r.config.FindStateBalance(id, r.floorCursor.GetRowNumber(), r.Height)
	if !isKnown {
		return nil
	}
	return r.compareBalance(id, balance, certified.Resolve(&protocol.AccountRange{Balance: initialBalance}))
}

func (r *historyReader) compareBalance(id protocol.AccountID, actual, expected protocol.Amount) error {
	if actual == expected {
		return nil
	}
	return r.config.ReportDivergence(fmt.Errorf("the balance of account %s differs from that of its history", id))
}

// readVerifiedEntry compares a row with the key that led to it, the block table, the row before, its content and the postings.
func (r *historyReader) readVerifiedEntry(key protocol.TransferKey, rowNumber uint64, row *execution.EntryRow) (*Entry, error) {
	isValid, err := r.isRowInPosition(rowNumber, row)
	if err != nil {
		return nil, err
	}
	if isValid && row.GetKey() == key {
		entry, err := r.readEntry(row)
		if err != nil || r.isArchived(row.Height) {
			return entry, err // A segment's rows were checked against their certified hash.
		}
		if isValid, err = r.isEntryConsistent(entry, rowNumber, row); err != nil || isValid {
			return entry, err
		}
	}
	return nil, r.config.ReportDivergence(fmt.Errorf("row %d differs from the block and the postings of its entry", rowNumber))
}

func (r *historyReader) isRowInPosition(rowNumber uint64, row *execution.EntryRow) (bool, error) {
	if row.Height == 0 || row.Height > r.Height {
		return false, nil
	}
	block, err := r.readBlockRow(row.Height)
	switch {
	case err != nil || rowNumber < block.FirstRow || rowNumber >= block.EndRow:
		return false, err
	case rowNumber == block.FirstRow:
		return row.Index == 0, nil
	case r.isArchived(row.Height):
		return true, nil
	}
	previous, err := r.readRow(rowNumber - 1)
	return err == nil && row.Index == previous.Index+1, err
}

func (r *historyReader) isEntryConsistent(entry *Entry, rowNumber uint64, row *execution.EntryRow) (bool, error) {
	if entry.Transfer == nil {
		return entry.Operation.ID == row.ID, nil
	}
	// The debit account of a funding or a rejected defunding can be the key of a feed or list, whose postings are no movements.
	if entry.Transfer.Debit.Firm() >= protocol.MaxFirms {
		return entry.Transfer.ID == row.ID && !row.HasMovement(execution.SideDebit), nil
	}
	cursor := index.NewCursor(rowNumber, execution.SideDebit)
	postings, err := r.ListCursors(entry.Transfer.Debit, cursor, cursor+1, 1)
	return entry.Transfer.ID == row.ID && row.HasMovement(execution.SideDebit) == (len(postings) > 0), err
}
