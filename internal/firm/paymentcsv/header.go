package paymentcsv

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// role is the meaning of a column.
type role int

const (
	roleOther role = iota // copied to the results, and checked for future dates
	roleIgnored
	roleID
	roleDebit
	roleCredit
	roleCurrency
	roleAmount
	roleReference
	roleDate
	roleCount
)

var roleNames = [roleCount]string{
	roleID: "id", roleDebit: "debit_account", roleCredit: "credit_account", roleCurrency: "currency",
	roleAmount: "the amount", roleReference: "reference", roleDate: "payment_date",
}

// rolesByName is indexed by the result of normalizeName.
var rolesByName = map[string]role{
	"id": roleID, "uetr": roleID, "transferid": roleID, "endtoendid": roleID, "endtoendidentification": roleID, "e2eid": roleID,
	"debitaccount": roleDebit, "from": roleDebit,
	"creditaccount": roleCredit, "to": roleCredit,
	"currency": roleCurrency,
	"amount":   roleAmount, "amountminor": roleAmount, "amountmajor": roleAmount,
	"reference": roleReference, "paymentreference": roleReference, "remittanceinformation": roleReference,
	"paymentdate": roleDate, "paydate": roleDate, "valuedate": roleDate, "executiondate": roleDate,
	"requestedexecutiondate": roleDate, "settlementdate": roleDate, "date": roleDate,
}

var (
	// descriptiveWords make up the names of columns that only describe a row. Any other column may be meant to change whether,
	// when or how much a row pays.
	descriptiveWords = strings.Fields(`
		name first last full given family surname firstname lastname employee emp staff payee beneficiary recipient supplier vendor
		customer client creditor payer debtor company account holder bank branch iban bic sort department dept team division unit
		cost center centre project category job title role position grade location office address street city country postcode zip
		email e mail phone note notes comment comments remark remarks label invoice order po contract payroll period month year
		row line item seq sequence no nr num number code id key internal external of birth start end due date created dd mm yy yyyy
		ref reference remittance memo message narrative description details purpose`)
	// remittancePattern matches the words of a column that may be meant for the payee.
	remittancePattern = regexp.MustCompile(`\b(ref|reference|remittance|memo|message|narrative|description|details|purpose)\b`)
	wordStartPattern  = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
)

// layout is the meaning of a file's columns.
type layout struct {
	delimiter  rune
	titles     []title
	headerLine int
	header     []string
	roles      []role
	// indexes has the column of each role, or -1.
	indexes [roleCount]int
	// copiedIndexes lists the columns that the results repeat as text.
	copiedIndexes []int
	// hasDateName is parallel to header.
	hasDateName []bool
}

func newReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return reader
}

func isSeparator(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character)
}

// splitWords returns the words of a column name in lowercase: "Payment_RefNo." has payment, ref and no.
func splitWords(name string) []string {
	return strings.FieldsFunc(strings.ToLower(wordStartPattern.ReplaceAllString(name, "$1 $2")), isSeparator)
}

func normalizeName(name string) string { return strings.Join(splitWords(name), "") }

func countAccounts(cells []string) (count int) {
	for _, cell := range cells {
		if new(protocol.AccountID).UnmarshalText([]byte(strings.TrimSpace(cell))) == nil {
			count++
		}
	}
	return count
}

