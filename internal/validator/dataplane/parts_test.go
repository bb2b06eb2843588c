package dataplane

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const testRoundInterval = 2 * time.Second

// newTestEnvironment has validators of equal stake, firmSize in each firm. This validator is 0, and the last one
// is the batcher.
func newTestEnvironment(validatorCount, firmSize int) *environment {
	head := BlockApplied{Proposer: protocol.ValidatorID(validatorCount - 1), NextLimits: BlockLimits{ByteCount: 160 << 20, BatchCount: 2048}}
	e := &environment{chain: newChain(head, testRoundInterval, 0), random: rand.New(rand.NewPCG(1, 2))}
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
