// Package paymentrun pays a payment file exactly once: it matches the rows with the payments of earlier runs, refuses a
// file that differs from them, and sends the remaining rows.
package paymentrun

import (
	"cmp"
	"context"
	"errors"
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
	// Client needs Network and Expiry. Only a dry run needs no Signer.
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
	// HasEarlierRunEnded is the user's statement that no process of an earlier release still runs the file or its batch.
	HasEarlierRunEnded bool
	// AreUnmarkedBatchesClosed is the user's statement that the file continues no batch that a release without markers has run.
	AreUnmarkedBatchesClosed bool
	// FirstVersion is that of the genesis, or nil if the caller has only its public copy.
	FirstVersion *protocol.Version
	// IsDryRun makes Prepare return without waiting or writing the record.
	IsDryRun bool
	Progress io.Writer
}

// Run is one execution of a payment file.
type Run struct {
	// ProofCancellation, once closed, ends Send's wait for the proofs that show which run paid a row. It may be nil.
	ProofCancellation <-chan struct{}
	// OnFinalResults, unless nil, is called during Send with the number of leading Results that no longer change. It delays no payment.
	OnFinalResults func(rowCount int)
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
	// attribution is set during Send.
	attribution *attribution
	// digest is as in runState. fileDigest and referenceDigest are as in marker.
	digest, fileDigest, referenceDigest protocol.Hash
	// idsDigest identifies a file without a batch name.
	idsDigest        protocol.Hash
	firstRowMarkerID protocol.TransferID
	recordName       string
	// previousState is that of the batch's previous run on this machine, and state the one that this run has written. Each may be nil.
	previousState, state *runState
	// markers has those of the batch, oldest first, and openMarkers those whose rows may settle after ledgerTime.
	markers, openMarkers []*marker
	// retryChains is indexed by height.
	retryChains map[uint64]*retryChain
	// ledgerTime precedes the lookups of slots.
	ledgerTime time.Time
	// endDeadline is the latest expiry of a run that Options.HasEarlierRunEnded declares ended, or the zero time.
	endDeadline time.Time
	// currentBlockErr is the failure of waitForCurrentBlock. With it, no rejection of an earlier run and no encryption error is final.
	currentBlockErr error
}

