package paymentcsv

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// countDigits matches a positive integer of at most seven digits, with any thousands separators.
	countDigits = `[1-9]\d{0,2}(?:[.,' ]\d{3}){1,2}|[1-9]\d{0,6}`
	// countStart and countedNounEnd match the text before a count and after its noun.
	countStart     = `^|[,;\t|(]|\D:|: |(?:\D|20\d\d) [-–—] |\b(?:20\d\d|contains|containing|includes|has|with) `
	countedNounEnd = `(?:\s*(?:$|[^\pL\d\s:=])| (?:to|for|from|in|of|on|due)\b)`
)

var (
	// countBeforeNounPattern captures the count of "5 payments". After a plain word, as in "Week 5 payments", the number belongs to that word.
	countBeforeNounPattern = regexp.MustCompile(`(?i)(?:` + countStart + `)[\s"]*(` + countDigits +
		`) (?:(?:supplier|salary|payroll|credit|bank|outgoing|sepa|bacs|ach) )?` + pluralNouns + countedNounEnd)
	// valueAfterNounPattern captures the text before the number of "Supplier payments: 5", any code that ends it, the amount or the integer,
	// and any following code.
	valueAfterNounPattern = regexp.MustCompile(`(?i)([^,;\t|]*\b` + pluralNouns + `(?: (?:in (?:this )?(?:file|batch|run)|made|sent|exported|included|due|for (?:` + monthNames + `)(?: 20\d\d)?))?` +
		`[\s"]*[:=,;\t|][\s",;|]*(?:((?-i:[A-Z]{3})) ?)?[$€£]?)(?:([1-9]\d*(?:[,' ]\d{3})*\.\d\d|[1-9]\d*(?:[.' ]\d{3})*,\d\d)|(` + countDigits + `))( (?-i:[A-Z]{3}))?[\s")]*(?:$|[,;\t|](?:\D|$))`)
	// identifierKeyPattern matches the text before a number that has its own key, and accountKeyPattern the text up to the end of an account's number.
	identifierKeyPattern = regexp.MustCompile(`(?i)\b(?:id|no|number|code|ref|reference)\W+$`)
	accountKeyPattern    = regexp.MustCompile(`(?i)\baccount\W+\d{4,}$`)
	// excludedRowsPattern matches the label of payments that are not in the file.
	excludedRowsPattern = regexp.MustCompile(`(?i)\b(?:failed|rejected|skipped|excluded|cancell?ed|held|previous)\b`)
	// rowSettingPattern matches the whole label of an export's setting.
	rowSettingPattern = regexp.MustCompile(`(?i)^\W*(?:header|max\.?|maximum) (?:rows|records)\W*$`)
	// compactMonthPattern matches a month of the form YYYYMM.
	compactMonthPattern = regexp.MustCompile(`^20\d\d(?:0[1-9]|1[0-2])$`)
	subtotalPattern     = regexp.MustCompile(`(?i)\bsubtotal\b`)
)

// listPartialControls returns the numbers that only a noun or "Subtotal" marks. Each can describe the whole file or a part of it.
func (t title) listPartialControls(now time.Time) []titleControl {
	t.text = ordinalPattern.ReplaceAllString(t.text, "nth")
	controls := append(listNounControls(t.removeKnownNumbers()), t.listAdjacentControls()...)
	if subtotalPattern.MatchString(t.text) {
		t.text = subtotalPattern.ReplaceAllString(t.text, "total")
		subtotals, _ := t.listLabeledControls(now)
		// A label with its own value leaves the other numbers identifiers, as in "Account 4711 subtotal: 1314.50".
		if slices.ContainsFunc(subtotals, func(control titleControl) bool { return control.certainty == definite }) {
			subtotals = slices.DeleteFunc(subtotals, func(control titleControl) bool { return control.certainty != definite })
		}
		controls = append(controls, subtotals...)
	}
	controls = slices.DeleteFunc(controls, func(control titleControl) bool {
		return isPastOrNextYear(control.number, now) || compactMonthPattern.MatchString(control.number)
	})
	for index := range controls {
		controls[index].certainty, controls[index].mayBePartial = max(controls[index].certainty, ambiguous), true
	}
	return controls
}

// listNounControls returns the counts before a noun in text, and the counts or sums after one.
func listNounControls(text string) (controls []titleControl) {
	for _, match := range countBeforeNounPattern.FindAllStringSubmatchIndex(text, -1) {
		if !identifierKeyPattern.MatchString(text[:match[2]]) && !accountKeyPattern.MatchString(text[:match[3]]) {
			controls = append(controls, titleControl{number: text[match[2]:match[3]], mayBeCount: true})
		}
	}
	for _, match := range valueAfterNounPattern.FindAllStringSubmatch(text, -1) {
		label, code, amount, integer, suffix := match[1], match[2], match[3], match[4], match[5]
		if findCurrency(code) == code && !excludedRowsPattern.MatchString(label) && !rowSettingPattern.MatchString(label) {
			hasUnit := code != "" || findCurrency(suffix) != "" || strings.TrimRight(label, "$€£") != label
			mayBeCount := integer != "" && (!hasUnit || integerPattern.MatchString(integer))
			controls = append(controls, titleControl{number: amount + integer, currency: findCurrency(label + suffix), mayBeCount: mayBeCount, mayBeSum: true})
		}
	}
	return controls
}
