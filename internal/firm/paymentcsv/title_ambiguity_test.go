package paymentcsv

import "testing"

const (
	smallTable = majorHeader + rowStart + "1234.50,a\n" + rowStart + "80.00,b\n"
	smallRows  = "rows 123450 a;8000 b;"
)

func TestTitleControlThatLooksLikeAnIdentifierOrYearIsCompared(t *testing.T) {
	for _, title := range []string{
		"Type,Payments\nCompany,5", "Type,Payments\nCompany,4711", "Type,Payments\nSettlement account,4711", "File type,Payments\nCustomer,104711",
		"Type,Payments\nDebit account,4711", "Type,Payments\nPay run,17", "Payments\n2027", "Payments: 2027", "Payroll totals\n2026", "Payroll totals\n2027", "Record count\n2026",
		"Total staff salaries 2026", "Total salaries 2026, count 2", "2026 in total", "2026,Total", "Our total this month comes to 2026", "Payroll total 2027",
		"Department 3600 total", "Batch 3600 total, count 2", "Account 17 total",
		"5,Number of payments", "3600,Salary total,Acme", "Payments,5", "3600,Total Salaries", "Total Salaries\n2026", "Acme,Transactions,5", "Payments: 3600.00",
	} {
		text := title + "\n" + smallTable
		checkReadCases(t, []readCase{
			{text, Options{}, "pass --control-total"},
			{text, Options{ControlTotals: []string{"1314.50"}}, smallRows},
			{text, Options{ControlTotals: []string{"1400.00"}}, "expected 1400.00"},
			{text + "Total,,USD,1314.50\n", Options{}, smallRows},
			{title + "\nTotal: 1314.50\n" + smallTable, Options{}, smallRows},
		})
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
