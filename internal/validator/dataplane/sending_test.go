package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSubmissionLeavesARefutedBatchLaterWhileAHaltDrains(t *testing.T) {
	for _, wasHalted := range []bool{false, true} {
		c, transaction := newTestCore(8, 2), newTestTransaction(1, 0, 500)
		c.runMaintenance(10*time.Second, wasHalted, nil)
		c.applyTestBlock(7)
		held, expected := c.holdTestBatch(2, transaction), c.capacity.getTargetDelay()
		if c.handleSubmission(transaction); wasHalted {
			expected = lossTimeout
		}
		held.answerCount = minAnswerCount
		if c.runMaintenance(expected, false, nil); c.queue.hasTransaction(1) {
			t.Errorf("with wasHalted %t, the submission was queued within %v", wasHalted, expected)
		}
		if c.runMaintenance(busyMaintenanceInterval, false, nil); !c.queue.hasTransaction(1) || c.isUsableBatcher(held.sender) {
			t.Errorf("with wasHalted %t, expected the submission in the queue after %v, and no more forwards to that sender", wasHalted, expected)
		}
	}
}

func TestOmittedBatchReturnsItsSubmissionsUnlessTheirFirmSentIt(t *testing.T) {
	for _, test := range []struct {
		name                    string
		firm                    protocol.FirmID
		isForwarded, isRequeued bool
	}{{"another firm's batch", 2, false, true}, {"a forward to its own firm", 1, true, true}, {"a retry of its own firm's batch", 1, false, false}} {
		c, transaction := newTestCore(8, 2), newTestTransaction(1, test.firm, 500)
		if test.isForwarded {
			c.handleSubmission(transaction)
		}
		held := c.holdTestBatch(2, transaction)
		c.handleSubmission(transaction)
		c.runMaintenance(testRoundInterval, false, nil)
		c.handleProposedBlock(BlockProposed{ArrivalTime: c.now, Manifests: []protocol.Manifest{nil}})
		if c.queue.hasTransaction(1) != test.isRequeued {
			t.Errorf("%s: isRequeued is not %t", test.name, test.isRequeued)
		}
		if c.evictBatches([]protocol.Hash{held.hash}); !c.queue.hasTransaction(1) {
			t.Errorf("%s: the submission is not queued after the eviction", test.name)
		}
	}
}

func TestOwnBatchIsListedOnTrustOnlyWithoutASurge(t *testing.T) {
	for _, isSurging := range []bool{false, true} {
		c := newTestCore(8, 2)
		if isSurging {
			c.capacity.recordShard(initialCapacity)
		}
		job := &BuildBatch{byteCount: 1}
		job.flight, _ = c.window.openFlight(job, minBatchCharge)
		c.handleBuiltBatch(BatchBuilt{Job: job, Batch: &Batch{ByteCount: 1}, Codeword: newOwnTestCodeword()})
		if manifest := c.SelectBatches(c.now + time.Second); (len(manifest) == 0) != isSurging {
			t.Errorf("with isSurging %t, the manifest has %d batches", isSurging, len(manifest))
		}
	}
}

func TestSendersWaitForTheirTurnUnlessTheyCarryForwards(t *testing.T) {
	const validatorCount, senderCount = 1000, 100
	for _, isForward := range []bool{false, true} {
		c := newTestCore(validatorCount, 10)
		for index := range senderCount {
			c.shares.recordActivity(c.current[10*index])
		}
		c.freeWorkerCount = 1
		c.queue.pushSubmission(newTestTransaction(1, 0, 500))
		c.startBuild(c.cutBatch())
		// One batch in each turn of each sender is half of what proposals can list.
		expected := 2 * testRoundInterval * senderCount / time.Duration(c.computeProposalLimits().BatchCount)
		if isForward {
			expected = max(c.computeBatchInterval(), c.window.getSendTime())
			c.queue.pushForward(newTestTransaction(2, 0, 500), c.findPeer(1))
		} else {
			c.queue.pushSubmission(newTestTransaction(2, 0, 500))
		}
		requireNear(t, "the time of the next cut", float64(c.getCutTime()), float64(expected))
	}
}

func TestBatcherTakesABoundedRateOfEachValidatorsForwards(t *testing.T) {
	c := newTestCore(8, 2)
	c.applyTestBlock(0)
	sendForwards := func(forwarder protocol.ValidatorID, count int) (acceptedBytes float64) {
		earlierBytes := c.queue.getByteCount()
		for range count {
			c.handleMessage(forwarder, &Forward{Transactions: []*Transaction{newTestTransaction(c.random.Uint64(), 0, 500)}})
		}
		return float64(c.queue.getByteCount() - earlierBytes)
	}
	requireNear(t, "the accepted part of a flood", sendForwards(2, 10_000), receiverTolerance*c.computeMaxForwardRate())
	requireNear(t, "the accepted part of its sibling's forwards", sendForwards(3, 100), 100*500)
	if c.limits.penalizeForwards(c.findPeer(3), errInvalidForward); sendForwards(3, 1) > 0 {
		t.Error("a forward was accepted after an invalid one")
	}
}

func TestOnlyABatchWithRoomLeftUsesATurn(t *testing.T) {
	for transactionCount, usesTurn := range map[uint64]bool{1: true, 3: false} {
		c := newTestCore(8, 2)
		c.shares.recordActivity(c.self)
		for fingerprint := range transactionCount {
			c.queue.pushSubmission(newTestTransaction(fingerprint+1, 0, maxBatchBytes/2+1))
		}
		if c.startBuild(c.cutBatch()); (c.turnTime > c.now) != usesTurn {
			t.Errorf("after a batch with 1 of %d large transactions, the next turn is in %s", transactionCount, c.turnTime-c.now)
		}
	}
}
