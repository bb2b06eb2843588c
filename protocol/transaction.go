package protocol

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Errors of transaction decoding, for use with errors.Is.
var (
	ErrWrongNetwork    = errors.New("transaction is for another network")
	ErrInvalidAmount   = errors.New("amount must be from 1 to 9223372036854775807 minor units")
	ErrInvalidCurrency = errors.New("currency must be three uppercase letters")
	ErrSameAccount     = errors.New("debit and credit accounts are the same")
)

// Transfer moves Amount from Debit to Credit.
type Transfer struct {
	ID       TransferID `json:"id"`
	Debit    AccountID  `json:"debit_account"`
	Credit   AccountID  `json:"credit_account"`
	Currency Currency   `json:"currency"`
	// Kind and the Priority of a queueable transfer follow Currency, whose padding they fill.
	Kind      TransferKind `json:"kind,omitzero"`
	Priority  Priority     `json:"priority,omitzero"`
	Amount    Amount       `json:"amount"`
	Reference []byte       `json:"reference,omitempty"`
	// ReturnOf is the ID in the GetPaymentKey of a return's original, which belongs to the firm of Credit.
	ReturnOf *TransferID `json:"return_of,omitempty"`
	Group    *GroupLink  `json:"group,omitempty"`
	// ReserveUntil is the last ledger time at which a reservation can be posted. With HashLock, the post needs its Preimage.
	ReserveUntil Time  `json:"reserve_until_ms,omitzero"`
	HashLock     *Hash `json:"hash_lock,omitempty"`
	// Reservation is the ID of the reservation that a post or void ends, which belongs to the firm of Debit.
	Reservation *TransferID `json:"reservation,omitempty"`
	Preimage    *Preimage   `json:"preimage,omitempty"`
	// QueueUntil is the last ledger time at which a queueable transfer can settle.
	QueueUntil Time `json:"queue_until_ms,omitzero"`
	// QueuedPayment is the ID of the queued payment that a cancellation ends.
	QueuedPayment *TransferID `json:"queued_payment,omitempty"`
}

// Code implements codec.Message for the fields of a plain transfer. ExtendedTransfer codes all of them.
func (t *Transfer) Code(c *codec.Coder) {
	c.Fixed(t.ID[:])
	codec.Uint64(c, &t.Debit)
	codec.Uint64(c, &t.Credit)
	c.Fixed(t.Currency[:])
	codec.Uint64(c, &t.Amount)
	codec.Bytes(c, "reference", &t.Reference, MaxReferenceBytes)
}

// Validate checks the rules that need no ledger state.
func (t *Transfer) Validate() error {
	switch {
	case t.Amount <= 0 && t.Kind != TransferMessage:
		return fmt.Errorf("%w, got %d", ErrInvalidAmount, t.Amount)
	case !t.Currency.IsValid():
		return fmt.Errorf("%w, got %q", ErrInvalidCurrency, t.Currency.String())
	case t.Debit == t.Credit:
		return fmt.Errorf("%w: %s", ErrSameAccount, t.Debit)
	case len(t.Reference) > MaxReferenceBytes:
		return &codec.LimitError{Field: "reference", Length: len(t.Reference), Limit: MaxReferenceBytes}
	}
	return t.validateKind()
}

// Transaction is one or more transfers, or one operation, under one signature of Firm.
type Transaction struct {
	NetworkTag  [4]byte
	Firm        FirmID
	PublicKey   PublicKey // a payment key for Transfers, an administration key for Operation
	Expiry      Time      // a block with a later timestamp gives the transaction no position
	Transfers   []Transfer
	Operation   *Operation   // present exactly when Transfers is empty
	Attachments *Attachments // for returns and legs
	Predecessor *Predecessor // or nil
	Signature   Signature

	// Encoded is the canonical encoding. Sign, ParseTransaction and ParseBatch set it.
	Encoded []byte
}

// Code implements codec.Message.
func (t *Transaction) Code(c *codec.Coder) {
	format := t.codeFormat(c)
	c.Fixed(t.NetworkTag[:])
	codec.Uint16(c, &t.Firm)
	c.Fixed(t.PublicKey[:])
	codec.Uint64(c, &t.Expiry)
	if format == ExtendedFormatVersion {
		t.codeExtendedBody(c)
		c.Fixed(t.Signature[:])
		return
	}
	codec.List(c, "transfers", &t.Transfers, MaxTransactionTransfers, (*Transfer).Code)
	if len(t.Transfers) == 0 {
		if c.IsDecoding() {
			t.Operation = new(Operation)
		}
		if t.Operation != nil {
			t.Operation.Code(c)
		}
	}
	c.Fixed(t.Signature[:])
}

