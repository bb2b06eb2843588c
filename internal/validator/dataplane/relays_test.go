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

func TestRelayThatEchoesOnlySomeShardsIsAvoidedUntilItRecovers(t *testing.T) {
	f := newFixture(t)
	batchNumber := 0
	// countAssignments sends 20 batches, of which relayID echoes one shard in echoInterval.
	countAssignments := func(echoInterval int) (count int) {
		shardNumber := 0
		for range 20 {
			batchNumber++
			f.sent = nil
			transaction := newTransaction(slices.Repeat([]byte{byte(batchNumber)}, 60_000))
			f.handleEvent(dataplane.TransactionSubmitted{Transaction: transaction})
			f.advanceTime(200 * time.Millisecond)
			for _, send := range slices.Clone(f.sent) {
				shard, isShard := send.Message.(*dataplane.ShardMessage)
				if !isShard {
					continue
				}
				if send.To == relayID && shard.Kind == dataplane.KindAssigned {
					count++
				}
				if send.To == relayID {
					shardNumber++
				}
				if send.To != relayID || shardNumber%echoInterval == 0 {
					f.receiveShard(send.To, dataplane.KindRelayed, shard.Shard)
				}
				f.handleEvent(&dataplane.MessageReceived{From: send.To, Message: &dataplane.Acknowledgment{HashPrefixes: []uint64{shard.HashPrefix}}})
			}
		}
		return count
	}
	usualCount := countAssignments(1)
	countAssignments(2)
	if count := countAssignments(2); count > 0 || usualCount == 0 {
		t.Errorf("the intermittent relay got %d shards, expected none of its usual %d", count, usualCount)
	}
	for range 3 {
		countAssignments(1)
	}
	if count := countAssignments(1); count < usualCount/2 {
		t.Errorf("the recovered relay got %d shards, expected about %d", count, usualCount)
	}
}
