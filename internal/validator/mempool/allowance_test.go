package mempool_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// signBulkTransaction returns the largest transaction of firm without references.
func (c *cluster) signBulkTransaction(firm protocol.FirmID) *protocol.Transaction {
	transaction := c.signTransfer(firm, time.Hour, 1)
	transaction.Transfers[0].Reference = nil
	transaction.Transfers = slices.Repeat(transaction.Transfers, protocol.MaxTransactionTransfers)
	for index := range transaction.Transfers {
		binary.BigEndian.PutUint16(transaction.Transfers[index].ID[14:], uint16(index))
	}
	require.NoError(c.t, transaction.Sign(c.network, signature.NewSigner(c.secrets.Firms[firm].Payment)))
	return transaction
}

func TestFaultyValidatorCannotSpreadTransfersOfAnOverdrawnFirm(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.pools[1].Submit(nodetest.SignProposal(c.secrets, protocol.Proposal{Actions: []protocol.Action{
			{Type: protocol.ActionSetAllowance, Firm: 1, Allowance: protocol.Allowance{TransfersPerSecond: 1, Burst: 10}},
			{Type: protocol.ActionSetBlockLimits, BlockLimits: protocol.BlockLimits{Bytes: protocol.LowestBlockBytes, BatchCount: 64}},
		}})))
		c.runRounds(2 * int(c.secrets.Genesis.Parameters.EpochRounds))
		// A faulty proposer overdraws the firm by 24,576 transfers. A block holds at most 23,301.
		overdraw := func() {
			for range 2 {
				var manifest protocol.Manifest
				for range 12 {
					batch := require.Value(protocol.ParseBatch(c.network, encodeBatch(c.signBulkTransaction(1))))
					manifest = append(manifest, batch.Hash)
					for _, opened := range c.ledgers {
						require.NoError(t, opened.AddBatch(batch))
					}
				}
				c.commitBlock(func(...protocol.Manifest) protocol.Manifest { return manifest })
			}
		}
		requireOnlyOtherFirm := func(send func(overdrawn, other *protocol.Transaction)) {
			t.Helper()
			overdrawn, other := c.signTransfer(1, time.Hour, 1), c.signTransfer(2, time.Hour, 1)
			send(overdrawn, other)
			require.NoError(t, c.pools[2].Submit(other))
			c.runRounds(1)
			c.requireCertifiedOnce(other)
			if c.runRounds(4); c.certifiedCounts[overdrawn.EntryKey(0)] != 0 {
				t.Fatalf("a transfer is in a block with %d left of its firm's allowance", c.ledgers[0].GetAllowances().Get(registry.AllowanceKey{Firm: 1}).CountRemaining())
			}
			c.requireIdle()
		}
		overdraw()
		requireOnlyOtherFirm(func(overdrawn, _ *protocol.Transaction) { c.forwardToAll(overdrawn) })
		overdraw()
		requireOnlyOtherFirm(func(overdrawn, other *protocol.Transaction) {
			c.broadcastBatch(encodeBatch(other, overdrawn))
			time.Sleep(500 * time.Millisecond)
		})
	})
}
