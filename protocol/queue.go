package protocol

import (
	"errors"
	"fmt"
)

// A queueable transfer settles at once if it can. Otherwise it becomes a queued payment, which is a pending transfer like a
// reservation. Its ending is the payer's cancellation, or the ledger's settlement or discard.

// Limits of queues. They are consensus rules.
const (
	// MaxSettlements bounds the queued payments that one block examines, and so those that it settles. It is a part of MaxLedgerEntries.
	MaxSettlements = 1 << 10
	// MaxOrderedPayments bounds the normal payments of an account that keep their order. With more, they settle in any order, because
	// a gridlock of deep ordered queues can need more than MaxSettlements payments to resolve. See journal/decisions/queues.md.
	MaxOrderedPayments = 32
	// MaxQueuedAmount bounds the amount of a queueable transfer, so that no sum of one block's settlements overflows.
	MaxQueuedAmount Amount = 1 << 50
)

// Priority orders the queued payments of an account. Its text form is its name.
type Priority uint8

// Priorities. Values are signed and hashed, so they never change.
const (
	PriorityNormal Priority = iota // settles after the urgent payments, in order of position up to MaxOrderedPayments
	PriorityUrgent                 // settles first, in order of position
	PriorityLow                    // settles after the ordered payments, in any order
)

var priorityNames = []string{"urgent", "low"}

func (p Priority) String() string {
	if p == PriorityNormal {
		return "normal"
	}
	return formatEnum(priorityNames, p)
}

// MarshalText implements encoding.TextMarshaler.
func (p Priority) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Priority) UnmarshalText(text []byte) error {
	for _, priority := range ListPriorities() {
		if string(text) == priority.String() {
			*p = priority
			return nil
		}
	}
	return fmt.Errorf("priority %.40q is not one of %v", text, ListPriorities())
}

// ListPriorities returns all priorities, the highest first.
func ListPriorities() [3]Priority { return [...]Priority{PriorityUrgent, PriorityNormal, PriorityLow} }

// NewQueueable returns a transfer that settles payment at once, or else waits in the queue of its debit account until deadline.
func NewQueueable(payment Transfer, deadline Time, priority Priority) Transfer {
	payment.Kind, payment.QueueUntil, payment.Priority = TransferQueueable, deadline, priority
	return payment
}

// NewCancellation returns the payer's transfer that removes queued from its queue.
func NewCancellation(id TransferID, queued *Transfer) Transfer {
	return Transfer{
		ID: id, Debit: queued.Debit, Credit: queued.Credit, Currency: queued.Currency, Amount: queued.Amount,
		Kind: TransferCancellation, QueuedPayment: new(queued.ID),
	}
}

// ConcernsQueue reports whether a transfer of this kind can start or end a queued payment.
func (k TransferKind) ConcernsQueue() bool {
	return k == TransferQueueable || k == TransferCancellation || k == TransferSettlement || k == TransferDiscard
}

func (t *Transfer) validateQueueFields() error {
	switch isQueueable := t.Kind == TransferQueueable; {
	case isQueueable && t.QueueUntil <= 0:
		return fmt.Errorf("queue_until_ms is %d, expected a time after 1970", t.QueueUntil)
	case isQueueable && t.Amount > MaxQueuedAmount:
		return fmt.Errorf("amount is %d, expected at most %d with queue_until_ms", t.Amount, MaxQueuedAmount)
	case t.Priority > PriorityLow:
		return fmt.Errorf("priority is %d, expected 0 to %d", uint8(t.Priority), uint8(PriorityLow))
	case !isQueueable && (t.QueueUntil != 0 || t.Priority != PriorityNormal):
		return errors.New("queue_until_ms and priority need kind queueable")
	case (t.QueuedPayment != nil) != (t.Kind == TransferCancellation):
		return errors.New("queued_payment must be set for kind cancellation, and for no other")
	}
	return nil
}
