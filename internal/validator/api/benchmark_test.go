package api

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	require.Value(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSubmitAndWait submits a block of transfers over HTTP/2 and waits for the outcomes.
// The CPU figures include the client. wake-ms is the time from the commit to the last outcome.
func BenchmarkSubmitAndWait(b *testing.B) {
	for _, test := range []struct{ blockLength, requestLength, transactionLength, referenceBytes int }{
		{2000, 1, 1, 342}, {2000, 10, 1, 342}, {50_000, 50, 1, 342}, {120_000, 3, 50, 30},
	} {
		blockLength, requestLength := test.blockLength, test.requestLength
		b.Run(fmt.Sprintf("request=%dx%d", requestLength, test.transactionLength), func(b *testing.B) {
			f := newFixture(b)
			f.get("/healthz")
			var acceptCPU, wakeCPU, wakeTime time.Duration
			for b.Loop() {
				transactions := make([]*protocol.Transaction, blockLength/test.transactionLength)
				for index := range transactions {
					transfers := make([]protocol.Transfer, test.transactionLength)
					for offset := range transfers {
						transfers[offset] = f.newTransfer(1)
						transfers[offset].Reference = make([]byte, test.referenceBytes)
					}
					transactions[index] = f.sign(farExpiry, transfers...)
				}
				var requests sync.WaitGroup
				startCPU := getCPUTime()
				for chunk := range slices.Chunk(listEncodings(transactions), requestLength) {
					requests.Go(func() {
						require.Value(0, f.operator.Submit(b.Context(), chunk, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
							if outcome.Status != client.StatusSettled {
								b.Errorf("status is %s, expected settled", outcome.Status)
							}
						}))
					})
				}
				queue := f.takeQueue(len(transactions))
				acceptCPU += getCPUTime() - startCPU
				f.commitBlock(queue...)
				startCPU, commitTime := getCPUTime(), time.Now()
				requests.Wait()
				wakeCPU, wakeTime = wakeCPU+getCPUTime()-startCPU, wakeTime+time.Since(commitTime)
			}
			b.ReportMetric(float64(acceptCPU.Microseconds())/float64(b.N*blockLength), "accept-µs/transfer")
			b.ReportMetric(float64(wakeCPU.Microseconds())/float64(b.N*blockLength), "wake-µs/transfer")
			b.ReportMetric(wakeTime.Seconds()*1000/float64(b.N), "wake-ms")
		})
	}
}

// BenchmarkFallback requests the outcomes of half a block with their proofs, as a client does from another firm's validator:
// before the block, or in a hedge after it. The CPU figure includes the client, and starts at the commit.
func BenchmarkFallback(b *testing.B) {
	const blockLength, requestLength = 5000, 250
	for _, isCertified := range []bool{false, true} {
		b.Run(fmt.Sprint("certified=", isCertified), func(b *testing.B) {
			f := newFixture(b)
			var cpuTime, wallTime time.Duration
			for b.Loop() {
				transactions := make([]*protocol.Transaction, blockLength)
				for index := range transactions {
					transfer := f.newTransfer(1)
					transfer.Reference = make([]byte, 342)
					transactions[index] = f.sign(farExpiry, transfer)
				}
				var requests sync.WaitGroup
				startRequests := func() {
					for chunk := range slices.Chunk(listEncodings(transactions[:blockLength/2]), requestLength) {
						requests.Go(func() {
							options := client.SubmitOptions{Wait: time.Minute, WithProofs: true, IsRetry: isCertified}
							require.NoError(b, f.operator.Submit(b.Context(), chunk, options, func(outcome client.Outcome) {
								if outcome.Proof == nil {
									b.Errorf("outcome %+v has no proof", outcome)
								}
							}))
						})
					}
				}
				if !isCertified {
					startRequests()
					f.takeQueue(blockLength / 2)
				}
				f.commitBlock(transactions...)
				startCPU, commitTime := getCPUTime(), time.Now()
				if isCertified {
					startRequests()
				}
				requests.Wait()
				cpuTime, wallTime = cpuTime+getCPUTime()-startCPU, wallTime+time.Since(commitTime)
			}
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*blockLength/2), "cpu-µs/transfer")
			b.ReportMetric(wallTime.Seconds()*1000/float64(b.N), "answer-ms")
		})
	}
}
