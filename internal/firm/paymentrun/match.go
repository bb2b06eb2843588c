package paymentrun

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// slot identifies one payment in the ledger: a first ID, and the retry IDs that derive from it. It settles at most once.
type slot struct {
	id protocol.TransferID
	// last is the last attempt with a position, or nil.
	last *entry
}

// matchRowsAndAlternatives sets slots. Meanwhile it searches for a payment that the batch made under another header.
func (r *Run) matchRowsAndAlternatives(ctx context.Context) (alternative *entry, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		r.slots, err = r.matchRows(ctx)
		return err
	})
	if !r.isUnchanged() {
		group.Go(func() (err error) {
			alternative, err = r.findSettledEntry(ctx, r.file.ListAlternativeIDs())
			return err
		})
	}
	err = group.Wait()
	return alternative, err
}

// matchRows returns the slot of each row. If a settled payment differs from the file, the error is paymentcsv.LineErrors.
func (r *Run) matchRows(ctx context.Context) ([]slot, error) {
	rows := r.file.Rows
	ids := make([]protocol.TransferID, len(rows))
	for index := range rows {
		ids[index] = rows[index].Transfer.ID
	}
	entries, err := r.lookUpAttempts(ctx, ids)
	if err != nil {
		return nil, err
	}
	slots := make([]slot, len(rows))
	for index := range rows {
		slots[index] = slot{ids[index], entries[index]}
		if entries[index].isSettled() && entries[index].decryptionErr != nil {
			return nil, fmt.Errorf("line %d cannot be compared with its earlier payment: %w", rows[index].Line, entries[index].decryptionErr)
		}
	}
	var mismatches paymentcsv.LineErrors
	if r.file.Groups == nil {
		for index := 0; index < len(rows) && len(mismatches) < paymentcsv.MaxLineErrors; index++ {
			if last := entries[index]; last.isSettled() && !remittance.HasEqualContent(last.transfer, &rows[index].Transfer) {
				mismatches = append(mismatches, paymentcsv.LineError{Line: rows[index].Line, Message: fmt.Sprintf(
					"id_conflict: the row's id %s; restore the row, or give a new payment a new id", describeEffect(last))})
			}
		}
		return slots, mismatches.Truncate()
	}
	surplus, err := r.lookUpSurplusSlots(ctx, slots)
	if err != nil {
		return nil, err
	}
	for groupIndex := 0; groupIndex < len(r.file.Groups) && len(mismatches) < paymentcsv.MaxLineErrors; groupIndex++ {
		mismatches = append(mismatches, r.matchGroup(r.file.Groups[groupIndex], slots, surplus[groupIndex])...)
	}
	return slots, mismatches.Truncate()
}

// lookUpSurplusSlots returns, by group index, the settled slots whose counter is beyond the group's rows. They exist if rows
// were deleted, and may have paid a remaining row. Only a group that was started and has unpaid rows needs the search.
func (r *Run) lookUpSurplusSlots(ctx context.Context, slots []slot) (map[int][]slot, error) {
	nextCounters := make(map[int]int)
	for groupIndex, group := range r.file.Groups {
		isStarted := slices.ContainsFunc(group, func(index int) bool { return slots[index].last != nil })
		if isStarted && slices.ContainsFunc(group, func(index int) bool { return !slots[index].last.isSettled() }) {
			nextCounters[groupIndex] = len(group)
		}
	}
	surplus := make(map[int][]slot)
	for len(nextCounters) > 0 {
		var ids []protocol.TransferID
		var groupIndexes, counters []int
		for groupIndex, start := range nextCounters {
			transfer := &r.file.Rows[r.file.Groups[groupIndex][0]].Transfer
			for counter := start; counter < 2*start; counter++ {
				ids = append(ids, paymentcsv.DeriveSlotID(r.file.BatchName, transfer, counter))
				groupIndexes, counters = append(groupIndexes, groupIndex), append(counters, 2*start)
			}
		}
		entries, err := r.lookUpAttempts(ctx, ids)
		if err != nil {
			return nil, err
		}
		clear(nextCounters)
		for index, last := range entries {
			if last != nil {
				nextCounters[groupIndexes[index]] = counters[index]
			}
			if last.isSettled() {
				surplus[groupIndexes[index]] = append(surplus[groupIndexes[index]], slot{ids[index], last})
			}
		}
	}
	return surplus, nil
}

