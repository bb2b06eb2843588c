package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newStallScenario has 2 of 7 equal validators faulty, and 1 honest one down, from steadyTime for duration.
func newStallScenario(duration time.Duration) Scenario {
	scenario := NewScenario(1, 7, WANLinks)
	scenario.Stakes[0], scenario.HasRelatedKeys = slices.Repeat([]uint64{1}, 7), true
	scenario.SetBehavior(Stall, 5, 6)
	scenario.StallAt, scenario.HealAt, scenario.MaxHealthyGap = steadyTime, steadyTime+duration, maxResumeTime
	scenario.Faults = []Fault{{Kind: Crash, At: steadyTime, Duration: time.Hour, Targets: []protocol.ValidatorID{4}}}
	return scenario
}

func findHighestPeriod(result Result) (block *protocol.CertifiedBlock) {
	return slices.MaxFunc(result.Blocks, func(a, b BlockReport) int {
		return int(a.Block.Certificate.CommitPeriod) - int(b.Block.Certificate.CommitPeriod)
	}).Block
}

func TestLedgerResumesAfterHundredsOfPeriods(t *testing.T) {
	t.Parallel()
	if period := findHighestPeriod(runScenario(t, newStallScenario(20*time.Minute))).Certificate.CommitPeriod; period < 300 {
		t.Errorf("the stall ended in period %d, expected at least 300", period)
	}
}

func TestLedgerResumesAfterLateRevealAndRestart(t *testing.T) {
	t.Parallel()
	honest := []protocol.ValidatorID{0, 1, 2, 3}
	for _, usesRealCryptography := range []bool{false, true} {
		scenario := newStallScenario(40 * time.Second)
		scenario.UsesRealCryptography, scenario.IsEncoded = usesRealCryptography, true
		scenario.Faults = append(scenario.Faults,
			Fault{Kind: RevealQuorum, At: scenario.HealAt - 5*time.Second, Targets: honest, Reveal: OldestLock},
			Fault{Kind: Crash, At: scenario.HealAt - time.Second, Duration: time.Hour, Targets: honest},
		)
		if block := findHighestPeriod(runScenario(t, scenario)); block.Certificate.CommitPeriod < block.Header.Period+9 {
			t.Errorf("a block of period %d is certified in period %d, expected at least 9 periods later", block.Header.Period, block.Certificate.CommitPeriod)
		}
	}
}

// Timers do not grow with the period, so each cause of slowness needs its own measurement or remedy.
func TestLedgerAdaptsToSlowNetworkDiskAndExecution(t *testing.T) {
	t.Parallel()
	for name, slowDown := range map[string]func(*Scenario){
		"network": func(s *Scenario) {
			s.HealthyLinks = Links{MinDelay: 3 * time.Second, MaxDelay: 5 * time.Second, Jitter: time.Second}
		},
		"minority": func(s *Scenario) {
			// 6 of 16 equal validators are in a region that is 2 s away, and none is silent.
			s.Stakes[0], s.Behaviors = slices.Repeat([]uint64{1}, 16), nil
			s.Regions = slices.Concat(make([]int, 10), slices.Repeat([]int{1}, 6))
			s.RegionDelays = [][]time.Duration{{millisecond, 2 * time.Second}, {2 * time.Second, millisecond}}
		},
		"disk":      func(s *Scenario) { s.Costs.Sync = 4 * time.Second },
		"execution": func(s *Scenario) { s.Costs.Execution, s.ManifestLength = 8*time.Second, 64 },
	} {
		t.Run(name, func(t *testing.T) {
			scenario := NewScenario(1, 16, WANLinks)
			scenario.HealAt, scenario.HealthyRounds, scenario.HealthyTimeout = steadyTime, 5, 15*time.Minute
			scenario.SetBehavior(Silent, scenario.SelectStake(0, 0.3)...)
			slowDown(&scenario)
			blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
			if !slices.ContainsFunc(blocks, func(block BlockReport) bool { return len(block.Block.Manifest) > 0 }) {
				t.Error("every block is empty")
			}
			t.Logf("mean interval is %v", getMeanInterval(blocks))
		})
	}
}

// Every honest validator is needed, and each reports another lock rank in the last period of the stall.
func TestLedgerResumesAfterMoreLockRanksThanOneTimeoutQuorumHolds(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 52, WANLinks)
	ids := scenario.ListValidators()
	scenario.Stakes[0] = slices.Repeat([]uint64{1}, len(ids))
	scenario.SetBehavior(Stall, ids[35:]...)
	scenario.StallAt, scenario.HealAt, scenario.MaxHealthyGap = steadyTime, 151*time.Second, maxResumeTime
	revealAt := scenario.HealAt - 6*time.Second
	scenario.Faults = []Fault{
		{Kind: Partition, At: steadyTime, Duration: time.Hour, Targets: ids[:1]},
		{Kind: DropMessages, At: revealAt - 300*millisecond, Duration: time.Hour, Targets: ids, Kinds: listMessageKinds()},
		{Kind: RevealQuorum, At: revealAt, Targets: ids[1:35], Reveal: DistinctLocks, RevealsBody: true},
	}
	runScenario(t, scenario)
}

// In this run a validator resumes after 11 minutes, and spends its response budget on the oldest probes.
func TestRepliesAfterLongPauseLengthenNoTimer(t *testing.T) {
	t.Parallel()
	runScenario(t, GenerateStallScenario(3222247, 0))
}
