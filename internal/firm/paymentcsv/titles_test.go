package paymentcsv

import (
	"strings"
	"testing"
	"time"
)

// titleTestRows has 2 rows with a total of 1314.50 USD, and titleTestResult is what checkReadCases expects of them.
const (
	titleTestRows   = rowStart + "1234.50,a\n" + rowStart + "80.00,b\n"
	titleTestResult = "rows 123450 a;8000 b;"
)

// listTitleVariants returns title as it is typed, and as spreadsheets save it.
func listTitleVariants(title string) []string {
	return []string{title + "\n", title + ",,,,\r\n,,,,\r\n", "Acme Ltd\n" + `"` + strings.ReplaceAll(title, `"`, `""`) + `",,` + "\n"}
}

func TestLabeledTitleIsAControl(t *testing.T) {
	for _, title := range []string{
		"Count: 2", "count=2", "Row count,2", "RecordCount 2", "# Number of payments: 2", "Count,2,1314.50", "Acme;Payment count;2;January",
		"Total: 1314.50", "Total 1,314.50", "TOTAL:,1314.5", `Total amount,"1,314.50 USD"`, "Total,,USD,1314.50", "Grand total (USD): 1.314,50", "control_sum=1314.50",
		"Total: USD 1\u00a0314,50", "Total: 1\u202f314,50", "Total: 1\u2019314.50", "Total: $1,314.50", "Total: 1314.50 (2 payments)", "Total;1314.50;Count;2",
		"Total,1314.50,2", "Total,1314.50,2 payments", "Count,2,5 January 2027", "Payroll January,Total: 1314.50", "Account,4711,Total,1314.50",
		"Total: 1314.50,2 payments", "Count: 2,10 January 2020", "Control total: 1314.50,2020 payroll", "Total: 1314.50,120 staff", "Count 2,5 January", "Count,2,120 staff",
		"Total 1,314.50USD", "Total: 1.314,50USD", "Total USD1,314.50", "Total: USD,1314.50", "Total (USD),$1314.50",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{
				{lines + majorHeader + titleTestRows, Options{}, titleTestResult},
				{lines + majorHeader + rowStart + "1234.50,a\n", Options{}, "the title states"},
			})
			if file, err := Read(strings.NewReader(lines+majorHeader+titleTestRows), Options{BatchName: "test"}); err != nil || !file.HasControl {
				t.Errorf("%q gives the error %v, expected a file with HasControl", lines, err)
			}
		}
	}
}

func TestEveryControlOfATitleMustMatch(t *testing.T) {
	const table, euros = majorHeader + titleTestRows, "F0-1,F1-1,EUR,3600,c\n"
	checkReadCases(t, []readCase{
		{"Total;1314.50;Count;3\n" + table, Options{}, `line 1: the title states the count "3", but the file has 2 rows`},
		{"Count: 99999999999999999999\n" + table, Options{}, "the title states the count"},
		{"Total: 1400\n" + table, Options{ControlTotals: []string{"1314.50"}}, "expected 1400.00 USD"},
		{"Total: 1314.50 EUR\n" + table, Options{}, "no row in EUR"},
		{"Total: 1314.50\n" + table + euros, Options{}, "several currencies"},
		{"Total USD: 1314.50,Total EUR: 3.600\n" + table + euros, Options{}, "360000 c;"},
		{"Total USD: 1314.50,Total EUR: 3.700\n" + table + euros, Options{}, "expected 3700.00 EUR"},
		{"Total: 3.600\n" + majorHeader + "F0-1,F1-1,KWD,3600,c\n", Options{DecimalSeparator: "."}, "expected 3.600 KWD"},
	})
}

func TestAnyOtherTitleIsText(t *testing.T) {
	for _, title := range []string{
		"Payroll January 2027", "Studio 54 payments", "Acme 5 payments", "5 payments awaiting release", "Supplier payments Q4,3600.00", "Payments: 3",
		"YTD payments,USD,43200.00", "Total for 31 December,3600.00", "Total YTD: 43200.00", "YTD total: 43200.00", "Subtotal: 80.00", "Account 4711 total",
		"TotalEnergies payroll 2027", "Total Wine & More", "Total 2027 bonus payments", "Count Basie Center 2027", "Discount: 5", "Total: n/a", "Total 1,000 employees", "Checksum: 12345678",
		"1314.50,Total,December 2026", "Company,Count,Total\nAcme,5,9000.00", "Payroll for 31 January 2099", "Due 2099-01-31", "Created 2099-01-09T01:00:00Z", "Payment date: next Friday",
		"Payment date: 2020-01-05", "Next payment date: 2099-01-31", "From,2027-01-01,To,2027-01-31", "From,F0-1,To,F1-1,Currency,USD", `The "January run`, "sep=,",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + majorHeader + titleTestRows, Options{}, titleTestResult}})
			if file, err := Read(strings.NewReader(lines+majorHeader+titleTestRows), Options{BatchName: "test"}); err == nil && file.HasControl {
				t.Errorf("%q is a control, expected text", lines)
			}
		}
	}
}

func TestLabeledFuturePaymentDateIsRefused(t *testing.T) {
	for _, title := range []string{
		"Payment date: 2068-02-15", "PaymentDate,15.02.68", "Payment date: February 15th, 2068", "Pay date: 15 Sept 2068", "Acme,Value date: 15FEB2068,Page 1",
		`Payment date,"Wednesday, February 15, 2068"`, "Value date: Wed, 15 Feb 2068",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + majorHeader + titleTestRows, Options{}, "can mean a future date"}})
		}
	}
}

