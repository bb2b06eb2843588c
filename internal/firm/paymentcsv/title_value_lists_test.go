package paymentcsv

import "testing"

func TestTitleSumInAListOfValuesShowsALostRow(t *testing.T) {
	for _, format := range []string{
		"Supplier payments,2,%s", "Supplier payments,%s,2", "Supplier payments,,USD,%s", "Payments: 2 Amount: %s", "Supplier payments: 2 (USD %s)",
		"Supplier payments,4711,%s", "Supplier payments December 2026,,,%s", "Acme,Supplier payments,2026-12-31,$%s",
	} {
		checkPossibleControl(t, format, "1314.50", "3600.00")
	}
	checkPossibleControl(t, "Supplier payments;2;%s;", "1.314,50", "3.600,00")
	checkPossibleControl(t, `"Supplier payments $%s"`, "1,314.50", "3,600")
}

func TestTitleCountWithOtherTextShowsALostRow(t *testing.T) {
	for _, format := range []string{
		"# %s payments", "Batch 17 - %s payments", "%s rows exported", "%s payments as of 2026-12-31", "Supplier payments - December 2026 (%s)",
		"Supplier payments: %s (draft)", "Payments: %s Amount: 1314",
	} {
		checkPossibleControl(t, format, "2", "5")
	}
}

func TestTitleSettingOrThresholdIsNoControl(t *testing.T) {
	for _, title := range []string{
		"Header rows: 1", "Max rows: 5000", "Supplier payments (< 10000.00 USD)", "Supplier payments over 10000.00", "Supplier payments,Balance,50000.00",
		"Supplier payments 5000.00 and above", "Supplier payments 5000.00+", "Supplier payments 2000.60 - 5000.00", "Supplier payments,ACH 4711.10",
		"Rejected payments,3,5000.00", "#17 payments", "Invoices 100 - 120 payments", "Supplier payments,17,2026.12", "Supplier payments,17,31.12.26",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + smallTable, Options{}, smallRows}})
		}
	}
}
