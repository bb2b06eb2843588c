package report

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// addSamples gives each validator 10% of a core, and 400 ms to apply a block. Validator 2 needs 900 ms, and is in
// disk syncs for 30% of the time. Validator 3 applies no block that is proposed after 14 s of the run.
func addSamples(c *checker.Checker) {
	for start := history.Millis(2000); start < 62_000; start += 1000 {
		sample := history.Sample{Start: start, End: start + 1000, Host: history.Measures{history.MeasureHostSteal: 50_000}}
		for validator := range 4 {
			part := history.ValidatorSample{Validator: validator, Measures: history.Measures{history.MeasureUser: 100_000}}
			delay := uint32(400)
			if validator == 2 {
				delay, part.Measures[history.MeasureDiskSync] = 900, 300_000
			}
			for _, block := range c.Chain[1:] {
				if time := history.Millis(block.Header.Timestamp); time >= start && time < sample.End && (validator != 3 || time < 14_000) {
					part.Events = append(part.Events, timing.Event{BlockTimestamp: block.Header.Timestamp, DelayMillis: delay, Phase: timing.PhaseApplied})
				}
			}
			sample.Validators = append(sample.Validators, part)
		}
		c.Samples = append(c.Samples, sample)
	}
	for height := range c.Chain[1:] {
		c.Chain[height+1].Header.EntryCount = 100
	}
}

func TestTimeBreakdownBeforeAFault(t *testing.T) {
	c := newOutageRun(t)
	addSamples(c)
	breakdown := Build(c).TimeBreakdown
	if expected := (PhaseTimes{Phase: "applied", Count: 20, P50: 400, P90: 900, P99: 900, Max: 900}); breakdown.EndSeconds != 5 || breakdown.Phases[timing.PhaseApplied] != expected {
		t.Errorf("until %v s, the phase is %+v, expected %+v until 5 s", breakdown.EndSeconds, breakdown.Phases[timing.PhaseApplied], expected)
	}
	shares := breakdown.Shares
	if shares[history.MeasureUser].P50 != 10 || shares[history.MeasureHostSteal].P50 != 5 || shares[history.MeasureDiskSync].SlowestTenthP50 != 30 || shares[history.MeasureCount].P50 != 1000 {
		t.Errorf("the shares are %+v, expected 10%% of a core, 5%% steal, 30%% syncs at the slowest, and 1000 µs a transfer", shares)
	}
	if slowest, next := breakdown.SlowestValidators[0], breakdown.SlowestValidators[1]; slowest.Validator != 2 || !strings.HasPrefix(slowest.Cause, "slow disk") || !strings.HasPrefix(next.Cause, "waiting") {
		t.Errorf("the slowest validators are %+v and %+v, expected 2 with a slow disk, and one that waits", slowest, next)
	}
	for _, stages := range []TransferStages{breakdown.Typical, breakdown.SlowestPercent} {
		if sum := stages.UntilRequest + stages.UntilProposal + stages.UntilCertificate + stages.UntilAnswer; stages.UntilCertificate != 300 || math.Abs(sum-stages.Total) > 0.5 {
			t.Errorf("the stages are %+v, expected 300 ms to the certificate, and the total as their sum", stages)
		}
	}
	if breakdown.Typical.Total > 700 || breakdown.SlowestPercent.Total < 950 || breakdown.SlowestPercent.Total > 1000 {
		t.Errorf("the typical wait is %v ms and the slowest %v, expected half a round and a round", breakdown.Typical.Total, breakdown.SlowestPercent.Total)
	}
}

func TestTimeBreakdownAfterAFaultCountsBlocksThatWereNeverApplied(t *testing.T) {
	c := newOutageRun(t)
	addSamples(c)
	result := Build(c)
	intervals := result.TimeBreakdown.Intervals
	index := slices.IndexFunc(intervals, func(interval Interval) bool { return strings.HasSuffix(interval.Name, "until the drain") })
	if after := intervals[index]; after.StartSeconds != 14 || after.SlowestValidators[0].Validator != 3 || after.Phases[timing.PhaseApplied].Max != 62_000-16_200 {
		t.Errorf("the interval is %+v, expected one from 14 s in which validator 3 waits until the last sample", after)
	}
	var markdown strings.Builder
	require.NoError(t, result.WriteMarkdown(&markdown))
	for _, expected := range []string{"| `applied` | 400 | 900 | 900 | 900 | 20 |", "## During fault 0 (pause): 10.0 to 14.0 s"} {
		if !strings.Contains(markdown.String(), expected) {
			t.Errorf("the tables lack %q:\n%s", expected, &markdown)
		}
	}
}
