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
	// numberCellPattern matches a cell that has only a number, with any currency.
	numberCellPattern = regexp.MustCompile(`^(?:[A-Z]{3}|[$€£])? ?\d[\d.,' ]*(?:[A-Z]{3}|[$€£])?$`)
	yearCellPattern   = regexp.MustCompile(`^20\d\d$`)
)

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func (t title) splitCells(delimiter rune) []string {
	cells, _ := newReader(strings.NewReader(t.text), delimiter).Read() // a title need not be valid CSV
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	return cells
}

// expandBlocks replaces each line of labels whose values are in the next lines, such as "Count,Total" above "2,1314.50", by a title
// "label: value" for each.
func expandBlocks(lines []title, delimiter rune) (expanded []title) {
	lines = slices.DeleteFunc(slices.Clone(lines), func(line title) bool { return strings.Trim(line.text, " \t\r\n\",;|") == "" })
	for index, line := range lines {
		labels := line.splitCells(delimiter)
		var joined []title
		for _, valueLine := range lines[index+1:] {
			pairs := joinCells(labels, valueLine, delimiter)
			if pairs == nil {
				break
			}
			joined = append(joined, pairs...)
		}
		// A line with a number can state a control itself.
		if joined == nil || hasDigit(line.text) {
			expanded = append(expanded, line)
		}
		expanded = append(expanded, joined...)
	}
	return expanded
}

// joinCells returns a title for each of labels that names a control or a date, or nil if line has a value for none of them.
func joinCells(labels []string, line title, delimiter rune) (pairs []title) {
	values, hasValue := line.splitCells(delimiter), false
	currency := ""
	if index := slices.IndexFunc(values, func(value string) bool { return len(value) == 3 && findCurrency(value) == value }); index >= 0 {
		currency = " " + values[index]
	}
	for index := range min(len(labels), len(values)) {
		label, value := title{text: labels[index]}.normalizeText(), title{text: values[index]}.normalizeText()
		pair := title{line.line, strings.TrimSuffix(label, ":") + ": " + value}
		switch {
		case hasDigit(label), index+1 < len(labels) && hasDigit(labels[index+1]): // its value is on its own line
			continue
		case dateCellPattern.MatchString(label):
			hasValue = hasValue || hasDigit(value) || len(labels) > 1 && value != ""
		case controlCellPattern.MatchString(label), controlWordPattern.MatchString(label) && numberCellPattern.MatchString(value) && !yearCellPattern.MatchString(value):
			hasValue = hasValue || numberCellPattern.MatchString(value) || strings.HasPrefix(value, "#") && len(labels) > 1
			if !countLabelPattern.MatchString(label) && !precedingNounPattern.MatchString(label) {
				pair.text += currency
			}
		default:
			continue
		}
		pairs = append(pairs, pair)
	}
	if !hasValue {
		return nil
	}
	return pairs
}
