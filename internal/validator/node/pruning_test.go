package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestCopiesOfTransfersArePrunedAndAValidatorCatchesUpOnTheStoredBlocks(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 7, nil, func(t *testing.T, c *nodetest.Cluster) {
		const laggingID = 6
		c.Isolate(laggingID)
		original := c.SignPayment(time.Now().Add(time.Hour), 4, 1000)
		var submissions sync.WaitGroup
		for id := range original.Transfers {
			// Each copy starts with another transfer, so no validator takes it for a retry.
			transaction := *original
			transaction.Transfers = slices.Concat(original.Transfers[id:], original.Transfers[:id])
			require.NoError(t, transaction.Sign(c.Network, c.Secrets.Firms[original.Firm].Payment))
			submissions.Go(func() {
				err := c.Endpoints[id].Submit(t.Context(), [][]byte{transaction.Encoded}, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
					if outcome.Status != client.StatusSettled {
						t.Errorf("validator %d reports %+v, expected settled", id, outcome)
					}
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		submissions.Wait()
		time.Sleep(10 * nodetest.RoundInterval)
		c.Isolate()
		time.Sleep(10 * nodetest.RoundInterval)

		prunedCount, headHeight := 0, c.GetStatus(0).Height-1
		for height := uint64(1); height <= headHeight; height++ {
			header := c.GetBlock(laggingID, height).Header
			if header != c.GetBlock(0, height).Header {
				t.Fatalf("the validators differ at height %d", height)
			}
			if header.ProposedManifestHash != (protocol.Hash{}) {
				prunedCount++
			}
		}
		if prunedCount == 0 {
			t.Error("no block was pruned, expected at least one")
		}
	})
}
