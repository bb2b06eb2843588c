package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var studiesNational = flag.Bool("national", false, "run TestStudyNational")

const nationalStepTime = 3 * time.Second

// newNationalScenario follows the lab's national-2000 on virtual machines, with a step from an idle ledger to rate.
// Firm 0 sends half of the load, and its gateways are on the first two hosts.
func newNationalScenario(seed uint64, validatorCount int, rate float64, duration time.Duration) Scenario {
	const validatorsPerHost = 4
	return Scenario{
		Seed: seed, ValidatorCount: validatorCount, FirmCount: validatorCount / 2, HasEqualFirms: true, HasSites: true, FirmZipf: 1.6,
		RoundInterval: 250 * time.Millisecond, Step: 5 * time.Millisecond, OmitsUnusedEntries: true,
		Network:           Network{MinDelay: 5 * time.Millisecond, MaxDelay: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.001, ValidatorMegabits: 1000},
		ValidatorsPerHost: validatorsPerHost, CoresPerHost: 2 * validatorsPerHost, CostFactor: 1, ReportsTimerDelay: true,
		StealShares: slices.Repeat([]float64{0.06}, validatorCount/validatorsPerHost), StealTime: 20 * time.Millisecond,
		Phases:        []Phase{{Duration: nationalStepTime, Rate: 10}, {Duration: duration, Rate: rate}},
		ClientTimeout: 5 * time.Second,
	}
}

var nationalVariants = map[string]func(*Scenario){
	"steady":     func(*Scenario) {},
	"light":      func(s *Scenario) { s.Phases[1].Rate, s.FirmZipf = 4000, 1 },
	"double":     func(s *Scenario) { s.Phases[1].Rate, s.CostFactor = 2*s.Phases[1].Rate, 0.7 },
	"busy":       func(s *Scenario) { s.CostFactor, s.StealShares[0], s.StealShares[5] = 2, 0.25, 0.4 },
	"overloaded": func(s *Scenario) { s.CostFactor, s.StealShares[0], s.StealShares[5] = 3.5, 0.25, 0.4 },
	"slow-hosts": func(s *Scenario) {
		s.Phases[1].Rate, s.CostFactor, s.StealShares[3] = 12_000, 2.5, 0.7
	},
	"slow-gateway":  func(s *Scenario) { s.StealShares[0], s.StealShares[1], s.StealTime = 0.4, 0.4, 60*time.Millisecond },
	"lossy-gateway": func(s *Scenario) { s.Network.HostLossRates = []float64{0.15, 0.15} },
	"slow-round": func(s *Scenario) {
		s.Faults = []Fault{{Kind: FaultPartition, Start: nationalStepTime + time.Second, Duration: 4 * time.Second, StakeShare: 0.45}}
	},
}

func TestStudyNational(t *testing.T) {
	if !*studiesNational {
		t.Skip("pass -national to run")
	}
	for name, alter := range nationalVariants {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				scenario := newNationalScenario(seed, cmp.Or(*studyValidatorCount, 32), 20_000, cmp.Or(*studyDuration, 16*time.Second))
				alter(&scenario)
				result, end := Run(scenario), scenario.computeLoadEnd()
				if *printsTimeline {
					t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
				}
				certifiedCount, middle := 0, int((nationalStepTime+end)/2/time.Second)
				for _, row := range result.Timeline[middle : end/time.Second] {
					certifiedCount += row.CertifiedCount
				}
				latencies := result.listLatencies(time.Duration(middle)*time.Second, end, nil)
				t.Logf("%s: p99 %v; in the second half %d/s, median %v and p99 %v; %d refusals", t.Name(), result.ComputeP99(0, end, nil).Round(time.Millisecond),
					certifiedCount/(int(end/time.Second)-middle), computeQuantile(latencies, 0.5).Round(time.Millisecond), computeP99(latencies).Round(time.Millisecond), result.RefusalCount)
			})
		}
	}
}

// The gateways of the largest firm lose a sixth of the shards for them, and the quorum loses none.
func TestLossAtItsOwnHostDoesNotHoldBackTheLargestSender(t *testing.T) {
	const maxP99 = 3 * time.Second
	t.Parallel()
	scenario := newNationalScenario(*firstSeed, 24, 16_000, 8*time.Second)
	nationalVariants["lossy-gateway"](&scenario)
	result := Run(scenario)
	if p99 := result.ComputeP99(0, time.Hour, nil); p99 > maxP99 || result.RefusalCount > 0 {
		t.Errorf("violation of %s: the p99 is %v with %d refusals, expected at most %v and none", CheckUsualLatency, p99, result.RefusalCount, maxP99)
	}
}
