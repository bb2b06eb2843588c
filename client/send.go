package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

var errZeroID = errors.New("the ID is zero; store an ID from NewTransferID before sending")

// Send signs one transfer, submits it and waits for its outcome. The error is nil only if the transfer
// settled, or was reserved, voided, queued, cancelled or delivered. It wraps ErrOutcomeUnknown if ctx ended after a validator may have accepted the transfer;
// after any other error, this call moved no money.
// Sending an ID again returns its first result. A settlement agent sends protocol.NewFunding and NewDefunding.
// Concurrent calls share a signature, and no call's refusal or cancellation changes the outcome of another.
// If a shared transaction has to be sent again, a transfer with an unknown account or the wrong currency
// can be StatusRejected instead of StatusRefused, because a validator may already hold it.
func (c *Client) Send(ctx context.Context, transfer protocol.Transfer) (Outcome, error) {
	if err := validateTransfer(&transfer); err != nil {
		return Outcome{}, err
	}
	outcomes, err := c.SendAll(ctx, []protocol.Transfer{transfer}, nil)
	return outcomes[0], cmp.Or(err, checkSettled(&outcomes[0]))
}

// SendAll is Send for many transfers, which take positions in any order. It returns an Outcome for each, whose
// TransferIndex is its index in transfers. onOutcome, unless nil, receives each definite outcome as soon as it is
// known, on the caller's goroutine. An invalid transfer is StatusRefused, and no error. The error wraps
// ErrOutcomeUnknown if a transfer is StatusPending, and otherwise reports a failure of the signer.
func (c *Client) SendAll(ctx context.Context, transfers []protocol.Transfer, onOutcome func(index int, outcome Outcome)) ([]Outcome, error) {
	return c.newSendCall(transfers, false).run(ctx, onOutcome)
}

// SendInOrder is SendAll, but the transfers from each account take positions in the order of transfers, except
// for IDs that were sent before. Only one transaction has a fixed order, so each further one that an account
// needs, after 1,024 transfers or 64 KiB, waits for the outcomes of the previous one.
func (c *Client) SendInOrder(ctx context.Context, transfers []protocol.Transfer, onOutcome func(index int, outcome Outcome)) ([]Outcome, error) {
	return c.newSendCall(transfers, true).run(ctx, onOutcome)
}

func validateTransfer(transfer *protocol.Transfer) error {
	if transfer.ID == (protocol.TransferID{}) {
		return errZeroID
	}
	if transfer.Kind == protocol.TransferReturn || transfer.Kind == protocol.TransferLeg {
		return fmt.Errorf("a transfer of kind %s needs SendReturn or SendGroup", transfer.Kind)
	}
	if transfer.Kind.IsLedgerEnding() {
		return fmt.Errorf("only the ledger writes a transfer of kind %s", transfer.Kind)
	}
	return transfer.Validate()
}

// sendCall is one call of SendAll or SendInOrder. The mutex of its bundler guards it.
type sendCall struct {
	bundler  *bundler
	payments []payment
	outcomes []Outcome // parallel to payments
	// sequences has every valid payment.
	sequences []*sequence
	// finished has the indexes of the payments that have ended, and that run has not seen.
	finished []int
	wake     chan struct{}
	// contextErr is set once the call is cancelled. cause adds the latest failure of a validator to it.
	contextErr, cause error
	signerErr         error
}

// payment is one transfer of a sendCall.
type payment struct {
	call      *sendCall
	index     int
	transfer  protocol.Transfer
	byteCount int
	// signingTime and order are those of its first bundle.
	signingTime time.Time
	order       uint64
	// deadline is that of Client.getRetryDeadline.
	deadline protocol.Time
	// mayBeAccepted reports that a validator may hold an earlier bundle with it.
	mayBeAccepted, isFinished bool
}

// sequence has payments that must take positions in order, so at most one bundle has a part of it at a time.
type sequence struct {
	call *sendCall
	// unsigned follow the part in bundle.
	unsigned []*payment
	bundle   *bundle // or nil
	// cancelledBundle is its previous bundle, if another call cancelled that. It then shares the next only with the rest of that one,
	// so that later calls cannot cancel it without end.
	cancelledBundle *bundle
}

