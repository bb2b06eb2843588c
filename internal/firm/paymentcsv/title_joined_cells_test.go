package paymentcsv

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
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

func TestTitleTotalDoesNotMatchAThousandfoldSum(t *testing.T) {
	const (
		dinarTable = majorHeader + "F0-1,F1-1,KWD,125000,a\n"
		minorTable = "from,to,currency,amount_minor,reference\n" + rowStart + "3600,a\n"
	)
	checkReadCases(t, []readCase{
		{"Total: KWD 125.000\n" + dinarTable, Options{}, "the title states"},
		{"Total: KWD 125.000\n" + dinarTable, Options{DecimalSeparator: "."}, "the title states"},
		{"Total: USD 3.600\n" + wholeTable, Options{DecimalSeparator: "."}, "the title states"},
		{`"Total: $3,600"` + "\n" + minorTable, Options{}, "the title states"},
		{"Supplier payments KWD 125.000\n" + majorHeader + "F0-1,F1-1,KWD,125,a\n", Options{DecimalSeparator: "."}, "rows 125000 a;"},
	})
}

func TestWholeFileIsReadBelowATitleWithOtherNumbers(t *testing.T) {
	var violation error
	for _, title := range []string{
		"Balance before payments,,USD,50000.00", "YTD payments,USD,43200.00,", "GL account for payments: 6100 (Salaries)", `"Payments: 3,600 (USD)"`,
		"Total for 31 December,3600.00",
	} {
		if _, err := Read(strings.NewReader(title+"\n"+wholeTable), Options{BatchName: "run"}); err != nil {
			violation = errors.Join(violation, fmt.Errorf("the whole file is refused below the title %q: %w", title, err))
		}
	}
	require.ExpectFailure(t, "title-number-refuses-whole-file", violation)
}

func TestUnlabelledTitleSumShowsALostRowWithThreeDecimals(t *testing.T) {
	const dinarRow = "F0-1,F1-1,KWD,100,a\n"
	checkReadCases(t, []readCase{
		{`"Supplier payments KWD 3,600"` + "\n" + majorHeader + dinarRow, Options{DecimalSeparator: "."}, "the title states"},
		{"Supplier payments KWD 125.000\n" + majorHeader + dinarRow, Options{DecimalSeparator: "."}, "the title states"},
		{`"Supplier payments USD 3,600"` + "\n" + cutTable + dinarRow, Options{}, "the title states"},
	})
}
