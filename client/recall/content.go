// Package recall asks a payee's firm to return a payment, and answers such requests. Each request or answer is one encrypted
// message, so validators do not see which payment it is about. Its reader therefore checks that link. docs/specification.md has the bytes.
package recall

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Type tells a request from its three answers. Its text form is its name.
type Type uint8

// Types. Values are stored, so they never change.
const (
	TypeRequest  Type = iota // the payer asks for a return, or for the void of a reservation
	TypeAccepted             // the payee agrees. Only its return moves money
	TypeRefused
	TypePending // the payee will answer again
)

var typeNames = []string{"request", "accepted", "refused", "pending"}

func (t Type) String() string {
	if int(t) >= len(typeNames) {
		return fmt.Sprintf("unknown_%d", uint8(t))
	}
	return typeNames[t]
}

// MarshalText implements encoding.TextMarshaler.
func (t Type) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Type) UnmarshalText(text []byte) error {
	index := slices.Index(typeNames, string(text))
	if index < 0 {
		return fmt.Errorf("type %.40q is not one of %v", text, typeNames)
	}
	*t = Type(index)
	return nil
}

// MaxTextBytes bounds Content.Text.
const MaxTextBytes = 2048

// Content is the plaintext of a message.
type Content struct {
	Type Type `json:"type"`
	// PayerFirm and OriginalID are the key of the payment. That of a reservation or queued payment is the key of its start.
	PayerFirm  protocol.FirmID     `json:"payer_firm"`
	OriginalID protocol.TransferID `json:"original_id"`
	// Reason is empty, or an ISO 20022 code such as DUPL or FRAD for a request, and CUST or NOOR for a refusal.
	Reason string `json:"reason,omitzero"`
	Text   string `json:"text,omitzero"`
	// Document is empty, or a Zstandard frame with the camt.056 or camt.029 that a connector was given.
	Document []byte `json:"-"`
}

// GetOriginalKey returns the key of the payment.
func (c *Content) GetOriginalKey() protocol.TransferKey {
	return protocol.TransferKey{Firm: c.PayerFirm, ID: c.OriginalID}
}

// plaintextType follows the types of a payment's plaintext.
const plaintextType = 3

// Code implements codec.Message.
func (c *Content) Code(coder *codec.Coder) {
	coder.Version("recall", plaintextType)
	codec.Uint8(coder, &c.Type)
	codec.Uint16(coder, &c.PayerFirm)
	coder.Fixed(c.OriginalID[:])
	coder.String("reason", &c.Reason, protocol.MaxReferenceBytes)
	coder.String("text", &c.Text, MaxTextBytes)
	codec.Bytes(coder, "document", &c.Document, protocol.MaxReferenceBytes)
}

var reasonPattern = regexp.MustCompile(`^[A-Z0-9]{0,4}$`)

// IsReasonCode reports whether text is valid as Content.Reason.
func IsReasonCode(text string) bool { return reasonPattern.MatchString(text) }

// Validate checks the rules that need no ledger state.
func (c *Content) Validate() error {
	switch {
	case c.Type > TypePending:
		return fmt.Errorf("type is %d, expected 0 to %d", uint8(c.Type), uint8(TypePending))
	case c.OriginalID == (protocol.TransferID{}):
		return errors.New("original_id is zero or missing, expected the transfer ID of the payment")
	case !IsReasonCode(c.Reason):
		return fmt.Errorf("reason is %.40q, expected a code of up to 4 uppercase letters or digits, such as DUPL", c.Reason)
	case len(c.Text) > MaxTextBytes:
		return fmt.Errorf("text has %d bytes, expected at most %d", len(c.Text), MaxTextBytes)
	case !utf8.ValidString(c.Text):
		return errors.New("text is not UTF-8")
	}
	return nil
}

// CheckSender returns an error unless a request is from the payer, and an answer from another firm.
func (c *Content) CheckSender(sender protocol.FirmID) error {
	switch isPayer := sender == c.PayerFirm; {
	case c.Type == TypeRequest && !isPayer:
		return fmt.Errorf("only firm %d can recall its payment, but the sender is firm %d", c.PayerFirm, sender)
	case c.Type != TypeRequest && isPayer:
		return fmt.Errorf("only the payee answers a recall, but the sender is the payer, firm %d", sender)
	}
	return nil
}

// DecodeContent returns the valid content in plaintext.
func DecodeContent(plaintext []byte) (*Content, error) {
	content := new(Content)
	if err := codec.Decode(plaintext, content); err != nil {
		return nil, fmt.Errorf("decode the content: %w", err)
	}
	if err := content.Validate(); err != nil {
		return nil, err
	}
	return content, nil
}
