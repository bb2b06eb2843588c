package connector

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestExcessIsRefusedAtOnceAndTheBudgetIsReturned(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.budget.Limit = 32 << 20
		requireRefusal := func(request *http.Request) {
			f.Helper()
			startTime := time.Now()
			if response := payer.serveRequest(request); response.Code != http.StatusServiceUnavailable || !strings.Contains(response.Body.String(), "overloaded") || time.Since(startTime) > 0 {
				f.Fatalf("%s has status %d after %s, expected overloaded at once: %.200s", request.URL, response.Code, time.Since(startTime), response.Body)
			}
		}
		requireRefusal(payer.newRequest("/v1/iso20022", strings.Repeat(" ", 1<<20)))

		// Stalled uploads fill the part for large requests, and leave the rest to a payment.
		stalledBody, upload := io.Pipe()
		var uploads sync.WaitGroup
		newUpload := func() *http.Request {
			request := payer.newRequest("/v1/payment-batches", "{")
			request.Body, request.ContentLength = stalledBody, 4<<20
			return request
		}
		for range 5 {
			uploads.Go(func() { payer.serveRequest(newUpload()) })
		}
		synctest.Wait()
		requireRefusal(newUpload())
		requireRefusal(payer.newRequest("/v1/accounts", ""))
		payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusOK)
		upload.Close()
		uploads.Wait()

		// Open payments keep their memory after their requests have ended.
		f.Isolate(0, 1)
		acceptedCount := 0
		for ; acceptedCount < 100; acceptedCount++ {
			batch := strings.ReplaceAll(buildBatch(500, "0.01"), "batch-", strings.Repeat("x", acceptedCount))
			if strings.Contains(payer.sendRequest("/v1/payment-batches?wait_ms=0", batch).Body.String(), "overloaded") {
				break
			}
		}
		f.Isolate()
		time.Sleep(30 * time.Second)
		if received := f.getReceivedAmount(1, 1); acceptedCount < 5 || acceptedCount > 20 || int(received) != 100+500*acceptedCount {
			f.Errorf("the payee received %d from %d batches, expected all of 5 to 20 and none of the refused one", received, acceptedCount)
		}
		if usedBytes := payer.budget.GetUsedBytes(); usedBytes != 0 {
			f.Errorf("%d bytes are reserved without a request or payment", usedBytes)
		}
	})
}

func TestBodyOfUnknownLengthHasTheSameLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, valid := f.newConnector(0), buildPayment("key", "F1-1", "1")
		for byteCount, expectedStatus := range map[int]int{initialBodyBytes: http.StatusOK, 4 << 20: http.StatusOK, 4<<20 + 1: http.StatusRequestEntityTooLarge} {
			request := payer.newRequest("/v1/payments", strings.Repeat(" ", byteCount-len(valid))+valid)
			request.ContentLength = -1
			if response := payer.serveRequest(request); response.Code != expectedStatus {
				f.Errorf("%d bytes have status %d, expected %d: %s", byteCount, response.Code, expectedStatus, response.Body)
			}
		}
	})
}
