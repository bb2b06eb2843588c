package paymentcsv

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// formulaPattern matches the start of a formula at the start of a cell, or after a character at which
// a spreadsheet in another locale would split the cell.
var formulaPattern = regexp.MustCompile(`(^|[;,])([\s"\pZ]*[=+\-@＝＋－＠])`)

// EscapeText inserts an apostrophe wherever a spreadsheet could take text for a formula.
func EscapeText(text string) string {
	if first, _ := utf8.DecodeRuneInString(text); text == "" || !isSeparator(first) && !strings.ContainsAny(text, ";,") {
		return text // the usual cell, for which the pattern would double the time to write a result
	}
	return formulaPattern.ReplaceAllString(text, "$1'$2")
}

// IsPrintable reports whether reference is UTF-8 without control characters.
func IsPrintable(reference []byte) bool {
	return utf8.Valid(reference) && !bytes.ContainsFunc(reference, unicode.IsControl)
}

// base64Prefix hides a leading "+" from a spreadsheet.
const base64Prefix = "base64:"

// formatReference returns a reference as safe text, if it is printable, and as base64 if that text is
// not exact. The payer chooses the bytes, and the payee opens the file.
func formatReference(reference []byte) (text, encoded string) {
	if IsPrintable(reference) {
		text = EscapeText(string(reference))
	}
	if text != string(reference) {
		encoded = base64Prefix + base64.StdEncoding.EncodeToString(reference)
	}
	return text, encoded
}

func formatInteger[T ~int | ~int64 | ~uint32 | ~uint64](value T) string {
	return strconv.FormatInt(int64(value), 10)
}

var statementColumns = []string{
	"type", "account", "currency", "height", "index", "time", "amount", "balance", "amount_major", "balance_major",
	"counterparty", "id", "reference", "reference_base64",
}

// RewriteReference passes the transfer in a statement's row to rewrite, if its reference is not printable, and puts the
// resulting reference into cells.
func RewriteReference(cells []string, rewrite func(*protocol.Transfer)) error {
	if len(cells) < len(statementColumns) {
		return fmt.Errorf("a statement row has %d fields, expected %d", len(cells), len(statementColumns))
	}
	getCell := func(name string) *string { return &cells[slices.Index(statementColumns, name)] }
	text, encoded, counterparty := getCell("reference"), getCell("reference_base64"), *getCell("counterparty")
	if *text != "" || *encoded == "" || counterparty == "" {
		return nil
	}
	var transfer protocol.Transfer
	amount, amountErr := strconv.ParseInt(*getCell("amount"), 10, 64)
	reference, referenceErr := base64.StdEncoding.DecodeString(strings.TrimPrefix(*encoded, base64Prefix))
	if err := errors.Join(amountErr, referenceErr, transfer.ID.UnmarshalText([]byte(*getCell("id"))), transfer.Currency.UnmarshalText([]byte(*getCell("currency"))),
		transfer.Credit.UnmarshalText([]byte(*getCell("account"))), transfer.Debit.UnmarshalText([]byte(counterparty))); err != nil {
		return fmt.Errorf("read a statement row: %w", err)
	}
	if amount < 0 {
		amount, transfer.Debit, transfer.Credit = -amount, transfer.Credit, transfer.Debit
	}
	transfer.Amount, transfer.Reference = protocol.Amount(amount), reference
	rewrite(&transfer)
	*text, *encoded = formatReference(transfer.Reference)
	return nil
}

// StatementWriter writes a statement: the opening balance, one row for each movement, and the closing
// balance. A file without that last row is incomplete.
type StatementWriter struct {
	writer  *csv.Writer
	summary wire.StatementSummary
}

// NewStatementWriter writes the header and the opening balance. Their write errors surface later.
func NewStatementWriter(output io.Writer, summary wire.StatementSummary) *StatementWriter {
	w := &StatementWriter{writer: csv.NewWriter(output), summary: summary}
	_ = w.writer.Write(statementColumns)
	_ = w.writeBalance("opening_balance", summary.FromHeight-1, summary.OpeningBalance)
	return w
}

func (w *StatementWriter) writeBalance(rowType string, height uint64, balance protocol.Amount) error {
	return w.writer.Write([]string{
		rowType, w.summary.Account.String(), w.summary.Currency.String(), formatInteger(height), "", "",
		"", formatInteger(balance), "", money.FormatMajor(balance, w.summary.Currency), "", "", "", "",
	})
}

// DescribeMovement returns "debit", "credit", "funding" or "defunding", and a transfer's other account.
func DescribeMovement(movement *wire.Movement) (movementType, counterparty string) {
	switch {
	case movement.Transfer != nil && movement.Amount < 0:
		return "debit", movement.Transfer.Credit.String()
	case movement.Transfer != nil:
		return "credit", movement.Transfer.Debit.String()
	case movement.Amount < 0:
		return "defunding", ""
	default:
		return "funding", ""
	}
}

// WriteMovement writes one entry.
func (w *StatementWriter) WriteMovement(movement *wire.Movement) error {
	movementType, counterparty := DescribeMovement(movement)
	var id, reference, encodedReference string
	if movement.Transfer != nil {
		id = movement.Transfer.GetPaymentKey().ID.String()
		reference, encodedReference = formatReference(movement.Transfer.Reference)
	} else if movement.Funding != nil {
		id = movement.Funding.ID.String()
		reference, encodedReference = formatReference(movement.Funding.Reference)
	}
	return w.writer.Write([]string{
		movementType, movement.Account.String(), movement.Currency.String(),
		formatInteger(movement.Position.Height), formatInteger(movement.Position.Index), wire.FormatTime(movement.Timestamp),
		formatInteger(movement.Amount), formatInteger(movement.Balance),
		money.FormatMajor(movement.Amount, movement.Currency), money.FormatMajor(movement.Balance, movement.Currency),
		counterparty, id, reference, encodedReference,
	})
}

// Close writes the closing balance and flushes.
func (w *StatementWriter) Close() error {
	_ = w.writeBalance("closing_balance", w.summary.ToHeight, w.summary.ClosingBalance)
	return w.Flush()
}

// Flush writes the buffered rows to the output.
func (w *StatementWriter) Flush() error {
	w.writer.Flush()
	return w.writer.Error()
}
