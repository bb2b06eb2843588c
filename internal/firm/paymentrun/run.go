// Package paymentrun pays a payment file exactly once: it matches the rows with the payments of earlier runs, refuses a
// file that differs from them, and sends the remaining rows.
package paymentrun

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Options configure a Run.
type Options struct {
	// Client needs Network and Expiry. Only Send needs its Signer.
	Client client.Config
	// Keyring decrypts the references of earlier runs.
	Keyring *remittance.Keyring
	// IsPlaintext sends the references unencrypted.
	IsPlaintext bool
	// RecordDirectory holds the record of each batch. The default is in the user's configuration directory.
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
	reader  *client.Client
	// encrypter is nil if the references are sent as they are.
	encrypter *remittance.Encrypter
	// slots is parallel to the file's rows.
	slots []slot
	// unsent has the indexes of the rows to send.
	unsent []int
	// digest is as in runState, and fileDigest as in marker.
	digest, fileDigest protocol.Hash
	recordName         string
	// previousState is that of the batch's previous run on this machine, or nil.
	previousState *runState
	// markers has the batch's earlier runs that concern this file, oldest first. markerCount counts all of them.
	markers, retryMarkers []*marker
	markerCount           int
}

// New returns a Run of file, which must be closed. It makes no request.
func New(file *paymentcsv.File, options Options) (r *Run, err error) {
	r = &Run{file: file, options: options, firm: file.Rows[0].Transfer.Debit.Firm()}
	if file.BatchName != "" || file.Days != nil {
		r.fileDigest = r.computeDigest(func(index int) protocol.Transfer {
			transfer := file.Rows[index].Transfer
			transfer.Reference = nil
			return transfer
		})
		r.recordName = r.getRecordName()
		if r.options.RecordDirectory == "" {
			directory, err := os.UserConfigDir()
			if err != nil {
				return nil, fmt.Errorf("--batch-dir is required: %w", err)
			}
			r.options.RecordDirectory = filepath.Join(directory, "dovetail", "batches")
		}
		state, err := r.readRunState()
		if err != nil {
			return nil, err
		}
		if state != nil {
			options.Client.MinHeight = max(options.Client.MinHeight, state.Height)
		}
	}
	if r.reader, err = client.New(options.Client); err != nil {
		return nil, err
	}
	return r, nil
}

// Close releases the connections.
func (r *Run) Close() { r.reader.Close() }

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
		if err := r.checkLateRows(ledgerTime); err != nil {
			return err
		}
		if r.options.IsDryRun || ledgerTime.After(deadline) {
			r.retryMarkers = r.listRetryMarkers(ledgerTime)
			break
		}
		if err := r.waitForLedgerTime(ctx, deadline); err != nil {
			return err
		}
	}
	r.initializeResults()
	if err := r.prepareEncryption(ctx); err != nil || r.options.IsDryRun || r.recordName == "" {
		return err
	}
	state := r.newRunState()
	state.Digest, state.StartTime, state.Expiry = r.digest, time.Now(), r.options.Client.Expiry
	if r.isResumed() {
		state.Expiry = max(state.Expiry, r.previousState.Expiry)
	}
	if err := r.writeRunState(state); err != nil {
		return err
	}
	return r.writeRecordedIDs()
}

func (r *Run) needsMarker() bool { return r.file.BatchName != "" && len(r.unsent) > 0 }

func (r *Run) newRunState() runState {
	state := runState{FileDigest: r.fileDigest, MarkerCount: r.markerCount}
	if r.needsMarker() {
		state.MarkerCount++
	} else if last := r.getLastMarker(); last != nil && !r.hasUnrecordedVersion() {
		state.FileDigest = last.FileDigest
	}
	return state
}

