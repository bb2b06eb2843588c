package paymentrun

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxOtherMovements bounds the movements of other files and clients that one range of a search reads.
	maxOtherMovements = 20_000
	// firstRangeBlocks is the length of the first range. Each further one is twice as long, up to a week of 2 s rounds in all.
	firstRangeBlocks, maxRangeBlocks = 16, 1 << 17
)

// feedSearch collects the firm's debits, to find those of a batch that no lookup of the file's IDs reaches.
type feedSearch struct {
	run          *Run
	maxMovements int
	debits       map[protocol.TransferID]*client.Movement
}

// findUnmatchedPayment returns a settled payment of the batch that belongs to no row, or nil. A row whose account or amount
// was edited has another ID, so only the feed shows its earlier payment. The search covers the blocks before the head, and
// those on both sides of the batch's first marker or certified row.
func (r *Run) findUnmatchedPayment(ctx context.Context) (*entry, error) {
	search := feedSearch{run: r, maxMovements: maxOtherMovements, debits: make(map[protocol.TransferID]*client.Movement)}
	endHeight := r.reader.MinHeight() + 1
	firstHeight, matched := endHeight, make(map[protocol.TransferID]bool)
	for _, rowSlot := range r.slots {
		if last := rowSlot.last; last != nil {
			firstHeight, matched[last.transfer.ID] = min(firstHeight, last.position.Height), true
			search.maxMovements += 2 // a debit and a credit
		}
	}
	if len(r.markers) > 0 {
		firstHeight = min(firstHeight, r.markers[0].certified.position.Height)
	}
	isComplete, err := search.readRange(ctx, firstHeight, endHeight)
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Compact([]uint64{firstHeight, endHeight}) {
		if err := search.readRangesBefore(ctx, height); err != nil {
			return nil, err
		}
	}
	var transfers []*protocol.Transfer
	for debit := range maps.Values(search.debits) {
		transfers = append(transfers, debit.Transfer)
	}
	for id := range paymentcsv.ListBatchPayments(r.file.BatchName, transfers) {
		if !matched[id] {
			debit := search.debits[id]
			return r.newEntry(debit.Transfer, protocol.ResultSettled, debit.Position, debit.Timestamp), nil
		}
	}
	if !isComplete && r.hasUnrecordedVersion() && !r.hasEveryMarkedRow() {
		return nil, fmt.Errorf("batch %q was run with another version of this file, which is not recorded on this machine, and the firm has too many later payments "+
			"to find what it paid. Run that version again here, pass its --batch-dir, or use a new --batch name for a file that has only new payments", r.file.BatchName)
	}
	return nil, nil
}

// readRangesBefore reads growing ranges of blocks backward from endHeight, until one exceeds maxMovements.
func (s *feedSearch) readRangesBefore(ctx context.Context, endHeight uint64) error {
	for length := uint64(firstRangeBlocks); endHeight > 1 && length <= maxRangeBlocks; length *= 2 {
		startHeight := endHeight - min(length, endHeight-1)
		if isComplete, err := s.readRange(ctx, startHeight, endHeight); !isComplete {
			return err
		}
		endHeight = startHeight
	}
	return nil
}

// readRange adds the debits from startHeight up to endHeight, excluded. It stops after maxMovements.
func (s *feedSearch) readRange(ctx context.Context, startHeight, endHeight uint64) (isComplete bool, err error) {
	if startHeight == endHeight {
		return true, nil
	}
	query := client.FeedQuery{Firm: s.run.firm, FromHeight: startHeight}
	for movementCount := 0; movementCount < s.maxMovements; {
		page, err := retryWhileRateLimited(ctx, func() (*client.FeedPage, error) { return s.run.reader.GetFeed(ctx, query) })
		if err != nil {
			return false, fmt.Errorf("search the feed from height %d for earlier payments: %w", startHeight, err)
		}
		for _, movement := range page.Movements {
			if movement.Position.Height >= endHeight {
				return true, nil
			}
			if movement.Amount < 0 && movement.Transfer != nil {
				s.debits[movement.Transfer.ID] = &movement
			}
		}
		if !page.HasMore {
			return true, nil
		}
		movementCount += len(page.Movements)
		query.Cursor, query.FromHeight = page.Next, 0
	}
	return false, nil
}
