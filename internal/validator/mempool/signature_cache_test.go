package mempool_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOnlyValidSignaturesOfOtherValidatorsAreCached(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		genuine := c.signTransfer(0, time.Hour, 1)
		forged := c.corruptSignature(genuine)
		// The first read also activates the caches.
		expectCached := func(name string, transaction *protocol.Transaction, expected bool) {
			for index, pool := range c.pools[1:] {
				if actual := pool.GetSignatureCache().Contains(signature.NewTransactionItem(c.network, transaction)); actual != expected {
					t.Errorf("Contains of the %s signature at validator %d is %t, expected %t", name, index+1, actual, expected)
				}
			}
		}
		expectCached("unsent", genuine, false)
		c.forwardToAll(forged)
		require.NoError(t, c.pools[0].Submit(genuine))
		time.Sleep(time.Second)
		c.broadcastBatch(encodeBatch(forged))
		time.Sleep(time.Second)
		expectCached("genuine", genuine, true)
		expectCached("forged", forged, false)
	})
}
