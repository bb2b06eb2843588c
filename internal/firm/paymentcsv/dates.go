package paymentcsv

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	// dateLayouts apply after each run of separators has become one space.
	dateLayouts = []string{
		"2006 1 2", "2 1 2006", "1 2 2006", "2 Jan 2006", "2 January 2006", "Jan 2 2006", "January 2 2006",
	}
	// shortDateLayouts also match text that is not a date, such as a sort code, so they apply only where a name announces a date.
	shortDateLayouts = []string{"20060102", "2 1 06", "1 2 06", "06 1 2", "2 Jan 06"}
	// undottedLayouts are not written with points.
	undottedLayouts = []string{"1 2 2006", "1 2 06", "06 1 2"}
	clockLayouts    = []string{"15:04", "15:04:05", "3:04 PM", "3:04:05 PM"}
	dateNamePattern = regexp.MustCompile(`\b(date|datum|fecha|due|when)\b`)
	clockPattern    = regexp.MustCompile(`[ T]([0-9]{1,2}:[0-9:.]+(?: [AP]M)?)$`)
)

// Day is a calendar day in the form YYYYMMDD.
type Day int32

func getDay(reading time.Time) Day {
	year, month, day := reading.Date()
	return Day(year*10000 + int(month)*100 + day)
}

// Date is a payment date, with every time that its text can mean.
type Date struct {
	Text     string
	Readings []time.Time
}

// GetEarliestReading returns the earliest time at which the date can be due.
func (d *Date) GetEarliestReading() time.Time { return slices.MinFunc(d.Readings, time.Time.Compare) }

// IsAmong reports whether the date can mean one of days.
func (d *Date) IsAmong(days []Day) bool {
	return slices.ContainsFunc(d.Readings, func(reading time.Time) bool { return slices.Contains(days, getDay(reading)) })
}

// listDateReadings returns every time that text can mean: 01/02/2027 has two.
func listDateReadings(text string, isDateExpected bool, location *time.Location) (readings []time.Time) {
	if timestamp, err := time.Parse(time.RFC3339, text); err == nil {
		return []time.Time{timestamp}
	}
	layouts, clocks, clockText := dateLayouts, []string{""}, ""
	if isDateExpected {
		if days, err := strconv.Atoi(text); err == nil && len(text) == 5 { // a spreadsheet's serial date
			return []time.Time{time.Date(1899, time.December, 30+days, 0, 0, 0, 0, location)}
		}
		layouts = slices.Concat(dateLayouts, shortDateLayouts)
	}
	if match := clockPattern.FindStringSubmatch(text); match != nil {
		text, clocks, clockText = strings.TrimSuffix(text, match[0]), clockLayouts, match[1]
	}
	hasDayFirst := strings.Contains(text, ".")
	text = strings.Join(strings.FieldsFunc(text, isSeparator), " ") + "|" + clockText
	for _, layout := range layouts {
		if hasDayFirst && slices.Contains(undottedLayouts, layout) {
			continue
		}
		for _, clock := range clocks {
			if reading, err := time.ParseInLocation(layout+"|"+clock, text, location); err == nil {
				readings = append(readings, reading)
			}
		}
	}
	return readings
}

// mayContainDate is a fast filter for the cells of other columns: a date has a year such as 2027, a month and a day.
func mayContainDate(text string) bool {
	if len(text) > len(time.RFC3339Nano) || !strings.Contains(text, "20") {
		return false
	}
	return len(strings.FieldsFunc(text, isSeparator)) >= 3
}

// checkDates refuses a row whose payment date is not due. The ledger pays at once, and a payment date may be in a column
// of any name or language, so a future date in any other column is refused too.
func (p *parser) checkDates(cells []string) error {
	for index, cell := range cells {
		isPaymentDate := p.roles[index] == roleDate
		if !isPaymentDate && p.roles[index] != roleOther {
			continue
		}
		text := strings.TrimSpace(cell)
		if text == "" || text == p.checkedDates[index] {
			continue
		}
		isDateExpected := isPaymentDate || p.hasDateName[index]
		if !isDateExpected && !mayContainDate(text) {
			continue
		}
		readings := listDateReadings(text, isDateExpected, p.options.Now.Location())
		if isDateExpected && len(readings) == 0 {
			return fmt.Errorf("%.40q in the column %.40q is not a date; write it as YYYY-MM-DD, or pass --ignore-column %.40[2]q", text, p.header[index])
		}
		if future := slices.IndexFunc(readings, p.options.Now.Before); future >= 0 {
			return fmt.Errorf("%.40q in the column %.40q can mean %s, but the row would be paid now; run the file when it is due, write a past date as YYYY-MM-DD, or pass --ignore-column %.40[2]q",
				text, p.header[index], readings[future].Format("2 January 2006 15:04"))
		}
		p.checkedDates[index] = text
		if isPaymentDate {
			p.paymentDate = &Date{Text: text, Readings: readings}
			for _, reading := range readings {
				p.days[getDay(reading)] = true
			}
		}
	}
	return nil
}
