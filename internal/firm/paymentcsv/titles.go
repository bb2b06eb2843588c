package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

var (
	// labeledDatePattern matches a date in any form, after a label that announces the day of payment.
	labeledDatePattern = regexp.MustCompile(`(?i)\b(?:payment|pay|value|execution|settlement)[ -]?date[^\pL\d]+(.*[\pL\d])`)
	// shortDueDatePattern captures a due date with a two-digit year. Other text after that label can be payment terms.
	shortDueDatePattern = regexp.MustCompile(`(?i)\bdue[ -]?date[^\pL\d]+(\d\d?[-./ ](?:\d\d?|\pL+)[-./ ]\d\d)\b`)
	// fullDatePattern matches a date with a four-digit year, which needs no label.
	fullDatePattern = regexp.MustCompile(`\b(?:20\d\d[-./]\d\d?[-./]\d\d?|\d\d?[-./ ](?:\d\d?|\pL+)[-./ ]20\d\d|\pL+ \d\d?,? 20\d\d)\b`)
	// ordinalPattern, septemberPattern and joinedDatePattern match forms that dateLayouts lack, such as 15th, Sept and 15FEB2027.
	ordinalPattern    = regexp.MustCompile(`(?i)\b(\d\d?)(?:st|nd|rd|th)\b(?: of\b)?`)
	septemberPattern  = regexp.MustCompile(`(?i)\bsept\b`)
	joinedDatePattern = regexp.MustCompile(`(?i)\b(\d\d?)([a-z]{3})(\d{4}|\d\d)\b`)
	// wordBoundaryPatterns match two words without a space: in camel case, before a number, and in known labels.
	wordBoundaryPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(\p{Ll})(\p{Lu})`),
		regexp.MustCompile(`(\pL{3})(\d)`),
		regexp.MustCompile(`(?i)\b(grand|control|ctrl|batch|file|row|record|payment|transaction|item)(total|sum|count)\b`),
		regexp.MustCompile(`(?i)\b(total)(amount|value|sum|count)\b`),
	}
)

// title is a line above the header.
type title struct {
	line int
	text string
}

// normalizeText replaces no-break spaces and typographic punctuation, separates joined words, and rewrites dates to forms that
// listDateReadings knows.
func (t title) normalizeText() string {
	text := strings.NewReplacer("\u2019", "'", "\u02bc", "'", "_", " ").Replace(norm.NFKC.String(strings.TrimSpace(t.text)))
	text = septemberPattern.ReplaceAllString(ordinalPattern.ReplaceAllString(text, "$1"), "Sep")
	text = joinedDatePattern.ReplaceAllString(text, "$1 $2 $3")
	for _, pattern := range wordBoundaryPatterns {
		text = pattern.ReplaceAllString(text, "$1 $2")
	}
	return text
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
	dates := fullDatePattern.FindAllString(text, -1)
	if match := shortDueDatePattern.FindStringSubmatch(text); match != nil {
		dates = append(dates, match[1])
	}
	for _, date := range dates {
		if slices.ContainsFunc(listReadings(date), now.Before) {
			return t.newFutureDateError(date)
		}
	}
	return nil
}

func (t title) newFutureDateError(text string) error {
	return fmt.Errorf("line %d: %.60q can mean a future date, but the rows would be paid now; run the file when it is due, write a past date as YYYY-MM-DD, or remove the line", t.line, text)
}
