package protocol

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A reservation is a pending transfer: it has a position and a deadline, and has not moved money. Exactly one later entry, its
// ending, ends it: a post, a void or a release.

// Limits of pending transfers. They are consensus rules.
const (
	// MaxPendingMillis bounds the time from a pending transfer's block to its deadline.
	MaxPendingMillis = 31 * MaxQueuedMillis
	// MaxQueuedMillis replaces it for a queued payment. The feeds read that when it settles, so it must be among the blocks that a
	// validator keeps by default. Otherwise any payer could make its payee's feed depend on the archive.
	MaxQueuedMillis = 24 * 60 * 60 * 1000
	// MaxFirmReservations bounds the open reservations of one payer, and also its queued payments.
	MaxFirmReservations = 1 << 20
	// MaxLedgerEntries bounds the entries that the ledger itself writes in one block. They are a part of the block's entry limit.
	MaxLedgerEntries = 1 << 14
)

// Preimage is the secret that opens a hash lock. Its text form is that of a Hash.
type Preimage = Hash

// ComputeHashLock returns the SHA-256 of preimage. It has no tag, so that other ledgers can lock on the same value.
func ComputeHashLock(preimage Preimage) Hash { return sha256.Sum256(preimage[:]) }

// NewReservation returns a transfer that reserves the amount of payment until deadline. hashLock may be nil.
func NewReservation(payment Transfer, deadline Time, hashLock *Hash) Transfer {
	payment.Kind, payment.ReserveUntil, payment.HashLock = TransferReservation, deadline, hashLock
	return payment
}

// NewPost returns the payee's transfer that settles amount of reservation, and releases the rest. preimage may be nil.
func NewPost(id TransferID, reservation *Transfer, amount Amount, preimage *Preimage) Transfer {
	post := NewVoid(id, reservation)
	post.Kind, post.Amount, post.Preimage = TransferPost, amount, preimage
	return post
}

// NewVoid returns the payee's transfer that releases all of reservation.
func NewVoid(id TransferID, reservation *Transfer) Transfer {
	return Transfer{
		ID: id, Debit: reservation.Debit, Credit: reservation.Credit, Currency: reservation.Currency, Amount: reservation.Amount,
		Kind: TransferVoid, Reservation: new(reservation.ID),
	}
}

// IsAnswer reports whether the firm of the credit account signs a transfer of this kind, to end a reservation.
func (k TransferKind) IsAnswer() bool { return k == TransferPost || k == TransferVoid }

// NeedsReservations reports whether a transfer of this kind needs Rules.AllowsReservations.
func (k TransferKind) NeedsReservations() bool {
	return k == TransferReservation || k.IsAnswer() || k == TransferRelease || k.ConcernsQueue()
}

// IsSignedEnding reports whether a firm signs a transfer of this kind to end a pending transfer.
func (k TransferKind) IsSignedEnding() bool { return k.IsAnswer() || k == TransferCancellation }

// IsLedgerEnding reports whether only the ledger writes a transfer of this kind. It has the ID of the pending transfer that it ends.
func (k TransferKind) IsLedgerEnding() bool {
	return k == TransferRelease || k == TransferSettlement || k == TransferDiscard
}

// GetDeadline returns the last ledger time at which a reservation or queueable transfer can settle, and 0 for any other.
func (t *Transfer) GetDeadline() Time { return cmp.Or(t.ReserveUntil, t.QueueUntil) }

// GetMaxPendingMillis returns the longest time from the block of a reservation or queueable transfer to its deadline.
func (k TransferKind) GetMaxPendingMillis() Time {
	if k == TransferQueueable {
		return MaxQueuedMillis
	}
	return MaxPendingMillis
}

// GetPaymentKey returns the key under which the payer started the payment that t is, or that t ends. t must debit a firm's account.
func (t *Transfer) GetPaymentKey() TransferKey {
	return TransferKey{Firm: t.Debit.Firm(), ID: *cmp.Or(t.Reservation, t.QueuedPayment, &t.ID)}
}

// GetOwner returns the firm to which the ID of t belongs. t must not be of a settlement agent.
func (t *Transfer) GetOwner() FirmID {
	if t.Kind.IsAnswer() {
		return t.Credit.Firm()
	}
	return t.Debit.Firm()
}

// codePendingFields codes the fields that follow a kind for which NeedsReservations holds.
func (t *ExtendedTransfer) codePendingFields(c *codec.Coder) {
	switch t.Kind {
	case TransferReservation:
		codec.Uint64(c, &t.ReserveUntil)
		codeOptionalHash(c, &t.HashLock)
	case TransferPost:
		codeRequiredID(c, &t.Reservation)
		codeOptionalHash(c, &t.Preimage)
	case TransferVoid:
		codeRequiredID(c, &t.Reservation)
	case TransferQueueable:
		codec.Uint64(c, &t.QueueUntil)
		codec.Uint8(c, &t.Priority)
	case TransferCancellation:
		codeRequiredID(c, &t.QueuedPayment)
	default:
	}
}

// codeRequiredID encodes nil as the zero ID.
func codeRequiredID(c *codec.Coder, field **TransferID) {
	id := cmp.Or(*field, new(TransferID))
	if c.Fixed(id[:]); c.IsDecoding() {
		*field = id
	}
}

func codeOptionalHash(c *codec.Coder, hash **Hash) { codec.Optional(c, hash, (*Hash).Code) }

func (t *Transfer) validateReservationFields() error {
	switch {
	case t.Kind == TransferReservation && t.ReserveUntil <= 0:
		return fmt.Errorf("reserve_until_ms is %d, expected a time after 1970", t.ReserveUntil)
	case t.Kind != TransferReservation && (t.ReserveUntil != 0 || t.HashLock != nil):
		return errors.New("reserve_until_ms and hash_lock need kind reservation")
	case (t.Reservation != nil) != t.Kind.IsAnswer():
		return errors.New("reservation must be set for kinds post and void, and for no other")
	case t.Kind != TransferPost && t.Preimage != nil:
		return errors.New("preimage needs kind post")
	case t.Kind.IsLedgerEnding() && len(t.Reference) > 0:
		return fmt.Errorf("a %s has no reference", t.Kind)
	}
	return t.validateQueueFields()
}

// DeriveLedgerSalt returns the salt of the entry at position, which the ledger itself wrote. genesisSalt is that of the members'
// genesis state, which outsiders never see.
func DeriveLedgerSalt(network Network, genesisSalt Hash, position Position) Hash {
	return network.Digest("ledger-salt", genesisSalt[:], binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, position.Height), position.Index))
}
