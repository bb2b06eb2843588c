package ledger

import (
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	accountCountFlag      = flag.Int("accounts", 100_000, "accounts in BenchmarkRound")
	blockTransfersFlag    = flag.Int("block-transfers", 8000, "transfers in each block of BenchmarkRound")
	transactionLengthFlag = flag.Int("transaction-transfers", 1, "transfers in each transaction of BenchmarkRound; above 1, they have 200 bytes")
	blockBatchesFlag      = flag.Int("block-batches", 50, "least number of batches in each block of BenchmarkRound")
	backlogBlocksFlag     = flag.Int("backlog-blocks", 1, "blocks that BenchmarkRound commits between a batch's arrival and its execution")
	measuresReadsFlag     = flag.Bool("reads", true, "also time the reads in BenchmarkRound")
)

const (
	benchmarkFirmCount      = 60
	benchmarkReferenceBytes = 342 // gives a transaction of 500 bytes
)

func readProcessCounter(path, name string) float64 {
	data, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(data), "\n"+name+":")
	value, _ := strconv.ParseFloat(append(strings.Fields(rest), "0")[0], 64)
	return value
}

// readWrittenBytes returns the bytes that this process has caused to be written to storage, on Linux.
func readWrittenBytes() float64 { return readProcessCounter("/proc/self/io", "write_bytes") }

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readLiveHeapMiB() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

// stopwatch collects the wall times of named steps.
type stopwatch map[string][]time.Duration

func (s stopwatch) measureStep(name string, step func()) {
	start := time.Now()
	step()
	s[name] = append(s[name], time.Since(start))
}

func (s stopwatch) reportMetrics(b *testing.B) {
	for name, durations := range s {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-p50-ms")
		if len(durations) >= 100 {
			b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, name+"-p99-ms")
		}
	}
}

func generateBenchmarkNetwork(b *testing.B) *devnet.Network {
	spec := devnet.NewSpec(benchmarkFirmCount)
	spec.Seed = 1
	for index := range spec.Accounts {
		spec.Accounts[index].Count = uint32(*accountCountFlag / benchmarkFirmCount)
	}
	network, err := devnet.Generate(spec)
	require.NoError(b, err)
	return network
}

// buildZipfBatches returns the batches of one block, with the skew of the scenario files.
func (f *fixture) buildZipfBatches() (batches []*protocol.Batch) {
	firms := rand.NewZipf(f.Random, 1.01, 1, benchmarkFirmCount-1)
	numbers := rand.NewZipf(f.Random, 1.1, 1, uint64(*accountCountFlag/benchmarkFirmCount-1))
	reference := make([]byte, benchmarkReferenceBytes)
	if *transactionLengthFlag > 1 {
		reference = reference[:200-execution.TransferFixedBytes]
	}
	_, _ = f.Source.Read(reference)
	batchCount := max(*blockBatchesFlag, *blockTransfersFlag/400)
	for range batchCount {
		transactions := make([]*protocol.Transaction, *blockTransfersFlag/batchCount / *transactionLengthFlag)
		for index := range transactions {
			firm, transfers := protocol.FirmID(firms.Uint64()), make([]protocol.Transfer, *transactionLengthFlag)
			for offset := range transfers {
				otherFirm := (firm + 1 + protocol.FirmID(f.Random.IntN(benchmarkFirmCount-1))) % benchmarkFirmCount
				transfers[offset] = f.NewTransfer(ledgertest.NewAccount(firm, numbers.Uint64()), ledgertest.NewAccount(otherFirm, numbers.Uint64()), 1)
				transfers[offset].Reference = reference
			}
			transactions[index] = f.BuildPayment(transfers...)
		}
		batches = append(batches, f.BuildBatch(transactions...))
	}
	return batches
}

