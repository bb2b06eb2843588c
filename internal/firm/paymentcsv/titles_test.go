package paymentcsv

import "testing"

func TestLabeledTitleIsHonoredOrRefused(t *testing.T) {
	const table = majorHeader + rowStart + "1000.50,a\n" + rowStart + "2.00,b\n"
	for expected, titles := range map[string][]string{
		"rows 100050 a;200 b;": {
			"Total: 1\u00a0002,50", "Total: 1\u202f002,50", "Total: 1\u2019002.50", "Total: 1002.50 (2 payments)", "Total;1002.50;Count;2", "Total,1002.50,2",
			"Total for January 2027: 1002.50", "Payroll January, total: $1,002.50", "Total: 1002.50 as of 2020-01-31", "Total Rewards payroll", "Lump sum payments 2027",
			"Payment date: February 15th, 2020", "Payment date: 15 Sept 2020", "Value date: 15FEB2020", "Payment date;2020-01-31;Currency;USD", "Account number: 7",
		},
		"the title states": {
			"Total: 1\u00a0400,00", "Total: 1\u202f400,00", "Total: 1\u2019400.00", "Total: 1400.00 (2 payments)", "Total: 1002.50 (3 payments)", "Total;1002.50;Count;3",
			"Payroll January, total: 1400.00", "Payroll;Total;1400", "Payroll total 1400.00", "Total for January 2027: 1400.00", "Total: USD 2027 (2 payments)", "Total 1400 dollars",
		},
		"has no number":          {"Total: #REF!", "Total,,,", "Count,Total"},
		"can mean a future date": {"Payment date: February 15th, 2999", "Payment date: 15 Sept 2099", "Value date: 15FEB2099", "Due 1st of March 2099", "Pay date;31.01.68;Currency;USD"},
		"cannot be read":         {"Payment date: 15 février 2099", "Payment date: next Friday"},
	} {
		for _, title := range titles {
			checkReadCases(t, []readCase{{title + "\n" + table, Options{}, expected}})
		}
	}
}

func TestTotalDoesNotConfirmAnotherLastColumn(t *testing.T) {
	total := Options{ControlTotals: []string{"12"}}
	checkReadCases(t, []readCase{
		{"from,currency,amount_major,to\nF0-1,USD,12,F1-1", total, `may be cut off inside or before the column "to"`},
		{majorHeader + rowStart + "12.00,invoice 22", total, `may be cut off inside or before the column "reference"`},
		{"from,to,currency,amount_major\n" + rowStart + "12", total, "rows 1200 ;"},
		{majorHeader + rowStart + "12.00,a\nTotal,,,12.00", Options{}, "rows 1200 a;"},
	})
}

func TestTitleTotalIsThatOfItsCurrency(t *testing.T) {
	const dollars, euros = majorHeader + rowStart + "500.00,a\n", "F0-2,F1-2,EUR,7.00,b\n"
	checkReadCases(t, []readCase{
		{"Total USD: 500.00\nTotal EUR: 500.00\n" + dollars, Options{}, `line 2: the title states "500.00 EUR"`},
		{"Total: 500.00 EUR\n" + dollars, Options{}, "the title states"},
		{"EUR total: 500.00\n" + dollars, Options{}, "the title states"},
		{"Total: €500.00\n" + dollars, Options{}, "the title states"},
		{"Total: 1\n" + dollars, Options{}, "the title states"},
		{"Count: 500\n" + dollars, Options{}, "the title states"},
		{"Total: 500.00\n" + dollars + euros, Options{}, "the title states"},
		{"Total: 500.00 USD, 7.00 EUR\n" + dollars + euros, Options{}, "rows 50000 a;700 b;"},
		{"Total: USD 500.00 EUR 7.00, 2 rows\n" + dollars + euros, Options{}, "rows 50000 a;700 b;"},
	})
}
