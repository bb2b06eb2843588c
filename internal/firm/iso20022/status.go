package iso20022

import (
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// ReasonCode is a value of the external code set ExternalStatusReason1Code.
type ReasonCode string

// Reason codes.
const (
	ReasonPayeeTimeout           ReasonCode = "AB05"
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
	ReasonElementNotAllowed      ReasonCode = "CH17"
	ReasonMissingElement         ReasonCode = "CH21"
	ReasonCreditorNotRegistered  ReasonCode = "CNOR"
	ReasonDebtorNotRegistered    ReasonCode = "DNOR"
	ReasonCancelled              ReasonCode = "DS02"
	ReasonInvalidDate            ReasonCode = "DT01"
	ReasonInvalidFormat          ReasonCode = "FF01"
	ReasonNotSpecified           ReasonCode = "MS03"
	ReasonNarrative              ReasonCode = "NARR"
	ReasonInvalidDebtorBank      ReasonCode = "RC03"
	ReasonInvalidCreditorBank    ReasonCode = "RC04"
	ReasonDeadlinePassed         ReasonCode = "TM01"
)

// Reason explains a status.
type Reason struct {
	Code ReasonCode
	Text string
	// IsTemporary is set if the same transaction may pass at another time, or at another connector.
	IsTemporary bool
	// IsOutage is set if the cause is a failed read of the ledger, and nothing in the transaction.
	IsOutage bool
}

// NewReason returns a reason with a formatted text.
func NewReason(code ReasonCode, format string, arguments ...any) *Reason {
	return &Reason{Code: code, Text: fmt.Sprintf(format, arguments...)}
}

// NewTemporaryReason returns a reason that depends on a clock, a configuration or the ledger.
func NewTemporaryReason(code ReasonCode, format string, arguments ...any) *Reason {
	reason := NewReason(code, format, arguments...)
	reason.IsTemporary = true
	return reason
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

// joinReasonTexts returns the proprietary code and the lines of a reason's element.
func joinReasonTexts(source *element) string {
	texts := []string{source.getText("Rsn", "Prtry")}
	for _, line := range source.listChildren("AddtlInf") {
		texts = append(texts, line.getText())
	}
	return joinTexts(texts, " ")
}

// StatusCode is a value of the external code set ExternalPaymentTransactionStatus1Code.
type StatusCode string

// Status codes.
const (
	StatusSettled   StatusCode = "ACSC"
	StatusChanged   StatusCode = "ACWC"
	StatusInProcess StatusCode = "ACSP"
	StatusDelivered StatusCode = "ACTC" // of a recall or its answer
	StatusRejected  StatusCode = "RJCT"
	StatusPending   StatusCode = "PDNG"
)

// TransactionStatus is the answer for one transaction.
type TransactionStatus struct {
	References References
	// InstructingAgent and InstructedAgent are those of the answered transaction.
	InstructingAgent, InstructedAgent Agent
	// Code is empty if a status request does not identify its transaction.
	Code   StatusCode
	Reason *Reason
	// Position is the transaction's position in the ledger, if it has one.
	Position string
}

// NewStatus returns the status of the transaction without its code. It does not refer to the message.
func (t *Transaction) NewStatus() TransactionStatus {
	references := &t.References
	status := TransactionStatus{References: References{
		MessageID: cloneID(references.MessageID), MessageName: cloneID(references.MessageName), InstructionID: cloneID(references.InstructionID),
		EndToEndID: cloneID(references.EndToEndID), TransactionID: cloneID(references.TransactionID), UETR: cloneID(references.UETR),
	}}
	if t.message.sharedReason == nil {
		status.InstructingAgent, status.InstructedAgent = readAgent(t.findInherited("InstgAgt")).clone(), readAgent(t.findInherited("InstdAgt")).clone()
	}
	return status
}

// cloneID returns a string that shares no memory with id, or "" if id is too long for any identifier.
func cloneID(id string) string {
	if len(id) > utf8.UTFMax*MaxIDLength {
		return ""
	}
	return strings.Clone(id)
}

func (a Agent) clone() Agent {
	return Agent{BIC: cloneID(a.BIC), ClearingSystem: cloneID(a.ClearingSystem), MemberID: cloneID(a.MemberID), LedgerAccount: cloneID(a.LedgerAccount)}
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

// Versions of pacs.002.
const (
	firstStatusVersionWithBICFI  = 4
	firstStatusVersionWithGroups = 6
	firstStatusVersionWithUETR   = 10
	// federalStatusVersion answers every message of Fedwire and FedNow, whose other messages are of several releases.
	federalStatusVersion = 10
)

// StatusReport writes the pacs.002 that answers one message, in that message's release and envelope. It does not
// refer to the message, whose memory is free while its payments are open.
type StatusReport struct {
	version int
	// original has the MessageID and the MessageName of the answered message.
	original References
	envelope responseEnvelope
}

// NewStatusReport starts the answer to message.
func NewStatusReport(message *Message) *StatusReport {
	report := &StatusReport{
		version:  message.layout.statusVersions[message.version-message.layout.firstVersion],
		original: References{MessageID: cloneID(message.ID), MessageName: message.Name},
	}
	if system := message.header.getText("SttlmInf", "ClrSys", "Cd"); system == "FDW" || system == "FDN" || message.Envelope.getFederalService() != "" {
		report.version = federalStatusVersion
	}
	report.envelope = message.Envelope.buildResponse(fmt.Sprintf("pacs.002.001.%02d", report.version))
	return report
}

func buildOriginalGroup(name string, references *References, others ...*element) *element {
	id, messageName := newValidText("OrgnlMsgId", references.MessageID), newValidText("OrgnlMsgNmId", references.MessageName)
	if id == nil || messageName == nil {
		return nil
	}
	return newElement(name, append([]*element{id, messageName}, others...)...)
}

// EncodeRejection finishes a report that rejects the whole message.
func (r *StatusReport) EncodeRejection(header Header, reason *Reason) []byte {
	return r.envelope.encode(header, newElement("FIToFIPmtStsRpt", header.buildElement(),
		buildOriginalGroup("OrgnlGrpInfAndSts", &r.original, newText("GrpSts", string(StatusRejected)), reason.buildElement())))
}

// EncodeStatuses finishes a report with statuses. It omits a reference that is not valid.
func (r *StatusReport) EncodeStatuses(header Header, statuses []TransactionStatus) []byte {
	body := newElement("FIToFIPmtStsRpt", header.buildElement())
	bicName := "BICFI"
	if r.version < firstStatusVersionWithBICFI {
		bicName = "BIC"
	}
	if r.version < firstStatusVersionWithGroups {
		body.addChildren(buildOriginalGroup("OrgnlGrpInfAndSts", &r.original))
	}
	for index := range statuses {
		status := &statuses[index]
		var group, uetr *element
		if r.version >= firstStatusVersionWithGroups {
			group = buildOriginalGroup("OrgnlGrpInf", &status.References)
		}
		if r.version >= firstStatusVersionWithUETR {
			uetr = newValidText("OrgnlUETR", status.References.UETR)
		}
		body.addChildren(newElement("TxInfAndSts", group,
			newValidText("OrgnlInstrId", status.References.InstructionID), newValidText("OrgnlEndToEndId", status.References.EndToEndID),
			newValidText("OrgnlTxId", status.References.TransactionID), uetr,
			newText("TxSts", string(status.Code)), status.Reason.buildElement(), newText("ClrSysRef", status.Position),
			status.InstructedAgent.buildElement("InstgAgt", bicName), status.InstructingAgent.buildElement("InstdAgt", bicName),
		))
	}
	return r.envelope.encode(header, body)
}
