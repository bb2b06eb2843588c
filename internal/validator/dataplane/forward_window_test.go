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
		if limit := initialForwardBytes/validatorCount + transactionBytes; c.forwarder.window.flightBytes > limit {
			t.Fatalf("%d bytes are forwarded, expected at most %d", c.forwarder.window.flightBytes, limit)
		}
	})
	if c.counters.ForwardedTransactions == forwardedCount {
		t.Error("no copy was forwarded")
	}
}

func TestValidatorThatIsShortOfCPUBroadcastsWhatEveryBatcherDrops(t *testing.T) {
	c := newTestCore(128, 1)
	c.freeWorkerCount = 1
	for proposer := range protocol.ValidatorID(3) {
		c.applyTestBlock(1 + proposer)
	}
	recordDelay := func() { c.recordTimerDelay(c.now, 20*time.Millisecond) }
	c.runMaintenance(time.Second, false, recordDelay)
	c.handleSubmission(newTestTransaction(1, 0, 500))
	c.runMaintenance(time.Minute, false, recordDelay)
	if count := c.counters.ForwardedTransactions; count != contendedForwardCount || c.getCutTime() == never {
		t.Errorf("the transaction was forwarded %d times and its cut time is %v, expected %d times and a batch", count, c.getCutTime(), contendedForwardCount)
	}
}

func TestSweepDropsAForwardThatTheLedgerHasDecided(t *testing.T) {
	c := newTestCore(128, 1)
	recordDelay := func() { c.recordTimerDelay(c.now, 20*time.Millisecond) }
	c.runMaintenance(time.Second, false, recordDelay)
	c.handleSubmission(newTestTransaction(1, 0, 500))
	c.runMaintenance(2*sweepInterval, false, recordDelay)
	for _, action := range c.actions {
		if check, isCheck := action.(CheckObsolete); isCheck {
			c.finishSweep(ObsoleteFound(check))
		}
	}
	if c.runMaintenance(busyMaintenanceInterval, false, nil); c.FindSubmission(1) != nil || len(c.forwarder.forwarded) > 0 {
		t.Error("the submission is still pending or forwarded")
	}
}
