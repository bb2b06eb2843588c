package mempool_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRequireRejectsAManifestAboveTheEntryLimit(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const copyCount = 5
		transaction := c.signTransfer(0, time.Hour, 1)
		transaction.Transfers = slices.Repeat(transaction.Transfers, protocol.MaxTransactionTransfers)
		for index := range transaction.Transfers {
			transfer := &transaction.Transfers[index]
			transfer.ID[14], transfer.ID[15], transfer.Reference = byte(index>>8), byte(index), nil
		}
		var manifest protocol.Manifest
		for range c.ledgers[0].GetMaxEntries(1)/(copyCount*protocol.MaxTransactionTransfers) + 1 {
			transaction.Expiry++
			require.NoError(t, transaction.Sign(c.network, signature.NewSigner(c.secrets.Firms[0].Payment)))
			manifest = append(manifest, c.serveBatch(encodeBatch(slices.Repeat([]*protocol.Transaction{transaction}, copyCount)...)))
		}
		if err := c.requireBatches(0, manifest, faultyID); !errors.Is(err, dataplane.ErrInvalidBatch) || !strings.Contains(err.Error(), "exceed the block limit") {
			t.Errorf("Require returned %v, expected ErrInvalidBatch for the block limit", err)
		}
	})
}