// SigningDigest returns the message that Signature covers: all of Encoded before the signature.
func (t *Transaction) SigningDigest(network Network) Hash {
	return network.Digest("transaction", t.Encoded[:len(t.Encoded)-len(t.Signature)])
}

// Sign sets NetworkTag, PublicKey, Signature and Encoded. The signer must hold an Ed25519 key.
func (t *Transaction) Sign(network Network, signer crypto.Signer) (err error) {
	if t.PublicKey, err = GetSignerKey(signer); err != nil {
		return err
	}
	t.NetworkTag = network.Tag()
	t.Encoded = codec.Append(make([]byte, 0, t.computePlainLength()), t)
	if err := t.validate(network); err != nil {
		return err
	}
	if t.Signature, err = SignDigest(signer, t.SigningDigest(network)); err != nil {
		return err
	}
	copy(t.Encoded[len(t.Encoded)-len(t.Signature):], t.Signature[:])
	return nil
}

// computePlainLength returns the length of the encoding if the transaction has plain transfers, and otherwise a lower bound.
func (t *Transaction) computePlainLength() int {
	const envelopeBytes, transferBytes = 113, 45
	length := envelopeBytes
	for index := range t.Transfers {
		length += transferBytes + len(t.Transfers[index].Reference)
	}
	return length
}

// EntryCount returns the number of positions that the transaction can take.
func (t *Transaction) EntryCount() int { return max(len(t.Transfers), 1) }

// EntryKey returns the key of the transfer at index, or of the operation.
func (t *Transaction) EntryKey(index int) TransferKey {
	if t.Operation != nil {
		return TransferKey{Firm: t.Firm, ID: t.Operation.ID}
	}
	transfer := &t.Transfers[index]
	if transfer.Kind == TransferLeg {
		return TransferKey{Firm: transfer.Debit.Firm(), ID: transfer.ID}
	}
	return TransferKey{Firm: t.Firm, ID: transfer.ID}
}

func (t *Transaction) validate(network Network) error {
	switch {
	case len(t.Encoded) > MaxTransactionBytes:
		return &codec.LimitError{Field: "transaction", Length: len(t.Encoded), Limit: MaxTransactionBytes}
	case len(t.Transfers) > MaxTransactionTransfers:
		return &codec.LimitError{Field: "transfers", Length: len(t.Transfers), Limit: MaxTransactionTransfers}
	case t.Operation != nil && len(t.Operation.Payload) > maxOperationPayloadBytes:
		return &codec.LimitError{Field: "operation payload", Length: len(t.Operation.Payload), Limit: maxOperationPayloadBytes}
	case t.NetworkTag != network.Tag():
		return fmt.Errorf("%w: its genesis hash starts with %x, expected %x", ErrWrongNetwork, t.NetworkTag, network.Tag())
	case (t.Operation == nil) == (len(t.Transfers) == 0):
		return errors.New("transaction must have either transfers or one operation")
	}
	for index := range t.Transfers {
		if err := t.Transfers[index].Validate(); err != nil {
			return fmt.Errorf("transfer %d: %w", index, err)
		}
	}
	return cmp.Or(t.validatePredecessor(), t.validateKinds(network))
}

// ParseTransaction decodes data and checks every stateless rule except the signature.
// The result aliases data.
func ParseTransaction(network Network, data []byte) (*Transaction, error) {
	transaction := &Transaction{Encoded: data}
	if err := codec.Decode(data, transaction); err != nil {
		return nil, fmt.Errorf("decode transaction: %w", err)
	}
	if err := transaction.validate(network); err != nil {
		return nil, err
	}
	return transaction, nil
}

// GetSignerKey returns the Ed25519 public key of signer.
func GetSignerKey(signer crypto.Signer) (PublicKey, error) {
	key, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(key) != ed25519.PublicKeySize {
		return PublicKey{}, fmt.Errorf("signer has a key of type %T, expected ed25519.PublicKey", signer.Public())
	}
	return PublicKey(key), nil
}

// SignDigest returns the pure Ed25519 signature whose message is digest.
func SignDigest(signer crypto.Signer, digest Hash) (Signature, error) {
	signature, err := signer.Sign(rand.Reader, digest[:], crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("sign digest: %w", err)
	}
	if len(signature) != ed25519.SignatureSize {
		return Signature{}, fmt.Errorf("signer returned %d bytes, expected %d", len(signature), ed25519.SignatureSize)
	}
	return Signature(signature), nil
}
