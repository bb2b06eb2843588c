package dataplane

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// queueTestBatch receives a whole broadcast of validator 2, which then waits for a worker.
func (c *Core) queueTestBatch(hashPrefix uint64) (hash protocol.Hash) {
	c.receiveTestShards(2, hashPrefix, erasure.CountDataShards(maxBatchBytes))
	binary.BigEndian.PutUint64(hash[:], hashPrefix)
	return hash
}

// newSlowCore has had a batch waiting for a worker for a round, which a quorum then certifies if isCertified.
func newSlowCore(isCertified bool) (*Core, protocol.Hash) {
	c := newTestCore(8, 2)
	hash := c.queueTestBatch(1)
	if c.now += testRoundInterval; isCertified {
		c.Handle(c.now, BlockCertified{Height: 1, Manifest: protocol.Manifest{hash}})
	}
	return c, hash
}

func TestOnlyAnOutpacedValidatorKeepsReceivingBehindSlowWorkers(t *testing.T) {
	for _, isOutpaced := range []bool{false, true} {
		c, _ := newSlowCore(isOutpaced)
		if isReceived := c.FindValidation(c.queueTestBatch(2)) != nil; isReceived != isOutpaced {
			t.Errorf("with isOutpaced %t, isReceived is %t", isOutpaced, isReceived)
		}
		if wait := c.estimateQuorumWait(); (wait == 0) != isOutpaced || c.HasMissedBatches(c.now) != isOutpaced {
			t.Errorf("with isOutpaced %t, the quorum's wait is %v and HasMissedBatches %t", isOutpaced, wait, c.HasMissedBatches(c.now))
		}
	}
}

// A faulty sender could otherwise keep every validator from proposing, with broadcasts that claim the hashes of valid batches.
func TestWaitingCopyOfAHeldBatchOutpacesNoValidator(t *testing.T) {
	c := newTestCore(8, 2)
	hash := c.holdTestBatch(3).hash
	c.queueTestBatch(GetHashPrefix(hash))
	c.Handle(c.now+testRoundInterval, BlockCertified{Height: 1, Manifest: protocol.Manifest{hash}})
	if c.reception.isOutpaced() || c.HasMissedBatches(c.now) {
		t.Error("the validator counts as outpaced, although it had validated the certified batch")
	}
}

func TestOwnWaitForAWorkerCountsOnlyUpToThreeTimesTheQuorumsQueue(t *testing.T) {
	const excess = 100 * time.Millisecond
	c, _ := newSlowCore(false)
	c.capacity.recordQuorumDelay(c.capacity.getBaseDelay() + excess)
	if wait := c.estimateQuorumWait(); wait != 3*excess {
		t.Errorf("the quorum's wait is %v, expected %v", wait, 3*excess)
	}
}

func TestOutpacedValidatorLeavesItsBatchesToCatchUpAndSendsWhatItAccepted(t *testing.T) {
	c, hash := newSlowCore(true)
	c.Handle(c.now, LagChanged{BlockCount: laggingBlockCount})
	if c.startJob() || !c.canSend() || c.CheckDelivery() == nil {
		t.Fatal("expected no validation, no new submission, and the sending of the earlier ones")
	}
	if c.runMaintenance(2*maxAssemblyLifetime, true, nil); c.FindValidation(hash) == nil {
		t.Fatal("the batch was dropped before catch-up reached it")
	}
	block := c.chain.head
	block.Height, block.Manifest = 1, protocol.Manifest{hash}
	if c.Handle(c.now, block); c.validation.pop() != nil {
		t.Error("the batch of an applied block still awaits validation")
	}
}

func TestBlockIsNotOverdueWhileLaterOnesAreCertified(t *testing.T) {
	c := newTestCore(8, 2)
	for lag := range uint64(5) {
		if c.Handle(c.now+testRoundInterval, LagChanged{BlockCount: lag + 1}); c.chain.isRecovering(c.now) {
			t.Fatalf("a block counts as overdue at a lag of %d", lag+1)
		}
	}
}

func TestForwardsFollowTheCertifiedTurn(t *testing.T) {
	c := newTestCore(8, 2)
	c.applyTestBlock(3)
	c.applyTestBlock(4)
	before := c.chain.listBatchers()[0]
	c.Handle(c.now, BlockCertified{Height: c.chain.head.Height + 1})
	if after := c.chain.listBatchers()[0]; before != 3 || after != 4 {
		t.Errorf("the batcher changed from %d to %d, expected from 3 to 4", before, after)
	}
}

func TestValidatorThatIsBehindWithWaitingBatchesIsOutpaced(t *testing.T) {
	for _, test := range []struct {
		lagBlockCount             uint64
		hasBatch, expectsOutpaced bool
	}{{1, true, false}, {2, false, false}, {2, true, true}} {
		c := newTestCore(8, 2)
		if test.hasBatch {
			c.queueTestBatch(1)
		}
		c.Handle(c.now, LagChanged{BlockCount: test.lagBlockCount})
		if c.runMaintenance(2*queueTarget, true, nil); c.IsOutpaced() != test.expectsOutpaced {
			t.Errorf("IsOutpaced is %t for %+v", c.IsOutpaced(), test)
		}
	}
}

func TestValidatorThatIsBehindPenalizesNoSenderForStalledBroadcasts(t *testing.T) {
	const sender = 2
	for lagBlockCount, expectsPenalty := range []bool{true, false} {
		c, prefix := newTestCore(40, 2), uint64(0)
		c.runMaintenance(lossTimeout, false, func() {
			c.subscriptions.updateLag(uint64(lagBlockCount))
			if prefix++; prefix%2 == 0 {
				c.receiveTestShards(sender, prefix, 1)
			}
		})
		if c.limits.wasPenalized(c.findPeer(sender)) != expectsPenalty {
			t.Errorf("at a lag of %d blocks, expected wasPenalized to be %t", lagBlockCount, expectsPenalty)
		}
	}
}
