// Package finality has what a connector knows about a payment, and its status in JSON and ISO 20022.
package finality

import (
	"fmt"
	"net/http"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Codes that only the connector gives.
const (
	// CodeNoEncryptionKey reports customer data from or to a firm that has published no encryption key.
	CodeNoEncryptionKey client.Code = "no_encryption_key"
	// CodeUnknownOriginal reports a return whose original is no settled payment to this firm.
	CodeUnknownOriginal client.Code = "unknown_original"
	// CodeKeyInUse reports that a payment with the same ID and other content has no outcome yet.
	CodeKeyInUse client.Code = "key_in_use"
	// CodeEarlierPaymentPending reports a payment that must follow one of its request that has no outcome.
	CodeEarlierPaymentPending client.Code = "earlier_payment_pending"
	// CodeNotRejected reports a resubmission of a payment that has no position.
	CodeNotRejected client.Code = "not_rejected"
	// CodeResubmissionPending reports a message whose resubmission has no outcome yet.
	CodeResubmissionPending client.Code = "resubmission_pending"
	// CodeUnknownKey reports a key that no JSON payment has, but a message has as its TxId or RtrId.
	CodeUnknownKey client.Code = "unknown_key"
	// CodeGroupExpired reports an expired group, for which markers have taken the IDs of this firm's legs.
	CodeGroupExpired client.Code = "group_expired"
	// CodeDeadlineTooNear reports a payment that this connector does not sign, although an earlier attempt may have or get a position.
	CodeDeadlineTooNear client.Code = "deadline_too_near"
	// CodeNotQueued reports the cancellation of a payment that has not joined a queue.
	CodeNotQueued client.Code = "not_queued"
	// CodeDailyLimitExceeded reports a request that its token's daily limit does not cover.
	CodeDailyLimitExceeded client.Code = "daily_limit_exceeded"
)

// Outcome is what the connector knows about a payment. It is final unless its status is client.StatusPending or that of a
// pending transfer, and that needs a certified block or an input that can never be valid: another connector may hold the same payment, with
// another validator, routing table, registry or expiry. So the status is never client.StatusExpired.
type Outcome struct {
	Status   client.TransferStatus
	Result   protocol.Result
	Position protocol.Position
	Code     client.Code
	Detail   string
	// Reason is set for an ISO 20022 transaction, if code does not decide it.
	Reason iso20022.ReasonCode
	// HasNoEffect reports that this connector's attempt moved no money and never will.
	HasNoEffect bool
	// Ending is set if the outcome is that of a pending transfer's ending.
	Ending *Ending
}

// NewRefusal returns a final outcome.
func NewRefusal(code client.Code, format string, arguments ...any) *Outcome {
	return &Outcome{Status: client.StatusRefused, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewFailure leaves the outcome open, because another attempt may still settle.
func NewFailure(code client.Code, format string, arguments ...any) Outcome {
	return Outcome{Status: client.StatusPending, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// NewUnsentFailure is NewFailure for a payment that this attempt gave to no validator.
func NewUnsentFailure(code client.Code, format string, arguments ...any) Outcome {
	failure := NewFailure(code, format, arguments...)
	failure.HasNoEffect = true
	return failure
}

func ConvertRecord(record *client.TransferRecord) Outcome {
	if record.Status == client.StatusRejected && markers.DecodeExpiredLeg(record.Transfer) != nil {
		return NewExpiryRefusal()
	}
	return Outcome{Status: record.Status, Result: record.Result, Position: record.Position}
}

// ConvertReport takes a report other than client.CodeIDConflict. Without a position, it is about this attempt alone.
func ConvertReport(report *client.Outcome) Outcome {
	switch {
	case report.HasPosition():
		return Outcome{Status: report.Status, Result: report.Result, Position: report.Position}
	case report.Status == client.StatusExpired:
		return NewUnsentFailure(client.CodeUnavailable, "this connector's transaction expired at height %d without a position", report.Height)
	case report.Code == client.CodeUnknownDebitAccount, report.Code == client.CodeUnknownCreditAccount, report.Code == client.CodeCurrencyMismatch:
		return NewUnsentFailure(report.Code, "%s", report.Detail)
	}
	return NewUnsentFailure(client.CodeUnavailable, "%s: %s", report.Code, report.Detail)
}

func (o *Outcome) ConvertToAudit() auditlog.Outcome {
	return auditlog.Outcome{Status: o.Status, Result: o.Result, Position: o.Position, Code: o.Code, HasNoEffect: o.HasNoEffect}
}

func (o *Outcome) GetHTTPStatus() int {
	switch o.Status {
	case client.StatusRejected:
		return http.StatusUnprocessableEntity
	case client.StatusPending:
		return http.StatusServiceUnavailable
	case client.StatusRefused:
		return o.Code.HTTPStatus()
	}
	return http.StatusOK
}

// Ending is the certified end of a pending transfer.
type Ending struct {
	Record *client.TransferRecord
	// VoidReason is the payee's text, if it can be read.
	VoidReason string
	// IsPartial is set for a post of less than the reserved amount.
	IsPartial bool
}

func NewExpiryRefusal() Outcome {
	return *NewRefusal(CodeGroupExpired, "the group has expired and can never settle; another attempt needs new keys")
}
