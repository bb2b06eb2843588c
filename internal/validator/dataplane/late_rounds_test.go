package dataplane

import (
	"testing"
	"time"
)

func TestDeferralEndsWhileEveryRoundIsLate(t *testing.T) {
	const payingFirm, expectedRoundCount = 1, 3
	c := newTestCore(8, 2)
	roundDuration := 2*testRoundInterval + maxDeferral + time.Second
	c.runMaintenance(roundDuration, true, nil)
	c.handleSubmission(newTestTransaction(1, payingFirm, minBatchBytes))
	for roundCount := range expectedRoundCount {
		if c.runMaintenance(roundDuration, true, func() { c.stateFirmBacklog(2) }); !c.deferred.hasTransaction(1) {
			t.Fatalf("the transaction is released after %d late rounds, expected %d", roundCount, expectedRoundCount)
		}
		c.applyTestBlock(c.chain.head.Proposer)
	}
	if c.runMaintenance(busyMaintenanceInterval, true, func() { c.stateFirmBacklog(2) }); c.deferred.hasTransaction(1) {
		t.Errorf("the transaction is still deferred after %d late rounds", expectedRoundCount)
	}
}

func TestRoundsOfASlowQuorumStopBeingLate(t *testing.T) {
	const slowRound = 10 * time.Second
	e := newTestEnvironment(4, 1)
	for roundIndex := range recentBlockCount {
		e.now += slowRound
		if isLate, expected := e.chain.isBlockOverdue(e.now), roundIndex <= recentBlockCount/2; isLate != expected {
			t.Errorf("isBlockOverdue is %t in slow round %d, expected %t", isLate, roundIndex, expected)
		}
		e.applyTestBlock(1)
	}
	if !e.chain.isBlockOverdue(e.now + slowRound + overdueMargin + 1) {
		t.Error("a halt of the slow quorum is not late")
	}
}

func TestCapacityRestartsAtTheFloorAfterALateRound(t *testing.T) {
	c := newTestCore(8, 2)
	c.runMaintenance(10*time.Second, true, nil)
	requireNear(t, "the capacity", c.capacity.getRate(), minResumeRate)
}

func TestSlightlyOverdueBlockCostsLittleCapacity(t *testing.T) {
	c := newTestCore(8, 2)
	c.capacity.bytesPerSecond = 100e6
	c.runMaintenance(c.chain.getOverdueTime()+500*time.Millisecond, true, nil)
	requireNear(t, "the capacity", c.capacity.getRate(), 50e6)
}
