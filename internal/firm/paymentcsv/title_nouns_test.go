package paymentcsv

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func checkPossibleControl(t *testing.T, format, matching, mismatching string) {
	t.Helper()
	for _, lines := range listTitleVariants(format) {
		text := fmt.Sprintf(lines, mismatching) + smallTable
		checkReadCases(t, []readCase{
			{fmt.Sprintf(lines, matching) + smallTable, Options{}, smallRows},
			{text, Options{}, "pass --control-total"},
			{text, Options{ControlTotals: []string{"1314.50"}}, smallRows},
			{"Total: 1314.50\n" + text, Options{}, smallRows},
		})
	}
}

func TestTitleCountBesideANounIsCompared(t *testing.T) {
	for _, format := range []string{
		"%s payments", "%s supplier payments", "%s payments to suppliers", "Payroll (%s payments)", "Payroll - %s payments", "Acme,%s records", "Week 5: %s payments",
		"Payroll January 2027 %s payments", "This file contains %s payments.", "Account 4711 payments: %s", "Supplier payments: %s", "Supplier payments,%s",
		"January 2027 payments: %s", "Q1 payments: %s", "Payments in this file: %s", "Acme,Rows exported: %s,London",
	} {
		checkPossibleControl(t, format, "2", "5")
	}
	checkPossibleControl(t, `"%s payments"`, "2", "1,002")
	checkPossibleControl(t, `"Supplier payments: %s"`, "2", "1,002")
}

func TestTitleSubtotalOrAmountAfterANounIsCompared(t *testing.T) {
	for _, format := range []string{
		"Subtotal: %s", "Subtotal,%s", "SUBTOTAL USD %s", "Payroll subtotal: $%s", "%s,Subtotal", "Account 4711 subtotal: %s", "Company,Subtotal\nAcme,%s",
		"Supplier payments: %s", "Supplier payments: USD %s", "Supplier payments,$%s",
	} {
		checkPossibleControl(t, format, "1314.50", "3600.00")
	}
	checkPossibleControl(t, "Batch %s net total", "17", "3600")
	const euros = "F0-2,F1-2,EUR,7.00,c\n"
	checkReadCases(t, []readCase{
		{"Subtotal USD: 1314.50\nSubtotal EUR: 7.00\n" + smallTable + euros, Options{}, smallRows},
		{"USD payments: 1314.50\nSupplier payments: 7.00 EUR\n" + smallTable + euros, Options{}, smallRows},
		{"USD payments: 2\nEUR payments: 1\nCount: 3\n" + smallTable + euros, Options{}, smallRows},
		{"Supplier payments: 900\n" + majorHeader + rowStart + "900.00,a\n", Options{}, "rows 90000 a;"},
	})
}

func TestTitleSubtotalDoesNotConfirmTheRows(t *testing.T) {
	for _, title := range []string{"Subtotal: 1314.50\nSubtotal: 700.00", "Supplier payments: 1314.50\nSalary payments: 700.00", "Subtotal: 1314.50\n5 payments"} {
		checkReadCases(t, []readCase{{title + "\n" + smallTable, Options{}, "pass --control-total"}})
	}
}

func TestTitlePeriodOrIdentifierBesideANounIsNoControl(t *testing.T) {
	for _, title := range []string{
		"January 2027 payments", "2027 payments", "Week 5 payments", "Q1 payments", "Acme - 2027 payments", "Account 4711 payments", "Account: 4711 payments",
		"Batch 17 payments", "Weeks 1 - 4 payments", "2027-01 payments", "202701 payments", "8 January payments", "15th payments", "1099 contractor payments",
		"360 Payments Inc", "50 records per page", "Ref: 17 payments", "Supplier payments: 2027", "Supplier payments,2026", "Supplier payments: 202701",
		"Supplier payments: 8 January", "Supplier payments: 15th", "Supplier payments,08.01.26", "Supplier payments,12345678", "Rejected payments: 3", "Other payments: 0",
		"Supplier payments: JAN 27", "Supplier payments,ABC123", "Subtotal by department", "Subtotals for 2027", "Subtotal", "Subtotal January 2027",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + smallTable, Options{}, smallRows}})
		}
	}
}

