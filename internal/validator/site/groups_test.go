package site

import (
	"slices"
	"testing"
	"time"
)

func TestGroupHasAMajorityOfUnsuspectedDistributors(t *testing.T) {
	for name, test := range map[string]struct {
		statuses map[validatorID]Status
		lists    map[validatorID][]validatorID
		now      time.Duration
		expected []validatorID
	}{
		"healthy":              {expected: []validatorID{5, 6, 7, 8, 9}},
		"suspect and laggard":  {statuses: map[validatorID]Status{9: StatusUnsubscribed}, lists: map[validatorID][]validatorID{9: {6}}, expected: []validatorID{5, 7, 8}},
		"suspected majority":   {lists: map[validatorID][]validatorID{5: {6, 7, 8}}},
		"expired list":         {lists: map[validatorID][]validatorID{5: {6, 7, 8}}, now: time.Hour, expected: []validatorID{5, 6, 7, 8, 9}},
		"list of another site": {lists: map[validatorID][]validatorID{1: {6, 7, 8}}, expected: []validatorID{5, 6, 7, 8, 9}},
	} {
		// Validator 10 is a site of one.
		groups := newTestRouter(0, listTestPeers(11, 5), test.statuses, test.lists).ListGroups(test.now)
		if len(groups) != min(len(test.expected), 1) || len(groups) == 1 && (len(groups[0].Members) != 5 || !slices.Equal(groups[0].Distributors, test.expected)) {
			t.Errorf("%s: the groups are %v, expected the distributors %v", name, groups, test.expected)
		}
	}
}
