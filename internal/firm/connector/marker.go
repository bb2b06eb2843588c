package connector

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minMarkerTimeout covers two of the longest gaps between blocks while a quorum is connected, at round intervals of up to 2 s.
	minMarkerTimeout = 10 * time.Second
	// markerTimeoutMargin is the time that late blocks may add to two round intervals.
	markerTimeoutMargin = 6 * time.Second
	// markerTimeoutLifetime is the age at which the round interval is read again, because governance can change it.
	markerTimeoutLifetime = 10 * time.Second
	maxRenewalWait        = 200 * time.Millisecond
)

// markerTimeoutCache lets the connector read the round interval once in markerTimeoutLifetime.
type markerTimeoutCache struct {
	reads singleflight.Group
	// entry is nil until a read has succeeded.
	entry atomic.Pointer[markerTimeoutEntry]
}

type markerTimeoutEntry struct {
	timeout time.Duration
	expiry  time.Time
}

// readMarkerTimeout returns the timeout for two consecutive markers at the network's round interval. It returns an
// expired value if the renewal fails or takes over maxRenewalWait, so a frozen validator delays no marker for long.
func (p *payer) readMarkerTimeout() (time.Duration, error) {
	cache := &p.markerTimeout
	if entry := cache.entry.Load(); entry != nil {
		if time.Now().After(entry.expiry) {
			select {
			case <-cache.reads.DoChan("", p.renewMarkerTimeout):
			case <-time.After(maxRenewalWait):
			}
		}
		return cache.entry.Load().timeout, nil
	}
	if _, err, _ := cache.reads.Do("", p.renewMarkerTimeout); err != nil {
		return 0, fmt.Errorf("read round_interval_ms: %w", err)
	}
	return cache.entry.Load().timeout, nil
}

func (p *payer) renewMarkerTimeout() (any, error) {
	ctx, cancel := context.WithTimeout(p.lifetime, minMarkerTimeout)
	defer cancel()
	interval, err := p.ledger.GetRoundInterval(ctx)
	if err == nil {
		p.markerTimeout.entry.Store(&markerTimeoutEntry{timeout: max(minMarkerTimeout, 2*interval+markerTimeoutMargin), expiry: time.Now().Add(markerTimeoutLifetime)})
	}
	return nil, err
}

// NewMarkerTransfer returns a transfer without its ID that takes a position, and can move no money: it is between the
// two last account numbers of firm, in ISO 4217's code for "no currency involved". Payment files use it too.
func NewMarkerTransfer(firm protocol.FirmID) protocol.Transfer {
	return protocol.Transfer{
		Debit: protocol.NewAccountID(firm, protocol.MaxAccountNumber), Credit: protocol.NewAccountID(firm, protocol.MaxAccountNumber-1),
		Currency: protocol.Currency{'X', 'X', 'X'}, Amount: 1,
	}
}

// IsMarker reports whether transfer is from NewMarkerTransfer, and so is no payment.
func IsMarker(transfer *protocol.Transfer) bool {
	expected := NewMarkerTransfer(transfer.Debit.Firm())
	return transfer.Debit == expected.Debit && transfer.Credit == expected.Credit && transfer.Currency == expected.Currency
}

// markersPerTransaction is within the limits of a transaction's transfers and bytes.
const markersPerTransaction = 512

// certifyMarkers succeeds once each of ids has a position within timeout. deadline is as in client.Client.SignWithDeadline.
func (p *payer) certifyMarkers(ctx context.Context, ids []protocol.TransferID, timeout time.Duration, deadline protocol.Time) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	markers := make([]protocol.Transfer, len(ids))
	for index, id := range ids {
		markers[index] = NewMarkerTransfer(p.config.Client.Firm)
		markers[index].ID = id
	}
	return p.submitMarkers(ctx, markers, deadline)
}

// submitMarkers succeeds once the ID of each marker has a position, with any content.
func (p *payer) submitMarkers(ctx context.Context, markers []protocol.Transfer, deadline protocol.Time) error {
	var transactions []*protocol.Transaction
	for chunk := range slices.Chunk(markers, markersPerTransaction) {
		transaction, err := p.ledger.SignWithDeadline(deadline, chunk...)
		if err != nil {
			return err
		}
		transactions = append(transactions, transaction)
	}
	reports, err := p.ledger.Submit(ctx, transactions, nil)
	if err != nil {
		return err
	}
	for _, report := range reports {
		if !report.HasPosition() && report.Code != client.CodeIDConflict {
			return fmt.Errorf("marker %s is %s: %s %s", report.ID, report.Status, report.Code, report.Detail)
		}
	}
	return ctx.Err()
}

// readBarrier lets concurrent requests share one marker.
type readBarrier struct {
	flights    singleflight.Group
	startCount atomic.Uint64
}

// waitForCurrentBlock makes later reads reflect every block that was certified before the call. A validator's own head
// may be behind by any time, and no clock can show that. A new marker's position does.
func (p *payer) waitForCurrentBlock(ctx context.Context) error {
	timeout, err := p.readMarkerTimeout()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for earlierCount := p.barrier.startCount.Load(); ; {
		results := p.barrier.flights.DoChan("", func() (any, error) {
			number := p.barrier.startCount.Add(1)
			return number, p.certifyMarkers(p.lifetime, []protocol.TransferID{client.NewTransferID()}, timeout, 0)
		})
		select {
		case result := <-results:
			if result.Val.(uint64) > earlierCount {
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
