package dataplane

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const testRoundInterval = 2 * time.Second

// newTestEnvironment has validators of equal stake, firmSize in each firm. This validator is 0, and the last one
// is the batcher.
func newTestEnvironment(validatorCount, firmSize int) *environment {
	head := BlockApplied{Proposer: protocol.ValidatorID(validatorCount - 1), RoundInterval: testRoundInterval, NextLimits: BlockLimits{ByteCount: 160 << 20, BatchCount: 2048, EntryCount: 1 << 19}}
	e := &environment{chain: newChain(head, 0), random: rand.New(rand.NewPCG(1, 2)), cpuShortage: cpuShortage{contention: contention.NewMeter()}}
	snapshot := new(protocol.Snapshot)
	for index := range validatorCount {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: protocol.ValidatorID(index), Firm: protocol.FirmID(index / firmSize), Stake: 100})
	}
	e.setSnapshot(ValidatorsChanged{Snapshot: snapshot, IsMember: true})
	return e
}

// applyTestBlock applies a block of proposer now.
func (e *environment) applyTestBlock(proposer protocol.ValidatorID) {
	block := e.chain.head
	block.Height, block.Proposer = block.Height+1, proposer
	e.chain.appendBlock(e.now, block, 0)
}

// takeMessages returns the messages of type T that were sent or broadcast since the previous call.
func takeMessages[T Message](e *environment) (messages []T, recipients []protocol.ValidatorID) {
	for _, action := range e.actions {
		switch action := action.(type) {
		case Send:
			if message, isType := action.Message.(T); isType {
				messages, recipients = append(messages, message), append(recipients, action.To)
			}
		case Broadcast:
			if message, isType := action.Message.(T); isType {
				messages = append(messages, message)
			}
		}
	}
	e.actions = nil
	return messages, recipients
}

func newTestTransaction(fingerprint uint64, firm protocol.FirmID, byteCount int) *Transaction {
	return &Transaction{Entry: Entry{KeyHash: fingerprint, Fingerprint: fingerprint}, OwnerKey: uint32(fingerprint), Firm: firm, Expiry: math.MaxInt64, ByteCount: byteCount}
}

func requireNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 0.02*expected {
		t.Fatalf("%s is %.0f, expected %.0f", name, actual, expected)
	}
}

// newTestCore has the members of newTestEnvironment. It has no worker, so its queue keeps what it gets.
func newTestCore(validatorCount, firmSize int) *Core {
	e, snapshot := newTestEnvironment(validatorCount, firmSize), new(protocol.Snapshot)
	for _, p := range e.current {
		snapshot.Validators = append(snapshot.Validators, *p.validator)
	}
	c := New(Config{Head: e.chain.head, Random: e.random, OpenCodeword: openTestCodeword}, 0)
	c.Handle(0, ValidatorsChanged{Snapshot: snapshot, IsMember: true})
	return c
}

// testCodeword accepts every shard.
type testCodeword struct{ erasure.Header }

func openTestCodeword(_ *protocol.Validator, shard *erasure.Shard) Codeword {
	return testCodeword{shard.Header}
}

func (testCodeword) Verify(*erasure.Shard) bool { return true }

func (testCodeword) Add(*erasure.Shard) bool         { return true }
func (testCodeword) AddDeferred(*erasure.Shard) bool { return true }
func (testCodeword) ProveShard(int) bool             { return true }

func (c testCodeword) GetShard(index int) erasure.Shard {
	return erasure.Shard{Header: c.Header, Index: index}
}

// receiveTestShards delivers the first shardCount shards of a new broadcast of maxBatchBytes through validator 1.
func (c *Core) receiveTestShards(sender protocol.ValidatorID, hashPrefix uint64, shardCount int) erasure.ID {
	header := erasure.Header{
		ID:     erasure.ID{Batcher: sender, Sequence: c.getClockSequence() + hashPrefix},
		Length: maxBatchBytes, ShardCount: erasure.CountDataShards(maxBatchBytes) + 10, HashPrefix: hashPrefix,
	}
	for index := range shardCount {
		c.reception.handleShard(c.findPeer(1), &ShardMessage{Kind: KindRelayed, Shard: erasure.Shard{Header: header, Index: index}})
	}
	return header.ID
}

// holdTestBatch stores a batch of sender with transactions, which is listed on trust.
func (c *Core) holdTestBatch(sender protocol.ValidatorID, transactions ...*Transaction) *heldBatch {
	batch := &Batch{ByteCount: minBatchBytes}
	binary.BigEndian.PutUint64(batch.Hash[:], c.random.Uint64())
	for _, transaction := range transactions {
		batch.Entries = append(batch.Entries, transaction.Entry)
	}
	c.insertBatch(batch, c.findPeer(sender), true, c.now)
	return c.store.find(batch.Hash)
}

// runMaintenance advances the time by duration, with a block in each round unless isHalted. runStep may be nil.
func (c *Core) runMaintenance(duration time.Duration, isHalted bool, runStep func()) {
	for range duration / busyMaintenanceInterval {
		if c.now += busyMaintenanceInterval; !isHalted && c.now-c.chain.lastBlockTime >= testRoundInterval {
			c.applyTestBlock(c.chain.head.Proposer)
		}
		if runStep != nil {
			runStep()
		}
		c.maintainParts()
	}
}

// isLeaving reports that a submission is queued or forwarded.
func (c *Core) isLeaving(fingerprint uint64) bool {
	return c.queue.hasTransaction(fingerprint) || c.submissions.find(fingerprint).isForwarded
}

func (c *Core) getCutTime() time.Duration {
	_, cutTime := c.planCut()
	return cutTime
}

func divertNothing(QueuedTransaction) bool { return false }
