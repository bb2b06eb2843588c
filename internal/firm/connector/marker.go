package connector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minMarkerTimeout covers two of the longest gaps between blocks while a quorum is connected, at round intervals of up to 2 s.
	minMarkerTimeout = 10 * time.Second
	// markerTimeoutMargin is the time that late blocks may add to two round intervals.
	markerTimeoutMargin = 6 * time.Second
)

// readMarkerTimeout returns the timeout for two consecutive markers at the network's round interval.
func (p *payer) readMarkerTimeout() (time.Duration, error) {
	head, err := p.head.Read(p.lifetime)
	if err != nil {
		return 0, err
	}
	return max(minMarkerTimeout, 2*head.RoundInterval+markerTimeoutMargin), nil
}

// markersPerTransaction is within the limits of a transaction's transfers and bytes.
const markersPerTransaction = 512

// certifyMarkers succeeds once each of ids has a position within timeout. deadline is as in client.Client.SignWithDeadline.
func (p *payer) certifyMarkers(ctx context.Context, ids []protocol.TransferID, timeout time.Duration, deadline protocol.Time) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	transfers := make([]protocol.Transfer, len(ids))
	for index, id := range ids {
		transfers[index] = markers.NewTransfer(p.config.Client.Firm)
		transfers[index].ID = id
	}
	return p.submitMarkers(ctx, transfers, deadline)
}

// submitMarkers succeeds once the ID of each of transfers, which are markers, has a position, with any content.
func (p *payer) submitMarkers(ctx context.Context, transfers []protocol.Transfer, deadline protocol.Time) error {
	var transactions []*protocol.Transaction
	for chunk := range slices.Chunk(transfers, markersPerTransaction) {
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
	if problem := p.config.checkPaymentKey(); problem != nil {
		return errors.New(problem.Detail)
	}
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

// readConfirmingAbsence repeats a read that fails with not_found once it reflects every earlier block, because the request may be the
// retry of one that another connector has completed.
func (p *payer) readConfirmingAbsence(ctx context.Context, read func() (*client.TransferRecord, error)) (*client.TransferRecord, error) {
	if record, err := read(); client.GetCode(err) != client.CodeNotFound {
		return record, err
	}
	if err := p.waitForCurrentBlock(ctx); err != nil {
		return nil, problems.New(client.CodeUnavailable, "the validator shows no such transfer, but no block since this request confirms that: %v", err)
	}
	return read()
}
