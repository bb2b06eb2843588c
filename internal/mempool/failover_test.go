package mempool

import (
	"fmt"
	"testing"
	"time"
)

func TestDeadSubstitutesCostNoSecondTimeout(t *testing.T) {
	// One doubled timeout, and then a broadcast that needs repair.
	const limit = 2*minForwardTimeout + 700*time.Millisecond
	for deadCount := 1; deadCount <= 3; deadCount++ {
		t.Run(fmt.Sprint(deadCount), func(t *testing.T) {
			runCluster(t, clusterOptions{validatorCount: 12, conditions: wanConditions}, func(c *testCluster) {
				c.isHalted = true // keeps the candidates fixed
				submit := func() { c.mustSubmit(c.drawConnected(), c.buildTransaction(c.drawZipfFirm(), 4000)) }
				c.runLoad(3*time.Second, 100, submit)
				p := c.validators[0].pool
				p.mutex.Lock()
				dead := p.schedule.candidates[:deadCount]
				p.mutex.Unlock()
				for _, id := range dead {
					c.validators[id].isCut.Store(true)
				}
				start := time.Now()
				c.runLoad(3*time.Second, 100, submit)
				c.runRounds(3 * time.Second)
				longest := c.computeSpreadQuantile(1, start, time.Now(), nil)
				if t.Logf("longest %v", longest); longest > limit {
					t.Errorf("a transaction took %v to spread, expected at most %v", longest, limit)
				}
			})
		})
	}
}
