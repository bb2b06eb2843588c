package simulation

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// All durations in these tests are simulated, so their bounds do not depend on the machine.

// steadyTime is when the first start's restart fence has passed and the timers have adapted.
const steadyTime = 15 * time.Second

// getResumeTime returns the time from moment to the first application of the next block.
func getResumeTime(result Result, moment time.Duration) time.Duration {
	for _, block := range result.Blocks {
		if len(block.AppliedAt) > 0 && block.AppliedAt[0] > moment {
			return block.AppliedAt[0] - moment
		}
	}
	return math.MaxInt64
}

func listBlocksAfter(result Result, moment time.Duration) []BlockReport {
	return result.Blocks[slices.IndexFunc(result.Blocks, func(block BlockReport) bool { return block.BuiltAt >= moment }):]
}

func expectAtMost(t *testing.T, name string, actual, limit time.Duration) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %v, expected at most %v", name, actual, limit)
	}
}

func expectInterval(t *testing.T, blocks []BlockReport, expected time.Duration) {
	t.Helper()
	if actual := getMeanInterval(blocks); (actual - expected).Abs() > expected/100 {
		t.Errorf("mean interval is %v, expected within 1%% of %v", actual, expected)
	}
}

func TestIntervalHoldsOnEveryLinkProfile(t *testing.T) {
	t.Parallel()
	for _, links := range []Links{WANLinks, JitterLinks, SlowLinks} {
		scenario := NewScenario(1, 32, links)
		scenario.HealthyRounds = 50
		blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
		expectInterval(t, blocks, 2*time.Second)
		if count := countExtraPeriods(blocks); count > 0 {
			t.Errorf("%d rounds needed a second period on %+v, expected none", count, links)
		}
	}
}

func TestOverlapHoldsIntervalShorterThanRound(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(1, 16, SlowLinks)
	scenario.Parameters.RoundIntervalMillis, scenario.HealthyRounds = 1250, 90
	blocks := listBlocksAfter(runScenario(t, scenario), 2*steadyTime)
	expectInterval(t, blocks, 1250*millisecond)
	overlapCount := 0
	for index, block := range blocks[1:] {
		if block.BuiltAt < blocks[index].AppliedAt[0] {
			overlapCount++
		}
	}
	if overlapCount == 0 {
		t.Error("no block was built before its parent was certified")
	}
}

func TestIntervalHoldsWithThirtyPercentOfStakeDead(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(2, 40, JitterLinks)
	scenario.HealAt = 2 * time.Minute
	scenario.Faults = []Fault{{Kind: Crash, At: steadyTime, Duration: time.Hour, Targets: scenario.SelectStake(0, 0.3)}}
	blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
	expectInterval(t, blocks, 2*time.Second)
	expectAtMost(t, "longest gap", getMaxGap(blocks), 4*time.Second)
}

func TestKillingRevealedProposerLeavesNoGap(t *testing.T) {
	require.KeepInShortMode(t)
	t.Parallel()
	scenario := NewScenario(3, 32, JitterLinks)
	scenario.HealAt = time.Minute
	for at := steadyTime; at < 50*time.Second; at += 5 * time.Second {
		scenario.Faults = append(scenario.Faults, Fault{Kind: CrashProposer, At: at, Duration: 3 * time.Second})
	}
	result := runScenario(t, scenario)
	if count := result.DiskFaults[CurrentDisk]; count != len(scenario.Faults) {
		t.Errorf("%d proposers were killed, expected %d", count, len(scenario.Faults))
	}
	expectAtMost(t, "longest gap", getMaxGap(listBlocksAfter(result, steadyTime)), 4*time.Second)
}

func TestFaultyBehaviorsLeaveNoLongGap(t *testing.T) {
	t.Parallel()
	for behavior := Honest + 1; behavior < Stall; behavior++ {
		t.Run(behavior.String(), func(t *testing.T) {
			scenario := NewScenario(4, 24, JitterLinks)
			scenario.HealthyRounds = 30
			scenario.SetBehavior(behavior, scenario.SelectStake(0, 0.32)...)
			result := runScenario(t, scenario)
			blocks := listBlocksAfter(result, steadyTime)
			expectAtMost(t, "longest gap", getMaxGap(blocks), 8*time.Second)
			if isAccused := len(result.Accused) > 0; isAccused != (behavior == Equivocate || behavior == Twins) {
				t.Errorf("validators with evidence against them: %v", slices.Collect(result.Accused.All()))
			}
			if behavior == Censor && slices.ContainsFunc(blocks, func(block BlockReport) bool {
				return block.Block.Certificate.Committee.Step == 0 && scenario.Behaviors[block.Block.Header.Proposer] == Censor
			}) {
				t.Error("a step 0 committee chose a censoring block")
			}
		})
	}
}

