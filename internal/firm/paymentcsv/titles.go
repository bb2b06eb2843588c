package paymentcsv

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/dovetail-clearing/dovetail/internal/money"
)

const controlLabels = `(?:totals?|sum|summe|gesamt(?:summe|betrag)?|count|anzahl|(?:number|no\.?) of)\b`

var (
	// labeledDatePattern matches a date in any form, after a label that announces the day of payment.
	labeledDatePattern = regexp.MustCompile(`(?i)\b(?:payment|pay|value|execution|settlement)[ _]?date[^\pL\d]+(.*[\pL\d])`)
	// fullDatePattern matches a date with a four-digit year, which needs no label.
	fullDatePattern = regexp.MustCompile(`\b(?:20\d\d[-./]\d\d?[-./]\d\d?|\d\d?[-./ ](?:\d\d?|\pL+)[-./ ]20\d\d|\pL+ \d\d?,? 20\d\d)\b`)
	// ordinalPattern, septemberPattern and joinedDatePattern match forms that dateLayouts lack, such as 15th, Sept and 15FEB2027.
	ordinalPattern    = regexp.MustCompile(`(?i)\b(\d\d?)(?:st|nd|rd|th)\b(?: of\b)?`)
	septemberPattern  = regexp.MustCompile(`(?i)\bsept\b`)
	joinedDatePattern = regexp.MustCompile(`(?i)\b(\d\d?)([a-z]{3})(\d{4})\b`)
	// leadingLabelPattern matches a title that starts with the label of a sum or a count, and captures the rest.
	leadingLabelPattern = regexp.MustCompile(`(?i)^\W*(?:(?:grand|control|batch|file|row|record|payment|transaction|item) )?` + controlLabels + `(.*)`)
	// laterLabelPattern matches such a label elsewhere, if a colon or the boundaries of a cell make it one.
	laterLabelPattern = regexp.MustCompile(`(?i)\b` + controlLabels + `([\pL ()]*[:=].*|[\pL ()]*"?[,;\t|][\s",;|]*\d.*| (?:[a-z]{3} )?\d[\d.,' ]*[.,]\d\d\b.*)`)
	// prosePattern matches the rest of a title that only starts like a control, such as "Total Rewards 2027 payroll".
	prosePattern = regexp.MustCompile(`^[ -]+\pL[\pL -]*(?: 20\d\d [\pL -]+)?[\s",;|]*$`)
	// controlNumberPattern matches a number with any grouping that an amount can have.
	controlNumberPattern = regexp.MustCompile(`\d+(?:[.,']\d+| \d{3}\b)*`)
	groupedCountPattern  = regexp.MustCompile(`^\d{1,3}(?:[.,' ]\d{3})+$`)
	nonDigitPattern      = regexp.MustCompile(`\D`)
	yearPrefixPattern    = regexp.MustCompile(`^\(?\pL*\p{Ll}$`)
	yearPattern          = regexp.MustCompile(`^20\d\d$`)
)

// title is a line above the header.
type title struct {
	line int
	text string
}

// normalizeText replaces no-break spaces and typographic punctuation, and rewrites dates to forms that listDateReadings knows.
func (t title) normalizeText() string {
	text := strings.NewReplacer("\u2019", "'", "\u02bc", "'").Replace(norm.NFKC.String(strings.TrimSpace(t.text)))
	text = septemberPattern.ReplaceAllString(ordinalPattern.ReplaceAllString(text, "$1"), "Sep")
	return joinedDatePattern.ReplaceAllString(text, "$1 $2 $3")
}

