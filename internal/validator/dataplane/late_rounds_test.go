package dataplane

import (
	"math/rand/v2"
	"slices"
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
		roundDuration += 2 * overdueMargin // Equal rounds would stop being late.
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
		if isLate, expected := e.chain.isBlockOverdue(e.now), roundIndex < 2; isLate != expected {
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

func TestTimeoutsFireUnderAnyPeriodicPatternOfBlocks(t *testing.T) {
	const timeout, maxPeriodCount = 8 * lossTimeout, 4
	for seed := range uint64(200) {
		random, e := rand.New(rand.NewPCG(seed, 0)), newTestEnvironment(4, 1)
		e.chain.head.RoundInterval = 50 * time.Millisecond
		w := newWindow(e, newCapacity(e))
		w.silenceStart = 0
		// A period has one long round, and a burst of short ones.
		longRound, burstLength := time.Duration(2+random.IntN(30))*time.Second, random.IntN(20)
		hasFired, wasIsolated := false, false
		for periodCount := 0; periodCount < maxPeriodCount || e.now < timeout+2*longRound; periodCount++ {
			for _, roundDuration := range append(slices.Repeat([]time.Duration{e.chain.head.RoundInterval}, burstLength), longRound) {
				e.now += roundDuration
				e.applyTestBlock(3)
				hasFired, wasIsolated = hasFired || e.chain.computeSendingTime(e.now, 0) > timeout, wasIsolated || w.isOutboundIsolated()
			}
		}
		if !hasFired || !wasIsolated {
			t.Errorf("with a round of %v after each %d short ones, hasFired is %t and wasIsolated %t", longRound, burstLength, hasFired, wasIsolated)
		}
	}
}
