package mempool_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestBatchWithALaterKindIsListedOnlyUnderItsVersion(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version4, protocol.Version5} {
		t.Run(version.String(), func(t *testing.T) {
			runClusterOfVersion(t, version, func(t *testing.T, c *cluster) {
				_, later := ledgertest.BuildEveryKind(t, c.secrets)
				for index, transaction := range later {
					require.NoError(t, transaction.Sign(c.network, c.secrets.Firms[transaction.Firm].Payment))
					broadcast, pulled := c.signTransfer(0, time.Hour, 1), c.signTransfer(0, time.Hour, 1)
					c.broadcastBatch(encodeBatch(broadcast, transaction))
					// A certified block may list such a batch, so a pull must succeed.
					manifest := protocol.Manifest{c.serveBatch(encodeBatch(pulled, transaction))}
					for id := range c.pools {
						require.NoError(t, c.requireBatches(id, manifest, faultyID))
					}
					time.Sleep(time.Second)
					isHeld := c.ledgers[0].HasBatch(protocol.HashBatch(c.network, encodeBatch(broadcast, transaction)))
					c.runRounds(3)
					isListed := c.certifiedCounts[broadcast.EntryKey(0)]+c.certifiedCounts[pulled.EntryKey(0)] > 0
					if isExpected := version == protocol.Version5; isHeld != isExpected || isListed != isExpected {
						t.Errorf("the batch with transaction %d is held: %v, and listed: %v, expected %v", index, isHeld, isListed, isExpected)
					}
				}
			})
		})
	}
}