// New returns a Run of file, which must be closed. It makes no request.
func New(file *paymentcsv.File, options Options) (r *Run, err error) {
	r = &Run{file: file, options: options, firm: file.Rows[0].Transfer.Debit.Firm()}
	r.fileDigest = r.computeDigest(func(index int) (protocol.Transfer, bool) {
		transfer := file.Rows[index].Transfer
		transfer.Reference = nil
		return transfer, true
	})
	if file.BatchName == "" {
		r.idsDigest = r.computeDigest(func(index int) (protocol.Transfer, bool) {
			return protocol.Transfer{ID: file.Rows[index].Transfer.ID}, true
		})
		r.firstRowMarkerID = paymentcsv.DeriveFirstRowMarkerID(file.Rows[0].Transfer.ID)
	}
	if r.recordName = r.getRecordName(); r.recordName != "" {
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
	options.Client.CertifyRejections = true // for the marker of waitForCurrentBlock
	if r.reader, err = client.New(options.Client); err != nil {
		return nil, err
	}
	return r, nil
}

// Close releases the connections.
func (r *Run) Close() { r.reader.Close() }

// Prepare looks up every row, and sets its ID and its result so far. It sends no payment.
func (r *Run) Prepare(ctx context.Context) (err error) {
	if r.referenceDigest, err = r.computeReferenceDigest(); err != nil {
		return err
	}
	for hasWaitedForBlock := false; ; {
		if r.ledgerTime, err = r.getLedgerTime(ctx); err != nil {
			return err
		}
		deadline, err := r.reconcile(ctx)
		if err != nil {
			return err
		}
		isReconciled := r.options.IsDryRun || r.ledgerTime.After(deadline)
		var encryptionErr error
		if isReconciled {
			encryptionErr = r.prepareEncryption(ctx)
		}
		if errors.Is(encryptionErr, remittance.ErrReadRegistry) {
			return &UnknownStateError{encryptionErr}
		}
		// A lagging validator can lack the payments of an earlier run, and the encryption keys that it used.
		if !r.options.IsDryRun && !hasWaitedForBlock && (encryptionErr != nil || r.hasFinalRejection()) {
			if hasWaitedForBlock, r.currentBlockErr = true, r.waitForCurrentBlock(ctx); r.currentBlockErr == nil {
				continue
			}
		}
		if encryptionErr != nil && r.currentBlockErr != nil {
			return &UnknownStateError{WrapUnconfirmedError(encryptionErr, r.currentBlockErr)}
		} else if encryptionErr != nil {
			return encryptionErr
		}
		if isReconciled {
			break
		}
		if err := r.waitForLedgerTime(ctx, deadline); err != nil {
			return err
		}
	}
	r.initializeResults()
	if r.options.IsDryRun || r.recordName == "" {
		return nil
	}
	if err := createDirectory(r.options.RecordDirectory); err != nil {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	return nil
}

// hasRowsToSend reports whether Prepare found a row without a final result.
func (r *Run) hasRowsToSend() bool { return len(r.unsent) > 0 }

// prepareEncryption sets encrypter from slots. It returns paymentcsv.LineErrors for the rows to send whose reference cannot be encrypted.
func (r *Run) prepareEncryption(ctx context.Context) (err error) {
	rows := r.file.Rows
	var indexes []int
	for index, rowSlot := range r.slots {
		if r.shouldSend(rowSlot) && len(rows[index].Transfer.Reference) > 0 {
			indexes = append(indexes, index)
		}
	}
	if r.encrypter = nil; r.options.IsPlaintext || len(indexes) == 0 {
		return nil
	}
	if r.encrypter, err = r.options.Keyring.NewEncrypter(ctx, r.reader, r.firm); err != nil {
		return err
	}
	var lineErrors paymentcsv.LineErrors
	for _, index := range indexes {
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

// mayHaveEarlierRows reports whether an earlier run may still settle a row of this file that has no result.
func (r *Run) mayHaveEarlierRows() bool { return len(r.openMarkers) > 0 || r.hasUnmarkedRecord() }

// hasUnmarkedRecord reports whether this run resumes one whose rows have no deadline.
func (r *Run) hasUnmarkedRecord() bool {
	return r.isResumed() && !r.previousState.HasDeadline && !r.hasPassedEndDeadline()
}

// mayBeInFlight reports whether a transfer of this run, or of an earlier one, may still settle the row of result.
func (r *Run) mayBeInFlight(result paymentcsv.Result) bool {
	switch result.Status {
	case client.StatusSettled:
		return false
	case client.StatusRejected:
		return result.IsEarlier && r.hasUnmarkedRecord() // the resumed run may have sent its retry
	default:
		return isPending(result) || r.mayHaveEarlierRows()
	}
}

// reconcile sets slots, markers and digest. They are safe to send only if ledgerTime is after inFlightDeadline.
func (r *Run) reconcile(ctx context.Context) (inFlightDeadline time.Time, err error) {
	// A run that starts after this read takes the next marker's ID, and so stops this one before its first row.
	if err := r.readLaterMarkers(ctx); err != nil {
		return inFlightDeadline, err
	}
	alternative, err := r.matchRowsAndAlternatives(ctx)
	if err != nil {
		return inFlightDeadline, err
	}
	if err := r.readRetryChains(ctx); err != nil {
		return inFlightDeadline, err
	}
	var record batchRecord
	if r.recordName != "" {
		r.digest = r.computeDigest(func(index int) (protocol.Transfer, bool) {
			transfer := r.file.Rows[index].Transfer
			transfer.ID = r.slots[index].id
			return transfer, true
		})
		if record, err = r.readRecord(); err != nil {
			return inFlightDeadline, err
		}
	}
	r.previousState = record.state
	r.setEndDeadline()
	r.openMarkers = r.listOpenMarkers()
	if err := r.checkBatchName(ctx, record); err != nil {
		return inFlightDeadline, err
	}
	if err := r.checkDates(); err != nil {
		return inFlightDeadline, err
	}
	if err := r.checkRemovedRows(ctx, record, alternative); err != nil {
		return inFlightDeadline, err
	}
	if err := cmp.Or(r.checkRowCount(ctx, record), r.checkNewRows(record)); err != nil {
		return inFlightDeadline, err
	}
	return r.getInFlightDeadline(record)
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
		case r.mayHaveRetryInFlight(last):
			transfer.ID = paymentcsv.DeriveRetryID(last.transfer.ID)
			*result = paymentcsv.Result{Status: client.StatusPending, Detail: ErrRetryInFlight.Error()}
		case last.isRejected() && r.currentBlockErr != nil:
			transfer.ID = paymentcsv.DeriveRetryID(last.transfer.ID)
			*result = paymentcsv.Result{Status: client.StatusPending, Detail: fmt.Sprintf(
				"the row was rejected with %s, but the validators cannot show that no retry has paid it since: %v", last.result, r.currentBlockErr)}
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
	runLease := r.newLease(lanes[0].signer)
	switch {
	case r.hasRowsToSend():
		r.attribution = r.startAttribution(ctx, runLease.content.RunID)
		err = r.sendMarkerAndRows(ctx, runLease, lanes)
		if err := r.attribution.finish(); err != nil {
			fmt.Fprintf(r.options.Progress, "The run ended before the validators showed which run sent some rows, so their run is unknown, and the total omits them: %v\n", err)
		}
	case r.isChanged():
		// The marker stops a suspended run of the earlier version, which may have a row that this file lacks.
		if err := runLease.renew(ctx); err != nil {
			return fmt.Errorf("%w: %w", ErrChangeNotRecorded, err)
		}
		_ = r.writeRecord(true) // a lost record pays no row twice
	default:
		_ = r.writeRecord(false) // every result is known, and a lost record pays no row twice
	}
	if r.state != nil && !runLease.isShared && !slices.ContainsFunc(r.Results, r.mayBeInFlight) {
		state := *r.state
		state.IsComplete, state.Height, state.MarkerCount = true, r.reader.MinHeight(), len(r.markers)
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

func (r *Run) sendMarkerAndRows(ctx context.Context, runLease *lease, lanes []*lane) error {
	err := runLease.renew(ctx)
	var refusal client.Outcome
	if outcomeErr, isDefinite := errors.AsType[*client.OutcomeError](err); isDefinite {
		refusal = outcomeErr.Outcome
	}
	switch {
	case refusal.Status == client.StatusRefused:
		// The cause, such as a revoked key, applies to every row.
		var rowErr error
		for _, index := range r.unsent {
			rowErr = r.applyOutcome(index, &refusal)
		}
		return rowErr
	case err != nil:
		return err
	}
	if err := r.writeRecord(true); err != nil {
		return err
	}
	return r.sendRows(ctx, runLease, lanes)
}
