package fleet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newStopCheck stops v0 of the firm's healthy validators v0 to v2, which have 10% each. Validators 3 and 4 of another firm have 5% and
// 65%. The observer at index 3 of statuses follows v0 and v1.
func newStopCheck() *stopCheck {
	check := &stopCheck{minStakePercent: 80, versions: new(client.Versions), voters: protocol.Bitmap{0b11111}}
	for index, stake := range []uint64{10, 10, 10, 5, 65} {
		check.current = append(check.current, protocol.Validator{ID: protocol.ValidatorID(index), Firm: protocol.FirmID(index / 3), Stake: stake})
	}
	check.next, check.pending = slices.Clone(check.current), slices.Clone(check.current)
	for index := range 3 {
		entry := &Node{Name: fmt.Sprint("v", index), Host: fmt.Sprint("v", index)}
		check.statuses = append(check.statuses, &NodeStatus{
			Name: entry.Name, Role: RoleValidator, URL: entry.GetURL(), Diagnosis: &client.Diagnosis{Validator: new(protocol.ValidatorID(index))},
		})
	}
	followed := []wire.ObservedValidator{{URL: check.statuses[0].URL}, {URL: check.statuses[1].URL}}
	check.statuses = append(check.statuses, &NodeStatus{
		Name: "o", Role: RoleObserver, URL: (&Node{Host: "o"}).GetURL(), Diagnosis: &client.Diagnosis{Observer: &wire.ObserverStatus{Validators: followed}},
	})
	check.stopped = []*Node{{Host: "v0"}}
	return check
}

// scheduleVersion schedules a protocol version that the validators with unreadyIDs lack.
func (c *stopCheck) scheduleVersion(unreadyIDs ...protocol.ValidatorID) {
	c.versions.Pending = &client.PendingActivation{Activation: protocol.Activation{Upgrade: protocol.Upgrade{Version: protocol.Version5}}}
	c.versions.UnreadyFirms = []client.UnreadyFirm{{Validators: unreadyIDs}}
}

// followAlias makes the observer follow only a URL that the inventory lacks, whose validator has named id.
func (c *stopCheck) followAlias(id *protocol.ValidatorID) {
	c.statuses[3].Diagnosis.Observer.Validators = []wire.ObservedValidator{{URL: "https://alias", Validator: id}}
}

