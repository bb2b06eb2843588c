package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRetryCopiesOfOtherFirmsLeaveThroughTheForwardWindow(t *testing.T) {
	const validatorCount, transactionCount, transactionBytes, otherFirm = 128, 1000, 500, 5
	c := newTestCore(validatorCount, 1)
	c.freeWorkerCount = 1
	c.runMaintenance(20*time.Second, true, nil)
	for index := range uint64(transactionCount) {
		c.handleSubmission(newTestTransaction(1+index, otherFirm, transactionBytes))
	}
	c.runMaintenance(10*time.Second, true, nil)
	for proposer := range protocol.ValidatorID(3) {
		c.applyTestBlock(1 + proposer)
	}
	forwardedCount := c.counters.ForwardedTransactions
	// No batcher answers, so nothing widens the window.
	c.runMaintenance(8*time.Second, false, func() {
		if c.getCutTime() != never {
			t.Fatalf("at %v the validator would broadcast its copies, as would every other", c.now)
		}
		if limit := resumedForwardBytes/validatorCount + transactionBytes; c.forwarder.window.flightBytes > limit {
			t.Fatalf("%d bytes are forwarded, expected at most %d", c.forwarder.window.flightBytes, limit)
		}
	})
	if c.counters.ForwardedTransactions == forwardedCount {
		t.Error("no copy was forwarded")
	}
}

func TestSweepDropsAForwardThatTheLedgerHasDecided(t *testing.T) {
	c := newTestCore(128, 1)
	c.handleSubmission(newTestTransaction(1, 0, 500))
	c.runMaintenance(2*sweepInterval, false, nil)
	for _, action := range c.actions {
		if check, isCheck := action.(CheckObsolete); isCheck {
			c.finishSweep(ObsoleteFound(check))
		}
	}
	if c.runMaintenance(busyMaintenanceInterval, false, nil); c.FindSubmission(1) != nil || len(c.forwarder.forwarded) > 0 {
		t.Error("the submission is still pending or forwarded")
	}
}

func TestForwardWindowHalvesOnceForSlowForwardsAndGrowsWithDeliveries(t *testing.T) {
	const byteCount = 1000
	w := &forwardWindow{environment: newTestEnvironment(4, 1), sizeBytes: maxForwardWindowBytes}
	for range 8 {
		w.reserveBytes(byteCount)
	}
	w.now = time.Second
	w.recordDelay(time.Millisecond)
	w.recordDelay(2 * time.Millisecond)
	if w.sizeBytes != 4*byteCount || w.reserveBytes(byteCount) {
		t.Fatalf("the window has %d bytes, expected it to be full at %d", w.sizeBytes, 4*byteCount)
	}
	for range 3 {
		w.recordDelivery(byteCount)
	}
	if !w.reserveBytes(byteCount) {
		t.Errorf("a window of %d bytes with %d in flight is full", w.sizeBytes, w.flightBytes)
	}
}

func TestBacklogThatOutlastsTheForwardRateLeavesInOwnBatches(t *testing.T) {
	const otherFirm = 5
	c := newTestCore(8, 1)
	c.runMaintenance(20*time.Second, true, nil)
	for index := range uint64(20_000) {
		c.handleSubmission(newTestTransaction(1+index, otherFirm, 500))
	}
	c.runMaintenance(5*time.Second, true, nil)
	wasSender := false
	// The batcher delivers every forward at once.
	c.runMaintenance(6*time.Second, false, func() {
		for _, sent := range c.forwarder.forwarded {
			if sent.isPending() {
				c.submissions.setBatched(sent.submission, true)
			}
		}
		wasSender = wasSender || c.isSender
	})
	if !wasSender {
		t.Errorf("%d bytes still leave as forwards", c.admission.countUnsentBytes())
	}
}
