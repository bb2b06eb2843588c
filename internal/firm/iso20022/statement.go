package iso20022

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"strings"
	"time"
)

func buildReportedAccount(account, currency string) *element {
	return newElement("Acct", newText("Id/Othr/Id", account), newText("Ccy", currency))
}

// EncodeNotification returns the camt.054 of at least one entry, with one notification for each account.
func EncodeNotification(header Header, entries []*Entry) []byte {
	body, notifications := newElement("BkToCstmrDbtCdtNtfctn", header.buildElement()), make(map[string]*element)
	for _, entry := range entries {
		if notifications[entry.Account] == nil {
			suffix := fmt.Sprintf("-%d", len(notifications)+1)
			id := truncateText(header.MessageID, MaxIDLength-len(suffix)) + suffix
			notifications[entry.Account] = newElement("Ntfctn", newText("Id", id), buildReportedAccount(entry.Account, entry.Currency))
			body.addChildren(notifications[entry.Account])
		}
		notifications[entry.Account].addChildren(entry.buildElement())
	}
	return encodeRoot(newDocument("camt.054.001.08", body))
}

// Statement is a camt.053 or a camt.052 without its entries. Balances are decimal text.
type Statement struct {
	// IsIntraday selects camt.052, whose period has not been closed.
	IsIntraday                     bool
	Account, Currency              string
	FromTime, ToTime               time.Time
	OpeningBalance, ClosingBalance string
}

func (s *Statement) buildBalance(code, amount string, at time.Time) *element {
	return newElement("Bal", newText("Tp/CdOrPrtry/Cd", code), buildAmount("Amt", amount, s.Currency), buildDirection(amount), newText("Dt/DtTm", formatTime(at)))
}

// FitsAmount reports whether decimal text is within the totalDigits of the schema's amounts.
func FitsAmount(text string) bool {
	const maxDigitCount = 18
	return len(normalizeDecimal(strings.TrimPrefix(text, "-")))-len(".") <= maxDigitCount
}

// StatementWriter writes a statement of any length.
type StatementWriter struct {
	output  io.Writer
	buffer  *bytes.Buffer
	endTags string
}

const statementChunkBytes = 64 << 10

// NewStatementWriter starts statement. It writes nothing to output before WriteEntry or Close.
func NewStatementWriter(output io.Writer, header Header, statement *Statement) *StatementWriter {
	messageName, bodyName, name, closingCode := "camt.053.001.08", "BkToCstmrStmt", "Stmt", "CLBD"
	if statement.IsIntraday {
		messageName, bodyName, name, closingCode = "camt.052.001.08", "BkToCstmrAcctRpt", "Rpt", "ITBD"
	}
	buffer := bytes.NewBufferString(xml.Header)
	for _, opened := range []*element{
		{name: "Document", namespace: namespacePrefix + messageName}, newElement(bodyName, header.buildElement()),
		newElement(name, newText("Id", header.MessageID),
			newElement("FrToDt", newText("FrDtTm", formatTime(statement.FromTime)), newText("ToDtTm", formatTime(statement.ToTime))),
			buildReportedAccount(statement.Account, statement.Currency),
			statement.buildBalance("OPBD", statement.OpeningBalance, statement.FromTime), statement.buildBalance(closingCode, statement.ClosingBalance, statement.ToTime)),
	} {
		opened.writeOpening(buffer, "")
	}
	return &StatementWriter{output: output, buffer: buffer, endTags: "</" + name + "></" + bodyName + "></Document>\n"}
}

// Encode returns the entry for StatementWriter.WriteEntry.
func (e *Entry) Encode() []byte {
	var output bytes.Buffer
	e.buildElement().writeTo(&output, "")
	return output.Bytes()
}

// WriteEntry appends a result of Entry.Encode.
func (w *StatementWriter) WriteEntry(encoded []byte) (err error) {
	w.buffer.Write(encoded)
	if w.buffer.Len() >= statementChunkBytes {
		_, err = w.buffer.WriteTo(w.output)
	}
	return err
}

// Close ends the document.
func (w *StatementWriter) Close() error {
	w.buffer.WriteString(w.endTags)
	_, err := w.buffer.WriteTo(w.output)
	return err
}
