package node

import (
	"fmt"
	"math"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// estimateEntryBytes returns the memory of an entry in an execution: of a plain transfer, and of a reservation from its own account,
// which writes the most state rows.
func estimateEntryBytes(t *testing.T, n *node, network *devnet.Network) (plainBytes, reservationBytes int) {
	timestamp := n.ledger.Head().Header.Timestamp + 1
	estimateBytes := func(transfers ...protocol.Transfer) int {
		transaction := &protocol.Transaction{Expiry: math.MaxInt64, Transfers: transfers}
		require.NoError(t, transaction.Sign(n.network, network.Firms[0].Payment))
		batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{transaction.Encoded})))
		require.NoError(t, n.ledger.AddBatch(batch))
		return require.Value(n.ledger.Execute(nil, timestamp, 0, protocol.Manifest{batch.Hash})).EstimateBytes() - len(batch.Encoded)
	}
	first, second := signPayment(t, n, network, 1).Transfers[0], signPayment(t, n, network, 2).Transfers[0]
	second.Debit++
	plainBytes = estimateBytes(first, second) - estimateBytes(first)
	first, second = protocol.NewReservation(first, timestamp+60_000, nil), protocol.NewReservation(second, timestamp+60_000, nil)
	if reservationBytes = estimateBytes(first, second) - estimateBytes(first); reservationBytes <= plainBytes {
		t.Fatalf("a reservation takes %d bytes, expected more than the %d of a plain transfer", reservationBytes, plainBytes)
	}
	return plainBytes, reservationBytes
}

// computeLedgerBound sums the bounds on the live heap outside the API.
func computeLedgerBound(t *testing.T) (liveBytes int) {
	const (
		// cacheBytes is the sum in docs/storage.md: filters, balances, position tables, the state table, account amounts and archived data.
		cacheBytes = (209 + 16 + 24 + 56 + 140 + 32) << 20
		// An entry of a pending batch takes decodedBytes beside its encoding, and the data plane charges it at least chargedBytes.
		chargedBytes, decodedBytes = 256, 295
		// The index keeps the IDs, balances and postings of up to retainedBlockCount full blocks, at layerBytes for each entry.
		retainedBlockCount, layerBytes = 4, 200
	)
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		plainBytes, entryBytes := estimateEntryBytes(t, n, network)
		limits, maxEntries := n.ledger.GetBlockLimits(1), n.ledger.GetMaxEntries(1)
		blockBytes, entryCount := int(limits.Bytes), maxEntries+protocol.MaxLedgerEntries
		// The batches of the own proposal are among the uncertified ones.
		executionBytes := (maxRunningExecutions+minKeptExecutions)*(blockBytes+entryCount*entryBytes) + entryCount*(entryBytes-decodedBytes)
		// After large blocks, a receiver accepts uncertified batches of four times the block limit, and about half as much again
		// from the firms within their shares. The queue of submissions holds up to 64 MiB more.
		uncertifiedBytes := (6*blockBytes + 64<<20) / chargedBytes * (chargedBytes + decodedBytes)
		retainedBytes := retainedBlockCount * entryCount * (layerBytes + entryBytes - plainBytes)
		t.Logf("MiB: %d of executions, %d uncertified, %d retained, %d of caches", executionBytes>>20, uncertifiedBytes>>20, retainedBytes>>20, cacheBytes>>20)
		liveBytes = executionBytes + uncertifiedBytes + retainedBytes + cacheBytes
	})
	return liveBytes
}

// checkHeapBound adds the API's pools and the collector's headroom.
func checkHeapBound(budget memoryBudget, ledgerBytes int) (violation error) {
	limit, liveBytes := min(budget.cgroupBytes, 4<<30), int64(ledgerBytes+budget.getAPIBytes())
	if heapBytes := liveBytes / 100 * int64(100+budget.computeGCPercent(liveBytes)); heapBytes+nonRuntimeBytes > limit || budget.computeMemoryLimit(liveBytes) > limit {
		return fmt.Errorf("the bounds allow a heap of %d MiB, expected at most %d", heapBytes>>20, (limit-nonRuntimeBytes)>>20)
	}
	return nil
}

func TestExecutionsAtTheBlockLimitFitTheDocumentedMemory(t *testing.T) {
	ledgerBytes := computeLedgerBound(t)
	for _, cgroupBytes := range []int64{math.MaxInt64, 4 << 30, 3 << 30} {
		require.NoError(t, checkHeapBound(memoryBudget{cgroupBytes: cgroupBytes}, ledgerBytes))
	}
	if actual := (memoryBudget{cgroupBytes: 4 << 30}).getAPIBytes(); actual != api.MaxMemoryBytes {
		t.Errorf("the API has %d MiB of 4 GiB, expected %d", actual>>20, api.MaxMemoryBytes>>20)
	}
}
