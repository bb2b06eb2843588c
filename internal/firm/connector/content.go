package connector

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/klauspost/compress/zstd"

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

// maxMessageBytes bounds the document of one transaction before compression.
const maxMessageBytes = 64 << 10

// The constructors fail only for invalid options.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxMessageBytes))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxMessageBytes))
)

// content is what a transfer's reference says.
type content struct {
	details iso20022.Details
	// document and its transaction are set if the payment was sent as an ISO 20022 message.
	document    []byte
	transaction *iso20022.Transaction
	// originalErr is set by checkDeliveredMessage for a return that identifies its original, and may misstate a part of it.
	originalErr error
	// isUnreadable is set by keyring.readContentOrNothing, and needsKey if another connector of the firm may read it.
	isUnreadable, needsKey bool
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

// encodeDetails returns the plaintext of details, or nil if they are empty.
func encodeDetails(details *iso20022.Details) []byte {
	if *details == (iso20022.Details{}) {
		return nil
	}
	return appendDetails([]byte{contentDetails}, details)
}

func encodeMessage(document []byte) ([]byte, error) {
	if len(document) > maxMessageBytes {
		return nil, fmt.Errorf("the message of this transaction has %d bytes, expected at most %d", len(document), maxMessageBytes)
	}
	plaintext := compressor.EncodeAll(document, []byte{contentMessage})
	if len(plaintext) > envelope.MaxPlaintextBytes {
		return nil, fmt.Errorf("the message of this transaction compresses to %d bytes, expected at most %d", len(plaintext), envelope.MaxPlaintextBytes)
	}
	return plaintext, nil
}

// isTooLargeInEveryForm reports whether the size of transaction is so far above the limits of encodeMessage that no
// other formatting or group header can bring it within them.
func isTooLargeInEveryForm(transaction *iso20022.Transaction) bool {
	form := transaction.EncodeCanonicalForm()
	return len(form) > 2*maxMessageBytes || len(compressor.EncodeAll(form, nil)) > 2*envelope.MaxPlaintextBytes
}

func decodeContent(plaintext []byte) (*content, error) {
	decoded := new(content)
	switch {
	case len(plaintext) == 0:
		return nil, errors.New("the plaintext is empty")
	case plaintext[0] == contentDetails:
		return decoded, codec.Decode(plaintext[1:], codeDetails(&decoded.details))
	case plaintext[0] != contentMessage:
		return nil, fmt.Errorf("the plaintext has the unknown type %d", plaintext[0])
	}
	var err error
	if decoded.document, err = decompressor.DecodeAll(plaintext[1:], nil); err != nil {
		return nil, fmt.Errorf("decompress the message: %w", err)
	}
	message, err := iso20022.Parse(decoded.document)
	if err != nil {
		return nil, err
	}
	if len(message.Transactions) != 1 || !message.Kind.IsPayment() {
		return nil, fmt.Errorf("the message is a %s of %d transactions, expected one payment", message.Kind, len(message.Transactions))
	}
	decoded.transaction = message.Transactions[0]
	decoded.details = decoded.transaction.GetDetails()
	return decoded, nil
}

// readContent returns the content of transfer's reference. A reference that another client sent in the clear is
// remittance text.
func (k *keyring) readContent(ctx context.Context, transfer *protocol.Transfer) (*content, error) {
	if !envelope.IsEnvelope(transfer.Reference) {
		return &content{details: iso20022.Details{Remittance: strings.ToValidUTF8(string(transfer.Reference), "\ufffd")}}, nil
	}
	plaintext, err := k.openReference(ctx, *transfer)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeContent(plaintext)
	if err != nil {
		return nil, &unreadableError{err}
	}
	return decoded, nil
}

// fingerprint is equal for a payment and its retry, whose ciphertexts differ.
type fingerprint = [sha256.Size]byte

// computeFingerprint omits the accounts of a message, so that a retry is recognized after a change of the routing table.
// It omits the reason of a void.
func computeFingerprint(transfer protocol.Transfer, payload *content) fingerprint {
	if transfer.Kind.IsSignedEnding() {
		payload = new(content)
	} else if payload.transaction != nil {
		return payload.transaction.ComputeDigest()
	}
	transfer.Reference = nil
	contentHash := protocol.HashTransfer(protocol.Network{}, 0, &transfer)
	return sha256.Sum256(appendDetails(contentHash[:], &payload.details))
}