// matchGroup permutes the slots of the rows in group, so that each row has the slot that holds its reference, if one does.
// The other rows take the unpaid slots in order. It returns an error for each settled slot that no row matches.
func (r *Run) matchGroup(group []int, slots, surplus []slot) (mismatches paymentcsv.LineErrors) {
	rows := r.file.Rows
	hasOtherContent := func(index int) bool {
		return slots[index].last != nil && !remittance.HasEqualContent(slots[index].last.transfer, &rows[index].Transfer)
	}
	if len(surplus) == 0 && !slices.ContainsFunc(group, hasOtherContent) {
		return nil
	}
	var candidates []slot
	unmatchedRows := make(map[string][]int) // by reference
	for _, index := range group {
		candidates = append(candidates, slots[index])
		reference := string(rows[index].Transfer.Reference)
		unmatchedRows[reference] = append(unmatchedRows[reference], index)
		slots[index] = slot{}
	}
	assignToEqualRow := func(candidate slot) bool {
		indexes := unmatchedRows[string(candidate.last.transfer.Reference)]
		if len(indexes) == 0 || !remittance.HasEqualContent(candidate.last.transfer, &rows[indexes[0]].Transfer) {
			return false
		}
		slots[indexes[0]], unmatchedRows[string(candidate.last.transfer.Reference)] = candidate, indexes[1:]
		return true
	}
	// Settled slots come first: a row that was both rejected and paid must count as paid.
	candidates = slices.DeleteFunc(append(candidates, surplus...), func(candidate slot) bool { return candidate.last.isSettled() && assignToEqualRow(candidate) })
	candidates = slices.DeleteFunc(candidates, func(candidate slot) bool { return candidate.last.isRejected() && assignToEqualRow(candidate) })
	remainingRows := slices.DeleteFunc(slices.Clone(group), func(index int) bool { return slots[index] != slot{} })
	for candidateIndex, candidate := range candidates {
		index := group[0]
		if candidateIndex < len(remainingRows) {
			index = remainingRows[candidateIndex]
			slots[index] = candidate
		}
		if candidate.last.isSettled() && len(mismatches) < paymentcsv.MaxLineErrors {
			mismatches = append(mismatches, r.describeMismatch(&rows[index], candidate.last))
		}
	}
	return mismatches
}

func (r *Run) describeMismatch(row *paymentcsv.Row, paid *entry) paymentcsv.LineError {
	remedy := "restore the paid row, with any leading zeros that a spreadsheet removed"
	if len(paid.transfer.Reference) == 0 {
		remedy = "if the earlier run sent no references, pass --ignore-column with the name of the reference column"
	}
	return paymentcsv.LineError{Line: row.Line, Message: fmt.Sprintf(
		"batch %q %s, which no row matches any more; this row has those accounts and that amount, and reference %.60q; %s",
		r.file.BatchName, describeEffect(paid), row.Transfer.Reference, remedy)}
}

// describeEffect returns a predicate for the ID of an entry that is no rejection.
func describeEffect(e *entry) string {
	if e.result == protocol.ResultSettled {
		return "already paid " + describeEntry(e)
	}
	return fmt.Sprintf("already has a transfer of kind %s and result %s ('dovetail transfer get %s' shows whether it has moved money since) for %s",
		e.transfer.Kind, e.result, e.transfer.ID, describeEntry(e))
}

func describeEntry(e *entry) string {
	reference := fmt.Sprintf("reference %.60q", e.transfer.Reference)
	if e.decryptionErr != nil {
		reference = "an encrypted reference"
	}
	return fmt.Sprintf("%s from %s to %s with %s at height %d",
		money.FormatMoney(big.NewInt(int64(e.transfer.Amount)), e.transfer.Currency), e.transfer.Debit, e.transfer.Credit, reference, e.position.Height)
}
