package dataplane_test

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSiteGroupsFollowASuspectListAtOnce(t *testing.T) {
	n := newSiteNetwork(nil)
	expectDistributors := func(expected ...protocol.ValidatorID) {
		t.Helper()
		if groups := n.cores[siteSize].ListSiteGroups(); len(groups) != 1 || !slices.Equal(groups[0].Distributors, expected) {
			t.Errorf("the groups are %v, expected one with the distributors %v", groups, expected)
		}
	}
	expectDistributors(0, 1, 2, 3)
	n.handleEvent(siteSize, &dataplane.MessageReceived{From: 0, Message: &dataplane.SuspectList{Suspects: []protocol.ValidatorID{faultyID}}})
	expectDistributors(0, 2, 3)
}
