package paymentrun

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxSearchedEntries bounds the movements and rejections that a search for a known earlier run holds in memory.
// Beyond it, the file is refused.
const maxSearchedEntries = 2_000_000

// feedSearch collects the firm's debits, to find those of a batch that no lookup of the file's IDs reaches.
type feedSearch struct {
	run        *Run
	maxEntries int
	// matchedIDs has the last attempt of each row.
	matchedIDs map[protocol.TransferID]bool
	// debits has those that match no row.
	debits map[protocol.TransferID]*entry
	// rejectedIDs maps the ID of a retry to that of the rejected attempt before it.
	rejectedIDs map[protocol.TransferID]protocol.TransferID
}

func (r *Run) newFeedSearch(maxEntries int) *feedSearch {
	return &feedSearch{
		run: r, maxEntries: maxEntries, matchedIDs: make(map[protocol.TransferID]bool),
		debits: make(map[protocol.TransferID]*entry), rejectedIDs: make(map[protocol.TransferID]protocol.TransferID),
	}
}

// findUnmatchedPayment returns a settled payment of the batch that belongs to no row, or nil. A row whose account or amount
// was edited has another ID, so only the feed shows its earlier payment. If the ledger shows a run that record does not cover,
// the search reads every block in which that run can have paid, or fails.
func (r *Run) findUnmatchedPayment(ctx context.Context, record batchRecord) (*entry, error) {
	hasUnrecordedRun := r.hasUnrecordedVersion() && !r.hasEveryMarkedRow() || len(r.markers) == 0 && r.hasUnrecordedRow(record)
	if !hasUnrecordedRun {
		return r.findUnmarkedPayment(ctx, record)
	}
	search := r.newFeedSearch(maxSearchedEntries)
	// knownCount counts the rows that the last version had too: the paid ones, and those that its runs got rejected.
	earlierRowCount, knownCount, recentMarkers := len(r.file.Rows), 0, r.listRecentMarkers()
	for _, rowSlot := range r.slots {
		if rowSlot.last.isSettled() {
			search.matchedIDs[rowSlot.last.transfer.ID] = true
			knownCount++
		} else if rowSlot.last != nil && len(recentMarkers) > 0 && rowSlot.last.position.Height > recentMarkers[0].certified.position.Height {
			knownCount++
		}
		if rowSlot.last != nil {
			search.maxEntries += 2 // a debit and a credit
		}
	}
	startHeight, endHeight := uint64(1), r.reader.MinHeight()+1
	if !r.hasUnmarkedRun() {
		startHeight = r.markers[0].certified.position.Height
	}
	if last := r.getLastMarker(); last != nil {
		earlierRowCount = max(earlierRowCount, last.RowCount)
	}
	isComplete, err := search.readRange(ctx, startHeight, endHeight)
	if err != nil {
		return nil, &UnknownStateError{err}
	}
	// Only the other rows of the last version can hold further counters.
	if paid, hasTriedAll := search.findPayment(earlierRowCount - knownCount); paid != nil || isComplete && hasTriedAll {
		return paid, nil
	}
	return nil, fmt.Errorf("batch %q may have been run with another version of this file, which is not recorded on this machine, and the firm has too many other payments "+
		"to find what it paid. Pass that run's --batch-dir, or use a new --batch name for a file that has only the rows that its results show as unpaid", r.file.BatchName)
}

// findPayment is paymentcsv.File.FindBatchPayment for the unmatched debits.
func (s *feedSearch) findPayment(spareCounters int) (paid *entry, isComplete bool) {
	byFirstID := make(map[protocol.TransferID]*protocol.Transfer, len(s.debits))
	for id, debit := range s.debits {
		for rejectedID, isRetry := s.rejectedIDs[id]; isRetry; rejectedID, isRetry = s.rejectedIDs[id] {
			id = rejectedID
		}
		byFirstID[id] = debit.transfer
	}
	found, isComplete := s.run.file.FindBatchPayment(byFirstID, spareCounters)
	if found == nil {
		return nil, isComplete
	}
	debit := s.debits[found.ID]
	return s.run.newEntry(found, protocol.ResultSettled, debit.position, debit.timestamp), isComplete
}

// readRange adds the debits and rejections from startHeight up to endHeight, excluded. It stops after maxEntries of either.
func (s *feedSearch) readRange(ctx context.Context, startHeight, endHeight uint64) (isComplete bool, err error) {
	hasAllDebits, err := readPages(ctx, s.readDebits, startHeight, endHeight, s.maxEntries)
	if err != nil {
		return false, err
	}
	hasAllRejections, err := readPages(ctx, s.readRejections, startHeight, endHeight, s.maxEntries)
	return hasAllDebits && hasAllRejections, err
}

// readLimit bounds the entries of one list.
type readLimit struct{ remainingEntries int }

// countEntry reports whether one more entry is within the limit.
func (l *readLimit) countEntry() bool {
	l.remainingEntries--
	return l.remainingEntries >= 0
}

// readPages reads one list from startHeight up to endHeight, excluded, until it exceeds maxEntries.
func readPages(ctx context.Context, readPage pageReader, startHeight, endHeight uint64, maxEntries int) (isComplete bool, err error) {
	limit := &readLimit{remainingEntries: maxEntries}
	for query := (client.ListQuery{FromHeight: startHeight}); ; {
		next, err := readPage(ctx, query, endHeight, limit)
		if err != nil {
			return false, fmt.Errorf("search the ledger from height %d for earlier payments: %w", startHeight, err)
		}
		if !next.HasMore {
			return limit.remainingEntries >= 0, nil
		}
		query = client.ListQuery{Cursor: next.Next}
	}
}

func (s *feedSearch) addDebit(movement *client.Movement) {
	if transfer := movement.Transfer; movement.Amount < 0 && transfer != nil && transfer.Kind != protocol.TransferPost && !s.matchedIDs[transfer.ID] {
		s.debits[transfer.ID] = &entry{transfer: transfer, position: movement.Position, timestamp: movement.Timestamp}
	}
}

// pageReader adds the entries of one page that precede endHeight. next.HasMore is false once it has reached that, or
// has exceeded limit.
type pageReader func(ctx context.Context, query client.ListQuery, endHeight uint64, limit *readLimit) (next client.Checkpoint, err error)

func (s *feedSearch) readDebits(ctx context.Context, query client.ListQuery, endHeight uint64, limit *readLimit) (next client.Checkpoint, err error) {
	page, err := retryWhileRateLimited(ctx, func() (*client.FeedPage, error) {
		return s.run.reader.GetFeed(ctx, client.FeedQuery{Firm: s.run.firm, Cursor: query.Cursor, FromHeight: query.FromHeight})
	})
	if err != nil {
		return next, err
	}
	for _, movement := range page.Movements {
		if movement.Position.Height >= endHeight || !limit.countEntry() {
			return next, nil
		}
		s.addDebit(&movement)
	}
	return page.Checkpoint, nil
}

func (s *feedSearch) readRejections(ctx context.Context, query client.ListQuery, endHeight uint64, limit *readLimit) (next client.Checkpoint, err error) {
	page, err := retryWhileRateLimited(ctx, func() (*client.RejectionPage, error) { return s.run.reader.ListRejections(ctx, s.run.firm, query) })
	if err != nil {
		return next, err
	}
	for _, rejected := range page.Transfers {
		if rejected.Position.Height >= endHeight || !limit.countEntry() {
			return next, nil
		}
		s.rejectedIDs[paymentcsv.DeriveRetryID(rejected.ID)] = rejected.ID
	}
	return page.Checkpoint, nil
}
