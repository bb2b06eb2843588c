package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var studiesPaths = flag.Bool("paths", false, "run TestStudyPathChange")

// TestStudyPathChange heals onto each path. The drain ends once the p99 is under 5 s, because loss also raises the usual one.
func TestStudyPathChange(t *testing.T) {
	if !*studiesPaths {
		t.Skip("pass -paths to run")
	}
	const healTime = haltStart + haltDuration
	for name, changePath := range map[string]func(*Network){
		"clean":     func(*Network) {},
		"loss":      func(network *Network) { network.AddedLossRate = 0.07 },
		"small-mtu": func(network *Network) { network.ReducesMTU = true },
	} {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				scenario := newHaltScenario(seed, 12, 4000)
				scenario.FirmCount, scenario.ValidatorsPerHost, scenario.CoresPerHost, scenario.Phases[0].Duration = 3, 1, 2, 70*time.Second
				scenario.Network.ValidatorMegabits, scenario.Network.PathChangeTime = 250, healTime-5*time.Second
				changePath(&scenario.Network)
				result := Run(scenario)
				if *printsTimeline {
					t.Logf("\n%s", result.FormatTimeline())
				}
				t.Logf("drain %v, %s", result.ComputeDrainTime(healTime, scenario.computeLoadEnd(), 5*time.Second).Round(100*time.Millisecond), result.FormatSummary())
			})
		}
	}
}
