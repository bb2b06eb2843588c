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

func TestBroadcastPausesWhileALateRoundHasEnoughBatches(t *testing.T) {
	// countSentBatches submits during a late round, while this validator holds heldBytes.
	countSentBatches := func(heldBytes int) uint64 {
		f := newFixture(t)
		limits := dataplane.BlockLimits{ByteCount: 256 << 20, BatchCount: 1024, EntryCount: 1 << 19}
		held := describeBatch([]byte{1})
		held.ByteCount = heldBytes
		f.handleEvent(dataplane.BlockApplied{Height: 1, NextLimits: limits})
		f.Handle(f.now, dataplane.BatchRequired{Hash: held.Hash})
		for _, action := range f.Handle(f.now, dataplane.BatchFetched{Hash: held.Hash, Encoded: []byte{1}}) {
			if job, isJob := action.(*dataplane.ValidateBatch); isJob {
				f.handleEvent(dataplane.BatchValidated{Job: job, Batch: held, HasNewTransfer: true})
			}
		}
		f.advanceTime(5 * time.Second)
		f.handleEvent(dataplane.TransactionSubmitted{Transaction: newTransaction(slices.Repeat([]byte{2}, 60_000))})
		f.advanceTime(time.Second)
		return f.GetStatistics().SentBatches
	}
	if few, many := countSentBatches(1<<20), countSentBatches(64<<20); few != 1 || many != 0 {
		t.Errorf("%d batches were sent behind 1 MiB and %d behind 64 MiB, expected 1 and 0", few, many)
	}
}
