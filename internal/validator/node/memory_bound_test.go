package node

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// checkHeapBound sums the API's pools, executionCount executions at the block limit, and otherBytes.
func checkHeapBound(t *testing.T, executionCount, otherBytes int) (violation error) {
	// apiBytes is the sum of the pools in docs/api.md.
	const documentedBytes, apiBytes = 4 << 30, (1280 + 256) << 20
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{signPayment(t, n, network, 1).Encoded})))
		require.NoError(t, n.ledger.AddBatch(batch))
		execution := require.Value(n.ledger.Execute(nil, n.ledger.Head().Header.Timestamp+1, protocol.Manifest{batch.Hash}))
		entryBytes, limits := execution.EstimateBytes()-len(batch.Encoded), n.ledger.GetBlockLimits(execution.Height)
		liveBytes := apiBytes + otherBytes + executionCount*(int(limits.Bytes)+n.ledger.GetMaxEntries(execution.Height)*entryBytes)
		if heapBytes := liveBytes / 100 * (100 + computeGCPercent(uint64(liveBytes))); heapBytes > documentedBytes {
			violation = fmt.Errorf("the bounds allow a heap of %d MiB, expected at most %d", heapBytes>>20, documentedBytes>>20)
		}
	})
	return violation
}

func TestExecutionsAtTheBlockLimitFitTheDocumentedMemory(t *testing.T) {
	require.NoError(t, checkHeapBound(t, maxRunningExecutions+minKeptExecutions, 0))
}

func TestExecutionsWithOwnProposalAndUncertifiedBatchesFitTheDocumentedMemory(t *testing.T) {
	// After large blocks, a receiver accepts uncertified batches of four times the block limit, and about half as much again
	// from the firms within their shares. A transfer of chargedBytes takes the most memory for its charge.
	const chargedBytes, decodedBytes = 256, 295
	uncertifiedBytes := 6 * int(protocol.GetLatestVersion().Rules().DefaultBlockLimits.Bytes) / chargedBytes * (chargedBytes + decodedBytes)
	require.ExpectFailure(t, "faulty-members-exceed-memory", checkHeapBound(t, maxRunningExecutions+minKeptExecutions+1, uncertifiedBytes))
}
