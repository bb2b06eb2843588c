package paymentrun

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxRecentEntries bounds the feed of each range of a search that has no evidence of an unrecorded run. It has the 20,000 movements
	// of commit 6024621, and the page by which that could exceed them.
	maxRecentEntries = 21_000
	// firstRangeBlocks is the length of the first such range. Each further one is twice as long. Those up to maxFeedRangeBlocks, which
	// cover 6 days of 2 s rounds, are read from the feed, as by commit 6024621.
	firstRangeBlocks, maxFeedRangeBlocks = 16, 1 << 17
	// Rejections identify a payment after over 3 retries. The ranges up to maxRejectionRangeBlocks share maxRejections and
	// maxRejectionBlocks. Earlier ranges are left out, because at protocol version 1 the list scans the entries of all firms.
	maxRejectionRangeBlocks, maxRejections, maxRejectionBlocks = 1 << 14, 200_000, 500
)

// findUnmarkedPayment searches the blocks below endHeight for a run that left neither a marker nor an unchanged row. Nothing shows
// that one exists, so every new batch needs this search, and it has limits. They are counts: a slow read takes longer, and a failed
// one is an error. lineCount is the number of rows that may be new.
func (s *feedSearch) findUnmarkedPayment(ctx context.Context, endHeight uint64, lineCount int) (*entry, error) {
	r := s.run
	isConfirmed := lineCount <= r.options.MaxNewRows
	completeHeight, err := s.readBackward(ctx, endHeight, isConfirmed)
	if paid, _ := s.findPayment(0); paid != nil {
		return paid, nil
	}
	if err != nil {
		if client.GetCode(err) != client.CodeUnavailable {
			return nil, &UnknownStateError{err}
		}
		// A proxy, or a validator that is stopping or not current, answers with the same code, but also for the head.
		if _, headErr := r.lookUpEntries(ctx, []protocol.TransferID{r.deriveMarkerID(len(r.markers))}); headErr != nil {
			return nil, &UnknownStateError{err}
		}
		if !isConfirmed {
			return nil, fmt.Errorf("the validators cannot read the history that would show a run of batch %q by an earlier release: %w. Run again later or with another --node. "+
				"If none of these rows replaces a paid row, as in a batch whose name is new, confirm with --new-rows %d", r.file.BatchName, err, lineCount)
		}
	}
	if completeHeight > 1 {
		fmt.Fprintf(r.options.Progress, "Commit ec07d0b and earlier releases leave no marker. The search for such a run of batch %q is complete only from height %d.\n",
			r.file.BatchName, completeHeight)
	}
	return nil, nil
}

// readBackward reads growing ranges of blocks, from endHeight toward genesis: the firm's feed until a range exceeds maxEntries or
// maxFeedRangeBlocks, and from there the debit accounts' statements. It has read every debit from completeHeight on. An error ends
// it, except client.CodeUnavailable if skipsUnavailable is set. That code is returned only if no read had another error.
func (s *feedSearch) readBackward(ctx context.Context, endHeight uint64, skipsUnavailable bool) (completeHeight uint64, _ error) {
	var unavailableErr, otherErr error
	recordErrors := func(errs ...error) {
		for _, err := range errs {
			if client.GetCode(err) == client.CodeUnavailable && ctx.Err() == nil {
				unavailableErr = cmp.Or(unavailableErr, err)
			} else {
				otherErr = cmp.Or(otherErr, ctx.Err(), err)
			}
		}
	}
	canContinue := func() bool { return otherErr == nil && (unavailableErr == nil || skipsUnavailable) }
	accounts, completeHeight := s.newAccountSearch(), endHeight
	rejectionLimit := &readLimit{remainingEntries: maxRejections, remainingBlocks: maxRejectionBlocks}
	for length := uint64(firstRangeBlocks); endHeight > 1 && len(accounts.limits) > 0 && canContinue(); length *= 2 {
		startHeight := endHeight - min(length, endHeight-1)
		if completeHeight == endHeight && length <= maxFeedRangeBlocks {
			isComplete, err := readPages(ctx, s.readDebits, startHeight, endHeight, s.newRangeLimit())
			if recordErrors(err); isComplete {
				completeHeight = startHeight
			}
		}
		if completeHeight > startHeight && canContinue() {
			recordErrors(accounts.readStatements(ctx, startHeight, endHeight)...)
		}
		// A rejection matters only as the attempt before a debit.
		if len(s.debits) > 0 && length <= maxRejectionRangeBlocks && !rejectionLimit.isExceeded && canContinue() {
			_, err := readPages(ctx, s.readRejections, startHeight, endHeight, rejectionLimit)
			recordErrors(err)
		}
		endHeight = startHeight
	}
	return completeHeight, cmp.Or(otherErr, unavailableErr)
}
