package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"runtime"
	"testing"
	"time"
)

var (
	studyName          = flag.String("study", "", "run TestStudyHalt on small-uplinks, shared-uplinks or halt")
	studyQueueTime     = flag.Duration("queue", 0, "queue of the shared links in TestStudyHalt, or 0 for that of the study")
	studyMegabits      = flag.Float64("megabits", 0, "rate of the shared links in TestStudyHalt, or 0 for that of the study")
	studyDuration      = flag.Duration("duration", 0, "end TestStudyHalt at this time, without waiting for the last outcomes")
	studiesSites       = flag.Bool("sites", false, "make each firm a site in TestStudyHalt")
	printsProgress     = flag.Bool("progress", false, "print each second of TestStudyHalt as it ends")
	studyRoundInterval = flag.Duration("round-interval", 0, "round interval in TestStudyHalt, or 0 for 2 s")
)

const haltStart, haltDuration = 15 * time.Second, 15 * time.Second

// newHaltScenario cuts off 40% of stake, on the network of most files in scenarios.
func newHaltScenario(seed uint64, validatorCount int, rate float64) Scenario {
	scenario := newLabScenario(validatorCount, 1000, Phase{Duration: 80 * time.Second, Rate: rate})
	scenario.Seed, scenario.Step, scenario.HasEqualFirms, scenario.ClientTimeout = seed, 20*time.Millisecond, true, 5*time.Second
	scenario.ValidatorsPerHost, scenario.CoresPerHost, scenario.RetriesOnHost, scenario.OmitsUnusedEntries = 8, 8, true, false
	scenario.Faults = []Fault{{Kind: FaultPartition, Start: haltStart, Duration: haltDuration, StakeShare: 0.4}}
	return scenario
}

// newSharedUplinksScenario follows the lab's shared-uplinks-96: eight validators of a firm share a link that carries 1.7 times their usual traffic.
// All run on one host, and 96 of them on 30 cores.
func newSharedUplinksScenario(seed uint64, validatorCount int) Scenario {
	scenario := newHaltScenario(seed, validatorCount, 1500)
	scenario.FirmCount, scenario.TransferBytes, scenario.Network.FirmMegabits = validatorCount/8, 1335, 400
	scenario.ValidatorsPerHost, scenario.CoresPerHost = validatorCount, float64(validatorCount)*30/96
	scenario.CostFactor, scenario.ReportsTimerDelay = 2.5, true
	return scenario
}

// newSmallUplinksScenario has the same headroom for four firms of four validators at half of the load, and no shortage of CPU time.
func newSmallUplinksScenario(seed uint64, _ int) Scenario {
	scenario := newHaltScenario(seed, 16, 750)
	scenario.FirmCount, scenario.TransferBytes, scenario.Network.FirmMegabits = 4, 1335, 80
	scenario.ValidatorsPerHost, scenario.CoresPerHost = 16, 16
	return scenario
}

// newSharedHostsScenario follows the lab's halt-2000 on virtual machines, each of whose tunnels carries 55 MB/s for eight validators.
func newSharedHostsScenario(seed uint64, validatorCount int) Scenario {
	scenario := newHaltScenario(seed, validatorCount, 4000)
	scenario.FirmCount, scenario.CostFactor = min(60, validatorCount/2), 1.5
	scenario.Network.HostMegabits, scenario.Network.SharedQueueTime = 440, 60*time.Millisecond
	return scenario
}

// resumption describes the time after a halt.
type resumption struct{ firstBlockTime, drainTime, longestGap time.Duration }

func measureResumption(scenario Scenario, result *Result) resumption {
	healTime, end := scenario.Faults[0].getEnd(), scenario.computeLoadEnd()
	firstBlockTime := result.ComputeResumptionTime(healTime)
	return resumption{
		firstBlockTime: firstBlockTime, drainTime: result.ComputeDrainTime(healTime, end, result.UsualP99*5/4),
		longestGap: result.ComputeLongestGap(healTime+firstBlockTime, end),
	}
}

func TestStudyHalt(t *testing.T) {
	if *studyName == "" {
		t.Skip("pass -study to run")
	}
	newScenario := map[string]func(uint64, int) Scenario{
		"small-uplinks": newSmallUplinksScenario, "shared-uplinks": newSharedUplinksScenario, "halt": newSharedHostsScenario,
	}[*studyName]
	if newScenario == nil {
		t.Fatalf("-study is %q, expected small-uplinks, shared-uplinks or halt", *studyName)
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := newScenario(seed, cmp.Or(*studyValidatorCount, 96))
			scenario.ThreadCount, scenario.RoundInterval = runtime.GOMAXPROCS(0)/int(*seedCount), *studyRoundInterval
			if *studyDuration > 0 {
				scenario.Phases[0].Duration, scenario.EndsWithLoad = *studyDuration, true
			}
			scenario.HasSites = *studiesSites
			network := &scenario.Network
			network.SharedQueueTime = cmp.Or(*studyQueueTime, network.SharedQueueTime)
			if network.FirmMegabits > 0 {
				network.FirmMegabits = cmp.Or(*studyMegabits, network.FirmMegabits)
			} else {
				network.HostMegabits = cmp.Or(*studyMegabits, network.HostMegabits)
			}
			if *printsProgress {
				scenario.Progress = t.Output()
				fmt.Fprint(scenario.Progress, timelineHeader)
			}
			result := Run(scenario)
			if *printsTimeline {
				t.Logf("\n%s%+v", result.FormatTimeline(), result.Counters)
			}
			measured := measureResumption(scenario, result)
			t.Logf("usual p99 %v, first block %v, drain %v, longest later gap %v, %s", result.UsualP99.Round(10*time.Millisecond),
				measured.firstBlockTime, measured.drainTime.Round(100*time.Millisecond), measured.longestGap, result.FormatSummary())
		})
	}
}

// Without the pause of a late round, the backlog leaves at the heal and the shared links drop the votes with it.
func TestVotesHaveTheSharedLinksAfterAHeal(t *testing.T) {
	const healTime, maxFirstBlockTime = haltStart + haltDuration, 3 * time.Second
	t.Parallel()
	for _, queueTime := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(queueTime.String(), func(t *testing.T) {
			t.Parallel()
			scenario := newSmallUplinksScenario(*firstSeed, 0)
			scenario.Network.SharedQueueTime, scenario.Phases[0].Duration, scenario.EndsWithLoad = queueTime, healTime+maxFirstBlockTime, true
			result := Run(scenario)
			droppedCount, firstBlockTime := result.Timeline[healTime/time.Second].DroppedVoteCount, result.ComputeResumptionTime(healTime)
			if droppedCount > 0 || firstBlockTime > maxFirstBlockTime {
				t.Errorf("violation of %s: %d votes were dropped in the second after the heal, and the first block took %v; expected 0 and at most %v",
					CheckUsualLatency, droppedCount, firstBlockTime, maxFirstBlockTime)
			}
		})
	}
}
