package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// queuePayments commits count payments among all accounts, which exceed the funds and do not offset each other.
func (l *reservationLoad) queuePayments(count int) {
	l.commitQueued(count, func(int) protocol.Transfer {
		payment := l.generateTransfer()
		payment.Amount = protocol.MaxQueuedAmount - protocol.Amount(l.Random.Uint64N(uint64(protocol.MaxQueuedAmount/2)))
		return protocol.NewQueueable(payment, ledgertest.GetTimestamp(80_000), protocol.PriorityNormal)
	})
}

func (l *reservationLoad) commitQueued(count int, generatePayment func(index int) protocol.Transfer) {
	var transactions []*protocol.Transaction
	for index := range count {
		transactions = append(transactions, l.BuildPayment(generatePayment(index)))
	}
	for block := range slices.Chunk(transactions, *blockTransfersFlag) {
		l.commitBatches(l.buildBatches(block)...)
	}
}

// BenchmarkOffsetting times the execution of blocks that each make the ledger examine as much as it may of 100,000 queued payments. With
// "settling", each also settles all of that. Use a fixed count below 90, such as -benchtime 40x.
func BenchmarkOffsetting(b *testing.B) {
	const queuedCount = 100_000
	network := generateBenchmarkNetwork(b)
	for _, workload := range []struct {
		accountCount uint64
		priority     protocol.Priority
		isSettling   bool
	}{
		{60, protocol.PriorityNormal, false}, {60, protocol.PriorityLow, false}, {60, protocol.PriorityNormal, true},
		{2, protocol.PriorityLow, false}, {20_000, protocol.PriorityNormal, false},
	} {
		b.Run(fmt.Sprintf("accounts=%d/%s/settling=%t", workload.accountCount, workload.priority, workload.isSettling), func(b *testing.B) {
			limits := newDefaultLimits()
			limits.scrubBytesPerSecond = 0
			l := &reservationLoad{fixture: openFixtureAt(b, vfs.OS{}, b.TempDir(), network, limits)}
			getAccount := func(index uint64) protocol.AccountID {
				index %= workload.accountCount
				return ledgertest.NewAccount(protocol.FirmID(index%benchmarkFirmCount), index/benchmarkFirmCount)
			}
			// Each account pays the next. Equal amounts offset, but only once the last account has queued any.
			generatePayment := func(payer uint64) protocol.Transfer {
				amount, payee := protocol.MaxQueuedAmount, payer+1
				if !workload.isSettling {
					amount, payee = amount-protocol.Amount(l.Random.Uint64N(uint64(amount/2))), payee+l.Random.Uint64N(workload.accountCount-1)
				}
				payment := l.NewQueueable(getAccount(payer), getAccount(payee), amount, workload.priority, 80_000)
				_, _ = l.Source.Read(payment.ID[:])
				return payment
			}
			l.commitQueued(queuedCount, func(index int) protocol.Transfer {
				if workload.isSettling {
					return generatePayment(uint64(index) % (workload.accountCount - 1))
				}
				return generatePayment(uint64(index))
			})
			l.CommitUntil(400)
			require.NoError(b, l.checkpoints.WaitForStates(b.Context()))
			var durations []time.Duration
			settledCount := 0
			for b.Loop() {
				var transactions []*protocol.Transaction
				for index := range min(256, max(workload.accountCount, 18)) {
					payer := l.Random.Uint64N(workload.accountCount)
					if workload.isSettling && index >= 18 {
						break
					} else if workload.isSettling {
						payer = workload.accountCount - 1
					}
					transactions = append(transactions, l.BuildPayment(generatePayment(payer)))
				}
				batch := l.BuildBatch(transactions...)
				require.NoError(b, l.AddBatch(batch))
				start := time.Now()
				executed := require.Value(l.executeBlock(nil, batch))
				durations, settledCount = append(durations, time.Since(start)), settledCount+len(executed.Outcomes)-len(transactions)
				require.NoError(b, l.Commit(l.buildBlock(executed), executed))
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
			b.ReportMetric(float64(settledCount)/float64(b.N), "settled/block")
			b.ReportMetric(readLiveHeapMiB(), "live-heap-MiB")
		})
	}
}
