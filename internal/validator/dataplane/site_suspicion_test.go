package dataplane_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// addIdleValidators gives the suspect lists of site 0 the rate limit and the lifetime of a network of validatorCount. The relays
// know the added validators only as followers, because a snapshot of that size would limit each relay's share of the shards.
func (n *siteNetwork) addIdleValidators(validatorCount protocol.ValidatorID) {
	snapshot, sites := new(protocol.Snapshot), dataplane.SitesChanged{}
	for id := range validatorCount {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: id, Firm: getTestFirm(min(id, siteSenderID)), Stake: 100})
		sites.Peers = append(sites.Peers, dataplane.SitePeer{ID: id})
		if id < 2*siteSize {
			sites.Peers[id].Site = "london"
		}
	}
	for self := range protocol.ValidatorID(siteSize) {
		n.handleEvent(self, dataplane.ValidatorsChanged{Snapshot: snapshot, Self: self, IsMember: true})
	}
	for relay := protocol.ValidatorID(2 * siteSize); relay < siteSenderID; relay++ {
		n.handleEvent(relay, sites)
	}
}

// A listed sibling passes nothing to its accuser until the withdrawal is published, which the rate limit delays by seconds.
func TestSiblingIsNotSuspectedAgainWhileItsWithdrawalIsUnpublished(t *testing.T) {
	t.Parallel()
	n := newSiteNetwork(nil)
	n.addIdleValidators(2000)
	n.advanceTime(time.Second)
	for lastSilentID := range protocol.ValidatorID(siteSize) {
		n.filter = func(p *sitePacket) bool { return p.to >= siteSize || p.from > lastSilentID }
		n.advanceTime(800 * time.Millisecond)
	}
	n.filter = func(*sitePacket) bool { return true }
	n.advanceTime(12 * time.Second)
	n.requireDelivery(t, 1)
	n.requireNoSuspects(t, 0, 1, 2, 3)
}

func TestSuspectThatASiblingHasListedIsPublishedOnlyIfItStaysSilent(t *testing.T) {
	t.Parallel()
	const accuserID = 2
	n := newSiteNetwork(nil)
	n.loadStart = time.Hour
	n.addIdleValidators(2000)
	n.filter = func(p *sitePacket) bool { return p.from != faultyID }
	n.sendPacket(accuserID, 0, &dataplane.SuspectList{Sequence: 1 << 62, Suspects: []protocol.ValidatorID{faultyID}})
	n.advanceTime(2 * time.Second)
	if statistics := n.cores[0].GetStatistics(); len(statistics.Suspects) != 1 || statistics.SuspectLists != 0 {
		t.Errorf("after 2 s it has the suspects %v and sent %d lists, expected one suspect and no list", statistics.Suspects, statistics.SuspectLists)
	}
	n.advanceTime(3 * time.Second)
	if count := n.cores[0].GetStatistics().SuspectLists; count != 1 {
		t.Errorf("after 5 s it sent %d lists, expected 1", count)
	}
}

func TestSiteThatIsShortOfCPUTimeGetsNoCopiesAndStillOmitsADeadMember(t *testing.T) {
	t.Parallel()
	n := newSiteNetwork(nil)
	n.timerDelay = 10 * time.Millisecond
	delayPass := func(p *sitePacket) bool {
		if _, isShard := p.message.(*dataplane.ShardMessage); isShard && p.delay == lanDelay {
			p.delay += 250 * time.Millisecond
		}
		return true
	}
	n.advanceTime(time.Second)
	n.filter = delayPass
	n.advanceTime(2 * time.Second)
	n.requireDelivery(t, 1)

	n.filter = func(p *sitePacket) bool { return p.from != faultyID && delayPass(p) }
	n.advanceTime(2 * time.Second)
	n.requireDelivery(t, 1, faultyID)
}
