package connector

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// resolveResubmission gives in the ID of its resubmission with number. If an earlier attempt has another outcome than
// insufficient funds, it sets in.payment instead. If one is not in the ledger, it returns the outcome that says so.
func (c *Connector) resolveResubmission(ctx context.Context, in *instruction, number int) (notRejected *finality.Outcome) {
	firstID := in.transfer.ID
	for earlier := range number {
		result, isFound := c.payer.readFirstOutcome(ctx, in.transfer.ID, in.fingerprint)
		if !isFound {
			return new(finality.NewFailure(finality.CodeNotRejected, "resubmission %d needs the rejection of attempt %d with AM04, which the ledger does not show; the first submission is attempt 0", number, earlier))
		}
		if result.Result != protocol.ResultInsufficientFunds {
			in.payment = newFinishedPayment(result)
			return nil
		}
		in.transfer.ID = c.ids.DeriveAttemptID(firstID, earlier+1)
		in.markerID = c.ids.DeriveMarkerID(in.transfer.ID)
	}
	return nil
}

// startTransactions is startInstructions, and returns what the markers of a resubmission have left of wait.
func (c *Connector) startTransactions(call *call, instructions []*instruction, wait time.Duration) ([]*payment, time.Duration, error) {
	startTime := time.Now()
	payments, err := c.startInstructions(call, instructions)
	if call.resubmission != 0 {
		wait = max(wait-time.Since(startTime), 0)
	}
	return payments, wait, err
}

// commitResubmissions sends the payments of admitted only if their markers get positions while the request with ctx is
// open. After the request's answer, every connector therefore finds the marker, or else nothing is signed.
func (p *payer) commitResubmissions(ctx context.Context, admitted *admission) {
	if err := p.certifyResubmissionMarkers(ctx, admitted.markerIDs); err != nil {
		p.failPayments(admitted, admitted.payments, finality.NewUnsentFailure(client.CodeUnavailable, "the ledger has not recorded the resubmission, so it was not sent: %v", err))
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduleCommit(admitted)
}

// certifyResubmissionMarkers lets the markers expire with the wait for them. A later position would make the payments
// pending after the answer that they were not sent.
func (p *payer) certifyResubmissionMarkers(ctx context.Context, ids []protocol.TransferID) error {
	timeout, err := p.readMarkerTimeout()
	if err != nil {
		return err
	}
	return p.certifyMarkers(ctx, ids, timeout, protocol.Time(p.head.GetCached().GetTime().Add(timeout).UnixMilli()))
}

// confirmRejections must precede the read that reports a rejection for insufficient funds as a message's status.
func (c *Connector) confirmRejections(ctx context.Context) error {
	if err := c.payer.waitForCurrentBlock(ctx); err != nil {
		return fmt.Errorf("an attempt was rejected with insufficient funds, but no block since this request shows whether it was resubmitted: %w", err)
	}
	return nil
}

// hasEarlierRejection reports whether the result is a rejection for insufficient funds that may precede the request.
func (t *submittedTransaction) hasEarlierRejection() bool {
	return t.result.Result == protocol.ResultInsufficientFunds && (!t.hasOpenedPayment || t.result.HasNoEffect)
}

// isExpiredResubmission reports whether the transaction has a rejected attempt, and its deadline excludes another.
func (t *submittedTransaction) isExpiredResubmission() bool {
	return t.markerID != protocol.TransferID{} && t.result.Status == client.StatusRefused && t.result.Reason == iso20022.ReasonDeadlinePassed
}

// applyLatestAttempts replaces each earlier rejection for insufficient funds, and each expired resubmission, with the outcome of the latest attempt.
func (c *Connector) applyLatestAttempts(ctx context.Context, paid *submission) {
	var rejected []*submittedTransaction
	for index := range paid.transactions {
		if submitted := &paid.transactions[index]; submitted.hasEarlierRejection() || submitted.isExpiredResubmission() {
			rejected = append(rejected, submitted)
		}
	}
	if len(rejected) == 0 {
		return
	}
	allocation := &memory.Allocation{Budget: &c.budget, Percent: memory.RequestPercent}
	defer allocation.Release()
	memoryErr := allocation.Resize(memory.LookupBytes)
	confirmErr := memoryErr
	if memoryErr == nil {
		confirmErr = c.confirmRejections(ctx)
	}
	_ = c.finder.ForEachWithTimeout(ctx, len(rejected), func(ctx context.Context, index int) error {
		submitted, err := rejected[index], memoryErr
		var latest *lookup.Payment
		if err == nil {
			latest, err = c.finder.ReadLatestAttempt(ctx, nil, nil, protocol.TransferKey{Firm: c.firm, ID: submitted.firstID})
		}
		// Only a rejection that a later attempt may follow needs the confirmation.
		if latest == nil || latest.Record.Result == protocol.ResultInsufficientFunds {
			err = cmp.Or(confirmErr, err)
		}
		if err != nil {
			submitted.result = finality.NewFailure(client.CodeUnavailable, "%v", err)
		} else if latest != nil {
			submitted.result = latest.GetOutcome()
		}
		return nil
	})
}
