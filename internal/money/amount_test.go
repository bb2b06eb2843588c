package money

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestParseAmount(t *testing.T) {
	minor, major := AmountFormat{}, AmountFormat{IsMajor: true}
	for _, test := range []struct {
		text, currency string
		format         AmountFormat
		expected       string // the value, or a part of the error
	}{
		{"1250", "USD", minor, "1250"}, {" +007 ", "USD", minor, "7"}, {"1,234,567", "USD", minor, "1234567"},
		{"1\u202f234", "USD", minor, "1234"}, {"1’234", "CHF", minor, "1234"}, {"12,34,567", "INR", minor, "1234567"},
		{"9223372036854775807", "USD", minor, "9223372036854775807"},
		{"12.5", "USD", major, "1250"}, {"12,50", "EUR", major, "1250"}, {"1,234.50", "USD", major, "123450"}, {"1.234,50", "EUR", major, "123450"},
		{".5", "USD", major, "50"}, {"0.500", "KWD", major, "500"}, {"1234.000", "JPY", major, "1234"}, {"7", "IDR", major, "700"},
		{"1.50", "MRU", major, "150"}, {"1.50", "VES", major, "150"}, {"1.50", "ZWG", major, "150"}, {"1.50", "XCG", major, "150"}, {"1.5", "IQD", major, "1500"},
		{"5", "ITL", major, "no known ISO 4217"},
		{"1,234", "KWD", AmountFormat{true, ","}, "1234"}, {"1,234", "KWD", AmountFormat{true, "."}, "1234000"},
		{"1,234", "USD", minor, "ambiguous"}, {"1.234", "USD", major, "ambiguous"}, {"1.000", "KWD", major, "ambiguous"},
		{"1.5", "USD", minor, "fractional"}, {"12.00", "USD", minor, "fractional"}, {"0.001", "USD", major, "fractional"}, {"1.5", "JPY", major, "fractional"},
		{"0", "USD", minor, "zero"}, {"0,00", "EUR", major, "zero"}, {"+", "USD", minor, "zero"}, {"", "USD", minor, "empty"},
		{"-5", "USD", minor, "negative"}, {"(5)", "USD", minor, "negative"}, {"5-", "USD", minor, "negative"},
		{"9223372036854775808", "USD", minor, "overflows"}, {"92233720368547758.08", "USD", major, "overflows"},
		{"1.23E+15", "USD", minor, "scientific"}, {"1e-2", "USD", major, "scientific"},
		{"$5", "USD", minor, "not a plain number"}, {"1,23,4", "USD", minor, "not a plain number"}, {"12 5", "USD", minor, "not a plain number"},
		{"12,50", "USD", AmountFormat{true, "."}, "decimal separator"}, {"5", "XAU", major, "no known ISO 4217"}, {"5", "ABC", major, "no known ISO 4217"},
	} {
		amount, err := ParseAmount(test.text, protocol.Currency([]byte(test.currency)), test.format)
		expectsValue := test.expected[0] <= '9'
		if expectsValue && fmt.Sprint(int64(amount)) != test.expected || !expectsValue && !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("ParseAmount(%q, %s, %+v) returned %d, %v, expected %s", test.text, test.currency, test.format, amount, err, test.expected)
		}
	}
}

func TestFormatMajor(t *testing.T) {
	for _, test := range []struct {
		amount             protocol.Amount
		currency, expected string
	}{{-5, "USD", "-0.05"}, {1234, "KWD", "1.234"}, {1234, "JPY", "1234"}, {math.MinInt64, "EUR", "-92233720368547758.08"}, {1, "XAU", ""}} {
		if actual := FormatMajor(test.amount, protocol.Currency([]byte(test.currency))); actual != test.expected {
			t.Errorf("FormatMajor(%d, %s) is %q, expected %q", test.amount, test.currency, actual, test.expected)
		}
	}
}
