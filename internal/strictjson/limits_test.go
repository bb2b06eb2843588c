package strictjson

import (
	"fmt"
	"strings"
	"testing"
)

func TestBoundedInputHasLimitsOnValuesAndElements(t *testing.T) {
	buildList := func(element string, count int) string {
		return "[" + strings.Repeat(element+",", count-1) + element + "]"
	}
	quote := func(length int) string { return `"` + strings.Repeat("x", length-2) + `"` }
	for _, test := range []struct{ input, expected string }{
		{buildList(quote(maxValueBytes), 2), "<nil>"},
		{buildList(quote(bytesPerElement), 2*baseElementCount), "<nil>"},
		{`{"name": ` + quote(maxValueBytes+1) + "}", `"/name" exceeds the limit of 65536 bytes`},
		{"[" + strings.Repeat("1", maxValueBytes+1) + "]", "limit of 65536 bytes"},
		{buildList("{}", 2*baseElementCount), "array elements"},
		{buildList(buildList("null", 512), 512), "array elements"},
		{buildList(quote(maxValueBytes), 2)[:maxValueBytes+2], "unexpected EOF"},
	} {
		if actual := fmt.Sprint(UnmarshalBounded([]byte(test.input), new(any))); !strings.Contains(actual, test.expected) {
			t.Errorf("%.20s: error is %.200s, expected %s", test.input, actual, test.expected)
		}
	}
}
