package mempool

import (
	"testing"
	"time"
)

func TestManyLightIngressValidatorsDoNotAllBroadcast(t *testing.T) {
	const validatorCount, ingressCount = maxSelfBatcherCount + 2, 40
	runCluster(t, clusterOptions{validatorCount: validatorCount, firmCount: 10, conditions: wanConditions}, func(c *testCluster) {
		c.isHalted = true
		c.runRounds(2 * time.Second)
		// The batcher keeps batching, so each ingress validator sees that it omitted the transaction.
		c.validators[c.findBatcher(0)].isCensoring.Store(true)
		for index := range ingressCount {
			c.mustSubmit(index, c.buildTransaction(0, 500))
		}
		c.runLoad(3*time.Second, 10, func() { c.mustSubmit(validatorCount-1, c.buildTransaction(1, 500)) })
		c.isHalted = false
		c.runRounds(6 * time.Second)
		c.checkAllCertified()

		broadcasterCount := 0
		for index := range validatorCount {
			if c.getStatistics(index).Broadcast.SentPayloads > 0 {
				broadcasterCount++
			}
		}
		if broadcasterCount > candidateCount {
			t.Errorf("%d validators broadcast a batch, expected at most the %d candidates", broadcasterCount, candidateCount)
		}
	})
}
