package paymentcsv

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	majorHeader = "from,to,currency,amount_major,reference\n"
	rowStart    = "F0-1,F1-1,USD,"
	sampleUUID  = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"
)

type readCase struct {
	text    string
	options Options
	// expected is a part of the error, or of the text "rows AMOUNT REFERENCE;AMOUNT REFERENCE;".
	expected string
}

func checkReadCases(t *testing.T, cases []readCase) {
	t.Helper()
	for _, test := range cases {
		test.options.BatchName, test.options.Now = "run", time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
		file, err := Read(strings.NewReader(test.text), test.options)
		actual := fmt.Sprint(err)
		if err == nil {
			actual = "rows "
			for _, row := range file.Rows {
				actual += fmt.Sprintf("%d %s;", row.Transfer.Amount, row.Transfer.Reference)
			}
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("Read(%.200q) gave %.300q, expected %q", test.text, actual, test.expected)
		}
	}
}

func TestFileThatIsCutInsideARowIsRefused(t *testing.T) {
	for _, text := range []string{
		"from,to,currency,amount_minor\n" + rowStart + "125000",
		majorHeader + rowStart + "125000,invoice 77",
		majorHeader + rowStart + `"1,250.00","invoice 77"`,
		"amount_minor,currency,from,to\n125000,USD,F0-1,F1-123",
		"from,to,currency,amount_minor,id\n" + rowStart + "125000,key-12",
	} {
		for length := strings.Index(text, "\n"); length < len(text); length++ {
			if _, err := Read(strings.NewReader(text[:length]), Options{BatchName: "run"}); err == nil {
				t.Errorf("Read(%q) succeeded, expected an error", text[:length])
			}
		}
	}
	checkReadCases(t, []readCase{
		{majorHeader + rowStart + "12", Options{}, "line 2: the file ends without a line break"},
		{majorHeader + rowStart + "12", Options{ControlCount: 1}, "line 2: the file ends without a line break"},
		{majorHeader + rowStart + "12", Options{ControlTotals: []string{"12"}}, "line 2: the file ends without a line break"},
		{majorHeader + rowStart + `12,"rent"`, Options{}, "rows 1200 rent;"},
		{"from,to,amount_major,currency\nF0-1,F1-1,12,USD", Options{}, "rows 1200 ;"},
	})
}

func TestAmountThatMayBeSplitAtACommaIsRefused(t *testing.T) {
	checkReadCases(t, []readCase{
		{majorHeader + rowStart + "2,500.00\n", Options{}, "line 2: 2,500.00 could be one amount"},
		{majorHeader + rowStart + "2,500\n", Options{}, "could be one amount"},
		{majorHeader + rowStart + "2500,50\n", Options{}, "could be one amount"},
		{majorHeader + rowStart + "2.500,50\n", Options{DecimalSeparator: ","}, "could be one amount"},
		{"from,to,currency,amount_minor,name,reference\n" + rowStart + "2,500,Ann\n", Options{}, "could be one amount"},
		{majorHeader + rowStart + "2500,50\n", Options{DecimalSeparator: "."}, "rows 250000 50;"},
		{majorHeader + rowStart + "2.00,500\n", Options{}, "rows 200 500;"},
		{majorHeader + rowStart + "2,5000\n", Options{}, "rows 200 5000;"},
		{majorHeader + rowStart + "\"2\",500\n", Options{}, "rows 200 500;"},
		{majorHeader + rowStart + "2, \"500\"\n", Options{}, "rows 200 500;"},
		{majorHeader + rowStart + "2,500\nTotal,,,2\n", Options{}, "rows 200 500;"},
		{"from;to;currency;amount_major;reference\nF0-1;F1-1;USD;2;500\n", Options{}, "rows 200 500;"},
	})
}

