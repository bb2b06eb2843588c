package dataplane_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const honestSiblingID, faultySiblingID = validatorCount - 2, validatorCount - 1

// newSiteFixture has a Core with two siblings.
func newSiteFixture(t *testing.T) *fixture {
	f, snapshot := newFixture(t), newSnapshot()
	sites := dataplane.SitesChanged{Site: "london"}
	for _, id := range []protocol.ValidatorID{honestSiblingID, faultySiblingID} {
		snapshot.Validators[id].Firm, sites.Peers = 0, append(sites.Peers, dataplane.SitePeer{ID: id, Site: sites.Site})
	}
	f.handleEvent(dataplane.ValidatorsChanged{Snapshot: snapshot, IsMember: true})
	f.handleEvent(sites)
	return f
}

// receivePassedShard damages the shards of faultySiblingID.
func (f *fixture) receivePassedShard(from protocol.ValidatorID, shard erasure.Shard) {
	if from == faultySiblingID {
		shard.Data = bytes.Repeat([]byte{9}, len(shard.Data))
	}
	f.receiveBytes(from, dataplane.AppendMessage(nil, &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Hop: dataplane.HopWithinSite, Relay: relayID, Shard: shard}))
}

func TestShardThatASiblingDamagedIsRepairedAndCountsOnlyAgainstIt(t *testing.T) {
	f, codeword := newSiteFixture(t), newCodeword(1)
	f.receivePassedShard(honestSiblingID, codeword.GetShard(0))
	f.receivePassedShard(faultySiblingID, codeword.GetShard(1))
	if count := f.GetStatistics().InvalidShards; count != 0 {
		t.Errorf("InvalidShards is %d before the decoding, expected a deferred check", count)
	}
	f.receivePassedShard(honestSiblingID, codeword.GetShard(2))
	f.advanceTime(200 * time.Millisecond)
	if s := f.GetStatistics(); s.InvalidShards != 1 || s.InvalidBatches != 0 || s.DecodedBatches != 0 || !slices.Equal(s.Suspects, []protocol.ValidatorID{faultySiblingID}) {
		t.Fatalf("the suspects are %v with %+v, expected validator %d with one invalid shard and no batch", s.Suspects, s.Counters, faultySiblingID)
	}

	f.advanceTime(time.Second)
	if !slices.ContainsFunc(f.sent, func(send dataplane.Send) bool {
		request, isRequest := send.Message.(*dataplane.RepairRequest)
		return isRequest && send.To == relayID && request.Indexes == erasure.IndexSet{1 << 1}
	}) {
		t.Errorf("the messages are %+v, expected a request for shard 1", f.sent)
	}
	f.receiveShard(relayID, dataplane.KindRepaired, codeword.GetShard(1))
	if count := f.GetStatistics().DecodedBatches; count != 1 {
		t.Errorf("%d batches were decoded after the repair, expected 1", count)
	}

	// Its later shards are checked on arrival, so they displace no valid one.
	codeword = newCodeword(2)
	for index := range codeword.CountDataShards() {
		f.receivePassedShard(faultySiblingID, codeword.GetShard((index+1)%codeword.CountDataShards()))
		f.receivePassedShard(honestSiblingID, codeword.GetShard(index))
	}
	if count := f.GetStatistics().DecodedBatches; count != 2 {
		t.Errorf("%d batches were decoded, expected 2", count)
	}
}

// The requester would count a damaged shard against this validator.
func TestShardThatASiblingDamagedIsNotServed(t *testing.T) {
	f, codeword := newSiteFixture(t), newCodeword(1)
	f.receivePassedShard(honestSiblingID, codeword.GetShard(0))
	f.receivePassedShard(faultySiblingID, codeword.GetShard(1))
	f.handleEvent(&dataplane.MessageReceived{From: relayID, Message: &dataplane.RepairRequest{ID: codeword.ID, Indexes: erasure.IndexSet{0b111}}})
	if len(f.sent) != 1 || !codeword.Verify(&f.sent[0].Message.(*dataplane.ShardMessage).Shard) {
		t.Errorf("%d shards were served, expected only the valid one", len(f.sent))
	}
}

func TestShardThatASiblingDamagedIsNeitherRelayedNorPassed(t *testing.T) {
	for _, message := range []dataplane.ShardMessage{{Kind: dataplane.KindAssigned}, {Kind: dataplane.KindRelayed, Hop: dataplane.HopIntoSite}} {
		f, codeword := newSiteFixture(t), encodePayload(faultySiblingID, 1, make([]byte, 3000))
		f.receivePassedShard(honestSiblingID, codeword.GetShard(0))
		message.Shard = codeword.GetShard(1)
		message.Data[0] ^= 1
		f.receiveBytes(faultySiblingID, dataplane.AppendMessage(nil, &message))
		if count := f.GetStatistics().InvalidShards; count != 1 || f.relayedCount != 0 {
			t.Errorf("with kind %#x, %d shards were invalid and %d sent on, expected 1 and 0", message.Kind, count, f.relayedCount)
		}
	}
}
