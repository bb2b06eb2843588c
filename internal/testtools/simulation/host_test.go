package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"testing"
	"time"

	labscenario "github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSlowHostsDelayEveryPhase(t *testing.T) {
	t.Parallel()
	measure := func(packetTime time.Duration) (spread, round time.Duration) {
		scenario := NewScenario(1, 32, WANLinks)
		scenario.Hosts = &Hosts{Count: 4, PacketTime: packetTime, ShardsPerSecond: 100, NeededShardPercent: 89}
		scenario.IsEncoded, scenario.HealthyRounds = true, 40
		for _, block := range runScenario(t, scenario).Blocks[30:40] {
			spread, round = spread+block.SpreadTime, round+block.AppliedAt[0]-block.BuiltAt
		}
		return spread, round
	}
	fastSpread, fastRound := measure(time.Microsecond)
	slowSpread, slowRound := measure(700 * time.Microsecond)
	if fastSpread == 0 || slowSpread <= fastSpread || slowRound <= fastRound*5/4 {
		t.Errorf("ten spreads and rounds take %s and %s on fast hosts, expected more than that on slow ones, where they take %s and %s", fastSpread, fastRound, slowSpread, slowRound)
	}
}

// The hosts cannot carry rounds of 250 ms. Version 4 overlaps less, so it shows the wait without a queue of rounds.
func TestRoundsDoNotQueueOnSaturatedLinks(t *testing.T) {
	t.Parallel()
	measureWait := func(version protocol.Version, packetTime time.Duration) (wait time.Duration) {
		scenario := NewScenario(1, 32, WANLinks)
		scenario.Hosts = &Hosts{Count: 4, PacketTime: packetTime, ShardsPerSecond: 100, NeededShardPercent: 89}
		scenario.Parameters.RoundIntervalMillis, scenario.Parameters.EpochRounds, scenario.Costs.Execution = 250, 120, 4*millisecond
		scenario.IsEncoded, scenario.HealthyRounds = true, 60
		if version != protocol.GetLatestVersion() {
			scenario.InitialVersion, scenario.ActivationEpoch = version, 1000
		}
		blocks := runScenario(t, scenario).Blocks[30:58]
		for _, block := range blocks {
			wait += block.AppliedAt[len(block.AppliedAt)/2] - block.BuiltAt
		}
		return wait / time.Duration(len(blocks))
	}
	for _, packetTime := range []time.Duration{200 * time.Microsecond, 300 * time.Microsecond, 400 * time.Microsecond} {
		wait, reference := measureWait(protocol.GetLatestVersion(), packetTime), measureWait(protocol.Version4, packetTime)
		t.Logf("at %v a block takes %v, and %v under version 4", packetTime, wait, reference)
		expectAtMost(t, fmt.Sprint("the mean time from a build to its application at ", packetTime), wait, reference*5/4)
	}
}

var (
	hostCount      = flag.Int("hosts", 0, "machines of BenchmarkHosts; 0 gives each 8 validators")
	hostPacketTime = flag.Duration("packet-time", 30*time.Microsecond, "mean time for each datagram of BenchmarkHosts")
	hostStallShare = flag.Float64("stall-share", 0, "Hosts.StallShare of BenchmarkHosts")
	silentShare    = flag.Float64("silent-share", 0, "share of stake that is silent in BenchmarkHosts")
	executionShare = flag.Float64("execution-share", 0, "Hosts.ExecutionShare of BenchmarkHosts")
)

// BenchmarkHosts is BenchmarkProfiles for the stake and links of a lab scenario at 4,000 transfers/s on
// shared machines. wait-p99 is from a transfer's submission.
func BenchmarkHosts(b *testing.B) {
	for _, name := range []string{"wan-64", "jitter-64", "reference-1000", "reference-1000-failure", "reference-2000", "instant-wan-2000", "instant-jitter-2000"} {
		b.Run(name, func(b *testing.B) {
			file, err := labscenario.Read("../../../scenarios/" + name + ".json")
			if err != nil {
				b.Fatal(err)
			}
			file.Validators.Count = cmp.Or(*validatorCount, file.Validators.Count)
			layout := file.BuildLayout()
			scenario := NewScenario(*firstSeed, len(layout.Validators), Links{Jitter: file.Network.Jitter.Duration(), Loss: file.Network.LossPercent / 100})
			for id, validator := range layout.Validators {
				scenario.Stakes[0][id], scenario.Regions = validator.Stake, append(scenario.Regions, validator.Region)
			}
			scenario.RegionDelays = layout.RegionDelays
			scenario.Hosts = &Hosts{Count: *hostCount, PacketTime: *hostPacketTime, ShardsPerSecond: 1950, NeededShardPercent: 89, StallShare: *hostStallShare}
			scenario.Hosts.ExecutionShare = *executionShare
			if scenario.Hosts.Count == 0 {
				scenario.Hosts.Count = len(layout.Validators) / 8
			}
			if scenario.Links.Jitter > 100*millisecond {
				scenario.Hosts.ShardsPerSecond, scenario.Hosts.NeededShardPercent = 2600, 66
			}
			scenario.Parameters.EpochRounds, scenario.Costs = uint32(file.Validators.EpochRounds), Costs{Execution: 11 * millisecond, Sync: 3 * millisecond}
			scenario.IsEncoded, scenario.ManifestLength = true, 40
			if file.Validators.SitesPerFirm > 0 {
				// A validator receives an eighth of the shards from other machines, and blocks are an eighth as large.
				scenario.Hosts.ShardsPerSecond /= 8
				scenario.Parameters.RoundIntervalMillis, scenario.Costs.Execution, scenario.ManifestLength = 250, 3*millisecond, 8
			}
			scenario.HealthyRounds, scenario.HealthyTimeout = warmupRounds+*profileRounds, time.Hour
			scenario.SetBehavior(Silent, scenario.SelectStake(0, *silentShare)...)
			result := Run(scenario)
			if result.Violation != nil {
				b.Fatal(result.Violation)
			}
			reportProfile(b, result, scenario.HealthyRounds)
		})
	}
}
