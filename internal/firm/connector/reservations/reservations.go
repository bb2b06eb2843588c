// Package reservations converts the JSON requests that start and answer reservations to transfers.
package reservations

import (
	"errors"
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// MaxReasonLength bounds the characters of a void's reason.
const MaxReasonLength = 500

// Terms are the fields that make a payment a reservation.
type Terms struct {
	ReserveUntil pending.Deadline `json:"reserve_until,omitzero"`
	HashLock     *protocol.Hash   `json:"hash_lock,omitzero"`
}

// GetTerms returns the zero value for a transfer that is no reservation.
func GetTerms(transfer *protocol.Transfer) Terms {
	return Terms{ReserveUntil: pending.Deadline(transfer.ReserveUntil), HashLock: transfer.HashLock}
}

// Apply makes payment a reservation, unless t is the zero value.
func (t Terms) Apply(payment *protocol.Transfer) error {
	switch {
	case t == Terms{}:
		return nil
	case t.ReserveUntil == 0:
		return errors.New("hash_lock needs reserve_until")
	case payment.Kind != protocol.TransferPlain:
		return fmt.Errorf("a payment of kind %s cannot have reserve_until", payment.Kind)
	}
	*payment = protocol.NewReservation(*payment, protocol.Time(t.ReserveUntil), t.HashLock)
	return nil
}

// Answer is a payee's decision about a reservation.
type Answer struct {
	// Kind is protocol.TransferPost or protocol.TransferVoid.
	Kind protocol.TransferKind
	// Amount is that of a post. 0 stands for the reservation's.
	Amount   protocol.Amount
	Preimage *protocol.Preimage
	// Reason explains a void to the payer.
	Reason string
	// Key tells a new attempt from the retry of a rejected one. It may be empty.
	Key string
}

// BuildTransfer returns the answer's transfer without its reference, or why the ledger would always reject it. deriveID gets the
// fields that are equal in a retry. They omit the reason, which validators could otherwise guess from the ID.
func (a *Answer) BuildTransfer(reservation *protocol.Transfer, deriveID func(fields ...string) protocol.TransferID) (protocol.Transfer, error) {
	transfer := protocol.NewVoid(protocol.TransferID{}, reservation)
	if a.Kind == protocol.TransferPost {
		amount := a.Amount
		if amount == 0 {
			amount = reservation.Amount
		}
		transfer = protocol.NewPost(transfer.ID, reservation, amount, a.Preimage)
	}
	transfer.ID = deriveID(a.Kind.String(), strconv.Itoa(int(reservation.Debit.Firm())), reservation.ID.String(), strconv.FormatInt(int64(transfer.Amount), 10), a.Key)
	switch length := utf8.RuneCountInString(a.Reason); {
	case length > MaxReasonLength:
		return transfer, fmt.Errorf("reason has %d characters, expected at most %d", length, MaxReasonLength)
	case a.Kind == protocol.TransferVoid:
	case transfer.Amount > reservation.Amount:
		return transfer, errors.New("amount exceeds the reserved amount")
	case reservation.HashLock == nil && a.Preimage != nil:
		return transfer, errors.New("the reservation has no hash_lock, so the post takes no preimage")
	case reservation.HashLock != nil && a.Preimage == nil:
		return transfer, errors.New("the reservation has a hash_lock, so the post needs preimage")
	case reservation.HashLock != nil && protocol.ComputeHashLock(*a.Preimage) != *reservation.HashLock:
		return transfer, errors.New("the SHA-256 of the 32 bytes of preimage is not the reservation's hash_lock")
	}
	return transfer, nil
}

// IsEndingDue reports whether an answer with result shows that its reservation has ended, or that only its release can follow.
func IsEndingDue(result protocol.Result) bool {
	return result == protocol.ResultSettled || result == protocol.ResultVoided || result == protocol.ResultUnknownReservation || result == protocol.ResultDeadlinePassed
}
