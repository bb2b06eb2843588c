package ledger

import (
	"cmp"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// keyProbeRows at each end of the key table include a row with a key, because a row without one follows that of its transfer.
const keyProbeRows = 4

// checkIndexOrigin reports damage unless the index of the restart point was written with the directory's secret and floor. Their
// files can be lost or restored separately, and the index would then lack balances, IDs or postings without a wrong checksum.
func (l *Ledger) checkIndexOrigin(postingRuns []sortedruns.RunInfo) error {
	// The hashes of the IDs depend on the secret.
	rowCount := min(keyProbeRows, l.view.RowCount)
	if err := cmp.Or(l.view.CheckIDs(0, rowCount), l.view.CheckIDs(l.view.RowCount-rowCount, l.view.RowCount)); err != nil {
		return err
	}
	current := l.floor.getFloor()
	for _, heights := range current.retained.AddRange(blocklog.HeightRange{First: current.height + 1, Last: l.view.Height}) {
		if err := l.checkFirstRow(heights); err != nil {
			return err
		}
	}
	for _, heights := range current.retained {
		if err := l.checkFirstPosting(heights, postingRuns); err != nil {
			return err
		}
	}
	return nil
}

// checkFirstPosting reports damage if a row of heights that has a posting precedes every run. Commit 6024621 drops the first runs
// up to the floor, also those of retained blocks, and frees their rows only if the file system can punch holes.
func (l *Ledger) checkFirstPosting(heights blocklog.HeightRange, postingRuns []sortedruns.RunInfo) error {
	lowestCursor := query.Cursor(math.MaxUint64)
	for _, run := range postingRuns {
		lowestCursor = min(lowestCursor, query.Cursor(run.MinValue))
	}
	first, firstErr := l.index.ReadBlockRow(heights.First)
	last, lastErr := l.index.ReadBlockRow(heights.Last)
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return err
	}
	for rowNumber := first.FirstRow; rowNumber < min(last.EndRow, lowestCursor.GetRowNumber()); rowNumber++ {
		rows, err := l.index.ReadEntryRows(rowNumber, rowNumber+1)
		if err != nil {
			return err
		}
		if row := &rows[0]; l.mayHavePosting(row) {
			return l.ReportDivergence(fmt.Errorf("the index lacks the postings of the retained block %d", row.Height))
		}
	}
	return nil
}

// mayHavePosting also holds for a settled operation whose content is unreadable, because only that tells a proposal from the others.
func (l *Ledger) mayHavePosting(row *execution.EntryRow) bool {
	if row.Kind != execution.KindOperation || row.Result != protocol.ResultSettled {
		return row.HasMovement(execution.SideDebit) || row.HasMovement(execution.SideCredit) || row.IsRejectedTransfer() || row.IsPendingEvent() || row.Kind == execution.KindMessage
	}
	var operation protocol.Operation
	return l.blocks.ReadContent(row, &operation) != nil || operation.Kind == protocol.OperationGovernance
}

// checkFirstRow reads the first entry row of heights, which fails its checksum if the index has freed it or never had it.
func (l *Ledger) checkFirstRow(heights blocklog.HeightRange) error {
	first, err := l.index.ReadBlockRow(heights.First)
	if err != nil {
		return err
	}
	if missing := l.blocks.Missing.GetRange(); heights.First > l.floor.getHeight() && first.Address == 0 && (missing.IsEmpty() || missing.First > heights.First) {
		return l.ReportDivergence(fmt.Errorf("the index lacks block %d, so it belongs to another %s file", heights.First, floorName))
	}
	last, err := l.index.ReadBlockRow(heights.Last)
	if err == nil && first.FirstRow < last.EndRow {
		_, err = l.index.ReadEntryRows(first.FirstRow, first.FirstRow+1)
	}
	return err
}
