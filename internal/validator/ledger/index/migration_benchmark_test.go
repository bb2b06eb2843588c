package index

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BenchmarkMigrateCounters migrates 10 million balances in 5 runs, of which 1% are counters.
func BenchmarkMigrateCounters(b *testing.B) {
	const runCount, runBalances = 5, 2_000_000
	config := Config{FileSystem: vfs.OS{}, Directory: b.TempDir(), KeyDirectory: b.TempDir(), Hasher: execution.NewHasher([32]byte{})}
	x, _, err := Open(config, 0, 0, Files{})
	require.NoError(b, err)
	defer x.Close()
	for run := range uint64(runCount) {
		balances := make([]sortedruns.Record, runBalances)
		for index := range balances {
			number := run*runBalances + uint64(index)
			if balances[index].Key = number; number%100 == 0 {
				balances[index].Key = uint64(execution.GetReturnCounter(protocol.Position{Height: number}).EncodeAsAccount())
			}
		}
		require.NoError(b, x.AddBalances(balances))
	}
	for b.Loop() {
		require.NoError(b, x.MigrateCounters(b.Context(), 128<<10))
	}
}
