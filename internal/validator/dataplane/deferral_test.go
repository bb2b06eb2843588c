package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestDeferralsReleaseEachFirmsOldestWithinItsRoom(t *testing.T) {
	h := newDeferrals()
	for fingerprint := range uint64(8) {
		h.deferTransaction(0, newTestTransaction(fingerprint, protocol.FirmID(fingerprint%2), 10))
	}
	h.recordBatched(0, 1)
	released := h.release(func(firm protocol.FirmID) int { return 20 * int(firm) }, 0)
	if len(released) != 2 || released[0].Fingerprint != 3 || released[1].Fingerprint != 5 || h.getByteCount() != 50 {
		t.Errorf("%d were released and %d bytes remain, expected transactions 3 and 5, and 50 bytes", len(released), h.getByteCount())
	}
}

func TestOtherFirmsCopiesWaitAfterAHaltUntilTheirFirmCanStateABacklog(t *testing.T) {
	c := newTestCore(8, 2)
	c.now += time.Minute
	c.applyTestBlock(1)
	c.runMaintenance(activityLifetime+c.capacity.getTargetDelay(), false, nil)
	ownBytes, earlyBytes := c.computeReleaseRoom(0), c.computeReleaseRoom(1)
	c.now += busyMaintenanceInterval
	if dueBytes := c.computeReleaseRoom(1); ownBytes == 0 || earlyBytes != 0 || dueBytes == 0 {
		t.Errorf("it releases %d bytes of its own firm, and %d and then %d of another; expected 0 only for the second", ownBytes, earlyBytes, dueBytes)
	}
}

func TestOtherFirmsTransactionsWaitBrieflyAfterABrieflyOverdueBlock(t *testing.T) {
	const overdueDuration = 400 * time.Millisecond
	c := newTestCore(8, 2)
	c.now = c.chain.getOverdueTime() + overdueDuration
	c.applyTestBlock(1)
	if c.now += overdueDuration; c.computeReleaseRoom(1) == 0 {
		t.Errorf("they are still deferred %v after the block", overdueDuration)
	}
}

// stateFirmBacklog lets sender state a backlog of its own firm.
func (c *Core) stateFirmBacklog(sender protocol.ValidatorID) {
	c.shares.recordBroadcast(c.findPeer(sender), minBatchBytes, Report{HasBacklog: true, HasFirmBacklog: true})
}

func TestRetryOfAFirmWithABacklogWaitsForABatchOrForMaxDeferral(t *testing.T) {
	c := newTestCore(8, 2)
	batched, missing, operation := newTestTransaction(1, 1, 500), newTestTransaction(2, 1, 500), newTestTransaction(3, 1, 500)
	operation.IsOperation = true
	c.stateFirmBacklog(2)
	for _, transaction := range []*Transaction{batched, missing, operation} {
		c.handleSubmission(transaction)
	}
	c.holdTestBatch(2, batched)
	c.runMaintenance(maxDeferral-busyMaintenanceInterval, false, func() { c.stateFirmBacklog(2) })
	if c.deferred.hasTransaction(1) || !c.deferred.hasTransaction(2) || !c.isLeaving(3) {
		t.Fatal("expected only the transfer that no batch has to be deferred")
	}
	if c.runMaintenance(busyMaintenanceInterval, false, func() { c.stateFirmBacklog(2) }); !c.isLeaving(2) || c.isLeaving(1) {
		t.Errorf("after %v, expected the deferred transfer in the queue, and not the batched one", maxDeferral)
	}
}

func TestFirmBacklogIsStatedOnlyOnceClientsMayHaveRetried(t *testing.T) {
	for wait, expected := range map[time.Duration]bool{maxQueueWait: false, 3 * maxQueueWait: true} {
		c := newTestCore(8, 1)
		for fingerprint := range uint64(4) {
			c.handleSubmission(newTestTransaction(fingerprint+1, 0, maxBatchBytes))
		}
		c.now += wait
		if c.startBuild(c.cutBatch(c.queue.getTransfers())); !c.shares.hasBacklog(c.self) || c.shares.hasFirmBacklog(0) != expected {
			t.Errorf("after a wait of %v, expected a backlog, and hasFirmBacklog to be %t", wait, expected)
		}
	}
}

func TestOwnerQueuesItsTransactionsBeforeThoseOfItsSibling(t *testing.T) {
	const count = 2 * maxQueuedBytes / 64 / maxBatchBytes
	c := newTestCore(8, 2)
	c.stateFirmBacklog(1)
	for fingerprint := range uint64(count) {
		c.handleSubmission(newTestTransaction(fingerprint+1, 0, maxBatchBytes))
	}
	c.window.setRate(minCapacity)
	c.maintainSending()
	for fingerprint := uint64(1); fingerprint <= count; fingerprint++ {
		if isOwned := fingerprint%2 == 0; c.queue.hasTransaction(fingerprint) != isOwned || c.deferred.hasTransaction(fingerprint) == isOwned {
			t.Fatalf("transaction %d with isOwned %t is in the wrong queue", fingerprint, isOwned)
		}
	}
	for !c.queue.isEmpty() {
		c.queue.cutBatch(c.queue.getTransfers(), maxBatchBytes, divertNothing)
	}
	if c.maintainSending(); !c.queue.hasTransaction(1) {
		t.Error("the sibling's oldest transaction is still deferred behind an empty queue")
	}
}

