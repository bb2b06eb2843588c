package connector

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxAuditedStarts bounds the memory for the endings that the audit log awaits to about 40 MiB. A further pending
	// transfer stays in its token's daily total.
	maxAuditedStarts = 100_000
	// pendingPollInterval is the period of the lookups of a payment that another connector has sent, and that has no position.
	pendingPollInterval = 250 * time.Millisecond
)

// findOwnStart returns the pending transfer that the firm's payment with id has started, if result says so.
func (p *payer) findOwnStart(id protocol.TransferID, result finality.Outcome) (_ pending.Start, isOpen bool) {
	return pending.Start{Key: protocol.TransferKey{Firm: p.config.Client.Firm, ID: id}, Position: result.Position, IsQueued: result.Status == client.StatusQueued}, result.Status.HasEnding()
}

// followOwnEnding is followEnding for the pending transfer that started, whose ID is id, may become.
func (p *payer) followOwnEnding(ctx context.Context, started *payment, id protocol.TransferID) *payment {
	return p.followEnding(ctx, started, func(result finality.Outcome) (pending.Start, bool) { return p.findOwnStart(id, result) })
}

// followEnding returns a payment with the outcome of started, unless selectStart returns a pending transfer for that. It then gets
// the outcome of that transfer's ending, unless ctx or the connector ends first. A queued payment can wait for days, so only an ending that exists counts.
func (p *payer) followEnding(ctx context.Context, started *payment, selectStart func(finality.Outcome) (pending.Start, bool)) *payment {
	followed := &payment{done: make(chan struct{})}
	var once sync.Once
	finish := func(result finality.Outcome) {
		once.Do(func() {
			p.mutex.Lock()
			followed.setOutcome(result)
			p.mutex.Unlock()
			followed.wakeWaiters()
		})
	}
	finishAfterRead := func(read func(context.Context) (*finality.Outcome, error)) {
		p.endingReads.Add(func() {
			ctx, cancel := p.finder.NewReadContext(ctx, 1)
			defer cancel()
			if ended, err := read(ctx); err != nil {
				finish(finality.NewFailure(client.CodeUnavailable, "read the ending: %v", err))
			} else {
				finish(*cmp.Or(ended, &started.outcome))
			}
		})
	}
	added := new(waiter)
	added.respond.Store(new(func() {
		switch start, isOpen := selectStart(started.outcome); {
		case !isOpen:
			finish(started.outcome)
		case start.IsQueued:
			finishAfterRead(func(ctx context.Context) (*finality.Outcome, error) { return p.finder.ReadEnding(ctx, start) })
		default:
			// A stopped tracker reports no ending.
			stop := context.AfterFunc(p.lifetime, func() { finish(started.outcome) })
			context.AfterFunc(ctx, func() { stop() })
			p.finder.Tracker.Watch(ctx, start, func(record *client.TransferRecord) {
				finishAfterRead(func(ctx context.Context) (*finality.Outcome, error) { return p.finder.ConvertEnding(ctx, record) })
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
func (p *payer) auditEnding(key auditlog.Key, started finality.Outcome) {
	p.mutex.Lock()
	if p.auditedStarts[key.TransferID] || len(p.auditedStarts) == maxAuditedStarts {
		p.mutex.Unlock()
		return
	}
	p.auditedStarts[key.TransferID] = true
	p.mutex.Unlock()
	start, _ := p.findOwnStart(key.TransferID, started)
	// The tracker's lifetime bounds the watch, and a context without an end takes no memory.
	p.finder.Tracker.Watch(context.Background(), start, func(record *client.TransferRecord) {
		var settledAmount protocol.Amount
		if record.Status == client.StatusSettled {
			settledAmount = record.Transfer.Amount
		}
		p.auditLog.End(key, auditlog.Outcome{Status: record.Status, Result: record.Result, Position: record.Position}, settledAmount)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.auditedStarts, key.TransferID)
	})
}

// waitForChange returns true once the status of found may have changed, and false if that is final, or at waitEnd.
func (c *Connector) waitForChange(call *call, found *lookup.Payment, waitEnd time.Time) bool {
	isOpen := found.Record.Status.HasEnding()
	if !time.Now().Before(waitEnd) || !isOpen && found.Record.Status != client.StatusPending {
		return false
	}
	ctx, cancel := context.WithDeadline(call.request.Context(), waitEnd)
	defer cancel()
	changed := make(chan struct{})
	if isOpen {
		c.finder.Tracker.Watch(ctx, *found.Start, func(*client.TransferRecord) { close(changed) })
	} else if open := c.payer.findOpenPayment(found.Key.ID); open != nil {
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

// checkStatedDeadline applies pending.CheckDeadline to the deadline of a JSON request.
func (c *Connector) checkStatedDeadline(ctx context.Context, kind protocol.TransferKind, deadline protocol.Time) (refusal *finality.Outcome, denial *client.Problem) {
	head, err := c.head.Read(ctx)
	if err != nil {
		return new(finality.NewFailure(client.CodeUnavailable, "%v", err)), nil
	}
	switch cause := pending.CheckDeadline(kind, deadline, head.GetTime(), head.RoundInterval); {
	case errors.Is(cause, pending.ErrDeadlineTooNear):
		return new(finality.NewUnsentFailure(finality.CodeDeadlineTooNear, "%v", cause)), nil
	case cause != nil:
		return nil, problems.New(client.CodeInvalidRequest, "%v", cause)
	}
	return nil, nil
}
