package paymentrun

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	markersPerLookup = 32
	// maxMarkerDays keeps a marker within protocol.MaxReferenceBytes.
	maxMarkerDays = 400
	// leaseMargin is the time from a marker's timestamp in which its run can sign rows with their whole expiry. Release 0.3
	// computes a run's deadline with the same value.
	leaseMargin = 5 * time.Second
)

// marker is the ledger's record of one run of a batch, or of a file of UUIDs. It is certified before the run signs a row, so a later run finds every
// earlier one, from any machine and however the file was edited. It is the reference of a transfer that is always rejected.
// Every firm can read it, so it holds nothing that reveals the rows' references.
type marker struct {
	NameDigest protocol.Hash `json:"name"`
	// FileDigest covers the first ID, the accounts and the amount of every row.
	FileDigest protocol.Hash `json:"file"`
	// ReferenceDigest covers the references of the rows that share their accounts and amount, whose IDs follow from the order of
	// those references. It is zero without such references, and depends on the payment key, so that nobody else can test a guess.
	ReferenceDigest protocol.Hash `json:"references,omitzero"`
	RowCount        int           `json:"rows"`
	HasIDs          bool          `json:"ids,omitzero"`
	HasRetries      bool          `json:"retries,omitzero"`
	Expiry          time.Duration `json:"expiry_ns"`
	// Days is as in paymentcsv.File.
	Days []paymentcsv.Day `json:"days,omitempty"`
	// RunID is random. It is empty in a marker of release 0.3, whose run can sign rows at any later time.
	RunID string `json:"run,omitzero"`
	// FollowsUnmarkedRun reports that a run without a marker may have paid rows before the first marker.
	FollowsUnmarkedRun bool `json:"unmarked,omitzero"`

	certified *entry
}

func (m *marker) hasDeadline() bool { return m.RunID != "" }

// getDeadline returns the latest expiry of a row that was signed under the marker, if hasDeadline holds.
func (m *marker) getDeadline() time.Time { return m.certified.getTime().Add(leaseMargin + m.Expiry) }

func newMarkerTransfer(firm protocol.FirmID) protocol.Transfer {
	return markers.NewTransfer(firm)
}

// IsMarker reports whether transfer is a marker, such as the record of a run of a payment file, and is no payment.
func IsMarker(transfer *protocol.Transfer) bool { return markers.IsMarker(transfer) }

func (r *Run) hashBatchName(name string) protocol.Hash {
	return r.options.Client.Network.Digest("payment-batch-name", []byte(name))
}

func (r *Run) deriveMarkerID(index int) protocol.TransferID {
	if r.file.BatchName == "" {
		return paymentcsv.DeriveFileMarkerID(r.idsDigest, index)
	}
	return paymentcsv.DeriveMarkerID(r.file.BatchName, index)
}

// needsFirstRowMarker reports a dated file without a batch name. If it is cut off it has another set of UUIDs, so its first marker
// has a copy under an ID that derives from the first row alone.
func (r *Run) needsFirstRowMarker() bool { return r.file.BatchName == "" && r.file.Days != nil }

// readLaterMarkers appends to markers those that the ledger has certified since.
func (r *Run) readLaterMarkers(ctx context.Context) error {
	return r.appendMarkers(ctx, &r.markers, r.deriveMarkerID)
}

// appendMarkers reads the sequence of markers whose IDs deriveID gives, from the end of markers on.
func (r *Run) appendMarkers(ctx context.Context, markers *[]*marker, deriveID func(index int) protocol.TransferID) error {
	for {
		ids := make([]protocol.TransferID, markersPerLookup)
		for index := range ids {
			ids[index] = deriveID(len(*markers) + index)
		}
		entries, err := r.lookUpEntries(ctx, ids)
		if err != nil {
			return err
		}
		for _, found := range entries {
			if found == nil {
				return nil
			}
			decoded, err := r.decodeMarker(found)
			if err != nil {
				return err
			}
			*markers = append(*markers, decoded)
		}
	}
}

