package dataplane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
)

// A full uplink queue drops all shards of a batch, because they are sent together.
func TestBroadcastWithoutAnyEchoIsReassignedOnceALaterOneHasEchoes(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(2 * time.Second)
	// batchNumber counts the broadcasts from 1.
	listShards := func(kind dataplane.Kind, batchNumber int) []dataplane.Send {
		var sequences []uint64
		return slices.DeleteFunc(slices.Clone(f.sent), func(send dataplane.Send) bool {
			shard, isShard := send.Message.(*dataplane.ShardMessage)
			if isShard && !slices.Contains(sequences, shard.Sequence) {
				sequences = append(sequences, shard.Sequence)
			}
			return !isShard || shard.Kind != kind || slices.Index(sequences, shard.Sequence)+1 != batchNumber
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