func TestControlTotalsAndCount(t *testing.T) {
	const dollars, euros = majorHeader + rowStart + "1.50,a\n" + rowStart + "2.00,b\n", "F0-2,F1-2,EUR,7.00,c\n"
	checkReadCases(t, []readCase{
		{dollars + "Total,,,3.50,\n", Options{ControlCount: 2, ControlTotals: []string{"3.50"}}, "rows 150 a;200 b;"},
		{dollars + ",,TOTAL:,3.50\n", Options{}, "rows 150 a;200 b;"},
		{dollars + euros + "Total,,USD,3.5\nTotal,,EUR,7\n", Options{ControlTotals: []string{"usd=3.50", "EUR=7"}}, "700 c;"},
		{dollars + "Total,,,4.50,\n", Options{}, "line 4: the Total row: the rows up to line 3 add up to 3.50 USD"},
		{dollars + "Total,,,,\n", Options{}, "line 4: the Total row: amount"},
		{dollars + "F0-1,,USD,3.50,total due\n", Options{}, "line 4: credit_account"},
		{dollars + euros + "Total,,,10.50\n", Options{}, "several currencies"},
		{dollars + euros, Options{ControlTotals: []string{"USD=3.50"}}, "no --control-total EUR"},
		{dollars, Options{ControlTotals: []string{"USD=3.50", "EUR=7"}}, "no row in EUR"},
		{dollars, Options{ControlTotals: []string{"3.51"}}, "expected 3.51 USD"},
		{dollars, Options{ControlCount: 3}, "has 2 rows"},
	})
}

func TestStrayQuotesCannotAbsorbRows(t *testing.T) {
	checkReadCases(t, []readCase{
		{majorHeader + rowStart + "1.00,\"first\n" + rowStart + "2.00,second\n" + rowStart + "3.00,pipe 6\"\n", Options{}, "line 2: a quoted value continues to line 4"},
		{"reference,from,to,currency,amount_major\n\"a," + rowStart + "1\nb\"," + rowStart + "2\n", Options{}, "line 2: a quoted value continues to line 3"},
		{"from,name,to,currency,amount_major\nF0-1,\"a,F1-1,USD,1\nF0-1,b\",F1-2,USD,2\n", Options{}, "line 2: a quoted value continues"},
		{majorHeader + rowStart + "1.00,\"first\n" + rowStart + "2.00,second\n", Options{}, "line 2: extraneous or missing"},
		{majorHeader + rowStart + "1.00,\"two\r\n\r\nlines\"\n", Options{}, "rows 100 two\n\nlines;"},
	})
}

func TestColumnsHaveAnEffectOrAreRefused(t *testing.T) {
	withColumn := func(name, value string) string {
		return "from,to,currency,amount_major," + name + "\n" + rowStart + "1.00," + value + "\n"
	}
	checkReadCases(t, []readCase{
		{"From,To,Currency,Amount\n" + rowStart + "2500\n", Options{}, `line 1: the column "Amount" does not state its unit`},
		{withColumn("Payment Reference", "rent"), Options{}, "rows 100 rent;"},
		{withColumn("Payment Reference", "rent"), Options{IgnoredColumns: []string{"payment_reference"}}, "rows 100 ;"},
		{withColumn("Payment Reference,Reference", "a,b"), Options{}, "both give reference"},
		{withColumn("Memo", "rent"), Options{}, "would not reach the payee"},
		{withColumn("Memo,Reference,Account holder", "a,b,Ann"), Options{}, "rows 100 b;"},
		{withColumn("OnHold", "yes"), Options{}, "payment instruction"},
		{withColumn("Fee", "1"), Options{IgnoredColumns: []string{"Fee"}}, "rows 100 ;"},
		{withColumn("End To End Id", "INV-1"), Options{}, "cannot reach the payee"},
		{withColumn("Payment Date", "soon"), Options{}, "is not a date"},
		{withColumn("Start", "31.01.2027"), Options{}, "31 January 2027"},
		{withColumn("Contract end", "2030-01-31"), Options{IgnoredColumns: []string{"Contract end"}}, "rows 100 ;"},
		{withColumn("Due (DD/MM/YY)", "31/01/27"), Options{}, "31 January 2027"},
		{"Payment Date:,2027-01-31,,\n" + withColumn("Name", "Ann"), Options{}, `line 1: the payment date "2027-01-31" can mean a future date`},
		{"Payment Date:,2027-01-08,,\n" + withColumn("Name", "Ann"), Options{}, "rows 100 ;"},
		{withColumn("Sort code", "20-03-45"), Options{}, "rows 100 ;"},
	})
	for _, date := range []string{
		"2027-01-09", "1/9/2027", "08/01/2027", "9.1.27", "09-Jan-27", `"January 9, 2027"`, "20270109", "46396", "2027-01-08 13:00", "2027-01-08 1:00 PM", "2027-01-08T12:00:00-05:00",
	} {
		checkReadCases(t, []readCase{{withColumn("Payment Date", date), Options{}, "the row would be paid now"}})
	}
	for _, date := range []string{"", "2027-01-08", "08.01.2027", "12/31/2026", "8 Jan 2027", "46395", "2027-01-08 00:00:00"} {
		checkReadCases(t, []readCase{{withColumn("Payment Date", date), Options{}, "rows 100 ;"}})
	}
}

