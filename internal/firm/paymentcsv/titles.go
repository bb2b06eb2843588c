package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The grammar of docs/payments.md, "Controls". A label starts a cell, and its value ends one. A title without a label is text.
const (
	cellStart = `(?:^ *#?|[,;\t|]) *`
	// cellEnd also accepts a remark in parentheses.
	cellEnd = ` *(?:$|[,;\t|(])`
	// valueSeparator lets the value be in a later cell.
	valueSeparator = `[ :=,;\t|]+`
	countLabel     = `(?i:(?:(?:control|row|record|payment) ?)?count|number of (?:rows|records|payments))`
	totalLabel     = `(?i:(?:(?:control|grand|batch) ?)?(?:total|sum)(?: ?amount)?)`
	groupedInteger = `\d{1,3}(?:[,.' ]\d{3})+`
	decimalNumber  = groupedInteger + `(?:[.,]\d+)?|\d+(?:[.,]\d+)?`
	currencyMark   = `[A-Z]{3}|\([a-z]{3}\)|\pL{0,2}\p{Sc}`
)

var (
	labelPattern      = regexp.MustCompile(cellStart + `(` + countLabel + `|` + totalLabel + `)`)
	countLabelPattern = regexp.MustCompile(countLabel)
	// firstNumberPattern matches the text after a label, in any form. It captures the separator and the first number. Other words than
	// a currency can precede that only after a colon, and in the same cell.
	firstNumberPattern = regexp.MustCompile(`^((?:[^\pL\d]|` + currencyMark + `)+?(?:[:=][^\d,;\t|]*)??|[:=][^\d,;\t|]*)(` + decimalNumber + `)(?:\D|$)`)
	// explicitSeparatorPattern matches a separator that running text does not have.
	explicitSeparatorPattern = regexp.MustCompile(`[:=,;\t|]|` + currencyMark)
	currencyCodePattern      = regexp.MustCompile(`[A-Z]{3}|\([a-z]{3}\)`)
	// countPattern captures the count.
	countPattern = regexp.MustCompile(`^` + countLabel + valueSeparator + `(` + groupedInteger + `|\d+)` + cellEnd)
	// totalPattern captures the currency before the amount, the amount, and the currency after it.
	totalPattern = regexp.MustCompile(`^` + totalLabel + valueSeparator + `(?:\(?([A-Z]{3})\)?(?:` + valueSeparator + `)?)?(?:\p{Sc} ?)?` +
		`(` + decimalNumber + `)(?: ?\p{Sc}| ?([A-Z]{3}))?` + cellEnd)
	groupedIntegerPattern = regexp.MustCompile(`^` + groupedInteger + `$`)
	groupedNumberPattern  = regexp.MustCompile(`^` + groupedInteger + `(?:\D|$)`)
	unquotedCellPattern   = regexp.MustCompile(`^\D*,\d`)

	titleReplacer = strings.NewReplacer(`"`, " ", "_", " ", "\u2019", "'")
)

// title is a line above the header.
type title struct {
	line int
	text string
}

func (t title) normalizeText() string { return titleReplacer.Replace(norm.NFKC.String(t.text)) }

// labeledNumber is a count's or a total's label whose value has a number.
type labeledNumber struct {
	// text is the title from the label on, and cell its part up to the end of the number's cell.
	text, cell string
	number     string
	// mayBeProse is true for a total's integer without an explicit separator, as in "Total 2027 bonus payments".
	mayBeProse bool
	isCount    bool
}

