package ledger

import (
	"bytes"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
)

// A row of the index differs from a certified state if a later block has changed it, or if it is wrong. Only the change log tells
// which, so the scrub collects the differences of rowsPerLogPass rows, and then reads the log once for all of them.
const (
	rowsPerLogPass = 128 << 10
	rowsPerListing = 4096
)

// stateTableScrubPause follows each listing. It is short, because a state that is replaced loses the differences that await the log.
const stateTableScrubPause = 100 * time.Millisecond

// rowDifference is a key whose row the index and a certified state do not share.
type rowDifference struct {
	// actual is the value in the index after the block at height. An empty value is no row.
	actual, expected []byte
	height           uint64
}

// stateTableScrub is one comparison of the index's state table with a certified state.
type stateTableScrub struct {
	*stateChecker
	differences map[statetable.Key]rowDifference
	// rowCount is that of the rows that were compared since the last pass over the change log.
	rowCount int
}

// checkStateTable checks the rows from next on, and advances next. It pauses after each page.
func (c *stateChecker) checkStateTable(next *statetable.Key, pause time.Duration) error {
	s := &stateTableScrub{stateChecker: c, differences: make(map[statetable.Key]rowDifference)}
	return c.checkpoints.VisitStatePages(c.heads.Head().Header.Height, *next, func(page *statesync.StatePage) error {
		for rest := *page; rest.Keys.Start != rest.Keys.End; {
			if err := s.compareFirstRows(&rest); err != nil {
				return err
			}
			if s.rowCount >= rowsPerLogPass || rest.Keys.Start == statetable.MaxKey {
				if err := s.explainDifferences(page.Checkpoint); err != nil {
					return err
				}
				*next, s.rowCount = rest.Keys.Start, 0
			}
			if !c.lifecycle.sleep(pause) {
				return query.ErrClosed
			}
		}
		return nil
	})
}

// compareFirstRows compares the start of page with the index at the head, and removes it from page.
func (s *stateTableScrub) compareFirstRows(page *statesync.StatePage) error {
	actualRows, head, err := readExactly(s.heads, func(view *index.View, _ *execution.Head) ([]statetable.Row, error) {
		return view.ListStateRows(page.Keys, rowsPerListing, nil)
	})
	if err != nil {
		return err
	}
	page.Keys.Start = page.Keys.End
	if len(actualRows) == rowsPerListing {
		page.Keys.Start = actualRows[len(actualRows)-1].Key.Next()
	}
	for _, row := range actualRows {
		s.differences[row.Key] = rowDifference{actual: row.Value, height: head.Header.Height}
	}
	for s.rowCount += len(actualRows); len(page.Rows) > 0 && page.Rows[0].Key.Compare(page.Keys.Start) < 0; page.Rows = page.Rows[1:] {
		row := page.Rows[0]
		s.rowCount++
		if actual := s.differences[row.Key].actual; bytes.Equal(actual, row.Value) {
			delete(s.differences, row.Key)
		} else {
			s.differences[row.Key] = rowDifference{actual: actual, expected: bytes.Clone(row.Value), height: head.Header.Height}
		}
	}
	return nil
}

// explainDifferences reports a divergence unless the blocks after the state at checkpoint have caused each difference.
func (s *stateTableScrub) explainDifferences(checkpoint changelog.Checkpoint) error {
	if len(s.differences) == 0 {
		return nil
	}
	err := s.checkpoints.VisitLaterRecords(checkpoint, func(record *statesync.Record) error {
		for _, row := range record.StateRows {
			if difference, exists := s.differences[row.Key]; exists && record.Height <= difference.height {
				difference.expected = bytes.Clone(row.Value)
				s.differences[row.Key] = difference
			}
		}
		return s.lifecycle.background.Err()
	})
	if err != nil {
		return err
	}
	for key, difference := range s.differences {
		if !bytes.Equal(difference.actual, difference.expected) {
			return s.lifecycle.ReportDivergence(fmt.Errorf("row %s of the state table is %x, expected %x", key, difference.actual, difference.expected))
		}
	}
	clear(s.differences)
	return nil
}
