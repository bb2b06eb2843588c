package report

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

func TestIntervalChangeMustTakeEffectWithoutALateBlock(t *testing.T) {
	for _, test := range []struct {
		headerMillis uint32
		maxLateness  scenario.Millis
		expected     string
	}{
		{1000, 4000, ""},
		{1000, 0, ""},
		{1000, 3999, "block 13 is 4000 ms late"},
		{0, 4000, "no block before the end of the load has round_interval_ms 1000"},
	} {
		c := newOutageRun(t)
		occurrence := &c.Plan.Schedule.Occurrences[0]
		occurrence.Action, occurrence.RoundInterval, occurrence.MaxLateness = scenario.ActionSetRoundInterval, 1000, test.maxLateness
		for height := range c.Chain {
			c.Chain[height].Header.RoundIntervalMillis = test.headerMillis
		}
		var actual string
		for _, violation := range Build(c).Violations {
			actual += violation.Detail
		}
		if !strings.HasPrefix(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("with %+v the violations are %q", test, actual)
		}
	}
}
