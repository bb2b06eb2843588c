package connector

import (
	"cmp"
	"context"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxAuditedStarts bounds the memory for the endings that the audit log awaits to about 40 MiB. A further pending
	// transfer stays in its token's daily total.
	maxAuditedStarts = 100_000
	// pendingPollInterval is the period of the lookups of a payment that another connector has sent, and that has no position.
	pendingPollInterval = 250 * time.Millisecond
)

// ending is the certified end of a pending transfer.
type ending struct {
	record *client.TransferRecord
	// voidReason is the payee's text, if it can be read.
	voidReason string
	// isPartial is set for a post of less than the reserved amount.
	isPartial bool
}

// convertEnding reads the ledger only for a post whose start is not cached, and for a void with a reference.
func (p *payer) convertEnding(ctx context.Context, record *client.TransferRecord) (*outcome, error) {
	ended, transfer := &ending{record: record}, record.Transfer
	if transfer.Kind == protocol.TransferPost {
		start, err := p.tracker.ReadStart(ctx, transfer.GetPaymentKey())
		if err != nil {
			return nil, err
		}
		ended.isPartial = transfer.Amount < start.Transfer.Amount
	} else if transfer.Kind == protocol.TransferVoid && len(transfer.Reference) > 0 {
		payload, err := p.keyring.readContentOrNothing(ctx, transfer)
		if err != nil {
			return nil, err
		}
		ended.voidReason = payload.details.Remittance
	}
	return &outcome{status: record.Status, result: record.Result, position: record.Position, ending: ended}, nil
}

// readEnding returns nil while start is open.
func (p *payer) readEnding(ctx context.Context, start pending.Start) (*outcome, error) {
	record, err := p.tracker.ReadEnding(ctx, start)
	if record == nil || err != nil {
		return nil, err
	}
	return p.convertEnding(ctx, record)
}

// applyEnding replaces the record of a pending transfer that has ended.
func (c *Connector) applyEnding(ctx context.Context, found *ledgerPayment) (err error) {
	if !found.record.Status.HasEnding() {
		return nil
	}
	found.start = new(pending.GetStart(found.record))
	if found.endingOutcome, err = c.payer.readEnding(ctx, *found.start); found.endingOutcome == nil {
		return err
	}
	record := *found.endingOutcome.ending.record
	if record.Firm, record.ID = found.key.Firm, found.key.ID; pending.SettlesStart(record.Transfer) {
		record.Transfer = pending.MergeSettlement(found.record.Transfer, record.Transfer)
	} else {
		record.Transfer = found.record.Transfer
	}
	found.record = &record
	return nil
}

// readSealedTransfer returns the transfer whose reference has the payer's data for the movement of transfer.
func (c *Connector) readSealedTransfer(ctx context.Context, transfer *protocol.Transfer) (*protocol.Transfer, error) {
	if !pending.SettlesStart(transfer) {
		return transfer, nil
	}
	start, err := c.payer.tracker.ReadStart(ctx, transfer.GetPaymentKey())
	if err != nil {
		return nil, convertLedgerError(err)
	}
	return start.Transfer, nil
}

// findOwnStart returns the pending transfer that the firm's payment with id has started, if result says so.
func (p *payer) findOwnStart(id protocol.TransferID, result outcome) (_ pending.Start, isOpen bool) {
	return pending.Start{Key: protocol.TransferKey{Firm: p.config.Client.Firm, ID: id}, Position: result.position, IsQueued: result.status == client.StatusQueued}, result.status.HasEnding()
}

// followOwnEnding is followEnding for the pending transfer that started, whose ID is id, may become.
func (p *payer) followOwnEnding(ctx context.Context, started *payment, id protocol.TransferID) *payment {
	return p.followEnding(ctx, started, func(result outcome) (pending.Start, bool) { return p.findOwnStart(id, result) })
}

