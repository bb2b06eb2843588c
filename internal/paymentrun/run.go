// Package paymentrun pays a payment file exactly once: it matches the rows with the payments of earlier runs, refuses a
// file that differs from them, and sends the remaining rows.
package paymentrun

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Options configure a Run.
type Options struct {
	// Client needs Network and Expiry. Only Send needs its Signer.
	Client client.Config
	// RecordDirectory holds the record of each batch. A file without a batch name does not use it.
	RecordDirectory string
	// MaxNewRows is the number of rows, edited or added since an earlier run, that the user confirms as new payments.
	MaxNewRows int
	// ShouldRetryRejected sends each rejected row again, under the ID that follows its last attempt.
	ShouldRetryRejected bool
	// IsDryRun makes Prepare return without waiting or writing the record.
	IsDryRun bool
	Progress io.Writer
}

// Run is one execution of a payment file.
type Run struct {
	// Results is parallel to the file's rows. After Prepare, the rows to send are pending.
	Results []paymentcsv.Result

	file    *paymentcsv.File
	options Options
	firm    protocol.FirmID
	// reader never signs with the firm's key: to a client, each lookup is an attempt that may have been accepted.
	reader *client.Client
	// slots is parallel to the file's rows.
	slots  []slot
	digest protocol.Hash
	// previousState is that of the batch's previous run on this machine, or nil.
	previousState *runState
}

// New returns a Run of file, which must be closed. It makes no request.
func New(file *paymentcsv.File, options Options) (*Run, error) {
	r := &Run{file: file, options: options, firm: file.Rows[0].Transfer.Debit.Firm()}
	if file.BatchName != "" {
		state, err := r.readRunState()
		if err != nil {
			return nil, err
		}
		if state != nil {
			options.Client.MinHeight = max(options.Client.MinHeight, state.Height)
		}
	}
	var err error
	if r.reader, err = client.New(options.Client); err != nil {
		return nil, err
	}
	return r, nil
}

// Close releases the connections.
func (r *Run) Close() { r.reader.Close() }

// newClient returns a client that accepts no older state than the lookups so far have shown.
func (r *Run) newClient() (*client.Client, error) {
	config := r.options.Client
	config.MinHeight = r.reader.MinHeight()
	return client.New(config)
}

// Prepare looks up every row, and sets its ID and its result so far. It sends no payment.
func (r *Run) Prepare(ctx context.Context) error {
	for {
		ledgerTime, err := r.getLedgerTime(ctx)
		if err != nil {
			return err
		}
		deadline, err := r.reconcile(ctx)
		if err != nil {
			return err
		}
		if r.options.IsDryRun || ledgerTime.After(deadline) {
			break
		}
		if err := r.waitForLedgerTime(ctx, deadline); err != nil {
			return err
		}
	}
	r.initializeResults()
	if r.options.IsDryRun || r.file.BatchName == "" {
		return nil
	}
	state := runState{Digest: r.digest, StartTime: time.Now(), Expiry: r.options.Client.Expiry}
	if r.isResumed() {
		state.Expiry = max(state.Expiry, r.previousState.Expiry)
	}
	if err := r.writeRunState(state); err != nil {
		return err
	}
	return r.writeRecordedIDs()
}

// isResumed reports whether an incomplete run of the same rows preceded this one. Its transfers may still be in flight.
func (r *Run) isResumed() bool {
	return r.previousState != nil && !r.previousState.IsComplete && r.previousState.Digest == r.digest
}

// mayBeInFlight reports whether a transfer of this run, or of the run that it resumes, may still settle the row of result.
func (r *Run) mayBeInFlight(result paymentcsv.Result) bool {
	if !r.isResumed() {
		return isPending(result)
	}
	if result.Status == client.StatusRejected {
		return result.IsEarlier // the resumed run may have sent its retry
	}
	return result.Status != client.StatusSettled
}

// reconcile sets slots and digest. They are safe to send only if the ledger's time was after inFlightDeadline before the call.
func (r *Run) reconcile(ctx context.Context) (inFlightDeadline time.Time, err error) {
	if r.slots, err = r.matchRows(ctx); err != nil || r.file.BatchName == "" {
		return inFlightDeadline, err
	}
	r.digest = r.computeDigest()
	record, err := r.readRecord()
	if err != nil {
		return inFlightDeadline, err
	}
	r.previousState = record.state
	if err := r.checkRemovedRows(ctx, record); err != nil {
		return inFlightDeadline, err
	}
	if err := r.checkRowCount(record); err != nil {
		return inFlightDeadline, err
	}
	if r.file.Groups != nil {
		if err := r.checkNewRows(record); err != nil {
			return inFlightDeadline, err
		}
	}
	return r.getInFlightDeadline(ctx, record)
}

func (r *Run) shouldSend(index int) bool {
	last := r.slots[index].last
	return last == nil || last.isRejected() && r.options.ShouldRetryRejected
}

func (r *Run) initializeResults() {
	r.Results = make([]paymentcsv.Result, len(r.slots))
	for index, rowSlot := range r.slots {
		transfer, result, last := &r.file.Rows[index].Transfer, &r.Results[index], rowSlot.last
		switch {
		case last == nil:
			transfer.ID, result.Status = rowSlot.id, client.StatusPending
		case r.shouldSend(index):
			transfer.ID, result.Status = paymentcsv.DeriveRetryID(last.transfer.ID), client.StatusPending
		default:
			transfer.ID = last.transfer.ID
			*result = paymentcsv.Result{Status: client.StatusSettled, Position: last.position, IsEarlier: true}
			if last.isRejected() {
				result.Status, result.Code = client.StatusRejected, last.result.String()
			}
			if !hasEqualContent(last.transfer, transfer) {
				result.Detail = "the rejected version of this row was " + describeEntry(last)
			}
		}
	}
}

func isPending(result paymentcsv.Result) bool { return result.Status == client.StatusPending }

// Send sends the pending rows and sets each result that it can. It returns the cause if rows remain pending.
func (r *Run) Send(ctx context.Context) error {
	signer, err := r.newClient()
	if err != nil {
		return err
	}
	defer signer.Close()
	r.slots, r.file.Groups = nil, nil // they hold memory for each row
	err = r.sendRows(ctx, signer)
	if r.file.BatchName != "" && !slices.ContainsFunc(r.Results, r.mayBeInFlight) {
		_ = r.writeRunState(runState{IsComplete: true, Height: signer.MinHeight()}) // without it, the next run of a changed file waits for this run's expiry
	}
	return err
}
