package report

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

// The fault lasts from 20 s to 30 s, and the usual p99 is 2 s.
func TestDrainFollowsItsDefinition(t *testing.T) {
	for name, test := range map[string]struct {
		p99s      map[int]float64
		nextFault float64
		expected  float64
	}{
		"no slow second":                {map[int]float64{32: 2500}, 0, 0},
		"latest outcome":                {map[int]float64{21: 30_000, 35: 3000}, 0, 22_000},
		"outcomes before the end":       {map[int]float64{21: 3000}, 0, 0},
		"5 s before the fault":          {map[int]float64{15: 20_000}, 0, 6000},
		"usual p99 is the worst second": {map[int]float64{14: 4000, 35: 5000}, 0, 0},
		"nine fast seconds":             {map[int]float64{39: 3000}, 0, 13_000},
		"ten fast seconds":              {map[int]float64{40: 3000}, 0, 0},
		"next fault":                    {map[int]float64{34: 3000, 35: 9000}, 40, 8000},
		"never certified":               {map[int]float64{25: infinity}, 0, infinity},
	} {
		r := &Report{Faults: []Fault{{StartSeconds: 20, EndSeconds: 30}}}
		for second := range 60 {
			r.Timeline = append(r.Timeline, Second{Second: second, P99: max(2000, test.p99s[second])})
		}
		if test.nextFault > 0 {
			r.Faults = append(r.Faults, Fault{StartSeconds: test.nextFault, EndSeconds: test.nextFault + 1})
		}
		if drain := r.computeDrain(0); drain != test.expected {
			t.Errorf("%s: drain_ms is %v, expected %v", name, drain, test.expected)
		}
	}
}

// The fault ends at 16 s of the run. Block 12 was first seen at 11.5 s, and block 13 at 16.5 s.
func TestCatchUpWaitsForTheSlowestTarget(t *testing.T) {
	for expected, heads := range map[float64][]checker.Head{
		200:      {{Time: 15_000, Height: 12}, {Time: 16_200, Height: 10}},
		4000:     {{Time: 21_000, Height: 17}, {Time: 19_000, Height: 12}, {Time: 20_000, Height: 14}},
		infinity: {{Time: 19_000, Height: 12}},
	} {
		c := newOutageRun(t)
		c.Heads[0], c.Heads[1] = []checker.Head{{Time: 16_100, Height: 12}}, heads
		if actual := Build(c).Faults[0].CatchUpMillis; actual != expected {
			t.Errorf("catch_up_ms is %v with the heads %v, expected %v", actual, heads, expected)
		}
	}
}

func TestTransferGapIgnoresEmptyBlocks(t *testing.T) {
	for _, test := range []struct {
		firstEmpty, lastEmpty int
		expected              float64
	}{{1, 12, 1000}, {13, 15, 3500}, {20, 25, 7000}, {50, 99, 9500}} {
		c := newOutageRun(t)
		for height := range c.Chain {
			if height < test.firstEmpty || height > test.lastEmpty {
				c.Chain[height].Header.EntryCount = 1
			}
		}
		if actual := Build(c).Faults[0].MaxTransferGap; actual != test.expected {
			t.Errorf("%+v: max_transfer_gap_ms is %v", test, actual)
		}
	}
}

func TestCompletedCountsOutcomesByTheirArrival(t *testing.T) {
	r := Build(newOutageRun(t))
	if during, after := r.Timeline[12].Completed, r.Timeline[14].Completed; during != 0 || math.Abs(float64(after-500)) > 60 {
		t.Errorf("completed is %d in the outage and %d after it, expected 0 and about 500", during, after)
	}
	if rate := r.LoadPhases[0].CompletedPerS; math.Abs(rate-100) > 4 {
		t.Errorf("completed_per_s is %v, expected about 100", rate)
	}
}

func TestSlowEndViolatesRequiredRecovery(t *testing.T) {
	for slowSecondCount, expected := range map[time.Duration]bool{0: false, 3: false, 6: true} {
		c := newOutageRun(t)
		c.Plan.Scenario.RequiresRecovery = true
		delayTransfers(c, func(item workload.Item) bool { return item.Time >= (62-slowSecondCount)*time.Second })
		violations := Build(c).Violations
		if actual := slices.ContainsFunc(violations, func(v checker.Violation) bool { return v.Promise == checker.PromiseRecovery }); actual != expected {
			t.Errorf("with %d slow seconds at the end, the violations are %v", slowSecondCount, violations)
		}
	}
}

func TestFrozenShareIsThePeak(t *testing.T) {
	b := &builder{Checker: newOutageRun(t)}
	freezes := []history.Freeze{{Validator: 0, End: 10}, {Validator: 1, Start: 5, End: 20}, {Validator: 2, Start: 10, End: 30}}
	if share := b.computePeakFrozenShare(freezes); share != 0.5 {
		t.Errorf("the share is %v, expected 0.5", share)
	}
}

func TestLongIntervalViolatesUpgrade(t *testing.T) {
	longest := Build(newOutageRun(t)).Rounds.MaxInterval
	for limit, expected := range map[float64]bool{longest: false, longest - 1: true} {
		c := newOutageRun(t)
		c.Plan.Scenario.Upgrade = &scenario.Upgrade{MaxInterval: scenario.Millis(limit)}
		violations := Build(c).Violations
		if actual := slices.ContainsFunc(violations, func(v checker.Violation) bool { return v.Promise == checker.PromiseUpgradeInterval }); actual != expected {
			t.Errorf("with an interval of %v ms and a limit of %v, the violations are %v", longest, limit, violations)
		}
	}
}
