// Package money converts between minor units and the text that people read and write.
package money

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// FormatMajor returns amount in major units, such as "-12.50", or "" if the exponent is unknown.
func FormatMajor(amount protocol.Amount, unit protocol.Currency) string {
	exponent, isKnown := GetExponent(unit)
	if !isKnown {
		return ""
	}
	text := strconv.FormatInt(int64(amount), 10)
	if exponent == 0 {
		return text
	}
	digits := strings.TrimPrefix(text, "-")
	sign := text[:len(text)-len(digits)]
	digits = strings.Repeat("0", max(0, exponent+1-len(digits))) + digits
	return sign + digits[:len(digits)-exponent] + "." + digits[len(digits)-exponent:]
}

// AmountFormat says how to read an amount.
type AmountFormat struct {
	// IsMajor selects major units, such as 12.50, instead of minor units, such as 1250.
	IsMajor bool
	// DecimalSeparator is "." or ",". If it is empty, only text with a single reading is accepted.
	DecimalSeparator string
}

var (
	// Groups have three digits, or two before the last as in India, and one kind of separator.
	pointPattern      = compileNumberPattern(`\.`, ",")
	commaPattern      = compileNumberPattern(",", `\.`)
	scientificPattern = regexp.MustCompile(`^[0-9.,]+[eE][+-]?[0-9]+$`)
	spaceReplacer     = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "’", "'")
	groupRemover      = strings.NewReplacer(",", "", ".", "", " ", "", "'", "")
)

func compileNumberPattern(decimalSeparator, groupSeparator string) *regexp.Regexp {
	integers := "[0-9]*"
	for _, separator := range []string{groupSeparator, " ", "'"} {
		integers += fmt.Sprintf("|[1-9][0-9]{0,2}(?:%[1]s[0-9]{3})+|[1-9][0-9]?(?:%[1]s[0-9]{2})+%[1]s[0-9]{3}", separator)
	}
	return regexp.MustCompile("^(" + integers + ")(?:" + decimalSeparator + "([0-9]+))?$")
}

// IsDigits reports whether text has no character other than ASCII digits.
func IsDigits(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

// splitNumber returns the digits before and after the decimal separator.
func splitNumber(text, decimalSeparator string) (integer, fraction string, err error) {
	if IsDigits(text) {
		return text, "", nil
	}
	// The usual form needs no pattern: one or two digits after a separator cannot be a group.
	if index := strings.LastIndexAny(text, cmp.Or(decimalSeparator, ".,")); index >= 0 {
		integer, fraction = text[:index], text[index+1:]
		if len(fraction) >= 1 && len(fraction) <= 2 && IsDigits(integer) && IsDigits(fraction) {
			return integer, fraction, nil
		}
	}
	var match []string
	if decimalSeparator != "," {
		match = pointPattern.FindStringSubmatch(text)
	}
	if decimalSeparator != "." {
		commaMatch := commaPattern.FindStringSubmatch(text)
		if match != nil && commaMatch != nil && match[2] != commaMatch[2] {
			return "", "", errors.New("is ambiguous: the separator could mark decimals or thousands; set --decimal-separator, or write the number without grouping")
		} else if match == nil {
			match = commaMatch
		}
	}
	switch {
	case scientificPattern.MatchString(text):
		return "", "", errors.New("is in scientific notation, in which a spreadsheet may have dropped digits; format the column as a plain number")
	case match == nil && decimalSeparator != "":
		return "", "", fmt.Errorf("is not a number with the decimal separator %q", decimalSeparator)
	case match == nil:
		return "", "", errors.New("is not a plain number; remove any symbol or text")
	}
	return groupRemover.Replace(match[1]), match[2], nil
}

// ParseAmount returns text as a positive number of minor units of unit. It never rounds or guesses.
func ParseAmount(text string, unit protocol.Currency, format AmountFormat) (protocol.Amount, error) {
	amount, err := parseMinorUnits(spaceReplacer.Replace(strings.TrimSpace(text)), unit, format)
	if err != nil {
		return 0, fmt.Errorf("amount %.40q %w", text, err)
	}
	return amount, nil
}

func parseMinorUnits(text string, unit protocol.Currency, format AmountFormat) (protocol.Amount, error) {
	if text == "" {
		return 0, errors.New("is empty")
	}
	if strings.ContainsAny(text, "-−(") && !scientificPattern.MatchString(text) {
		return 0, errors.New("is negative, expected more than 0")
	}
	digits, fraction, err := splitNumber(strings.TrimPrefix(text, "+"), format.DecimalSeparator)
	if err != nil {
		return 0, err
	}
	if format.IsMajor {
		exponent, isKnown := GetExponent(unit)
		if !isKnown {
			return 0, fmt.Errorf("is in major units, but %s has no known ISO 4217 minor unit; give minor units in the column amount_minor or the flag --amount", unit)
		}
		if fraction = strings.TrimRight(fraction, "0"); len(fraction) > exponent {
			return 0, fmt.Errorf("is fractional: %s has %d decimal places", unit, exponent)
		}
		digits += fraction + strings.Repeat("0", exponent-len(fraction))
	} else if fraction != "" {
		// Also "12.00": its writer most likely means major units.
		return 0, errors.New("is fractional, expected whole minor units such as cents; for major units use the column amount_major or the flag --amount-major")
	}
	value, err := strconv.ParseInt("0"+digits, 10, 64)
	if err != nil {
		return 0, errors.New("overflows the limit of 9223372036854775807 minor units")
	}
	if value == 0 {
		return 0, errors.New("is zero, expected more than 0")
	}
	return protocol.Amount(value), nil
}
