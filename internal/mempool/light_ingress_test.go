package mempool

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/broadcast"
	"github.com/dovetail-clearing/dovetail/protocol"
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

func TestLightNetworkKeepsOneBatcherAndLargeBatches(t *testing.T) {
	const validatorCount, loadDuration = maxSelfBatcherCount + 2, 4 * time.Second
	runCluster(t, clusterOptions{validatorCount: validatorCount, firmCount: 10, conditions: wanConditions}, func(c *testCluster) {
		c.isHalted = true
		c.runRounds(2 * time.Second)
		for _, validator := range c.validators {
			validator.pool.mutex.Lock()
			validator.pool.lastCongestedHeartbeatTime = time.Now().Add(loadDuration)
			validator.pool.mutex.Unlock()
		}
		c.runLoad(loadDuration, 50, c.submitAnywhere)
		var batchCount uint64
		for index := range validatorCount {
			batchCount += c.getStatistics(index).Broadcast.SentPayloads
		}
		if limit := uint64(loadDuration / lightNetworkBatchWait); batchCount == 0 || batchCount > limit {
			t.Errorf("%d batches were broadcast, expected 1 to %d", batchCount, limit)
		}
	})
}

func TestLightIngressRetriesFirstAtALiveBatcher(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: maxSelfBatcherCount + 2, firmCount: 10, conditions: wanConditions}, func(c *testCluster) {
		c.isHalted = true
		c.runRounds(2 * time.Second)
		ingress, batcher := c.findUnscheduled(), c.findBatcher(0)
		// The batcher drops the first attempt only, as if it had been lost.
		c.validators[batcher].isCensoring.Store(true)
		c.mustSubmit(ingress, c.buildTransaction(0, 500))
		c.runRounds(time.Second)
		c.validators[batcher].isCensoring.Store(false)
		c.runRounds(2 * time.Second)
		if count := c.getStatistics(batcher).Broadcast.SentPayloads; count != 1 || c.findBatcher(ingress) != batcher {
			t.Errorf("batcher %d sent %d batches and the ingress validator uses %d, expected 1 batch and no change", batcher, count, c.findBatcher(ingress))
		}
	})
}

func TestEconomyModeDelaysNoProposalInALightNetwork(t *testing.T) {
	p := &Pool{peers: make(map[protocol.ValidatorID]*peer), network: broadcast.Status{IsEconomizing: true, Spread: time.Second}}
	for id := range protocol.ValidatorID(maxSelfBatcherCount + 1) {
		p.peers[id] = &peer{}
	}
	for byteRate, expected := range map[float64]time.Duration{lightNetworkByteRate / 2: 0, 2 * lightNetworkByteRate: 2 * time.Second} {
		p.quotas.rate.total = byteRate
		if delay := p.computeProposalDelay(routeBroadcast); delay != expected {
			t.Errorf("delay is %s at %.0f bytes/s, expected %s", delay, byteRate, expected)
		}
	}
}
