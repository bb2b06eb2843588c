package transport

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Validators 1 to 3 are a site, whose distributor for key 0 is validator 1. The others have no site.
const siteOriginID, distributorID, siteMemberID, outsiderID = 0, 1, 2, 4

type siteFixture struct {
	t       *testing.T
	members []*manualTransport
	// received has "receiver<origin" for each delivered message, and latest is the last of those messages.
	received []string
	latest   []byte
}

func runSiteFixture(t *testing.T, test func(f *siteFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, peers, site := &siteFixture{t: t}, listTestPeers(outsiderID+1), []protocol.ValidatorID{1, 2, 3}
		for id := range protocol.ValidatorID(len(peers)) {
			member := newManualTransport(t, int(id), peers)
			for _, p := range member.ring {
				member.InstallSession(p.id, id, p.address, [32]byte{1<<id | 1<<p.id})
			}
			member.Handle(Consensus, func(from protocol.ValidatorID, message []byte) {
				f.received, f.latest = append(f.received, fmt.Sprintf("%d<%d", id, from)), slices.Clone(message)
			})
			member.nextMaintenance, member.lastMaintenance, member.scheduler.isFixed = never, never, true
			f.members = append(f.members, member)
		}
		for index, id := range site {
			f.members[id].SetSiblings(slices.Delete(slices.Clone(site), index, index+1))
		}
		f.members[siteOriginID].SetRemoteSites([]Site{{Members: site, Distributors: site}})
		test(f)
	})
}

// movePackets delivers what validator id has queued, and returns the distinct recipients.
func (f *siteFixture) movePackets(id protocol.ValidatorID) (recipients []int) {
	sender, packets := f.members[id], NewPackets(64)
	sender.scheduler.pacer = NewPacer(0)
	count, _ := sender.buildPackets(packets)
	for _, packet := range packets[:count] {
		recipient := int(packet.Address.Port() - firstTestPort)
		packet.Address, packet.ArrivalTime, recipients = sender.address, time.Now(), append(recipients, recipient)
		f.members[recipient].receivePackets(&f.members[recipient].inbound, packet)
	}
	return slices.Compact(slices.Sorted(slices.Values(recipients)))
}

func (f *siteFixture) expectReceived(expected ...string) {
	f.t.Helper()
	if slices.Sort(f.received); !slices.Equal(f.received, expected) {
		f.t.Errorf("the deliveries are %v, expected %v", f.received, expected)
	}
	f.received = nil
}

// expectBroadcast requires each validator to get a message of byteCount once, and the origin to send only to recipients.
func (f *siteFixture) expectBroadcast(byteCount int, options SiteBroadcast, recipients ...int) {
	f.t.Helper()
	message := slices.Repeat([]byte{7}, byteCount)
	f.members[siteOriginID].BroadcastThroughSites(message, options)
	if actual := f.movePackets(siteOriginID); !slices.Equal(actual, recipients) {
		f.t.Errorf("the origin sent %d bytes to %v, expected %v", byteCount, actual, recipients)
	}
	for id := range protocol.ValidatorID(outsiderID - 1) {
		f.movePackets(id + 1)
	}
	if f.expectReceived("1<0", "2<0", "3<0", "4<0"); !slices.Equal(f.latest, message) {
		f.t.Errorf("a message of %d bytes arrived as %.20x", byteCount, f.latest)
	}
}

func TestBroadcastEntersASiteOnceAndKeepsItsOrigin(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		f.expectBroadcast(300, SiteBroadcast{}, distributorID, outsiderID)
		f.expectBroadcast(300, SiteBroadcast{Key: 4, IsShuffled: true}, siteMemberID, outsiderID)
		f.expectBroadcast(MaxSiteMessageBytes, SiteBroadcast{}, distributorID, outsiderID)
		f.expectBroadcast(MaxSiteMessageBytes+1, SiteBroadcast{}, 1, 2, 3, outsiderID)

		// An unreachable member is no distributor, and gets its own copy.
		f.members[siteOriginID].findPeer(distributorID).hasFailedProbe = true
		f.expectBroadcast(300, SiteBroadcast{}, distributorID, siteMemberID, outsiderID)
	})
}

func TestSitesGetOneMessageThroughMembersAtDifferentIndexes(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		first, second := []protocol.ValidatorID{1, 2}, []protocol.ValidatorID{3, 4}
		f.members[siteOriginID].SetRemoteSites([]Site{{Members: first, Distributors: first}, {Members: second, Distributors: second}})
		f.members[siteOriginID].BroadcastThroughSites([]byte("vote"), SiteBroadcast{})
		if recipients := f.movePackets(siteOriginID); !slices.Equal(recipients, []int{1, 4}) {
			f.t.Errorf("the distributors are %v, expected validators 1 and 4", recipients)
		}
	})
}