// checkDate refuses a title with a future date, which may be the day of payment for the whole file, and one whose payment date
// cannot be read.
func (t title) checkDate(now time.Time) error {
	text := t.normalizeText()
	listReadings := func(date string) []time.Time { return listDateReadings(date, true, now.Location()) }
	if match := labeledDatePattern.FindStringSubmatch(text); match != nil {
		firstCell := strings.FieldsFunc(match[1], func(character rune) bool { return strings.ContainsRune(",;\t|\"(", character) })[0]
		candidates := []string{match[1], strings.TrimSpace(firstCell), fullDatePattern.FindString(match[1])}
		index := slices.IndexFunc(candidates, func(candidate string) bool { return len(listReadings(candidate)) > 0 })
		if index < 0 {
			return fmt.Errorf("line %d: %.60q states a payment date that cannot be read, but the rows would be paid now; write it as YYYY-MM-DD, or remove the line", t.line, match[0])
		}
		if slices.ContainsFunc(listReadings(candidates[index]), now.Before) {
			return t.newFutureDateError(match[0])
		}
	}
	for _, date := range fullDatePattern.FindAllString(text, -1) {
		if slices.ContainsFunc(listReadings(date), now.Before) {
			return t.newFutureDateError(date)
		}
	}
	return nil
}

func (t title) newFutureDateError(text string) error {
	return fmt.Errorf("line %d: %.60q can mean a future date, but the rows would be paid now; run the file when it is due, write a past date as YYYY-MM-DD, or remove the line", t.line, text)
}

// listControlNumbers returns the numbers that follow the label of a sum or a count, except dates and years.
func (t title) listControlNumbers() (numbers []string, isControl bool) {
	text := t.normalizeText()
	match := leadingLabelPattern.FindStringSubmatch(text)
	if match == nil || prosePattern.MatchString(match[1]) {
		if match = laterLabelPattern.FindStringSubmatch(text); match == nil {
			return nil, false
		}
	}
	rest := fullDatePattern.ReplaceAllStringFunc(match[1], func(date string) string {
		if len(listDateReadings(date, false, time.UTC)) > 0 {
			return " "
		}
		return date
	})
	locations := controlNumberPattern.FindAllStringIndex(rest, -1)
	for _, location := range locations {
		// A year follows a word, as in "Total for January 2027: 1400.00", and a value follows punctuation or a currency code.
		number, words := rest[location[0]:location[1]], strings.Fields(rest[:location[0]])
		isYear := len(locations) > 1 && yearPattern.MatchString(number) && len(words) > 0 && yearPrefixPattern.MatchString(words[len(words)-1])
		if !isYear {
			numbers = append(numbers, number)
		}
	}
	return numbers, true
}

// checkTitleControl refuses a title with the label of a sum or a count, unless each of its numbers is the row count or the sum of
// a currency.
func (p *parser) checkTitleControl(line title, totals money.Totals) error {
	numbers, isControl := line.listControlNumbers()
	if isControl && len(numbers) == 0 {
		return LineErrors{{line.line, fmt.Sprintf("the title %.60q looks like a control, but has no number; write it as \"Total: 1314.50\" or \"Count: 2\", or remove the line", strings.TrimSpace(line.text))}}
	}
	isWrong := func(number string) bool { return !p.isCountOrSum(number, totals) }
	for _, number := range numbers {
		// A comma may also separate two cells.
		if !isWrong(number) || p.delimiter == ',' && !slices.ContainsFunc(strings.Split(number, ","), isWrong) {
			continue
		}
		var sums []string
		for currency, total := range totals {
			sums = append(sums, money.FormatMoney(total, currency))
		}
		slices.Sort(sums)
		return LineErrors{{line.line, fmt.Sprintf("the title states %.40q, but the file has %d rows, which add up to %s", number, len(p.rows), strings.Join(sums, " and "))}}
	}
	return nil
}

func (p *parser) isCountOrSum(number string, totals money.Totals) bool {
	for currency, total := range totals {
		if stated, err := money.ParseAmount(number, currency, p.amountFormat); err == nil && total.Cmp(big.NewInt(int64(stated))) == 0 {
			return true
		}
	}
	return number == strconv.Itoa(len(p.rows)) || groupedCountPattern.MatchString(number) && nonDigitPattern.ReplaceAllString(number, "") == strconv.Itoa(len(p.rows))
}
