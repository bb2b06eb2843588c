package dataplane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

func TestShardUnderAnotherIndexIsNeitherStoredNorRelayed(t *testing.T) {
	f, codeword := newFixture(t), newCodeword(1)
	moved := codeword.GetShard(1)
	moved.Index = 2
	f.receiveShard(batcherID, dataplane.KindAssigned, moved)
	f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(0))
	f.receiveShard(batcherID, dataplane.KindAssigned, moved)
	f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(1))
	f.requireCounts(0, 0)
	f.receiveShard(batcherID, dataplane.KindAssigned, codeword.GetShard(2))
	f.requireCounts(1, 1)
}

func TestShardCopyWithWrongSignatureOrSignerIsIgnored(t *testing.T) {
	f, codeword := newFixture(t), newCodeword(1)
	sendCopies := func(index int) {
		wrongSignature, wrongSigner := codeword.GetShard(index), codeword.GetShard(index)
		wrongSignature.Signature[0] ^= 1
		wrongSigner.Batcher = relayID
		f.receiveShard(batcherID, dataplane.KindAssigned, wrongSignature)
		f.receiveShard(relayID, dataplane.KindAssigned, wrongSigner)
		// Only the batcher assigns its shards.
		f.receiveShard(relayID, dataplane.KindAssigned, codeword.GetShard(index))
	}
	sendCopies(0)
	f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(0))
	sendCopies(1)
	sendCopies(2)
	f.requireCounts(0, 0)
	f.receiveShard(batcherID, dataplane.KindAssigned, codeword.GetShard(1))
	f.receiveShard(batcherID, dataplane.KindAssigned, codeword.GetShard(2))
	f.requireCounts(2, 1)
}

func TestReplayedShardsAreRelayedAtMostOnce(t *testing.T) {
	f, codeword := newFixture(t), newCodeword(1)
	// The later replays come after the Core has dropped the broadcast.
	for _, delay := range []time.Duration{0, 0, time.Second, 10 * time.Second} {
		f.advanceTime(delay)
		f.receiveShard(batcherID, dataplane.KindAssigned, codeword.GetShard(0))
		f.receiveShard(batcherID, dataplane.KindReassigned, codeword.GetShard(0))
		for index := range codeword.ShardCount {
			f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(index))
		}
		f.requireCounts(1, 1)
	}
	f.advanceTime(time.Hour)
	for index := range codeword.ShardCount {
		f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(index))
	}
	f.requireCounts(1, 1)
}

func TestOversizedBatchIsNeitherSentNorRelayed(t *testing.T) {
	f, shard := newFixture(t), encodePayload(batcherID, 1, make([]byte, erasure.MaxPayloadBytes)).GetShard(0)
	oversized := shard
	oversized.Length++
	if _, err := f.decoder.Decode(dataplane.AppendMessage(nil, &dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: oversized})); err == nil {
		t.Error("a shard of an oversized payload was decoded")
	}
	f.receiveShard(batcherID, dataplane.KindAssigned, shard)
	f.requireCounts(1, 0)

	for index := range 20 {
		f.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction(slices.Repeat([]byte{byte(index)}, 60_000))})
	}
	f.advanceTime(5 * time.Second)
	if f.largestJobBytes < 60_000 || f.largestJobBytes > erasure.MaxPayloadBytes {
		t.Errorf("the largest batch has %d bytes, expected 60,000 to %d", f.largestJobBytes, erasure.MaxPayloadBytes)
	}
}

func TestReceiverRequestsAndServesMissingShards(t *testing.T) {
	f, codeword := newFixture(t), newCodeword(1)
	f.receiveShard(relayID, dataplane.KindRelayed, codeword.GetShard(0))
	f.advanceTime(2 * time.Second)
	index := slices.IndexFunc(f.sent, func(send dataplane.Send) bool {
		return dataplane.Kind(dataplane.AppendMessage(nil, send.Message)[0]) == dataplane.KindRepairRequest
	})
	if index < 0 || f.sent[index].To != relayID {
		t.Fatalf("the Core sent %+v, expected a repair request to validator %d", f.sent, relayID)
	}
	request := f.sent[index].Message.(*dataplane.RepairRequest)
	for index := range codeword.ShardCount {
		if request.Indexes.Has(index) {
			f.receiveShard(relayID, dataplane.KindRepaired, codeword.GetShard(index))
		}
	}
	f.requireCounts(0, 1)

	const requestCount = 10_000
	f.sent = nil
	for range requestCount {
		f.receiveBytes(relayID+1, dataplane.AppendMessage(nil, request))
	}
	if len(f.sent) < 2 || len(f.sent) > requestCount/4 {
		t.Errorf("%d requests were answered with %d shards, expected 2 to %d", requestCount, len(f.sent), requestCount/4)
	}
}

func TestIncompleteBroadcastsOfOneBatcherAreBounded(t *testing.T) {
	const broadcastCount = 400
	f := newFixture(t)
	for sequence := range uint64(broadcastCount) {
		f.receiveShard(relayID, dataplane.KindRelayed, encodePayload(batcherID, sequence+1, make([]byte, 100_000)).GetShard(0))
	}
	other := encodePayload(relayID, 1, []byte{1})
	f.receiveShard(batcherID, dataplane.KindRelayed, other.GetShard(0))
	f.requireCounts(0, 1)
	if count := f.GetStatistics().RefusedShards; count < broadcastCount*3/4 {
		t.Errorf("%d of %d broadcasts were refused, expected three quarters", count, broadcastCount)
	}
}
