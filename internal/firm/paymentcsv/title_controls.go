package paymentcsv

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	countLabels   = `count|anzahl|(?:number|no\.?|nb) of`
	controlLabels = `(?:totals?|totall?ing|sum|summe|gesamt(?:summe|betrag)?|` + countLabels + `)\b`
	countedNouns  = `(?:payment|row|record|transfer|transaction|item|line)s?\b`
	pluralNouns   = `(?:payment|row|record|transfer|transaction|item)s\b`
	legalForms    = `ltd|limited|llc|inc|plc|gmbh`
	monthNames    = `jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?`
	// identifierKeys and yearKeys name a number that is no control.
	identifierKeys = `id|no|number|code|ref|reference|period|week|page|version`
	yearKeys       = `(?:(?:tax|fiscal|financial|calendar|payroll) )?year`
	// linkingWords can stand between a label and its number.
	linkingWords = `amount|value|due|paid|payable|pay|net|gross|is|of|in|to|usd|eur|gbp|chf`
)

var (
	// leadingLabelPattern matches a title that starts with the label of a sum or a count, and captures the rest.
	leadingLabelPattern = regexp.MustCompile(`(?i)^\W*(?:(?:grand|control|ctrl|batch|file|row|record|payment|transaction|item) )?` + controlLabels + `(.*)`)
	// laterLabelPattern matches such a label elsewhere, if a colon, the end of its cell, an adjacent number or an amount makes it one.
	laterLabelPattern = regexp.MustCompile(`(?i)\b` + controlLabels + `([\pL ()]*[:=].*|[\pL ()]*"?[,;\t|][\s",;|]*\d.*|` +
		`(?:[^\pL\d]+(?:` + linkingWords + `|(?-i:[A-Z]{2,3})|` + countedNouns + `))*[^\pL\d]*\d.*|\D*\d[\d.,' ]*[.,]\d\d\b.*|` +
		` for (?:` + monthNames + `)(?: 20\d\d)? (?:\d{3}|(?:[13-9]\d|2[1-9])\d\d|\d{5,})\b.*|` +
		`[\pL ()]*(?:[$€£]|\b(?:usd|eur|gbp|chf)) ?\d.*)`)
	// trailingLabelPattern matches a title that has only an amount and then its label, such as "3,600.00 total".
	trailingLabelPattern = regexp.MustCompile(`(?i)^"?([$€£]?\d[\d.,' ]*[.,]\d\d(?: [a-z]{3})?) total[\s",;|]*$`)
	// unlabeledCountPatterns capture a count that only a noun marks: a cell such as "Payments: 3", and "3 payments" before a total.
	unlabeledCountPatterns = []*regexp.Regexp{
		regexp.MustCompile(`(?i)(^|[,;\t|][\s"]*)` + pluralNouns + ` ?[:=] ?(\d+)("?$|"?[,;\t|](?:\D|$))`),
		regexp.MustCompile(`(?i)(^|[,;:\t|][\s"]*)(\d+) ` + pluralNouns + `(\W+(?:totals?|totall?ing|sum)\b)`),
	}
	// periodPattern matches the number of a quarter, week, run or fiscal year.
	periodPattern = regexp.MustCompile(`(?i)\b(?:q[1-4]|h[12]|fy ?(?:20)?\d\d|(?:week|wk|period|run|quarter) \d\d?|20\d\d[-/][2-9]\d)($|[:;\t|")]|[., ](?:\D|$)| (?:20\d\d)\b)`)
	// namePattern matches text that contains a label and a number, but is no control: a file name, a hexadecimal checksum,
	// a year's lump sums, and the number in a company's name.
	namePattern = regexp.MustCompile(`(?i)[\w-]+\.(?:csv|tsv|txt|xlsx?)\b|\bcheck[ _]?sum\W+(?:[\da-f]*\d[a-f]+\d[\da-f]*)\b|` +
		`\blump[ -]sum(?: ` + countedNouns + `)? 20\d\d[\s",;|]*$| \d{1,3} (?:` + legalForms + `)\b`)
	// otherNumberPattern matches numbers that are no control: a time of day, a month with its year, an integer after another label
	// at the start of a cell, and a house number.
	otherNumberPattern = regexp.MustCompile(`(?i)\b(?:20\d\d-\d\d-\d\dT)?\d\d?:\d\d(?::\d\d(?:\.\d+)?)?(?:Z|[+-]\d\d:?\d\d)?(?:$|[\s",;|])|\b(?:\d\d?/20\d\d|20\d\d[-/][01]\d)\b|` +
		`[,;\t|][\s"]*(?:batch|run|ref|reference|page|version|period|week)(?: (?:id|no\.?|number))?[:# ]+\d+"?($|[,;\t|](?:\D|$))|` +
		`\b\d+ (?:\pL+ )+(?:street|road|avenue|lane)\b`)
	// controlNumberPattern matches a number with any grouping that an amount can have.
	controlNumberPattern = regexp.MustCompile(`\d+(?:[.,']\d+| \d{3}\b)*`)
	integerPattern       = regexp.MustCompile(`^\d+$`)
	groupedCountPattern  = regexp.MustCompile(`^\d{1,3}(?:[.,' ]\d{3})+$`)
	// yearPattern matches the end of a text such as "Total for January 2027". A value follows punctuation or a currency code instead.
	yearPattern = regexp.MustCompile(`\p{Ll} 20\d\d$`)
	// yearLikeValuePattern matches the end of a text such as "number of payments 2048" or "total amount 2048".
	yearLikeValuePattern = regexp.MustCompile(`(?i)\b(?:(?:` + countLabels + `)(?: ` + countedNouns + `)?|amount|value|is) 20\d\d$`)
	// The patterns below apply to the text before or after one number.
	countLabelPattern        = regexp.MustCompile(`(?i)\b(?:` + countLabels + `)\b`)
	precedingNounPattern     = regexp.MustCompile(`(?i)\b` + countedNouns)
	followingNounPattern     = regexp.MustCompile(`(?i)^ ` + countedNouns + `(?:[^:]|$)`)
	amountAfterLabelPattern  = regexp.MustCompile(`^[\s",;:|]+(?:[A-Z]{3}[\s",;|]*)?[$€£]?\d`)
	currencyPattern          = regexp.MustCompile(`\b[A-Za-z]{3}\b|[€£]`)
	followingCurrencyPattern = regexp.MustCompile(`^[\s",;|(]*(?:[A-Za-z]{3}\b|[€£])`)
)

