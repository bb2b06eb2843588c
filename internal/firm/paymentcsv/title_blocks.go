package paymentcsv

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// controlCellPattern and dateCellPattern match a cell that has only a label.
	controlCellPattern = regexp.MustCompile(`(?i)^(?:(?:grand|control|ctrl|batch|file|payroll|net|gross|` + countedNouns + `) )*(?:` + controlLabels + `|` + pluralNouns +
		`)(?: \(?(?:` + linkingWords + `|` + countedNouns + `|txs|count|sum|(?-i:[A-Z]{3}))\)?)*:?$`)
	dateCellPattern = regexp.MustCompile(`(?i)^(?:requested )?(?:` + paymentDateLabels + `|` + otherDateLabels + `|date):?$`)
	// amountCellPattern matches a cell that has only a number, with any sign, currency or counted noun.
	amountCellPattern = regexp.MustCompile(`(?i)^[^\pL\d]*(?:\pL{1,3}[^\pL\d]*)?\d[\d.,' ]*[^\pL\d]*(?:\pL{1,3}|` + countedNouns + `)?[^\pL\d]*$`)
	// yearCellPattern matches a year or a period.
	yearCellPattern = regexp.MustCompile(`^(?:\pL+\d? ?)?20\d\d$`)
	// amountLabelPattern matches a label below which a number such as 2026 is no year.
	amountLabelPattern = regexp.MustCompile(`(?i)^(?:(?:grand|control|ctrl|batch|file) )?(?:total|sum)(?::?$| (?:of )?\(?(?:amount|value|(?-i:[A-Z]{3})\)?:?$))`)
	// compactDatePattern matches a date of the form YYYYMMDD.
	compactDatePattern = regexp.MustCompile(`^20\d\d(?:0[1-9]|1[0-2])(?:0[1-9]|[12]\d|3[01])$`)
	// keyCellPattern matches the label of an identifier or a period.
	keyCellPattern = regexp.MustCompile(`(?i)\b(?:` + identifierKeys + `)\W*$`)
	// keyedYearPattern and keyedAccountPattern match a key and its value, joined by a space.
	keyedYearPattern    = regexp.MustCompile(`(?i)^` + yearKeys + `:? 20\d\d$`)
	keyedAccountPattern = regexp.MustCompile(`(?i)^account:? \d{4,}$`)
	// columnGapPattern separates columns that are aligned with spaces.
	columnGapPattern = regexp.MustCompile(`  +`)
)

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func countFilledCells(cells []string) int {
	return len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return cell == "" }))
}

func hasSeveralCells(cells []string) bool { return countFilledCells(cells) > 1 }

// splitCells splits the line at delimiter, or at runs of spaces if that is a space.
func (t title) splitCells(delimiter rune) []string {
	if delimiter == ' ' {
		return columnGapPattern.Split(strings.Trim(t.text, " \t\r\n,;|"), -1)
	}
	reader := newReader(strings.NewReader(t.text), delimiter)
	reader.LazyQuotes = true
	cells, _ := reader.Read() // a title need not be valid CSV
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	return cells
}

// expandBlocks replaces each line of labels whose values are in the next line, such as "Count,Total" above "2,1314.50", by a title
// "label: value" for each.
func expandBlocks(lines []title, tableDelimiter rune) (expanded []title) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line title) bool { return len(strings.FieldsFunc(line.text, isSeparator)) == 0 })
	for index, line := range lines {
		delimiter := tableDelimiter
		for _, candidate := range string(tableDelimiter) + ",;\t| " {
			if hasSeveralCells(line.splitCells(candidate)) {
				delimiter = candidate
				break
			}
		}
		var joined []title
		for _, valueLine := range lines[index+1:] {
			pairs, hasCurrency := joinCells(line.splitCells(delimiter), valueLine, delimiter)
			if pairs == nil && !hasDigit(valueLine.text) && findCurrency(valueLine.text) != "" { // a line of units
				continue
			}
			// Only a block with a line for each currency has several.
			if joined != nil && !hasCurrency || pairs == nil {
				break
			}
			if joined = append(joined, pairs...); !hasCurrency {
				break
			}
		}
		// A line with a number can state a control itself.
		if joined == nil || hasDigit(line.text) {
			expanded = append(expanded, line)
		}
		if joined == nil && index+1 < len(lines) {
			joined = joinNounAndNumber(line, lines[index+1])
		}
		expanded = append(expanded, joined...)
	}
	return expanded
}

// joinCells returns a title for each of labels that names a control or a date, or nil if line has a value for none of them.
func joinCells(labels []string, line title, delimiter rune) (pairs []title, hasCurrency bool) {
	values, hasValue := line.splitCells(delimiter), false
	currency := ""
	if index := slices.IndexFunc(values, func(value string) bool { return len(value) == 3 && findCurrency(value) == value }); index >= 0 {
		currency = " " + values[index]
	}
	for index := range min(len(labels), len(values)) {
		label, value := title{text: labels[index]}.normalizeText(), title{text: values[index]}.normalizeText()
		pair := title{line: line.line, text: strings.TrimSuffix(label, ":") + ": " + value}
		isPeriod := yearCellPattern.MatchString(value) && !amountLabelPattern.MatchString(label)
		isName := hasProperName(label) && len(strings.Fields(label)) > 2 // unlike "Total Salaries"
		switch {
		case isPeriod && integerPattern.MatchString(value) && !isName:
			isPeriod, pair.certainty = false, probablyIdentifier
		case !controlWordPattern.MatchString(label) && countFilledCells(labels) <= 2: // the lines can be keys and values
			pair.certainty = ambiguous
		}
		// A label that is followed by its value has none in line.
		next := strings.Join(labels[index+1:min(index+2, len(labels))], "")
		isAmount := amountCellPattern.MatchString(value) && !isPeriod && (!compactDatePattern.MatchString(value) || controlWordPattern.MatchString(label))
		keyAndValue := strings.Join(values[max(index-1, 0):index+1], " ")
		isKeyed := keyedYearPattern.MatchString(keyAndValue) && !amountLabelPattern.MatchString(label) && !countLabelPattern.MatchString(label) ||
			keyedAccountPattern.MatchString(keyAndValue) && !controlWordPattern.MatchString(label)
		switch {
		case hasDigit(label), amountCellPattern.MatchString(next), isKeyed && !dateCellPattern.MatchString(label):
			continue
		case dateCellPattern.MatchString(label) && !hasDigit(next):
			hasValue = hasValue || hasDigit(value) || (hasSeveralCells(labels) || strings.HasSuffix(label, ":")) && value != ""
		case controlCellPattern.MatchString(label), controlWordPattern.MatchString(label) && isAmount:
			isStated := isAmount || hasSeveralCells(labels) && (hasDigit(value) || strings.HasPrefix(value, "#"))
			// In a list of keys and values, a noun such as "Payments" is a value itself.
			hasOwnKey := index > 0 && keyCellPattern.MatchString(values[index-1])
			hasValue = hasValue || isStated && (controlWordPattern.MatchString(label) || isAmount && !hasOwnKey)
			if !countLabelPattern.MatchString(label) && !precedingNounPattern.MatchString(label) {
				pair.text += currency
			}
		case subtotalPattern.MatchString(label) && isAmount:
			hasValue, pair.text = true, pair.text+currency
		default:
			continue
		}
		pairs = append(pairs, pair)
	}
	if !hasValue {
		return nil, false
	}
	return pairs, currency != ""
}