// followEnding returns a payment with the outcome of started, unless selectStart returns a pending transfer for that. It then gets
// the outcome of that transfer's ending, unless ctx ends first. A queued payment can wait for days, so only an ending that exists counts.
func (p *payer) followEnding(ctx context.Context, started *payment, selectStart func(outcome) (pending.Start, bool)) *payment {
	followed := &payment{done: make(chan struct{})}
	finish := func(result outcome) {
		p.mutex.Lock()
		followed.setOutcome(result)
		p.mutex.Unlock()
		followed.wakeWaiters()
	}
	finishAfterRead := func(read func(context.Context) (*outcome, error)) {
		ctx, cancel := p.newReadContext(ctx, 1)
		defer cancel()
		if ended, err := read(ctx); err != nil {
			finish(newFailure(client.CodeUnavailable, "read the ending: %v", err))
		} else {
			finish(*cmp.Or(ended, &started.outcome))
		}
	}
	added := new(waiter)
	added.respond.Store(new(func() {
		switch start, isOpen := selectStart(started.outcome); {
		case !isOpen:
			finish(started.outcome)
		case start.IsQueued:
			go finishAfterRead(func(ctx context.Context) (*outcome, error) { return p.readEnding(ctx, start) })
		default:
			p.tracker.Watch(ctx, start, func(record *client.TransferRecord) {
				go finishAfterRead(func(ctx context.Context) (*outcome, error) { return p.convertEnding(ctx, record) })
			})
		}
	}))
	if !p.addWaiter(started, added) {
		added.wake()
	} else if started.admission != nil {
		// A payment keeps no waiter of a request that has ended.
		context.AfterFunc(ctx, func() { added.respond.Store(nil) })
	}
	return followed
}

// auditEnding records the ending of the firm's pending transfer that has the outcome started, once it has one.
func (p *payer) auditEnding(key auditlog.Key, started outcome) {
	if p.auditedStartCount.Add(1) > maxAuditedStarts {
		p.auditedStartCount.Add(-1)
		return
	}
	start, _ := p.findOwnStart(key.TransferID, started)
	// The tracker's lifetime bounds the watch, and a context without an end takes no memory.
	p.tracker.Watch(context.Background(), start, func(record *client.TransferRecord) {
		p.auditedStartCount.Add(-1)
		var settledAmount protocol.Amount
		if record.Status == client.StatusSettled {
			settledAmount = record.Transfer.Amount
		}
		p.auditLog.End(key, auditlog.Outcome{Status: record.Status, Result: record.Result, Position: record.Position}, settledAmount)
	})
}

// waitForChange returns true once the status of found may have changed, and false if that is final, or at waitEnd.
func (c *Connector) waitForChange(call *call, found *ledgerPayment, waitEnd time.Time) bool {
	isOpen := found.record.Status.HasEnding()
	if !time.Now().Before(waitEnd) || !isOpen && found.record.Status != client.StatusPending {
		return false
	}
	ctx, cancel := context.WithDeadline(call.request.Context(), waitEnd)
	defer cancel()
	changed := make(chan struct{})
	if isOpen {
		c.payer.tracker.Watch(ctx, *found.start, func(*client.TransferRecord) { close(changed) })
	} else if open := c.payer.findOpenPayment(found.key.ID); open != nil {
		changed = open.done
	} else {
		defer time.AfterFunc(pendingPollInterval, func() { close(changed) }).Stop()
	}
	select {
	case <-changed:
		return true
	case <-ctx.Done():
		return false
	}
}

// checkStatedDeadline returns a final refusal once the ledger has passed deadline, because no connector's attempt can then start. The
// lookup that precedes each refusal reads that block or a later one.
func (c *Connector) checkStatedDeadline(ctx context.Context, deadline protocol.Time) (refusal *outcome, denial *client.Problem) {
	roundInterval, err := c.payer.readRoundInterval()
	if err != nil {
		return new(newFailure(client.CodeUnavailable, "%v", err)), nil
	}
	now := time.Now()
	cause := pending.CheckDeadline(deadline, now, roundInterval)
	if cause == nil {
		return nil, nil
	}
	if now.UnixMilli() > int64(deadline) {
		if status, err := c.ledger.GetStatus(ctx); err == nil && status.LedgerTime > deadline {
			return newRefusal(CodeDeadlinePassed, "the deadline was %s", pending.Deadline(deadline)), nil
		}
	}
	return nil, newProblem(client.CodeInvalidRequest, "%v", cause)
}
