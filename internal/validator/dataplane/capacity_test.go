package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const testBaseDelay, testBaselineLoad = 600 * time.Millisecond, 3e6

// newBaselineCapacity has measured testBaseDelay at testBaselineLoad.
func newBaselineCapacity() *capacity {
	c := newCapacity(newTestEnvironment(4, 1))
	for range recentBlockCount {
		c.observeLoad(testBaselineLoad, testBaseDelay, congestion{deliveryRatio: 1})
		c.recordTurn()
	}
	return c
}

// observeLoad lets a timely round pass, with load and quorumDelay.
func (c *capacity) observeLoad(load float64, quorumDelay time.Duration, latest congestion) {
	c.now += testRoundInterval
	c.applyTestBlock(1)
	c.load = meter{perSecond: load, updateTime: c.now}
	c.recordQuorumDelay(quorumDelay)
	c.updateRate(latest)
}

var backlogWithoutLoss = congestion{hasBacklog: true, deliveryRatio: 1}

func TestCapacityDoublesWithTheLoadAndThenStaysUnderTheOneThatLostShards(t *testing.T) {
	c := newBaselineCapacity()
	requireNear(t, "the baseline rate", c.getRate(), fastGain*testBaselineLoad)
	c.observeLoad(11e6, testBaseDelay, backlogWithoutLoss)
	requireNear(t, "the rate without a queue", c.getRate(), 22e6)
	c.observeLoad(20e6, testBaseDelay+2*queueTarget, backlogWithoutLoss)
	requireNear(t, "the rate with a queue", c.getRate(), 18e6)
	c.observeLoad(18e6, testBaseDelay, backlogWithoutLoss)
	requireNear(t, "the rate soon after a queue", c.getRate(), 36e6)
	c.observeLoad(20e6, testBaseDelay, congestion{hasBacklog: true, deliveryRatio: 0.8})
	requireNear(t, "the rate with loss", c.getRate(), 18e6)
	c.observeLoad(18e6, testBaseDelay, backlogWithoutLoss)
	requireNear(t, "the rate soon after loss", c.getRate(), 18e6)
	for elapsed := 2 * testRoundInterval; elapsed < congestionMemory; elapsed += testRoundInterval {
		c.observeLoad(30e6, testBaseDelay, backlogWithoutLoss)
		requireNear(t, "the rate under a far higher load", c.getRate(), 20e6*(initialProbeShare+probeAcceleration*elapsed.Seconds()*elapsed.Seconds()))
	}
	c.observeLoad(30e6, testBaseDelay, backlogWithoutLoss)
	requireNear(t, "the rate congestionMemory after loss", c.getRate(), 60e6)
}

func TestCapacitySurvivesIdleTimeAndStaysNearTheLink(t *testing.T) {
	c := newBaselineCapacity()
	c.observeLoad(50e6, testBaseDelay, backlogWithoutLoss)
	for range time.Hour / testRoundInterval {
		c.observeLoad(1000, testBaseDelay, congestion{deliveryRatio: 1})
		c.recordTurn()
	}
	requireNear(t, "the rate after an idle hour", c.getRate(), 100e6)
	c.setLinkRate(30e6)
	requireNear(t, "the rate on a slower link", c.getRate(), linkGain*30e6)
}

func TestEachSignOfCongestionLowersCapacityToItsFloor(t *testing.T) {
	const load = 4e6
	for name, test := range map[string]struct {
		quorumDelay time.Duration
		congestion
		load, expected float64
	}{
		"loss":                       {testBaseDelay, congestion{hasBacklog: true, deliveryRatio: 0.8}, 5e6, 0.9 * 5e6},
		"loss at the baseline load":  {testBaseDelay, congestion{hasBacklog: true, deliveryRatio: 0.8}, testBaselineLoad, baselineHeadroom * testBaselineLoad},
		"a slow quorum alone":        {4 * testBaseDelay, backlogWithoutLoss, load, fastGain * testBaselineLoad},
		"slow workers":               {testBaseDelay, congestion{deliveryRatio: 1, validationWait: 2 * time.Second}, testBaselineLoad, baselineHeadroom * testBaselineLoad},
		"slow workers and a backlog": {testBaseDelay, congestion{deliveryRatio: 1, validationWait: 2 * time.Second, unsentBytes: 2 * testBaselineLoad}, testBaselineLoad, minGain * testBaselineLoad},
	} {
		c := newBaselineCapacity()
		c.observeLoad(test.load, test.quorumDelay, test.congestion)
		requireNear(t, "the rate after "+name, c.getRate(), test.expected)
	}
}

