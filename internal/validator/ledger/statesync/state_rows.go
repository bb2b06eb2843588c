package statesync

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
)

// StatePage is all rows that the state table had in a range of keys, at the checkpoint of a state.
type StatePage struct {
	Checkpoint changelog.Checkpoint
	Keys       statetable.Range
	Rows       []statetable.Row
}

// VisitStatePages calls visit with the pages of the last certified state up to height, which cover the keys from first on. It ends
// with the first error, also if the state is removed meanwhile.
func (s *Store) VisitStatePages(height uint64, first statetable.Key, visit func(*StatePage) error) error {
	state, table, err := s.readCertifiedTable(height)
	if state == nil || err != nil {
		return err
	}
	readRow := table.iterateStateRows()
	for page := (&StatePage{Checkpoint: state.Changes, Keys: statetable.Range{Start: first}}); ; {
		row, exists, err := readRow()
		if err != nil {
			return err
		}
		if !exists {
			page.Keys.End = statetable.MaxKey
			return visit(page)
		}
		if len(page.Rows) == stateRowsPerPage {
			page.Keys.End = row.Key
			if err := visit(page); err != nil {
				return err
			}
			page = &StatePage{Checkpoint: state.Changes, Keys: statetable.Range{Start: row.Key}}
		}
		if row.Key.Compare(first) >= 0 {
			page.Rows = append(page.Rows, row)
		}
	}
}

// VisitLaterRecords calls visit with each record from start to the end of the change log. That includes every block that was
// visible before the call.
func (s *Store) VisitLaterRecords(start changelog.Checkpoint, visit func(*Record) error) error {
	if start.Height < s.getShared().FirstChanges.Height {
		return fmt.Errorf("the changes after height %d: %w", start.Height, ErrNotStored)
	}
	reader := s.changes.NewTailReader(start.Prefix, s.GetLogEnd().Writer)
	for {
		record := new(Record)
		if exists, err := reader.ReadRecord(record); !exists {
			return err
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}
