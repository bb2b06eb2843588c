package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newActivationScenario activates the latest version at height 13, about 25 s into the run.
func newActivationScenario(outdatedShare float64) Scenario {
	scenario := NewScenario(20, 10, WANLinks)
	scenario.ActivationEpoch, scenario.HealAt = 1, time.Minute
	scenario.Outdated = scenario.SelectStake(0, outdatedShare)
	return scenario
}

func findActivation(t *testing.T, result Result) BlockReport {
	t.Helper()
	index := slices.IndexFunc(result.Blocks, func(block BlockReport) bool { return block.Block.Header.Version != protocol.Version1 })
	if index != 12 {
		t.Fatalf("the first block of the new version has height %d, expected 13", index+1)
	}
	return result.Blocks[index]
}

func TestActivationLeavesOutdatedMinorityBehindUntilItsUpgrade(t *testing.T) {
	t.Parallel()
	scenario := newActivationScenario(0.3)
	scenario.UsesRealCryptography, scenario.IsEncoded = true, true
	result := runScenario(t, scenario)
	expectAtMost(t, "longest gap", getMaxGap(listBlocksAfter(result, steadyTime)), 4*time.Second)
	lateCount := 0
	for _, appliedAt := range findActivation(t, result).AppliedAt {
		if appliedAt > scenario.HealAt {
			lateCount++
		}
	}
	if lateCount != len(scenario.Outdated) {
		t.Errorf("%d validators applied the activation after the upgrade, expected %d", lateCount, len(scenario.Outdated))
	}
}

func TestActivationWaitsForUpgradedQuorum(t *testing.T) {
	t.Parallel()
	scenario := newActivationScenario(0.5)
	const upgradeAt = 45 * time.Second
	scenario.Faults = []Fault{{Kind: Upgrade, At: upgradeAt, Targets: scenario.Outdated}}
	if delay := findActivation(t, runScenario(t, scenario)).AppliedAt[0] - upgradeAt; delay < 0 || delay > maxResumeTime {
		t.Errorf("the activation is certified %v after the upgrade, expected 0 to %v", delay, maxResumeTime)
	}
}

func TestRandomScenariosActivateVersionDuringEachKindOfFault(t *testing.T) {
	t.Parallel()
	counts := map[string]int{"crash": 0, "partition": 0, "faulty stake": 0, "outdated validator": 0}
	for seed := range uint64(200) {
		scenario := GenerateScenario(seed, 4)
		if scenario.ActivationEpoch == 0 {
			continue
		}
		// The last block of version 1 and the first of the new version.
		blocks := runScenario(t, scenario).Blocks[scenario.Parameters.GetFirstHeight(scenario.ActivationEpoch)-2:]
		isActive := func(kind FaultKind) bool {
			return slices.ContainsFunc(scenario.Faults, func(fault Fault) bool {
				return fault.Kind == kind && fault.At <= blocks[1].AppliedAt[0] && blocks[0].BuiltAt < min(fault.At+fault.Duration, scenario.HealAt)
			})
		}
		for name, isPresent := range map[string]bool{
			"crash": isActive(Crash), "partition": isActive(Partition), "faulty stake": scenario.Behaviors != nil, "outdated validator": len(scenario.Outdated) > 0,
		} {
			if isPresent {
				counts[name]++
			}
		}
	}
	for name, count := range counts {
		if count == 0 {
			t.Errorf("no activation coincides with: %s", name)
		}
	}
}
