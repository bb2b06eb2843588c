package dataplane_test

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Firms 0 and 1 each have one site of siteSize validators, and the other validators have no site. Validator
// siteSenderID has no Core: the network assigns its shards to the validators without a site. Site 0 is observed.
const (
	siteSize, siteValidatorCount = 4, 13
	siteSenderID, faultyID       = siteValidatorCount - 1, 1
	siteBatchInterval            = 20 * time.Millisecond
	siteDataShards, siteShards   = 40, 44
	lanDelay, wanDelay           = time.Millisecond, 40 * time.Millisecond
)

// markedCodeword rejects a shard that has a proof.
type markedCodeword struct{ erasure.Header }

func (markedCodeword) Verify(shard *erasure.Shard) bool        { return len(shard.Proof) == 0 }
func (c markedCodeword) Add(shard *erasure.Shard) bool         { return c.Verify(shard) }
func (c markedCodeword) AddDeferred(shard *erasure.Shard) bool { return c.Verify(shard) }
func (markedCodeword) ProveShard(int) bool                     { return true }
func (c markedCodeword) GetShard(index int) erasure.Shard {
	return erasure.Shard{Header: c.Header, Index: index}
}

type sitePacket struct {
	from, to protocol.ValidatorID
	message  dataplane.Message
	delay    time.Duration
}

// siteNetwork runs Cores in steps of a millisecond. Unless allowsRepair, a batch arrives only by the broadcast.
type siteNetwork struct {
	now, loadStart time.Duration
	// timerDelay is the lateness that each Tick reports.
	timerDelay   time.Duration
	cores        []*dataplane.Core
	inTransit    map[time.Duration][]sitePacket
	allowsRepair bool
	// fetches has the FetchBatch actions of each validator.
	fetches [siteValidatorCount][]dataplane.FetchBatch
	// filter may change a packet, and drops it by returning false.
	filter func(*sitePacket) bool
	// uplinkShardCount counts the shards that enter site 0, and decodedCounts each validator's batches.
	uplinkShardCount int
	decodedCounts    [siteValidatorCount]int
}

func getTestFirm(id protocol.ValidatorID) protocol.FirmID {
	if id < 2*siteSize {
		return protocol.FirmID(id / siteSize)
	}
	return protocol.FirmID(id)
}

// newSiteNetwork passes what viewer knows of each peer to editPeer, unless that is nil.
func newSiteNetwork(editPeer func(viewer protocol.ValidatorID, peer *dataplane.SitePeer)) *siteNetwork {
	n := &siteNetwork{inTransit: make(map[time.Duration][]sitePacket), filter: func(*sitePacket) bool { return true }}
	snapshot, names := new(protocol.Snapshot), make([]string, siteValidatorCount)
	for id := range protocol.ValidatorID(siteValidatorCount) {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: id, Firm: getTestFirm(id), Stake: 100})
		if id < 2*siteSize {
			names[id] = "london"
		}
	}
	for self := range protocol.ValidatorID(siteSenderID) {
		n.cores = append(n.cores, dataplane.New(dataplane.Config{
			OpenCodeword: func(_ *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
				return markedCodeword{shard.Header}
			},
			WorkerCount: 2, FirstSequence: 1, Head: dataplane.BlockApplied{RoundInterval: time.Minute, NextLimits: testLimits}, Random: rand.New(rand.NewPCG(1, uint64(self))),
		}, 0))
		sites := dataplane.SitesChanged{Site: names[self]}
		for id := range protocol.ValidatorID(siteValidatorCount) {
			peer := dataplane.SitePeer{ID: id, Site: names[id]}
			if editPeer != nil {
				editPeer(self, &peer)
			}
			if id != self {
				sites.Peers = append(sites.Peers, peer)
			}
		}
		n.handleEvent(self, dataplane.ValidatorsChanged{Snapshot: snapshot, Self: self, IsMember: true})
		n.handleEvent(self, sites)
	}
	return n
}

func (n *siteNetwork) sendPacket(from, to protocol.ValidatorID, message dataplane.Message) {
	packet := sitePacket{from: from, to: to, message: message, delay: wanDelay}
	if getTestFirm(from) == getTestFirm(to) {
		packet.delay = lanDelay
	}
	if to >= siteSenderID || to == from || !n.filter(&packet) {
		return
	}
	if _, isShard := message.(*dataplane.ShardMessage); isShard && to < siteSize && from >= siteSize {
		n.uplinkShardCount++
	}
	n.inTransit[n.now+packet.delay] = append(n.inTransit[n.now+packet.delay], packet)
}

