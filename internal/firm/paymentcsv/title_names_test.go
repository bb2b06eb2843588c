package paymentcsv

import "testing"

func TestNameOrYearInATitleIsNotTakenForAControl(t *testing.T) {
	const table = majorHeader + rowStart + "900.00,a\n"
	for expected, titles := range map[string][]string{
		"rows 90000 a;": {
			"TotalEnergies payroll January 2027", "SumUp Payments Ltd.", "Lump sum 2027", "Dim Sum 88 Ltd payroll", "CheckSum: 9f3a77",
			"File: payroll_total_20270108.csv", "Payment date: 08Jan26", "Number of payments 2027: 1", "Payroll total for January $900",
			"900.00 total", "Due date: 15.02.20", "Due date: on receipt", "Dim Sum 88 Ltd,Total: 900.00",
		},
		"the title states": {
			"Payroll number of payments 2048", "Payroll total payments 2048", "Total: 900.00, number of payments 2048", "Lump sum 3600", "Lump sum 2027.00",
			"CheckSum: 3600.00", "CheckSum: 3600", "CheckSum: 3600CAD", "Dim Sum 88 Ltd,Total: 3600", "File: total_1.csv,Total: 3600", "TotalSalaries: 3600",
			"Payroll total for January $3600", "Payroll total for January USD 3600", "3,600.00 total", "Total for January 2027,3600",
		},
		"can mean a future date": {"Payment date: 08Jan68", "Due date: 15.02.68"},
	} {
		for _, title := range titles {
			checkReadCases(t, []readCase{{title + "\n" + table, Options{}, expected}})
		}
	}
}
