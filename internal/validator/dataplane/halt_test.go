package dataplane_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestTransactionThatExpiresDuringAHaltLeavesTheQueue(t *testing.T) {
	f := newFixture(t)
	f.isHalted = true
	// No quorum acknowledges this one, so the window closes.
	f.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction(slices.Repeat([]byte{1}, 60_000))})
	f.advanceTime(3 * time.Second)
	transaction := newTransaction(slices.Repeat([]byte{2}, 60_000))
	transaction.Expiry = protocol.Time((10 * time.Second).Milliseconds())
	f.handleEvent(dataplane.TransactionSubmitted{Transaction: transaction})
	if f.advanceTime(6 * time.Second); f.FindSubmission(transaction.Fingerprint) == nil {
		t.Fatal("the submission was dropped before its expiry")
	}
	if f.advanceTime(2 * time.Second); f.FindSubmission(transaction.Fingerprint) != nil {
		t.Error("the submission still waits after its expiry")
	}
}

func TestLateRoundPausesTransfersAndNotOperations(t *testing.T) {
	f := newFixture(t)
	f.isHalted = true
	f.applyBlock(batcherID)
	f.applyBlock(batcherID)
	f.advanceTime(3100 * time.Millisecond)
	f.receiveShard(relayID, dataplane.KindRelayed, newCodeword(uint64(f.now.Microseconds())).GetShard(0))
	f.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction([]byte{1})})
	f.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction(slices.Repeat([]byte{2}, 60_000))})
	if f.advanceTime(2 * time.Second); len(f.sent) > 0 {
		t.Fatalf("a late round has the message %T, expected no batch, forward or repair", f.sent[0].Message)
	}
	operation := newTransaction([]byte{3})
	operation.IsOperation = true
	if f.handleEvent(dataplane.TransactionSubmitted{Transaction: operation}); f.largestJobBytes != operation.ByteCount {
		t.Fatalf("the batch has %d bytes, expected only the operation's %d", f.largestJobBytes, operation.ByteCount)
	}
	f.applyBlock(batcherID)
	if f.advanceTime(time.Second); f.largestJobBytes < 60_000 || f.GetStatistics().RepairRequests == 0 {
		t.Errorf("after the block the largest batch has %d bytes, expected the transfers and a repair", f.largestJobBytes)
	}
}

func TestOperationOfAnotherFirmIsForwarded(t *testing.T) {
	f := newFixture(t)
	f.applyBlock(batcherID)
	f.applyBlock(batcherID)
	operation := newTransaction([]byte{3})
	operation.IsOperation, operation.Firm = true, 5
	f.handleEvent(dataplane.TransactionSubmitted{Transaction: operation})
	if s := f.GetStatistics(); s.SentBatches != 0 || s.ForwardedTransactions != 1 {
		t.Errorf("%d batches and %d forwards were sent, expected 0 and 1", s.SentBatches, s.ForwardedTransactions)
	}
}