func (n *siteNetwork) handleEvent(id protocol.ValidatorID, event dataplane.Event) {
	var jobs []*dataplane.ValidateBatch
	for _, action := range n.cores[id].Handle(n.now, event) {
		switch action := action.(type) {
		case dataplane.Send:
			if n.allowsRepair {
				n.sendPacket(id, action.To, action.Message)
			}
		case dataplane.FetchBatch:
			n.fetches[id] = append(n.fetches[id], action)
		case dataplane.Multicast:
			for _, to := range action.To {
				n.sendPacket(id, to, action.Message)
			}
		case dataplane.Broadcast:
			for to := range protocol.ValidatorID(siteValidatorCount) {
				n.sendPacket(id, to, action.Message)
			}
		case *dataplane.ValidateBatch:
			jobs = append(jobs, action)
		}
	}
	for _, job := range jobs {
		n.decodedCounts[id]++
		batch := &dataplane.Batch{ByteCount: 1}
		binary.BigEndian.PutUint64(batch.Hash[:], job.HashPrefix)
		if job.Codeword == nil {
			batch = describeBatch(job.Encoded)
		}
		n.handleEvent(id, dataplane.BatchValidated{Job: job, Batch: batch, HasNewTransfer: true})
	}
}

func (n *siteNetwork) assignShards() {
	sequence := uint64(n.now.Microseconds())
	header := erasure.Header{
		ID: erasure.ID{Batcher: siteSenderID, Sequence: sequence}, HashPrefix: sequence / 7,
		Length: siteDataShards * erasure.MaxPayloadBytes / 128, ShardCount: siteShards,
	}
	for index := range siteShards {
		relay := protocol.ValidatorID(2*siteSize + index/3%(siteSenderID-2*siteSize))
		n.sendPacket(siteSenderID, relay, &dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: erasure.Shard{Header: header, Index: index}})
	}
}

func (n *siteNetwork) advanceTime(duration time.Duration) {
	for range duration / time.Millisecond {
		n.now += time.Millisecond
		if n.now%siteBatchInterval == 0 && n.now >= n.loadStart {
			n.assignShards()
		}
		for _, packet := range n.inTransit[n.now] {
			n.handleEvent(packet.to, &dataplane.MessageReceived{From: packet.from, Message: packet.message})
		}
		delete(n.inTransit, n.now)
		for id, core := range n.cores {
			if core.GetDeadline() <= n.now {
				n.handleEvent(protocol.ValidatorID(id), dataplane.Tick{Delay: n.timerDelay})
			}
		}
	}
}

// requireDelivery runs for 2 s. Each validator but those of excluded must get every batch, with at most maxCopies of
// each shard on the uplink of site 0.
func (n *siteNetwork) requireDelivery(t *testing.T, maxCopies float64, excluded ...protocol.ValidatorID) {
	t.Helper()
	const batchCount = int(2 * time.Second / siteBatchInterval)
	n.uplinkShardCount, n.decodedCounts = 0, [siteValidatorCount]int{}
	n.advanceTime(2 * time.Second)
	for id := range protocol.ValidatorID(siteSenderID) {
		if count := n.decodedCounts[id]; count < batchCount && !slices.Contains(excluded, id) {
			t.Errorf("validator %d got %d of %d batches", id, count, batchCount)
		}
	}
	if copies := float64(n.uplinkShardCount) / float64(batchCount*siteShards); copies > maxCopies {
		t.Errorf("each shard entered the site %.2f times, expected at most %.2f", copies, maxCopies)
	}
}

func (n *siteNetwork) requireNoSuspects(t *testing.T, ids ...protocol.ValidatorID) {
	t.Helper()
	for _, id := range ids {
		if statistics := n.cores[id].GetStatistics(); len(statistics.Suspects) > 0 {
			t.Errorf("validator %d suspects %v, expected nobody", id, statistics.Suspects)
		}
	}
}

func findPassedShard(packet *sitePacket) *dataplane.ShardMessage {
	if shard, isShard := packet.message.(*dataplane.ShardMessage); isShard && shard.Hop == dataplane.HopWithinSite && packet.from == faultyID {
		return shard
	}
	return nil
}

func TestEachShardEntersASiteOnce(t *testing.T) {
	n := newSiteNetwork(nil)
	n.advanceTime(time.Second)
	n.requireDelivery(t, 1)
	for id, core := range n.cores {
		if count := core.GetStatistics().SuspectLists; count > 0 {
			t.Errorf("validator %d sent %d suspect lists, expected none", id, count)
		}
	}
}

