package paymentcsv

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxFileBytes = 512 << 20
	// maxTitleLines bounds the lines above the header.
	maxTitleLines = 50
)

// Column names, after normalizeName.
const (
	columnID          = "id"
	columnDebit       = "debit_account"
	columnCredit      = "credit_account"
	columnCurrency    = "currency"
	columnAmount      = "amount"
	columnAmountMajor = "amount_major"
	columnReference   = "reference"
)

var columnAliases = map[string]string{
	"id": columnID, "uetr": columnID, "transferid": columnID,
	"debitaccount": columnDebit, "from": columnDebit,
	"creditaccount": columnCredit, "to": columnCredit,
	"currency": columnCurrency, "amount": columnAmount, "amountminor": columnAmount, "amountmajor": columnAmountMajor,
	"reference": columnReference,
}

// Options control Read.
type Options struct {
	// BatchName derives the IDs of a file that has no id column; see deriveIDs.
	BatchName string
	// DecimalSeparator is as in AmountFormat.
	DecimalSeparator string
}

// Row is one payment and the line on which it starts.
type Row struct {
	Line     int
	Transfer protocol.Transfer
}

// File is a valid payment file. It has at least one row, and every row debits the same firm.
type File struct {
	Rows           []Row
	IgnoredColumns []string
}

// LineError is a defect of one row.
type LineError struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// LineErrors lists every defective row of a file, in line order.
type LineErrors []LineError

func (e LineErrors) Error() string {
	if len(e) == 1 {
		return fmt.Sprintf("line %d: %s", e[0].Line, e[0].Message)
	}
	return fmt.Sprintf("%d rows are invalid; the first is line %d: %s", len(e), e[0].Line, e[0].Message)
}

// layout is the meaning of a file's columns.
type layout struct {
	delimiter  rune
	headerLine int
	header     []string
	indexes    map[string]int
	ignored    []string
}

// Read reads a whole payment file in UTF-8, or in UTF-16 with a byte order mark. If any row is invalid,
// the error is LineErrors.
func Read(input io.Reader, options Options) (*File, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(input, textunicode.BOMOverride(textunicode.UTF8.NewDecoder())), maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", maxFileBytes)
	}
	lines := strings.SplitAfterN(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(data)), "\n", maxTitleLines+2)
	columns, err := findHeader(lines[:min(len(lines), maxTitleLines+1)])
	if err != nil {
		return nil, err
	}
	_, hasIDs := columns.indexes[columnID]
	if hasIDs && options.BatchName != "" {
		return nil, errors.New("the file has an id column, so --batch would have no effect; remove one of them")
	} else if !hasIDs && options.BatchName == "" {
		return nil, errors.New("the file has no id column; add one with a UUID for each row, or name this payment run with --batch, so that a second run pays nothing twice")
	}
	rows, lineErrors := columns.parseRows(strings.Join(lines[columns.headerLine:], ""), options)
	switch {
	case len(lineErrors) > 0:
		return nil, lineErrors
	case len(rows) == 0:
		return nil, fmt.Errorf("the file has no row below the header on line %d", columns.headerLine)
	case !hasIDs:
		deriveIDs(rows, options.BatchName)
	}
	return &File{Rows: rows, IgnoredColumns: columns.ignored}, nil
}

func newReader(text string, delimiter rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return reader
}

// normalizeName returns the column that a header cell names, or "".
func normalizeName(cell string) string {
	return columnAliases[strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, cell)]
}

// findHeader returns the layout of the first line that names both account columns, under any delimiter.
func findHeader(lines []string) (*layout, error) {
	paymentLine := 0
	for lineIndex, line := range lines {
		for _, delimiter := range ",;\t|" {
			cells, _ := newReader(line, delimiter).Read() // a title need not be valid CSV
			var names []string
			accountCount := 0
			for _, cell := range cells {
				names = append(names, normalizeName(cell))
				if new(protocol.AccountID).UnmarshalText([]byte(strings.TrimSpace(cell))) == nil {
					accountCount++
				}
			}
			if accountCount >= 2 && paymentLine == 0 {
				paymentLine = lineIndex + 1
			}
			if !slices.Contains(names, columnDebit) || !slices.Contains(names, columnCredit) {
				continue
			}
			if paymentLine != 0 {
				return nil, fmt.Errorf("line %d has a payment, but is above the header on line %d", paymentLine, lineIndex+1)
			}
			columns := &layout{delimiter: delimiter, headerLine: lineIndex + 1, header: cells, indexes: make(map[string]int)}
			if err := columns.indexColumns(names); err != nil {
				return nil, fmt.Errorf("line %d: %w", lineIndex+1, err)
			}
			return columns, nil
		}
	}
	return nil, fmt.Errorf("no header in the first %d lines; expected a CSV file in UTF-8 with the columns id, debit_account, credit_account, currency, amount and reference", maxTitleLines+1)
}

