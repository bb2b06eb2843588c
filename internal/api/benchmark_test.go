package api

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	require.Value(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSubmitAndWait submits a block of 500-byte transfers over HTTP/2 and waits for the outcomes.
// The CPU figures include the client. wake-ms is the time from the commit to the last outcome.
func BenchmarkSubmitAndWait(b *testing.B) {
	const blockLength = 2000
	for _, requestLength := range []int{1, 10, 100} {
		b.Run(fmt.Sprintf("transfers_per_request=%d", requestLength), func(b *testing.B) {
			f := newFixture(b)
			f.get("/healthz")
			var acceptCPU, wakeCPU, wakeTime time.Duration
			for b.Loop() {
				transactions := make([]*protocol.Transaction, blockLength)
				for index := range transactions {
					transfer := f.newTransfer(1)
					transfer.Reference = make([]byte, 342)
					transactions[index] = f.sign(farExpiry, transfer)
				}
				var requests sync.WaitGroup
				startCPU := getCPUTime()
				for chunk := range slices.Chunk(listEncodings(transactions), requestLength) {
					requests.Go(func() {
						require.Value(0, f.operator.Submit(b.Context(), chunk, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
							expectEqual(b, "status", outcome.Status, client.StatusSettled)
						}))
					})
				}
				queue := f.takeQueue(blockLength)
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
