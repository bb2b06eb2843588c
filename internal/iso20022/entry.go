package iso20022

import (
	"bytes"
	"cmp"
	"io"
	"strings"
	"time"
)

// Entry is one debit or credit of a ledger account.
type Entry struct {
	Account string
	// CounterAccount is the transfer's other account. It is empty for funding and defunding.
	CounterAccount string
	// Amount is decimal text, and negative for a debit.
	Amount, Currency string
	Time             time.Time
	// Position is the entry's position in the ledger.
	Position   string
	References References
	Details    Details
	// IsReturn marks the return of an earlier transfer, with an optional ReturnReason.
	IsReturn     bool
	ReturnReason string
	// Note says why Details are missing.
	Note string
}

// NotProvided is the conventional EndToEndId of a payment whose debtor gave none.
const NotProvided = "NOTPROVIDED"

const (
	maxNoteLength       = 500
	maxReasonCodeLength = 4
)

func buildAmount(name, amount, currency string) *element {
	return &element{name: name, currency: currency, text: strings.TrimPrefix(amount, "-")}
}

func isDebit(amount string) bool { return strings.HasPrefix(amount, "-") }

func buildDirection(amount string) *element {
	if isDebit(amount) {
		return newText("CdtDbtInd", "DBIT")
	}
	return newText("CdtDbtInd", "CRDT")
}

// buildTransactionCode returns a combination of the external code set of bank transaction codes.
func (e *Entry) buildTransactionCode() *element {
	domain, family, subfamily := "PMNT", "RCDT", "OTHR"
	if isDebit(e.Amount) != e.IsReturn {
		family = "ICDT" // a return belongs to the family of its original
	}
	switch {
	case e.IsReturn:
		subfamily = "RRTN"
	case e.CounterAccount == "" && isDebit(e.Amount):
		domain, family = "CAMT", "MDOP"
	case e.CounterAccount == "":
		domain, family = "CAMT", "MCOP"
	}
	return newElement("BkTxCd", newElement("Domn", newText("Cd", domain), newElement("Fmly", newText("Cd", family), newText("SubFmlyCd", subfamily))))
}

// buildAgents names the two ledger accounts.
func (e *Entry) buildAgents(debitName, creditName string) (debitAgent, creditAgent *element) {
	debitAccount, creditAccount := e.CounterAccount, e.Account
	if isDebit(e.Amount) {
		debitAccount, creditAccount = creditAccount, debitAccount
	}
	return newText(debitName+"/FinInstnId/Othr/Id", debitAccount), newText(creditName+"/FinInstnId/Othr/Id", creditAccount)
}

func (e *Entry) buildElement() *element {
	entry := newElement("Ntry", buildAmount("Amt", e.Amount, e.Currency), buildDirection(e.Amount), newText("Sts/Cd", "BOOK"),
		newText("BookgDt/DtTm", formatTime(e.Time)), newText("ValDt/DtTm", formatTime(e.Time)), newText("AcctSvcrRef", e.Position), e.buildTransactionCode())
	if e.CounterAccount == "" {
		return entry
	}
	references, details := &e.References, &e.Details
	debitAgent, creditAgent := e.buildAgents("InstgAgt", "InstdAgt")
	entry.addChildren(newElement("NtryDtls", newElement("TxDtls",
		newElement("Refs", newValidText("MsgId", references.MessageID), newValidText("InstrId", references.InstructionID),
			newValidText("EndToEndId", details.EndToEndID), newValidText("UETR", references.UETR), newValidText("TxId", references.TransactionID),
			newText("ClrSysRef", e.Position)),
		newElement("RltdPties", newElement("Dbtr", details.Debtor.buildElement("Pty")), buildAccount("DbtrAcct", details.Debtor.Account),
			newElement("Cdtr", details.Creditor.buildElement("Pty")), buildAccount("CdtrAcct", details.Creditor.Account)),
		newElement("RltdAgts", debitAgent, creditAgent), details.buildRemittance(), e.buildReturnReason("RtrInf"),
	)), newText("AddtlNtryInf", truncateText(e.Note, maxNoteLength)))
	return entry
}

func (e *Entry) buildReturnReason(name string) *element {
	return newText(name+"/Rsn/Cd", truncateText(e.ReturnReason, maxReasonCodeLength))
}

