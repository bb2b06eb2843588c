package mempool

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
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

func TestShardsOfTheAdjacentEpochsKeysAreValid(t *testing.T) {
	var keys [4]ed25519.PrivateKey
	var snapshots [4]*protocol.Snapshot
	for epoch := range keys {
		keys[epoch] = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(epoch)}, ed25519.SeedSize))
		validator := protocol.Validator{Keys: protocol.ValidatorKeys{Signing: protocol.PublicKey(keys[epoch].Public().(ed25519.PublicKey))}}
		snapshots[epoch] = &protocol.Snapshot{Validators: []protocol.Validator{validator}}
	}
	current := &registry.Registry{Snapshot: snapshots[1], NextSnapshot: snapshots[2]}
	for name, test := range map[string]struct {
		oldest   *registry.Registry
		expected []bool
	}{
		"soon after the boundary": {&registry.Registry{Snapshot: snapshots[0], NextSnapshot: snapshots[1]}, []bool{true, true, true, false}},
		"later":                   {current, []bool{false, true, true, false}},
	} {
		p := new(Pool)
		p.registries.Store(&recentRegistries{current, test.oldest})
		for epoch, key := range keys {
			shard := require.Value(erasure.Encode(p.network, erasure.Header{ShardCount: 3}, []byte{1}, signature.NewSigner(key))).GetShard(0)
			if isValid := p.openCodeword(&snapshots[1].Validators[0], &shard) != nil; isValid != test.expected[epoch] {
				t.Errorf("%s: in epoch 1, isValid is %t for the key of epoch %d", name, isValid, epoch)
			}
		}
	}
}