func TestColumnOfUnknownMeaningIsRefusedInAnyLanguage(t *testing.T) {
	withColumns := func(names, values string) string {
		return "from,to,currency,amount_major,reference," + names + "\n" + rowStart + "1.00,a," + values + "\n"
	}
	for _, name := range []string{"Gesperrt", "Gebühr", "Ne pas payer", "支払停止", "Exclude", "Pay?", "Deduction", "Name of approver"} {
		checkReadCases(t, []readCase{
			{withColumns(name, "x"), Options{}, fmt.Sprintf("--ignore-column %q", name)},
			{withColumns(name, "x"), Options{IgnoredColumns: []string{name}}, "rows 100 a;"},
		})
	}
	checkReadCases(t, []readCase{
		{withColumns("Gesperrt,Name,Gebühr", "x,y,z"), Options{}, `--ignore-column "Gesperrt" --ignore-column "Gebühr"`},
		{withColumns("Employee No.,Last Name,Cost Center,Notes,Invoice Date,#", "7,Ann,4,new,2026-12-01,1"), Options{}, "rows 100 a;"},
		{withColumns(",", ","), Options{}, "rows 100 a;"},
		{withColumns(",", ",HOLD"), Options{}, `line 2: "HOLD" is in column 7, which has no name`},
		{withColumns("Due date", "end of month"), Options{}, "is not a date"},
		{withColumns("Payment Date", "27-01-09"), Options{}, "9 January 2027"},
	})
}

func TestKeysIdentifyRowsOrAreRefused(t *testing.T) {
	withKeys := func(keys ...string) string {
		return "id,from,to,currency,amount_minor\n" + strings.Join(keys, ","+rowStart+"5\n") + "," + rowStart + "5\n"
	}
	checkReadCases(t, []readCase{
		{withKeys("000001", "1"), Options{}, "also on line 2"},
		{withKeys("emp-1", "EMP-1"), Options{}, "also on line 2"},
		{withKeys("EMP-1", "EMP-01", "Maria-1", "0", sampleUUID), Options{}, "rows 5 ;5 ;5 ;5 ;5 ;"},
		{withKeys(""), Options{}, "id is empty"},
		{withKeys(strings.Repeat("x", maxKeyBytes+1)), Options{}, "above the limit"},
	})
	for _, key := range []string{"1-2", "1.10", "1E5", "MAR-1", "2-Jan-27", "02-Jan", "1234567890123456"} {
		checkReadCases(t, []readCase{{withKeys(key), Options{}, "a spreadsheet could convert"}})
	}
}