func (c *Client) newSendCall(transfers []protocol.Transfer, keepsOrder bool) *sendCall {
	call := &sendCall{
		bundler: &c.bundler, payments: make([]payment, len(transfers)), outcomes: make([]Outcome, len(transfers)), wake: make(chan struct{}, 1),
	}
	byAccount := make(map[protocol.AccountID]*sequence)
	var encoded []byte
	for index, transfer := range transfers {
		added := &call.payments[index]
		*added = payment{call: call, index: index, transfer: transfer}
		call.outcomes[index] = Outcome{TransferIndex: index, Firm: c.config.Firm, ID: transfer.ID, Status: StatusPending}
		if err := validateTransfer(&transfer); err != nil {
			added.finish(Outcome{Status: StatusRefused, Code: ClassifyTransactionError(err), Detail: err.Error()})
			continue
		}
		added.deadline = c.getRetryDeadline(added.getKey())
		var message codec.Message = &added.transfer
		if transfer.Kind != protocol.TransferPlain {
			message = (*protocol.ExtendedTransfer)(&added.transfer)
		}
		encoded = codec.Append(encoded[:0], message)
		// A cancelled call's transfer may be signed after the call has returned.
		added.byteCount, added.transfer.Reference = len(encoded), slices.Clone(transfer.Reference)
		added.transfer.HashLock, added.transfer.Preimage = clonePointer(transfer.HashLock), clonePointer(transfer.Preimage)
		added.transfer.Reservation, added.transfer.QueuedPayment = clonePointer(transfer.Reservation), clonePointer(transfer.QueuedPayment)
		target := byAccount[transfer.Debit]
		if target == nil {
			target = &sequence{call: call}
			call.sequences = append(call.sequences, target)
		}
		if target.unsigned = append(target.unsigned, added); keepsOrder {
			byAccount[transfer.Debit] = target
		}
	}
	return call
}

func clonePointer[T any](value *T) *T {
	if value == nil {
		return nil
	}
	return new(*value)
}

func (call *sendCall) run(ctx context.Context, onOutcome func(int, Outcome)) ([]Outcome, error) {
	b := call.bundler
	b.mutex.Lock()
	if ctx.Err() == nil {
		b.enqueueSequences(call.sequences)
	}
	b.mutex.Unlock()
	done := ctx.Done()
	for openCount := len(call.payments); openCount > 0; {
		select {
		case <-call.wake:
		case <-done:
			done = nil
		}
		b.mutex.Lock()
		if ctx.Err() != nil && call.contextErr == nil {
			b.cancelCall(call, ctx.Err())
		}
		finished := call.finished
		call.finished = nil
		b.mutex.Unlock()
		openCount -= len(finished)
		for _, index := range finished {
			if onOutcome != nil && call.outcomes[index].Status != StatusPending {
				onOutcome(index, call.outcomes[index])
			}
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.client.mutex.Lock()
	defer b.client.mutex.Unlock()
	for index := range call.outcomes {
		b.client.recordReturnedOutcome(&call.outcomes[index])
	}
	if slices.ContainsFunc(call.outcomes, func(outcome Outcome) bool { return outcome.Status == StatusPending }) {
		return call.outcomes, fmt.Errorf("%w: %w", ErrOutcomeUnknown, call.cause)
	}
	return call.outcomes, call.signerErr
}

// finish ends the payment, unless it has ended. The outcome may be StatusPending.
func (p *payment) finish(report Outcome) {
	if p.isFinished {
		return
	}
	outcome := &p.call.outcomes[p.index]
	report.TransactionIndex, report.TransferIndex, report.Firm, report.ID = 0, p.index, outcome.Firm, outcome.ID
	*outcome, p.isFinished = report, true
	p.call.finished = append(p.call.finished, p.index)
	sendSignal(p.call.wake)
}

// abandon ends a payment that is not sent again. Its outcome is refusal, unless a validator may hold its ID.
func (p *payment) abandon(refusal Outcome, cause error) {
	c := p.call.bundler.client
	c.mutex.Lock()
	mayBeAccepted := p.mayBeAccepted || c.unresolved[p.getKey()].acceptedCount > 0
	c.mutex.Unlock()
	if mayBeAccepted {
		p.call.cause = cmp.Or(p.call.cause, cause)
		p.finish(Outcome{Status: StatusPending})
	} else {
		p.finish(refusal)
	}
}

func (p *payment) getKey() protocol.TransferKey {
	return protocol.TransferKey{Firm: p.call.bundler.client.config.Firm, ID: p.transfer.ID}
}