func TestDistributorCannotForgeRedirectOrReplayAMessage(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		sendPass := func(to protocol.ValidatorID, pass []byte) {
			f.members[distributorID].Send(Consensus, to, pass)
			f.movePackets(distributorID)
		}
		message := []byte("vote")
		pass := append(f.members[siteOriginID].findPeer(siteMemberID).current.appendSeal([]byte{passMarker}, message, new(nonce)), message...)
		for offset := 1; offset < len(pass); offset++ {
			for bit := range 8 {
				altered := slices.Clone(pass)
				altered[offset] ^= 1 << bit
				sendPass(siteMemberID, altered)
			}
			sendPass(siteMemberID, pass[:offset])
		}
		sendPass(siteMemberID+1, pass)
		f.expectReceived()
		for range 2 {
			sendPass(siteMemberID, pass)
		}
		f.expectReceived("2<0")
	})
}

// buildEnvelope has entries without valid seals.
func buildEnvelope(messageBytes int, ids ...protocol.ValidatorID) []byte {
	envelope := []byte{envelopeMarker, byte(len(ids))}
	for _, id := range ids {
		envelope = append(envelope, []byte{1: byte(id), entryBytes - 1: 0}...)
	}
	return append(envelope, make([]byte, messageBytes)...)
}

func TestDistributorPassesOnlyToSiblingsAndIgnoresShortEnvelopes(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		envelope := buildEnvelope(1, siteOriginID, distributorID, siteMemberID, outsiderID, 200)
		for length := 1; length <= len(envelope); length++ {
			f.members[siteOriginID].Send(Consensus, distributorID, envelope[:length])
			f.movePackets(siteOriginID)
		}
		if recipients := f.movePackets(distributorID); !slices.Equal(recipients, []int{siteMemberID}) {
			t.Errorf("the distributor sent to %v, expected validator %d", recipients, siteMemberID)
		}
		f.expectReceived("1<0")
	})
}

func TestOneOriginCannotFillADistributorsLinkOrQueue(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		const messageBytes = 1000
		distributor, envelope := f.members[distributorID], buildEnvelope(messageBytes, slices.Repeat([]protocol.ValidatorID{siteMemberID}, 16)...)
		sendFlood := func(from protocol.ValidatorID, onEnvelope func()) {
			for range 250 {
				f.members[from].Send(Consensus, distributorID, envelope)
				f.movePackets(from)
				onEnvelope()
				time.Sleep(4 * time.Millisecond)
			}
		}
		sendFlood(outsiderID, func() { f.movePackets(distributorID) })
		if count, limit := distributor.GetStats().SentPasses, uint64((passBytesPerSecond/outsiderID+4*MaxSiteMessageBytes)/messageBytes); count > limit {
			t.Errorf("%d copies were passed in a second, expected at most %d", count, limit)
		}
		f.received = nil
		f.expectBroadcast(300, SiteBroadcast{}, distributorID, outsiderID)

		sendFlood(outsiderID, func() {})
		if byteCount := distributor.GetQueuedBytes(Consensus); byteCount > maxPassQueueBytes+2*messageBytes {
			t.Errorf("%d bytes wait for one sibling, expected about %d", byteCount, maxPassQueueBytes)
		}
	})
}

func TestPassesCountAgainstTheirOriginsLimitAndNotTheDistributors(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		message, burst := []byte("vote"), inboundLimits[Consensus].burst
		for _, origin := range []int{siteOriginID, outsiderID} {
			f.received = nil
			for range burst + 10 {
				seal := f.members[origin].findPeer(siteMemberID).current.appendSeal([]byte{passMarker}, message, new(nonce))
				f.members[distributorID].Send(Consensus, siteMemberID, append(seal, message...))
				f.movePackets(distributorID)
			}
			if len(f.received) != burst {
				t.Errorf("%d messages of validator %d arrived, expected %d", len(f.received), origin, burst)
			}
		}
	})
}

// Each origin's budget admits many short passes, so a few faulty ones together exceed any limit for the distributor.
func TestPassesOfFaultyOriginsDisplaceNoOtherMessage(t *testing.T) {
	runSiteFixture(t, func(f *siteFixture) {
		distributor := f.members[distributorID]
		envelope := buildEnvelope(1, slices.Repeat([]protocol.ValidatorID{siteMemberID}, maxEnvelopeEntries)...)
		for distributor.GetStats().SentPasses <= uint64(inboundLimits[Data].burst) {
			distributor.findPeer(outsiderID).passDebt = 0 // the budget of another origin
			f.members[outsiderID].Send(Consensus, distributorID, envelope)
			f.movePackets(outsiderID)
			f.movePackets(distributorID)
		}
		f.received = nil
		distributor.Send(Consensus, siteMemberID, []byte("vote"))
		f.movePackets(distributorID)
		f.expectReceived("2<1")
		f.expectBroadcast(300, SiteBroadcast{}, distributorID, outsiderID)
	})
}

func TestOwnMessagesOfASiblingHaveTheLimitOfConsensus(t *testing.T) {
	for _, byteCount := range []int{0, 4, MaxPayload + 1} {
		runSiteFixture(t, func(f *siteFixture) {
			burst := inboundLimits[Consensus].burst
			for range burst + 10 {
				f.members[distributorID].Send(Consensus, siteMemberID, make([]byte, byteCount))
				f.movePackets(distributorID)
			}
			if len(f.received) != burst {
				t.Errorf("%d messages of %d bytes arrived, expected %d", len(f.received), byteCount, burst)
			}
		})
	}
}
