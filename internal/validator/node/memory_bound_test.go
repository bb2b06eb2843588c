package node

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestExecutionsAtTheBlockLimitFitTheDocumentedMemory(t *testing.T) {
	// apiBytes is the sum of the pools in docs/api.md.
	const documentedBytes, apiBytes = 4 << 30, (1280 + 256) << 20
	var violation error
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{signPayment(t, n, network, 1).Encoded})))
		require.NoError(t, n.ledger.AddBatch(batch))
		execution := require.Value(n.ledger.Execute(nil, n.ledger.Head().Header.Timestamp+1, protocol.Manifest{batch.Hash}))
		entryBytes, limits := execution.EstimateBytes()-len(batch.Encoded), n.ledger.GetBlockLimits(execution.Height)
		liveBytes := apiBytes + (maxRunningExecutions+minKeptExecutions)*(int(limits.Bytes)+limits.GetMaxEntries()*entryBytes)
		if heapBytes := liveBytes / 100 * (100 + computeGCPercent(uint64(liveBytes))); heapBytes > documentedBytes {
			violation = fmt.Errorf("the bounds allow a heap of %d MiB, expected at most %d", heapBytes>>20, documentedBytes>>20)
		}
	})
	require.ExpectFailure(t, "faulty-members-exceed-memory", violation)
}
