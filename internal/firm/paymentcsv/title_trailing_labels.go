package paymentcsv

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	// labelAfterNumberPattern captures a cell that has only a number and any currency, the next cell up to a control word, and the
	// remainder of that cell.
	labelAfterNumberPattern = regexp.MustCompile(`(?i)((?:^|[,;\t|])(?:"?(?-i:[A-Z]{3}))?[^\pL]*\d)(?: (?-i:[A-Z]{3}))?"?[,;\t|][\s"]*([^\d,;\t|]*\b` +
		controlLabels + `)([^,;\t|]*)`)
	// keyedNumberPattern captures the number in the cell after the key of an identifier or a period.
	keyedNumberPattern = regexp.MustCompile(`(?i)(?:\b(?:` + identifierKeys + `)|(?:^|[,;\t|])[\s"]*(?:account|` + yearKeys + `))[.:# ]*"?[,;\t|][\s"]*(\d[\d.-]*)`)
	// minorUnitsPattern matches the end of an amount with two decimals.
	minorUnitsPattern = regexp.MustCompile(`[.,]\d\d$`)
	// headingPattern matches a control word that heads a report, and labels no single number.
	headingPattern = regexp.MustCompile(`(?i)\btotals\b`)
	// longPeriodPattern captures an integer of three or more digits in the cell after the key of a period.
	longPeriodPattern  = regexp.MustCompile(`(?i)\b(?:period|week|year)[.:# ]*"?[,;\t|][\s"]*([1-9]\d{2,})`)
	paymentKindPattern = regexp.MustCompile(`(?i)\b(?:` + paymentKinds + `)\b`)
)

// joinNumbersAndLabels makes one cell of each number and the label after it, unless the number is a date or has its own key in
// original, or the label has its own number. A number between a text and a name or note is returned in ambiguousControls instead.
func joinNumbersAndLabels(text, original string, now time.Time) (_ string, ambiguousControls []titleControl) {
	var keyedNumbers []string
	for _, match := range keyedNumberPattern.FindAllStringSubmatch(original, -1) {
		keyedNumbers = append(keyedNumbers, match[1])
	}
	// In reverse order, a join leaves the indexes of the remaining matches valid.
	for _, match := range slices.Backward(labelAfterNumberPattern.FindAllStringSubmatchIndex(text, -1)) {
		number, labelCell, rest := text[match[2]:match[3]], text[match[4]:match[1]], text[match[4]:]
		if endsWithDate(number) || hasOwnNumber(rest) {
			continue
		}
		label, _, _ := strings.Cut(labelCell, ":")
		isPlainLabel := controlCellPattern.MatchString(strings.Trim(label, `" `)) && !headingPattern.MatchString(label)
		digits := strings.TrimLeft(number, ",;\t|\" ")
		isIdentifier := (slices.Contains(keyedNumbers, digits) || legalFormPattern.MatchString(label)) && !minorUnitsPattern.MatchString(digits)
		// The match can start at a comma inside a number that follows a word, as in "Acme 1314,50;Total".
		before := text[:match[2]]
		isAfterCell := before != "" && !isNumberComma(text, match[2]) && (number[0] != ',' || strings.Contains(text[match[3]:match[4]], ","))
		if isAfterCell { // the space keeps "Q1,1314.50" from being one number
			number = number[:1] + " " + number[1:]
		}
		switch {
		case !isPlainLabel && isIdentifier:
			isName := legalFormPattern.MatchString(label) || hasProperName(label) && !paymentKindPattern.MatchString(label)
			if !isName && !headingPattern.MatchString(label) && isImplausiblePeriod(digits, original, now) {
				ambiguousControls = append(ambiguousControls, newUnlabeledControl(digits, label, probablyIdentifier))
			}
		case !isPlainLabel && isAfterCell:
			for _, control := range listLeftoverControls(number+" "+label, now) {
				control.certainty = max(control.certainty, ambiguous)
				ambiguousControls = append(ambiguousControls, control)
			}
		case hasDigit(rest):
			text = before + number + " " + rest
		default:
			text = before + number + " " + label
		}
	}
	return text, ambiguousControls
}

// isImplausiblePeriod reports whether digits follows the key of a period in text, but is too long for the number of one and has no year or recent date,
// as in "Pay period,1814,Total salaries".
func isImplausiblePeriod(digits, text string, now time.Time) bool {
	hasYear := len(digits) >= 4 && len(digits) != 5 && (isPastOrNextYear(digits[:4], now) || isPastOrNextYear(digits[len(digits)-4:], now))
	isShortDate := slices.ContainsFunc([]string{"060102", "020106", "010206"}, func(layout string) bool {
		date, err := time.Parse(layout, digits)
		return err == nil && date.After(now.AddDate(-1, 0, 0)) && date.Before(now.AddDate(1, 0, 0))
	})
	return !hasYear && !isShortDate && slices.ContainsFunc(longPeriodPattern.FindAllStringSubmatch(text, -1), func(match []string) bool { return match[1] == digits })
}

func endsWithDate(text string) bool {
	return slices.ContainsFunc(unlabeledDatePattern.FindAllString(text, -1), func(date string) bool {
		return strings.HasSuffix(text, date) && len(listDateReadings(date, true, time.UTC)) > 0
	})
}

// hasOwnNumber reports whether the first cell of text is a label whose number follows it.
func hasOwnNumber(text string) bool {
	match := laterLabelPattern.FindStringSubmatchIndex(text)
	return match != nil && !strings.ContainsAny(text[:match[0]], ",;\t|") && hasDigit(text[match[2]:])
}
