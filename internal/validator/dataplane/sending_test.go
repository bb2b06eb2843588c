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
		if c.runMaintenance(expected, false, nil); c.isLeaving(1) {
			t.Errorf("with wasHalted %t, the submission was queued within %v", wasHalted, expected)
		}
		if c.runMaintenance(busyMaintenanceInterval, false, nil); !c.isLeaving(1) || c.isUsableBatcher(held.sender) {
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

func TestOwnBatchIsListedOnTrustOnlyWithinTheBaseline(t *testing.T) {
	for _, exceedsBaseline := range []bool{false, true} {
		c := newTestCore(8, 2)
		if exceedsBaseline {
			c.capacity.recordShard(2 * minExcessLoad)
		}
		job := &BuildBatch{byteCount: 1}
		job.flight, _ = c.window.openFlight(job, minBatchCharge)
		c.handleBuiltBatch(BatchBuilt{Job: job, Batch: &Batch{ByteCount: 1}, Codeword: newOwnTestCodeword()})
		if manifest := c.SelectBatches(c.now + time.Second); (len(manifest) == 0) != exceedsBaseline {
			t.Errorf("with exceedsBaseline %t, the manifest has %d batches", exceedsBaseline, len(manifest))
		}
	}
}

func TestBatchesGrowUntilAProposalCanListThoseOfARound(t *testing.T) {
	for validatorCount, expected := range map[int]float64{100: minBatchBytes, 2000: 1.5 * 2 * 5e6 / 160} {
		c := newTestCore(validatorCount, 10)
		c.capacity.load = meter{perSecond: 5e6}
		c.queue.pushSubmission(newTestTransaction(1, 0, minBatchBytes))
		c.queue.classes[classOwnFirm].lastCutTime = 0
		requireNear(t, "the batch size", float64(c.computeBatchBytes()), expected)
		if waits := c.queue.getCutTime(c.queue.getTransfers(), c.computeBatchBytes()) > shortBatchInterval; waits != (expected > minBatchBytes) {
			t.Errorf("among %d validators, a batch of %d bytes waits for more: %t", validatorCount, minBatchBytes, waits)
		}
	}
}

// With the size for rounds on schedule, every block of late rounds would be full, at a fraction of the load.
func TestBatchesGrowWhileRoundsAreLate(t *testing.T) {
	const roundDuration, load = time.Second, 12e6
	c := newTestCore(2000, 10)
	c.chain.head.RoundInterval = 250 * time.Millisecond
	for height := range uint64(recentBlockCount) {
		c.Handle(c.now+roundDuration, BlockCertified{Height: height + 1})
	}
	c.capacity.load.add(c.now, 0)
	c.capacity.load.perSecond = load
	requireNear(t, "the bytes of a full block", float64(c.computeBatchBytes()*c.computeProposalLimits().BatchCount), load*roundDuration.Seconds())
}

func TestSendersResumeAtTheirPhaseAfterAnOverdueBlock(t *testing.T) {
	var delays []time.Duration
	for _, phase := range []float64{0.25, 0.75} {
		c := newTestCore(2000, 33)
		c.freeWorkerCount, c.shares.phase = 1, phase
		c.handleSubmission(newTestTransaction(1, 0, maxBatchBytes))
		c.runMaintenance(10*time.Second, true, nil)
		c.applyTestBlock(1999)
		delays = append(delays, c.getCutTime()-c.now)
	}
	if delays[0] <= 0 || delays[1] < 2*delays[0] || delays[1] > activityLifetime {
		t.Errorf("the first batches wait for %v, expected times that follow the phases", delays)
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

func TestForwardsOfAFaultyValidatorAreBoundedDuringAHalt(t *testing.T) {
	const haltDuration, transactionBytes = 2 * time.Minute, 20_000
	c := newTestCore(8, 2)
	c.applyTestBlock(0)
	c.runMaintenance(haltDuration, true, func() {
		c.handleMessage(2, &Forward{Transactions: []*Transaction{newTestTransaction(c.random.Uint64(), 0, transactionBytes)}})
	})
	limit := int(10 * receiverTolerance * c.computeMaxForwardRate())
	if byteCount := c.queue.getByteCount(); byteCount > limit {
		t.Errorf("%d forwarded bytes wait after a halt of %v, expected at most %d", byteCount, haltDuration, limit)
	}
}

func TestParityOfABacklogCoversOnlyAPartOfTheLoss(t *testing.T) {
	c := newTestCore(8, 2)
	c.reception.conditions.deliveryRatio = 0.6
	if baseline, backlog := c.computeParity(false), c.computeParity(true); baseline.DeliveryRatio != 0.6 || backlog.DeliveryRatio != minBacklogDelivery {
		t.Errorf("parity assumes %v without a backlog and %v with one, expected 0.6 and %v", baseline.DeliveryRatio, backlog.DeliveryRatio, minBacklogDelivery)
	}
}

func TestShortRoundsCutBatchesOfHalfTheSize(t *testing.T) {
	for roundInterval, expected := range map[time.Duration]time.Duration{250 * time.Millisecond: shortBatchInterval, 2 * time.Second: maxFillTime} {
		c := newTestCore(2000, 10)
		c.self, c.chain.head.RoundInterval, c.queue.classes[classOwnFirm].lastCutTime = c.findPeer(1), roundInterval, 0
		c.queue.pushSubmission(newTestTransaction(1, 0, minBatchBytes/2))
		if cutTime := c.queue.getCutTime(c.queue.getTransfers(), c.computeBatchBytes()); cutTime != expected {
			t.Errorf("with rounds of %v, half of a batch waits for %v, expected %v", roundInterval, cutTime, expected)
		}
	}
}
