package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BenchmarkRetry repeats one request of 50 transactions of 500 bytes. The CPU time includes HTTP/2 and the client, but no mempool.
func BenchmarkRetry(b *testing.B) {
	const requestLength = 50
	for _, status := range []wire.TransferStatus{client.StatusPending, client.StatusSettled} {
		b.Run(string(status), func(b *testing.B) {
			f := newFixture(b)
			f.backend.update(func() { f.backend.interceptSubmit = func() error { return nil } })
			transactions := make([]*protocol.Transaction, requestLength)
			for index := range transactions {
				transfer := f.newTransfer(1)
				transfer.Reference = make([]byte, 342)
				transactions[index] = f.sign(farExpiry, transfer)
			}
			body := encodeBody(transactions...)
			expectEqual(b, "status of the first request", f.request(&f.operator, submitPath, strings.NewReader(body)).status, http.StatusAccepted)
			if status == client.StatusSettled {
				f.commitBlock(transactions...)
			}
			encoded, startCPU := listEncodings(transactions), getCPUTime()
			for b.Loop() {
				f.check(f.operator.Submit(b.Context(), encoded, client.SubmitOptions{}, func(outcome client.Outcome) {
					if outcome.Status != status {
						b.Errorf("status is %s, expected %s", outcome.Status, status)
					}
				}))
			}
			b.ReportMetric(float64((getCPUTime()-startCPU).Microseconds())/float64(b.N*requestLength), "cpu-µs/retry")
		})
	}
}
