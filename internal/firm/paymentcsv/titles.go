package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The grammar of docs/payments.md, "Controls". A label starts a cell, and its value ends one. Any other title is text.
const (
	cellStart = `(?:^ *#?|[,;\t|]) *`
	// cellEnd also accepts a remark in parentheses.
	cellEnd = ` *(?:$|[,;\t|(])`
	// valueSeparator lets the value be in a later cell.
	valueSeparator = `[ :=,;\t|]+`
	countLabel     = `(?i:(?:(?:control|row|record|payment) ?)?count|number of (?:rows|records|payments))`
	totalLabel     = `(?i:(?:(?:control|grand|batch) ?)?(?:total|sum)(?: ?amount)?)`
	dateLabel      = `(?i:(?:payment|pay|value|execution|settlement) ?date)`
	groupedInteger = `\d{1,3}(?:[,.' ]\d{3})+`
)

var (
	// countPattern captures the count.
	countPattern = regexp.MustCompile(cellStart + countLabel + valueSeparator + `(` + groupedInteger + `|\d+)` + cellEnd)
	// totalPattern captures the currency before the amount, the amount, and the currency after it.
	totalPattern = regexp.MustCompile(cellStart + totalLabel + valueSeparator + `(?:\(?([A-Z]{3})\)?(?:` + valueSeparator + `)?)?(?:\p{Sc} ?)?` +
		`(` + groupedInteger + `(?:[.,]\d+)?|\d+(?:[.,]\d+)?)(?: ?\p{Sc}| ?([A-Z]{3}))?` + cellEnd)
	// datePattern captures the date, which may have a comma after its weekday and before its year.
	datePattern           = regexp.MustCompile(cellStart + dateLabel + valueSeparator + `(?:(?i:mon|tue|wed|thu|fri|sat|sun)\pL*, )?([^,;\t|(]+(?:, \d{4})?)`)
	groupedIntegerPattern = regexp.MustCompile(`^` + groupedInteger + `$`)
	unquotedCellPattern   = regexp.MustCompile(`^\D*,\d`)
	numberInProsePattern  = regexp.MustCompile(`^\d,[\d.,]*\d +\pL`)
	// dateWordPattern splits a date into numbers and month abbreviations, which covers 15th, Sept and 15FEB2027.
	dateWordPattern = regexp.MustCompile(`(?i)\d+|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec`)

	titleReplacer = strings.NewReplacer(`"`, " ", "_", " ", "\u2019", "'")
)

// title is a line above the header.
type title struct {
	line int
	text string
}

// findValues returns the submatches of each match of pattern. Two matches may share the delimiter between their cells.
func (t title) findValues(pattern *regexp.Regexp) (values [][]string) {
	text := titleReplacer.Replace(norm.NFKC.String(t.text))
	for {
		location := pattern.FindStringIndex(text)
		if location == nil {
			return values
		}
		// The comma of "Total 1,000 employees" ends no cell, unlike the second one of "Count,2,5 January".
		if unquotedCellPattern.MatchString(text[location[0]:]) || !numberInProsePattern.MatchString(text[location[1]-2:]) {
			values = append(values, pattern.FindStringSubmatch(text)[1:])
		}
		text = text[location[1]:]
	}
}

// checkDate refuses a title that states a future payment date.
func (t title) checkDate(now time.Time) error {
	for _, value := range t.findValues(datePattern) {
		text := strings.TrimSpace(value[0])
		readings := listDateReadings(text, true, now.Location())
		if len(readings) == 0 {
			readings = listDateReadings(strings.Join(dateWordPattern.FindAllString(text, -1), " "), true, now.Location())
		}
		if slices.ContainsFunc(readings, now.Before) {
			return fmt.Errorf("line %d: the payment date %.40q can mean a future date, but the rows would be paid now; run the file when it is due, or write a past date as YYYY-MM-DD", t.line, text)
		}
	}
	return nil
}

// checkTitleControls compares the counts and totals of a title with the rows, and removes from unconfirmed the currencies that it confirms.
func (p *parser) checkTitleControls(t title, totals, unconfirmed money.Totals) error {
	for _, value := range t.findValues(countPattern) {
		if count, err := strconv.Atoi(removeGroupSeparators(value[0])); err != nil || count != len(p.rows) {
			return fmt.Errorf("the title states the count %.40q, but the file has %d rows, the last on line %d", value[0], len(p.rows), p.rows[len(p.rows)-1].Line)
		}
		p.hasControl = true
	}
	for _, value := range t.findValues(totalPattern) {
		currencyText, amountText := value[0]+value[2], value[1]
		if currencyText != "" && !isKnownCurrency(currencyText) {
			continue // as in "Total YTD: 43200.00"
		}
		currency, err := p.compareTotal(totals, currencyText, amountText)
		// 3,600 can also be 3.6, but a file that has lost rows cannot match the higher reading.
		if exponent, _ := money.GetExponent(currency); err != nil && exponent < 3 && groupedIntegerPattern.MatchString(amountText) {
			currency, err = p.compareTotal(totals, currencyText, removeGroupSeparators(amountText))
		}
		if err != nil {
			return fmt.Errorf("the title states the total %.40q: %w", amountText, err)
		}
		p.hasControl = true
		delete(unconfirmed, currency)
	}
	return nil
}

func isKnownCurrency(text string) bool {
	var currency protocol.Currency
	_ = currency.UnmarshalText([]byte(text)) // The zero currency is not known.
	_, isKnown := money.GetExponent(currency)
	return isKnown
}

func removeGroupSeparators(number string) string {
	return strings.Join(strings.FieldsFunc(number, isSeparator), "")
}
