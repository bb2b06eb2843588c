package paymentcsv

import (
	"regexp"
	"slices"
	"strings"
)

const (
	// maxLabelBytes bounds the text that is read before each number, so that the time is linear in the length of a title.
	maxLabelBytes = 100
	// shortCountDigits is countDigits without the forms that are more often an identifier or two numbers: six digits in a row, and spaces.
	shortCountDigits = `[1-9]\d{0,2}(?:[.,']\d{3}){1,2}|[1-9]\d{0,4}`
	// paymentKinds describe payments, and take no number of their own, unlike "Week" or "Studio".
	paymentKinds = `payroll|salary|salaries|wages?|expenses?|bonus(?:es)?|refunds?|dividends?|pensions?|payouts|suppliers|vendors|contractors|employees|creditors|payables?`
	// paymentQualifiers can stand between a count and its noun in any letter case.
	paymentQualifiers = paymentKinds + `|supplier|vendor|contractor|employee|staff|customer|invoice|rent|credit|bank|wire|outgoing|domestic|international|approved|sepa|bacs|ach`
	// qualifiedNoun captures the words between a count and its noun. Other capitalized words form a name, as in "7 Eleven payments".
	qualifiedNoun = ` ((?:(?:` + paymentQualifiers + `|(?-i:\p{Ll}[\p{Ll}-]+)) ){0,3})` + pluralNouns + `(?:` + countedNounEnd + `| (?:` + monthNames + `|20\d\d|` + countSuffixes + `)\b)`
	// countSuffixes can follow the noun of a count, unlike the "per" of "50 records per page".
	countSuffixes = `exported|sent|made|paid|included|listed|processed|approved|submitted|generated|created|selected|found|dated|worth|as (?:of|at)|below`
	// countPrefixes match a comment's marker, or an identifier and a dash, before a count.
	countPrefixes = `^[\s"]*(?:#+|//|\*+|-+|=+) |\b(?:batch|run|file|account|id|no|ref)[.:]? #?\d+ [-–—] `
)

var (
	// qualifiedCountPattern captures the count of "5 contractor payments", and that of "January payroll 5 payments" or "Week 2 5 payments".
	qualifiedCountPattern = regexp.MustCompile(`(?i)(?:` + countStart + `|` + countPrefixes + `|\pL [/*] |\b(?:(?:` + paymentKinds + `|` + legalForms + `|` + monthNames + `|` + pluralNouns +
		`|(?:file|batch|run|list) of|exported|sent|approved|q[1-4]|(?:week|period|run|batch) \d+)\.?|20\d\d\)) )[\s"]*(` + shortCountDigits + `)` + qualifiedNoun)
	// numberAfterNounPattern captures, with any currency, a number after a noun that is in parentheses or ends its cell.
	numberAfterNounPattern = regexp.MustCompile(`(?i)\b` + pluralNouns + `(?:(?: for| [-–—]|:)?(?: (?:` + monthNames + `|20\d\d|week \d\d?|period))* *` +
		`[(\[]([^\pL()\[\]]+|(?-i:[A-Z]{3})[^\pL()\[\]]+|[^\pL()\[\]]+(?-i:[A-Z]{3}))[)\]] *(?:$|[^\d -]|- )|` +
		`(?: [-–—])? +((?:(?-i:[A-Z]{3}) ?)?[$€£]?\d+(?:[.,']\d+)*(?: (?-i:[A-Z]{3}))?)[\s"]*(?:$|[,;\t|](?:\D|$)|[;\t|]))`)
	shortCountPattern = regexp.MustCompile(`^(?:` + shortCountDigits + `)$`)
	// amountWithUnitPattern captures the text before and after a number, and plainAmountPattern matches an amount that is no date or version.
	amountWithUnitPattern = regexp.MustCompile(`^(\D*)(\d+(?:[.,']\d+)*)(\D*)$`)
	plainAmountPattern    = regexp.MustCompile(`^(?:\d{1,3}(?:[.,']\d{3})+|[1-9]\d\d|(?:[13-9]\d|2[1-9])\d\d|\d{5,})[.,]\d\d$`)
	// unitPattern matches a word that makes the number before it a duration, a date or an amount.
	unitPattern = regexp.MustCompile(`(?i)\b(?:(?:hour|day|week|month|year)(?:s|ly)?|[ap]m|per(?:cent)?|dollars?|euros?|pounds?|` + monthNames + `)\b`)
	// dayOfMonthPattern matches the end of a text such as "January 15", whose number can also be a year.
	dayOfMonthPattern = regexp.MustCompile(`(?i)\b(?:` + monthNames + `)\.? +(?:[12]?\d|3[01])$`)
	// limitPattern matches the label of a report's setting.
	limitPattern = regexp.MustCompile(`(?i)\b(?:max|maximum|min|minimum|limit)\b`)
	// joinedNumberPattern matches a number inside an identifier, such as payments_17.
	joinedNumberPattern = regexp.MustCompile(`(_|\pL{4})\d+`)
	// finalNounPattern captures the noun that ends a line, and loneNumberPattern the content of a line that has only a number.
	finalNounPattern  = regexp.MustCompile(`(?i)\b(` + pluralNouns + `)[\s":,;|]*$`)
	loneNumberPattern = regexp.MustCompile(`^[\s",;|]*([$€£]?\d+(?:[.,']\d+)*)[\s",;|]*$`)
	// taxFormNumbers name kinds of payments in the United States.
	taxFormNumbers = []string{"940", "941", "1099"}
)

