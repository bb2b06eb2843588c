package customerdata

import (
	"crypto/sha256"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// EncodeRecall returns the plaintext of content with document, which is its camt.056 or camt.029.
func EncodeRecall(content recall.Content, document []byte) ([]byte, error) {
	maxBytes := envelope.MaxPlaintextBytes - len(codec.Encode(&content))
	var err error
	content.Document, err = compressDocument(document, maxBytes)
	return codec.Encode(&content), err
}

// DecodeRecallDocument returns the only transaction of the document of content, which must have one.
func DecodeRecallDocument(content *recall.Content) (*iso20022.Transaction, error) {
	_, message, err := decompressDocument(content.Document)
	if err != nil {
		return nil, err
	}
	if len(message.Transactions) != 1 || !message.Kind.IsRecall() {
		return nil, fmt.Errorf("the message is a %s of %d transactions, expected one recall or answer", message.Kind, len(message.Transactions))
	}
	return message.Transactions[0], nil
}

// ComputeRecallFingerprint is ComputeFingerprint for a message. It depends on nothing that a connector reads from the ledger.
func ComputeRecallFingerprint(content *recall.Content) Fingerprint {
	if len(content.Document) > 0 {
		if transaction, err := DecodeRecallDocument(content); err == nil {
			return transaction.ComputeDigest()
		}
	}
	return sha256.Sum256(codec.Encode(content))
}
