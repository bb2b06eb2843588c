package statesync

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var benchmarkAccounts = flag.Int("accounts", 10_000_000, "accounts in BenchmarkUpkeep")

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // These arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkUpkeep reports the CPU time that the change log and the states take for each transfer, with the default interval
// and uniformly used accounts that all have a stored balance. Run it with -benchtime 1x.
func BenchmarkUpkeep(b *testing.B) {
	const interval = 64
	for _, load := range []struct{ perSecond, intervalCount int }{{4000, 9}, {250_000, 1}} {
		b.Run(fmt.Sprint(load.perSecond), func(b *testing.B) {
			v := openTestValidator(b, vfs.OS{}, b.TempDir())
			v.parameters = &protocol.Parameters{EpochRounds: interval}
			var appendTime time.Duration
			appendBlock := func(rows []execution.Row) {
				v.height++
				startTime := readCPUTime()
				v.ReserveAppend()
				require.NoError(b, v.AppendBlock(&execution.Head{Header: protocol.Header{Version: protocol.Version3}, Registry: v.registry}, v.registry,
					&execution.Execution{Version: protocol.Version3, Height: v.height, Rows: rows}))
				appendTime += readCPUTime() - startTime
			}
			compact := func() (cpuTime, wallTime time.Duration) {
				startCPUTime, startTime := readCPUTime(), time.Now()
				require.Value(v.startCompactor().waitForState(b.Context(), v.height))
				v.stopCompactor()
				return readCPUTime() - startCPUTime, time.Since(startTime)
			}
			history := testHistory{blockTransfers: *benchmarkAccounts / 2 / interval, accountCount: *benchmarkAccounts}
			for block := range interval {
				rows := history.generateRows(v.height)
				for index := range rows {
					number := uint64(block*len(rows) + index)
					rows[index].Accounts = [2]protocol.AccountID{protocol.NewAccountID(0, number), protocol.NewAccountID(1, number)}
				}
				appendBlock(rows)
			}
			compact()
			history.blockTransfers, appendTime = 2*load.perSecond, 0
			for range load.intervalCount * interval {
				appendBlock(history.generateRows(v.height))
			}
			cpuTime, wallTime := compact()
			transferCount := float64(load.intervalCount * interval * history.blockTransfers)
			b.ReportMetric(float64(appendTime)/transferCount, "log-ns/transfer")
			b.ReportMetric(float64(cpuTime)/transferCount, "state-ns/transfer")
			b.ReportMetric(wallTime.Seconds()/float64(len(v.States)-2), "s/state")
			b.ReportMetric(float64(v.getLastState().Balances.ByteCount)/float64(v.getLastState().BalanceCount), "bytes/balance")
		})
	}
}
