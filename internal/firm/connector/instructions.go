package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// instruction is a payment as a caller states it.
type instruction struct {
	transfer    protocol.Transfer // without its reference, until that is sealed
	plaintext   []byte
	fingerprint customerdata.Fingerprint
	// refusal, unless nil, is the outcome if this content has no position. Only transfer.ID and fingerprint are then valid.
	refusal *finality.Outcome
	// denial, unless nil, refuses the whole request if this content has no position.
	denial *client.Problem
	// hasDebit is set once transfer has its debit account and its amount, also with a refusal.
	hasDebit bool
	// original is set for a return. Connector.resolveReturn completes its transfer.
	original *original
	paymentDeadlines
	// statedDeadline, unless zero, is that of a pending transfer that a JSON request states.
	statedDeadline protocol.Time
	// referenceKeys is set for an ISO 20022 payment or return.
	referenceKeys lookup.ReferenceKeys
	// markerID is set for a resubmission.
	markerID protocol.TransferID
	// payment is set once the instruction has an outcome or an attempt.
	payment *payment
	// hasOpenedPayment is set if payment is a new attempt, and not that of an earlier request.
	hasOpenedPayment bool
}

// startInstructions returns a payment for each instruction, or starts none.
func (c *Connector) startInstructions(call *call, instructions []*instruction) ([]*payment, error) {
	var admitted *admission
	err := c.admitInstructions(call, instructions, func(caller *tokens.Token, instructions []*instruction) (err error) {
		admitted, err = c.payer.startPayments(caller, instructions, call.measurement)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(admitted.markerIDs) > 0 {
		c.payer.commitResubmissions(call.request.Context(), admitted)
	}
	payments := make([]*payment, len(instructions))
	for index, in := range instructions {
		payments[index] = in.payment
	}
	_ = call.memory.Resize(min(call.memory.ByteCount, call.baseBytes+len(payments)*memory.OutcomeBytes))
	return payments, nil
}

// admitInstructions is the only path from a request to a signature. It applies the call's token, and answers the instructions that must not be signed. start charges and
// starts those without a payment, or none of them.
func (c *Connector) admitInstructions(call *call, instructions []*instruction, start func(*tokens.Token, []*instruction) error) error {
	// Without a known height, the retry of an old payment would count against the limit.
	if call.token.DailyLimits != nil && c.ledger.MinHeight() == 0 {
		if err := c.waitForFirstHeight(call); err != nil {
			return fmt.Errorf("a daily_limit needs the ledger's height, which no validator has shown since the start: %w", err)
		}
	}
	ctx, cancel := c.finder.NewReadContext(call.request.Context(), len(instructions))
	defer cancel()
	err := forEachInstruction(ctx, instructions, func(ctx context.Context, index int, in *instruction) error {
		err := c.prepareInstruction(ctx, call, in)
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && len(instructions) > 1 {
			return problems.New(problem.Code, "payment %d: %s", index, problem.Detail)
		}
		return err
	})
	if err = cmp.Or(err, call.confirmToken()); err != nil {
		return err
	}
	if err = start(call.token, instructions); client.GetCode(err) != finality.CodeDailyLimitExceeded {
		return err
	}
	// Retries of payments that have a position need none of the limit.
	err = forEachInstruction(ctx, instructions, func(ctx context.Context, _ int, in *instruction) (err error) {
		if in.payment == nil {
			in.payment, err = c.payer.findFirstAttempt(ctx, in)
		}
		return err
	})
	if err = cmp.Or(err, call.confirmToken()); err != nil {
		return err
	}
	return start(call.token, instructions)
}

// minFirstHeightWait lets a request with wait_ms=0 read the status of a reachable validator.
const minFirstHeightWait = 2 * time.Second

// waitForFirstHeight reads a validator's status, with retries for the call's wait_ms, from minFirstHeightWait to ReadTimeout.
func (c *Connector) waitForFirstHeight(call *call) error {
	ctx, cancel := call.newContext(min(max(call.parseWait(defaultPaymentWait), minFirstHeightWait), lookup.ReadTimeout))
	defer cancel()
	for {
		_, err := c.ledger.GetStatus(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(time.Second):
		}
	}
}

// forEachInstruction calls visit concurrently, because it may read the ledger, and returns the first error.
func forEachInstruction(ctx context.Context, instructions []*instruction, visit func(context.Context, int, *instruction) error) error {
	if len(instructions) == 1 {
		return visit(ctx, 0, instructions[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	workerCount := min(lookup.MaxConcurrentLookups, len(instructions)/8+1)
	for worker := range workerCount {
		group.Go(func() error {
			for index := worker; index < len(instructions); index += workerCount {
				if err := visit(ctx, index, instructions[index]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// prepareInstruction makes in.transfer ready for signing, or else sets in.payment or fails.
func (c *Connector) prepareInstruction(ctx context.Context, call *call, in *instruction) (err error) {
	notRejected := c.resolveResubmission(ctx, in, call.resubmission)
	if in.payment == nil && in.original != nil && in.refusal == nil {
		in.refusal = c.resolveReturn(ctx, call.token, in)
	}
	// A transaction that is refused has no attempt to resubmit, and keeps its refusal.
	if notRejected != nil && in.refusal == nil {
		in.payment = newFinishedPayment(*notRejected)
	}
	if in.payment != nil {
		in.plaintext = nil
		return nil
	}
	in.denial = cmp.Or(in.denial, checkInstruction(call.token, in), c.config.checkPaymentKey())
	if in.denial == nil && in.statedDeadline != 0 {
		in.refusal, in.denial = c.checkStatedDeadline(ctx, in.transfer.Kind, in.statedDeadline)
	}
	if in.denial == nil && in.refusal == nil {
		in.refusal = c.sealInstruction(ctx, in)
	}
	if in.plaintext = nil; in.denial == nil && in.refusal == nil {
		return nil
	}
	// An earlier attempt may have passed the check that this one fails.
	in.payment, err = c.payer.findFirstAttempt(ctx, in)
	switch {
	case in.payment != nil:
	case in.denial != nil:
		return cmp.Or(err, error(in.denial))
	case err != nil:
		in.payment = newFinishedPayment(finality.NewFailure(client.CodeUnavailable, "%v", err))
	default:
		in.payment = newFinishedPayment(*in.refusal)
	}
	return nil
}

// sealInstruction encrypts the reference of in, or returns why it cannot.
func (c *Connector) sealInstruction(ctx context.Context, in *instruction) *finality.Outcome {
	// One invalid transfer would invalidate the transaction that it shares with others.
	err := in.transfer.Validate()
	if err != nil {
		return finality.NewRefusal(client.CodeInvalidRequest, "%v", err)
	}
	if in.plaintext != nil {
		in.transfer.Reference, err = c.keyring.SealReference(ctx, in.transfer, in.plaintext)
	}
	if err == nil {
		return nil
	}
	failure := finality.NewFailure(client.CodeUnavailable, "%v", err)
	if errors.Is(err, customerdata.ErrNoPayerKey) {
		failure.Code, failure.Reason = finality.CodeNoEncryptionKey, iso20022.ReasonDebtorNotRegistered
	} else if errors.Is(err, customerdata.ErrNoPayeeKey) {
		failure.Code = finality.CodeNoEncryptionKey
	}
	return &failure
}

// findFirstAttempt returns nil if the content of in is not open here and has no position.
func (p *payer) findFirstAttempt(ctx context.Context, in *instruction) (*payment, error) {
	if open := p.findOpenPayment(in.transfer.ID); open != nil && open.fingerprint == in.fingerprint {
		return open, nil
	}
	first, isFound := p.readFirstOutcome(ctx, in.transfer.ID, in.fingerprint)
	switch {
	case first.Code == client.CodeUnavailable:
		return nil, errors.New(first.Detail)
	case !isFound, first.Code == client.CodeIDConflict:
		return nil, nil
	}
	return newFinishedPayment(first), nil
}