// readHeader returns the layout of the first line that names both accounts, the currency and the amount, under any delimiter.
func readHeader(lines *lineReader, options Options) (*layout, error) {
	missingErr := fmt.Errorf("no header in the first %d lines; expected a CSV file with the columns debit_account, credit_account, currency, and amount_major or amount_minor", maxTitleLines+1)
	var titles []title
	for lines.number <= maxTitleLines {
		lines.rowBytes = 0
		if err := lines.readLine(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, delimiter := range ",;\t|" {
			columns := &layout{delimiter: delimiter, titles: titles, headerLine: lines.number, header: splitCells(string(lines.text), delimiter)}
			for _, cell := range columns.header {
				columns.roles = append(columns.roles, rolesByName[normalizeName(cell)])
			}
			if !slices.Contains(columns.roles, roleDebit) || !slices.Contains(columns.roles, roleCredit) {
				continue
			}
			err := columns.indexColumns(options.IgnoredColumns)
			if err == nil {
				return columns, columns.checkTitles(options.Now)
			}
			missingErr = fmt.Errorf("line %d: %w", lines.number, err)
			// Without these the line may be a title, such as "From,2027-01-01,To,2027-01-31".
			if slices.Contains(columns.roles, roleCurrency) && slices.Contains(columns.roles, roleAmount) {
				return nil, missingErr
			}
		}
		titles = append(titles, title{line: lines.number, text: string(lines.text)})
	}
	return nil, missingErr
}

// splitCells returns the cells of a line up to any syntax error, because a title need not be valid CSV.
func splitCells(line string, delimiter rune) []string {
	cells, _ := newReader(strings.NewReader(line), delimiter).Read()
	return cells
}

// checkTitles refuses a future payment date, and a row that sorting has moved above the header.
func (l *layout) checkTitles(now time.Time) error {
	for _, t := range l.titles {
		cells := splitCells(t.text, l.delimiter)
		if countAccounts([]string{l.getCell(cells, roleDebit), l.getCell(cells, roleCredit)}) == 2 {
			return fmt.Errorf("line %d has a payment, but is above the header on line %d", t.line, l.headerLine)
		}
		if err := t.checkDate(now); err != nil {
			return err
		}
	}
	return nil
}

func (l *layout) indexColumns(ignoredColumns []string) error {
	if len(l.header) > maxColumns {
		return fmt.Errorf("the header has %d columns, above the limit of %d", len(l.header), maxColumns)
	}
	for index := range l.indexes {
		l.indexes[index] = -1
	}
	for index, name := range l.header {
		if slices.ContainsFunc(ignoredColumns, func(ignored string) bool { return normalizeName(ignored) == normalizeName(name) }) {
			l.roles[index] = roleIgnored
		}
		l.hasDateName = append(l.hasDateName, dateNamePattern.MatchString(strings.Join(splitWords(name), " ")))
		columnRole := l.roles[index]
		if previous := l.indexes[columnRole]; previous >= 0 && columnRole > roleIgnored {
			return fmt.Errorf("the columns %.40q and %.40q both give %s; remove one, or pass --ignore-column %.40[2]q", l.header[previous], name, roleNames[columnRole])
		}
		l.indexes[columnRole] = index
		if slices.Contains([]role{roleOther, roleIgnored, roleDate}, columnRole) {
			l.copiedIndexes = append(l.copiedIndexes, index)
		}
	}
	switch {
	case !l.hasColumn(roleCurrency):
		return errors.New("the header has no currency column")
	case !l.hasColumn(roleAmount):
		return errors.New("the header has no column amount_major (such as 12.50) or amount_minor (such as 1250 for 12.50)")
	case l.getName(roleAmount) == "amount":
		return fmt.Errorf("the column %q does not state its unit; rename it to amount_major if 2500 means 2,500.00, or to amount_minor if it means 25.00", l.header[l.indexes[roleAmount]])
	}
	return l.checkOtherColumns()
}

// checkOtherColumns refuses the columns whose author may expect them to have an effect.
func (l *layout) checkOtherColumns() error {
	var flags []string
	for index, name := range l.header {
		if l.roles[index] != roleOther {
			continue
		}
		words := splitWords(name)
		if slices.ContainsFunc(words, isUnknownWord) {
			flags = append(flags, fmt.Sprintf("--ignore-column %.100q", name))
		} else if !l.hasColumn(roleReference) && remittancePattern.MatchString(strings.Join(words, " ")) {
			return fmt.Errorf("the column %.40q would not reach the payee; rename it to reference, or pass --ignore-column %.40[1]q", name)
		}
	}
	if len(flags) > 0 {
		return fmt.Errorf("a column of unknown meaning may be a payment instruction, but would have no effect; to pay every row regardless, pass %s", strings.Join(flags, " "))
	}
	return nil
}

func isUnknownWord(word string) bool {
	return !money.IsDigits(word) && !slices.Contains(descriptiveWords, word)
}

// checkUnnamedCells refuses text in a column without a name, such as a remark that was typed beside a row.
func (l *layout) checkUnnamedCells(cells []string) error {
	for _, index := range l.copiedIndexes {
		if index >= len(cells) || l.roles[index] != roleOther || strings.TrimSpace(l.header[index]) != "" {
			continue
		}
		if text := strings.TrimSpace(cells[index]); text != "" {
			return fmt.Errorf(`%.40q is in column %d, which has no name, and would have no effect; name the column note, or pass --ignore-column ""`, text, index+1)
		}
	}
	return nil
}

func (l *layout) hasColumn(columnRole role) bool { return l.indexes[columnRole] >= 0 }

// getName returns the normalized name of the column with columnRole, or "".
func (l *layout) getName(columnRole role) string {
	return normalizeName(l.getCell(l.header, columnRole))
}

// getCell returns the cell of the column with columnRole, or "" if the header or the row has none.
func (l *layout) getCell(cells []string, columnRole role) string {
	if index := l.indexes[columnRole]; index >= 0 && index < len(cells) {
		return strings.TrimSpace(cells[index])
	}
	return ""
}