// titleControl is a number in a title line that has the label of a sum or a count.
type titleControl struct {
	number string
	// currency is "" if the title names none for the number.
	currency             string
	mayBeCount, mayBeSum bool
	certainty            certainty
	// mayBePartial marks a number that can describe a part of the file, so that its match confirms nothing.
	mayBePartial bool
	// isProbablyCount marks a number that may be the sum, but shows lost rows as soon as it exceeds the row count.
	isProbablyCount bool
	// mayStartWithIdentifier marks a number after a month or a key, as in "Total for January 8,900.00".
	mayStartWithIdentifier bool
}

// findCurrency returns the last currency code in text, or "".
func findCurrency(text string) (code string) {
	for _, word := range currencyPattern.FindAllString(text, -1) {
		word = strings.NewReplacer("€", "EUR", "£", "GBP").Replace(strings.ToUpper(word))
		// ALL is the lek, but far more often the word.
		if _, isListed := money.GetExponent(protocol.Currency([]byte(word))); isListed && word != "ALL" {
			code = word
		}
	}
	return code
}

// listControls returns the numbers that may be a sum or a count. hasLabel reports a label that needs one.
func (t title) listControls(now time.Time) (controls []titleControl, hasLabel bool) {
	controls, hasLabel = t.listLabeledControls(now)
	if hasLabel && len(controls) == 0 {
		return nil, true
	}
	return append(controls, t.listPartialControls(now)...), hasLabel
}

