package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// dateLabel may have a remark, as in "Payment date (UTC)".
	dateLabel = `(?i:(?:payment|pay|value|execution|settlement)[ -]?date)(?: ?\([^)\d]*\))?`
	// wordsPerDate counts a year, a month and a day.
	wordsPerDate = 3
)

var (
	// datePattern captures a value that has a digit. It may have a delimiter after its weekday, and a comma before its year.
	datePattern = regexp.MustCompile(cellStart + dateLabel + `[^\pL\d]*(?:(?i:mon|tue|wed|thu|fri|sat|sun)\pL*[^\pL\d]+)?` +
		`([^,;\t|\d]*\d[^,;\t|(]*(?:(?:, \d\d|,20)\d\d[^,;\t|(]*)?)`)
	// dateWordPattern splits a date into numbers and month abbreviations, which covers 15th, Sept and 15FEB2027.
	dateWordPattern = regexp.MustCompile(`(?i)\d+|jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec`)
	// zonedClockPattern captures a time of day, its half of the day, and its zone if that is UTC or an offset.
	zonedClockPattern = regexp.MustCompile(`(?i)(\d\d?:\d\d(?::\d\d)?)(?:\.\d+)? ?([ap]m)? ?(z\b|utc|gmt)?([+-]\d\d(?::?\d\d)?\b)?`)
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
		if offset, err := time.Parse("-0700", (strings.ReplaceAll(match[4], ":", "") + "00000")[:len("-0700")]); err == nil {
			location = offset.Location()
		} else if match[3] != "" {
			location = time.UTC
		}
	}
	words := dateWordPattern.FindAllString(text, -1)
	isOneDate := len(words) <= wordsPerDate
	if !isOneDate && len(words)%wordsPerDate == 1 {
		words = words[:len(words)-1]
	}
	for date := range slices.Chunk(words, wordsPerDate) {
		// Among further numbers, only a year of four digits shows which three are a date.
		hasYear := slices.ContainsFunc(date, func(word string) bool { return len(word) == len("2006") })
		dateReadings := listDateReadings(strings.Join(date, " ")+clock, true, location)
		if len(dateReadings) == 0 || !isOneDate && !hasYear {
			return nil
		}
		readings = append(readings, dateReadings...)
	}
	return readings
}
