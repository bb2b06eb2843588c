package dataplane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/dataplane"
)

// A full uplink queue drops all shards of a batch, because they are sent together.
func TestBroadcastWithoutAnyEchoIsReassignedOnceALaterOneHasEchoes(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(2 * time.Second)
	listShards := func(kind dataplane.Kind, sequence uint64) []dataplane.Send {
		return slices.DeleteFunc(slices.Clone(f.sent), func(send dataplane.Send) bool {
			shard, isShard := send.Message.(*dataplane.ShardMessage)
			return !isShard || shard.Kind != kind || shard.Sequence != sequence
		})
	}
	for index := range 2 {
		f.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction(slices.Repeat([]byte{byte(index)}, 60_000))})
		f.advanceTime(200 * time.Millisecond)
	}
	if f.advanceTime(2 * time.Second); len(listShards(dataplane.KindReassigned, 1)) > 0 {
		t.Fatal("shards were reassigned while every echo might be queued")
	}
	for _, send := range listShards(dataplane.KindAssigned, 2) {
		f.receiveShard(send.To, dataplane.KindRelayed, send.Message.(*dataplane.ShardMessage).Shard)
	}
	f.advanceTime(time.Second)
	if count, expected := len(listShards(dataplane.KindReassigned, 1)), len(listShards(dataplane.KindAssigned, 1))/2; count < max(expected, 1) {
		t.Errorf("%d shards of the lost broadcast were reassigned, expected at least %d", count, expected)
	}
}