func TestFaultySiblingIsLeftOutAndReturns(t *testing.T) {
	for name, test := range map[string]struct {
		filter        func(*sitePacket) bool
		exclusionTime time.Duration
	}{
		"dead":        {func(p *sitePacket) bool { return p.from != faultyID }, time.Second},
		"withholding": {func(p *sitePacket) bool { return findPassedShard(p) == nil }, 1500 * time.Millisecond},
		"slow": {func(p *sitePacket) bool {
			if p.from == faultyID {
				p.delay += 250 * time.Millisecond
			}
			return true
		}, 1500 * time.Millisecond},
		"damaging": {func(p *sitePacket) bool {
			if shard := findPassedShard(p); shard != nil && shard.Index%3 == 0 {
				damaged := *shard
				damaged.Proof, p.message = []byte{1}, &damaged
			}
			return true
		}, 500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newSiteNetwork(nil)
			n.advanceTime(time.Second)
			usualFilter := n.filter
			n.filter = test.filter
			n.advanceTime(test.exclusionTime)
			if suspects := n.cores[0].GetStatistics().Suspects; !slices.Equal(suspects, []protocol.ValidatorID{faultyID}) {
				t.Errorf("the suspects are %v, expected validator %d", suspects, faultyID)
			}
			n.requireDelivery(t, 1, faultyID)
			n.requireNoSuspects(t, faultyID, siteSize)

			n.filter = usualFilter
			n.advanceTime(4 * time.Second)
			passedCount := n.cores[faultyID].GetStatistics().PassedShards
			n.requireDelivery(t, 1)
			n.requireNoSuspects(t, 0, 1, 2, 3)
			if n.cores[faultyID].GetStatistics().PassedShards == passedCount {
				t.Error("the recovered sibling passes no shards on")
			}
		})
	}
}

func TestLastRunningMemberOfASiteGetsEveryShard(t *testing.T) {
	n := newSiteNetwork(nil)
	n.filter = func(p *sitePacket) bool { return p.from == 0 || p.from >= siteSize }
	n.advanceTime(time.Second)
	n.requireDelivery(t, 2, 1, 2, 3)
}

func TestWithholdingSiblingThatSecretlyListsTheOthersIsLeftOut(t *testing.T) {
	n := newSiteNetwork(nil)
	n.filter = func(p *sitePacket) bool { return findPassedShard(p) == nil }
	for relay := range protocol.ValidatorID(siteSenderID - siteSize) {
		n.sendPacket(faultyID, siteSize+relay, &dataplane.SuspectList{Sequence: 1 << 62, Suspects: []protocol.ValidatorID{0, 2, 3}})
	}
	n.advanceTime(2 * time.Second)
	n.requireDelivery(t, 3, faultyID)
}

func TestMisconfiguredSiblingGetsItsOwnCopy(t *testing.T) {
	for name, edit := range map[string]func(*dataplane.SitePeer){
		"on another LAN":    func(peer *dataplane.SitePeer) { peer.IsRemote = true },
		"behind a firewall": func(peer *dataplane.SitePeer) { peer.Site, peer.IsUnknown = "", true },
	} {
		t.Run(name, func(t *testing.T) {
			isBetweenSiblings := func(first, second protocol.ValidatorID) bool {
				return max(first, second) < siteSize && (first == faultyID) != (second == faultyID)
			}
			n := newSiteNetwork(func(viewer protocol.ValidatorID, peer *dataplane.SitePeer) {
				if isBetweenSiblings(viewer, peer.ID) {
					edit(peer)
				}
			})
			n.filter = func(p *sitePacket) bool { return findPassedShard(p) == nil && !isBetweenSiblings(p.from, p.to) }
			n.loadStart = 5500 * time.Millisecond
			n.advanceTime(6 * time.Second)
			n.requireDelivery(t, 2)
		})
	}
}

func TestForeignFirmCannotJoinOrSteerASite(t *testing.T) {
	const foreignID = 2 * siteSize
	n := newSiteNetwork(func(_ protocol.ValidatorID, peer *dataplane.SitePeer) {
		if peer.ID == foreignID {
			peer.Site = "london"
		}
	})
	n.handleEvent(foreignID+1, &dataplane.MessageReceived{From: foreignID, Message: &dataplane.SuspectList{Suspects: []protocol.ValidatorID{0, 1, 2, 3}}})
	n.advanceTime(time.Second)
	n.requireDelivery(t, 1)

	header := erasure.Header{ID: erasure.ID{Batcher: siteSenderID, Sequence: uint64(n.now.Microseconds()) + 1}, Length: 1, ShardCount: 2}
	decodedCount := n.decodedCounts[0]
	n.handleEvent(0, &dataplane.MessageReceived{From: foreignID, Message: &dataplane.ShardMessage{
		Kind: dataplane.KindRelayed, Hop: dataplane.HopWithinSite, Relay: foreignID + 1, Shard: erasure.Shard{Header: header},
	}})
	if n.decodedCounts[0] != decodedCount {
		t.Error("a validator of another firm passed a shard on in another relay's name")
	}
}

