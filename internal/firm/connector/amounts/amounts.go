// Package amounts converts between minor units and the major units of a connector's JSON, messages and files.
package amounts

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var amountPattern = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?$`)

func Parse(text string, currency protocol.Currency) (protocol.Amount, error) {
	if _, isKnown := money.GetExponent(currency); !isKnown {
		return 0, fmt.Errorf("currency %q has no minor unit in ISO 4217", currency.String())
	}
	if !amountPattern.MatchString(text) {
		return 0, fmt.Errorf("amount is %.40q, expected digits with an optional decimal point, such as 12.50", text)
	}
	return money.ParseAmount(text, currency, money.AmountFormat{IsMajor: true, DecimalSeparator: "."})
}

// Format returns major units. Without a known minor unit there are none, so the text is then no number.
func Format(amount protocol.Amount, currency protocol.Currency) string {
	if text := money.FormatMajor(amount, currency); text != "" {
		return text
	}
	return strconv.FormatInt(int64(amount), 10) + " minor units"
}

func ParseJSON(value jsontext.Value, currency protocol.Currency) (protocol.Amount, error) {
	return Parse(strings.Trim(string(value), `"`), currency)
}

// noCurrency is the code of ISO 4217 for an amount that is in no currency.
const noCurrency = "XXX"

// FormatForMessage returns major units. Without a known minor unit there are none, so it then returns the count of
// minor units in noCurrency.
func FormatForMessage(amount protocol.Amount, currency protocol.Currency) (text, code string) {
	if text := money.FormatMajor(amount, currency); text != "" {
		return text, currency.String()
	}
	return strconv.FormatInt(int64(amount), 10), noCurrency
}

// ParseSettlement also accepts the forms of xs:decimal that JSON does not have: "+1", "1." and ".5".
func ParseSettlement(transaction *iso20022.Transaction) (currency protocol.Currency, _ protocol.Amount, _ *iso20022.Reason) {
	_ = currency.UnmarshalText([]byte(transaction.Currency)) // The zero currency is not known.
	if _, isKnown := money.GetExponent(currency); !isKnown {
		return currency, 0, iso20022.NewReason(iso20022.ReasonCurrencyNotAllowed, "currency %.8q has no minor unit in ISO 4217", transaction.Currency)
	}
	text := strings.TrimSuffix("0"+strings.TrimPrefix(transaction.Amount, "+"), ".")
	if strings.Trim(text, "0.") == "" {
		return currency, 0, iso20022.NewReason(iso20022.ReasonZeroAmount, "the amount is zero")
	}
	if integer, _, _ := strings.Cut(text, "."); len(integer) > 1 {
		text = text[1:]
	}
	amount, err := Parse(text, currency)
	if err != nil {
		return currency, 0, iso20022.NewReason(iso20022.ReasonInvalidAmount, "%v", err)
	}
	return currency, amount, nil
}

// ParseWithCurrency reads a currency and major units, as in USD:1000.50.
func ParseWithCurrency(text string) (currency protocol.Currency, _ protocol.Amount, err error) {
	code, number, hasColon := strings.Cut(text, ":")
	if !hasColon || currency.UnmarshalText([]byte(code)) != nil {
		return currency, 0, fmt.Errorf("%.20q is not a currency and an amount without group separators, such as USD:1000.50", text)
	}
	amount, err := Parse(number, currency)
	return currency, amount, err
}
