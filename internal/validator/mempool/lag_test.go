package mempool_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Added to the later head, that lag would name heights that are not certified, whose blocks then seem overdue.
func TestLagFromBeforeACommitIsIgnored(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const lagBlockCount = 3
		hasCaughtUp := make(chan struct{})
		c.lagHook.Store(new(func() uint64 {
			defer close(hasCaughtUp)
			c.runEmptyRounds(lagBlockCount)
			return lagBlockCount
		}))
		<-hasCaughtUp
		synctest.Wait()
		c.runEmptyRounds(lagBlockCount - 1)
		var transactions []*protocol.Transaction
		for _, pool := range c.pools {
			transactions = append(transactions, c.signTransfer(1, time.Hour, 1))
			require.NoError(t, pool.Submit(transactions[len(transactions)-1]))
		}
		c.runRounds(1)
		c.requireCertifiedOnce(transactions...)
	})
}
