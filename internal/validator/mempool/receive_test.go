package mempool

import (
	"bytes"
	"context"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestInboxKeepsTheOldestMessagesAndCountsTheRest(t *testing.T) {
	const excessCount = 3
	p, encoded := &Pool{inbox: make(chan *queuedMessage, maxInboxLength)}, dataplane.AppendMessage(nil, new(dataplane.Unsubscribe))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range maxInboxLength + excessCount {
		p.receiveMessage(protocol.ValidatorID(index), encoded)
	}
	if len(p.inbox) != maxInboxLength || p.droppedCount.Load() != excessCount {
		t.Fatalf("it holds %d messages and dropped %d, expected %d and %d", len(p.inbox), p.droppedCount.Load(), maxInboxLength, excessCount)
	}
	for index := range protocol.ValidatorID(maxInboxLength) {
		if message := <-p.inbox; message.From != index {
			t.Fatalf("message %d is from validator %d", index, message.From)
		}
	}
}

func encodeTestShard(index int) []byte {
	header := erasure.Header{Length: erasure.MaxPayloadBytes, ShardCount: 140}
	shard := erasure.Shard{Header: header, Index: index, Proof: bytes.Repeat([]byte{^byte(index)}, 128), Data: bytes.Repeat([]byte{byte(index)}, header.ComputeShardBytes())}
	return dataplane.AppendMessage(nil, &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Shard: shard})
}

func TestQueuedShardsOutliveTheirPackets(t *testing.T) {
	p := &Pool{inbox: make(chan *queuedMessage, maxInboxLength)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for range 2 {
		for index := range 3 {
			packet := encodeTestShard(index)
			p.receiveMessage(0, packet)
			clear(packet)
		}
		for index := range 3 {
			queued := <-p.inbox
			if actual, expected := dataplane.AppendMessage(nil, queued.Message), encodeTestShard(index); !bytes.Equal(actual, expected) {
				t.Errorf("shard %d is %x, expected %x", index, actual, expected)
			}
			queuedMessages.Put(queued)
		}
	}
}

// BenchmarkInbox queues shards for a busy core, and drains them into a closed Pool.
func BenchmarkInbox(b *testing.B) {
	ctx, cancel := context.WithCancel(b.Context())
	cancel()
	p, encoded := &Pool{ctx: ctx, inbox: make(chan *queuedMessage, maxInboxLength)}, encodeTestShard(1)
	b.ReportAllocs()
	for b.Loop() {
		p.mutex.Lock()
		for range 100 {
			p.receiveMessage(0, encoded)
		}
		p.mutex.Unlock()
		p.drainInbox(<-p.inbox)
	}
}
