package simulation

import (
	"testing"
	"time"
)

// Unless the transport spreads them, the relays' bursts overflow the shared queues at any load.
func TestSharedLinksWithShortQueuesCarryTheLoad(t *testing.T) {
	const maxP99 = 4500 * time.Millisecond
	t.Parallel()
	scenario := newSmallUplinksScenario(*firstSeed, 0)
	scenario.Network.SharedQueueTime, scenario.Phases[0].Duration, scenario.Faults = 5*time.Millisecond, 20*time.Second, nil
	if p99 := Run(scenario).ComputeP99(0, scenario.computeLoadEnd(), nil); p99 > maxP99 {
		t.Errorf("the p99 is %v, expected at most %v", p99, maxP99)
	}
}
