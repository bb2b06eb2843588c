package paymentcsv

import (
	"regexp"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/money"
)

const (
	// maxJoinedCells bounds the parts of a number that are compared, so that the time is linear in the length of a title.
	maxJoinedCells = 8
	// numberedWords take a number of their own inside a label.
	numberedWords = identifierKeys + `|account|department|dept|division|site|store|branch|centre|center`
)

var (
	// singleNumberPattern matches a number whose commas can all separate thousands, lakhs or decimals.
	singleNumberPattern = regexp.MustCompile(`^(?:\d{1,3}(?:,\d{2,3})*,\d{3}(?:\.\d+)?|(?:\d+|\d{1,3}(?:[.' ]\d{3})+),\d{1,3})$`)
	// numberedWordPattern matches a text that ends in a month or one of numberedWords.
	numberedWordPattern = regexp.MustCompile(`(?i)\b(?:` + monthNames + `|` + numberedWords + `)\.? $`)
	// numberedLabelPattern matches a text such as "Total for account 4711".
	numberedLabelPattern = regexp.MustCompile(`(?i)\b(?:` + numberedWords + `)\.? \d+$`)
)

func (p *parser) isSum(number, currency string, totals money.Totals) bool {
	_, err := p.compareTotal(totals, currency, number)
	return err == nil
}

// isSumBesideCountOrYear reports whether the number of control can only be two cells, and has the sum beside the row count or after a
// year, as in "2026,3600.00".
func (p *parser) isSumBesideCountOrYear(control titleControl, totals money.Totals) bool {
	if singleNumberPattern.MatchString(control.number) || !strings.Contains(control.number, ",") {
		return false
	}
	firstCell, rest, _ := strings.Cut(control.number, ",")
	if control.mayBeSum && (p.isRowCount(firstCell) || isPastOrNextYear(firstCell, p.options.Now)) && p.isSum(rest, control.currency, totals) {
		return true
	}
	lastComma := strings.LastIndex(control.number, ",")
	return p.isRowCount(control.number[lastComma+1:]) && p.isSum(control.number[:lastComma], control.currency, totals)
}

// hasMatchingReading reports whether some reading of the separators in the number of control gives the sum or the row count. A file
// that has lost rows can have such a reading too, so this confirms nothing.
func (p *parser) hasMatchingReading(control titleControl, totals money.Totals) bool {
	isSum := func(number string) bool { return p.isSum(removeCountSeparators(number), control.currency, totals) }
	cells := strings.SplitN(control.number, ",", maxJoinedCells)
	endsInRowCount := len(cells) > 1 && p.isRowCount(cells[len(cells)-1])
	if singleNumberPattern.MatchString(control.number) && !control.mayStartWithIdentifier && !isPastOrNextYear(cells[0], p.options.Now) {
		return control.mayBeSum && (isSum(control.number) || endsInRowCount && isSum(cells[0]))
	}
	if !control.mayBeSum && !endsInRowCount {
		return false
	}
	for start := range cells {
		for end := start + 1; end <= len(cells); end++ {
			if isSum(strings.Join(cells[start:end], ",")) {
				return true
			}
		}
	}
	// A number with decimals has a sum, which must match too.
	return !control.mayBeSum && !strings.Contains(control.number, ".")
}