// prepareEncryption returns paymentcsv.LineErrors for the unsent rows whose reference cannot be encrypted.
func (r *Run) prepareEncryption(ctx context.Context) (err error) {
	rows := r.file.Rows
	if r.options.IsPlaintext || !slices.ContainsFunc(r.unsent, func(index int) bool { return len(rows[index].Transfer.Reference) > 0 }) {
		return nil
	}
	if r.encrypter, err = r.options.Keyring.NewEncrypter(ctx, r.reader, r.firm); err != nil {
		return err
	}
	var lineErrors paymentcsv.LineErrors
	for _, index := range r.unsent {
		if err := r.encrypter.Prepare(&rows[index].Transfer); err != nil {
			lineErrors = append(lineErrors, paymentcsv.LineError{Line: rows[index].Line, Message: err.Error()})
		}
		if len(lineErrors) == paymentcsv.MaxLineErrors {
			break
		}
	}
	return lineErrors.Truncate()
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

// reconcile sets slots, markers and digest. They are safe to send only if the ledger's time was after inFlightDeadline before the call.
func (r *Run) reconcile(ctx context.Context) (inFlightDeadline time.Time, err error) {
	// A run that starts after this read takes the next marker's ID, and so stops this one before its first row.
	if err := r.readMarkers(ctx); err != nil {
		return inFlightDeadline, err
	}
	alternative, err := r.matchRowsAndAlternatives(ctx)
	if err != nil || r.recordName == "" {
		return inFlightDeadline, err
	}
	if !r.file.HasDerivedIDs && !r.isUnchanged() && !r.hasCertifiedRow() {
		r.markers = nil // new UUIDs are new payments under any name
	}
	r.digest = r.computeDigest(func(index int) protocol.Transfer {
		transfer := r.file.Rows[index].Transfer
		transfer.ID = r.slots[index].id
		return transfer
	})
	record, err := r.readRecord()
	if err != nil {
		return inFlightDeadline, err
	}
	r.previousState = record.state
	if err := r.checkBatchName(ctx, record); err != nil {
		return inFlightDeadline, err
	}
	if err := r.checkDates(); err != nil {
		return inFlightDeadline, err
	}
	if err := r.checkRemovedRows(ctx, record, alternative); err != nil {
		return inFlightDeadline, err
	}
	return r.getInFlightDeadline(record), cmp.Or(r.checkRowCount(record), r.checkNewRows(record))
}

func (r *Run) shouldSend(rowSlot slot) bool {
	return rowSlot.last == nil || rowSlot.last.isRejected() && r.options.ShouldRetryRejected
}

func (r *Run) initializeResults() {
	r.Results = make([]paymentcsv.Result, len(r.slots))
	for index, rowSlot := range r.slots {
		transfer, result, last := &r.file.Rows[index].Transfer, &r.Results[index], rowSlot.last
		switch {
		case last == nil:
			transfer.ID, result.Status, r.unsent = rowSlot.id, client.StatusPending, append(r.unsent, index)
		case r.shouldSend(rowSlot):
			transfer.ID, result.Status, r.unsent = paymentcsv.DeriveRetryID(last.transfer.ID), client.StatusPending, append(r.unsent, index)
		case last.isRejected() && r.mayHaveRetryInFlight(last):
			transfer.ID = paymentcsv.DeriveRetryID(last.transfer.ID)
			*result = paymentcsv.Result{Status: client.StatusPending, Detail: ErrRetryInFlight.Error()}
		default:
			transfer.ID, *result = last.transfer.ID, last.convertResult()
			result.IsEarlier = true
			if last.decryptionErr == nil && !remittance.HasEqualContent(last.transfer, transfer) {
				result.Detail = "the rejected version of this row was " + describeEntry(last)
			}
		}
	}
}

func (e *entry) convertResult() paymentcsv.Result {
	if e.isRejected() {
		return paymentcsv.Result{Status: client.StatusRejected, Code: e.result.String(), Position: e.position}
	}
	return paymentcsv.Result{Status: client.StatusSettled, Position: e.position}
}

func isPending(result paymentcsv.Result) bool { return result.Status == client.StatusPending }

// Send sends the unsent rows and sets each result that it can. It returns the cause if rows remain without a position.
func (r *Run) Send(ctx context.Context) error {
	lanes, err := r.openLanes()
	if err != nil {
		return err
	}
	for _, l := range lanes {
		defer l.signer.Close()
	}
	if r.needsMarker() {
		if err := r.sendMarker(ctx, lanes[0].signer); err != nil {
			return err
		}
	}
	r.slots, r.file.Groups = nil, nil // they hold memory for each row
	err = r.sendRows(ctx, lanes)
	if r.recordName != "" && !slices.ContainsFunc(r.Results, r.mayBeInFlight) {
		state := r.newRunState()
		state.IsComplete, state.Height = true, r.reader.MinHeight()
		for _, l := range lanes {
			state.Height = max(state.Height, l.signer.MinHeight())
		}
		_ = r.writeRunState(state) // without it, the next run of a changed file waits for this run's expiry
	}
	if err == nil && slices.ContainsFunc(r.Results, isPending) {
		return ErrRetryInFlight
	}
	return err
}