func (r *Run) decodeMarker(found *entry) (*marker, error) {
	decoded := &marker{certified: found}
	if err := json.Unmarshal(found.transfer.Reference, decoded); err != nil || !IsMarker(found.transfer) {
		return nil, fmt.Errorf("ID %s, which marks a run of batch %q, is in use by another transfer; use another --batch name", found.transfer.ID, r.file.BatchName)
	}
	return decoded, nil
}

// getLastMarker returns nil if the batch has none.
func (r *Run) getLastMarker() *marker {
	if len(r.markers) == 0 {
		return nil
	}
	return r.markers[len(r.markers)-1]
}

// listRecentMarkers returns the markers since the file last changed. A run of a changed file waits for the rows of earlier
// runs, so only these can have rows in flight. Without a batch name, all versions have the same IDs, and none waits.
func (r *Run) listRecentMarkers() []*marker {
	if r.file.BatchName == "" {
		return r.markers
	}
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

// isChanged reports whether the ledger shows that the batch's last run had another file.
func (r *Run) isChanged() bool {
	return r.file.BatchName != "" && len(r.markers) > 0 && !r.isUnchanged()
}

// mayHaveOtherReferences reports whether the run of m may give an ID of this run to another one of equal rows.
func (r *Run) mayHaveOtherReferences(m *marker) bool {
	return m.hasDeadline() && m.ReferenceDigest != r.referenceDigest
}

// computeReferenceDigest returns marker.ReferenceDigest, as the digest of a signature. Two runs with different keys get different
// digests, which costs only a wait.
func (r *Run) computeReferenceDigest() (digest protocol.Hash, err error) {
	config, isCovered := &r.options.Client, make([]bool, len(r.file.Rows))
	for _, group := range r.file.Groups {
		for _, index := range group {
			isCovered[index] = len(group) > 1 && len(r.file.Rows[index].Transfer.Reference) > 0
		}
	}
	if config.Signer == nil || !slices.Contains(isCovered, true) {
		return digest, nil
	}
	digest = r.computeDigest(func(index int) (protocol.Transfer, bool) { return r.file.Rows[index].Transfer, isCovered[index] })
	signature, err := protocol.SignDigest(config.Signer, config.Network.Digest("payment-batch-references", digest[:]))
	return config.Network.Digest("payment-batch-reference-signature", signature[:]), err
}

// hasUnrecordedVersion reports whether the batch's last run had another file, of which this machine has no record.
func (r *Run) hasUnrecordedVersion() bool {
	last, state := r.getLastMarker(), r.previousState
	return last != nil && !r.isUnchanged() && (state == nil || state.FileDigest != last.FileDigest || state.MarkerCount < len(r.markers))
}

// hasUnmarkedRun reports whether the ledger shows a run of the batch without a marker: one by an earlier release, or through its validator.
func (r *Run) hasUnmarkedRun() bool {
	if len(r.markers) == 0 {
		return r.hasCertifiedRow() || r.previousState != nil && !r.previousState.IsComplete && !r.previousState.HasDeadline
	}
	first := r.markers[0].certified.position.Height
	return r.getLastMarker().FollowsUnmarkedRun || slices.ContainsFunc(r.slots, func(rowSlot slot) bool { return rowSlot.last != nil && rowSlot.last.position.Height < first })
}

// hasEveryMarkedRow reports whether the rows of this file that have a position are exactly those of the batch's last run.
func (r *Run) hasEveryMarkedRow() bool {
	last := r.getLastMarker()
	return last != nil && last.FileDigest == r.computeDigest(func(index int) (transfer protocol.Transfer, isIncluded bool) {
		if rowSlot := r.slots[index]; rowSlot.last != nil {
			transfer, isIncluded = *rowSlot.last.transfer, true
			transfer.ID, transfer.Reference = rowSlot.id, nil
		}
		return transfer, isIncluded
	})
}