func TestLedgerResumesAfterLongPartitionOfFortyPercent(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{10 * time.Second, 10 * time.Minute} {
		for _, isOneWay := range []bool{false, true} {
			scenario := NewScenario(5, 20, JitterLinks)
			scenario.HealAt = steadyTime + duration
			scenario.Faults = []Fault{{Kind: Partition, At: steadyTime, Duration: duration, Targets: scenario.SelectStake(0, 0.4), IsOneWay: isOneWay}}
			result := runScenario(t, scenario)
			if cutAt := steadyTime + time.Second; !isOneWay && getResumeTime(result, cutAt) < scenario.HealAt-cutAt {
				t.Errorf("a block was certified during a partition of %v", duration)
			}
			expectAtMost(t, fmt.Sprintf("resume time after %v", duration), getResumeTime(result, scenario.HealAt), 6*time.Second)
		}
	}
}

func TestLedgerResumesAfterWholeClusterPowerLoss(t *testing.T) {
	require.KeepInShortMode(t)
	t.Parallel()
	for offset := time.Duration(0); offset < 2*time.Second; offset += 170 * millisecond {
		scenario := NewScenario(6, 16, JitterLinks)
		scenario.HealAt = steadyTime + 5*time.Second
		scenario.Faults = []Fault{{Kind: Crash, At: steadyTime + offset, Duration: time.Hour, Targets: scenario.ListValidators()}}
		expectAtMost(t, "resume time", getResumeTime(runScenario(t, scenario), scenario.HealAt), 10*time.Second)
	}
}

func TestLedgerStartsWhenValidatorsComeUpSlowly(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(7, 40, JitterLinks)
	scenario.StartSpread = 40 * time.Second
	expectAtMost(t, "time of the first block", getResumeTime(runScenario(t, scenario), 0), scenario.StartSpread+2*time.Second)
}

func TestWrongClocksDoNotStallOthers(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-10 * time.Minute, -3 * time.Second, 3 * time.Second, 10 * time.Minute} {
		scenario := NewScenario(8, 24, WANLinks)
		scenario.HealAt = 90 * time.Second
		scenario.Faults = []Fault{{Kind: SkewClock, At: steadyTime, Duration: time.Hour, Targets: scenario.SelectStake(0, 0.25), Offset: offset}}
		blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
		// Consecutive blocks from slow clocks move the header's schedule back, which only starts rounds sooner.
		if offset > 0 {
			expectInterval(t, blocks, 2*time.Second)
		}
		if countExtraPeriods(blocks) > 0 {
			t.Errorf("a round needed a second period with offset %v", offset)
		}
		expectAtMost(t, fmt.Sprintf("longest gap with offset %v", offset), getMaxGap(blocks), 3*time.Second)
	}
}

func TestLedgerSurvivesCorrectionOfAllClocks(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(9, 7, WANLinks)
	scenario.HealAt, scenario.HealthyRounds = 30*time.Second, 20
	scenario.Faults = []Fault{{Kind: SkewClock, At: steadyTime, Duration: time.Hour, Targets: scenario.ListValidators(), Offset: time.Hour}}
	expectAtMost(t, "longest gap", getMaxGap(listBlocksAfter(runScenario(t, scenario), steadyTime)), 3*time.Second)
}

// The checker bounds every certified timestamp. The schedule must survive too, also where 5 s is many rounds.
func TestPastAndFutureTimestampsMoveNeitherTimeNorSchedule(t *testing.T) {
	t.Parallel()
	for index, intervalMillis := range slices.Repeat([]uint32{500, 2000}, 5) {
		scenario := NewScenario(10+uint64(index/2), 16, WANLinks)
		scenario.Parameters.RoundIntervalMillis, scenario.HealthyRounds = intervalMillis, 100
		scenario.SetBehavior(WrongTimestamp, scenario.SelectStake(0, 0.32)...)
		blocks := listBlocksAfter(runScenario(t, scenario), steadyTime)
		if !slices.ContainsFunc(blocks, func(block BlockReport) bool { return scenario.Behaviors[block.Block.Header.Proposer] != Honest }) {
			t.Error("no block of a faulty proposer was certified")
		}
		expectAtMost(t, "longest gap", getMaxGap(blocks), time.Duration(intervalMillis)*millisecond+time.Second)
	}
}

