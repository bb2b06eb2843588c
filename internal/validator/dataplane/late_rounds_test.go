package dataplane

import (
	"testing"
	"time"
)

func TestDeferralEndsWhileEveryRoundIsLate(t *testing.T) {
	const payingFirm, expectedRoundCount = 1, 3
	c := newTestCore(8, 2)
	roundDuration := c.chain.getRoundLimit() + maxDeferral + time.Second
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
