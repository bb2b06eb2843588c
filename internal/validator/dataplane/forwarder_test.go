package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func isAnyPeer(*peer) bool { return true }

// newTestForwarder has seen blocks of validators 1, 2 and 3.
func newTestForwarder() *forwarder {
	f := newForwarder(newTestEnvironment(8, 1))
	for id := range protocol.ValidatorID(3) {
		f.applyTestBlock(id + 1)
	}
	return f
}

func TestOneMissedDeadlineReturnsAllForwardsOfThatBatcher(t *testing.T) {
	const step = 500 * time.Millisecond
	f := newTestForwarder()
	batcher := f.selectBatcher(isAnyPeer)
	var sent []*submission
	for fingerprint := range uint64(3) {
		sent = append(sent, &submission{Transaction: newTestTransaction(fingerprint, 0, 500)})
		f.forwardSubmission(sent[fingerprint], batcher)
		f.now += step
	}
	sent[0].isForwarded = false // A batch has it.
	if overdue := f.takeOverdue(2*step, never); batcher.id != 2 || len(overdue) > 0 {
		t.Fatalf("validator %d is the batcher and %d forwards are overdue, expected 2 and 0", batcher.id, len(overdue))
	}
	if overdue := f.takeOverdue(2*step-1, never); !slices.Equal(overdue, sent[1:]) || f.selectBatcher(isAnyPeer).id != 3 {
		t.Errorf("%d forwards are overdue, expected 2 and the next batcher", len(overdue))
	}
}

func TestTransactionGoesToRecentProposersBeforeABatchOfItsOwn(t *testing.T) {
	for name, test := range map[string]struct {
		firm          protocol.FirmID
		byteCount     int
		timerDelay    time.Duration
		expectedCount int
	}{
		"its own firm":  {0, 500, 0, ownFirmAttemptCount},
		"another firm":  {1, 500, 0, otherFirmAttemptCount},
		"a whole batch": {0, minBatchBytes, 0, 0},
		"contended":     {0, 500, 20 * time.Millisecond, contendedAttemptCount},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCore(128, 1)
			c.freeWorkerCount = 1
			for proposer := range protocol.ValidatorID(3) {
				c.applyTestBlock(1 + proposer)
			}
			var batchers []*peer
			runStep := func() {
				c.recordTimerDelay(test.timerDelay)
				c.chain.lastBlockTime = c.now
				if len(c.forwarder.forwarded) > 0 && int(c.forwarder.forwarded[0].attempt) > len(batchers) {
					batchers = append(batchers, c.forwarder.forwarded[0].batcher)
				}
			}
			c.runMaintenance(time.Second, true, runStep)
			c.handleSubmission(newTestTransaction(1, test.firm, test.byteCount))
			c.runMaintenance(3*time.Minute, true, runStep)
			if len(batchers) != test.expectedCount || len(slices.Compact(batchers)) != test.expectedCount || c.getCutTime() == never {
				t.Errorf("it was forwarded %d times and its cut time is %v, expected %d changing batchers and a batch", len(batchers), c.getCutTime(), test.expectedCount)
			}
		})
	}
}

func TestForwardsShareDatagramsAndCopiesDoNot(t *testing.T) {
	f := newTestForwarder()
	for fingerprint := range uint64(3) {
		f.forwardSubmission(&submission{Transaction: newTestTransaction(fingerprint, 0, 500)}, f.findPeer(2))
	}
	var counts []int
	for f.getFlushTime() != never {
		f.flush(0)
		messages, _ := takeMessages[*Forward](f.environment)
		counts = append(counts, len(messages))
	}
	if !slices.Equal(counts, []int{2, 2}) {
		t.Errorf("the flushes sent %v datagrams, expected two flushes of two", counts)
	}
}

func TestFallbackBatchesTheBacklogOfAnotherFirmAfterItsRateHasFallen(t *testing.T) {
	c := newTestCore(128, 1)
	for proposer := range protocol.ValidatorID(3) {
		c.applyTestBlock(1 + proposer)
	}
	for fingerprint := range uint64(4000) {
		c.handleSubmission(newTestTransaction(fingerprint, 7, 500))
	}
	c.forwarder.submitted = meter{}
	if c.routeQueue(); !c.isSender {
		t.Errorf("a backlog of %d bytes is forwarded, expected batches of this validator", c.queue.getByteCount())
	}
}

