package paymentrun

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

const (
	// maxRecentEntries bounds the feed and the rejections of each range of a search that has no evidence of an unrecorded run.
	maxRecentEntries = 20_000
	// firstRangeBlocks is the length of the first such range. Each further one is twice as long.
	firstRangeBlocks = 16
	// The ranges up to maxRecentRangeBlocks cover 18 hours of 2 s rounds, which a validator does not archive by default. Earlier
	// ranges, and all statements, share olderSearchTimeout. searchTimeout bounds the whole search.
	maxRecentRangeBlocks = 1 << 14
	olderSearchTimeout   = 5 * time.Second
	searchTimeout        = 15 * time.Second
)

// findUnmarkedPayment searches the blocks below endHeight for a run that left neither a marker nor an unchanged row. Nothing shows
// that one exists, so every new batch pays for this search, and it has limits. lineCount is the number of rows that may be new.
func (s *feedSearch) findUnmarkedPayment(ctx context.Context, endHeight uint64, lineCount int) (*entry, error) {
	r := s.run
	completeHeight, err := s.readBackward(ctx, endHeight)
	if paid, _ := s.findPayment(0); paid != nil || ctx.Err() != nil {
		return paid, ctx.Err()
	}
	if err != nil && lineCount > r.options.MaxNewRows {
		return nil, fmt.Errorf("the validators cannot read the history that would show a run of batch %q by an earlier release: %w. Run again later or with another --node. "+
			"If none of these rows replaces a paid row, as in a batch whose name is new, confirm with --new-rows %d", r.file.BatchName, err, lineCount)
	}
	if completeHeight > 1 {
		fmt.Fprintf(r.options.Progress, "Commit ec07d0b and earlier releases leave no marker. The search for such a run of batch %q is complete only from height %d.\n",
			r.file.BatchName, completeHeight)
	}
	return nil, nil
}

// readBackward reads growing ranges of blocks, from endHeight toward genesis: the firm's feed until a range exceeds maxEntries, and
// from there the debit accounts' statements. It has read everything from completeHeight on. It continues after an error, and
// returns the first that is not its own timeout.
func (s *feedSearch) readBackward(parent context.Context, endHeight uint64) (completeHeight uint64, firstErr error) {
	ctx, cancel := context.WithTimeout(parent, searchTimeout)
	defer cancel()
	var timer *time.Timer
	startTimer := func() {
		if timer == nil {
			timer = time.AfterFunc(olderSearchTimeout, cancel)
		}
	}
	recordError := func(err error) {
		if ctx.Err() == nil || client.GetCode(err) == client.CodeUnavailable {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	accounts, completeHeight := s.newAccountSearch(), endHeight
	for length := uint64(firstRangeBlocks); endHeight > 1 && len(accounts.remainingCounts) > 0 && ctx.Err() == nil; length *= 2 {
		startHeight := endHeight - min(length, endHeight-1)
		if length > maxRecentRangeBlocks {
			startTimer()
		}
		if completeHeight == endHeight {
			isComplete, err := s.readRange(ctx, startHeight, endHeight)
			if recordError(err); isComplete {
				completeHeight = startHeight
			}
		}
		if completeHeight > startHeight {
			startTimer()
			recordError(accounts.readStatements(ctx, startHeight, endHeight))
			// A rejection matters only as the attempt before a debit.
			if s.maxEntries = maxAccountEntries - len(s.rejectedIDs); len(s.debits) > 0 {
				_, err := s.readPages(ctx, s.readRejections, startHeight, endHeight)
				recordError(err)
			}
		}
		endHeight = startHeight
	}
	return completeHeight, firstErr
}
