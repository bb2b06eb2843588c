package connector

import (
	"fmt"
	"net/http"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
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
	// CodeDeadlinePassed reports a payment without a position whose deadline the ledger has passed.
	CodeDeadlinePassed client.Code = "deadline_passed"
	// CodeNotQueued reports the cancellation of a payment that has not joined a queue.
	CodeNotQueued client.Code = "not_queued"
	// CodeDailyLimitExceeded reports a request that its token's daily limit does not cover.
	CodeDailyLimitExceeded client.Code = "daily_limit_exceeded"
)

// outcome is what the connector knows about a payment. It is final unless its status is client.StatusPending or that of a
// pending transfer, and that needs a certified block or an input that can never be valid: another connector may hold the same payment, with
// another validator, routing table, registry or expiry. So the status is never client.StatusExpired.
type outcome struct {
	status   client.TransferStatus
	result   protocol.Result
	position protocol.Position
	code     client.Code
	detail   string
	// reason is set for an ISO 20022 transaction, if code does not decide it.
	reason iso20022.ReasonCode
	// hasNoEffect reports that this connector's attempt moved no money and never will.
	hasNoEffect bool
	// ending is set if the outcome is that of a pending transfer's ending.
	ending *ending
}

// newRefusal returns a final outcome.
func newRefusal(code client.Code, format string, arguments ...any) *outcome {
	return &outcome{status: client.StatusRefused, code: code, detail: fmt.Sprintf(format, arguments...)}
}

// newFailure leaves the outcome open, because another attempt may still settle.
func newFailure(code client.Code, format string, arguments ...any) outcome {
	return outcome{status: client.StatusPending, code: code, detail: fmt.Sprintf(format, arguments...)}
}

// newUnsentFailure is newFailure for a payment that this attempt gave to no validator.
func newUnsentFailure(code client.Code, format string, arguments ...any) outcome {
	failure := newFailure(code, format, arguments...)
	failure.hasNoEffect = true
	return failure
}

func convertRecord(record *client.TransferRecord) outcome {
	if record.Status == client.StatusRejected && decodeExpiredLeg(record.Transfer) != nil {
		return newExpiryRefusal()
	}
	return outcome{status: record.Status, result: record.Result, position: record.Position}
}

// convertReport takes a report other than client.CodeIDConflict. Without a position, it is about this attempt alone.
func convertReport(report *client.Outcome) outcome {
	switch {
	case report.HasPosition():
		return outcome{status: report.Status, result: report.Result, position: report.Position}
	case report.Status == client.StatusExpired:
		return newUnsentFailure(client.CodeUnavailable, "this connector's transaction expired at height %d without a position", report.Height)
	case report.Code == client.CodeUnknownDebitAccount, report.Code == client.CodeUnknownCreditAccount, report.Code == client.CodeCurrencyMismatch:
		return newUnsentFailure(report.Code, "%s", report.Detail)
	}
	return newUnsentFailure(client.CodeUnavailable, "%s: %s", report.Code, report.Detail)
}

func (o *outcome) convertToAudit() auditlog.Outcome {
	return auditlog.Outcome{Status: o.status, Result: o.result, Position: o.position, Code: o.code, HasNoEffect: o.hasNoEffect}
}

func (o *outcome) getHTTPStatus() int {
	switch o.status {
	case client.StatusRejected:
		return http.StatusUnprocessableEntity
	case client.StatusPending:
		return http.StatusServiceUnavailable
	case client.StatusRefused:
		return o.code.HTTPStatus()
	}
	return http.StatusOK
}
