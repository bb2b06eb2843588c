package paymentcsv

import (
	"fmt"
	"strings"
	"testing"
)

const (
	smallTable = majorHeader + rowStart + "1234.50,a\n" + rowStart + "80.00,b\n"
	smallRows  = "rows 123450 a;8000 b;"
)

// listTitleVariants returns the lines of title as typed, and as a spreadsheet pads them to the width of the table.
func listTitleVariants(title string) []string {
	return []string{title + "\n", strings.ReplaceAll(title+"\n", "\n", ",,,\r\n")}
}

func TestTitleControlThatLooksLikeAnIdentifierOrYearIsCompared(t *testing.T) {
	for _, title := range []string{
		"Type,Payments\nCompany,5", "Type,Payments\nCompany,4711", "Type,Payments\nSettlement account,4711", "File type,Payments\nCustomer,104711",
		"Type,Payments\nDebit account,4711", "Type,Payments\nPay run,17", "Payments\n2027", "Payments: 2027", "Payroll totals\n2026", "Payroll totals\n2027", "Record count\n2026",
		"Total staff salaries 2026", "Total salaries 2026, count 2", "2026 in total", "2026,Total", "Our total this month comes to 2026", "Payroll total 2027",
		"Department 3600 total", "Batch 3600 total, count 2", "Account 17 total",
		"5,Number of payments", "3600,Salary total,Acme", "Payments,5", "3600,Total Salaries", "Total Salaries\n2026", "Acme,Transactions,5", "Payments: 3600.00",
		"Fee,2.50,not included in total", "Acme,3600.00,Total salaries", "Reference,3600.00,Payroll totals", "Q1,3600,Payroll totals", "Period 12/2026,3600,Payroll totals",
		"Account,3600,Total", "Type,Payments\nAccount,5", "Period,Total\nYear,2026",
	} {
		for _, lines := range listTitleVariants(title) {
			text := lines + smallTable
			checkReadCases(t, []readCase{
				{text, Options{}, "pass --control-total"},
				{text, Options{ControlTotals: []string{"1314.50"}}, smallRows},
				{text, Options{ControlTotals: []string{"1400.00"}}, "expected 1400.00"},
				{text + "Total,,USD,1314.50\n", Options{}, smallRows},
				{lines + "Total: 1314.50\n" + smallTable, Options{}, smallRows},
			})
		}
	}
}

func TestTitleIdentifierThatLooksLikeAControlIsAccepted(t *testing.T) {
	for _, title := range []string{
		"Batch 17 total, count 2, sum 1314.50", "Batch 17 total: 2 payments, 1314.50 USD", "Batch 3600 total, count 2, sum 1314.50", "Batch 17 total",
		"Account 4711 total,1314.50", "Account 4711 total amount: 1314.50", "Account 4711 count: 2", "Account F0-1 total: 1314.50",
		"Type,Payments\nSettlement account,4711\nCount,2", "Total Rewards payout 2026", "Payroll totals for 2027",
		"1314.50,Total:", "1314.50,Net total", "2,Record count", "Payments,2", "Payments,1314.50", "Payments,20260108", "Payments,08.01.26", "2027,Total Rewards Ltd",
		"08.01.26,Payroll totals", "20260108,Payroll totals",
	} {
		checkReadCases(t, []readCase{{title + "\n" + smallTable, Options{}, smallRows}})
	}
	// A year below the sum is not the total of a file that has lost rows.
	for _, title := range []string{"Payroll totals\n2027", "Total staff salaries 2026", "2027 payroll totals"} {
		checkReadCases(t, []readCase{{title + "\n" + majorHeader + rowStart + "9000.00,a\n", Options{}, "rows 900000 a;"}})
	}
}

func TestControlTotalDoesNotSettleADefiniteOrUncoveredTitle(t *testing.T) {
	total := Options{ControlTotals: []string{"1314.50"}}
	for _, title := range []string{"Total: 3600", "Count: 3", "Total amount 2026", "3600.00,Total", "Company,Payments,Total\nAcme,3,1314.50", "3 rows in total", "3600.00,Net total", "3600.00,Total due", "5,Record count"} {
		checkReadCases(t, []readCase{{title + "\n" + smallTable, total, "the title states"}})
	}
	checkReadCases(t, []readCase{
		{"Payroll totals\n2026\nfrom,to,currency,amount_minor\n" + rowStart + "131450\n", Options{}, "the title states"},
		{"Batch 3600 total\n" + smallTable, Options{ControlCount: 2}, "the title states"},
		{"Type,Payments\nCompany,5\nTotal: 1314.50 USD\n" + smallTable + "F0-2,F1-2,EUR,7.00,c\n", Options{}, "the title states"},
	})
}