func TestDeadlineOfAForwardFollowsASpreadAboveTheBaseDelay(t *testing.T) {
	for spread, expectedCount := range map[time.Duration]uint64{0: 1, 600 * time.Millisecond: 0} {
		c := newTestCore(128, 1)
		for proposer := range protocol.ValidatorID(3) {
			c.applyTestBlock(1 + proposer)
		}
		c.capacity.baseDelays.Add(100 * time.Millisecond)
		c.reception.conditions.spread = spread
		c.handleSubmission(newTestTransaction(1, 0, 500))
		c.now += 800 * time.Millisecond
		if c.maintainRouting(); c.counters.RetriedTransactions != expectedCount {
			t.Errorf("a spread of %v gave %d retries, expected %d", spread, c.counters.RetriedTransactions, expectedCount)
		}
	}
}

func TestQueueBehindDeadBatchersIsBatchedWithinTheAttemptsOfOneTransaction(t *testing.T) {
	c := newTestCore(128, 1)
	c.freeWorkerCount = 1
	for proposer := range protocol.ValidatorID(3) {
		c.applyTestBlock(1 + proposer)
	}
	c.forwarder.window.sizeBytes = 0 // Earlier misses have closed it.
	for fingerprint := range uint64(20) {
		c.handleSubmission(newTestTransaction(fingerprint, 1, 500))
	}
	c.maintainRouting()
	limit := otherFirmAttemptCount * c.forwarder.timeout
	c.runMaintenance(limit, true, func() { c.chain.lastBlockTime = c.now })
	if c.getCutTime() == never {
		t.Errorf("after %v and %d forwards the queue still waits for the forward window, expected a batch", limit, c.counters.ForwardedTransactions)
	}
}

func TestDeadlineOfAForwardFollowsLateDeliveriesWithinABound(t *testing.T) {
	c := newTestCore(128, 1)
	for proposer := range protocol.ValidatorID(3) {
		c.applyTestBlock(1 + proposer)
	}
	c.capacity.baseDelays.Add(300 * time.Millisecond)
	keepBlocksTimely := func() { c.chain.lastBlockTime = c.now }
	c.runMaintenance(time.Second, true, keepBlocksTimely)
	usualTimeout := c.forwarder.timeout
	for index, flight := range []time.Duration{3 * usualTimeout / 2, 10 * usualTimeout} {
		transaction := newTestTransaction(1+uint64(index), 0, 500)
		c.handleSubmission(transaction)
		batcher := c.submissions.find(transaction.Fingerprint).firstBatcher
		c.runMaintenance(flight, true, keepBlocksTimely)
		c.holdTestBatch(batcher.id, transaction)
		if c.maintainRouting(); c.forwarder.timeout < min(flight, maxFlightFactor*usualTimeout) || c.forwarder.timeout > maxFlightFactor*usualTimeout {
			t.Errorf("after a flight of %v the deadline is %v, and the usual one %v", flight, c.forwarder.timeout, usualTimeout)
		}
	}
	if c.runMaintenance(4*flightHalfLife, true, keepBlocksTimely); c.forwarder.timeout != usualTimeout {
		t.Errorf("the deadline is still %v, expected %v", c.forwarder.timeout, usualTimeout)
	}
}

func TestDeadlinesGrowWhileTheWorkersWaitAndTheTimersDoNot(t *testing.T) {
	c, _ := newSlowCore(false)
	if c.runMaintenance(busyMaintenanceInterval, false, nil); c.computeDeliveryTimeout() < lossTimeout {
		t.Errorf("the delivery timeout is %v, expected %v", c.computeDeliveryTimeout(), lossTimeout)
	}
}

func TestTransactionThatItsBlockSkippedIsQueuedAgain(t *testing.T) {
	c, transaction := newTestCore(8, 2), newTestTransaction(1, 0, 500)
	block := c.chain.head
	block.Height, block.Manifest = 1, protocol.Manifest{c.holdTestBatch(2, transaction).hash}
	if c.Handle(c.now, block); c.HasTransaction(transaction) {
		t.Error("a retry would bypass admission")
	}
	if c.handleSubmission(transaction); c.FindSubmission(1) == nil || !c.isLeaving(1) {
		t.Error("the retry is neither queued nor forwarded")
	}
}
