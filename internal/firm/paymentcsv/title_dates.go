package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// dateLabel may have a remark, as in "Payment date (UTC)".
	dateLabel  = `(?i:(?:payment|pay|value|execution|settlement)[ -]?date)(?: ?\([^)\d]*\))?`
	monthNames = `jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec`
	// wordsPerDate counts a year, a month and a day.
	wordsPerDate = 3
)

var (
	// datePattern captures a value that has a digit. It may have a delimiter after its weekday, and a comma before its year.
	datePattern = regexp.MustCompile(cellStart + dateLabel + `[^\pL\d]*(?:(?i:mon|tue|wed|thu|fri|sat|sun)\pL*[^\pL\d]+)?` +
		`([^,;\t|\d]*\d[^,;\t|(]*(?:(?:, \d\d|,20)\d\d[^,;\t|(]*)?)`)
	// datePhrasePattern matches numbers and months without another word between them, which covers 15th, Sept and 15FEB2027.
	datePhrasePattern = regexp.MustCompile(`(?i)(?:(?:\d+(?:(?:st|nd|rd|th)(?: of)?\b)?|(?:` + monthNames + `)\pL*)[^\pL\d]*)+`)
	dateWordPattern   = regexp.MustCompile(`(?i)\d+|` + monthNames)
	// zonedClockPattern captures a time of day, its half of the day, its zone, and the hours and minutes of an offset.
	zonedClockPattern = regexp.MustCompile(`(\d\d?:\d\d(?::\d\d)?)(?:\.\d+)? ?((?i:[ap]m))? ?((?i:z|utc|gmt)\b|[A-Z]{2,5}\b)?(?:([+-]\d\d?):?(\d\d)?\b)?`)
	// latestZone stands for an unknown one.
	latestZone = time.FixedZone("", -12*60*60)
)

// checkDate refuses a title whose payment date is in the future, or has a digit and no reading.
func (t title) checkDate(now time.Time) error {
	for _, match := range datePattern.FindAllStringSubmatch(t.normalizeText(), -1) {
		text := strings.TrimSpace(match[1])
		readings := listTitleDateReadings(text, now.Location())
		if len(readings) == 0 {
			return fmt.Errorf("line %d: the payment date %.40q cannot be read, but the rows would be paid now; write it as YYYY-MM-DD, or remove it", t.line, text)
		}
		if slices.ContainsFunc(readings, now.Before) {
			return fmt.Errorf("line %d: the payment date %.40q can mean a future date, but the rows would be paid now; run the file when it is due, or write a past date as YYYY-MM-DD", t.line, text)
		}
	}
	return nil
}

// listTitleDateReadings is listDateReadings for text that may also have words, a zone, a second date, or a last number as in "run 2".
func listTitleDateReadings(text string, location *time.Location) (readings []time.Time) {
	if readings = listDateReadings(text, true, location); len(readings) > 0 {
		return readings
	}
	var clock string
	if match := zonedClockPattern.FindStringSubmatch(text); match != nil {
		text, clock = strings.Replace(text, match[0], " ", 1), strings.TrimRight(" "+match[1]+" "+strings.ToUpper(match[2]), " ")
		location = selectZone(match[3], match[4], match[5], location)
	}
	for _, phrase := range datePhrasePattern.FindAllString(text, -1) {
		words := dateWordPattern.FindAllString(phrase, -1)
		isOneDate := len(words) <= wordsPerDate && strings.TrimFunc(phrase, isSeparator) == strings.TrimFunc(text, isSeparator)
		if len(words)%wordsPerDate == 1 && len(words)+len(readings) > 1 {
			words = words[:len(words)-1]
		}
		for date := range slices.Chunk(words, wordsPerDate) {
			// Among further numbers or words, only a full year shows which three are a date.
			hasYear := slices.ContainsFunc(date, func(word string) bool { return len(word) == len("2006") || len(word) == len("20060102") })
			dateReadings := listDateReadings(strings.Join(date, " ")+clock, true, location)
			if len(dateReadings) == 0 || !isOneDate && !hasYear {
				return nil
			}
			readings = append(readings, dateReadings...)
		}
	}
	return readings
}

// selectZone takes the captures of zonedClockPattern.
func selectZone(name, hours, minutes string, local *time.Location) *time.Location {
	if hours != "" {
		hourCount, _ := strconv.Atoi(hours[1:])
		offset, err := time.Parse("-07:00", fmt.Sprintf("%c%02d:%02s", hours[0], hourCount, minutes))
		if err != nil {
			return latestZone
		}
		return offset.Location()
	}
	// ParseInLocation gives an unknown name another location than local.
	switch zoned, _ := time.ParseInLocation("MST", name, local); {
	case slices.Contains([]string{"Z", "UTC", "GMT"}, strings.ToUpper(name)):
		return time.UTC
	case name == "", zoned.Location() == local && local != time.UTC:
		return local
	}
	return latestZone
}
