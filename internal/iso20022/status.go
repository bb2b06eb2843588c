package iso20022

import (
	"cmp"
	"fmt"
	"time"
)

// ReasonCode is a value of the external code set ExternalStatusReason1Code.
type ReasonCode string

// Reason codes.
const (
	ReasonInvalidDebtorAccount   ReasonCode = "AC02"
	ReasonInvalidCreditorAccount ReasonCode = "AC03"
	ReasonBlockedAccount         ReasonCode = "AC06"
	ReasonForbidden              ReasonCode = "AG01"
	ReasonPaymentNotReceived     ReasonCode = "AG09"
	ReasonZeroAmount             ReasonCode = "AM01"
	ReasonAmountNotAllowed       ReasonCode = "AM02"
	ReasonCurrencyNotAllowed     ReasonCode = "AM03"
	ReasonInsufficientFunds      ReasonCode = "AM04"
	ReasonDuplication            ReasonCode = "AM05"
	ReasonWrongAmount            ReasonCode = "AM09"
	ReasonInvalidControlSum      ReasonCode = "AM10"
	ReasonInvalidAmount          ReasonCode = "AM12"
	ReasonInvalidCount           ReasonCode = "AM18"
	ReasonMissingElement         ReasonCode = "CH21"
	ReasonCreditorNotRegistered  ReasonCode = "CNOR"
	ReasonDebtorNotRegistered    ReasonCode = "DNOR"
	ReasonInvalidDate            ReasonCode = "DT01"
	ReasonInvalidFormat          ReasonCode = "FF01"
	ReasonNarrative              ReasonCode = "NARR"
	ReasonInvalidDebtorBank      ReasonCode = "RC03"
	ReasonInvalidCreditorBank    ReasonCode = "RC04"
)

// Reason explains a status.
type Reason struct {
	Code ReasonCode
	Text string
}

// NewReason returns a reason with a formatted text.
func NewReason(code ReasonCode, format string, arguments ...any) *Reason {
	return &Reason{Code: code, Text: fmt.Sprintf(format, arguments...)}
}

const reasonLineLength = 105

func (r *Reason) buildElement() *element {
	if r == nil {
		return nil
	}
	reason := newElement("StsRsnInf", newText("Rsn/Cd", string(r.Code)))
	reason.addChildren(newLines("AddtlInf", r.Text, reasonLineLength)...)
	return reason
}

// StatusCode is a value of the external code set ExternalPaymentTransactionStatus1Code.
type StatusCode string

// Status codes.
const (
	StatusSettled  StatusCode = "ACSC"
	StatusRejected StatusCode = "RJCT"
	StatusPending  StatusCode = "PDNG"
)

// TransactionStatus is the answer for one transaction.
type TransactionStatus struct {
	References References
	// Code is empty if a status request does not identify its transaction.
	Code   StatusCode
	Reason *Reason
	// Position is the transaction's position in the ledger, if it has one.
	Position string
}

// Header starts a generated message.
type Header struct {
	MessageID    string
	CreationTime time.Time
}

func formatTime(value time.Time) string { return value.UTC().Format("2006-01-02T15:04:05.000Z") }

func (h Header) buildElement() *element {
	return newElement("GrpHdr", newText("MsgId", h.MessageID), newText("CreDtTm", formatTime(h.CreationTime)))
}

const statusReportName = "pacs.002.001.11"

// EncodeRejection returns the pacs.002 that rejects all of message.
func EncodeRejection(header Header, message *Message, reason *Reason) []byte {
	return encodeDocument(statusReportName, newElement("FIToFIPmtStsRpt", header.buildElement(), newElement("OrgnlGrpInfAndSts",
		newText("OrgnlMsgId", message.ID), newText("OrgnlMsgNmId", message.Name), newText("GrpSts", string(StatusRejected)), reason.buildElement(),
	)))
}

// EncodeStatusReport returns the pacs.002 with statuses. It omits a reference that is not valid.
func EncodeStatusReport(header Header, statuses []TransactionStatus) []byte {
	report := newElement("FIToFIPmtStsRpt", header.buildElement())
	for _, status := range statuses {
		references := &status.References
		var group *element
		if cmp.Or(checkText("OrgnlMsgId", references.MessageID), checkText("OrgnlMsgNmId", references.MessageName)) == nil {
			group = newElement("OrgnlGrpInf", newText("OrgnlMsgId", references.MessageID), newText("OrgnlMsgNmId", references.MessageName))
		}
		report.addChildren(newElement("TxInfAndSts", group,
			newValidText("OrgnlInstrId", references.InstructionID), newValidText("OrgnlEndToEndId", references.EndToEndID),
			newValidText("OrgnlTxId", references.TransactionID), newValidText("OrgnlUETR", references.UETR),
			newText("TxSts", string(status.Code)), status.Reason.buildElement(), newText("ClrSysRef", status.Position),
		))
	}
	return encodeDocument(statusReportName, report)
}