func TestTitleCountWithoutASeparatorShowsALostRow(t *testing.T) {
	for _, format := range []string{
		"January payroll %s payments", "Supplier payments %s", "Supplier payments (%s)", "Supplier payments\n%s", "%s contractor payments",
		"%s CONTRACTOR PAYMENTS", "Acme,%s freelancer payments,London", "Acme Ltd. %s payments", "Supplier payments - %s", "Supplier payments January 2027 (%s)",
		"Week 2 %s payments", "Batch of %s payments", "%s payments January 2027",
	} {
		checkPossibleControl(t, format, "2", "5")
		checkReadCases(t, []readCase{{fmt.Sprintf(format, "5") + "\n" + smallTable, Options{ControlCount: 2}, smallRows}})
	}
	checkPossibleControl(t, `"Supplier payments %s"`, "2", "1,002")
	checkPossibleControl(t, "Payroll January %s payments", "2", "40")
}

func TestTitleSumWithoutASeparatorOrAfterAPeriodKeyShowsALostRow(t *testing.T) {
	for _, format := range []string{"Supplier payments %s", "Supplier payments (USD %s)", "Supplier payments $%s", "Supplier payments\n%s"} {
		checkPossibleControl(t, format, "1314.50", "1814.00")
	}
	for _, title := range []string{"Pay period,1814,Total salaries", "Week,1814,Total Wages", "Pay period;1814;Total net pay", "Supplier payments 1814"} {
		checkReadCases(t, []readCase{
			{title + "\n" + smallTable + rowStart + "499.50,c\n", Options{}, smallRows},
			{title + "\n" + smallTable, Options{}, "pass --control-total"},
			{title + "\n" + smallTable, Options{ControlTotals: []string{"1314.50"}}, smallRows},
		})
	}
}

func TestTitleNameWithANumberBesideANounIsNoControl(t *testing.T) {
	for _, title := range []string{
		"Studio 54 payments", "7 Eleven payments", "24 hour fitness payments", "30 day payments", "4 weekly payments", "January 15 payments", "Payroll 2027 payments",
		"Payroll run 17 payments", "Invoice 10234 payments", `"$1,500 bonus payments"`, "30 rejected payments", "Supplier payments 1", "Supplier payments (2)",
		"Supplier payments 2027", "Supplier payments (1099)", "Supplier payments 260108", "Supplier payments 0108", "Supplier payments 2027.01", "Supplier payments 8 January",
		"Supplier payments #17", "Supplier payments week 53", "supplier_payments_17", "Supplier payments\n2027", "Rejected payments\n30", "Rejected payments 30",
		"Max rows 5000", "Acme Payments (800) 555-0100", "Pay period,12,Total salaries", "Pay period,2026,Total salaries", "Week,202653,Total salaries",
		"Pay period,261231,Total salaries", "Pay period,2701,Payroll totals", "Pay period,2701,TotalEnergies SE", "Account,4711,Total salaries",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + smallTable, Options{}, smallRows}})
		}
	}
}

func TestTitleCountWithTheFormOfANameShowsALostRow(t *testing.T) {
	var violation error
	for _, title := range []string{
		"Acme 5 payments", "5 Freelancer Payments", "5 January payments", "Company,Supplier payments\nAcme,5", "5 payments awaiting release", "Supplier payments,5,3600",
		"Supplier payments,London,3600.00", "Supplier payments DEC 2026,120,3600.00", "Supplier payments Q4,3600.00", "Payments: 120 / Amount: 3600.00",
	} {
		if _, err := Read(strings.NewReader(title+"\n"+smallTable), Options{BatchName: "run"}); err == nil {
			violation = errors.Join(violation, fmt.Errorf("2 rows are accepted below the title %q", title))
		}
	}
	require.ExpectFailure(t, "title-count-read-as-name", violation)
}
