package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newTestCoreWithSites has five sites of eight validators.
func newTestCoreWithSites() *Core {
	c, sites := newTestCore(40, 8), SitesChanged{Site: "london"}
	for _, other := range c.current[1:] {
		sites.Peers = append(sites.Peers, SitePeer{ID: other.id, Site: sites.Site})
	}
	c.Handle(0, sites)
	return c
}

func (c *Core) listUnusedRelays() (ids []protocol.ValidatorID) {
	c.now += busyMaintenanceInterval
	relays, _ := c.relays.selectRelays(4*len(c.current), 0, false)
	for _, other := range c.current[1:] {
		if !slices.Contains(relays, other) {
			ids = append(ids, other.id)
		}
	}
	return ids
}

func TestLostSiteIsAvoidedSoonerThanOneSilentRelay(t *testing.T) {
	c := newTestCoreWithSites()
	c.now += time.Second
	// Validator 31 and the last site relay nothing.
	for range 3 {
		for _, relay := range c.current[1:31] {
			c.relays.recordShard(relay, true)
		}
	}
	if actual, expected := c.listUnusedRelays(), []protocol.ValidatorID{32, 33, 34, 35, 36, 37, 38, 39}; !slices.Equal(actual, expected) {
		t.Errorf("relays %v get no shards, expected %v", actual, expected)
	}
}

func TestSuspectIsAvoidedAsARelayUntilItIsHeard(t *testing.T) {
	c := newTestCoreWithSites()
	c.handleMessage(8, &SuspectList{Suspects: []protocol.ValidatorID{9, 20}})
	if actual := c.listUnusedRelays(); !slices.Equal(actual, []protocol.ValidatorID{9}) {
		t.Errorf("relays %v get no shards, expected only the sibling of the list's sender", actual)
	}
	c.relays.recordShard(c.findPeer(9), true)
	c.handleMessage(8, &SuspectList{Suspects: []protocol.ValidatorID{9}})
	if actual := c.listUnusedRelays(); len(actual) > 0 {
		t.Errorf("relays %v get no shards after a repeated false suspicion, expected none", actual)
	}
}
