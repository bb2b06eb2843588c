package iso20022

import (
	"cmp"
	"errors"
	"regexp"
	"time"
)

const (
	dateLayout     = time.DateOnly
	timeLayout     = time.TimeOnly
	dateTimeLayout = "2006-01-02T15:04:05"
	// maxZoneOffset is that of the time zone in which a date begins first.
	maxZoneOffset = 14 * time.Hour
)

// timePattern excludes what package time accepts and XML Schema does not.
var timePattern = regexp.MustCompile(`^([1-9][0-9]{3}-[0-9-]{5}T?)?([0-9]{2}:[0-9:]{5}(\.[0-9]+)?)?(Z|[+-](0[0-9]|1[0-3]):[0-5][0-9]|[+-]14:00)?$`)

// parseTime takes a text without a zone as UTC.
func parseTime(layout, text string) (value time.Time, hasZone bool, err error) {
	if !timePattern.MatchString(text) {
		return value, false, errors.New("the text is no date or time of XML Schema")
	}
	if value, err = time.Parse(layout+"Z07:00", text); err == nil {
		return value, true, nil
	}
	value, err = time.Parse(layout, text)
	return value, false, err
}

// Bound is one end of the period in which a transaction may settle. The zero value is no bound.
type Bound struct {
	Time time.Time
	// Element names the source of the bound.
	Element string
}

// GetPeriod returns the first and the last time at which a checked transaction may settle. The start also depends on
// CreDtTm and the envelope, which a retry may change, so it may follow the end without a reason.
func (t *Transaction) GetPeriod() (start, end Bound, _ *Reason) {
	// earliestStart is the start of the equal transaction that begins first.
	var earliestStart Bound
	date := t.findInherited("IntrBkSttlmDt").getText()
	if date != "" {
		start = Bound{Time: t.message.computeStartOfDay(date), Element: "IntrBkSttlmDt"}
		earliestStart = start
		if midnight, hasZone, _ := parseTime(dateLayout, date); !hasZone {
			earliestStart.Time = midnight.Add(-maxZoneOffset)
		}
	}
	sources := []*element{t.message.inherited["XpryDtTm"].element, t.element.findChild("XpryDtTm"), t.element.findChild("AddtlDtTm", "XpryDtTm")}
	if request := t.element.findChild("SttlmTmReq"); request != nil {
		sources = append(sources, request.children...)
	}
	for _, source := range sources {
		if source == nil {
			continue
		}
		switch bound, reason := readBound(source, date); {
		case reason != nil:
			return start, end, reason
		case source.name == "FrTm":
			start, earliestStart = selectLaterBound(start, bound), selectLaterBound(earliestStart, bound)
		case end.Element == "" || bound.Time.Before(end.Time):
			end = bound
		}
	}
	if end.Element != "" && end.Time.Before(earliestStart.Time) {
		return start, end, NewReason(ReasonInvalidDate, "%s is before %s", end.Element, earliestStart.Element)
	}
	if source := t.message.Envelope.processingTime; source != nil {
		bound, reason := readBound(source, date)
		if reason != nil {
			reason.IsTemporary = true
			return start, end, reason
		}
		start = selectLaterBound(start, bound)
	}
	return start, end, nil
}

func selectLaterBound(first, second Bound) Bound {
	if second.Time.After(first.Time) {
		return second
	}
	return first
}

// readBound puts a time of day on date.
func readBound(source *element, date string) (Bound, *Reason) {
	text := source.getText()
	if _, _, err := parseTime(timeLayout, text); err == nil {
		if date == "" {
			return Bound{}, NewReason(ReasonInvalidDate, "%s is a time of day, so it needs IntrBkSttlmDt", source.name)
		}
		text = date[:len(dateLayout)] + "T" + text
	}
	value, hasZone, _ := parseTime(dateTimeLayout, text)
	if !hasZone {
		return Bound{}, NewReason(ReasonInvalidDate, "%s is %.40s, expected a time with its offset from UTC", source.name, source.getText())
	}
	return Bound{Time: value, Element: source.name}, nil
}

// computeStartOfDay uses the date's own zone. A date without one begins in UTC, or earlier in the zone of the sender.
func (m *Message) computeStartOfDay(date string) time.Time {
	start, hasZone, _ := parseTime(dateLayout, date)
	if hasZone {
		return start
	}
	creationTime, hasZone, _ := parseTime(dateTimeLayout, m.header.getText("CreDtTm"))
	_, offsetSeconds := creationTime.Zone()
	var offset time.Duration
	if !hasZone && !creationTime.Before(start) {
		offset = maxZoneOffset // The date had begun on the sender's clock.
	}
	return start.Add(-cmp.Or(offset, max(0, time.Duration(offsetSeconds)*time.Second)))
}
