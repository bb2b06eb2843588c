package paymentcsv

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const cleanFile = `debit_account,credit_account,currency,amount_major,reference
F0-1,F1-1,EUR,1234.50,"Müller, invoice 7"
F0-1,F1-1,EUR,1234.50,007
F0-2,F2-9,EUR,3.00,
`

// readTransfers returns the text of each transfer by its ID.
func readTransfers(t *testing.T, text, batchName string) map[protocol.TransferID]string {
	t.Helper()
	file, err := Read(strings.NewReader(text), Options{BatchName: batchName})
	if err != nil {
		t.Fatalf("Read(%q): %v", text, err)
	}
	transfers := make(map[protocol.TransferID]string)
	for _, row := range file.Rows {
		transfer := row.Transfer
		transfers[transfer.ID] = fmt.Sprintf("%s %s %s %d %s", transfer.Debit, transfer.Credit, transfer.Currency, transfer.Amount, transfer.Reference)
	}
	return transfers
}

func TestSpreadsheetFormsGiveTheSameTransfersAndIDs(t *testing.T) {
	expected := readTransfers(t, cleanFile, "run")
	// A change to the derivation would pay again every file that is interrupted across an upgrade.
	var pinnedID protocol.TransferID
	if err := pinnedID.UnmarshalText([]byte("7099acf9-563f-4a57-b811-7265e59e516d")); err != nil || len(expected) != 3 || expected[pinnedID] != "F0-1 F1-1 EUR 123450 007" {
		t.Fatalf("transfers are %v, expected three, with the second under ID %s", expected, pinnedID)
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanFile)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		"CR":               strings.ReplaceAll(cleanFile, "\n", "\r"),
		"UTF-16":           utf16,
		"title and blanks": "Payments \"January\",,,,\n\n" + cleanFile + ",,,,\n\n",
		"German, re-sorted": "sep=;\nReference;Note;Amount (major);Currency;Credit Account;Debit Account\n;x;3;eur;f2-9;F0-2\n" +
			"007;;1.234,5;EUR;F1-1;F0-1\nMüller, invoice 7;;1 234,50; EUR ;F1-1;F0-1\n;Total;2.472,00\n",
		"minor units and tabs": "from\tto\tcurrency\tamount_minor\treference\nF0-1\tF1-1\tEUR\t123450\tMüller, invoice 7\nF0-1\tF1-1\tEUR\t123450\t007\nF0-2\tF2-9\tEUR\t300\n",
	} {
		if actual := readTransfers(t, text, "run"); !maps.Equal(actual, expected) {
			t.Errorf("%s: transfers are %v, expected %v", name, actual, expected)
		}
	}
	for id := range readTransfers(t, strings.Replace(cleanFile, "007", "7", 1), "run") {
		if _, exists := expected[id]; !exists {
			t.Errorf("a rewritten reference gives the new ID %s", id)
		}
	}
	for id := range readTransfers(t, cleanFile, "next run") {
		if _, exists := expected[id]; exists {
			t.Errorf("another batch name reuses ID %s", id)
		}
	}
}

func TestEveryBadRowIsReportedByLine(t *testing.T) {
	id := func(last byte) string { return protocol.TransferID{15: last}.String() }
	rows := []struct{ text, expected string }{
		{id(1) + ",F0-1,F1-1,USD,5,\"two\nlines\"", ""},
		{id(1) + ",F0-1,F1-1,USD,6,", "also on line 3"},
		{"17,F0-1,F1-1,USD,5,", "not a UUID"},
		{id(2) + ",F0-1,F1-1,USD,1,234,", "7 fields"},
		{id(3) + `,F0-1,F1-1,USD,"1,234",`, "ambiguous"},
		{id(4) + ",F0-1,F0-1,USD,5,", "are the same"},
		{id(5) + ",F3-1,F1-1,USD,5,", "signed by one firm"},
		{id(6) + ",F0-1,F1-1,US,5,", "three uppercase letters"},
		{id(7) + ",F0-1,F1-1,USD,5,M\xfcller", "--encoding windows-1252"},
		{id(8) + ",F0-1,F1-1,USD,5," + strings.Repeat("x", protocol.MaxReferenceBytes+1), "above the limit"},
		{id(9) + `,F0-1,F1-1,USD,5,6" pipe`, "bare"},
		{"Subtotal,,,,50,", "debit_account"},
	}
	text := "Title\nid,debit_account,credit_account,currency,amount_minor,reference\n"
	for _, row := range rows {
		text += row.text + "\n"
	}
	_, err := Read(strings.NewReader(text), Options{})
	lineErrors, _ := errors.AsType[LineErrors](err)
	if len(lineErrors) != len(rows)-1 {
		t.Fatalf("errors are %#v, expected %d", err, len(rows)-1)
	}
	for index, actual := range lineErrors {
		if expected := rows[index+1].expected; actual.Line != index+5 || !strings.Contains(actual.Message, expected) {
			t.Errorf("error is %+v, expected %q on line %d", actual, expected, index+5)
		}
	}
}