func TestDeferredBytesAreLimitedForEachFirm(t *testing.T) {
	c := newTestCore(8, 2)
	c.stateFirmBacklog(2)
	for fingerprint := uint64(1); c.CheckAdmission(c.now, 1, false) == nil; fingerprint++ {
		if c.handleSubmission(newTestTransaction(fingerprint, 1, maxBatchBytes)); c.deferred.getByteCount() > maxQueuedBytes {
			t.Fatalf("%d bytes are deferred, expected at most %d", c.deferred.getByteCount(), maxQueuedBytes)
		}
	}
	if c.CheckAdmission(c.now, 2, false) != nil || c.CheckAdmission(c.now, 1, true) != nil {
		t.Error("another firm, or an operation, was refused")
	}
}

func TestDeferralLastsAsLongAsTheOwnersQueue(t *testing.T) {
	const ownerDelay = 2 * time.Second
	d := newDeferrals()
	d.deferTransaction(0, newTestTransaction(1, 0, 10))
	d.deferTransaction(0, newTestTransaction(2, 0, 10))
	d.recordBatched(ownerDelay, 1)
	now, getNoRoom := ownerDelay+maxDeferral, func(protocol.FirmID) int { return 0 }
	if len(d.release(getNoRoom, now-1)) != 0 || len(d.release(getNoRoom, now)) != 1 {
		t.Errorf("expected the release at %v", now)
	}
	if d.deferTransaction(now, newTestTransaction(3, 0, 10)); len(d.release(getNoRoom, now+maxDeferral)) != 1 {
		t.Error("the delay of an earlier backlog still applies")
	}
}

func TestAnotherBatchDoesNotTakeARequeuedSubmission(t *testing.T) {
	c, transaction := newTestCore(8, 2), newTestTransaction(1, 0, minBatchBytes)
	held := c.holdTestBatch(2, transaction)
	c.handleSubmission(transaction)
	c.requeueSubmissions(held)
	if c.holdTestBatch(2, transaction); !c.queue.hasTransaction(1) {
		t.Error("it left the queue")
	}
}

func TestBacklogOfOneFirmDefersNoCopyOfAnother(t *testing.T) {
	const faultyValidator, payingFirm = 6, 1
	c := newTestCore(8, 2)
	c.runMaintenance(time.Minute, true, nil)
	c.handleSubmission(newTestTransaction(1, payingFirm, minBatchBytes))
	if c.runMaintenance(5*time.Second, true, nil); !c.deferred.hasTransaction(1) {
		t.Fatal("the copy is not deferred during the halt")
	}
	c.runMaintenance(10*time.Second, false, func() { c.stateFirmBacklog(faultyValidator) })
	if c.deferred.hasTransaction(1) {
		t.Error("the copy is still deferred 10 s after the halt")
	}
}

func TestSenderDefersWhatASiblingOwnsOnceAPartitionBetweenThemHeals(t *testing.T) {
	const count = 100
	c := newTestCore(8, 2)
	c.runMaintenance(10*time.Second, true, nil)
	for fingerprint := range uint64(count) {
		c.handleSubmission(newTestTransaction(fingerprint+1, 0, 500))
	}
	c.applyTestBlock(7)
	c.stateFirmBacklog(1)
	if transactions, _ := c.cutBatch(c.queue.getTransfers()); len(transactions) != count/2 || !c.deferred.hasTransaction(1) {
		t.Errorf("the batch has %d transactions, expected the %d that this validator owns", len(transactions), count/2)
	}
}

func TestExpiredBacklogDelaysNoValidTransfer(t *testing.T) {
	const expiredCount, validFingerprint = 10_000, 20_001
	c := newTestCore(8, 2)
	c.runMaintenance(5*time.Second, true, nil)
	// A valid transfer heads the queue, and another the deferrals, so the expired ones are at the head of neither.
	c.shares.recordActivity(c.findPeer(1))
	c.handleSubmission(newTestTransaction(validFingerprint, 0, 500))
	c.handleSubmission(newTestTransaction(validFingerprint+1, 0, 500))
	for fingerprint := range uint64(expiredCount) {
		transaction := newTestTransaction(fingerprint+1, 0, 500)
		transaction.Expiry = protocol.Time((10 * time.Second).Milliseconds())
		c.handleSubmission(transaction)
	}
	if c.runMaintenance(10*time.Second, true, nil); c.admission.countUnsentBytes() != 2*500 || len(c.submissions.byFingerprint) != 2 {
		t.Errorf("%d bytes of %d submissions wait, expected only the two valid ones", c.admission.countUnsentBytes(), len(c.submissions.byFingerprint))
	}
}
