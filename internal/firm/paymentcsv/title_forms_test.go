package paymentcsv

import (
	"fmt"
	"testing"
)

func TestTitleControlInAnyFormIsCompared(t *testing.T) {
	const table = majorHeader + rowStart + "900.00,a\n"
	for _, format := range []string{
		"Payroll total $%s.00", "Payroll total USD %s", "Payroll total %s", "Payroll total - %s.00", "Payroll total \u2013 %s", "Payroll total (USD) %s",
		"Payroll total amount %s", "Payroll total is $%s", "Payroll total for January %s.00", "Payroll total USD%s", "Payroll total US$ %s", "Payroll (total %s)",
		"total_amount,%s.00", "TOTAL_AMOUNT=%s", "TotalAmount: %s.00", "totalamount,%s", "payroll_total,%s", "CtrlSum,%s.00", "CONTROLSUM;%s", "Total%s",
		"Total for 01/2027: %s.00", "Total for 2027-01: %s.00", "Total: %s.00,Batch: 17", "Total: %s.00,Created 2020-01-08 10:15", "Total: %s.00,Created 2020-01-08T10:15:00Z",
	} {
		checkReadCases(t, []readCase{
			{fmt.Sprintf(format, "900") + "\n" + table, Options{}, "rows 90000 a;"},
			{fmt.Sprintf(format, "3600") + "\n" + table, Options{}, "the title states"},
		})
	}
	for _, format := range []string{"record_count,%d", "RecordCount: %d", "NbOfTxs,%d", "number_of_payments,%d", "Payroll row count %d", "Total: 900.00,Payments: %d"} {
		checkReadCases(t, []readCase{
			{fmt.Sprintf(format, 1) + "\n" + table, Options{}, "rows 90000 a;"},
			{fmt.Sprintf(format, 4) + "\n" + table, Options{}, "the title states"},
		})
	}
	for _, title := range []string{"Total Payments Ltd,12 Main Street", "TotalEnergies payroll", "Lump sum payments 2027", "Payroll totals for January 2027", "Account 17", "Discount 5"} {
		checkReadCases(t, []readCase{{title + "\n" + table, Options{}, "rows 90000 a;"}})
	}
	for _, title := range []string{"Payment-date: 15.02.68", "PaymentDate,15.02.68"} {
		checkReadCases(t, []readCase{{title + "\n" + table, Options{}, "can mean a future date"}})
	}
	checkReadCases(t, []readCase{{"Total: 900.00,Batch: 3600.00\n" + table, Options{}, "the title states"}, {"Total batch: 3600\n" + table, Options{}, "the title states"}})
}