func TestStopDecision(t *testing.T) {
	for _, test := range []struct {
		name           string
		modify         func(*stopCheck)
		expectedReason string // empty if the stop is safe
	}{
		{"healthy fleet", func(*stopCheck) {}, ""},
		{"stopped validator is already down", func(c *stopCheck) { c.statuses[0].Problem, c.statuses[0].Diagnosis = "down", nil }, ""},
		{"exactly the minimum", func(c *stopCheck) { c.statuses[2].Problem = "down" }, ""},
		{"reachable sibling does not vote", func(c *stopCheck) { c.statuses[2].Problem, c.minStakePercent = "does not vote", 81 }, "80.0% of stake, expected at least 81% (v2: does not vote)"},
		{"sibling is not in the inventory", func(c *stopCheck) { c.statuses, c.minStakePercent = slices.Delete(c.statuses, 2, 3), 81 }, "80.0% of stake"},
		{"one validator reaches less", func(c *stopCheck) {
			c.statuses[1].Diagnosis.ReachableStake, c.statuses[2].Diagnosis.ReachableStake = 100, 85
			c.statuses[2].Diagnosis.UnreachableValidators = []protocol.ValidatorID{1, 3}
		}, "75.0% of stake, expected at least 80% (v2 reaches the least)"},
		{"each validator has found a part of an outage", func(c *stopCheck) {
			c.statuses[1].Diagnosis.UnreachableValidators, c.statuses[2].Diagnosis.UnreachableValidators = []protocol.ValidatorID{2}, []protocol.ValidatorID{3}
		}, "75.0% of stake"},
		{"stopped validator is cut off", func(c *stopCheck) { c.statuses[0].Diagnosis.UnreachableValidators = []protocol.ValidatorID{1, 2, 3, 4} }, ""},
		{"pending stake increase", func(c *stopCheck) { c.pending[0].Stake = 30 }, "75.0% of the stake after the pending changes"},
		{"pending validator", func(c *stopCheck) { c.pending = append(c.pending, protocol.Validator{ID: 5, Firm: 2, Stake: 20}) }, "75.0% of the stake after"},
		{"stake of only the next epoch", func(c *stopCheck) { c.next[0].Stake = 30 }, "75.0% of the next epoch's stake"},
		{"reachable stake does not vote", func(c *stopCheck) { c.voters = protocol.Bitmap{0b01111} }, "voted in the last 32 blocks hold 25.0% of stake"},
		{"a quorum votes without a distant validator", func(c *stopCheck) { c.voters = protocol.Bitmap{0b10001} }, ""},
		{"scheduled version", func(c *stopCheck) { c.scheduleVersion(2, 3) }, "75.0% of stake under the scheduled protocol version 5"},
		{"scheduled version with a margin", func(c *stopCheck) { c.scheduleVersion(3) }, ""},
		{"upgrade for a scheduled version", func(c *stopCheck) { c.scheduleVersion(0, 2, 3) }, ""},
		{"observer has an alias of the stopped validator", func(c *stopCheck) { c.followAlias(new(protocol.ValidatorID(0))) }, "observer o would have no healthy validator"},
		{"observer has an alias of another validator", func(c *stopCheck) { c.followAlias(new(protocol.ValidatorID(1))) }, ""},
		{"observer has an unknown validator", func(c *stopCheck) { c.followAlias(nil) }, "observer o would have no healthy validator"},
		{"one remaining validator lacks the shares", func(c *stopCheck) { c.statuses[1].Diagnosis.Beacon.LacksShares = true }, ""},
		{"only the stopped validator has the shares", func(c *stopCheck) {
			c.statuses[1].Diagnosis.Beacon.LacksShares, c.statuses[2].Diagnosis.Beacon.LacksShares = true, true
		}, "no remaining validator has the firm's beacon shares"},
		{"last ingress", func(c *stopCheck) { c.statuses[1].Problem, c.statuses[2].Problem = "down", "down" }, "no healthy validator would remain"},
		{"another firm's validator", func(c *stopCheck) { *c.statuses[2].Diagnosis.Validator = 4 }, "v2 to firm 1, expected one firm"},
		{"another firm's stopped validator", func(c *stopCheck) { *c.statuses[0].Diagnosis.Validator = 4 }, "25.0% of stake"},
		{"observer's last validator", func(c *stopCheck) { c.statuses[3].Diagnosis.Observer.Validators[1].Problem = "refused" }, "observer o would have no healthy validator"},
		{"last observer", func(c *stopCheck) { c.stopped = []*Node{{Host: "o"}} }, "no healthy observer would remain"},
		{"unhealthy last observer", func(c *stopCheck) { c.stopped, c.statuses[3].Problem = []*Node{{Host: "o"}}, "down" }, ""},
	} {
		check := newStopCheck()
		test.modify(check)
		if report := check.decide(); report.IsSafe != (test.expectedReason == "") || !strings.Contains(strings.Join(report.Reasons, "; "), test.expectedReason) {
			t.Errorf("%s: report is %+v, expected the reason %q", test.name, report, test.expectedReason)
		}
	}
}

func TestOnlyAVotingCurrentValidatorIsHealthy(t *testing.T) {
	for expected, modify := range map[string]func(*client.Diagnosis){
		"<nil>":                func(*client.Diagnosis) {},
		"does not vote. Cause": func(d *client.Diagnosis) { d.State, d.Causes = "recovering", []string{"Cause"} },
		"has found a fork":     func(d *client.Diagnosis) { d.State = stateForked },
		"applies no blocks":    func(d *client.Diagnosis) { d.IsAdvancing = false },
		"6 blocks behind":      func(d *client.Diagnosis) { d.LagBlocks = maxLagBlocks + 1 },
		"role validator":       func(d *client.Diagnosis) { d.Observer = new(wire.ObserverStatus) },
	} {
		diagnosis := &client.Diagnosis{Validator: new(protocol.ValidatorID), State: stateVoting, IsAdvancing: true}
		modify(diagnosis)
		if actual := fmt.Sprint(checkDiagnosis(RoleValidator, diagnosis)); !strings.Contains(actual, expected) {
			t.Errorf("problem is %q, expected %q", actual, expected)
		}
	}
}

func TestTwoNodesWithOneValidatorIDAreUnhealthy(t *testing.T) {
	statuses := newStopCheck().statuses
	*statuses[2].Diagnosis.Validator = 0
	markDuplicateValidators(statuses)
	if expected := "v0 and v2 both answer as validator 0"; statuses[0].Problem != expected || statuses[1].Problem != "" || statuses[2].Problem != expected {
		t.Errorf("problems are %q, %q and %q, expected %q for v0 and v2", statuses[0].Problem, statuses[1].Problem, statuses[2].Problem, expected)
	}
}
