package paymentcsv

import (
	"regexp"
	"time"
)

var (
	// prosePattern matches the rest of a title that only starts like a control, such as "Total Rewards 2027 payroll".
	prosePattern = regexp.MustCompile(`^[ -]+\pL[\pL -]*(?: 20\d\d [\pL -]+| (?i:` + monthNames + `) 20\d\d)?\.?[\s",;|]*$`)
	// finalCurrencyPattern captures the code after a last number.
	finalCurrencyPattern = regexp.MustCompile(`\d ([A-Z]{3})\.?[\s",;|]*$`)
	// nextWordPattern captures the word that continues a label, and labelWordPattern matches one that still belongs to the label.
	nextWordPattern  = regexp.MustCompile(`^[ -]+(\pL+)`)
	labelWordPattern = regexp.MustCompile(`(?i)^(?:` + linkingWords + `|` + controlLabels + `)$`)
	legalFormPattern = regexp.MustCompile(`(?i)\b(?:` + legalForms + `)\b`)
	// properNamePattern captures the capitalized word after a control word.
	properNamePattern = regexp.MustCompile(`\b(?i:` + controlLabels + `)[ -]+(\p{Lu}\pL+)`)
	// nameYearPattern captures a year after two words, and the second of them.
	nameYearPattern = regexp.MustCompile(`\pL[^\pL\d:=]+(\pL+) +(20\d\d)\b`)
	// statedValuePattern matches a number, a spreadsheet's error, or a value that is missing after a colon.
	statedValuePattern = regexp.MustCompile(`(?i)\d|#\pL|[:=][\s"]*(?:n/?a|tb[acd])?[\s",;|]*$`)
)

func endsWithCurrency(text string) bool {
	match := finalCurrencyPattern.FindStringSubmatch(text)
	return match != nil && findCurrency(match[1]) != ""
}

// hasProperName reports whether a control word in text starts a name, such as "Total Rewards".
func hasProperName(text string) bool {
	match := properNamePattern.FindStringSubmatch(text)
	return match != nil && !labelWordPattern.MatchString(match[1]) && !precedingNounPattern.MatchString(match[1])
}

// isName reports whether rest, which follows a title's leading label, makes that part of a name and states no value, as in
// "TotalEnergies payroll 2027". A number counts as a year up to the one after now.
func isName(rest string, now time.Time) bool {
	next := nextWordPattern.FindStringSubmatch(rest)
	if next == nil || endsWithCurrency(rest) {
		return false
	}
	if (labelWordPattern.MatchString(next[1]) || precedingNounPattern.MatchString(next[1])) && !legalFormPattern.MatchString(rest) {
		return false
	}
	rest = nameYearPattern.ReplaceAllStringFunc(rest, func(text string) string {
		match := nameYearPattern.FindStringSubmatch(text)
		if !isPastOrNextYear(match[2], now) || labelWordPattern.MatchString(match[1]) {
			return text
		}
		return " "
	})
	return !statedValuePattern.MatchString(rest)
}
