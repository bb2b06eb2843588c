package paymentcsv

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxTotalRows allows a Total row for every currency.
const maxTotalRows = 1000

var totalLabelPattern = regexp.MustCompile(`(?i)^\s*(grand |control )?(totals?|sum|summe|gesamt)\b`)

// totalRow is a row that states the sum of a currency's rows. Its currency may be empty.
type totalRow struct {
	line             int
	currency, amount string
}

// confirmation is what the controls have shown to be complete.
type confirmation struct {
	hasCount   bool
	currencies map[protocol.Currency]bool
}

func isTotalRow(cells []string) bool {
	return countAccounts(cells) == 0 && slices.ContainsFunc(cells, totalLabelPattern.MatchString)
}

func (p *parser) addTotalRow(line int, cells []string) error {
	if len(p.totalRows) == maxTotalRows {
		return fmt.Errorf("the file exceeds the limit of %d Total rows", maxTotalRows)
	}
	currency := p.getCell(cells, roleCurrency)
	if totalLabelPattern.MatchString(currency) {
		currency = ""
	}
	p.totalRows = append(p.totalRows, totalRow{line, currency, p.getCell(cells, roleAmount)})
	return nil
}

// checkControls compares the rows with the stated count and totals, and then reports the ambiguities that no total rules out.
func (p *parser) checkControls(totals money.Totals) error {
	if count := p.options.ControlCount; count != 0 && count != len(p.rows) {
		return fmt.Errorf("the file has %d rows, the last on line %d, but --control-count is %d", len(p.rows), p.rows[len(p.rows)-1].Line, count)
	}
	confirmed := confirmation{hasCount: p.options.ControlCount != 0, currencies: make(map[protocol.Currency]bool)}
	for _, control := range p.options.ControlTotals {
		currencyText, amountText, hasCurrency := strings.Cut(control, "=")
		if !hasCurrency {
			currencyText, amountText = "", control
		}
		currency, err := p.compareTotal(totals, currencyText, amountText)
		if err != nil {
			return fmt.Errorf("--control-total %.40s: %w", control, err)
		}
		confirmed.currencies[currency] = true
	}
	for _, row := range p.totalRows {
		currency, err := p.compareTotal(totals, row.currency, row.amount)
		if err != nil {
			return LineErrors{{row.line, "the Total row: " + err.Error()}}
		}
		confirmed.currencies[currency] = true
	}
	for _, t := range p.titles {
		for _, value := range t.listLabeledNumbers() {
			if err := p.checkTitleControl(value, totals, &confirmed); err != nil {
				return LineErrors{{t.line, err.Error()}}
			}
		}
	}
	p.hasControl = confirmed.hasCount || len(confirmed.currencies) == len(totals)
	var lineErrors LineErrors
	for currency := range totals {
		if confirmed.currencies[currency] {
			continue
		}
		if len(p.options.ControlTotals) > 0 {
			return fmt.Errorf("the file has rows in %s, but no --control-total %[1]s=AMOUNT", currency)
		}
		lineErrors = append(lineErrors, p.ambiguities[currency]...)
	}
	return lineErrors.Truncate()
}

// compareTotal returns the currency whose sum equals amountText. currencyText may be empty if totals has one currency.
func (p *parser) compareTotal(totals money.Totals, currencyText, amountText string) (protocol.Currency, error) {
	currency := p.rows[0].Transfer.Currency
	if currencyText != "" {
		if err := currency.UnmarshalText([]byte(strings.ToUpper(currencyText))); err != nil {
			return currency, err
		}
	} else if len(totals) > 1 {
		return currency, errors.New("the file has several currencies, so each total must name its currency")
	}
	expected, err := money.ParseAmount(amountText, currency, p.amountFormat)
	if err != nil {
		return currency, err
	}
	actual := totals[currency]
	if actual == nil {
		return currency, fmt.Errorf("the file has no row in %s", currency)
	}
	if stated := big.NewInt(int64(expected)); actual.Cmp(stated) != 0 {
		return currency, fmt.Errorf("the rows up to line %d add up to %s, expected %s", p.rows[len(p.rows)-1].Line, money.FormatMoney(actual, currency), money.FormatMoney(stated, currency))
	}
	return currency, nil
}
