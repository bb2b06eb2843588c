package paymentrun

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const ledgerPollInterval = 500 * time.Millisecond

func getLaterTime(left, right time.Time) time.Time {
	if right.After(left) {
		return right
	}
	return left
}

// listOpenMarkers returns the markers under which a row may settle after ledgerTime.
func (r *Run) listOpenMarkers() []*marker {
	return slices.DeleteFunc(slices.Clone(r.listRecentMarkers()), func(m *marker) bool {
		if !m.hasDeadline() {
			return r.hasPassedEndDeadline()
		}
		return r.ledgerTime.After(m.getDeadline())
	})
}

// setEndDeadline sets endDeadline, once. A process that has ended signed nothing after now.
func (r *Run) setEndDeadline() {
	if !r.options.HasEarlierRunEnded || !r.endDeadline.IsZero() {
		return
	}
	expiry := r.options.Client.Expiry
	for _, m := range r.listRecentMarkers() {
		expiry = max(expiry, m.Expiry)
	}
	if r.previousState != nil {
		expiry = max(expiry, r.previousState.Expiry)
	}
	r.endDeadline = getLaterTime(time.Now(), r.ledgerTime).Add(expiry)
}

func (r *Run) hasPassedEndDeadline() bool {
	return !r.endDeadline.IsZero() && r.ledgerTime.After(r.endDeadline)
}

// mayHaveRetryInFlight reports whether an earlier run with --retry-rejected may still pay the row that last rejected.
func (r *Run) mayHaveRetryInFlight(last *entry) bool {
	return last.isRejected() && (r.hasOpenRetryMarker(last.position.Height) || slices.ContainsFunc(r.openMarkers, func(m *marker) bool {
		return m.HasRetries && m.certified.position.Height > last.position.Height
	}))
}

// hasFinalRejection reports whether the run would report a row as rejected by an earlier run.
func (r *Run) hasFinalRejection() bool {
	return slices.ContainsFunc(r.slots, func(rowSlot slot) bool {
		return rowSlot.last.isRejected() && !r.shouldSend(rowSlot) && !r.mayHaveRetryInFlight(rowSlot.last)
	})
}

// waitForCurrentBlock makes later reads reflect every block that was certified before the call. A validator that has just been cut
// off does not know that it is behind, so only the position of a new marker shows that.
func (r *Run) waitForCurrentBlock(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.options.Client.Expiry+stallMargin)
	defer cancel()
	return CertifyMarker(ctx, r.reader, r.firm)
}

// CertifyMarker sends a new marker of firm, so that later reads of ledger are at or above its height. It needs client.Config.CertifyRejections.
func CertifyMarker(ctx context.Context, ledger *client.Client, firm protocol.FirmID) error {
	transfer := newMarkerTransfer(firm)
	transfer.ID = client.NewTransferID()
	if outcome, err := ledger.Send(ctx, transfer); !outcome.HasPosition() {
		return err
	}
	return nil
}

// WrapUnconfirmedError adds markerErr, the failure of CertifyMarker, to err, which may hold only at a lagging validator.
// markerErr is not wrapped, because its outcome is not that of a payment.
func WrapUnconfirmedError(err, markerErr error) error {
	return fmt.Errorf("%w; the validator may lag, and the check of its height failed: %s", err, markerErr.Error())
}

// isLastRunComplete reports whether the ledger or the record shows that no row of the batch's last marker can be in flight.
func (r *Run) isLastRunComplete() bool {
	last, state := r.getLastMarker(), r.previousState
	if last != nil && state != nil && state.IsComplete && state.MarkerCount == len(r.markers) && state.FileDigest == last.FileDigest {
		return true
	}
	return r.hasEveryMarkedRow() && !slices.ContainsFunc(r.slots, func(rowSlot slot) bool { return r.mayHaveRetryInFlight(rowSlot.last) })
}

// getInFlightDeadline returns the ledger time up to which an earlier run may have a row in flight under another ID than this
// run would give it, or the zero time if no earlier run can. It fails if the ledger enforces no such time.
func (r *Run) getInFlightDeadline(record batchRecord) (deadline time.Time, err error) {
	if r.file.BatchName == "" {
		return r.endDeadline, nil
	}
	state, last, hasRowToSend := record.state, r.getLastMarker(), slices.ContainsFunc(r.slots, r.shouldSend)
	hasOtherOpenRecord := state != nil && !state.IsComplete && state.Digest != r.digest
	// The marker of a run of release 0.3 has no deadline, but can show that the run is complete.
	isMarkedRecord := state != nil && last != nil && !last.hasDeadline() && state.FileDigest == last.FileDigest && state.MarkerCount == len(r.markers)
	isUnbounded := hasOtherOpenRecord && !state.HasDeadline && !isMarkedRecord
	if last == nil {
		isUnbounded = isUnbounded || hasRowToSend && r.hasUnrecordedRow(record)
	} else if (hasOtherOpenRecord || !r.isUnchanged()) && !r.isLastRunComplete() {
		isUnbounded = isUnbounded || last.FollowsUnmarkedRun
		for _, m := range r.openMarkers {
			if isUnbounded = isUnbounded || !m.hasDeadline(); m.hasDeadline() {
				deadline = getLaterTime(deadline, m.getDeadline())
			}
		}
	}
	for _, m := range r.openMarkers {
		if hasRowToSend && r.mayHaveOtherReferences(m) && !r.isLastRunComplete() {
			deadline = getLaterTime(deadline, m.getDeadline())
		}
	}
	if isUnbounded && !r.options.HasEarlierRunEnded {
		return deadline, fmt.Errorf("a run of batch %q by an earlier release may still be sending another version of this file, and nothing limits when its rows expire. "+
			"Make sure that its process has ended, and pass --earlier-run-ended, with its --expiry if that was longer", r.file.BatchName)
	}
	return getLaterTime(deadline, r.endDeadline), nil
}

// hasUnrecordedRow reports whether a file without an id column has a certified row that record lacks.
func (r *Run) hasUnrecordedRow(record batchRecord) bool {
	return r.file.Groups != nil && slices.ContainsFunc(r.slots, func(rowSlot slot) bool {
		return rowSlot.last != nil && (record.state == nil || !record.ids[rowSlot.id])
	})
}

// waitForLedgerTime returns once the ledger's time is after deadline. It fails if that is stallMargin late.
func (r *Run) waitForLedgerTime(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithTimeoutCause(ctx, deadline.Sub(r.ledgerTime)+stallMargin, errors.New("ledger time does not advance; 'dovetail status' says why"))
	defer cancel()
	fmt.Fprintf(r.options.Progress, "Rows of an earlier run may be in flight, and the file may have changed since. Waiting until they expire, at ledger time %s.\n",
		deadline.Format(time.TimeOnly))
	for {
		ledgerTime, err := r.getLedgerTime(ctx)
		if err != nil || ledgerTime.After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return &UnknownStateError{fmt.Errorf("wait for the rows of an earlier run to expire: %w", context.Cause(ctx))}
		case <-time.After(ledgerPollInterval):
		}
	}
}

// getLedgerTime returns the timestamp of the head. Every later lookup reflects at least that block.
func (r *Run) getLedgerTime(ctx context.Context) (time.Time, error) {
	status, err := r.reader.GetStatus(ctx)
	if err != nil {
		return time.Time{}, &UnknownStateError{err}
	}
	return time.UnixMilli(int64(status.LedgerTime)), nil
}
