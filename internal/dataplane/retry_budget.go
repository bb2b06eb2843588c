package dataplane

// The retry budget bounds every retransmission that this validator causes: repeated forwards, reassigned
// shards, shard repair and pulls of advertised batches. Only what a proposal requires is exempt.
const (
	// retryShare is the budget's rate, as a part of the payload rate.
	retryShare = 0.25
	// retryBurstSeconds of the payload rate cover the window that a partition interrupts.
	retryBurstSeconds = 4
)

func (c *Core) computeRetryLimit() rateLimit {
	rate := max(c.getUsualRate(), c.ledger.load)
	return rateLimit{rate: retryShare * rate, burst: retryBurstSeconds * rate}
}

// takeRetryBudget reports whether a retransmission of byteCount may be caused now, and charges it if so.
func (c *Core) takeRetryBudget(byteCount int) bool {
	return c.chargeRetry(&c.retryBudget, byteCount)
}

// takeForwardBudget is takeRetryBudget for a repeated forward. Its bucket is separate, because any validator can
// keep the other empty with broadcasts that it never completes.
func (c *Core) takeForwardBudget(byteCount int) bool {
	return c.chargeRetry(&c.forwardBudget, byteCount)
}

func (c *Core) chargeRetry(budget *tokenBucket, byteCount int) bool {
	limit := c.computeRetryLimit()
	// What was spent at a higher load is no debt at a lower one.
	budget.usedCount = min(budget.usedCount, limit.burst+maxBatchBytes)
	if !budget.tryCharge(c.now, limit, byteCount) {
		c.counters.DeferredRetries++
		return false
	}
	c.counters.RetriedBytes += uint64(byteCount)
	return true
}

func (c *Core) refundRetryBudget(byteCount int) {
	c.retryBudget.charge(c.now, c.computeRetryLimit(), -byteCount)
}