func TestSlowerAndLossierPathIsMeasuredAgainAtTheBaselineLoad(t *testing.T) {
	const slowDelay, deliveryRatio = testBaseDelay + 2*queueTarget, 0.8
	c, lossy := newBaselineCapacity(), congestion{hasBacklog: true, deliveryRatio: deliveryRatio}
	for turnCount := 0; c.getBaseDelay() != slowDelay || c.getBaselineDeliveryRatio() != deliveryRatio; turnCount++ {
		c.observeLoad(c.getRate()/2, slowDelay, lossy)
		if c.recordTurn(); c.getRate() < testBaselineLoad || turnCount > recentBlockCount {
			t.Fatalf("after %d turns the rate is %.0f and the base delay %v", turnCount, c.getRate(), c.getBaseDelay())
		}
	}
	for range congestionMemory / testRoundInterval {
		c.observeLoad(deliveryRatio*c.getRate(), slowDelay, lossy)
	}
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

func TestLaggingLossDoesNotCompoundAtOnce(t *testing.T) {
	const peakLoad = 20e6
	c, lossy := newBaselineCapacity(), congestion{hasBacklog: true, deliveryRatio: 0.8}
	c.observeLoad(peakLoad, testBaseDelay, backlogWithoutLoss)
	c.load.perSecond = peakLoad / 4
	c.updateRate(lossy)
	requireNear(t, "the rate", c.getRate(), minPeakShare*peakLoad)
}

func TestDrainRisesFastUpToTheFirmsPartOfTheLink(t *testing.T) {
	const linkRate, firmSize = 100e6, 2
	c := newCapacity(newTestEnvironment(4, firmSize))
	c.setLinkRate(linkRate)
	c.now += time.Minute
	c.updateRate(backlogWithoutLoss)
	requireNear(t, "the rate after a halt", c.getRate(), minExcessLoad)
	c.applyTestBlock(1)
	for _, step := range [][2]float64{{5e6, drainGain * 5e6}, {20e6, safeLinkShare * linkRate / firmSize}, {30e6, maxGain * 30e6}} {
		c.observeLoad(step[0], testBaseDelay, backlogWithoutLoss)
		requireNear(t, "the rate of the drain", c.getRate(), step[1])
	}
}

func TestExcessLoadEndsAfterTwoBaselineTurns(t *testing.T) {
	c := newBaselineCapacity()
	for turnCount := 1; turnCount <= 2; turnCount++ {
		c.observeLoad(10*testBaselineLoad, testBaseDelay, congestion{deliveryRatio: 1})
		if c.recordTurn(); c.exceedsBaseline() != (turnCount < 2) {
			t.Errorf("after %d turns, exceedsBaseline is %t", turnCount, c.exceedsBaseline())
		}
	}
}

func TestBaseDelayRisesDuringABacklogOnlyWhileTheCapacityIsUnused(t *testing.T) {
	const delay = testBaseDelay + queueTarget*9/10
	for load, expected := range map[float64]time.Duration{10e6: delay, 30e6: testBaseDelay} {
		c := newBaselineCapacity()
		c.bytesPerSecond, c.hasBacklog = 30e6, true
		for range recentBlockCount {
			c.observeLoad(load, delay, backlogWithoutLoss)
			c.recordTurn()
		}
		if c.getBaseDelay() != expected {
			t.Errorf("a load of %.0f gave a base delay of %v, expected %v", load, c.getBaseDelay(), expected)
		}
	}
}

func TestSuspectedSiblingsDoNotAddToTheLinkRate(t *testing.T) {
	const linkRate = 10e6
	c := newTestCore(8, 4)
	c.sites.siblings, c.sites.suspects = []protocol.ValidatorID{1, 2, 3}, []protocol.ValidatorID{2, 3}
	c.Handle(0, Tick{LinkRate: linkRate})
	requireNear(t, "the link rate of the site", c.capacity.linkRate, 2*linkRate)
}
