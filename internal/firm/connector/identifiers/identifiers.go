// Package identifiers derives transfer IDs from idempotency keys and ISO 20022 references, and the references of generated messages.
package identifiers

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Deriver gives every connector of a network the same identifiers.
type Deriver struct{ Network protocol.Network }

const uuidLength = 36

// DeriveTransferID returns a UUID key itself, and otherwise its digest.
func (d Deriver) DeriveTransferID(key string) (id protocol.TransferID) {
	if len(key) == uuidLength && id.UnmarshalText([]byte(key)) == nil {
		if id != (protocol.TransferID{}) && strings.EqualFold(id.String(), key) {
			return id
		}
	}
	return d.HashTransferID("key", key)
}

// HashTransferID returns a version 4 UUID, which is a valid UETR. No field may contain a zero byte, except the last.
func (d Deriver) HashTransferID(fields ...string) protocol.TransferID {
	digest := d.Network.Digest("connector-id", []byte(strings.Join(fields, "\x00")))
	id := protocol.TransferID(digest[:len(protocol.TransferID{})])
	id[6], id[8] = id[6]&0x0f|0x40, id[8]&0x3f|0x80
	return id
}

// DeriveMessageID returns the transfer ID of the transaction with references.
func (d Deriver) DeriveMessageID(references iso20022.References) (id protocol.TransferID) {
	isReturn := references.GetKind() == iso20022.KindReturn
	switch {
	case isReturn && references.TransactionID != "":
		return d.HashTransferID("return-id", references.TransactionID)
	case isReturn:
		return d.HashTransferID("return-message", references.MessageID, references.UETR, references.EndToEndID)
	case id.UnmarshalText([]byte(references.UETR)) == nil:
		return id
	case references.TransactionID != "":
		return d.HashTransferID("transaction-id", references.TransactionID)
	}
	return d.HashTransferID("message", references.MessageID, references.InstructionID, references.EndToEndID)
}

// MaxResubmissions bounds the lookups of a payee, who cannot see the rejected attempts before the one that settled.
const MaxResubmissions = 3

// DeriveAttemptID returns the transfer ID of a message's resubmission with number, or firstID for 0. An attempt is signed
// only after the ledger has rejected the one before it, so at most one settles.
func (d Deriver) DeriveAttemptID(firstID protocol.TransferID, number int) protocol.TransferID {
	if number == 0 {
		return firstID
	}
	return d.HashTransferID("resubmission", firstID.String(), strconv.Itoa(number))
}

func (d Deriver) IsAttemptOf(firstID, id protocol.TransferID) bool {
	for number := range MaxResubmissions + 1 {
		if d.DeriveAttemptID(firstID, number) == id {
			return true
		}
	}
	return false
}

// DeriveMarkerID returns the ID of the marker that has a position before the resubmission with attemptID is signed. So
// a ledger without the marker shows that no connector holds that attempt.
func (d Deriver) DeriveMarkerID(attemptID protocol.TransferID) protocol.TransferID {
	return d.HashTransferID("resubmission-marker", attemptID.String())
}

// DeriveHeader gives a message that is generated for firm the same header at every connector and on every read.
func (d Deriver) DeriveHeader(firm protocol.FirmID, creationTime time.Time, subject ...any) iso20022.Header {
	digest := d.Network.Digest("connector-message", fmt.Appendln(nil, firm, subject))
	return iso20022.Header{MessageID: digest.String()[:iso20022.MaxIDLength], CreationTime: creationTime}
}

// DerivePaymentHeader returns the header of the message that is generated for the payment at position.
func (d Deriver) DerivePaymentHeader(payee protocol.FirmID, creationTime time.Time, position string) iso20022.Header {
	return d.DeriveHeader(payee, creationTime, "payment", position)
}

func FormatPosition(position protocol.Position) string {
	if position == (protocol.Position{}) {
		return ""
	}
	return fmt.Sprintf("%d-%d", position.Height, position.Index)
}

func ParsePosition(text string) (position protocol.Position, isValid bool) {
	_, err := fmt.Sscanf(text, "%d-%d", &position.Height, &position.Index)
	return position, err == nil && position.Height > 0 && FormatPosition(position) == text
}

func IsPosition(text string) bool {
	_, isValid := ParsePosition(text)
	return isValid
}

// FormatShortID returns the form of id that fits the 35 characters of an ISO 20022 identifier.
func FormatShortID(id protocol.TransferID) string { return strings.ReplaceAll(id.String(), "-", "") }

// BuildReferences returns the references of a transfer without a message.
func BuildReferences(id protocol.TransferID, endToEndID string) iso20022.References {
	if iso20022.IsUETR(id.String()) {
		return iso20022.References{EndToEndID: endToEndID, UETR: id.String()}
	}
	return iso20022.References{EndToEndID: endToEndID, TransactionID: FormatShortID(id)}
}
