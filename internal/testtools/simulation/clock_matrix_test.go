package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// disputeDuration is the time for which a synchronized tenth of stake can delay a restart of most validators after a long halt.
const disputeDuration = 5 * time.Minute

// newRestartScenario has 10 equal validators, of which the first restartedCount are down from steadyTime for haltDuration.
func newRestartScenario(restartedCount int, haltDuration time.Duration) Scenario {
	scenario := NewScenario(1, 10, WANLinks)
	scenario.Stakes[0], scenario.HealthyRounds = slices.Repeat([]uint64{1}, 10), 5
	scenario.Faults = []Fault{{Kind: Crash, At: steadyTime, Duration: haltDuration, Targets: scenario.ListValidators()[:restartedCount]}}
	return scenario
}

func TestWrongClocksAtAStartMisdateNoBlock(t *testing.T) {
	t.Parallel()
	for _, wrongCount := range []int{1, 2, 4, 6, 8} {
		for _, offset := range []time.Duration{time.Hour, -10 * time.Minute} {
			for _, haltDuration := range []time.Duration{2 * time.Second, 90 * time.Second, 20 * time.Minute} {
				for _, source := range []string{"unsynchronized", "timeServer", "declared", "othersUnsynchronized"} {
					for _, restartedCount := range []int{max(wrongCount, 4), 10} {
						t.Run(fmt.Sprintf("wrong=%d,offset=%v,halt=%v,%s,restarted=%d", wrongCount, offset, haltDuration, source, restartedCount), func(t *testing.T) {
							t.Parallel()
							checkWrongClocksAtStart(t, newRestartScenario(restartedCount, haltDuration), wrongCount, offset, source)
						})
					}
				}
			}
		}
	}
}

// checkWrongClocksAtStart shifts the first wrongCount clocks of a newRestartScenario by offset, until 30 s after the restart.
func checkWrongClocksAtStart(t *testing.T, scenario Scenario, wrongCount int, offset time.Duration, source string) {
	ids, restartTime := scenario.ListValidators(), steadyTime+scenario.Faults[0].Duration
	scenario.HealAt, scenario.MaxHealthyGap, scenario.DeclaresClocks = restartTime+30*time.Second, maxResumeTime, source == "declared"
	skew := Fault{Kind: SkewClock, At: steadyTime + time.Second, Duration: time.Hour, Targets: ids[:wrongCount], Offset: offset, HasWrongTimeServer: source != "unsynchronized"}
	scenario.Faults = append(scenario.Faults, skew)
	if source == "othersUnsynchronized" {
		skew.Targets, skew.Offset, skew.HasWrongTimeServer = ids[wrongCount:], millisecond, false
		scenario.Faults = append(scenario.Faults, skew)
	}
	expectTrueTime(t, listBlocksAfter(runScenario(t, scenario), restartTime))
}

// 30% of stake reports a set time that is wrong, and the quorum needs every other validator's clock.
func TestFalseClockReportsNeitherMoveLedgerTimeNorStopPayments(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-24 * time.Hour, -10 * time.Minute, -30 * time.Second, 30 * time.Second, time.Hour} {
		for _, haltDuration := range []time.Duration{2 * time.Second, 20 * time.Minute} {
			for _, restartedCount := range []int{4, 6, 10} {
				t.Run(fmt.Sprintf("offset=%v,halt=%v,restarted=%d", offset, haltDuration, restartedCount), func(t *testing.T) {
					t.Parallel()
					scenario, restartTime := newRestartScenario(restartedCount, haltDuration), steadyTime+haltDuration
					scenario.FalseClocks = map[protocol.ValidatorID]time.Duration{7: offset, 8: offset, 9: offset}
					scenario.HealAt, scenario.DeclaresClocks = restartTime+disputeDuration+time.Minute, true
					blocks := listBlocksAfter(runScenario(t, scenario), restartTime)
					expectTrueTime(t, blocks)
					expectAtMost(t, "time to the first block", blocks[0].BuiltAt-restartTime, disputeDuration+maxResumeTime)
					requireBatches(t, blocks[1:])
					expectAtMost(t, "longest gap", getMaxGap(blocks), maxResumeTime)
				})
			}
		}
	}
}

// The wrong clocks are corrected just within the 5 minutes that are promised.
func TestClocksThatStartAheadForMinutesKeepLedgerTime(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		restartedCount, aheadCount, slowCount int
		hasWrongTimeServer                    bool
		errorDuration                         time.Duration
	}{
		"all unsynchronized": {10, 10, 0, false, 20 * time.Minute},
		"running minority":   {8, 8, 0, true, 280 * time.Second},
		"slow third":         {10, 4, 4, true, 20 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			scenario := newRestartScenario(test.restartedCount, 2*time.Second)
			skew := Fault{Kind: SkewClock, At: steadyTime + time.Second, Duration: time.Hour, HasWrongTimeServer: test.hasWrongTimeServer}
			ids, ahead, slow := scenario.ListValidators(), skew, skew
			ahead.Targets, ahead.Offset, slow.Targets, slow.Offset = ids[:test.aheadCount], time.Hour, ids[test.aheadCount:][:test.slowCount], -10*time.Minute
			scenario.Faults, scenario.HealAt, scenario.MaxHealthyGap = append(scenario.Faults, ahead, slow), steadyTime+test.errorDuration, maxResumeTime
			expectTrueTime(t, runScenario(t, scenario).Blocks)
		})
	}
}

// All restart on time servers that are 10 minutes slow for 20 s.
func TestLedgerTimeFollowsTheCorrectionOfClocksBeforeTheHead(t *testing.T) {
	t.Parallel()
	scenario := newRestartScenario(10, 2*time.Second)
	scenario.HealAt, scenario.HealthyRounds = steadyTime+20*time.Second, 30
	scenario.Faults = append(scenario.Faults, Fault{Kind: SkewClock, At: steadyTime + time.Second, Duration: time.Hour, Targets: scenario.ListValidators(), Offset: -10 * time.Minute, HasWrongTimeServer: true})
	expectTrueTime(t, listBlocksAfter(runScenario(t, scenario), scenario.HealAt+15*time.Second))
}

// The wall clock of validator 0 drifts by 2 minutes, in steps that it follows. Then the quorum needs it.
func TestValidatorWithADriftingClockKeepsVoting(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-500 * millisecond, 500 * millisecond} {
		scenario := NewScenario(1, 4, WANLinks)
		ids, driftEnd := scenario.ListValidators(), steadyTime+4*time.Minute
		scenario.Stakes[0], scenario.HealAt = []uint64{1, 1, 1, 1}, driftEnd+time.Minute
		for index := range time.Duration(240) {
			scenario.Faults = append(scenario.Faults, Fault{Kind: SkewClock, At: steadyTime + index*time.Second, Duration: time.Hour, Targets: ids[:1], Offset: index * step})
		}
		scenario.Faults = append(scenario.Faults, Fault{Kind: Crash, At: driftEnd, Duration: time.Hour, Targets: ids[3:]})
		blocks := listBlocksAfter(runScenario(t, scenario), driftEnd-maxResumeTime)
		requireBatches(t, blocks)
		expectAtMost(t, "longest gap", getMaxGap(blocks), maxResumeTime)
	}
}
