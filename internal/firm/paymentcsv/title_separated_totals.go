package paymentcsv

import (
	"regexp"
	"strings"
)

const (
	// decimalAmount matches an amount with two decimals and any thousands separators.
	decimalAmount = `\d+(?:[,' ]\d{3})*\.\d\d|\d+(?:[.' ]\d{3})*,\d\d`
	// cellBoundary matches a delimiter with any quotes and spaces.
	cellBoundary = `[ "]*[,;\t|][ "]*`
)

var (
	// totalAfterPeriodPattern captures the currency and the amount in the cells after a label that ends in a year. A currency in a cell of
	// its own is captured apart, because an integer after it can be an identifier.
	totalAfterPeriodPattern = regexp.MustCompile(`(?i:\b(?:totals?|sum)\b)[\pL ()]* 20\d\d\)?` + cellBoundary +
		`(?:((?:[A-Z]{2})?[$€£]|[A-Z]{3}) ?(` + decimalAmount + `|\d+(?:[,']\d{3})*)|([A-Z]{3})` + cellBoundary + `(` + decimalAmount + `))(?:$|[\s",;|])`)
	// totalBeforeCurrencyPattern captures the three cells of "1314.50,USD,Total".
	totalBeforeCurrencyPattern = regexp.MustCompile(`(?:^|[^\d.])(` + decimalAmount + `)` + cellBoundary + `([A-Z]{3})` + cellBoundary + `([\pL ]*\b(?i:total|sum)\b)`)
	// adjacentNumberPatterns capture an integer and the amount in the next cell, where the comma between them cannot separate thousands.
	adjacentNumberPatterns = []*regexp.Regexp{
		regexp.MustCompile(`((?:^|,)\d+,)(\d{4,}\.\d\d,)`),
		regexp.MustCompile(`(?i)((?:^|,)(?:(?:period|week|page),\d\d?|\d{4,}),)(\d{3}\.\d\d,)`),
	}
)

// separateAdjacentNumbers inserts a space between two cells that would be read as one number, as in "Payments,2,1314.50,Total".
func separateAdjacentNumbers(text string) string {
	for _, pattern := range adjacentNumberPatterns {
		text = pattern.ReplaceAllString(text, "$1 $2")
	}
	return text
}

// listSeparatedTotals returns the totals that a period and a currency, or the cell of a currency, separate from their label.
func listSeparatedTotals(text string) (controls []titleControl) {
	addTotal := func(number, unit string) {
		if currency := findCurrency(unit); currency != "" || strings.HasSuffix(unit, "$") {
			controls = append(controls, titleControl{number: number, currency: currency, mayBeSum: true, certainty: ambiguous})
		}
	}
	for _, match := range totalAfterPeriodPattern.FindAllStringSubmatch(text, -1) {
		addTotal(match[2]+match[4], match[1]+match[3])
	}
	for _, match := range totalBeforeCurrencyPattern.FindAllStringSubmatchIndex(text, -1) {
		if !hasOwnNumber(text[match[6]:]) {
			addTotal(text[match[2]:match[3]], text[match[4]:match[5]])
		}
	}
	return controls
}
