package paymentrun

import (
	"context"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	maxListedLines = 10
	// signingDelay bounds the time from a block's timestamp until a run that learns of it signs further rows.
	signingDelay       = 5 * time.Second
	ledgerPollInterval = 500 * time.Millisecond
)

// checkRemovedRows refuses a file that lacks a payment of its batch. One of its rows may be that payment after an edit.
func (r *Run) checkRemovedRows(ctx context.Context, record batchRecord) error {
	removed := maps.Clone(record.ids)
	for index := 0; index < len(r.slots) && len(removed) > 0; index++ {
		delete(removed, r.slots[index].id)
	}
	ids := slices.Collect(maps.Keys(removed))
	if !r.hasCertifiedRow() {
		ids = append(ids, r.file.ListAlternativeIDs()...)
	}
	paid, err := r.findSettledEntry(ctx, ids)
	lines := r.listUnrecordedLines(record)
	mayHaveEditedRow := r.file.Groups != nil && len(lines) > 0
	if paid == nil && err == nil && mayHaveEditedRow {
		paid, err = r.findUnmatchedPayment(ctx)
	}
	if paid == nil {
		return err
	}
	cause := "the paid row was deleted"
	if len(lines) > 0 {
		cause = fmt.Sprintf("an unpaid row (lines %s) may be that payment with another account, amount, unit or id", formatLines(lines))
	}
	return fmt.Errorf("batch %q already paid %s, which no row matches any more: %s. Restore the paid row, or use a new --batch name for a file that has only new payments",
		r.file.BatchName, describeEntry(paid), cause)
}

// checkRowCount refuses a file with fewer rows than the recorded run had, because it may be cut off at the end of a line.
func (r *Run) checkRowCount(record batchRecord) error {
	rows := r.file.Rows
	if len(rows) >= len(record.ids) || r.file.HasControl {
		return nil
	}
	return fmt.Errorf("the file ends on line %d with %d rows, but an earlier run of batch %q had %d rows, so it may be cut off. If the others were deleted on purpose, confirm with --control-count %[2]d",
		rows[len(rows)-1].Line, len(rows), r.file.BatchName, len(record.ids))
}

// checkNewRows requires confirmation for the unsent rows that a rerun cannot tell from edited ones.
func (r *Run) checkNewRows(record batchRecord) error {
	cause := "were edited or added since an earlier run"
	if len(record.ids) == 0 {
		if !r.hasCertifiedRow() {
			return nil
		}
		cause = "are unsent, edited or added after a run that is not recorded on this machine"
	}
	if lines := r.listUnrecordedLines(record); len(lines) > r.options.MaxNewRows {
		return fmt.Errorf("%d rows of batch %q %s (lines %s). Each would be a new payment. "+
			"Check that none replaces a paid row, and confirm with --new-rows %[1]d", len(lines), r.file.BatchName, cause, formatLines(lines))
	}
	return nil
}

func (r *Run) hasCertifiedRow() bool {
	return slices.ContainsFunc(r.slots, func(rowSlot slot) bool { return rowSlot.last != nil })
}

// listUnrecordedLines returns the lines of the rows whose slot has no position and is not in record.
func (r *Run) listUnrecordedLines(record batchRecord) (lines []int) {
	for index, rowSlot := range r.slots {
		if rowSlot.last == nil && !record.ids[rowSlot.id] {
			lines = append(lines, r.file.Rows[index].Line)
		}
	}
	return lines
}

func formatLines(lines []int) string {
	var texts []string
	for _, line := range lines[:min(len(lines), maxListedLines)] {
		texts = append(texts, strconv.Itoa(line))
	}
	if len(lines) > maxListedLines {
		texts = append(texts, "...")
	}
	return strings.Join(texts, ", ")
}

// computeDigest returns a digest of every row's slot ID and content that does not depend on the order of the rows.
func (r *Run) computeDigest() (digest protocol.Hash) {
	for index := range r.slots {
		rowDigest := protocol.Network{}.Digest("payment-batch-row", codec.Encode(copyWithID(&r.file.Rows[index].Transfer, r.slots[index].id)))
		subtle.XORBytes(digest[:], digest[:], rowDigest[:])
	}
	return digest
}

// getInFlightDeadline returns the ledger time up to which an earlier run may have a row in flight under another ID than this
// run would give it, or the zero time if no earlier run can.
func (r *Run) getInFlightDeadline(ctx context.Context, record batchRecord) (deadline time.Time, err error) {
	var lastHeight uint64
	hasUnrecordedRun := false
	for _, rowSlot := range r.slots {
		if rowSlot.last != nil {
			lastHeight = max(lastHeight, rowSlot.last.position.Height)
			hasUnrecordedRun = hasUnrecordedRun || record.state == nil || !record.ids[rowSlot.id]
		}
	}
	expiry := r.options.Client.Expiry
	if state := record.state; state != nil && !state.IsComplete && state.Digest != r.digest {
		expiry = state.Expiry
		deadline = state.StartTime.Add(signingDelay + expiry)
	} else if !hasUnrecordedRun || !slices.ContainsFunc(r.file.Groups, r.hasRowToSend) {
		return deadline, nil
	}
	if lastHeight == 0 {
		return deadline, nil
	}
	block, err := r.reader.GetBlock(ctx, lastHeight)
	if err != nil {
		return deadline, err
	}
	if later := time.UnixMilli(int64(block.Header.Timestamp)).Add(signingDelay + expiry); later.After(deadline) {
		deadline = later
	}
	return deadline, nil
}

func (r *Run) hasRowToSend(group []int) bool { return slices.ContainsFunc(group, r.shouldSend) }

// waitForLedgerTime returns once the ledger's time is after deadline.
func (r *Run) waitForLedgerTime(ctx context.Context, deadline time.Time) error {
	fmt.Fprintf(r.options.Progress, "Rows of an earlier run of batch %q may be in flight, and the file may have changed since. Waiting until they expire, at %s.\n",
		r.file.BatchName, deadline.Format(time.TimeOnly))
	for {
		ledgerTime, err := r.getLedgerTime(ctx)
		if err != nil || ledgerTime.After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the rows of an earlier run to expire: %w", ctx.Err())
		case <-time.After(ledgerPollInterval):
		}
	}
}

// getLedgerTime returns the timestamp of the head. Every later lookup reflects at least that block.
func (r *Run) getLedgerTime(ctx context.Context) (time.Time, error) {
	status, err := r.reader.GetStatus(ctx)
	if err != nil {
		return time.Time{}, err
	}
	return time.UnixMilli(int64(status.LedgerTime)), nil
}
