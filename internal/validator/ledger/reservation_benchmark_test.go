package ledger

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var openReservationsFlag = flag.Int("open-reservations", 0, "reservations that stay open during BenchmarkReservations")

var queuedPaymentsFlag = flag.Int("queued-payments", 0, "payments that stay queued during BenchmarkReservations")

// reservationLoad builds blocks of one transfer for each transaction, from uniformly chosen accounts.
type reservationLoad struct {
	*fixture
	reference []byte
	// unanswered are the reservations of the previous block.
	unanswered []protocol.Transfer
}

func (l *reservationLoad) generateTransfer() protocol.Transfer {
	firm, accountCount := protocol.FirmID(l.Random.IntN(benchmarkFirmCount)), uint64(*accountCountFlag/benchmarkFirmCount)
	otherFirm := (firm + 1 + protocol.FirmID(l.Random.IntN(benchmarkFirmCount-1))) % benchmarkFirmCount
	transfer := l.NewTransfer(ledgertest.NewAccount(firm, l.Random.Uint64N(accountCount)), ledgertest.NewAccount(otherFirm, l.Random.Uint64N(accountCount)), 1)
	transfer.Reference = l.reference
	return transfer
}

// generateBlock returns the transactions of the flag's number of payments. A reservation has a deadline up to maxBlocks away.
func (l *reservationLoad) generateBlock(maxBlocks uint64, isAnswered bool) (transactions []*protocol.Transaction) {
	for _, reservation := range l.unanswered {
		transactions = append(transactions, l.BuildPost(reservation, reservation.Amount))
	}
	l.unanswered = nil
	for range *blockTransfersFlag {
		transfer := l.generateTransfer()
		if maxBlocks > 0 {
			transfer = protocol.NewReservation(transfer, ledgertest.GetTimestamp(l.Head().Header.Height+1+maxBlocks-l.Random.Uint64N(maxBlocks/2+1)), nil)
		}
		if transactions = append(transactions, l.BuildPayment(transfer)); isAnswered {
			l.unanswered = append(l.unanswered, transfer)
		}
	}
	l.Random.Shuffle(len(transactions), func(left, right int) {
		transactions[left], transactions[right] = transactions[right], transactions[left]
	})
	return transactions
}

func (l *reservationLoad) buildBatches(transactions []*protocol.Transaction) (batches []*protocol.Batch) {
	for chunk := range slices.Chunk(transactions, 160) {
		batches = append(batches, l.BuildBatch(chunk...))
	}
	return batches
}

// BenchmarkReservations compares the ledger's CPU time for a payment that is plain, reserved and posted, or reserved and released. Use a
// fixed count, such as -benchtime 100x.
func BenchmarkReservations(b *testing.B) {
	network := generateBenchmarkNetwork(b)
	for _, workload := range []struct {
		name       string
		maxBlocks  uint64
		isAnswered bool
	}{{"plain", 0, false}, {"posted", 10, true}, {"released", 2, false}} {
		b.Run(workload.name, func(b *testing.B) {
			limits, watch := newDefaultLimits(), stopwatch{}
			limits.scrubBytesPerSecond = 0
			l := &reservationLoad{fixture: openFixtureAt(b, vfs.OS{}, b.TempDir(), network, limits)}
			for range *openReservationsFlag / *blockTransfersFlag {
				l.commitBatches(l.buildBatches(l.generateBlock(1_000_000, false))...)
			}
			l.queuePayments(*queuedPaymentsFlag)
			// This leaves the writes, merges and first examinations of the open pending transfers out of the measurement.
			l.CommitUntil(1000)
			require.NoError(b, l.checkpoints.WaitForStates(b.Context()))
			l.reference = make([]byte, benchmarkReferenceBytes)
			excludedCPU := readCPUTime()
			for b.Loop() {
				runtime.LockOSThread()
				start := readThreadCPUTime()
				batches := l.buildBatches(l.generateBlock(workload.maxBlocks, workload.isAnswered))
				excludedCPU += readThreadCPUTime() - start
				runtime.UnlockOSThread()
				for _, batch := range batches {
					require.NoError(b, l.AddBatch(batch))
				}
				var executed *execution.Execution
				watch.measureStep("execute", func() { executed = require.Value(l.executeBlock(nil, batches...)) })
				require.NoError(b, l.Commit(l.buildBlock(executed), executed))
				if index := slices.IndexFunc(executed.Outcomes, func(outcome execution.Outcome) bool { return outcome.Result.IsRejection() }); index >= 0 {
					b.Fatalf("an entry has the outcome %+v", executed.Outcomes[index])
				}
			}
			b.ReportMetric(float64((readCPUTime()-excludedCPU).Nanoseconds())/1000/float64(b.N**blockTransfersFlag), "cpu-µs/payment")
			b.ReportMetric(readLiveHeapMiB(), "live-heap-MiB")
			watch.reportMetrics(b)
		})
	}
}

// readThreadCPUTime needs runtime.LockOSThread.
func readThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}
