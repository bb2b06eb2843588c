package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

const (
	// paymentDateLabels announce the day of payment. The text after otherDateLabels, or after a cell's first word "date", can also be
	// payment terms or a period.
	paymentDateLabels = `(?:payment|pay|value|execution|settlement)[ -]?date|date of (?:payment|execution|settlement)`
	otherDateLabels   = `(?:due|effective)[ -]?date|pay[ -]?day|(?:pay|payable|due) on`
	// maxZoneOffset exceeds the time by which a timestamp's day can be ahead of this machine's.
	maxZoneOffset = 26 * time.Hour
)

var (
	// paymentDatePattern and otherDatePattern capture a date in any form after its label.
	paymentDatePattern = regexp.MustCompile(`(?i)\b(?:` + paymentDateLabels + `)[^\pL\d]+(.*[\pL\d])`)
	otherDatePattern   = regexp.MustCompile(`(?i)(?:\b(?:` + otherDateLabels + `)|(?:^|[,;\t|])\W*date)[^\pL\d]+(.*[\pL\d])`)
	// fullDatePattern matches a date with a four-digit year, which needs no label.
	fullDatePattern = regexp.MustCompile(`\b(?:20\d\d[-./]\d\d?[-./]\d\d?|\d\d?(?:[-./ ]|\. )(?:\d\d?(?:[-./ ]|\. )|\pL+(?:[-./ ]|[.,] ))20\d\d|\pL+\.? \d\d?,? 20\d\d)\b`)
	// shortDatePattern matches a date with a two-digit year at the start of a text.
	shortDatePattern = regexp.MustCompile(`^\d\d?[-./ ](?:\d\d?|\pL+)[-./ ]\d\d\b`)
	// yearlessDatePattern matches an order to pay on a day of a month.
	yearlessDatePattern = regexp.MustCompile(`(?i)^pay(?:able)? on\W+(?:\d\d? )?(?:` + monthNames + `)\b`)
	// timestampPattern captures the day of a timestamp.
	timestampPattern = regexp.MustCompile(`\b(20\d\d-\d\d-\d\d)T\d\d`)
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
	// certainty applies to an integer that joinCells has paired with the label above it.
	certainty certainty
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
	for _, pattern := range []*regexp.Regexp{paymentDatePattern, otherDatePattern} {
		match := pattern.FindStringSubmatch(text)
		if match == nil {
			continue
		}
		firstCell := strings.FieldsFunc(match[1], func(character rune) bool { return strings.ContainsRune(",;\t|\"(", character) })[0]
		candidates := []string{match[1], strings.TrimSpace(firstCell), shortDatePattern.FindString(match[1]), fullDatePattern.FindString(match[1])}
		index := slices.IndexFunc(candidates, func(candidate string) bool { return len(listReadings(candidate)) > 0 })
		if index < 0 && (pattern == paymentDatePattern || yearlessDatePattern.MatchString(match[0])) {
			return fmt.Errorf("line %d: %.60q states a payment date that cannot be read, but the rows would be paid now; write it as YYYY-MM-DD, or remove the line", t.line, match[0])
		}
		if index >= 0 && slices.ContainsFunc(listReadings(candidates[index]), now.Before) {
			return t.newFutureDateError(match[0])
		}
	}
	for _, date := range fullDatePattern.FindAllString(text, -1) {
		if slices.ContainsFunc(listReadings(date), now.Before) {
			return t.newFutureDateError(date)
		}
	}
	if date := findLeftoverDate(text, now); date != "" {
		return t.newFutureDateError(date)
	}
	// A timestamp without a label usually is that of the export, in any time zone.
	for _, match := range timestampPattern.FindAllStringSubmatch(text, -1) {
		if slices.ContainsFunc(listReadings(match[1]), now.Add(maxZoneOffset).Before) {
			return t.newFutureDateError(match[1])
		}
	}
	return nil
}

func (t title) newFutureDateError(text string) error {
	return fmt.Errorf("line %d: %.60q can mean a future date, but the rows would be paid now; run the file when it is due, write a past date as YYYY-MM-DD, or remove the line", t.line, text)
}