func TestDistributorIsNotBlamedForARelaysDamagedShards(t *testing.T) {
	n := newSiteNetwork(nil)
	n.filter = func(p *sitePacket) bool {
		if shard, isShard := p.message.(*dataplane.ShardMessage); isShard && shard.Hop == dataplane.HopIntoSite && p.to == faultyID && shard.Index/3 == 13 {
			damaged := *shard
			damaged.Proof, p.message = []byte{1}, &damaged
		}
		return true
	}
	n.advanceTime(time.Second)
	n.requireDelivery(t, 1)
	n.requireNoSuspects(t, 0, 1, 2, 3)
	if own, sibling := n.cores[faultyID].GetStatistics().InvalidShards, n.cores[0].GetStatistics().InvalidShards; own == 0 || sibling > 0 {
		t.Errorf("the distributor got %d invalid shards and its sibling %d, expected some and none", own, sibling)
	}
}

func TestSiteRepairsALossOnItsUplinkOnce(t *testing.T) {
	n := newSiteNetwork(nil)
	n.allowsRepair = true
	n.filter = func(p *sitePacket) bool {
		shard, isShard := p.message.(*dataplane.ShardMessage)
		return !isShard || shard.Hop != dataplane.HopIntoSite || p.to >= siteSize || shard.Index >= siteShards/2
	}
	n.advanceTime(3 * time.Second)
	n.requireDelivery(t, 1)
}

func TestSiteFetchesARequiredBatchOnceEvenIfItsFirstMemberFails(t *testing.T) {
	n := newSiteNetwork(nil)
	n.allowsRepair, n.loadStart = true, time.Hour
	payload := []byte("batch")
	batch := describeBatch(payload)
	listFetchers := func() (ids []protocol.ValidatorID) {
		for id := range protocol.ValidatorID(siteSize) {
			if len(n.fetches[id]) > 0 && n.fetches[id][0].Holders[0] == siteSenderID {
				ids = append(ids, id)
			}
		}
		return ids
	}
	for id := range protocol.ValidatorID(siteSize) {
		n.handleEvent(id, dataplane.BatchRequired{Hash: batch.Hash, Holders: []protocol.ValidatorID{siteSenderID}})
	}
	n.advanceTime(500 * time.Millisecond)
	firstFetchers := listFetchers()
	n.advanceTime(time.Second)
	fetchers := listFetchers()
	if len(firstFetchers) != 1 || len(fetchers) != 2 {
		t.Fatalf("%v and then %v fetch from outside the site, expected one validator and then two", firstFetchers, fetchers)
	}
	n.handleEvent(fetchers[0], dataplane.BatchFetched{Hash: batch.Hash, Encoded: payload})
	n.advanceTime(2 * lanDelay)
	for id := range protocol.ValidatorID(siteSize) {
		if !slices.Contains(fetchers, id) && (len(n.fetches[id]) != 1 || n.fetches[id][0].Holders[0] != fetchers[0]) {
			t.Errorf("validator %d has the fetches %v, expected one from validator %d", id, n.fetches[id], fetchers[0])
		}
	}
}

func TestBatchThatASiblingHoldsIsFetchedFromItAtOnce(t *testing.T) {
	n := newSiteNetwork(nil)
	n.allowsRepair, n.loadStart = true, time.Hour
	payload := []byte("batch")
	required := dataplane.BatchRequired{Hash: describeBatch(payload).Hash, Holders: []protocol.ValidatorID{siteSenderID}}
	holder := protocol.ValidatorID(dataplane.GetHashPrefix(required.Hash) % siteSize)
	n.handleEvent(holder, required)
	n.handleEvent(holder, dataplane.BatchFetched{Hash: required.Hash, Encoded: payload})
	n.advanceTime(time.Second)
	other := (holder + 1) % siteSize
	n.handleEvent(other, required)
	n.advanceTime(2 * lanDelay)
	if fetches := n.fetches[other]; len(fetches) != 1 || fetches[0].Holders[0] != holder {
		t.Errorf("the fetches are %v, expected one from validator %d", fetches, holder)
	}
}

