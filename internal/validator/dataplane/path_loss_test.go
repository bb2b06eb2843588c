package dataplane

import "testing"

var lossyBacklog = congestion{hasBacklog: true, deliveryRatio: 0.85}

func TestLossThatALowerLoadDoesNotEndBelongsToThePath(t *testing.T) {
	const congestedLoad, lowerLoad = 20e6, 8e6
	c := newBaselineCapacity()
	c.observeLoad(congestedLoad, testBaseDelay, backlogWithoutLoss)
	c.observeLoad(congestedLoad, testBaseDelay, lossyBacklog)
	for range lossLag / testRoundInterval {
		c.observeLoad(lowerLoad, testBaseDelay, lossyBacklog)
		requireNear(t, "the baseline delivery percentage within lossLag", 100*c.getBaselineDeliveryRatio(), 100)
	}
	c.observeLoad(lowerLoad, testBaseDelay, lossyBacklog)
	requireNear(t, "the rate after lossLag", c.getRate(), fastGain*lowerLoad/lossyBacklog.deliveryRatio)
}

// The link carries less than the floor, so the load that arrives is always low, and each rise of the rate adds loss.
func TestLossOfAFullLinkDoesNotAccumulateAsThePaths(t *testing.T) {
	const linkRate = testBaselineLoad
	c := newBaselineCapacity()
	for range 100 {
		load := min(c.getRate(), linkRate)
		c.observeLoad(load, testBaseDelay, congestion{hasBacklog: true, deliveryRatio: load / c.getRate()})
		c.recordTurn()
		if ratio, minRatio := c.getBaselineDeliveryRatio(), linkRate/c.getFloor()-toleratedLoss; ratio < minRatio {
			t.Fatalf("the baseline delivery ratio is %.2f, expected at least %.2f", ratio, minRatio)
		}
	}
}