// A validator restarts just after each kind of vote, while an equivocator offers conflicting proposals and
// lost votes keep the round open.
func TestRestartAfterEachVoteNeverSignsTwice(t *testing.T) {
	require.KeepInShortMode(t)
	t.Parallel()
	kinds := []consensus.Kind{consensus.KindPriority, consensus.KindCommitteeVote, consensus.KindPrepareVote, consensus.KindCommitVote, consensus.KindTimeoutVote}
	for _, kind := range kinds {
		for disk := range EmptyDisk + 1 {
			restartCount := 0
			for seed := range uint64(20) {
				scenario := NewScenario(seed, 7, WANLinks)
				scenario.Stakes[0] = []uint64{1, 1, 1, 1, 1, 1, 1}
				scenario.SetBehavior(Equivocate, 6)
				scenario.HealAt = 20 * time.Second
				scenario.Faults = []Fault{
					{Kind: CrashOnSend, At: 6 * time.Second, Targets: []protocol.ValidatorID{0}, Kinds: []consensus.Kind{kind}, Disk: disk},
					{Kind: DropMessages, At: 6 * time.Second, Duration: 8 * time.Second, Targets: scenario.ListValidators(), Kinds: []consensus.Kind{consensus.KindCommitVote}},
				}
				restartCount += runScenario(t, scenario).DiskFaults[disk]
			}
			if restartCount < 4 {
				t.Errorf("%d restarts with disk fault %d followed a %v, expected at least 4", restartCount, disk, kind)
			}
		}
	}
}

func TestEmptyDisksHaltLedgerUntilRecoveryCommand(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	scenario := NewScenario(11, 10, WANLinks)
	wiped := scenario.SelectStake(0, 0.45)
	scenario.HealAt, scenario.HealthyTimeout = time.Minute, time.Minute
	scenario.Faults = []Fault{{Kind: Crash, At: steadyTime, Duration: time.Second, Targets: wiped, Disk: EmptyDisk, IgnoresBudget: true}}
	halted := Run(scenario)
	if !errors.Is(halted.Violation, ErrNoProgress) {
		t.Fatalf("violation is %v, expected %v", halted.Violation, ErrNoProgress)
	}
	if status := halted.Statuses[wiped[0]]; !status.IsDiskEmpty || status.MayShowHead || !strings.Contains(status.Reason, "empty data directory") {
		t.Errorf("status of a wiped validator is %+v, expected it to name the empty data directory", status)
	}
	scenario.Faults = append(scenario.Faults, Fault{Kind: Recover, At: 50 * time.Second, Targets: wiped})
	expectAtMost(t, "resume time", getResumeTime(runScenario(t, scenario), 50*time.Second), 10*time.Second)
}

func TestEpochBoundaryWaitsForDelayedSeedShares(t *testing.T) {
	t.Parallel()
	for _, changesStake := range []bool{false, true} {
		scenario := NewScenario(12, 10, WANLinks)
		scenario.Parameters.EpochRounds, scenario.HealAt, scenario.HealthyRounds = 4, time.Minute, 10
		if changesStake {
			scenario.Stakes = append(scenario.Stakes, []uint64{0, 0, 9, 1, 1, 5, 1, 7, 2, 2}, []uint64{4, 4, 0, 0, 3, 1, 1, 1, 2, 2})
		}
		scenario.Faults = []Fault{{Kind: DropMessages, At: steadyTime, Duration: time.Hour, Targets: scenario.ListValidators(), Kinds: []consensus.Kind{consensus.KindSeedShares}}}
		result := runScenario(t, scenario)
		first := listBlocksAfter(result, scenario.HealAt)[0].Block.Header.Height
		if first%4 != 1 || getResumeTime(result, 40*time.Second) < 20*time.Second {
			t.Errorf("the first block after the delay has height %d, expected a halt before an epoch's first height", first)
		}
		expectAtMost(t, "resume time", getResumeTime(result, scenario.HealAt), 4*time.Second)
	}
}

// From the end of epoch 0's first half, the runs differ in proposers, block contents and released shares.
func TestSeedIgnoresSecondHalfAndChoiceOfShares(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(13, 10, WANLinks)
	scenario.UsesRealCryptography, scenario.Parameters.EpochRounds, scenario.HealthyRounds = true, 6, 7
	reference := runScenario(t, scenario).Blocks
	secondHalf := []protocol.ValidatorID{reference[3].Block.Header.Proposer, reference[4].Block.Header.Proposer}
	for _, proposer := range secondHalf {
		scenario.HealAt, scenario.HealthyRounds = 20*time.Second, 1
		scenario.Faults = []Fault{{Kind: Crash, At: reference[2].AppliedAt[0], Duration: time.Hour, Targets: []protocol.ValidatorID{proposer}}}
		blocks := runScenario(t, scenario).Blocks
		if blocks[2].Block.Header != reference[2].Block.Header || blocks[5].Block.Header == reference[5].Block.Header {
			t.Fatal("the runs must agree in the first half and differ in the second")
		}
		if blocks[6].Block.Header.SeedSignature != reference[6].Block.Header.SeedSignature {
			t.Errorf("the seed changed without validator %d", proposer)
		}
	}
}