func TestSiteMessagesFitOneDatagramAndAreDecoded(t *testing.T) {
	payload := make([]byte, erasure.MaxPayloadBytes)
	shard := encodePayload(batcherID, 1, payload).GetShard(3)
	var decoder dataplane.Decoder
	for _, expected := range []dataplane.Message{
		&dataplane.ShardMessage{Kind: dataplane.KindRepaired, Hop: dataplane.HopWithinSite, Relay: 300, Shard: shard},
		&dataplane.ShardMessage{Kind: dataplane.KindRelayed, Hop: dataplane.HopIntoSite, Shard: shard},
		&dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: shard},
		&dataplane.SuspectList{Sequence: 9, Suspects: make([]protocol.ValidatorID, site.MaxMembers)},
		new(dataplane.Heartbeat), &dataplane.BatchNotice{Hash: protocol.Hash{1}, IsHeld: true},
	} {
		encoded := dataplane.AppendMessage(nil, expected)
		if actual := require.Value(decoder.Decode(encoded)); !reflect.DeepEqual(actual, expected) || len(encoded) > transport.MaxPayload {
			t.Errorf("a %T of %d bytes is decoded as %+.40v", expected, len(encoded), actual)
		}
	}
	assignment := dataplane.AppendMessage(nil, &dataplane.ShardMessage{Kind: dataplane.KindAssigned, Hop: dataplane.HopWithinSite, Shard: shard})
	for _, invalid := range [][]byte{assignment, assignment[:1], assignment[:3], assignment[:4], {byte(dataplane.KindIntoSite)}} {
		if _, err := decoder.Decode(invalid); err == nil {
			t.Errorf("%.8x is decoded, expected an error", invalid)
		}
	}
}

// Each passed shard costs the distributor a copy for each sibling, so one relay could otherwise fill its link.
func TestDistributorPassesABoundedShareOfOneRelaysShards(t *testing.T) {
	const memberCount, firmSize, batchCount = 480, 32, 100
	const faultyRelayID, honestRelayID, senderID = 100, 200, 300
	core := dataplane.New(dataplane.Config{
		OpenCodeword: func(_ *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
			return markedCodeword{shard.Header}
		},
		FirstSequence: 1, Head: dataplane.BlockApplied{RoundInterval: time.Minute, NextLimits: testLimits}, Random: rand.New(rand.NewPCG(1, 2)),
	}, 0)
	snapshot, sites := new(protocol.Snapshot), dataplane.SitesChanged{Site: "london"}
	for id := range protocol.ValidatorID(memberCount) {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: id, Firm: protocol.FirmID(id / firmSize), Stake: 100})
		sites.Peers = append(sites.Peers, dataplane.SitePeer{ID: id, Site: sites.Site})
	}
	core.Handle(0, dataplane.ValidatorsChanged{Snapshot: snapshot, IsMember: true})
	core.Handle(0, sites)

	passedCounts := make(map[protocol.ValidatorID]uint64)
	for batchIndex := range uint64(batchCount) {
		now := time.Duration(batchIndex) * 5 * time.Millisecond
		header := erasure.Header{
			ID: erasure.ID{Batcher: senderID, Sequence: batchIndex + 1}, HashPrefix: batchIndex,
			Length: siteDataShards * erasure.MaxPayloadBytes / 128, ShardCount: siteShards,
		}
		for index := range siteShards {
			relay := protocol.ValidatorID(faultyRelayID)
			if index == 0 && batchIndex%10 == 0 {
				relay = honestRelayID
			}
			earlierCount := core.GetStatistics().PassedShards
			message := &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Hop: dataplane.HopIntoSite, Shard: erasure.Shard{Header: header, Index: index}}
			core.Handle(now, &dataplane.MessageReceived{From: relay, Message: message})
			passedCounts[relay] += core.GetStatistics().PassedShards - earlierCount
		}
	}
	if count, limit := passedCounts[faultyRelayID], uint64(batchCount*siteShards/firmSize); count > limit {
		t.Errorf("%d shards of the faulty relay were passed, expected at most %d", count, limit)
	}
	if count, expected := passedCounts[honestRelayID], uint64(batchCount/10); count != expected {
		t.Errorf("%d shards of the honest relay were passed, expected %d", count, expected)
	}
}

func TestValidatorWithoutSiblingsCountsNoPassedShard(t *testing.T) {
	f := newFixture(t)
	message := &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Hop: dataplane.HopIntoSite, Shard: newCodeword(1).GetShard(0)}
	f.receiveBytes(relayID, dataplane.AppendMessage(nil, message))
	if count := f.GetStatistics().PassedShards; count != 0 {
		t.Errorf("PassedShards is %d, expected 0", count)
	}
}
