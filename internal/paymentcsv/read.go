package paymentcsv

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxSpreadsheetDigits is the number of significant digits that a spreadsheet keeps.
const maxSpreadsheetDigits = 15

// Options control Read.
type Options struct {
	// BatchName is the scope of the IDs that are derived for rows without a UUID.
	BatchName string
	// DecimalSeparator is as in AmountFormat.
	DecimalSeparator string
	// Encoding is a WHATWG label; the default is UTF-8. A byte order mark overrides it.
	Encoding string
	// IgnoredColumns names the columns that are only copied to the results.
	IgnoredColumns []string
	// ControlCount is the expected number of rows, or 0.
	ControlCount int
	// ControlTotals are expected sums in the unit of the amount column, as "AMOUNT" or "CURRENCY=AMOUNT".
	ControlTotals []string
	// Now is the time after which a payment date is in the future. Its location is that of the dates.
	Now time.Time
}

// Row is one payment and the line on which it starts.
type Row struct {
	Line     int
	Transfer protocol.Transfer
	// CopiedCells is parallel to File.CopiedColumns.
	CopiedCells []string
	// Date is nil if the row has no payment date.
	Date *Date
}

// File is a valid payment file. It has at least one row, and every row debits the same firm.
type File struct {
	Rows []Row
	// CopiedColumns names the columns that are not part of a transfer.
	CopiedColumns []string
	BatchName     string
	// Groups is nil if the file has an id column. Otherwise each element has the indexes of the rows with equal accounts,
	// currency and amount, ordered by reference. The row at Groups[g][counter] has the ID DeriveSlotID(counter).
	Groups [][]int
	// HasDerivedIDs is true if the ID of a row depends on BatchName.
	HasDerivedIDs bool
	// Days has every day that a row's payment date can mean, in ascending order, or is nil.
	Days []Day
	// HasControl is true if a control count, a control total or a Total row confirms that no row is lost.
	HasControl bool

	hasMajorUnits bool
}

// LineError is a defect of one row.
type LineError struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

// LineErrors lists up to MaxLineErrors defective rows of a file, in line order.
type LineErrors []LineError

func (e LineErrors) Error() string {
	first := fmt.Sprintf("line %d: %s", e[0].Line, e[0].Message)
	switch len(e) {
	case 1:
		return first
	case MaxLineErrors:
		return fmt.Sprintf("at least %d rows are invalid; the first is %s", len(e), first)
	}
	return fmt.Sprintf("%d rows are invalid; the first is %s", len(e), first)
}

// Truncate returns the first MaxLineErrors errors in line order, or nil if there is none.
func (e LineErrors) Truncate() error {
	if len(e) == 0 {
		return nil
	}
	slices.SortStableFunc(e, func(left, right LineError) int { return left.Line - right.Line })
	return e[:min(len(e), MaxLineErrors)]
}

// parser is the state of one Read.
type parser struct {
	*layout
	options        Options
	amountFormat   AmountFormat
	hasEndToEndIDs bool
	lines          *lineReader
	reader         *csv.Reader

	rows       []Row
	lineErrors LineErrors
	idLines    map[protocol.TransferID]int
	totalRows  []totalRow
	// checkedDates has the latest valid date of each column.
	checkedDates [maxColumns]string
	// paymentDate is the latest valid payment date.
	paymentDate *Date
	days        map[Day]bool
	hasKeys     bool
	// ambiguities has, by currency, the defects that a matching control total rules out.
	ambiguities map[protocol.Currency]LineErrors
}

// Read reads a whole payment file. If any row is invalid, the error is LineErrors.
func Read(input io.Reader, options Options) (*File, error) {
	lines, err := newLineReader(input, options.Encoding)
	if err != nil {
		return nil, err
	}
	columns, err := readHeader(lines, options)
	if err != nil {
		return nil, err
	}
	if !columns.hasColumn(roleID) && options.BatchName == "" {
		return nil, errors.New("the file has no id column; add one with a UUID for each row, or name this payment run with --batch, so that a second run pays nothing twice")
	}
	p := &parser{
		layout: columns, options: options, lines: lines, reader: newReader(lines, columns.delimiter),
		amountFormat:   AmountFormat{columns.getName(roleAmount) == "amountmajor", options.DecimalSeparator},
		hasEndToEndIDs: strings.HasPrefix(columns.getName(roleID), "e"),
		idLines:        make(map[protocol.TransferID]int), ambiguities: make(map[protocol.Currency]LineErrors), days: make(map[Day]bool),
	}
	p.reader.ReuseRecord = true
	if err := p.readRows(); err != nil {
		return nil, err
	}
	if len(p.rows) == 0 {
		return nil, fmt.Errorf("the file has no row below the header on line %d", columns.headerLine)
	}
	if err := p.checkControls(); err != nil {
		return nil, err
	}
	file := &File{Rows: p.rows, BatchName: options.BatchName, hasMajorUnits: p.amountFormat.IsMajor}
	file.HasControl = options.ControlCount != 0 || len(options.ControlTotals)+len(p.totalRows) > 0
	file.HasDerivedIDs, file.Days = p.hasKeys || !columns.hasColumn(roleID), slices.Sorted(maps.Keys(p.days))
	file.CopiedColumns = p.copyCells(p.header)
	if !columns.hasColumn(roleID) {
		file.assignSlotIDs()
	}
	return file, nil
}

