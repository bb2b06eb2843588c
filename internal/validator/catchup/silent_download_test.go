package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRefusedFetchesContinueAfterTheirRetriesGetNoReply(t *testing.T) {
	for _, fetchCount := range []int{1, maxHintDownloads, 50} {
		s := newSimulation(wanConfig)
		n, peers := s.nodes[0], s.nodes[1:]
		for _, peer := range peers {
			peer.lacksHistory = true
		}
		haveArrived := n.requestBatches(fetchCount, Request{}, peers)
		s.runUntil(3*time.Second, nil)
		for _, peer := range peers {
			peer.isDead, peer.lacksHistory = true, false
		}
		s.runUntil(20*time.Second, nil)
		for _, peer := range peers {
			peer.isDead = false
		}
		if s.runUntil(40*time.Second, haveArrived); !haveArrived() {
			t.Errorf("%d fetches are incomplete 20 s after the outage", fetchCount)
		}
	}
}

// isolatedHost lists no peer, so that a fetch can ask only its hints.
type isolatedHost struct {
	Host
	isReachable bool
}

func (*isolatedHost) ListPeers() []protocol.ValidatorID { return nil }

func (h *isolatedHost) GetPeerStatus(protocol.ValidatorID) PeerStatus {
	return PeerStatus{IsReachable: h.isReachable}
}

func TestBoundedFetchWithASilentDownloadFailsIfNoPeerMayBeAsked(t *testing.T) {
	host := &isolatedHost{Host: newSimulation(wanConfig).nodes[0], isReachable: true}
	core := NewCore(Config{Host: host, Random: rand.New(rand.NewPCG(1, 1))})
	core.Handle(0, FetchRequested{1, Request{Kind: KindHeadBlock, Hints: []protocol.ValidatorID{1}, MaxAttempts: repairAttempts}})
	if count := core.GetStatistics().SentRequests; count != 1 {
		t.Fatalf("%d requests, expected 1", count)
	}
	for host.isReachable = false; core.GetDeadline() < time.Minute; {
		if slices.Contains(core.Handle(core.GetDeadline(), TimerExpired{}), Action(FailFetch{1})) {
			return
		}
	}
	t.Error("the fetch did not fail within a minute")
}
