// Package customerdata encodes, encrypts and reads the payer's data in a transfer's reference, with the keys that firms publish.
package customerdata

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// The first byte of an envelope's plaintext.
const (
	contentDetails = 1 // the encoding of codeDetails follows
	contentMessage = 2 // a Zstandard frame follows, with an ISO 20022 document of one transaction
)

// MaxMessageBytes bounds the document of one transaction before compression.
const MaxMessageBytes = 64 << 10

// The constructors fail only for invalid options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(MaxMessageBytes))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxMessageBytes))
)

// Content is what a transfer's reference says.
type Content struct {
	Details iso20022.Details
	// Document and its transaction are set if the payment was sent as an ISO 20022 message.
	Document    []byte
	Transaction *iso20022.Transaction
	// Recall is the only field that is set for a message.
	Recall *recall.Content
	// OriginalErr is set by checkDeliveredMessage for a return that identifies its original, and may misstate a part of it.
	OriginalErr error
	// IsUnreadable is set by keyring.ReadContentOrNothing, and NeedsKey if another connector of the firm may read it.
	IsUnreadable, NeedsKey bool
}

func codeDetails(details *iso20022.Details) codec.Func {
	return func(c *codec.Coder) {
		for _, field := range []*string{
			&details.EndToEndID, &details.Debtor.Name, &details.Debtor.Account, &details.Debtor.Address,
			&details.Creditor.Name, &details.Creditor.Account, &details.Creditor.Address, &details.Remittance,
		} {
			c.String("detail", field, protocol.MaxReferenceBytes)
		}
	}
}

// appendDetails returns a copy of prefix that ends with details.
func appendDetails(prefix []byte, details *iso20022.Details) []byte {
	const typicalPartyBytes = 160
	return codec.Append(append(make([]byte, 0, len(prefix)+typicalPartyBytes+len(details.Remittance)), prefix...), codeDetails(details))
}

// EncodeDetails returns the plaintext of details, or nil if they are empty.
func EncodeDetails(details *iso20022.Details) []byte {
	if *details == (iso20022.Details{}) {
		return nil
	}
	return appendDetails([]byte{contentDetails}, details)
}

func EncodeMessage(document []byte) ([]byte, error) {
	frame, err := compressDocument(document, envelope.MaxPlaintextBytes-1)
	if err != nil {
		return nil, err
	}
	return append([]byte{contentMessage}, frame...), nil
}

func compressDocument(document []byte, maxFrameBytes int) ([]byte, error) {
	if len(document) > MaxMessageBytes {
		return nil, fmt.Errorf("the message of this transaction has %d bytes, expected at most %d", len(document), MaxMessageBytes)
	}
	frame := compressor.EncodeAll(document, nil)
	if len(frame) > maxFrameBytes {
		return nil, fmt.Errorf("the message of this transaction compresses to %d bytes, expected at most %d", len(frame), maxFrameBytes)
	}
	return frame, nil
}

func decompressDocument(frame []byte) ([]byte, *iso20022.Message, error) {
	document, err := decompressor.DecodeAll(frame, nil)
	if err != nil {
		return nil, nil, fmt.Errorf("decompress the message: %w", err)
	}
	message, err := iso20022.Parse(document)
	return document, message, err
}

// IsTooLargeInEveryForm reports whether the size of transaction is so far above the limits of EncodeMessage that no
// other formatting or group header can bring it within them.
func IsTooLargeInEveryForm(transaction *iso20022.Transaction) bool {
	form := transaction.EncodeCanonicalForm()
	return len(form) > 2*MaxMessageBytes || len(compressor.EncodeAll(form, nil)) > 2*envelope.MaxPlaintextBytes
}

func DecodeContent(plaintext []byte) (*Content, error) {
	decoded := new(Content)
	switch {
	case len(plaintext) == 0:
		return nil, errors.New("the plaintext is empty")
	case plaintext[0] == contentDetails:
		return decoded, codec.Decode(plaintext[1:], codeDetails(&decoded.Details))
	case plaintext[0] != contentMessage:
		return nil, fmt.Errorf("the plaintext has the unknown type %d", plaintext[0])
	}
	document, message, err := decompressDocument(plaintext[1:])
	if err != nil {
		return nil, err
	}
	if len(message.Transactions) != 1 || !message.Kind.IsPayment() {
		return nil, fmt.Errorf("the message is a %s of %d transactions, expected one payment", message.Kind, len(message.Transactions))
	}
	decoded.Document, decoded.Transaction = document, message.Transactions[0]
	decoded.Details = decoded.Transaction.GetDetails()
	return decoded, nil
}

// ReadContent returns the content of transfer's reference. A reference that another client sent in the clear is
// remittance text, unless transfer is a message.
func (k *Keyring) ReadContent(ctx context.Context, transfer *protocol.Transfer) (*Content, error) {
	if !envelope.IsEnvelope(transfer.Reference) && transfer.Kind != protocol.TransferMessage {
		return &Content{Details: iso20022.Details{Remittance: strings.ToValidUTF8(string(transfer.Reference), "\ufffd")}}, nil
	}
	plaintext, err := k.openReference(ctx, *transfer)
	if err != nil {
		return nil, err
	}
	var decoded *Content
	if transfer.Kind == protocol.TransferMessage {
		decoded = new(Content)
		decoded.Recall, err = recall.DecodeContent(plaintext)
	} else {
		decoded, err = DecodeContent(plaintext)
	}
	if err != nil {
		return nil, &UnreadableError{err}
	}
	return decoded, nil
}

// Fingerprint is equal for a payment and its retry, whose ciphertexts differ.
type Fingerprint = [sha256.Size]byte

// ComputeFingerprint omits the accounts of a message, so that a retry is recognized after a change of the routing table.
// It omits the reason of a void.
func ComputeFingerprint(transfer protocol.Transfer, payload *Content) Fingerprint {
	if transfer.Kind.IsSignedEnding() {
		payload = new(Content)
	} else if payload.Recall != nil {
		return ComputeRecallFingerprint(payload.Recall)
	} else if payload.Transaction != nil {
		return payload.Transaction.ComputeDigest()
	}
	transfer.Reference = nil
	contentHash := protocol.HashTransfer(protocol.Network{}, 0, &transfer)
	return sha256.Sum256(appendDetails(contentHash[:], &payload.Details))
}

// ReadContentOrNothing returns an empty content for a reference that can never be read.
func (k *Keyring) ReadContentOrNothing(ctx context.Context, transfer *protocol.Transfer) (*Content, error) {
	payload, err := k.ReadContent(ctx, transfer)
	if _, isUnreadable := errors.AsType[*UnreadableError](err); isUnreadable {
		return &Content{IsUnreadable: true, NeedsKey: errors.Is(err, envelope.ErrUnknownKey)}, nil
	}
	return payload, err
}
