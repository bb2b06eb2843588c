package catchup

import (
	"testing"
	"time"
)

// varyDelays makes round trips rise by up to 300 ms and fall again every 2 s, whatever the windows are, as on a host that loses its cores in bursts.
func (s *simulation) varyDelays() {
	minDelay, maxDelay := s.minDelay, s.maxDelay
	s.repeatTask(100*time.Millisecond, func() {
		wait := s.now % (2 * time.Second) * 3 / 40
		s.minDelay, s.maxDelay = minDelay+wait, maxDelay+wait
	})
}

func TestOutpacedSiteCatchesUpAlthoughItsDelayVaries(t *testing.T) {
	const limit = 20 * time.Second
	runSeeds(t, "site", editConfig(func(c *simulationConfig) { c.nodeCount, c.firmSize, c.firmMegabits = 24, 4, 1000 }), func(t *testing.T, s *simulation) {
		site := s.nodes[:4]
		for _, n := range site {
			n.core.config.IsOutpaced = func() bool { return true }
		}
		s.varyDelays()
		duration := s.runUntil(5*limit, s.startLagging(site))
		if t.Logf("caught up in %s with %.2f copies", duration.Round(time.Millisecond), getCopyCount(s, site)); duration > limit {
			t.Errorf("expected at most %s", limit)
		}
	})
}

// The transport's estimate of the link is at its minimum, of which a third is less than the ledger's 10 MB/s.
func TestOutpacedSiteDownloadsFasterThanTheLedgerGrows(t *testing.T) {
	const maxLag = 4 * time.Second
	runSeeds(t, "varying", editConfig(setShortRounds), func(t *testing.T, s *simulation) {
		site := s.nodes[:8]
		for _, n := range site {
			n.core.config.GetLinkRate, n.core.config.IsOutpaced = nil, func() bool { return true }
		}
		s.varyDelays()
		lag := s.measureLag(site, 24*time.Second)
		if t.Logf("the mean lag was %s", lag.Round(time.Millisecond)); lag > maxLag {
			t.Errorf("expected at most %s", maxLag)
		}
	})
}

// No timer of these validators is late, so they do not know that the delay is their own.
func TestValidatorsOnABusyHostGainOnTheLedger(t *testing.T) {
	const maxLag = 5 * time.Second
	runSeeds(t, "varying", editConfig(func(c *simulationConfig) { c.nodeCount, c.firmSize, c.batchCount, c.initialHeight = 24, 1, 60, 10 }), func(t *testing.T, s *simulation) {
		s.varyDelays()
		lag := s.measureLag(s.nodes[:1], time.Minute)
		if t.Logf("the mean lag was %s", lag.Round(time.Millisecond)); lag > maxLag {
			t.Errorf("expected at most %s", maxLag)
		}
	})
}

func TestSiblingThatBarelyCarriesTheLedgerIsLeftOutAtAnyInterval(t *testing.T) {
	const bytesPerSecond, outage, limit = 2_000_000, 12 * time.Second, 10 * time.Second
	for _, interval := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 2 * time.Second} {
		config := editConfig(func(c *simulationConfig) {
			c.nodeCount, c.firmSize, c.hasLAN, c.roundInterval, c.initialHeight = 24, 2, true, interval, uint64(outage/interval)
			c.batchBytes, c.batchCount = 50_000, int(bytesPerSecond*interval.Seconds()/50_000)
		})
		runSeeds(t, interval.String(), config, func(t *testing.T, s *simulation) {
			s.nodes[1].uplink.bytesPerSecond = 1.2 * bytesPerSecond
			duration := s.runUntil(5*limit, s.startLagging(s.nodes[:1]))
			if t.Logf("caught up in %s", duration.Round(time.Millisecond)); duration > limit {
				t.Errorf("expected at most %s", limit)
			}
		})
	}
}
