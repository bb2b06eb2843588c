package site

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

type validatorID = protocol.ValidatorID

// listTestPeers returns sites of siteSize consecutive IDs, each of another firm and all with one name.
func listTestPeers(validatorCount, siteSize int) (peers []Peer) {
	for index := range validatorCount {
		peers = append(peers, Peer{ID: validatorID(index), Firm: protocol.FirmID(index / siteSize), Site: "london"})
	}
	return peers
}

func newTestRouter(self validatorID, peers []Peer, statuses map[validatorID]Status, lists map[validatorID][]validatorID) *Router {
	router := NewRouter(func(id validatorID) Status { return statuses[id] })
	router.SetPeers(self, peers)
	for sender, suspects := range lists {
		router.RecordSuspects(0, sender, SuspectList{Suspects: suspects})
	}
	router.UpdateRoutes(0)
	router.UpdateOwnSite(0)
	return router
}

// listDistributors returns the distinct distributors of 100 shards, and the number of direct copies.
func listDistributors(router *Router) (distinct []validatorID, directCount int) {
	for shardKey := range uint32(100) {
		distributors, direct := router.ListRecipients(shardKey)
		distinct, directCount = append(distinct, distributors...), directCount+len(direct)
	}
	return slices.Compact(slices.Sorted(slices.Values(distinct))), directCount
}

func TestEachSubscriberGetsOneCopyAndNoneThroughItsSuspects(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		peers, statuses, lists := make([]Peer, 24), make(map[validatorID]Status), make(map[validatorID][]validatorID)
		for index := range peers {
			id := validatorID(index)
			peers[index] = Peer{ID: id, Firm: protocol.FirmID(random.IntN(2)), Site: []string{"", "a", "a", "b"}[random.IntN(4)]}
			statuses[id] = []Status{StatusActive, StatusActive, StatusSilent, StatusUnsubscribed}[random.IntN(4)]
			for range random.IntN(2) * random.IntN(30) {
				lists[id] = append(lists[id], validatorID(random.IntN(len(peers)+2)))
			}
		}
		distributors, recipients := newTestRouter(0, peers, statuses, lists).ListRecipients(random.Uint32())
		for _, distributor := range distributors {
			passRecipients := newTestRouter(distributor, peers, statuses, lists).ListPassRecipients()
			if slices.ContainsFunc(passRecipients, func(id validatorID) bool { return slices.Contains(lists[id], distributor) }) {
				t.Fatalf("seed %d: validator %d passes a shard to %v, one of which suspects it", seed, distributor, passRecipients)
			}
			recipients = slices.Concat(recipients, passRecipients, []validatorID{distributor})
		}
		var expected []validatorID
		for _, peer := range peers[1:] {
			if statuses[peer.ID] != StatusUnsubscribed {
				expected = append(expected, peer.ID)
			}
		}
		slices.Sort(recipients)
		if !slices.Equal(recipients, expected) {
			t.Fatalf("seed %d: the shard reaches %v, expected %v", seed, recipients, expected)
		}
	}
}

func TestDistributorsOfASite(t *testing.T) {
	// Validator 5 is the relay, and a site of one with the other site's name.
	for name, test := range map[string]struct {
		statuses            map[validatorID]Status
		lists               map[validatorID][]validatorID
		expected            []validatorID
		expectedDirectCount int
	}{
		"all work":             {expected: []validatorID{0, 1, 2, 3, 4}},
		"one is a suspect":     {lists: map[validatorID][]validatorID{0: {3}}, expected: []validatorID{0, 1, 2, 4}},
		"one is unsubscribed":  {statuses: map[validatorID]Status{3: StatusUnsubscribed}, expected: []validatorID{0, 1, 2, 4}},
		"a foreign firm lists": {lists: map[validatorID][]validatorID{5: {0, 1}}, expected: []validatorID{0, 1, 2, 3, 4}},
		"one lists all others": {lists: map[validatorID][]validatorID{0: {1, 2, 3, 4}}, expected: []validatorID{0, 1, 2}, expectedDirectCount: 66},
		"most are dead": {
			statuses: map[validatorID]Status{2: StatusSilent, 3: StatusSilent, 4: StatusSilent},
			lists:    map[validatorID][]validatorID{0: {2, 3, 4}, 1: {2, 3, 4}}, expected: []validatorID{0, 1},
		},
	} {
		actual, directCount := listDistributors(newTestRouter(5, listTestPeers(6, 5), test.statuses, test.lists))
		if !slices.Equal(actual, test.expected) || directCount != test.expectedDirectCount {
			t.Errorf("%s: the distributors are %v with %d direct copies, expected %v with %d", name, actual, directCount, test.expected, test.expectedDirectCount)
		}
	}
}

func TestSuspectListIsReplacedOnlyByALaterOneAndExpires(t *testing.T) {
	router := newTestRouter(3, listTestPeers(4, 3), nil, nil)
	router.RecordSuspects(0, 0, SuspectList{Sequence: 2, Suspects: []validatorID{1}})
	router.RecordSuspects(0, 0, SuspectList{Sequence: 1})
	for now, expectedCount := range map[time.Duration]int{time.Second: 2, listLifetimeRenewals * minRenewalInterval: 3} {
		router.UpdateRoutes(now)
		if actual, _ := listDistributors(router); len(actual) != expectedCount {
			t.Errorf("at %v the distributors are %v, expected %d", now, actual, expectedCount)
		}
	}
}

func TestMembersAboveTheLimitAreSitesOfOne(t *testing.T) {
	router := newTestRouter(0, listTestPeers(MaxMembers+2, MaxMembers+2), nil, nil)
	if count := router.CountSites(); count != 3 || len(router.ListMembers(0)) != MaxMembers {
		t.Errorf("there are %d sites, the first with %d members, expected 3 and %d", count, len(router.ListMembers(0)), MaxMembers)
	}
}

func BenchmarkRouter(b *testing.B) {
	for _, deadCount := range []int{0, 2} {
		lists := make(map[validatorID][]validatorID)
		for id := range validatorID(2000) {
			for offset := range validatorID(deadCount) {
				lists[id] = append(lists[id], id/8*8+offset)
			}
		}
		router := newTestRouter(0, listTestPeers(2000, 8), nil, lists)
		b.Run(fmt.Sprintf("ListRecipients/dead_of_8=%d", deadCount), func(b *testing.B) {
			for shardKey := uint32(0); b.Loop(); shardKey++ {
				router.ListRecipients(shardKey)
			}
		})
		b.Run(fmt.Sprintf("UpdateRoutes/dead_of_8=%d", deadCount), func(b *testing.B) {
			for b.Loop() {
				router.UpdateRoutes(0)
			}
		})
	}
}
