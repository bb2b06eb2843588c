package finality

import (
	"cmp"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/instant"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/queues"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// reasonsByCause has the reason for the name of each result or refusal that has a specific one.
var reasonsByCause = map[string]iso20022.ReasonCode{
	protocol.ResultInsufficientFunds.String():     iso20022.ReasonInsufficientFunds,
	protocol.ResultUnknownDebitAccount.String():   iso20022.ReasonInvalidDebtorAccount,
	protocol.ResultUnknownCreditAccount.String():  iso20022.ReasonInvalidCreditorAccount,
	protocol.ResultCurrencyMismatch.String():      iso20022.ReasonCurrencyNotAllowed,
	protocol.ResultBalanceOverflow.String():       iso20022.ReasonAmountNotAllowed,
	protocol.ResultFirmSuspended.String():         iso20022.ReasonBlockedAccount,
	protocol.ResultUnknownOriginal.String():       iso20022.ReasonPaymentNotReceived,
	protocol.ResultReturnExceedsOriginal.String(): iso20022.ReasonWrongAmount,
	protocol.ResultDeadlinePassed.String():        iso20022.ReasonDeadlinePassed,
	string(client.CodeIDConflict):                 iso20022.ReasonDuplication,
	string(CodeNoEncryptionKey):                   iso20022.ReasonCreditorNotRegistered,
}

// ConvertReason returns the outcome of a transaction that is not signed.
func ConvertReason(reason *iso20022.Reason) *Outcome {
	result := &Outcome{Status: client.StatusRefused, Code: client.CodeInvalidRequest, Reason: reason.Code, Detail: reason.Text}
	if reason.IsTemporary {
		result.Status = client.StatusPending
	}
	if reason.IsOutage {
		result.Code = client.CodeUnavailable
	}
	return result
}

func ApplyOutcome(status *iso20022.TransactionStatus, result Outcome) {
	status.Code, status.Reason, status.Position = iso20022.StatusRejected, nil, identifiers.FormatPosition(result.Position)
	if ended := result.Ending; ended != nil && ended.Record.Transfer.Kind.ConcernsQueue() {
		status.Code, status.Reason = queues.DescribeEnding(ended.Record)
		return
	} else if ended != nil {
		status.Code, status.Reason = instant.DescribeEnding(ended.Record, ended.VoidReason, ended.IsPartial)
		return
	}
	cause, text := string(result.Code), result.Detail
	switch result.Status {
	case client.StatusSettled:
		status.Code = iso20022.StatusSettled
		return
	case client.StatusQueued:
		status.Code = iso20022.StatusInProcess
	case client.StatusPending, client.StatusReserved:
		status.Code = iso20022.StatusPending
	case client.StatusRejected:
		cause, text = result.Result.String(), result.Result.String()
	}
	if text != "" {
		status.Reason = &iso20022.Reason{Code: cmp.Or(result.Reason, reasonsByCause[cause], iso20022.ReasonNarrative), Text: text}
	}
}

func NewOutageReason(format string, arguments ...any) *iso20022.Reason {
	reason := iso20022.NewTemporaryReason(iso20022.ReasonNarrative, format, arguments...)
	reason.IsOutage = true
	return reason
}

// NewCopyReason is the reason of a copy whose original has no position.
func NewCopyReason() *iso20022.Reason {
	return iso20022.NewTemporaryReason(iso20022.ReasonNarrative, "the message is a copy, which has no effect, and the ledger does not have its original")
}
