package api

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
)

func TestSaturatedWorkersRefuseOnlyTheFirmsThatSaturateThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodingFirmCount, workerCount = 59, 2
		pool := newWorkerPool(submitQueueTimeout)
		pool.freeCount = workerCount
		var requests sync.WaitGroup
		var floodRefusals, quietRefusals atomic.Int64
		sendRequests := func(interval, workTime time.Duration, refusals *atomic.Int64) {
			var queue workQueue
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(interval) {
				requests.Go(func() {
					var lease workerLease
					if pool.checkQueue(&queue) != nil || lease.acquire(context.Background(), pool, &queue) != nil {
						refusals.Add(1)
						return
					}
					time.Sleep(workTime)
					lease.release()
				})
			}
		}
		for range floodingFirmCount {
			// A request yields its worker after 10 ms.
			requests.Go(func() { sendRequests(20*time.Millisecond, 10*time.Millisecond, &floodRefusals) })
		}
		sendRequests(10*time.Millisecond, 100*time.Microsecond, &quietRefusals)
		requests.Wait()
		expectEqual(t, "refusals of the quiet firm", quietRefusals.Load(), 0)
		expectEqual(t, "whether the flood was refused", floodRefusals.Load() > 0, true)
	})
}

func TestAllValidRevealsNoAccountOfAnotherFirm(t *testing.T) {
	f := newFixture(t)
	member := f.connectTLS(f.secrets.Firms[0].Access)
	foreign, own := f.newTransfer(1), f.newTransfer(1)
	foreign.Credit, own.Credit = foreign.Credit+devnet.AccountsPerFirm, own.Debit+devnet.AccountsPerFirm
	post := func(body string) reply {
		return f.request(member, "/v1/transactions", strings.NewReader(body), "Prefer", client.PreferAllValid)
	}
	expectEqual(t, "status for another firm's unknown account", post(encodeBody(f.sign(farExpiry, f.newTransfer(1), foreign))).status, http.StatusAccepted)
	f.expectProblem(post(encodeBody(f.sign(farExpiry, own, f.newTransfer(1)))), client.CodeUnknownCreditAccount)
}
