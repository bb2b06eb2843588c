package paymentcsv

import (
	"regexp"
)

var (
	// valueListPattern captures the numbers, currencies and periods that follow a noun, as in "Supplier payments,5,USD,3600.00",
	// and any text that makes the last number a threshold.
	valueListPattern = regexp.MustCompile(`(?i)\b` + pluralNouns + `((?:[\d\s".,;:=|'()$€£–—-]|\b(?:(?-i:[A-Z]{3})|amount|value|worth|for|period|` + monthNames + `)\b)+)(\+|(?:and|or) (?:above|over|more|below|under|less))?`)
	// listedAmountPattern captures an amount with a decimal point, and listedCommaAmountPattern one with a decimal comma that is no delimiter.
	listedAmountPattern      = regexp.MustCompile(`(?:^|[^\d.-])((?:[1-9]\d{0,2}(?:[,']\d{3})+|[1-9]\d*)\.\d\d)(?:$|[^\d.-])`)
	listedCommaAmountPattern = regexp.MustCompile(`[;\t|"][^\d,]*((?:[1-9]\d{0,2}(?:[.' ]\d{3})+|[1-9]\d*),\d\d)(?:$|[^\d.,])`)
	// dottedPeriodPattern matches a month or week after its year, and amountRangePattern the middle of "1000.00 - 5000.00".
	dottedPeriodPattern = regexp.MustCompile(`^20[23]\d\.(?:[0-4]\d|5[0-3])$`)
	amountRangePattern  = regexp.MustCompile(`\d[.,]\d\d [-–—] [$€£]?[\d.,']+[.,]\d\d\b`)
	// codeBeforeNumberPattern captures a code that labels a number, which is a currency or a key such as VAT.
	codeBeforeNumberPattern = regexp.MustCompile(`\b([A-Z]{3})[ :]+\d`)
	// listedCountPattern captures the count that starts a list such as ": 5 (USD 3600)" or ": 5 Amount: 3600".
	listedCountPattern = regexp.MustCompile(`(?i)^ ?[:=] *(` + shortCountDigits + `) +(?:\( *(?:$|[^\d ])|amount|value)`)
)

// listControlsInValueLists returns the possible sums in the list of values after each noun in text, and the count that starts such a list.
func listControlsInValueLists(text string) (controls []titleControl) {
	for _, match := range valueListPattern.FindAllStringSubmatchIndex(text, -1) {
		before, values := text[max(match[0]-maxLabelBytes, 0):match[0]], text[match[2]:match[3]]
		label := before[findCellStart(before):]
		if excludedRowsPattern.MatchString(label) || limitPattern.MatchString(label) || rowSettingPattern.MatchString(label+text[match[0]:match[2]]) {
			continue
		}
		if count := listedCountPattern.FindStringSubmatch(values); count != nil {
			controls = append(controls, titleControl{number: count[1], mayBeCount: true, mayBeSum: true, isProbablyCount: true})
		}
		code := codeBeforeNumberPattern.FindStringSubmatch(values)
		if match[4] >= 0 || amountRangePattern.MatchString(values) || code != nil && findCurrency(code[1]) == "" {
			continue
		}
		for _, pattern := range []*regexp.Regexp{listedAmountPattern, listedCommaAmountPattern} {
			if amount := pattern.FindStringSubmatch(values); amount != nil && !dottedPeriodPattern.MatchString(amount[1]) {
				controls = append(controls, titleControl{number: amount[1], currency: findCurrency(label + values), mayBeSum: true})
			}
		}
	}
	return controls
}