// EncodePayment returns the pacs.008, or for a return the pacs.004, of a transfer that was not sent as a message.
func EncodePayment(header Header, entry *Entry) []byte {
	group := header.buildElement()
	group.addChildren(newText("NbOfTxs", "1"), newText("SttlmInf/SttlmMtd", "CLRG"))
	references, details := &entry.References, &entry.Details
	date := newText("IntrBkSttlmDt", entry.Time.UTC().Format(time.DateOnly))
	instructingAgent, instructedAgent := entry.buildAgents("InstgAgt", "InstdAgt")
	if entry.IsReturn {
		return encodeDocument("pacs.004.001.10", newElement("PmtRtr", group, newElement("TxInf",
			newValidText("OrgnlEndToEndId", details.EndToEndID), newValidText("OrgnlTxId", references.TransactionID), newValidText("OrgnlUETR", references.UETR),
			buildAmount("RtrdIntrBkSttlmAmt", entry.Amount, entry.Currency), date, newText("ClrSysRef", entry.Position),
			instructingAgent, instructedAgent, newElement("RtrRsnInf", newLines("AddtlInf", cmp.Or(entry.Note, details.Remittance), reasonLineLength)...),
		)))
	}
	debtorAgent, creditorAgent := entry.buildAgents("DbtrAgt", "CdtrAgt")
	return encodeDocument("pacs.008.001.09", newElement("FIToFICstmrCdtTrf", group, newElement("CdtTrfTxInf",
		newElement("PmtId", cmp.Or(newValidText("EndToEndId", details.EndToEndID), newText("EndToEndId", NotProvided)),
			newValidText("TxId", references.TransactionID), newValidText("UETR", references.UETR), newText("ClrSysRef", entry.Position)),
		buildAmount("IntrBkSttlmAmt", entry.Amount, entry.Currency), date, newText("ChrgBr", "SLEV"), instructingAgent, instructedAgent,
		cmp.Or(details.Debtor.buildElement("Dbtr"), &element{name: "Dbtr"}), buildAccount("DbtrAcct", details.Debtor.Account), debtorAgent, creditorAgent,
		cmp.Or(details.Creditor.buildElement("Cdtr"), &element{name: "Cdtr"}), buildAccount("CdtrAcct", details.Creditor.Account),
		newText("InstrForCdtrAgt/InstrInf", truncateText(entry.Note, remittanceLineLength)), details.buildRemittance(),
	)))
}

func buildReportedAccount(account, currency string) *element {
	return newElement("Acct", newText("Id/Othr/Id", account), newText("Ccy", currency))
}

// EncodeNotification returns the camt.054 of at least one entry, with one notification for each account.
func EncodeNotification(header Header, entries []*Entry) []byte {
	body, notifications := newElement("BkToCstmrDbtCdtNtfctn", header.buildElement()), make(map[string]*element)
	for _, entry := range entries {
		if notifications[entry.Account] == nil {
			notifications[entry.Account] = newElement("Ntfctn", newText("Id", header.MessageID), buildReportedAccount(entry.Account, entry.Currency))
			body.addChildren(notifications[entry.Account])
		}
		notifications[entry.Account].addChildren(entry.buildElement())
	}
	return encodeDocument("camt.054.001.08", body)
}

// Statement is a camt.053 without its entries. Balances are decimal text.
type Statement struct {
	Account, Currency              string
	FromTime, ToTime               time.Time
	OpeningBalance, ClosingBalance string
}

func (s *Statement) buildBalance(code, amount string, at time.Time) *element {
	return newElement("Bal", newText("Tp/CdOrPrtry/Cd", code), buildAmount("Amt", amount, s.Currency), buildDirection(amount), newText("Dt/DtTm", formatTime(at)))
}

// StatementWriter writes a camt.053 of any length.
type StatementWriter struct {
	output io.Writer
	buffer *bytes.Buffer
}

const statementChunkBytes = 64 << 10

// NewStatementWriter starts statement. It writes nothing to output before WriteEntry or Close.
func NewStatementWriter(output io.Writer, header Header, statement *Statement) *StatementWriter {
	buffer := startDocument("camt.053.001.08")
	newElement("BkToCstmrStmt", header.buildElement()).writeOpening(buffer)
	newElement("Stmt", newText("Id", header.MessageID),
		newElement("FrToDt", newText("FrDtTm", formatTime(statement.FromTime)), newText("ToDtTm", formatTime(statement.ToTime))),
		buildReportedAccount(statement.Account, statement.Currency),
		statement.buildBalance("OPBD", statement.OpeningBalance, statement.FromTime), statement.buildBalance("CLBD", statement.ClosingBalance, statement.ToTime),
	).writeOpening(buffer)
	return &StatementWriter{output: output, buffer: buffer}
}

// WriteEntry appends entry.
func (w *StatementWriter) WriteEntry(entry *Entry) (err error) {
	if entry.buildElement().writeTo(w.buffer); w.buffer.Len() >= statementChunkBytes {
		_, err = w.buffer.WriteTo(w.output)
	}
	return err
}

// Close ends the document.
func (w *StatementWriter) Close() error {
	w.buffer.WriteString("</Stmt></BkToCstmrStmt>" + documentEnd)
	_, err := w.buffer.WriteTo(w.output)
	return err
}
