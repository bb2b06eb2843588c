package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var resumptionSeedCount = flag.Uint64("resumption-seeds", 6, "number of seeds for each case of TestLedgerResumesSoonAfterAnOutage")

// The outage of 45% of stake begins and ends at a different point of a round for each seed. The longest one makes its proposals too old.
func TestLedgerResumesSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	for linkName, links := range map[string]Links{"wan": WANLinks, "jitter": JitterLinks} {
		for _, interval := range []time.Duration{250 * millisecond, 2 * time.Second} {
			for kindName, kind := range map[string]FaultKind{"partition": Partition, "pause": Pause, "crash": Crash} {
				for _, duration := range []time.Duration{time.Second, 3 * time.Second, 70 * time.Second} {
					t.Run(fmt.Sprint(linkName, " ", interval, " ", kindName, " ", duration), func(t *testing.T) {
						t.Parallel()
						limit, resumeTimes := max(3*time.Second, 3*interval), measureResumeTimes(t, links, interval, kind, duration)
						if kind == Crash {
							limit = maxResumeTime
						}
						t.Logf("median is %v, longest %v", resumeTimes[len(resumeTimes)/2], slices.Max(resumeTimes))
						expectAtMost(t, "the longest resume time", slices.Max(resumeTimes), limit)
					})
				}
			}
		}
	}
}

// measureResumeTimes returns the resume time of each seed, in ascending order.
func measureResumeTimes(t *testing.T, links Links, interval time.Duration, kind FaultKind, duration time.Duration) (resumeTimes []time.Duration) {
	for seed := range *resumptionSeedCount {
		scenario, startTime := NewScenario(seed, 16, links), steadyTime+time.Duration(seed)*370*millisecond%(2*time.Second)
		scenario.Parameters.RoundIntervalMillis, scenario.HealAt = uint32(interval.Milliseconds()), startTime+duration+time.Duration(seed)*130*millisecond%time.Second
		scenario.Faults = []Fault{{Kind: kind, At: startTime, Duration: time.Hour, Targets: scenario.SelectStake(0, 0.45)}}
		resumeTimes = append(resumeTimes, getResumeTime(runScenario(t, scenario), scenario.HealAt))
	}
	slices.Sort(resumeTimes)
	return resumeTimes
}
