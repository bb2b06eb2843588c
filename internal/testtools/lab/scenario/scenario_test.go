package scenario

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const scenarioDirectory = "../../../../scenarios"

func readScenario(t testing.TB, name string) *Scenario {
	t.Helper()
	scenario, err := Read(filepath.Join(scenarioDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestEveryScenarioFileGivesTheSameScheduleTwice(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(scenarioDirectory, "*.json"))
	if len(paths) == 0 {
		t.Fatal("found no scenario file")
	}
	for _, path := range paths {
		scenario := readScenario(t, filepath.Base(path))
		first, second := scenario.BuildLayout(), scenario.BuildLayout()
		if len(first.Validators) != scenario.Validators.Count || !reflect.DeepEqual(first, second) {
			t.Errorf("%s: the layouts differ, or have %d validators", path, len(first.Validators))
		}
		if !reflect.DeepEqual(scenario.BuildSchedule(first), scenario.BuildSchedule(second)) {
			t.Errorf("%s: the schedules differ", path)
		}
	}
}

func TestParseNamesTheWrongField(t *testing.T) {
	data, err := os.ReadFile(filepath.Join(scenarioDirectory, "smoke.json"))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ old, new, expected string }{
		{`"seed"`, `"sead"`, `unknown field "sead"`},
		{`"stake_share"`, `"share"`, `unknown field "share"`},
		{`"count": 16`, `"count": 0`, "validators.count is 0"},
		{`"firm_count": 16`, `"firm_count": 17`, "validators.firm_count is 17"},
		{`"any"`, `"some"`, `load.ingress is "some"`},
		{`"kill"`, `"stop"`, `faults[0]: action is "stop"`},
		{`"kill"`, `"byzantine"`, "action byzantine needs behavior"},
		{`"kill"`, `"kill", "one_way": true`, "one_way is only for action partition"},
		{`"kill"`, `"kill", "repeat": 2`, "every_s is 0"},
		{`"any"`, `"any", "client": "gateway"`, `load.client is "gateway"`},
		{`"any"`, `"any", "client": "go"`, `load.client is "go"`},
		{`"count": 16`, `"count": 16, "archive_local_blocks": 15`, "validators.archive_local_blocks is 15"},
		{`"count": 16`, `"count": 16, "cpu_cores": -1`, "validators.cpu_cores is -1"},
		{`"kill"`, `"limit_cpu"`, "action limit_cpu needs cores"},
		{`"kill"`, `"kill", "reaction_ms": 5`, "reaction_ms is only for action pause_roles"},
		{`"kill"`, `"degrade_network", "max_packet_bytes": 0`, "max_packet_bytes is 0"},
		{`"stake_share"`, `"all": true, "stake_share"`, "target has 2 selectors"},
	} {
		_, err := Parse([]byte(strings.Replace(string(data), test.old, test.new, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %s: error is %v, expected %q", test.new, err, test.expected)
		}
	}
}

func TestStakeFollowsTheTopFiveShare(t *testing.T) {
	scenario := readScenario(t, "reference-1000.json")
	for _, allocation := range []string{AllocationEqual, AllocationProportional} {
		scenario.Validators.Allocation = allocation
		layout := scenario.BuildLayout()
		topFive := slices.Concat(layout.FirmValidators[:5]...)
		if share := layout.GetStakeShare(topFive); math.Abs(share-0.4) > 1e-6 {
			t.Errorf("%s: the top five firms hold %v", allocation, share)
		}
		if expected := map[string]int{AllocationEqual: 85, AllocationProportional: 400}[allocation]; math.Abs(float64(len(topFive)-expected)) > 3 {
			t.Errorf("%s: the top five firms run %d validators, expected %d", allocation, len(topFive), expected)
		}
	}
	if shares := computeFirmShares(10, 0.4); shares[0] != shares[9] {
		t.Errorf("ten firms have shares %v, expected even ones", shares)
	}
}

func TestTargetsFillTheirShare(t *testing.T) {
	scenario := readScenario(t, "crashes-120.json")
	layout := scenario.BuildLayout()
	occurrences := scenario.BuildSchedule(layout).Occurrences
	if len(occurrences) != 15 {
		t.Fatalf("there are %d occurrences, expected 15", len(occurrences))
	}
	for _, occurrence := range occurrences {
		share, target := layout.GetStakeShare(occurrence.Targets), occurrence.Target
		if limit := target.StakeShare + target.SmallestFirmsShare; limit > 0 && (share > limit || share < limit-0.02) {
			t.Errorf("%s reaches %v of %v", occurrence.Action, share, limit)
		}
		if target.SmallestFirmsShare > 0 && len(occurrence.Targets) < len(layout.Validators)/2 {
			t.Errorf("the smallest firms have only %d validators", len(occurrence.Targets))
		}
	}
}

func TestDishonestFaultsShareOneDraw(t *testing.T) {
	scenario := readScenario(t, "byzantine-120.json")
	layout := scenario.BuildLayout()
	occurrences := scenario.BuildSchedule(layout).Occurrences
	twins := occurrences[len(occurrences)-1]
	for _, occurrence := range occurrences {
		if !slices.Equal(occurrence.Targets, twins.Targets) {
			t.Errorf("%s has other targets than twins", occurrence.Behavior)
		}
	}
	if share := layout.GetStakeShare(twins.SecondSide); math.Abs(share-0.34) > 0.005 {
		t.Errorf("the second side holds %v, expected half of the other stake", share)
	}
}

func TestIngressRoleSelectsTheBusiestGateways(t *testing.T) {
	scenario := readScenario(t, "reference-1000.json")
	scenario.Faults = []Fault{{Action: ActionKill, Target: Target{Role: RoleIngress, Count: 2}}}
	layout := scenario.BuildLayout()
	if targets := scenario.BuildSchedule(layout).Occurrences[0].Targets; !slices.Equal(targets, slices.Sorted(slices.Values(layout.Gateways[0]))) {
		t.Errorf("targets are %v, expected firm 0's gateways %v", targets, layout.Gateways[0])
	}
}

func TestGeneratedScenariosAreValidAndWithinTheFaultBounds(t *testing.T) {
	seenActions := make(map[Action]bool)
	overloadCount, firmLinkCount := 0, 0
	for seed := range int64(500) {
		encoded, _ := json.Marshal(Generate(seed))
		scenario, err := Parse(encoded)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		layout := scenario.BuildLayout()
		if phases := scenario.Load.Phases; len(phases) > 1 && phases[1].TransfersPerS == 40_000 {
			overloadCount++
		}
		if scenario.Network.FirmBandwidthMbit > 0 {
			firmLinkCount++
		}
		var unsafe []int
		for _, occurrence := range scenario.BuildSchedule(layout).Occurrences {
			seenActions[occurrence.Action] = true
			if !scenario.RequiresRecovery || occurrence.End+recoveryDuration.Duration() > scenario.GetLoadEnd() {
				t.Errorf("seed %d: no recovery is checked after the fault that ends at %v", seed, occurrence.End)
			}
			if occurrence.Action.IsDishonest() || slices.Contains([]Action{ActionWipeDisk, ActionRestoreOldDisk, ActionCorruptDisk}, occurrence.Action) {
				unsafe = append(unsafe, occurrence.Targets...)
			}
		}
		slices.Sort(unsafe)
		if share := layout.GetStakeShare(slices.Compact(unsafe)); share > maxFaultyShare {
			t.Errorf("seed %d: faulty stake and lost disks hold %v", seed, share)
		}
	}
	if overloadCount < 100 || firmLinkCount < 100 {
		t.Errorf("%d scenarios have an overload and %d have firm links, expected about a third each", overloadCount, firmLinkCount)
	}
	if len(seenActions) != len(Actions) {
		t.Errorf("generated only %v", seenActions)
	}
}

func TestFirmWithASharedLinkIsInOneRegion(t *testing.T) {
	layout := readScenario(t, "site-restart-48.json").BuildLayout()
	regionsByFirm, regions := make(map[int]int), make(map[int]bool)
	for index, validator := range layout.Validators {
		if region, isKnown := regionsByFirm[validator.Firm]; isKnown && region != validator.Region {
			t.Errorf("validator %d is in region %d, and its firm in %d", index, validator.Region, region)
		}
		regionsByFirm[validator.Firm], regions[validator.Region] = validator.Region, true
	}
	if len(regions) < 2 {
		t.Errorf("all firms are in the regions %v", regions)
	}
}

func FuzzParse(f *testing.F) {
	for seed := range int64(4) {
		encoded, _ := json.Marshal(Generate(seed))
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if scenario, err := Parse(data); err == nil {
			if schedule := scenario.BuildSchedule(scenario.BuildLayout()); schedule.End < scenario.GetLoadEnd() {
				t.Errorf("the schedule ends at %v, before the load", schedule.End)
			}
		}
	})
}