// listAdjacentControls returns the numbers that only spaces, parentheses or qualifiers separate from a noun. Each can also be part of a
// name, so it matters only if it exceeds the count or sum.
func (t title) listAdjacentControls() (controls []titleControl) {
	t.text = joinedNumberPattern.ReplaceAllString(t.text, "${1}n")
	text := t.removeKnownNumbers()
	for _, match := range qualifiedCountPattern.FindAllStringSubmatchIndex(text, -1) {
		start, end, qualifiers := match[2], match[3], text[match[4]:match[5]]
		before, number := text[max(start-maxLabelBytes, 0):start], text[start:end]
		isPartOfNumber := before != "" && isNumberComma(before+number, len(before)-1)
		isKeyed := identifierKeyPattern.MatchString(before) || accountKeyPattern.MatchString(before+number) || dayOfMonthPattern.MatchString(before+number)
		if !isPartOfNumber && !isKeyed && !unitPattern.MatchString(qualifiers) && !excludedRowsPattern.MatchString(text[match[0]:match[1]]) {
			controls = append(controls, titleControl{number: number, mayBeCount: true})
		}
	}
	for _, match := range numberAfterNounPattern.FindAllStringSubmatchIndex(text, -1) {
		before := text[max(match[0]-maxLabelBytes, 0):match[0]]
		label := before[findCellStart(before):]
		value := amountWithUnitPattern.FindStringSubmatch(text[max(match[2], match[4]):max(match[3], match[5])])
		if value == nil || strings.ContainsAny(value[1], "<>≤≥") || excludedRowsPattern.MatchString(label) || limitPattern.MatchString(label) {
			continue
		}
		number, unit := value[2], strings.TrimSpace(value[1]+value[3])
		switch currency := findCurrency(unit); {
		case unit == "" && shortCountPattern.MatchString(number):
			controls = append(controls, titleControl{number: number, currency: findCurrency(label), mayBeCount: true, mayBeSum: true, isProbablyCount: true})
		case unit == "" && plainAmountPattern.MatchString(number), unit == "$", currency != "":
			controls = append(controls, titleControl{number: number, currency: findCurrency(label + " " + unit), mayBeSum: true})
		}
	}
	controls = append(controls, listControlsInValueLists(text)...)
	for index := range controls {
		controls[index].certainty = probablyIdentifier
	}
	return slices.DeleteFunc(controls, func(control titleControl) bool { return slices.Contains(taxFormNumbers, control.number) })
}

// joinNounAndNumber returns the title "payments 5" for a line that ends in a noun above one that has only a number, or nil.
func joinNounAndNumber(line, nextLine title) []title {
	noun, number := finalNounPattern.FindStringSubmatch(line.normalizeText()), loneNumberPattern.FindStringSubmatch(nextLine.normalizeText())
	if noun == nil || number == nil || excludedRowsPattern.MatchString(line.text) {
		return nil
	}
	return []title{{line: nextLine.line, text: noun[1] + " " + number[1]}}
}
