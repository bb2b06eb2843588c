package index

import (
	"math/rand/v2"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func openBenchmarkIndex(b *testing.B) (*Index, *View) {
	x, view, err := Open(Config{
		FileSystem: vfs.OS{}, Directory: b.TempDir(), KeyDirectory: b.TempDir(), Hasher: execution.NewHasher([32]byte{1}), HotIDCount: 200,
		ReportDamage: func(err error) error { return err },
	}, 0, 0, Files{})
	require.NoError(b, err)
	b.Cleanup(func() { x.Close() })
	return x, view
}

// BenchmarkStoredBalances looks up the accounts of batches in runs like those after 20 minutes of 20,000 transfers/s among 50 million
// accounts. It writes 700 MB, which stay in the page cache.
func BenchmarkStoredBalances(b *testing.B) {
	const accountCount, transfersPerBatch = 50_000_000, 128
	x, view := openBenchmarkIndex(b)
	random := rand.New(rand.NewPCG(1, 1))
	for _, stride := range []int{4, 4, 12, 12, 50, 50, 200, 200} {
		var balances []sortedruns.Record
		for first := 0; first < accountCount; first += stride {
			balances = append(balances, sortedruns.Record{Key: uint64(first + random.IntN(stride)), Value: 1})
		}
		require.NoError(b, x.AddBalances(balances))
	}
	accounts, hashes, balances := make([]protocol.AccountID, 2*transfersPerBatch), make([]uint64, 2*transfersPerBatch), make([]execution.StoredBalance, 2*transfersPerBatch)
	for b.Loop() {
		for index := range accounts {
			accounts[index] = protocol.AccountID(random.IntN(accountCount))
			hashes[index], balances[index] = x.HashAccount(accounts[index]), execution.StoredBalance{}
		}
		require.NoError(b, view.fillBalances(accounts, hashes, balances))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1000/float64(b.N*transfersPerBatch), "µs/transfer")
}

// BenchmarkBalanceImport writes and merges the runs of a state of 64 million balances, as a sync does. It needs 2.3 GB of disk.
func BenchmarkBalanceImport(b *testing.B) {
	const runCount, runLength = 64, 1 << 20
	x, _ := openBenchmarkIndex(b)
	var writes errgroup.Group
	writes.SetLimit(1)
	for run := range runCount {
		balances := make([]sortedruns.Record, runLength)
		for index := range balances {
			balances[index] = sortedruns.Record{Key: uint64(run*runLength + index), Value: 1}
		}
		writes.Go(x.PrepareBalances(balances))
	}
	require.NoError(b, writes.Wait())
	writeTime := b.Elapsed()
	require.NoError(b, x.MergeBalances(b.Context()))
	b.ReportMetric(float64(writeTime)/(runCount*runLength), "write-ns/balance")
	b.ReportMetric(float64(b.Elapsed()-writeTime)/(runCount*runLength), "merge-ns/balance")
}
