package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

var (
	profileRounds      = flag.Uint64("rounds", 100, "measured rounds of each BenchmarkProfiles case")
	committeeSeats     = flag.Uint("committee-seats", 100, "committee size of BenchmarkProfiles")
	committeeThreshold = flag.Uint("committee-threshold", 55, "committee threshold of BenchmarkProfiles")
)

// warmupRounds lets the restart fence pass and the timers adapt.
const warmupRounds = 10

// BenchmarkProfiles reports simulated latencies, which do not depend on the machine. wait-p99 is from a
// transfer's arrival at the proposers to its block's application at a validator.
func BenchmarkProfiles(b *testing.B) {
	profiles := []struct {
		name           string
		links          Links
		intervalMillis uint32
	}{{"wan", WANLinks, 2000}, {"jitter", JitterLinks, 2000}, {"slow", SlowLinks, 2000}, {"fast", WANLinks, 500}, {"loaded", WANLinks, 2000},
		{"instant-wan", WANLinks, 250}, {"instant-jitter", JitterLinks, 250}}
	for _, profile := range profiles {
		for behavior := range behaviorCount {
			b.Run(profile.name+"/"+behavior.String(), func(b *testing.B) {
				scenario := NewScenario(*firstSeed, max(*validatorCount, 64), profile.links)
				scenario.Parameters.RoundIntervalMillis = profile.intervalMillis
				scenario.Parameters.CommitteeSeats, scenario.Parameters.CommitteeThreshold = uint32(*committeeSeats), uint32(*committeeThreshold)
				if profile.name == "loaded" {
					scenario.Costs.Execution, scenario.Costs.HasLongTail = 100*millisecond, true
				}
				scenario.IsEncoded, scenario.ManifestLength = true, 80
				if profile.intervalMillis == 250 {
					scenario.Parameters.EpochRounds, scenario.Costs.Execution, scenario.ManifestLength = 120, 4*millisecond, 8
				}
				scenario.HealthyRounds, scenario.HealthyTimeout = warmupRounds+*profileRounds, time.Hour
				scenario.SetBehavior(behavior, scenario.SelectStake(0, 0.3)...)
				result := Run(scenario)
				if result.Violation != nil {
					b.Fatal(result.Violation)
				}
				reportProfile(b, result, scenario.HealthyRounds)
			})
		}
	}
}

func reportProfile(b *testing.B, result Result, height uint64) {
	var latencies, waits []time.Duration
	blocks := result.Blocks[warmupRounds-1 : height]
	for index, block := range blocks[1:] {
		for _, appliedAt := range block.AppliedAt {
			latencies = append(latencies, appliedAt-block.BuiltAt)
			for arrival := blocks[index].BuiltAt - blocks[index].SpreadTime; arrival < block.BuiltAt-block.SpreadTime; arrival += 20 * millisecond {
				waits = append(waits, appliedAt-arrival)
			}
		}
	}
	slices.Sort(latencies)
	slices.Sort(waits)
	report := func(unit string, duration time.Duration) { b.ReportMetric(float64(duration.Milliseconds()), unit) }
	b.ReportMetric(0, "ns/op")
	report("round-p50-ms", latencies[len(latencies)/2])
	report("round-p99-ms", latencies[len(latencies)*99/100])
	report("wait-p50-ms", waits[len(waits)/2])
	report("wait-p99-ms", waits[len(waits)*99/100])
	report("interval-ms", getMeanInterval(blocks))
	report("gap-ms", getMaxGap(blocks))

	var priorityTimeout time.Duration
	means := make(map[string]float64)
	for _, status := range result.Statuses {
		priorityTimeout += status.PriorityTimeout / time.Duration(len(result.Statuses))
		counters := status.Counters
		add := func(unit string, count uint64, scale float64) {
			means[unit] += scale * float64(count) / float64(counters.Rounds) / float64(len(result.Statuses))
		}
		add("split-%", counters.CommitteeSplits, 100)
		for step := 1; step < len(counters.QuorumsByStep); step++ {
			add(fmt.Sprintf("step%d-%%", step), counters.QuorumsByStep[step], 100)
		}
		for kind, size := range counters.ReceivedBytes {
			if consensus.Kind(kind) <= consensus.KindBody {
				add("proposal-kB", size, 0.001)
			}
			if kind := consensus.Kind(kind); kind != consensus.KindStatusRequest && kind != consensus.KindStatusReply {
				add("kB", size, 0.001)
				add("messages", counters.ReceivedMessages[kind], 1)
			}
		}
	}
	report("priority-timeout-ms", priorityTimeout)
	for unit, mean := range means {
		b.ReportMetric(mean, unit)
	}
	b.ReportMetric(getValidationsPerRound(result), "validations")
	b.ReportMetric(float64(countExtraPeriods(blocks)), "extra-periods")
}

func getMeanInterval(blocks []BlockReport) time.Duration {
	return (blocks[len(blocks)-1].BuiltAt - blocks[0].BuiltAt) / time.Duration(len(blocks)-1)
}

// getMaxGap returns the longest time between the first applications of consecutive blocks.
func getMaxGap(blocks []BlockReport) (gap time.Duration) {
	for index, block := range blocks[1:] {
		if len(block.AppliedAt) > 0 {
			gap = max(gap, block.AppliedAt[0]-blocks[index].AppliedAt[0])
		}
	}
	return gap
}

func countExtraPeriods(blocks []BlockReport) (count int) {
	for _, block := range blocks {
		if block.Block.Certificate.CommitPeriod > 0 {
			count++
		}
	}
	return count
}