// A change to a derivation would pay again every file that is interrupted across an upgrade.
func TestDerivedIDsAreStable(t *testing.T) {
	file, err := Read(strings.NewReader("id,from,to,currency,amount_minor\nEMP-1,"+rowStart+"5\n"), Options{BatchName: "run"})
	if err != nil {
		t.Fatal(err)
	}
	id := file.Rows[0].Transfer.ID
	if actual, expected := fmt.Sprint(id, DeriveRetryID(id)), "b11c93c1-b809-4bd4-9af3-bc8facc893d1 ded32674-b9f2-461e-98ff-bd271b7e9880"; actual != expected {
		t.Errorf("the key's ID and its retry ID are %s, expected %s", actual, expected)
	}
}

func TestNamedEncoding(t *testing.T) {
	const text = majorHeader + rowStart + "1.00,M\xfcller \x80\n"
	checkReadCases(t, []readCase{
		{text, Options{}, "--encoding windows-1252"},
		{text, Options{Encoding: "windows-1252"}, "rows 100 Müller €;"},
		{"\ufeff" + majorHeader + rowStart + "1.00,Müller\n", Options{Encoding: "cp1252"}, "rows 100 Müller;"},
		{text, Options{Encoding: "ansi"}, "is unknown"},
	})
}

// endlessReader repeats its text for ever.
type endlessReader string

func (r endlessReader) Read(buffer []byte) (int, error) {
	return copy(buffer, strings.Repeat(string(r), len(buffer)/len(r))), nil
}

func TestEndlessInputIsRefusedAtALimit(t *testing.T) {
	for _, test := range []struct{ start, repeated, expected string }{
		{"", "\x00", "line 1 exceeds the limit of 65536 bytes"},
		{"", "\n", "no header"},
		{majorHeader, "x", "line 2 exceeds the limit"},
		{majorHeader + rowStart + `1,"`, "\n", "line 2: the row exceeds the limit"},
		{majorHeader, "x\n", "at least 1000 rows are invalid"},
		{"from,to" + strings.Repeat(",", maxColumns) + "\n", "\n", "above the limit of 256"},
	} {
		_, err := Read(io.MultiReader(strings.NewReader(test.start), endlessReader(test.repeated)), Options{BatchName: "run"})
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%q after %.40q gave %v, expected %q", test.repeated, test.start, err, test.expected)
		}
	}
}

func TestResultsRepeatOtherColumnsAsText(t *testing.T) {
	file, err := Read(strings.NewReader("End To End Id,from,to,currency,amount_minor,reference,Name,Code\n"+sampleUUID+","+rowStart+"5,-1,=A1\n"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	results := []Result{{Status: client.StatusSettled, Position: protocol.Position{Height: 3}, IsEarlier: true}}
	expected := "line,id,debit_account,credit_account,currency,amount,status,code,height,index,detail,run,reference,Name,input_Code\n" +
		"2," + sampleUUID + "," + rowStart + "5,settled,,3,0,,earlier,'-1,'=A1,\n"
	if err := file.WriteResults(&output, results, 0); err != nil || output.String() != expected {
		t.Errorf("results are %q, %v, expected %q", output.String(), err, expected)
	}
}

func TestRowThatMayBeCommentedOutIsRefused(t *testing.T) {
	const header, row = "id,from,to,currency,amount_minor\n", "," + rowStart + "5\n"
	checkReadCases(t, []readCase{
		{header + "A" + row + "#B" + row, Options{}, "line 3: the row starts with #"},
		{header + "# A" + row + "B" + row, Options{}, "line 2: the row starts with #"},
		{header + "A" + row + "#B" + row, Options{ControlTotals: []string{"10"}}, "rows 5 ;5 ;"},
		{header + "A" + row + `"#B"` + row, Options{}, "rows 5 ;5 ;"},
		{header + "#A" + row + "#B" + row, Options{}, "rows 5 ;5 ;"},
	})
}