func (l *layout) indexColumns(names []string) error {
	for index, name := range names {
		if previous, isRepeated := l.indexes[name]; isRepeated {
			return fmt.Errorf("columns %d and %d both give %s", previous+1, index+1, name)
		} else if name != "" {
			l.indexes[name] = index
		} else if cell := strings.TrimSpace(l.header[index]); cell != "" {
			l.ignored = append(l.ignored, cell)
		}
	}
	if !slices.Contains(names, columnCurrency) {
		return errors.New("the header has no currency column")
	}
	if slices.Contains(names, columnAmount) == slices.Contains(names, columnAmountMajor) {
		return errors.New("the header must have exactly one of the columns amount (minor units, such as 1250) and amount_major (such as 12.50)")
	}
	return nil
}

func (l *layout) parseRows(text string, options Options) (rows []Row, lineErrors LineErrors) {
	reader := newReader(text, l.delimiter)
	reader.ReuseRecord = true
	idLines := make(map[protocol.TransferID]int)
	for {
		cells, err := reader.Read()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			lineErrors = append(lineErrors, LineError{l.headerLine + parseErr.StartLine, parseErr.Err.Error()})
			continue
		} else if err != nil {
			return rows, lineErrors
		}
		if slices.Equal(cells, l.header) || !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			continue
		}
		line, _ := reader.FieldPos(0)
		row := Row{Line: l.headerLine + line}
		row.Transfer, err = l.parseTransfer(cells, options)
		switch firm := row.Transfer.Debit.Firm(); {
		case err != nil:
		case options.BatchName == "" && idLines[row.Transfer.ID] != 0:
			err = fmt.Errorf("id %s is also on line %d", row.Transfer.ID, idLines[row.Transfer.ID])
		case len(rows) > 0 && firm != rows[0].Transfer.Debit.Firm():
			err = fmt.Errorf("debit_account %s is of firm %d, but line %d debits firm %d; a file is signed by one firm",
				row.Transfer.Debit, firm, rows[0].Line, rows[0].Transfer.Debit.Firm())
		}
		if err != nil {
			lineErrors = append(lineErrors, LineError{row.Line, err.Error()})
			continue
		}
		idLines[row.Transfer.ID] = row.Line
		rows = append(rows, row)
	}
}

// maxSpreadsheetDigits is the number of significant digits that a spreadsheet keeps.
const maxSpreadsheetDigits = 15

func (l *layout) parseTransfer(cells []string, options Options) (transfer protocol.Transfer, err error) {
	if len(cells) > len(l.header) {
		return transfer, fmt.Errorf("the row has %d fields, but the header has %d; quote any value that contains %q", len(cells), len(l.header), l.delimiter)
	}
	getCell := func(name string) string {
		if index, exists := l.indexes[name]; exists && index < len(cells) {
			return strings.TrimSpace(cells[index])
		}
		return ""
	}
	if err := transfer.Debit.UnmarshalText([]byte(getCell(columnDebit))); err != nil {
		return transfer, fmt.Errorf("debit_account: %w", err)
	}
	if err := transfer.Credit.UnmarshalText([]byte(getCell(columnCredit))); err != nil {
		return transfer, fmt.Errorf("credit_account: %w", err)
	}
	if err := transfer.Currency.UnmarshalText([]byte(strings.ToUpper(getCell(columnCurrency)))); err != nil {
		return transfer, err
	}
	_, isMajor := l.indexes[columnAmountMajor]
	amountText := getCell(columnAmount) + getCell(columnAmountMajor)
	if transfer.Amount, err = ParseAmount(amountText, transfer.Currency, AmountFormat{isMajor, options.DecimalSeparator}); err != nil {
		return transfer, err
	}
	if options.BatchName == "" {
		if err := transfer.ID.UnmarshalText([]byte(strings.Trim(getCell(columnID), "{}"))); err != nil || transfer.ID == (protocol.TransferID{}) {
			return transfer, fmt.Errorf("id %.40q is not a UUID other than zero; rename the column and use --batch to have IDs derived", getCell(columnID))
		}
	} else if len(formatInteger(transfer.Amount)) > maxSpreadsheetDigits {
		return transfer, fmt.Errorf("amount %.40q has more than %d digits, so a spreadsheet could change it and the derived ID; use an id column", amountText, maxSpreadsheetDigits)
	}
	if reference := getCell(columnReference); strings.ContainsRune(reference, utf8.RuneError) {
		return transfer, errors.New(`reference is not valid UTF-8; save the file as "CSV UTF-8"`)
	} else if reference != "" {
		transfer.Reference = []byte(reference)
	}
	return transfer, transfer.Validate()
}
