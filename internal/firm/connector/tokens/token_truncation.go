package tokens

import (
	"errors"
	"strings"
	"unicode"
)

// checkUnterminatedLine takes the last line of a token file, which has no line break and no comment, and its token. It fails
// if a longer line could deny something that parsed permits. Every other truncation is invalid, or only narrows a token.
func checkUnterminatedLine(line string, parsed *Token) error {
	// Empty if the line ends with white space.
	lastWord := line[len(strings.TrimRightFunc(line, func(character rune) bool { return !unicode.IsSpace(character) })):]
	lastItem := lastWord[strings.LastIndex(lastWord, ",")+1:]
	switch {
	case parsed.Rights&(RightPay|RightReturn|RightFund) != 0 && (parsed.PaymentLimits == nil || parsed.DailyLimits == nil):
		return errors.New("it has no line break, so the file may be truncated before a payment_limit or daily_limit; end it with a line break if it is complete")
	case strings.HasPrefix(lastWord, "accounts=") && parsed.accounts != nil && !strings.Contains(lastItem, ".."):
		return errors.New("it has no line break, so the file may be truncated inside its last account; end it with a line break if it is complete")
	}
	return nil
}