func TestTitleNumberBeforeItsLabelIsReadWhole(t *testing.T) {
	for _, title := range []string{
		`Acme,"1,314.50",Net total`, `Acme,"1,314.50",Total salaries`, `Acme,"$1,314.50",Total`, `Acme,"1,314.50 total"`, `Acme;1,314.50;Total`,
		`Acme, 1,314.50 total`, `"1,314.50",Total,December 2026`, `Acme,"1,314.50",Total,Account 4711`, `1314.50,Total for December 2026`, `Acme,17,1314.50,Total`,
		`Q1,1314.50,Total,December 2026`, `"US$1,314.50",Total salaries`, `Acme 1,314.50,Total salaries`,
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{
				{lines + smallTable, Options{}, smallRows},
				{lines + majorHeader + rowStart + "314.50,a\n", Options{}, "the title states"},
			})
		}
	}
	checkReadCases(t, []readCase{
		{`"1,314.50 total",count 2` + "\n" + smallTable, Options{}, smallRows},
		{`"1,314.50 total count: 1"` + "\n" + majorHeader + rowStart + "314.50,a\n", Options{}, "the title states"},
		{"Acme;1314,50;Total\nAcme 1314,50;Total salaries\nfrom;to;currency;amount_major;reference\nF0-1;F1-1;USD;1314,50;a\n", Options{}, "rows 131450 a;"},
		{"2,Record count,December 2026\n" + smallTable, Options{}, smallRows},
		{"5,Record count,December 2026\n" + smallTable, Options{}, "the title states"},
		{"3600.00,Total,Count,2\n" + smallTable, Options{}, "the title states"},
	})
}

func TestTitleNumberWithItsOwnKeyIsNoControl(t *testing.T) {
	for _, title := range []string{
		"Customer no.,4711,TotalEnergies SE", "Sort code,20-00-00,Total Fitness Ltd", "Account,4711,Totals in USD", "Period,12,Payroll totals", "Version,1.2,Totals in USD",
		"Account,4711,Total,USD,1314.50", "Acme,4711,Total: 1314.50", "Customer no.,4711,Total Rewards payout 2026", "4711,Total Fitness Ltd,December 2026",
		"Report,Payments\nYear,2026", "Report,Payments\nTax year,2026", "Report,Transactions\nFiscal year,2026", "Company,TotalEnergies\nYear,2026",
		"Report,Payroll totals\nYear,2026", "Report:,Transactions\nAccount:,12345678",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + smallTable, Options{}, smallRows}})
		}
	}
}

func TestTitleCountThatLooksLikeAYearShowsALostRow(t *testing.T) {
	var rows strings.Builder
	for index := range 2026 {
		fmt.Fprintf(&rows, "%s1.00,r%d\n", rowStart, index)
	}
	for _, title := range []string{"Payments: 2027\n", "Payments\n2027\n"} {
		text := title + majorHeader + rows.String()
		checkReadCases(t, []readCase{{text, Options{}, "the file has 2026 rows"}, {text + rowStart + "1.00,last\n", Options{}, "100 last;"}})
	}
}

func TestTitleTotalBesideAPeriodCurrencyOrKeyedNumberIsCompared(t *testing.T) {
	const cutTable = majorHeader + rowStart + "814.00,a\n"
	for _, title := range []string{
		`Acme,Total for December 2026,"$1,814.00"`, "Acme,Total for December 2026,USD 1814.00,Account 4711", "Acme,Total Q4 2026,$1814", "Period,12,Total for December 2026,USD,1814.00",
		"1814.00,USD,Total", "Acme 1,814.00,USD,Total", `"$1,814.00",USD,Total`, `Acme,"1,814.00",USD,Net total`, "Branch,17,Total salaries Dec 2026,USD 1814.00",
		"Payments,2,1814.00,Total salaries", "Year,2026,1814.00,Total salaries", "Account,4711,1814.00,Total Dec 2026",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{
				{lines + cutTable + rowStart + "1000.00,b\n", Options{}, "rows 81400 a;100000 b;"},
				{lines + cutTable, Options{}, "the title states"},
			})
		}
	}
	checkReadCases(t, []readCase{
		{"Period,12,814.00,Total\n" + cutTable, Options{}, "rows 81400 a;"},
		{"Payments,1,814.00,Total\n" + cutTable, Options{}, "pass --control-total"},
		{"Payments,1,814.00,Total\n" + cutTable, Options{ControlTotals: []string{"814.00"}}, "rows 81400 a;"},
		{"Payments,2,814.00,Total\n" + cutTable, Options{ControlTotals: []string{"814.00"}}, "the title states"},
		{"Period,12,914.00,Total\n" + cutTable, Options{}, "the title states"},
		{"Fee,2.50,USD,Total,814.00\n" + cutTable, Options{}, "rows 81400 a;"},
		{"Acme,Total Rewards 2026,USD,4711\n" + cutTable, Options{}, "rows 81400 a;"},
		{"Acme,Total for May 2026,USD 814.00\n7.00,EUR,Total\n" + cutTable + "F0-2,F1-2,EUR,7.00,c\n", Options{}, "rows 81400 a;700 c;"},
	})
}