func TestProposerFrequencyFollowsStake(t *testing.T) {
	t.Parallel()
	const roundCount = 1500
	scenario := NewScenario(14, 5, WANLinks)
	scenario.Stakes[0] = []uint64{32, 28, 20, 15, 5}
	scenario.HealthyRounds, scenario.HealthyTimeout = roundCount, 2*time.Hour
	var wins [5]float64
	for _, block := range runScenario(t, scenario).Blocks[:roundCount] {
		wins[block.Block.Header.Proposer]++
	}
	for id, stake := range scenario.Stakes[0] {
		share := float64(stake) / 100
		if deviation := (wins[id] - roundCount*share) / math.Sqrt(roundCount*share*(1-share)); math.Abs(deviation) > 4 {
			t.Errorf("validator %d with %d%% of stake won %v of %d rounds", id, stake, wins[id], roundCount)
		}
	}
}

// With a third of stake or more, twins can fork the ledger. The checker must notice.
func TestCheckerReportsForkBeyondFaultBound(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	scenario := NewScenario(15, 4, WANLinks)
	scenario.Stakes[0], scenario.HealAt = []uint64{1, 1, 1, 1}, time.Minute
	scenario.SetBehavior(Twins, 2, 3)
	scenario.Faults = []Fault{{Kind: Partition, At: steadyTime, Duration: time.Hour, Targets: []protocol.ValidatorID{0, 2, 3}}}
	if err := Run(scenario).Violation; !errors.Is(err, ErrFork) {
		t.Errorf("violation is %v, expected %v", err, ErrFork)
	}
}

// After an outage, the first blocks hold the backlog and take far longer than the adapted timers expect.
func TestSlowBlocksNeedNoExtraPeriod(t *testing.T) {
	t.Parallel()
	scenario := NewScenario(16, 24, WANLinks)
	scenario.Costs.Execution, scenario.HealthyRounds = time.Second, 12
	// The restart fence of the first start costs the first two rounds their period 0.
	if count := countExtraPeriods(runScenario(t, scenario).Blocks[2:]); count > 0 {
		t.Errorf("%d rounds needed a second period, expected none", count)
	}
}

// With few validators each one proposes, and has executed only its own block when the last committee step starts.
func TestStepInExecutionTimeNeedsNoExtraPeriod(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario := NewScenario(seed, 4, WANLinks)
		scenario.Costs.LoadedExecution, scenario.Costs.LoadAt, scenario.HealthyRounds = 500*time.Millisecond, 40*time.Second, 30
		if count := countExtraPeriods(runScenario(t, scenario).Blocks[2:]); count > 0 {
			t.Errorf("seed %d: %d rounds needed a second period, expected none", seed, count)
		}
	}
}

// Lost proposals first drive the period up. Twins then keep both sides of a partition just short of a quorum.
func TestHealResumesPromptlyInAnyPeriod(t *testing.T) {
	t.Parallel()
	for seed, links := range []Links{JitterLinks, SlowLinks, JitterLinks, SlowLinks} {
		for _, lossDuration := range []time.Duration{0, 10 * time.Second, 90 * time.Second} {
			scenario := NewScenario(uint64(seed), 16, links)
			scenario.Stakes[0] = slices.Repeat([]uint64{1}, 16)
			ids := scenario.ListValidators()
			scenario.SetBehavior(Twins, ids[:4]...)
			scenario.HealAt = steadyTime + lossDuration + time.Minute
			scenario.Faults = []Fault{
				{Kind: DropMessages, At: steadyTime, Duration: lossDuration, Targets: ids, Kinds: []consensus.Kind{consensus.KindProposal, consensus.KindBody}},
				{Kind: Partition, At: steadyTime + lossDuration, Duration: time.Hour, Targets: ids[:10]},
			}
			result := runScenario(t, scenario)
			resumeTime := getResumeTime(result, scenario.HealAt)
			index := slices.IndexFunc(result.Blocks, func(block BlockReport) bool { return block.AppliedAt[0] > scenario.HealAt })
			name := fmt.Sprintf("resume time in period %d", result.Blocks[index].Block.Certificate.CommitPeriod)
			t.Logf("%s is %v", name, resumeTime)
			expectAtMost(t, name, resumeTime, 6*time.Second)
		}
	}
}
