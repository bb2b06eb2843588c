package protocol

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// FirmID identifies a firm. IDs count up from 0 and are never reused.
type FirmID uint16

// ValidatorID identifies a validator across epochs and key rotations. IDs count up from 0 and are
// never reused.
type ValidatorID uint16

// Time is a point in ledger time, in milliseconds since the Unix epoch.
type Time int64

// AccountID holds the owning firm in its top 16 bits and a number chosen by that firm in the rest.
// Its text form, such as "F3-1042", is one that spreadsheets do not convert to a date or number.
type AccountID uint64

// NewAccountID combines firm and number, which must not exceed MaxAccountNumber.
func NewAccountID(firm FirmID, number uint64) AccountID {
	return AccountID(uint64(firm)<<48 | number&MaxAccountNumber)
}

// Firm returns the account's owner.
func (a AccountID) Firm() FirmID { return FirmID(a >> 48) }

// Number returns the account's number inside its firm.
func (a AccountID) Number() uint64 { return uint64(a) & MaxAccountNumber }

func (a AccountID) String() string {
	return "F" + strconv.Itoa(int(a.Firm())) + "-" + strconv.FormatUint(a.Number(), 10)
}

// MarshalText implements encoding.TextMarshaler.
func (a AccountID) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *AccountID) UnmarshalText(text []byte) error {
	rest, hasPrefix := strings.CutPrefix(strings.ToUpper(string(text)), "F")
	firmText, numberText, _ := strings.Cut(rest, "-")
	firm, firmErr := strconv.ParseUint(firmText, 10, 16)
	number, numberErr := strconv.ParseUint(numberText, 10, 48)
	if !hasPrefix || firmErr != nil || numberErr != nil {
		return fmt.Errorf("account ID %.40q is not of the form F<firm>-<number>, such as F3-1042", text)
	}
	*a = NewAccountID(FirmID(firm), number)
	return nil
}

// TransferID is chosen by the client and is unique inside its firm. Its text form is that of a UUID,
// so a UETR fits.
type TransferID [16]byte

func (id TransferID) String() string {
	text, _ := id.MarshalText()
	return string(text)
}

// AppendText implements encoding.TextAppender.
func (id TransferID) AppendText(text []byte) ([]byte, error) {
	text = hex.AppendEncode(text, id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		text = hex.AppendEncode(append(text, '-'), group)
	}
	return text, nil
}

// MarshalText implements encoding.TextMarshaler.
func (id TransferID) MarshalText() ([]byte, error) { return id.AppendText(make([]byte, 0, 36)) }

// UnmarshalText accepts 32 hexadecimal digits, with or without hyphens.
func (id *TransferID) UnmarshalText(text []byte) error {
	return DecodeHex("transfer ID", id[:], bytes.ReplaceAll(text, []byte("-"), nil))
}

// TransferKey identifies a transfer or an operation in the whole ledger.
type TransferKey struct {
	Firm FirmID
	ID   TransferID
}

// Currency is three uppercase ASCII letters, as in ISO 4217.
type Currency [3]byte

// IsValid reports whether the currency is three uppercase ASCII letters.
func (c Currency) IsValid() bool {
	for _, letter := range c {
		if letter < 'A' || letter > 'Z' {
			return false
		}
	}
	return true
}

func (c Currency) String() string { return string(c[:]) }

// MarshalText implements encoding.TextMarshaler.
func (c Currency) MarshalText() ([]byte, error) { return c[:], nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Currency) UnmarshalText(text []byte) error {
	if len(text) != len(c) || !Currency(text).IsValid() {
		return fmt.Errorf("%w: %.16q", ErrInvalidCurrency, text)
	}
	*c = Currency(text)
	return nil
}

// Amount counts minor units of a currency. Its JSON form is a decimal string, because a JavaScript
// number is exact only up to 2^53.
type Amount int64

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(a), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	value, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		return fmt.Errorf("amount %.40q is not a whole number of minor units that fits 63 bits", text)
	}
	*a = Amount(value)
	return nil
}
