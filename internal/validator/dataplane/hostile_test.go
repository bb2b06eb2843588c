package dataplane_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// receiveCodeword delivers the data shards of codeword, all from one validator.
func (f *fixture) receiveCodeword(from protocol.ValidatorID, codeword *erasure.Codeword) {
	for index := range codeword.CountDataShards() {
		f.receiveShard(from, dataplane.KindRelayed, codeword.GetShard(index))
	}
}

// denyQueries answers every AvailabilityQuery that the Core has sent with no held batch.
func (f *fixture) denyQueries() {
	sent := f.sent
	f.sent = nil
	for _, send := range sent {
		if query, isQuery := send.Message.(*dataplane.AvailabilityQuery); isQuery {
			f.handleEvent(&dataplane.MessageReceived{From: send.To, Message: &dataplane.AvailabilityReply{Nonce: query.Nonce}})
		}
	}
}

func (f *fixture) applyEmptyBlock(height uint64) {
	f.handleEvent(dataplane.BlockApplied{Height: height, Proposer: batcherID, RoundInterval: roundInterval, NextLimits: testLimits})
}

func TestBatcherCannotWithholdASubmissionByRepeatingItsBatch(t *testing.T) {
	f := newFixture(t)
	for height := range uint64(3) {
		f.applyEmptyBlock(height + 1)
	}
	transaction := newTransaction([]byte{7})
	f.handleEvent(dataplane.TransactionSubmitted{Transaction: transaction})
	// The batcher delivers its batch only to this validator, twice a second.
	for step := range uint64(12) {
		f.receiveCodeword(batcherID, encodePayload(batcherID, step+1, transaction.Body.Encoded))
		for range 10 {
			f.advanceTime(50 * time.Millisecond)
			f.denyQueries()
		}
		if step%4 == 3 {
			f.applyEmptyBlock(4 + step/4)
		}
	}
	if s := f.GetStatistics(); s.SentBatches == 0 {
		t.Fatalf("the submission was not broadcast within %v: %+v", f.now, s.Counters)
	}
}

func TestReplayedShardsDoNotSilenceTheirSender(t *testing.T) {
	f, oldSequence := newFixture(t), uint64(0)
	f.advanceTime(2 * time.Minute)
	// relayID recorded the batcher's earlier broadcasts, which this validator has not seen.
	for step := range uint64(20) {
		for range 40 {
			oldSequence++
			f.receiveShard(relayID, dataplane.KindRelayed, newCodeword(oldSequence).GetShard(0))
		}
		current := newCodeword(uint64(f.now.Microseconds()) + step)
		f.receiveShard(batcherID, dataplane.KindAssigned, current.GetShard(0))
		f.receiveCodeword(relayID+1, current)
		f.advanceTime(200 * time.Millisecond)
	}
	f.requireCounts(20, 20)
}