func TestUnusableFilesNameTheCause(t *testing.T) {
	for _, test := range []struct{ text, batchName, expected string }{
		{"", "run", "no header"},
		{cleanFile, "", "--batch"},
		{"amount," + cleanFile, "run", "both give the amount"},
		{"From," + cleanFile, "run", "both give debit_account"},
		{"F0-1,F1-1,EUR,1,\n" + cleanFile, "run", "above the header"},
		{"from,to,amount\n", "run", "no currency"},
		{"from,to,currency,amount_minor\n", "run", "no row"},
		{"from,to,currency,amount_minor\nF0-1,F1-1,USD,1234567890123456\n", "run", "more than 15 digits"},
	} {
		if _, err := Read(strings.NewReader(test.text), Options{BatchName: test.batchName}); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("Read(%q) returned %v, expected an error with %q", test.text, err, test.expected)
		}
	}
}

func TestReferencesCannotBecomeFormulas(t *testing.T) {
	for reference, expected := range map[string]string{
		"invoice 7-1": "invoice 7-1|", "=A1": "'=A1|base64:PUEx", " @A": "' @A|base64:IEBB", "a;-1": "a;'-1|base64:YTstMQ==", "\t=": "|base64:CT0=", "\xf8": "|base64:+A==",
	} {
		if text, encoded := formatReference([]byte(reference)); text+"|"+encoded != expected {
			t.Errorf("reference %q gives %q and %q, expected %q", reference, text, encoded, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(cleanFile, "run")
	f.Add("sep=;\r\nid;from;to;currency;amount_minor\r\n6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa;F0-1;F1-1;USD;\"1 234\"\r\n", "")
	f.Fuzz(func(t *testing.T, text, batchName string) {
		file, err := Read(strings.NewReader(text), Options{BatchName: batchName})
		if err != nil {
			return
		}
		seen := make(map[protocol.TransferID]bool)
		for _, row := range file.Rows {
			if err := row.Transfer.Validate(); err != nil || seen[row.Transfer.ID] {
				t.Fatalf("line %d has a repeated ID or is invalid: %v", row.Line, err)
			}
			seen[row.Transfer.ID] = true
		}
	})
}

// An amount that is accepted without a decimal separator must not have another value under either one.
func FuzzParseAmount(f *testing.F) {
	f.Add("1,234.500", true)
	f.Add("1.234.567", false)
	f.Fuzz(func(t *testing.T, text string, isMajor bool) {
		unit := protocol.Currency{'K', 'W', 'D'}
		amount, err := money.ParseAmount(text, unit, money.AmountFormat{IsMajor: isMajor})
		if err != nil {
			return
		}
		for _, separator := range []string{".", ","} {
			if other, err := money.ParseAmount(text, unit, money.AmountFormat{IsMajor: isMajor, DecimalSeparator: separator}); err == nil && other != amount {
				t.Fatalf("%q is %d, but %d with the decimal separator %q", text, amount, other, separator)
			}
		}
		if parsed, err := money.ParseAmount(money.FormatMajor(amount, unit), unit, money.AmountFormat{IsMajor: true, DecimalSeparator: "."}); err != nil || parsed != amount {
			t.Fatalf("%d formats and parses to %d, %v", amount, parsed, err)
		}
	})
}
