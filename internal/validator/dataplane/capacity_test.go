package dataplane

import (
	"testing"
	"time"
)

const testBaseDelay, testCalmLoad = 600 * time.Millisecond, 3e6

// newCalmCapacity has measured testBaseDelay at testCalmLoad, and now sees a backlog.
func newCalmCapacity() *capacity {
	c := newCapacity(newTestEnvironment(4, 1))
	for range recentBlockCount {
		c.load = meter{perSecond: testCalmLoad, updateTime: c.now}
		c.recordQuorumDelay(testBaseDelay, testCalmLoad)
		c.recordTurn()
	}
	c.update(true, 1, 0)
	return c
}

func TestCapacityDoublesWithTheLoadUntilAQueueShows(t *testing.T) {
	c := newCalmCapacity()
	requireNear(t, "the initial rate", c.getRate(), initialCapacity)
	c.recordQuorumDelay(testBaseDelay, 11e6)
	requireNear(t, "the rate without a queue", c.getRate(), 22e6)
	c.recordQuorumDelay(testBaseDelay+2*queueTarget, 20e6)
	requireNear(t, "the rate with a queue", c.getRate(), minGain*20e6)
	c.recordQuorumDelay(testBaseDelay, 18e6)
	requireNear(t, "the rate soon after a queue", c.getRate(), slowGain*18e6)
}

func TestCapacitySurvivesIdleTimeAndStaysNearTheLink(t *testing.T) {
	c := newCalmCapacity()
	c.recordQuorumDelay(testBaseDelay, 50e6)
	c.now += time.Hour
	c.update(false, 1, 0)
	c.recordTurn()
	c.recordQuorumDelay(testBaseDelay, 1000)
	requireNear(t, "the rate after an idle hour", c.getRate(), 100e6)
	c.setLinkRate(30e6)
	requireNear(t, "the rate on a slower link", c.getRate(), slowGain*30e6)
}

func TestLossAboveTheCalmOneLowersCapacity(t *testing.T) {
	c := newCalmCapacity()
	c.update(true, 1-2*toleratedLoss, 0)
	c.recordQuorumDelay(testBaseDelay, 10e6)
	requireNear(t, "the rate", c.getRate(), minGain*10e6)
}

func TestSlowerPathIsMeasuredAgainAtTheCalmLoad(t *testing.T) {
	const slowDelay = testBaseDelay + 2*queueTarget
	c := newCalmCapacity()
	for blockCount := 0; c.getBaseDelay() != slowDelay; blockCount++ {
		c.recordQuorumDelay(slowDelay, c.getRate()/2)
		if c.recordTurn(); c.getRate() < testCalmLoad || blockCount > recentBlockCount {
			t.Fatalf("after %d blocks the rate is %.0f and the base delay %v", blockCount, c.getRate(), c.getBaseDelay())
		}
	}
	c.recordQuorumDelay(slowDelay, c.getRate())
	if c.getRate() <= c.getFloor() {
		t.Errorf("the rate stays at %.0f with the new base delay", c.getRate())
	}
}

func TestMinorityOfFalseReportsDoesNotMoveTheBaseDelay(t *testing.T) {
	for _, falseDelay := range []time.Duration{time.Millisecond, time.Hour} {
		c := newCapacity(newTestEnvironment(4, 1))
		for index := range 3 * recentBlockCount {
			if c.recordReport(testBaseDelay); index%3 == 2 {
				c.recordReport(falseDelay)
			}
			c.recordTurn()
		}
		if c.getBaseDelay() != testBaseDelay {
			t.Errorf("reports of %v gave a base delay of %v, expected %v", falseDelay, c.getBaseDelay(), testBaseDelay)
		}
	}
}

func TestWaitForAWorkerBoundsTheCapacityOnlyInADrain(t *testing.T) {
	const validatedRate = 2e6
	for name, test := range map[string]struct {
		prepare  func(*Core)
		expected float64
	}{
		"a flood":        {func(*Core) {}, initialCapacity},
		"a halt":         {func(c *Core) { c.chain.drainEnd = never }, validatedRate / 2},
		"an own backlog": {func(c *Core) { c.queue.pushSubmission(newTestTransaction(1, 0, minCapacity)) }, validatedRate / 2},
	} {
		c := newTestCore(8, 2)
		test.prepare(c)
		c.validation.push(c.now-c.capacity.getTargetDelay()-queueTarget, new(ValidateBatch), c.findPeer(2), 1, maxBatchBytes)
		c.capacity.recordValidation(int(validatedRate * meterTimeConstant.Seconds()))
		if c.maintainParts(); c.capacity.getRate() != test.expected {
			t.Errorf("with %s the capacity is %.0f, expected %.0f", name, c.capacity.getRate(), test.expected)
		}
	}
}
