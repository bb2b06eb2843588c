package paymentrun

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// signingDelay bounds the time from a block's timestamp until a run that learns of it signs further rows.
	signingDelay       = 5 * time.Second
	ledgerPollInterval = 500 * time.Millisecond
)

// getLastRowTime returns the latest timestamp of a row of the file, or the zero time if none has a position.
func (r *Run) getLastRowTime() (lastTime time.Time) {
	for _, rowSlot := range r.slots {
		if rowSlot.last != nil {
			lastTime = getLaterTime(lastTime, rowSlot.last.getTime())
		}
	}
	return lastTime
}

func getLaterTime(left, right time.Time) time.Time {
	if right.After(left) {
		return right
	}
	return left
}

// computeRunDeadline returns the ledger time up to which a run may have rows in flight. A run signs rows at its start, and
// whenever earlier ones are certified.
func computeRunDeadline(startTime, lastRowTime time.Time, expiry time.Duration) time.Time {
	return getLaterTime(startTime, lastRowTime).Add(signingDelay + expiry)
}

// getInFlightDeadline returns the ledger time up to which an earlier run may have a row in flight under another ID than this
// run would give it, or the zero time if no earlier run can.
func (r *Run) getInFlightDeadline(record batchRecord) (deadline time.Time) {
	lastRowTime := r.getLastRowTime()
	if state := record.state; state != nil && !state.IsComplete && state.Digest != r.digest {
		deadline = computeRunDeadline(state.StartTime, lastRowTime, state.Expiry)
	}
	if !slices.ContainsFunc(r.slots, r.shouldSend) {
		return deadline
	}
	if r.hasUnrecordedVersion() && !r.hasEveryMarkedRow() {
		for _, m := range r.listRecentMarkers() {
			deadline = getLaterTime(deadline, computeRunDeadline(m.certified.getTime(), lastRowTime, m.Expiry))
		}
	}
	isUnrecorded := func(rowSlot slot) bool {
		return rowSlot.last != nil && (record.state == nil || !record.ids[rowSlot.id])
	}
	if len(r.markers) == 0 && r.file.Groups != nil && slices.ContainsFunc(r.slots, isUnrecorded) {
		// Without a marker, the run's expiry is unknown, and is taken to be this one's.
		deadline = getLaterTime(deadline, computeRunDeadline(time.Time{}, lastRowTime, r.options.Client.Expiry))
	}
	return deadline
}

// listRetryMarkers returns the runs whose retries of rejected rows may be in flight at ledgerTime.
func (r *Run) listRetryMarkers(ledgerTime time.Time) (markers []*marker) {
	for _, m := range r.listRecentMarkers() {
		if m.HasRetries && !ledgerTime.After(computeRunDeadline(m.certified.getTime(), r.getLastRowTime(), m.Expiry)) {
			markers = append(markers, m)
		}
	}
	return markers
}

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