func (t title) listLabeledNumbers() (values []labeledNumber) {
	text := t.normalizeText()
	for _, indexes := range labelPattern.FindAllStringSubmatchIndex(text, -1) {
		label, match := text[indexes[2]:indexes[3]], firstNumberPattern.FindStringSubmatch(text[indexes[3]:])
		if match == nil {
			continue
		}
		separator, number, isCount := match[1], match[2], countLabelPattern.MatchString(label)
		labelEnd, _, _ := strings.Cut(strings.ReplaceAll(separator, "=", ":"), ":")
		if slices.ContainsFunc(currencyCodePattern.FindAllString(labelEnd, -1), isOtherWord) {
			continue // as in "Total YTD: 43200.00"
		}
		numberEnd := indexes[3] + len(separator) + len(number)
		cell := text[indexes[2] : numberEnd+strings.IndexAny(text[numberEnd:]+",", ",;\t|")]
		values = append(values, labeledNumber{
			text: text[indexes[2]:], cell: strings.TrimSpace(cell), number: number,
			mayBeProse: isInteger(number) && !explicitSeparatorPattern.MatchString(separator) && !isCount, isCount: isCount,
		})
	}
	return values
}

func isOtherWord(code string) bool {
	return !isKnownCurrency(strings.ToUpper(strings.Trim(code, "()")))
}

// checkTitleControl compares value with the rows, and adds to confirmed what it confirms. A value in another form than the grammar's
// confirms nothing, and is refused unless its number is the count or a total.
func (p *parser) checkTitleControl(value labeledNumber, totals money.Totals, confirmed *confirmation) error {
	// The comma of "Total 1,000 employees" ends no cell, unlike the second one of "Count,2,120 payments".
	isWholeCell := func(number string) bool {
		return number == value.number || !groupedNumberPattern.MatchString(value.number) || unquotedCellPattern.MatchString(value.text)
	}
	var number string
	var err error
	if match := countPattern.FindStringSubmatch(value.text); match != nil && isWholeCell(match[1]) {
		number = match[1]
		if err = p.compareTitleCount(number); err == nil {
			confirmed.hasCount = true
			return nil
		}
	} else if match := totalPattern.FindStringSubmatch(value.text); match != nil && isWholeCell(match[2]) {
		if currencyText := match[1] + match[3]; currencyText == "" || isKnownCurrency(currencyText) {
			number = match[2]
			var currency protocol.Currency
			if currency, err = p.compareTitleTotal(totals, currencyText, number); err == nil {
				confirmed.currencies[currency] = true
				return nil
			}
		}
	}
	switch {
	case number != value.number && (value.mayBeProse && err == nil || p.isCountOrTotal(totals, value)):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("the title states %.60q, whose number is neither the file's count nor a total; write it as \"Count: 2\" or \"Total: 1314.50 USD\", or remove the label", value.cell)
}

func (p *parser) compareTitleCount(number string) error {
	if count, err := strconv.Atoi(removeGroupSeparators(number)); err != nil || count != len(p.rows) {
		return fmt.Errorf("the title states the count %.40q, but the file has %d rows, the last on line %d", number, len(p.rows), p.rows[len(p.rows)-1].Line)
	}
	return nil
}

func (p *parser) compareTitleTotal(totals money.Totals, currencyText, amountText string) (protocol.Currency, error) {
	currency, err := p.compareTotal(totals, currencyText, amountText)
	// 3,600 can also be 3.6, but a file that has lost rows cannot match the higher reading.
	if exponent, _ := money.GetExponent(currency); err != nil && exponent < 3 && groupedIntegerPattern.MatchString(amountText) {
		currency, err = p.compareTotal(totals, currencyText, removeGroupSeparators(amountText))
	}
	if err != nil {
		return currency, fmt.Errorf("the title states the total %.40q: %w", amountText, err)
	}
	return currency, nil
}

func (p *parser) isCountOrTotal(totals money.Totals, value labeledNumber) bool {
	number := value.number
	for currency := range totals {
		if _, err := p.compareTitleTotal(totals, currency.String(), number); err == nil && !value.isCount {
			return true
		}
	}
	return isInteger(number) && p.compareTitleCount(number) == nil
}

func isInteger(number string) bool {
	return money.IsDigits(number) || groupedIntegerPattern.MatchString(number)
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
