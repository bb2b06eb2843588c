// Package queues converts the requests that queue a payment, in JSON and ISO 20022, and describes how a queued payment has ended.
package queues

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Terms are the fields, or the query parameters, that let a payment wait for funds.
type Terms struct {
	QueueUntil pending.Deadline   `json:"queue_until,omitzero"`
	Priority   *protocol.Priority `json:"priority,omitzero"`
}

// Check refuses a priority without a deadline.
func (t Terms) Check() error {
	if t.QueueUntil == 0 && t.Priority != nil {
		return errors.New("priority needs queue_until")
	}
	return nil
}

// Apply makes payment queueable, unless t is the zero value.
func (t Terms) Apply(payment *protocol.Transfer) error {
	switch {
	case t.QueueUntil == 0:
		return t.Check()
	case payment.Kind != protocol.TransferPlain:
		return fmt.Errorf("a payment of kind %s cannot have queue_until", payment.Kind)
	}
	*payment = protocol.NewQueueable(*payment, protocol.Time(t.QueueUntil), *cmp.Or(t.Priority, new(protocol.PriorityNormal)))
	return payment.Validate()
}

// ApplyToMessage is Apply for the payment of transaction, whose own deadline, unless 0, may be earlier. Each reason is temporary, because t
// is no part of the message, which another request may send with other terms.
func (t Terms) ApplyToMessage(payment *protocol.Transfer, transaction *iso20022.Transaction, messageDeadline protocol.Time, now time.Time, roundInterval time.Duration) *iso20022.Reason {
	if messageDeadline != 0 {
		t.QueueUntil = min(t.QueueUntil, pending.Deadline(messageDeadline))
	}
	if t.Priority == nil && transaction.IsUrgent() {
		t.Priority = new(protocol.PriorityUrgent)
	}
	if err := pending.CheckDeadline(protocol.TransferQueueable, protocol.Time(t.QueueUntil), now, roundInterval); err != nil {
		return iso20022.NewTemporaryReason(iso20022.ReasonDeadlinePassed, "%v", err)
	}
	if err := t.Apply(payment); err != nil {
		return iso20022.NewTemporaryReason(iso20022.ReasonAmountNotAllowed, "%v", err)
	}
	return nil
}

// DescribeEnding returns the final status of the queued payment that ending ends.
func DescribeEnding(ending *client.TransferRecord) (iso20022.StatusCode, *iso20022.Reason) {
	switch {
	case ending.Status == client.StatusSettled:
		return iso20022.StatusSettled, nil
	case ending.Status == client.StatusTimedOut:
		return iso20022.StatusRejected, iso20022.NewReason(iso20022.ReasonDeadlinePassed, "the payment was still queued at its deadline")
	case ending.Transfer.Kind == protocol.TransferDiscard:
		return iso20022.StatusRejected, iso20022.NewReason(iso20022.ReasonCancelled, "the key that signed the queued payment was revoked")
	}
	return iso20022.StatusRejected, iso20022.NewReason(iso20022.ReasonCancelled, "the payer cancelled the queued payment")
}

// CompareTurns orders queued payments by account, and then as their queue does. It leaves those of one priority to their positions.
func CompareTurns(left, right *protocol.Transfer) int {
	priorities := protocol.ListPriorities()
	return cmp.Or(cmp.Compare(left.Debit, right.Debit), cmp.Compare(slices.Index(priorities[:], left.Priority), slices.Index(priorities[:], right.Priority)))
}
