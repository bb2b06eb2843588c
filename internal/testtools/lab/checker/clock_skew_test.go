package checker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// Validator 0, on host 0, shows height 6 at 100 ms, and height 5 to a later request of its own host.
func TestHeadThatGoesBackAllowsOnlyForTheClockSkewBetweenHosts(t *testing.T) {
	p := require.Value(plan.New(labtest.NewScenario(t, 1), plan.Topology{Hosts: labtest.NewLoopbackHosts(2), BasePort: 10000}))
	for _, test := range []struct {
		firstHost   int
		secondStart history.Millis
		isViolation bool
	}{{0, 110, true}, {1, 110, false}, {1, 1200, true}} {
		c := checker.New(p, time.Now())
		buildChunk := func(start history.Millis, height uint32) *history.Chunk {
			return &history.Chunk{Answers: []history.Answer{{IsLookup: true, Exchange: history.Exchange{Start: start, End: start + 1, Status: history.StatusAbsent, Height: height}}}}
		}
		c.Add(test.firstHost, buildChunk(99, 6))
		c.Add(0, buildChunk(test.secondStart, 5))
		c.Finish()
		if slices.ContainsFunc(c.Violations, func(v checker.Violation) bool { return v.Promise == checker.PromiseAppendOnly }) != test.isViolation {
			t.Errorf("%+v: the violations are %v", test, c.Violations)
		}
	}
}
