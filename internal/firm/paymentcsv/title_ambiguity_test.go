package paymentcsv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// Each title has the form of one that states no control and must be accepted: "Type,Payments" above "Company,4711", and
// "Payroll totals" above "2027".
func TestTitleControlThatLooksLikeAnIdentifierOrYearIsCompared(t *testing.T) {
	for _, title := range []string{"Type,Payments\nCompany,5", "Payroll totals\n2026"} {
		t.Run(title, func(t *testing.T) {
			var violation error
			options := Options{BatchName: "suppliers", Now: time.Date(2027, time.January, 9, 0, 0, 0, 0, time.UTC)}
			if _, err := Read(strings.NewReader(title+"\n"+majorHeader+rowStart+"80.00,a\n"), options); err == nil {
				violation = fmt.Errorf("a file with 1 row of 80.00 USD is accepted below %q", title)
			}
			require.ExpectFailure(t, "title-control-read-as-identifier", violation)
		})
	}
}

// Each title has the form of one whose number is a control: "Description,Payments" above "Salary account,5", and "Batch 3600 total, count 2".
func TestTitleIdentifierThatLooksLikeAControlIsAccepted(t *testing.T) {
	for _, title := range []string{"Type,Payments\nSettlement account,4711", "Batch 17 total, count 1, sum 80.00"} {
		t.Run(title, func(t *testing.T) {
			options := Options{BatchName: "suppliers", Now: time.Date(2027, time.January, 9, 0, 0, 0, 0, time.UTC)}
			_, violation := Read(strings.NewReader(title+"\n"+majorHeader+rowStart+"80.00,a\n"), options)
			require.ExpectFailure(t, "files-key-value-title-refused", violation)
		})
	}
}
