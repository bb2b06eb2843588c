package paymentrun

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	markersPerLookup = 32
	// maxMarkerDays keeps a marker within protocol.MaxReferenceBytes.
	maxMarkerDays = 400
)

// marker is the ledger's record of one run of a batch. It is certified before the run signs a row, so a later run finds every
// earlier one, from any machine and however the file was edited. It is the reference of a transfer that is always rejected.
// Every firm can read it, so it holds nothing that depends on the rows' references.
type marker struct {
	NameDigest protocol.Hash `json:"name"`
	// FileDigest covers the first ID, the accounts and the amount of every row.
	FileDigest protocol.Hash `json:"file"`
	RowCount   int           `json:"rows"`
	HasIDs     bool          `json:"ids,omitzero"`
	HasRetries bool          `json:"retries,omitzero"`
	Expiry     time.Duration `json:"expiry_ns"`
	// Days is as in paymentcsv.File.
	Days []paymentcsv.Day `json:"days,omitempty"`

	certified *entry
}

// newMarkerTransfer uses ISO 4217's code for "no currency involved", between the two last account numbers of firm.
func newMarkerTransfer(firm protocol.FirmID) protocol.Transfer {
	return protocol.Transfer{
		Debit: protocol.NewAccountID(firm, protocol.MaxAccountNumber), Credit: protocol.NewAccountID(firm, protocol.MaxAccountNumber-1),
		Currency: protocol.Currency{'X', 'X', 'X'}, Amount: 1,
	}
}

// IsMarker reports whether transfer records a run of a payment file, and is no payment.
func IsMarker(transfer *protocol.Transfer) bool {
	expected := newMarkerTransfer(transfer.Debit.Firm())
	return transfer.Debit == expected.Debit && transfer.Credit == expected.Credit && transfer.Currency == expected.Currency
}

func (r *Run) hashBatchName(name string) protocol.Hash {
	return r.options.Client.Network.Digest("payment-batch-name", []byte(name))
}

// readMarkers sets markers and markerCount.
func (r *Run) readMarkers(ctx context.Context) error {
	r.markers, r.markerCount = nil, 0
	for hasMore := r.file.BatchName != ""; hasMore; {
		ids := make([]protocol.TransferID, markersPerLookup)
		for index := range ids {
			ids[index] = paymentcsv.DeriveMarkerID(r.file.BatchName, r.markerCount+index)
		}
		entries, err := r.lookUpEntries(ctx, ids)
		if err != nil {
			return err
		}
		for _, found := range entries {
			if hasMore = found != nil; !hasMore {
				break
			}
			decoded := &marker{certified: found}
			if err := json.Unmarshal(found.transfer.Reference, decoded); err != nil || !IsMarker(found.transfer) {
				return fmt.Errorf("ID %s, which marks a run of batch %q, is in use by another transfer; use another --batch name", found.transfer.ID, r.file.BatchName)
			}
			r.markers, r.markerCount = append(r.markers, decoded), r.markerCount+1
		}
	}
	return nil
}

// getLastMarker returns nil if the batch has none.
func (r *Run) getLastMarker() *marker {
	if len(r.markers) == 0 {
		return nil
	}
	return r.markers[len(r.markers)-1]
}

// listRecentMarkers returns the markers since the file last changed. A run of a changed file waits for the rows of earlier
// runs, so only these can have rows in flight.
func (r *Run) listRecentMarkers() []*marker {
	start := len(r.markers)
	for start > 0 && r.markers[start-1].FileDigest == r.getLastMarker().FileDigest {
		start--
	}
	return r.markers[start:]
}

// isUnchanged reports whether the ledger shows that the batch's last run had this file.
func (r *Run) isUnchanged() bool {
	last := r.getLastMarker()
	return last != nil && last.FileDigest == r.fileDigest
}

// hasUnrecordedVersion reports whether the batch's last run had another file, of which this machine has no record.
func (r *Run) hasUnrecordedVersion() bool {
	last, state := r.getLastMarker(), r.previousState
	return last != nil && !r.isUnchanged() && (state == nil || state.FileDigest != last.FileDigest || state.MarkerCount < r.markerCount)
}

// hasEveryMarkedRow reports whether each row of the batch's last run is in this file, and has its result.
func (r *Run) hasEveryMarkedRow() bool {
	last, decidedCount := r.getLastMarker(), 0
	for _, rowSlot := range r.slots {
		if rowSlot.last.isSettled() || rowSlot.last.isRejected() && rowSlot.last.position.Height > last.certified.position.Height {
			decidedCount++
		}
	}
	return decidedCount >= last.RowCount
}

// mayHaveRetryInFlight reports whether an earlier run with --retry-rejected may still pay the row that last rejected.
func (r *Run) mayHaveRetryInFlight(last *entry) bool {
	return slices.ContainsFunc(r.retryMarkers, func(m *marker) bool { return m.certified.position.Height > last.position.Height })
}

// sendMarker returns once this run's marker is certified.
func (r *Run) sendMarker(ctx context.Context, signer *client.Client) error {
	content := marker{
		NameDigest: r.hashBatchName(r.file.BatchName), FileDigest: r.fileDigest, RowCount: len(r.file.Rows), HasIDs: r.file.Groups == nil,
		HasRetries: r.options.ShouldRetryRejected, Expiry: r.options.Client.Expiry, Days: r.file.Days,
	}
	if last := r.getLastMarker(); last != nil && content.Days == nil {
		content.Days = last.Days
	}
	if len(content.Days) > maxMarkerDays {
		content.Days = nil
	}
	transfer := newMarkerTransfer(r.firm)
	transfer.ID = paymentcsv.DeriveMarkerID(r.file.BatchName, r.markerCount)
	transfer.Reference, _ = json.Marshal(&content) // a marker always encodes
	ctx, cancel := context.WithTimeout(ctx, r.options.Client.Expiry+stallMargin)
	defer cancel()
	outcome, err := signer.Send(ctx, transfer)
	switch {
	case outcome.HasPosition():
		return nil
	case outcome.Code == client.CodeIDConflict:
		return errors.New("another run of the batch has started since this one read the ledger")
	case outcome.Status == client.StatusRefused && !outcome.Code.IsRetryable():
		// A validator without client.PreferCertification refuses the accounts. Any other cause applies to the rows too, and
		// their results name it.
		return nil
	}
	return fmt.Errorf("record the run in the ledger: %w", err)
}
