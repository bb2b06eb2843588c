package paymentcsv

import (
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/money"
)

var (
	// labeledDatePattern matches a date in any form, after a label that announces the day of payment.
	labeledDatePattern = regexp.MustCompile(`(?i)\b(?:payment|pay|value|execution|settlement)[ _]?date\W+(.*\w)`)
	// fullDatePattern matches a date with a four-digit year, which needs no label.
	fullDatePattern = regexp.MustCompile(`\b(?:20\d\d[-./]\d\d?[-./]\d\d?|\d\d?[-./ ](?:\d\d?|\pL+)[-./ ]20\d\d|\pL+ \d\d?,? 20\d\d)\b`)
	// titleControlPattern matches a title that ends with a sum or a count, and captures that number.
	titleControlPattern = regexp.MustCompile(`(?i)^\W*(?:(?:grand |control |batch )?(?:totals?|sum|summe|gesamt)|(?:row |record |payment )?count|(?:number|no\.?) of)\b\D*(\d(?:[\d.,' ]*\d)?)(?: ?[a-z]{3})?\W*$`)
)

// title is a line above the header.
type title struct {
	line int
	text string
}

// checkDate refuses a title with a future date, which may be the day of payment for the whole file.
func (t title) checkDate(now time.Time) error {
	isFuture := func(text string) bool {
		return slices.ContainsFunc(listDateReadings(text, true, now.Location()), now.Before)
	}
	var futureText string
	if match := labeledDatePattern.FindStringSubmatch(t.text); match != nil && isFuture(match[1]) {
		futureText = match[0]
	} else if dates := fullDatePattern.FindAllString(t.text, -1); slices.ContainsFunc(dates, isFuture) {
		futureText = dates[slices.IndexFunc(dates, isFuture)]
	} else {
		return nil
	}
	return fmt.Errorf("line %d: %.60q can mean a future date, but the rows would be paid now; run the file when it is due, write a past date as YYYY-MM-DD, or remove the line", t.line, futureText)
}

// checkTitleControl refuses a title that states a number which is neither the row count nor the sum of a currency.
func (p *parser) checkTitleControl(line title, totals money.Totals) error {
	match := titleControlPattern.FindStringSubmatch(line.text)
	if match == nil || match[1] == strconv.Itoa(len(p.rows)) {
		return nil
	}
	var sums []string
	for currency, total := range totals {
		if stated, err := money.ParseAmount(match[1], currency, p.amountFormat); err == nil && total.Cmp(big.NewInt(int64(stated))) == 0 {
			return nil
		}
		sums = append(sums, money.FormatMoney(total, currency))
	}
	slices.Sort(sums)
	return LineErrors{{line.line, fmt.Sprintf("the title states %.40q, but the file has %d rows, which add up to %s", match[1], len(p.rows), strings.Join(sums, " and "))}}
}
