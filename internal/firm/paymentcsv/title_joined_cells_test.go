package paymentcsv

import (
	"strings"
	"testing"
)

const equalRow = rowStart + "30.00,a\n"

// wholeTable has 120 rows, which add up to 3600.00. cutTable lacks the last one.
var (
	cutTable   = majorHeader + strings.Repeat(equalRow, 119)
	wholeTable = cutTable + equalRow
)

func TestTitleWithACorrectSumBesideACommaIsAccepted(t *testing.T) {
	for _, title := range []string{
		"Payroll total December 2026,3600.00", "Acme,Total for December 2026,3600.00,USD", "Total,3600.00,120 payments", `Supplier payments,"$3,600"`,
		`"Total: 3,600"`, `Total for January 8,"3,600.00"`, "Total for account 4711: 3600.00", "Total,120,3600.00", `Total,120,"3,600.00"`,
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{{lines + wholeTable, Options{}, "rows 3000 a;"}, {lines + cutTable, Options{}, "the title states"}})
		}
	}
	for _, title := range []string{"Total,3600.00,121 payments", "Total,3630.00,120 payments", "Total for December 2026,3630.00", "Total: 1,003,600.00"} {
		checkReadCases(t, []readCase{{title + "\n" + wholeTable, Options{ControlTotals: []string{"3600.00"}}, "the title states"}})
	}
}

func TestAmbiguousTitleIsResolvedByAControlTotal(t *testing.T) {
	for title, expected := range map[string]string{
		"Batch,17,120 payments": "or separate two cells", "Payroll,Jan 8,120 payments": "or separate two cells", "Count for December 2026,120": "or separate two cells",
		"Total for cost centre 4711,3600.00": "", "Total,3600.00,4711": "", "945 tax payments": "", "Vendor Payments (310)": "", "Period,20271,Total salaries": "",
		"Period: 12 payments": "", "Total,3600,120": "", "Total for December 2026,3600.00,120 payments": "",
		`"Supplier payments 3,600"`: "",
	} {
		for _, lines := range listTitleVariants(title) {
			checkReadCases(t, []readCase{
				{lines + wholeTable, Options{}, expected},
				{lines + wholeTable, Options{}, "pass --control-total"},
				{lines + wholeTable, Options{ControlTotals: []string{"3600.00"}}, "rows 3000 a;"},
			})
		}
	}
	const text = "Total for January 8,900.00\n" + majorHeader + rowStart + "900.00,a\n"
	checkReadCases(t, []readCase{{text, Options{}, "pass --control-total"}, {text, Options{ControlTotals: []string{"900.00"}}, "rows 90000 a;"}})
}