func (p *parser) readRows() error {
	for len(p.lineErrors) < MaxLineErrors {
		p.lines.rowBytes = 0
		cells, err := p.reader.Read()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			p.lineErrors = append(p.lineErrors, LineError{p.headerLine + parseErr.StartLine, parseErr.Err.Error()})
			continue
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if slices.Equal(cells, p.header) || !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			continue
		}
		line, _ := p.reader.FieldPos(0)
		line += p.headerLine
		if len(p.rows) == MaxRows {
			return fmt.Errorf("line %d: the file exceeds the limit of %d rows", line, MaxRows)
		}
		if err := p.addRow(line, cells); err != nil {
			p.lineErrors = append(p.lineErrors, LineError{line, err.Error()})
		}
	}
	return p.lineErrors.Truncate()
}

func (p *parser) addRow(line int, cells []string) error {
	if len(cells) > len(p.header) {
		return fmt.Errorf("the row has %d fields, but the header has %d; quote any value that contains %q", len(cells), len(p.header), p.delimiter)
	}
	if err := p.checkJoinedRows(line, cells); err != nil {
		return err
	}
	transfer, err := p.parseTransfer(cells)
	if err != nil {
		if isTotalRow(cells) {
			return p.addTotalRow(line, cells)
		}
		return err
	}
	if err := cmp.Or(p.checkUnnamedCells(cells), p.checkDates(cells)); err != nil {
		return err
	}
	if len(p.rows) > 0 {
		if first := &p.rows[0]; transfer.Debit.Firm() != first.Transfer.Debit.Firm() {
			return fmt.Errorf("debit_account %s is of firm %d, but line %d debits firm %d; a file is signed by one firm",
				transfer.Debit, transfer.Debit.Firm(), first.Line, first.Transfer.Debit.Firm())
		}
	}
	if p.hasColumn(roleID) {
		if previous := p.idLines[transfer.ID]; previous != 0 {
			return fmt.Errorf("id %.40q is also on line %d", p.getCell(cells, roleID), previous)
		}
		p.idLines[transfer.ID] = line
	}
	if message := p.describeAmbiguity(cells); message != "" && len(p.ambiguities[transfer.Currency]) < MaxLineErrors {
		p.ambiguities[transfer.Currency] = append(p.ambiguities[transfer.Currency], LineError{line, message})
	}
	row := Row{Line: line, Transfer: transfer, CopiedCells: p.copyCells(cells)}
	if p.getCell(cells, roleDate) != "" {
		row.Date = p.paymentDate
	}
	p.rows = append(p.rows, row)
	return nil
}

// copyCells returns the cells that the results repeat. With a batch name, the id is one of them, because it may be a key.
func (p *parser) copyCells(cells []string) (copied []string) {
	for _, index := range p.copiedIndexes {
		if index < len(cells) {
			copied = append(copied, cells[index])
		} else {
			copied = append(copied, "")
		}
	}
	if p.hasColumn(roleID) && p.options.BatchName != "" {
		copied = append(copied, p.getCell(cells, roleID))
	}
	return copied
}

func (p *parser) parseTransfer(cells []string) (transfer protocol.Transfer, err error) {
	if err := transfer.Debit.UnmarshalText([]byte(p.getCell(cells, roleDebit))); err != nil {
		return transfer, fmt.Errorf("debit_account: %w", err)
	}
	if err := transfer.Credit.UnmarshalText([]byte(p.getCell(cells, roleCredit))); err != nil {
		return transfer, fmt.Errorf("credit_account: %w", err)
	}
	if err := transfer.Currency.UnmarshalText([]byte(strings.ToUpper(p.getCell(cells, roleCurrency)))); err != nil {
		return transfer, err
	}
	amountText := p.getCell(cells, roleAmount)
	if transfer.Amount, err = ParseAmount(amountText, transfer.Currency, p.amountFormat); err != nil {
		return transfer, err
	}
	if p.hasColumn(roleID) {
		if transfer.ID, err = p.parseID(p.getCell(cells, roleID)); err != nil {
			return transfer, err
		}
	} else if len(formatInteger(transfer.Amount)) > maxSpreadsheetDigits {
		return transfer, fmt.Errorf("amount %.40q has more than %d digits, so a spreadsheet could change it and the derived ID; use an id column", amountText, maxSpreadsheetDigits)
	}
	if reference := p.getCell(cells, roleReference); strings.ContainsRune(reference, utf8.RuneError) {
		return transfer, newEncodingError("reference")
	} else if reference != "" {
		transfer.Reference = []byte(reference)
	}
	return transfer, transfer.Validate()
}

func newEncodingError(column string) error {
	return fmt.Errorf(`%s is not valid in the file's encoding, by default UTF-8; pass --encoding, such as --encoding windows-1252 for Excel's "CSV", or save the file as "CSV UTF-8"`, column)
}
