package dataplane

import (
	"testing"
	"time"
)

func TestDrainLastsAsLongAsItsBacklogUpToALimit(t *testing.T) {
	const overdueDuration = 15 * time.Second
	for backlogDuration, expected := range map[time.Duration]time.Duration{
		0: maxAssemblyLifetime, 25 * time.Second: 25*time.Second + 2*activityLifetime, time.Hour: maxDrainFactor * overdueDuration,
	} {
		s := newShares(newTestEnvironment(4, 1))
		resumeTime := s.chain.getOverdueTime() + overdueDuration
		for s.now = resumeTime; s.chain.isRecovering(s.now); s.now += busyMaintenanceInterval {
			if s.applyTestBlock(1); s.now-resumeTime < backlogDuration {
				s.recordBroadcast(s.findPeer(2), maxBatchBytes, Report{HasBacklog: true})
			}
			s.removeIdleSenders()
		}
		if duration := s.now - resumeTime; (duration - expected).Abs() > 2*busyMaintenanceInterval {
			t.Errorf("a backlog of %v gave a drain of %v, expected %v", backlogDuration, duration, expected)
		}
	}
}

func TestBatchOfOneSideOfAPartitionWaitsForItsNextBroadcast(t *testing.T) {
	a := &availability{environment: newTestEnvironment(100, 1)}
	oneSided, repeated := newSampledBatch(a, never), newSampledBatch(a, never)
	runSamples(a, oneSided, 15*time.Second, 60, 60)
	// recordMajority gives held the answers of 60% of stake, in a timely round.
	recordMajority := func(held *heldBatch) {
		a.applyTestBlock(1)
		for index := range maxAnswerCount {
			reply := new(AvailabilityReply)
			if index%5 >= 2 {
				reply.Held.Add(0)
			}
			a.recordAnswers(&query{batches: []*heldBatch{held}}, reply)
		}
	}
	for end := a.now + maxAssemblyLifetime; a.now < end; a.now += time.Second {
		if recordMajority(oneSided); oneSided.listableTime != never {
			t.Fatalf("the batch is listable from %v, expected no time before %v", oneSided.listableTime, end)
		}
		if runSamples(a, repeated, time.Second/2, 100, 100); !a.isListable(a.now, repeated) {
			t.Fatal("a batch that all validators hold is not listable")
		}
	}
	if recordMajority(oneSided); !a.isListable(a.now+testRepairTime, oneSided) {
		t.Error("the batch is not listable after the time for its next broadcast")
	}
}

func TestShortHaltLeavesItsBatchesToTheRepairs(t *testing.T) {
	e := newTestEnvironment(4, 1)
	e.now = e.chain.getOverdueTime() + lossTimeout/2
	if e.applyTestBlock(1); e.chain.awaitsResend(e.now, 0) {
		t.Error("a batch awaits a broadcast that its sender does not repeat")
	}
}

func TestDrainOfALargeNetworkRisesOnlyAfterItsSamples(t *testing.T) {
	const load = minExcessLoad
	for validatorCount, isRaisedAtOnce := range map[int]bool{100: true, 2000: false} {
		c := newCapacity(newTestEnvironment(validatorCount, 1))
		c.now += time.Minute
		c.updateRate(backlogWithoutLoss)
		c.applyTestBlock(1)
		runAtLoad := func(duration time.Duration) {
			for end := c.now + duration; c.now < end; {
				c.now += busyMaintenanceInterval
				c.load = meter{perSecond: load, updateTime: c.now}
				c.updateRate(backlogWithoutLoss)
			}
		}
		if runAtLoad(time.Second); (c.getRate() > load) != isRaisedAtOnce {
			t.Errorf("with %d validators the rate is %.0f after 1 s at a load of %.0f", validatorCount, c.getRate(), load)
		}
		if runAtLoad(2 * time.Second); c.getRate() < 1.3*load {
			t.Errorf("with %d validators the rate is %.0f after 3 s, expected over %.0f", validatorCount, c.getRate(), 1.3*load)
		}
	}
}

func TestMissedForwardsOfALargeNetworkAwaitABlockBeforeTheirOwnBatch(t *testing.T) {
	for validatorCount, mustWait := range map[int]bool{100: false, 2000: true} {
		c := newTestCore(validatorCount, 1)
		c.applyTestBlock(1)
		c.applyTestBlock(2)
		s := c.submissions.add(c.now, newTestTransaction(1, 0, 500))
		s.forwardCount = ownFirmAttemptCount
		c.queueSubmission(s)
		c.now += testRoundInterval
		if c.routeQueue(); c.isSender == mustWait || s.isForwarded {
			t.Errorf("with %d validators, isSender is %t and isForwarded %t before a block", validatorCount, c.isSender, s.isForwarded)
		}
		c.applyTestBlock(3)
		if c.routeQueue(); !c.isSender {
			t.Errorf("with %d validators, the transaction gets no batch after a block", validatorCount)
		}
	}
}

func TestLossThatTheParityCoversDoesNotLowerTheCapacity(t *testing.T) {
	const load = 10e6
	c := newBaselineCapacity()
	c.observeLoad(load, testBaseDelay, congestion{hasBacklog: true, deliveryRatio: 1 - 0.8*lowJitterSurplus})
	if c.getRate() <= load {
		t.Errorf("the capacity is %.0f, expected more than the load of %.0f", c.getRate(), load)
	}
}