// BenchmarkRound does the ledger's part of each round on the real file system, and then times a restart and
// the reads. Use a fixed count, such as -benchtime 500x: each round stores 4 MB.
func BenchmarkRound(b *testing.B) {
	network, path, limits := generateBenchmarkNetwork(b), b.TempDir(), newDefaultLimits()
	limits.scrubBytesPerSecond = 0
	f, watch := openFixtureAt(b, vfs.OS{}, path, network, limits), stopwatch{}
	voteRecord := make([]byte, 12<<10)
	var keys []protocol.TransferKey
	var payloadBytes int
	writtenBefore, excludedCPU := readWrittenBytes(), readCPUTime()
	var backlog [][]*protocol.Batch
	for b.Loop() {
		for len(backlog) <= *backlogBlocksFlag {
			// The wall time, because a merge may use the processor meanwhile.
			start := time.Now()
			arrived := f.buildZipfBatches()
			excludedCPU += time.Since(start)
			watch.measureStep("add", func() {
				for _, batch := range arrived {
					payloadBytes += len(batch.Encoded)
					require.NoError(b, f.AddBatch(batch))
				}
			})
			backlog = append(backlog, arrived)
		}
		batches := backlog[0]
		backlog = slices.Delete(backlog, 0, 1)
		keys = append(keys, batches[0].Transactions[0].EntryKey(0))
		var executed *execution.Execution
		watch.measureStep("execute", func() {
			// This bypasses the limits of a block, so that any size can be measured.
			prepared := make([]*execution.Batch, len(batches))
			for index, batch := range batches {
				prepared[index] = f.batches.FindPending(batch.Hash)
			}
			executed = require.Value(f.executor.Execute(f.getState(), nil, ledgertest.GetTimestamp(f.Head().Header.Height+1), 0, prepared))
		})
		watch.measureStep("prepare-vote", func() { require.NoError(b, f.Votes.SaveVoteRecord(voteRecord, executed.Manifest)) })
		watch.measureStep("commit-vote", func() { require.NoError(b, f.Votes.SaveVoteRecord(voteRecord, executed.Manifest)) })
		committed := make(chan error)
		watch.measureStep("commit", func() {
			watch.measureStep("visible", func() {
				go func() { committed <- f.Commit(f.buildBlock(executed), executed) }()
				_, _ = f.WaitForHeight(b.Context(), executed.Height)
			})
			require.NoError(b, <-committed)
		})
	}
	b.ReportMetric(float64((readCPUTime()-excludedCPU).Nanoseconds())/1000/float64(b.N**blockTransfersFlag), "cpu-µs/transfer")
	b.ReportMetric((readWrittenBytes()-writtenBefore)/float64(payloadBytes), "written/payload")
	b.Logf("state hash %s", f.Head().Header.StateHash)
	b.ReportMetric(readLiveHeapMiB(), "live-heap-MiB")
	require.NoError(b, f.Close())
	watch.measureStep("restart", func() { f = openFixtureAt(b, vfs.OS{}, path, network, limits) })
	if *measuresReadsFlag {
		measureReads(b, f, watch, keys)
	}
	watch.reportMetrics(b)
}

func measureReads(b *testing.B, f *fixture, watch stopwatch, keys []protocol.TransferKey) {
	headHeight := f.Head().Header.Height
	for range 99 {
		firm, height := protocol.FirmID(f.Random.IntN(benchmarkFirmCount)), 1+f.Random.Uint64N(headHeight)
		cursor, err := f.GetCursor(height)
		require.NoError(b, err)
		account := ledgertest.NewAccount(firm, f.Random.Uint64N(uint64(*accountCountFlag/benchmarkFirmCount)))
		for name, read := range map[string]func(){
			"entry":    func() { _, _, err = f.GetEntry(keys[height-1]) },
			"proof":    func() { _, err = f.GetEntryProof(keys[height-1]) },
			"account":  func() { _, _, err = f.GetAccount(account) },
			"feed-100": func() { _, err = f.ReadFeed(firm, cursor, 100) },
			"statement": func() {
				_, err = f.ReadStatement(query.StatementQuery{Account: account, ToHeight: headHeight, Limit: 100})
			},
		} {
			watch.measureStep(name, read)
			require.NoError(b, err)
		}
	}
}
