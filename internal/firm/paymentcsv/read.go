// Package paymentcsv reads payment files as spreadsheets save them, and writes results and statements
// that spreadsheets open safely.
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
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxSpreadsheetDigits is the number of significant digits that a spreadsheet keeps.
const maxSpreadsheetDigits = 15

// recordsPerPass is also the number of rows from which their mean size is estimated.
const recordsPerPass = 8192

// Options control Read.
type Options struct {
	// BatchName is the scope of the IDs that are derived for rows without a UUID.
	BatchName string
	// DecimalSeparator is as in money.AmountFormat.
	DecimalSeparator string
	// Encoding is a WHATWG label; the default is UTF-8. A byte order mark overrides it.
	Encoding string
	// IgnoredColumns names the columns that are only copied to the results.
	IgnoredColumns []string
	// ControlCount is the expected number of rows, or 0.
	ControlCount int
	// ControlTotals are expected sums in the unit of the amount column, as "AMOUNT" or "CURRENCY=AMOUNT".
	ControlTotals []string
	// ByteCount, unless 0, is the size of the input, from which Read estimates the number of rows.
	ByteCount int64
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
	// Totals has the sum of Rows in each currency.
	Totals money.Totals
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
	// HasControl is true if a count, or a total for every currency, confirms that no row is lost.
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
	amountFormat   money.AmountFormat
	hasEndToEndIDs bool
	lines          *lineReader
	reader         *csv.Reader

	rows       []Row
	lineErrors LineErrors
	totalRows  []totalRow
	hasControl bool
	// checkedDates has the latest valid date of each column.
	checkedDates [maxColumns]string
	// paymentDate is the latest valid payment date.
	paymentDate *Date
	days        map[Day]bool
	hasKeys     atomic.Bool
	// ambiguities has, by currency, the defects that a matching control total rules out.
	ambiguities map[protocol.Currency]LineErrors
	// commentIndexes has the indexes of the rows for which mayBeComment holds.
	commentIndexes []int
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
		amountFormat:   money.AmountFormat{IsMajor: columns.getName(roleAmount) == "amountmajor", DecimalSeparator: options.DecimalSeparator},
		hasEndToEndIDs: strings.HasPrefix(columns.getName(roleID), "e"),
		ambiguities:    make(map[protocol.Currency]LineErrors), days: make(map[Day]bool),
	}
	if err := p.readRows(); err != nil {
		return nil, err
	}
	if len(p.rows) == 0 {
		return nil, fmt.Errorf("the file has no row below the header on line %d", columns.headerLine)
	}
	p.addCommentAmbiguities()
	totals := make(money.Totals)
	for index := range p.rows {
		totals.Add(&p.rows[index].Transfer)
	}
	if err := p.checkControls(totals); err != nil {
		return nil, err
	}
	file := &File{Rows: p.rows, Totals: totals, HasControl: p.hasControl, BatchName: options.BatchName, hasMajorUnits: p.amountFormat.IsMajor}
	file.HasDerivedIDs, file.Days = p.hasKeys.Load() || !columns.hasColumn(roleID), slices.Sorted(maps.Keys(p.days))
	file.CopiedColumns = p.copyCells(p.header)
	if !columns.hasColumn(roleID) {
		file.assignSlotIDs()
	}
	return file, nil
}

// record is one row of the file on its way through readRows.
type record struct {
	line  int
	cells []string
	// ambiguity is the result of describeAmbiguity.
	ambiguity    string
	mayBeComment bool
	// syntaxErr is a defect of the row's fields, and transferErr one of their values.
	syntaxErr, transferErr error
	transfer               protocol.Transfer
}

// readRows works in passes: it splits the next records while it parses the previous ones on all cores and then checks them in order.
func (p *parser) readRows() error {
	records, readErr := p.splitRecords(nil)
	if readErr == nil {
		p.reserveRows(len(records))
	}
	for next := []record(nil); ; records, next = next, records {
		var nextErr error
		var splitter sync.WaitGroup
		if readErr == nil {
			splitter.Go(func() { next, nextErr = p.splitRecords(next[:0]) })
		}
		err := p.addRecords(records)
		splitter.Wait()
		switch {
		case err != nil:
			return err
		case len(p.lineErrors) >= MaxLineErrors, errors.Is(readErr, io.EOF):
			return append(p.lineErrors, p.findRepeatedIDs()...).Truncate()
		case readErr != nil:
			return readErr
		}
		readErr = nextErr
	}
}

