package dataplane_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	validatorCount = 8
	roundInterval  = 2 * time.Second
	// The Core under test is validator 0.
	batcherID, relayID = 1, 2
)

var (
	testNetwork = protocol.Network{1}
	testLimits  = dataplane.BlockLimits{ByteCount: 32 << 20, BatchCount: 1024, EntryCount: 1 << 19}
	signingKeys = deriveKeys()
)

func deriveKeys() (keys []ed25519.PrivateKey) {
	for index := range validatorCount {
		seed := sha256.Sum256(fmt.Append(nil, index))
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
	}
	return keys
}

func openCodeword(sender *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
	if codeword := erasure.Open(testNetwork, sender.Keys.Signing, shard); codeword != nil {
		return codeword
	}
	return nil
}

// fixture runs one Core, whose jobs end at once. Any payload is a valid batch of one entry.
type fixture struct {
	*dataplane.Core
	t       testing.TB
	now     time.Duration
	decoder dataplane.Decoder
	// relayedCount counts the shards that the Core has broadcast, and sent has its messages to single peers.
	relayedCount int
	sent         []dataplane.Send
	// largestJobBytes sums the transactions of the largest BuildBatch.
	largestJobBytes int

	isHalted  bool
	height    uint64
	blockTime time.Duration
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, Core: dataplane.New(dataplane.Config{
		OpenCodeword: openCodeword, WorkerCount: 2, FirstSequence: 1,
		Head: dataplane.BlockApplied{RoundInterval: roundInterval, NextLimits: testLimits}, Random: rand.New(rand.NewPCG(1, 2)),
	}, 0)}
	f.decoder.ParseTransaction = func(encoded []byte) (*dataplane.Transaction, error) { return newTransaction(encoded), nil }
	f.handleEvent(dataplane.ValidatorsChanged{Snapshot: newSnapshot(), IsMember: true})
	return f
}

// newSnapshot has one validator for each firm.
func newSnapshot() *protocol.Snapshot {
	snapshot := new(protocol.Snapshot)
	for index, key := range signingKeys {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{
			ID: protocol.ValidatorID(index), Firm: protocol.FirmID(index), Stake: 100,
			Keys: protocol.ValidatorKeys{Signing: protocol.PublicKey(key.Public().(ed25519.PublicKey))},
		})
	}
	return snapshot
}

func describeBatch(payload []byte) *dataplane.Batch {
	hash := protocol.HashBatch(testNetwork, payload)
	prefix := dataplane.GetHashPrefix(hash)
	return &dataplane.Batch{Hash: hash, ByteCount: len(payload), Entries: []dataplane.Entry{{KeyHash: prefix, Fingerprint: prefix}}}
}

func newTransaction(encoded []byte) *dataplane.Transaction {
	body := &protocol.Transaction{Encoded: append([]byte{1}, encoded...)}
	return &dataplane.Transaction{Entry: describeBatch(body.Encoded).Entries[0], Expiry: protocol.Time(time.Hour.Milliseconds()), ByteCount: len(body.Encoded), Body: body}
}

func encodePayload(batcher protocol.ValidatorID, sequence uint64, payload []byte) *erasure.Codeword {
	header := erasure.Header{
		ID:         erasure.ID{Batcher: batcher, Sequence: sequence},
		ShardCount: erasure.CountDataShards(len(payload)) + 2, HashPrefix: dataplane.GetHashPrefix(describeBatch(payload).Hash),
	}
	return require.Value(erasure.Encode(testNetwork, header, payload, signature.NewSigner(signingKeys[batcher])))
}

// newCodeword has 3 data shards and 2 parity shards.
func newCodeword(sequence uint64) *erasure.Codeword {
	return encodePayload(batcherID, sequence, slices.Repeat([]byte{byte(sequence), 1, 2}, 1000))
}

func (f *fixture) handleEvent(event dataplane.Event) {
	var answers []dataplane.Event
	for _, action := range f.Handle(f.now, event) {
		switch action := action.(type) {
		case dataplane.Send:
			f.sent = append(f.sent, action)
		case dataplane.Multicast:
			if _, isShard := action.Message.(*dataplane.ShardMessage); isShard {
				f.relayedCount++
			}
		case *dataplane.BuildBatch:
			var payload []byte
			for _, queued := range action.Transactions {
				payload = append(payload, queued.Body.Encoded...)
			}
			f.largestJobBytes = max(f.largestJobBytes, len(payload))
			answers = append(answers, dataplane.BatchBuilt{Job: action, Batch: describeBatch(payload), Codeword: encodePayload(0, action.Header.Sequence, payload)})
		case *dataplane.ValidateBatch:
			answers = append(answers, validateBatch(action))
		case dataplane.FetchBatch:
			answers = append(answers, dataplane.BatchFetched{Hash: action.Hash})
		case dataplane.CheckObsolete:
			answers = append(answers, dataplane.ObsoleteFound{})
		}
	}
	for _, answer := range answers {
		f.handleEvent(answer)
	}
}

func validateBatch(job *dataplane.ValidateBatch) dataplane.BatchValidated {
	payload, err := job.Codeword.(*erasure.Codeword).Decode(nil)
	if err != nil {
		return dataplane.BatchValidated{Job: job, Err: errors.Join(dataplane.ErrInvalidBatch, err)}
	}
	return dataplane.BatchValidated{Job: job, Batch: describeBatch(payload), HasNewTransfer: true}
}

func (f *fixture) receiveBytes(from protocol.ValidatorID, data []byte) {
	if message, err := f.decoder.Decode(data); err == nil {
		f.handleEvent(&dataplane.MessageReceived{From: from, Message: message})
	}
}

func (f *fixture) receiveShard(from protocol.ValidatorID, kind dataplane.Kind, shard erasure.Shard) {
	f.receiveBytes(from, dataplane.AppendMessage(nil, &dataplane.ShardMessage{Kind: kind, Shard: shard}))
}

// applyBlock applies an empty block.
func (f *fixture) applyBlock(proposer protocol.ValidatorID) {
	f.height, f.blockTime = f.height+1, f.now
	f.handleEvent(dataplane.BlockApplied{Height: f.height, Timestamp: protocol.Time(f.now.Milliseconds()), Proposer: proposer, RoundInterval: roundInterval, NextLimits: testLimits})
}

// advanceTime applies a block of validator 0 in each round, unless f.isHalted.
func (f *fixture) advanceTime(duration time.Duration) {
	end := f.now + duration
	for tickCount := 0; f.GetDeadline() <= end; tickCount++ {
		if tickCount > int(duration/time.Millisecond)+100 {
			f.t.Fatalf("the deadline stays at %v", f.GetDeadline())
		}
		f.now = max(f.now, f.GetDeadline())
		if !f.isHalted && f.now-f.blockTime >= roundInterval {
			f.applyBlock(0)
		}
		f.handleEvent(dataplane.Tick{})
	}
	f.now = end
}

func (f *fixture) requireCounts(relayedCount int, decodedCount uint64) {
	f.t.Helper()
	if actual := f.GetStatistics().DecodedBatches; f.relayedCount != relayedCount || actual != decodedCount {
		f.t.Fatalf("%d shards were relayed and %d batches decoded, expected %d and %d", f.relayedCount, actual, relayedCount, decodedCount)
	}
}