// removeKnownNumbers returns the normalized text without its dates, periods and other numbers that are no control.
func (t title) removeKnownNumbers() string {
	text := fullDatePattern.ReplaceAllStringFunc(t.normalizeText(), func(date string) string {
		if len(listDateReadings(date, false, time.UTC)) > 0 {
			return " "
		}
		return date
	})
	return periodPattern.ReplaceAllString(otherNumberPattern.ReplaceAllString(text, " $1"), "period$1")
}

// listLabeledControls is listControls without listPartialControls.
func (t title) listLabeledControls(now time.Time) (controls []titleControl, hasLabel bool) {
	t.text = trailingLabelPattern.ReplaceAllString(namePattern.ReplaceAllString(t.text, " "), "Total: $1")
	text := separateAdjacentNumbers(t.removeKnownNumbers())
	separatedTotals := listSeparatedTotals(text)
	for _, pattern := range unlabeledCountPatterns {
		text = pattern.ReplaceAllString(text, "${1}Count: $2$3")
	}
	text, ambiguousControls := joinNumbersAndLabels(text, t.normalizeText(), now)
	controls, hasLabel = t.listTextControls(text, now)
	return slices.Concat(controls, ambiguousControls, separatedTotals), hasLabel
}

// listTextControls is listLabeledControls for text, which is the title without its dates and other known numbers.
func (t title) listTextControls(text string, now time.Time) (controls []titleControl, hasLabel bool) {
	match := leadingLabelPattern.FindStringSubmatch(text)
	if match != nil && isName(match[1], now) {
		return listLeftoverControls(text, now), false
	}
	if match == nil || prosePattern.MatchString(match[1]) && !endsWithCurrency(match[1]) {
		if match = laterLabelPattern.FindStringSubmatch(text); match == nil {
			return listLeftoverControls(text, now), false
		}
	}
	restStart := len(text) - len(match[1])
	// A number in the cell before the label belongs to another label, as in "Account,4711,Total,1314.50".
	cellStart := findCellStart(text[:restStart])
	leftovers := slices.Concat(listLeftoverControls(text[:cellStart], now), listLeftoverControls(text[cellStart:restStart], now))
	locations, consumedEnd := controlNumberPattern.FindAllStringIndex(match[1], -1), 0
	for _, location := range locations {
		start, end := restStart+location[0], restStart+location[1]
		isValue := yearLikeValuePattern.MatchString(text[:end]) && !strings.HasPrefix(text[end:], ":")
		if len(locations) > 1 && yearPattern.MatchString(text[:end]) && !isValue {
			if !periodPrefixPattern.MatchString(text[:start]) {
				leftovers = append(leftovers, newUnlabeledControl(text[start:end], text[consumedEnd:start], probablyIdentifier))
			}
			continue
		}
		before, after := text[consumedEnd:start], text[end:]
		control := titleControl{number: text[start:end], currency: findCurrency(before)}
		if suffix := followingCurrencyPattern.FindString(after); control.currency == "" && findCurrency(suffix) != "" {
			control.currency, end = findCurrency(suffix), end+len(suffix)
		}
		control.mayStartWithIdentifier = numberedWordPattern.MatchString(before)
		control.mayBeSum = !countLabelPattern.MatchString(before) && !followingNounPattern.MatchString(after)
		control.mayBeCount = !control.mayBeSum || control.currency == "" && (len(controls) > 0 || precedingNounPattern.MatchString(before))
		if control.currency == "" && integerPattern.MatchString(control.number) {
			control.certainty = t.certainty
			if isPastOrNextYear(control.number, now) && !isValue {
				control.certainty = max(t.certainty, ambiguous)
			}
		}
		// In "Total for January 8: 900.00", the label ends in a day or an identifier.
		label := before + control.number
		if amountAfterLabelPattern.MatchString(after) && (dayOfMonthPattern.MatchString(label) || numberedLabelPattern.MatchString(label)) {
			control.certainty = max(control.certainty, ambiguous)
		}
		controls, consumedEnd = append(controls, control), end
	}
	return append(controls, leftovers...), true
}
