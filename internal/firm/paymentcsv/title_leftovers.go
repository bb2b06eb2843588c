package paymentcsv

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxUnlabeledYears bounds the future dates that need no label. Later ones are more likely codes or versions.
const maxUnlabeledYears = 5

var (
	controlWordPattern = regexp.MustCompile(`(?i)\b` + controlLabels)
	// cellPattern captures a cell, with any commas inside its numbers, and matches any following cell that has only a number.
	cellPattern = regexp.MustCompile(`((?:\d,\d|[^,;\t|])+)(?:[,;\t|][\s",;|]*\d[\d.,']*"?(?:$|[,;\t|]))?`)
	// delimitedNumberPattern matches the text before a comma inside a number whose cell is quoted or has another delimiter.
	delimitedNumberPattern = regexp.MustCompile(`[";\t|][^\pL\d,]*(?:[A-Z]{3} ?)?\d(?:[\d.,' ]*\d)?$`)
	digitCommaPattern      = regexp.MustCompile(`^,\d`)
	// finalGroupPattern and thousandsGroupPattern match the text before and from a comma that can separate thousands.
	finalGroupPattern     = regexp.MustCompile(`(?:^|[^\pL\d.])\d{1,3}$`)
	thousandsGroupPattern = regexp.MustCompile(`^,\d{3}\b`)
	// unlabeledDatePattern matches a date with a two-digit year, or without separators.
	unlabeledDatePattern = regexp.MustCompile(`\b(?:\d\d?[-./]\d\d?[-./]\d\d|\d\d?[-./ ]\pL{3,9}[-./ ]\d\d|20\d{6})\b`)
	// explainedDatePattern matches the end of a text after which such a date is not the day of payment.
	explainedDatePattern = regexp.MustCompile(`(?i)\b(?:sort ?code|account|no|number|id|ref|reference|version|period(?: from)?|year|ending|run date|` +
		`(?:print|printed|created|generated|exported|report)(?: on| date)?)\b\W*(?:\d\d?[-./]\d\d?[-./]\d\d\W+(?:to )?)?$`)
	// invoiceNumberPattern matches an invoice's number that looks like a date without separators.
	invoiceNumberPattern = regexp.MustCompile(`(?i)\binvoice[:# ]+20\d{6}\b`)
	// sortCodePattern matches the start of a text that has a sort code and an account number.
	sortCodePattern = regexp.MustCompile(`^\d\d-\d\d-\d\d\D{1,20}\d{8}\b`)
	// identifierPrefixPattern matches the text before a number that names a part of a firm or of its payments.
	identifierPrefixPattern = regexp.MustCompile(`(?i)\b(?:batch|department|dept|division|site|store|branch) $`)
	netOrGrossPattern       = regexp.MustCompile(`(?i)^ (?:net|gross)\b`)
	// periodPrefixPattern matches the text before a year that can be nothing else.
	periodPrefixPattern = regexp.MustCompile(`(?i)\b(?:` + monthNames + `|for|in|year|period)\W+$`)
	// nounValuePattern captures the integer or the amount after a cell that has only a noun, as in "Payments,5".
	nounValuePattern = regexp.MustCompile(`(?i)^[\s"]*` + pluralNouns + `[\s":=,;|]*[:=,;\t|][\s"]*(?:(\d{1,7})|(\d+(?:[,' ]\d{3})*\.\d\d|\d+(?:[.' ]\d{3})*,\d\d))[\s",;|]*$`)
)

func isPastOrNextYear(number string, now time.Time) bool {
	year, err := strconv.Atoi(number)
	return err == nil && year >= 2000 && year <= now.Year()+1
}

// isNumberComma reports whether text has a comma at index that separates the digits of one number, not two cells.
func isNumberComma(text string, index int) bool {
	before, after := text[:index], text[index:]
	return digitCommaPattern.MatchString(after) && delimitedNumberPattern.MatchString(before) ||
		thousandsGroupPattern.MatchString(after) && finalGroupPattern.MatchString(before)
}

// findCellStart returns the index at which the last cell of text starts.
func findCellStart(text string) int {
	index := strings.LastIndexAny(text, ",;\t|")
	for index >= 0 && isNumberComma(text, index) {
		index = strings.LastIndexAny(text[:index], ",;\t|")
	}
	return index + 1
}

// listCells returns the matches of cellPattern, none of which ends inside a number.
func listCells(text string) (cells []string) {
	for {
		location := cellPattern.FindStringSubmatchIndex(text)
		if location == nil {
			return cells
		}
		end := location[1]
		if isNumberComma(text, end-1) {
			end = location[3]
		}
		cells, text = append(cells, text[location[0]:end]), text[end:]
	}
}

// newUnlabeledControl returns a number that no label directly precedes. context has its control word.
func newUnlabeledControl(number, context string, level certainty) titleControl {
	isCount := countLabelPattern.MatchString(controlWordPattern.FindString(context))
	return titleControl{number: number, mayBeCount: true, mayBeSum: !isCount, certainty: level}
}

// listLeftoverControls returns the numbers in the cells of text that have a control word or only a noun. text has no label in a known
// form, so each may be a sum or a count.
func listLeftoverControls(text string, now time.Time) (controls []titleControl) {
	for _, cell := range listCells(text) {
		if match := nounValuePattern.FindStringSubmatch(cell); match != nil {
			controls = append(controls, titleControl{number: match[1] + match[2], mayBeCount: match[1] != "", mayBeSum: match[2] != "", certainty: ambiguous})
		}
		if !controlWordPattern.MatchString(cell) {
			continue
		}
		for _, location := range controlNumberPattern.FindAllStringIndex(cell, -1) {
			before, number, after := cell[:location[0]], cell[location[0]:location[1]], cell[location[1]:]
			switch {
			case isPastOrNextYear(number, now):
				if !periodPrefixPattern.MatchString(before) && !hasProperName(cell) {
					controls = append(controls, newUnlabeledControl(number, cell, probablyIdentifier))
				}
			case !integerPattern.MatchString(number) || followingNounPattern.MatchString(after) && !identifierPrefixPattern.MatchString(before):
				controls = append(controls, titleControl{number: number, mayBeCount: true, mayBeSum: true})
			case !identifierPrefixPattern.MatchString(before):
				controls = append(controls, newUnlabeledControl(number, cell, ambiguous))
			case leadingLabelPattern.MatchString(netOrGrossPattern.ReplaceAllString(after, "")):
				controls = append(controls, newUnlabeledControl(number, cell, probablyIdentifier))
			}
		}
	}
	return controls
}

// findLeftoverDate returns a text that can mean a future date, whatever precedes it but explainedDatePattern, or "".
func findLeftoverDate(text string, now time.Time) string {
	text = invoiceNumberPattern.ReplaceAllString(text, "invoice")
	for _, location := range unlabeledDatePattern.FindAllStringIndex(text, -1) {
		date := text[location[0]:location[1]]
		isFuture := func(reading time.Time) bool {
			hasExpectedYear := strings.HasSuffix(date, reading.Format("06")) || date == reading.Format("20060102")
			return hasExpectedYear && reading.After(now) && reading.Before(now.AddDate(maxUnlabeledYears, 0, 0))
		}
		if slices.ContainsFunc(listDateReadings(date, true, now.Location()), isFuture) && !explainedDatePattern.MatchString(text[:location[0]]) &&
			!sortCodePattern.MatchString(text[location[0]:]) {
			return date
		}
	}
	return ""
}
