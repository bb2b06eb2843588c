package catchup

import (
	"testing"
	"time"
)

// All delays rise by up to 300 ms and fall again every 2 s, whatever the windows are, as on a host that loses its cores in bursts.
func TestOutpacedSiteCatchesUpAlthoughItsDelayVaries(t *testing.T) {
	const limit, step = 20 * time.Second, 100 * time.Millisecond
	runSeeds(t, "site", editConfig(func(c *simulationConfig) { c.nodeCount, c.firmSize, c.firmMegabits = 24, 4, 1000 }), func(t *testing.T, s *simulation) {
		site, minDelay, maxDelay := s.nodes[:4], s.minDelay, s.maxDelay
		for _, n := range site {
			n.core.config.IsOutpaced = func() bool { return true }
		}
		s.repeatTask(step, func() {
			wait := s.now % (2 * time.Second) * 3 / 40
			s.minDelay, s.maxDelay = minDelay+wait, maxDelay+wait
		})
		duration := s.runUntil(5*limit, s.startLagging(site))
		if t.Logf("caught up in %s with %.2f copies", duration.Round(time.Millisecond), getCopyCount(s, site)); duration > limit {
			t.Errorf("expected at most %s", limit)
		}
	})
}
