package dataplane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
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

// relayFixture answers the broadcasts of a fixture in place of its relays.
type relayFixture struct {
	*fixture
	batchNumber int
}

// countAssignments sends 20 batches, and returns the first-attempt shards of each relay. A relay in lossIntervals loses
// one shard in that many.
func (f *relayFixture) countAssignments(lossIntervals map[protocol.ValidatorID]int) (counts [validatorCount]int) {
	var shardNumbers [validatorCount]int
	for range 20 {
		f.batchNumber++
		f.sent = nil
		transaction := newTransaction(slices.Repeat([]byte{byte(f.batchNumber)}, 60_000))
		f.handleEvent(dataplane.TransactionSubmitted{Transaction: transaction})
		f.advanceTime(200 * time.Millisecond)
		for _, send := range slices.Clone(f.sent) {
			shard, isShard := send.Message.(*dataplane.ShardMessage)
			if !isShard {
				continue
			}
			if shard.Kind == dataplane.KindAssigned {
				counts[send.To]++
			}
			shardNumbers[send.To]++
			if interval := lossIntervals[send.To]; interval == 0 || shardNumbers[send.To]%interval != 0 {
				f.receiveShard(send.To, dataplane.KindRelayed, shard.Shard)
			}
			f.handleEvent(&dataplane.MessageReceived{From: send.To, Message: &dataplane.Acknowledgment{HashPrefixes: []uint64{shard.HashPrefix}}})
		}
	}
	return counts
}

func TestRelayThatEchoesOnlySomeShardsIsAvoidedUntilItRecovers(t *testing.T) {
	f := &relayFixture{fixture: newFixture(t)}
	usualCount := f.countAssignments(nil)[relayID]
	lossIntervals := map[protocol.ValidatorID]int{relayID: 2}
	f.countAssignments(lossIntervals)
	if count := f.countAssignments(lossIntervals)[relayID]; count > 0 || usualCount == 0 {
		t.Errorf("the intermittent relay got %d shards, expected none of its usual %d", count, usualCount)
	}
	for range 3 {
		f.countAssignments(nil)
	}
	if count := f.countAssignments(nil)[relayID]; count < usualCount/2 {
		t.Errorf("the recovered relay got %d shards, expected about %d", count, usualCount)
	}
}

func TestAvoidanceOfLossyRelaysDoesNotOverloadTheOthers(t *testing.T) {
	const deadID = 7
	f := &relayFixture{fixture: newFixture(t)}
	usualCount := f.countAssignments(nil)[relayID]
	lossIntervals := map[protocol.ValidatorID]int{1: 2, 2: 2, 3: 2, deadID: 1}
	f.countAssignments(lossIntervals)
	counts := f.countAssignments(lossIntervals)
	if counts[deadID] > 0 || slices.Max(counts[:]) > 2*usualCount {
		t.Errorf("the relays got %v shards, expected none for relay %d and at most twice the usual %d for the others", counts, deadID, usualCount)
	}
}
