package paymentrun

import (
	"context"
	"crypto/subtle"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const maxListedLines = 10

// checkRemovedRows refuses a file that lacks a payment of its batch. One of its rows may be that payment after an edit.
// alternative is as in matchRowsAndAlternatives.
func (r *Run) checkRemovedRows(ctx context.Context, record batchRecord, alternative *entry) error {
	removed := maps.Clone(record.ids)
	for index := 0; index < len(r.slots) && len(removed) > 0; index++ {
		delete(removed, r.slots[index].id)
	}
	paid, err := r.findSettledEntry(ctx, slices.Collect(maps.Keys(removed)))
	if paid == nil && !r.hasCertifiedRow() {
		paid = alternative
	}
	lines := r.listUnrecordedLines(record)
	mayHaveEditedRow := r.file.Groups != nil && !r.isUnchanged() && (len(lines) > 0 || r.hasUnrecordedVersion())
	if paid == nil && err == nil && mayHaveEditedRow {
		paid, err = r.findUnmatchedPayment(ctx, record)
	}
	if paid == nil {
		return err
	}
	cause := "the paid row was deleted"
	if len(lines) > 0 {
		cause = fmt.Sprintf("an unpaid row (lines %s) may be that payment with another account, amount, unit or id", formatLines(lines))
	}
	return fmt.Errorf("batch %q %s, which no row matches any more: %s. Restore the paid row, or use a new --batch name for a file that has only new payments",
		r.file.BatchName, describeEffect(paid), cause)
}

// checkRowCount refuses a file with fewer rows than the last run had, because it may be cut off at the end of a line.
func (r *Run) checkRowCount(ctx context.Context, record batchRecord) error {
	rows, earlierCount := r.file.Rows, len(record.ids)
	if r.isUnchanged() || r.hasUnrecordedVersion() {
		earlierCount = r.getLastMarker().RowCount
	}
	if r.needsFirstRowMarker() && len(r.markers) == 0 {
		entries, err := r.lookUpEntries(ctx, []protocol.TransferID{r.firstRowMarkerID})
		if err != nil {
			return err
		}
		if entries[0] != nil {
			earlier, err := r.decodeMarker(entries[0])
			if err != nil {
				return err
			}
			earlierCount = earlier.RowCount
		}
	}
	if len(rows) >= earlierCount || r.file.HasControl {
		return nil
	}
	return fmt.Errorf("the file ends on line %d with %d rows, but an earlier run had %d rows, so it may be cut off. If the others were deleted on purpose, confirm with --control-count %[2]d",
		rows[len(rows)-1].Line, len(rows), earlierCount)
}

// checkNewRows requires confirmation for the unsent rows of a file that may not be that of the earlier runs. They may be edited
// rows, or the only part of a new payment run that would be paid.
func (r *Run) checkNewRows(record batchRecord) error {
	cause := "were edited or added since an earlier run"
	switch {
	case r.isUnchanged(), len(record.ids) == 0 && len(r.markers) == 0 && !r.hasCertifiedRow():
		return nil
	case r.file.BatchName == "" && len(r.markers) > 0: // an earlier run had exactly these UUIDs
		return nil
	case r.file.BatchName == "":
		cause = "are unsent, but no earlier run has marked this set of UUIDs"
	case len(record.ids) == 0 || r.hasUnrecordedVersion():
		cause, record = "are unsent, edited or added after a run that is not recorded on this machine", batchRecord{}
	}
	lines := r.listUnrecordedLines(record)
	if len(lines) <= r.options.MaxNewRows {
		return nil
	}
	paidCount := 0
	for _, rowSlot := range r.slots {
		if rowSlot.last.isSettled() {
			paidCount++
		}
	}
	effect := fmt.Sprintf("They would be paid, and the %d rows that earlier runs paid would not", paidCount)
	if paidCount == 0 {
		effect = "They would be paid in addition to any rows that earlier runs paid under other IDs"
	}
	return fmt.Errorf("%d rows %s (lines %s). %s. %s. "+
		"If it continues those runs, check that none of these rows replaces a paid row, and confirm with --new-rows %[1]d",
		len(lines), cause, formatLines(lines), effect, newBatchAdvice)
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

// computeDigest returns a digest of the rows that does not depend on their order. getTransfer returns what it covers of a row.
func (r *Run) computeDigest(getTransfer func(index int) (transfer protocol.Transfer, isIncluded bool)) (digest protocol.Hash) {
	const rowsPerPart = 4096
	parts := make([]protocol.Hash, (len(r.file.Rows)+rowsPerPart-1)/rowsPerPart)
	parallel.Run(len(parts), func(partIndex int) {
		var part protocol.Hash
		var transfer protocol.Transfer
		var encoded []byte
		for index := partIndex * rowsPerPart; index < min((partIndex+1)*rowsPerPart, len(r.file.Rows)); index++ {
			var isIncluded bool
			if transfer, isIncluded = getTransfer(index); !isIncluded {
				continue
			}
			encoded = codec.Append(encoded[:0], &transfer)
			rowDigest := protocol.Network{}.Digest("payment-batch-row", encoded)
			subtle.XORBytes(part[:], part[:], rowDigest[:])
		}
		parts[partIndex] = part
	})
	for _, part := range parts {
		subtle.XORBytes(digest[:], digest[:], part[:])
	}
	return digest
}