func TestControlInAnotherFormRefusesACutFile(t *testing.T) {
	for _, title := range []string{
		"Count: 2 rows", "Count,2 rows", "Total: 2 payments", "Total: 1,314.50 dollars", "Total 1314.50 net", "Total: 1314.50 NET", "Total: 1314.50 usd", "Total: -1314.50",
		"Total: US$1,314.50", "Total,US$1314.50", "Total: (1,314.50)", "Total USD: 1314.50.", "Total: about 1314.50", "Total: 1314.50 Count: 2", "Total,USD,1314.50 net",
		"Count 2 rows", "Total(USD): 1314.50", "Total amount (usd): 1314.50", "Total US$1,314.50", "Total - USD 1,314.50",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{
				{lines + majorHeader + titleTestRows, Options{}, titleTestResult},
				{lines + majorHeader + rowStart + "1234.50,a\n", Options{}, "the title states"},
			})
		}
	}
	checkReadCases(t, []readCase{
		{`Total,"1,000 employees"` + "\n" + majorHeader + titleTestRows, Options{}, `"Total, 1,000 employees", whose number is neither`},
		{"Count: 1,000 rows\n" + majorHeader + rowStart + "1234.50,a\n", Options{}, "whose number is neither"},
		{"Total: 2\n" + majorHeader + titleTestRows, Options{}, "expected 2.00 USD"},
	})
}

func TestTotalsConfirmAFileOnlyForEveryCurrency(t *testing.T) {
	const table = majorHeader + titleTestRows + "F0-1,F1-1,EUR,5.00,c\n"
	for text, expected := range map[string]bool{
		table + "Total,,USD,1314.50\n":                       false,
		"Total USD: 1314.50\n" + table:                       false,
		"Total USD: 1314.50\n" + table + "Total,,EUR,5.00\n": true,
		"Count: 3\n" + table + "Total,,USD,1314.50\n":        true,
	} {
		if file, err := Read(strings.NewReader(text), Options{BatchName: "test"}); err != nil || file.HasControl != expected {
			t.Errorf("%q gives the error %v, expected a file with HasControl %t", text, err, expected)
		}
	}
}

func TestNoSpellingOfAFuturePaymentDateIsPaid(t *testing.T) {
	labels := []string{"Payment date: ", "Payment date,", "Acme;Value date;;", "Pay-date - ", "Execution date (UTC),", "Settlement date: not before ", "Payment date,Friday,"}
	datedLayouts := []string{"2006-01-02", "2 January 2006", "Jan 2, 2006", "January 2,2006", "02.01.2006", "(2006-01-02)", "02Jan2006"}
	suffixes := []string{"", " 09:00 UTC", " 00:00:00+00:00", "T09:30Z", " at 9:30 pm CET", " - run 2", " (run 2 of 3)", ",Page 1", " to 2020-02-01"}
	check := func(title, expected string) {
		t.Helper()
		checkReadCases(t, []readCase{{title + "\n" + majorHeader + titleTestRows, Options{}, expected}})
	}
	format := func(year int, layout string) string {
		return time.Date(year, time.January, 25, 0, 0, 0, 0, time.UTC).Format(layout)
	}
	for _, label := range labels {
		for _, suffix := range suffixes {
			for _, layout := range datedLayouts {
				check(label+format(2027, layout)+suffix, "line 1: the payment date")
				check(label+format(2020, layout)+suffix, titleTestResult)
			}
			for _, date := range []string{"15 February", "15-Feb", "February 2027", "2027-W07", "1-15 02 2027", "15 February at 10 am", "15/02 9am", "15 February - run 10", "15 February at 2000"} {
				check(label+date+suffix, "line 1: the payment date")
			}
		}
	}
	// The time of checkReadCases is 12:00 UTC on that day.
	check("Payment date: 2027-01-08 13:00 UTC", "can mean a future date")
	check("Payment date: 2027-01-08 09:00 -05:00", "can mean a future date")
	check("Payment date: 2027-01-08 13:00 +02:00", titleTestResult)
	check("Payment date: 2027-01-08 09:00 GMT-5", "can mean a future date")
	check("Payment date: 2027-01-08 09:00 EST", "can mean a future date")
	check("Payment date: 15th of January 20 09:00 UTC", titleTestResult)
	check("Payment date: 2027-01-01 to 2027-01-31", "can mean a future date")
}

func TestEveryCombinationOfTheGrammarIsAControl(t *testing.T) {
	for _, separator := range []string{" ", ": ", "=", ",", ";;", ":,", "\t"} {
		for _, number := range []string{"1314.50", "1,314.50", "1.314,50", "1 314,50"} {
			for _, form := range []string{"N", "USD N", "USDN", "USD,N", "(USD): N", "USD: $N", "$N", "$ N", "N USD", "NUSD", "N$", "N (net)", "N USD;Page 1"} {
				title := "Total" + separator + strings.Replace(form, "N", number, 1) + "\n"
				checkReadCases(t, []readCase{{title + majorHeader + rowStart + "1234.50,a\n", Options{}, "the title states"}})
				if file, err := Read(strings.NewReader(title+majorHeader+titleTestRows), Options{BatchName: "test"}); err != nil || !file.HasControl {
					t.Errorf("%q gives the error %v, expected a file with HasControl", title, err)
				}
			}
		}
	}
}
