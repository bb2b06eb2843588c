package paymentrun

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var errOtherRunStarted = errors.New("another run of the batch has started since this one read the ledger")

// lease is a run's right to sign rows. Each expires by the deadline of the run's latest marker, so the ledger enforces the end of
// the run however long its process is suspended. A run that needs more time certifies the next marker, which fails once another
// version of the file has taken that ID.
type lease struct {
	run     *Run
	signer  *client.Client
	content marker
	// deadline is 0 while the run has no marker.
	deadline    protocol.Time
	renewalTime time.Time
	// position is that of the run's latest marker, and ledgerLead the time by which the ledger was then ahead of the clock.
	position   protocol.Position
	ledgerLead time.Duration
	// isShared reports that another run of the file has certified a marker since Prepare.
	isShared bool
}

func (r *Run) newLease(signer *client.Client) *lease {
	content := marker{
		NameDigest: r.hashBatchName(r.file.BatchName), FileDigest: r.fileDigest, ReferenceDigest: r.referenceDigest,
		RowCount: len(r.file.Rows), HasIDs: r.file.Groups == nil,
		HasRetries: r.options.ShouldRetryRejected, Expiry: r.options.Client.Expiry, Days: r.file.Days,
		RunID: rand.Text(), FollowsUnmarkedRun: r.hasUnmarkedRun(),
	}
	if last := r.getLastMarker(); last != nil && content.Days == nil {
		content.Days = last.Days
	}
	if len(content.Days) > maxMarkerDays {
		content.Days = nil
	}
	return &lease{run: r, signer: signer, content: content}
}

// renewIfDue leaves the next rows at least half of their expiry.
func (l *lease) renewIfDue(ctx context.Context) error {
	if time.Now().Before(l.renewalTime) {
		return nil
	}
	return l.renew(ctx)
}

// computeRowExpiry returns the expiry of the next rows. Its milliseconds follow from the marker's position,
// so that two runs that sign equal rows at once get different signatures, by which attribution tells them apart.
func (l *lease) computeRowExpiry() protocol.Time {
	const maxModulus, heightStep = 1000, 101
	modulus := protocol.Time(min(max(l.content.Expiry.Milliseconds()/10, 1), maxModulus))
	expiry := min(l.deadline, protocol.Time(time.Now().Add(l.ledgerLead+l.content.Expiry).UnixMilli()))
	return expiry - (expiry+protocol.Time(heightStep*l.position.Height)+protocol.Time(l.position.Index))%modulus
}

// renew returns once a new marker of the run is certified.
func (l *lease) renew(ctx context.Context) error {
	r := l.run
	ctx, cancel := context.WithTimeout(ctx, r.options.Client.Expiry+stallMargin)
	defer cancel()
	transfer := newMarkerTransfer(r.firm)
	transfer.Reference, _ = json.Marshal(&l.content) // a marker always encodes
	if r.needsFirstRowMarker() && len(r.markers) == 0 {
		var sender sync.WaitGroup
		defer sender.Wait()
		copied := transfer
		copied.ID = r.firstRowMarkerID
		sender.Go(func() { _, _ = l.signer.Send(ctx, copied) }) // an earlier version of the file may have the ID
	}
	for ; ; l.isShared = true {
		transfer.ID = r.deriveMarkerID(len(r.markers))
		certified, err := l.sendMarker(ctx, transfer)
		if err != nil {
			return fmt.Errorf("record the run in the ledger: %w", err)
		}
		if certified.RunID != l.content.RunID && !l.canShare(certified) {
			return errOtherRunStarted
		}
		if r.markers = append(r.markers, certified); certified.RunID != l.content.RunID {
			continue
		}
		if err := l.extendRetryChains(ctx, transfer); err != nil {
			return fmt.Errorf("record the retries in the ledger: %w", err)
		}
		ledgerTime, err := r.getLedgerTime(ctx)
		if err != nil {
			return err
		}
		deadline := certified.getDeadline()
		l.position, l.ledgerLead = certified.certified.position, max(0, time.Until(ledgerTime))
		l.deadline, l.renewalTime = protocol.Time(deadline.UnixMilli()), time.Now().Add(deadline.Sub(ledgerTime)-l.content.Expiry/2)
		return nil
	}
}

// sendMarker returns the marker that has the ID of transfer, which may be another run's.
func (l *lease) sendMarker(ctx context.Context, transfer protocol.Transfer) (*marker, error) {
	if outcome, err := l.signer.Send(ctx, transfer); !outcome.HasPosition() && outcome.Code != client.CodeIDConflict {
		return nil, err
	}
	entries, err := l.run.waitForEntries(ctx, []protocol.TransferID{transfer.ID})
	if err != nil {
		return nil, err
	}
	return l.run.decodeMarker(entries[0])
}

// canShare reports whether the run of other sends only IDs that this run sends too.
func (l *lease) canShare(other *marker) bool {
	own := &l.content
	return other.NameDigest == own.NameDigest && other.FileDigest == own.FileDigest && !l.run.mayHaveOtherReferences(other) &&
		slices.Equal(other.Days, own.Days) && (own.HasRetries || !other.HasRetries)
}