// splitRecords appends up to recordsPerPass records. Nothing else may use the readers meanwhile.
func (p *parser) splitRecords(records []record) ([]record, error) {
	for len(records) < recordsPerPass {
		p.lines.rowBytes = 0
		cells, err := p.reader.Read()
		if parseErr, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			records = append(records, record{line: p.headerLine + parseErr.StartLine, syntaxErr: parseErr.Err})
			continue
		} else if err != nil {
			return records, err
		}
		if slices.Equal(cells, p.header) || !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			continue
		}
		line, _ := p.reader.FieldPos(0)
		next := record{line: line + p.headerLine, cells: cells}
		if len(cells) > len(p.header) {
			next.syntaxErr = fmt.Errorf("the row has %d fields, but the header has %d; quote any value that contains %q", len(cells), len(p.header), p.delimiter)
		} else if next.syntaxErr = cmp.Or(p.checkJoinedRows(next.line, cells), p.checkTruncatedRow(cells)); next.syntaxErr == nil {
			next.ambiguity, next.mayBeComment = p.describeAmbiguity(cells), p.mayBeComment(cells)
		}
		records = append(records, next)
	}
	return records, nil
}

func (p *parser) addRecords(records []record) error {
	const recordsPerPart = 256
	parallel.Run((len(records)+recordsPerPart-1)/recordsPerPart, func(part int) {
		for index := part * recordsPerPart; index < min((part+1)*recordsPerPart, len(records)); index++ {
			if current := &records[index]; current.syntaxErr == nil {
				current.transfer, current.transferErr = p.parseTransfer(current.cells)
			}
		}
	})
	for index := 0; index < len(records) && len(p.lineErrors) < MaxLineErrors; index++ {
		if len(p.rows) == MaxRows {
			return fmt.Errorf("line %d: the file exceeds the limit of %d rows", records[index].line, MaxRows)
		}
		if err := p.addRow(&records[index]); err != nil {
			p.lineErrors = append(p.lineErrors, LineError{records[index].line, err.Error()})
		}
	}
	return nil
}

func (p *parser) addRow(current *record) error {
	line, cells, transfer := current.line, current.cells, current.transfer
	if current.transferErr != nil && isTotalRow(cells) {
		return p.addTotalRow(line, cells)
	}
	if err := cmp.Or(current.syntaxErr, current.transferErr); err != nil {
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
	if current.ambiguity != "" && len(p.ambiguities[transfer.Currency]) < MaxLineErrors {
		p.ambiguities[transfer.Currency] = append(p.ambiguities[transfer.Currency], LineError{line, current.ambiguity})
	}
	if current.mayBeComment {
		p.commentIndexes = append(p.commentIndexes, len(p.rows))
	}
	row := Row{Line: line, Transfer: transfer, CopiedCells: p.copyCells(cells)}
	if p.getCell(cells, roleDate) != "" {
		row.Date = p.paymentDate
	}
	p.rows = append(p.rows, row)
	return nil
}

// reserveRows allocates for the rows that the input's size suggests. Growing by appending takes half of the time to read a large file.
func (p *parser) reserveRows(readCount int) {
	rowCount := int(min(p.options.ByteCount*int64(readCount)/int64(p.lines.fileBytes), MaxRows))
	p.rows = make([]Row, 0, rowCount+recordsPerPass)
}

// findRepeatedIDs divides the IDs among several tables, because one table's cache misses would take a third of the time to read a large file.
func (p *parser) findRepeatedIDs() LineErrors {
	const shardCount = 8
	if !p.hasColumn(roleID) {
		return nil
	}
	shardErrors := make([]LineErrors, shardCount)
	parallel.Run(shardCount, func(shard int) {
		idLines := make(map[protocol.TransferID]int, len(p.rows)/shardCount)
		for index := 0; index < len(p.rows) && len(shardErrors[shard]) < MaxLineErrors; index++ {
			row := &p.rows[index]
			id := &row.Transfer.ID
			if int(id[len(id)-1])%shardCount != shard {
				continue
			}
			if previous := idLines[*id]; previous == 0 {
				idLines[*id] = row.Line
			} else {
				text := id.String()
				if p.options.BatchName != "" {
					text = row.CopiedCells[len(row.CopiedCells)-1]
				}
				shardErrors[shard] = append(shardErrors[shard], LineError{row.Line, fmt.Sprintf("id %.40q is also on line %d", text, previous)})
			}
		}
	})
	return slices.Concat(shardErrors...)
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
	if transfer.Amount, err = money.ParseAmount(amountText, transfer.Currency, p.amountFormat); err != nil {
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
