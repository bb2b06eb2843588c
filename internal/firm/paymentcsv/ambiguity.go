package paymentcsv

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/money"
)

var accountPattern = regexp.MustCompile(`(?i)\bF[0-9]+-[0-9]+\b`)

// checkJoinedRows refuses a quoted cell that has absorbed a row. That is valid CSV, but results from two stray quotes.
func (p *parser) checkJoinedRows(line int, cells []string) error {
	if p.lines.number == line {
		return nil
	}
	for _, cell := range cells {
		if strings.Contains(cell, "\n") && len(accountPattern.FindAllString(cell, 2)) == 2 {
			return fmt.Errorf(`a quoted value continues to line %d and contains another payment; remove the stray quotes, or write a value that has quotes as """text"""`, p.lines.number)
		}
	}
	return nil
}

const ambiguityRemedy = "or confirm the sum with --control-total or a Total row"

// checkTruncatedRow refuses a last row that may have lost bytes of another value than its amount, which no total can show.
func (p *parser) checkTruncatedRow(cells []string) error {
	if !p.mayBeTruncated(cells) || countAccounts(cells) == 0 {
		return nil
	}
	last := len(cells) - 1
	for index, columnRole := range p.roles[last:] {
		if columnRole > roleIgnored && columnRole != roleAmount && (index > 0 || columnRole != roleCurrency && !p.isQuoted(last)) {
			return fmt.Errorf("the file ends without a line break, so it may be cut off inside or before the column %.40q, which no total confirms; if it is complete, end the line", p.header[last+index])
		}
	}
	return nil
}

// describeAmbiguity returns why the current row may not be the one that its author wrote, or "".
func (p *parser) describeAmbiguity(cells []string) string {
	if p.mayBeTruncated(cells) {
		return fmt.Sprintf("the file ends without a line break, so it may be cut off inside %.40q; if it is complete, end the line, %s", cells[len(cells)-1], ambiguityRemedy)
	}
	if p.mayHaveSplitAmount(cells) {
		index := p.indexes[roleAmount]
		return fmt.Sprintf("%s,%s could be one amount, or an amount and the column %.40q; put the amount in quotes, %s", cells[index], cells[index+1], p.header[index+1], ambiguityRemedy)
	}
	return ""
}

// mayBeComment reports whether the current row starts as a line that its author has commented out.
func (p *parser) mayBeComment(cells []string) bool {
	return strings.HasPrefix(strings.TrimSpace(cells[0]), "#") && !p.isQuoted(0)
}

// addCommentAmbiguities skips a file in which every row starts with #, because that is then a part of its first column.
func (p *parser) addCommentAmbiguities() {
	if len(p.commentIndexes) == len(p.rows) {
		return
	}
	for _, index := range p.commentIndexes[:min(len(p.commentIndexes), MaxLineErrors)] {
		row := &p.rows[index]
		p.ambiguities[row.Transfer.Currency] = append(p.ambiguities[row.Transfer.Currency],
			LineError{row.Line, "the row starts with # and others do not, but a payment file has no comments; delete the row, or to pay it put its first value in quotes, " + ambiguityRemedy})
	}
}

// isQuoted reports whether the cell at index of the current row starts with a quote, on the row's last line.
func (p *parser) isQuoted(index int) bool {
	line, column := p.reader.FieldPos(index)
	return p.headerLine+line < p.lines.number || strings.HasPrefix(string(p.lines.text[min(column-1, len(p.lines.text)):]), `"`)
}

// mayBeTruncated reports whether the file ends where the loss of further bytes would change the row's transfer.
func (p *parser) mayBeTruncated(cells []string) bool {
	last := len(cells) - 1
	switch {
	case p.lines.isTerminated:
		return false
	case len(cells) < len(p.header):
		return true
	case p.roles[last] == roleID:
		if _, isUUID := parseUUID(strings.TrimSpace(cells[last])); isUUID || p.options.BatchName == "" {
			return false // a part of a UUID is no UUID
		}
	}
	return p.roles[last] > roleIgnored && p.roles[last] != roleCurrency && !p.isQuoted(last)
}

var (
	leadingGroupPattern = regexp.MustCompile(`^\+?[1-9][0-9]{0,2}$`)
	laterGroupPattern   = regexp.MustCompile(`^[0-9]{3}(\.[0-9]+)?$`)
	// wholePartPattern matches what can precede a decimal comma.
	wholePartPattern = regexp.MustCompile(`^\+?([0-9]+|[0-9]{1,3}([. '][0-9]{3})+)$`)
)

// mayHaveSplitAmount reports whether the row is also valid if the comma after its amount belongs to the amount.
func (p *parser) mayHaveSplitAmount(cells []string) bool {
	index := p.indexes[roleAmount]
	if p.delimiter != ',' || index+1 >= len(cells) {
		return false
	}
	if slices.ContainsFunc(p.roles[index+1:], func(later role) bool { return later >= roleDebit && later <= roleCurrency }) {
		return false // a shifted account or currency is invalid
	}
	amount, next := cells[index], strings.TrimSpace(cells[index+1])
	if next == "" || !money.IsDigits(next[:1]) {
		return false
	}
	isSplit := len(amount) <= len("+999") && laterGroupPattern.MatchString(next) && leadingGroupPattern.MatchString(amount)
	if p.amountFormat.IsMajor && cmp.Or(p.options.DecimalSeparator, ",") == "," && len(next) <= 3 {
		isSplit = isSplit || money.IsDigits(next) && wholePartPattern.MatchString(amount)
	}
	return isSplit && !p.isQuoted(index) && !p.isQuoted(index+1)
}
