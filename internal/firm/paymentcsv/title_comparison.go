package paymentcsv

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// certainty says when a title's number that the rows do not have refuses the file.
type certainty int

const (
	// definite always does.
	definite certainty = iota
	// ambiguous can also be an identifier or a year. It does unless another control confirms the file.
	ambiguous
	// probablyIdentifier is like ambiguous, but does only if it exceeds the sum or count, as it would in a file that has lost rows.
	probablyIdentifier
)

// checkTitleControls compares the numbers of the titles with the rows. unconfirmed has the totals that no other control has confirmed,
// and loses those that a title confirms.
func (p *parser) checkTitleControls(totals, unconfirmed money.Totals) error {
	type mismatch struct {
		titleControl
		line int
	}
	var mismatches []mismatch
	isCountConfirmed := p.options.ControlCount != 0
	for _, line := range p.titles {
		controls, hasLabel := line.listControls(p.options.Now)
		if hasLabel && len(controls) == 0 {
			return LineErrors{{line.line, fmt.Sprintf(`the title %.60q looks like a control, but has no number; write it as "Total: 1314.50" or "Count: 2", or remove the line`, strings.TrimSpace(line.text))}}
		}
		for _, control := range controls {
			switch currency, isSum := p.matchSum(control, totals); {
			case isSum && control.mayBePartial:
			case isSum:
				delete(unconfirmed, currency)
			case control.mayBeCount && p.isRowCount(control.number):
				isCountConfirmed = isCountConfirmed || control.certainty == definite
			case p.isSumBesideCountOrYear(control, totals):
			default:
				mayBeCountBesideSum := len(controls) > 1 && p.isRowCount(control.number)
				if mayBeCountBesideSum || p.mayBeCountAndSum(control, totals) {
					control.certainty = max(control.certainty, ambiguous)
				}
				mismatches = append(mismatches, mismatch{control, line.line})
			}
		}
	}
	for _, control := range mismatches {
		advice := `A count needs a label such as "Count", and with several currencies each total names its own. If the number is no control, reword or remove the line`
		if control.certainty != definite || p.hasMatchingReading(control.titleControl, totals) {
			isConfirmed := len(unconfirmed) == 0 || isCountConfirmed && (!control.mayBeSum || control.mayBePartial && control.mayBeCount)
			if control.certainty == definite { // only a total from outside the file overrides a label
				isConfirmed = len(p.options.ControlTotals) > 0
			}
			if isConfirmed || control.certainty == probablyIdentifier && !p.exceedsRows(control.titleControl, totals) {
				continue
			}
			advice = "The number can be a total or a count, so the file may have lost rows. If it is a year, an identifier or a limit, pass --control-total with the total of the file's source, or remove the line"
			if p.delimiter == ',' && strings.Contains(control.number, ",") {
				advice = "A comma can be part of one number or separate two cells, and the file may have lost rows. To confirm them, pass --control-total with the total of the file's source, or remove the line"
			}
		}
		var sums []string
		for currency, total := range totals {
			sums = append(sums, money.FormatMoney(total, currency))
		}
		slices.Sort(sums)
		return LineErrors{{control.line, fmt.Sprintf("the title states %.40q, but the file has %d rows, which add up to %s. %s",
			strings.TrimSpace(control.number+" "+control.currency), len(p.rows), strings.Join(sums, " and "), advice)}}
	}
	return nil
}

// matchSum returns the currency whose sum control states.
func (p *parser) matchSum(control titleControl, totals money.Totals) (_ protocol.Currency, isSum bool) {
	number := control.number
	// A comma may also separate the cell of the sum from that of the count.
	if sum, count, _ := strings.Cut(number, ","); p.delimiter == ',' && strings.Contains(sum, ".") && p.isRowCount(count) {
		if currency, err := p.compareTotal(totals, control.currency, sum); err == nil {
			return currency, control.mayBeSum
		}
	}
	currency, err := p.compareTotal(totals, control.currency, number)
	// 3,600 can also be 3.6, but a file that has lost rows cannot match the higher reading. Its sum can match a count.
	if err != nil && !control.mayBeCount && p.amountFormat.IsMajor && p.amountFormat.DecimalSeparator == "" && hasUnderThreeDecimals(currency) {
		currency, err = p.compareTotal(totals, control.currency, removeCountSeparators(number))
	}
	return currency, control.mayBeSum && err == nil
}

// hasUnderThreeDecimals reports whether a separator before three digits can only be a thousands separator in an amount of currency.
func hasUnderThreeDecimals(currency protocol.Currency) bool {
	exponent, isKnown := money.GetExponent(currency)
	return isKnown && exponent < 3
}

// mayBeCountAndSum reports whether a number such as 2,814.00 can also be two cells, with the row count and the sum.
func (p *parser) mayBeCountAndSum(control titleControl, totals money.Totals) bool {
	count, sum, _ := strings.Cut(control.number, ",")
	if p.delimiter != ',' || !strings.Contains(sum, ".") || !p.isRowCount(count) {
		return false
	}
	_, err := p.compareTotal(totals, control.currency, sum)
	return err == nil
}

// exceedsRows reports whether the number of control is, in major units, above the sum in each currency or, if it is probably no sum, above the row count.
func (p *parser) exceedsRows(control titleControl, totals money.Totals) bool {
	if !control.mayBeSum || control.isProbablyCount {
		count, err := strconv.Atoi(removeCountSeparators(control.number))
		return err == nil && count > len(p.rows)
	}
	for currency, total := range totals {
		amount, err := money.ParseAmount(control.number, currency, money.AmountFormat{IsMajor: true})
		if err != nil {
			amount, err = money.ParseAmount(removeCountSeparators(control.number), currency, money.AmountFormat{IsMajor: true})
		}
		if err != nil || total.Cmp(big.NewInt(int64(amount))) >= 0 {
			return false
		}
	}
	return true
}

func (p *parser) isRowCount(number string) bool {
	return removeCountSeparators(number) == strconv.Itoa(len(p.rows))
}

func removeCountSeparators(number string) string {
	if groupedCountPattern.MatchString(number) {
		return strings.Join(strings.FieldsFunc(number, isSeparator), "")
	}
	return number
}
