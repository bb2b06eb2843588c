package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type delayError time.Duration

func (delayError) Error() string               { return "the window is full" }
func (e delayError) RetryDelay() time.Duration { return time.Duration(e) }

func TestBackendRetryDelayReachesTheClient(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.capacityErr = fmt.Errorf("%w: %w", ErrFirmQuota, delayError(2500*time.Millisecond)) })
	actual := f.post("", f.sign(farExpiry, f.newTransfer(1)))
	f.expectProblem(actual, client.CodeRateLimited)
	expectEqual(t, "Retry-After", actual.header.Get("Retry-After"), "3")
	expectEqual(t, "retry_after_ms", actual.problem.Results[0].RetryAfterMillis, 2500)
}

func TestValidatorThatCannotDeliverEndsNewAndWaitingSubmissions(t *testing.T) {
	f := newFixture(t)
	outcomes := f.startSubmit(f.sign(farExpiry, f.newTransfer(1)))
	f.takeQueue(1)
	f.backend.update(func() { f.backend.deliveryErr = errors.New("no peer acknowledges") })
	// The transaction is queued, so a refusal would be false.
	outcome := <-outcomes
	expectEqual(t, "waiting outcome", fmt.Sprint(outcome.Status, " ", outcome.Code), "pending unavailable")
	f.expectProblem(f.post("", f.sign(farExpiry, f.newTransfer(1))), client.CodeUnavailable)
	f.expectProblem(f.get("/readyz"), client.CodeUnavailable)
	expectEqual(t, "status of a read", f.get("/v1/accounts/F0-1").status, http.StatusOK)
	expectEqual(t, "expectsRetries", f.server.waiters.expectsRetries(), false)
}

func TestExcessIsRefusedBeforeItsBodyArrives(t *testing.T) {
	const header = "POST /v1/transactions HTTP/1.1\r\nHost: validator\r\nContent-Length: 100000\r\n\r\n"
	f := newFixture(t)
	readStatus := func() string {
		connection := f.dialMember(0)
		defer connection.Close()
		require.Value(io.WriteString(connection, header))
		line := make([]byte, len("HTTP/1.1 503"))
		require.Value(io.ReadFull(connection, line))
		return string(line)
	}
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	expectEqual(t, "status without capacity", readStatus(), "HTTP/1.1 429")
	f.expectProblem(f.request(&f.operator, "/v1/transactions", strings.NewReader(strings.Repeat("x", 100000))), client.CodeRateLimited)
	f.backend.update(func() { f.backend.capacityErr = nil })

	pool, queue := f.server.submitWorkers, &f.server.limits.getFirmLimits(0).submitQueue
	pool.mutex.Lock()
	new(fairqueue.Queue[struct{}, queuedRequest]).PushToFlow(queue, callerWeight, &fairqueue.Item[queuedRequest]{Value: queuedRequest{arrivalTime: time.Now().Add(-pool.queueTimeout)}})
	pool.mutex.Unlock()
	expectEqual(t, "status behind a late queue", readStatus(), "HTTP/1.1 503")
	transfer := f.newTransfer(1)
	transfer.Debit, transfer.Credit = transfer.Credit, transfer.Debit
	other := f.request(f.connectTLS(f.secrets.Firms[1].Access), "/v1/transactions", strings.NewReader(encodeBody(f.sign(farExpiry, transfer))))
	expectEqual(t, "another firm's status", other.status, http.StatusAccepted)
}

func TestWaitingRequestIsRefusedUnreadAtTheLimitOfWaiters(t *testing.T) {
	f := newFixture(t)
	post := func(query string) client.Code {
		return f.request(&f.operator, "/v1/transactions"+query, strings.NewReader(strings.Repeat("x", 100000))).problem.Code
	}
	expectEqual(t, "code below the limit", post("?wait_ms=1"), client.CodeMalformedJSON)
	f.server.limits.operator.waiters.tryAcquire(maxSharedWaiters - 100)
	expectEqual(t, "code at the limit", post("?wait_ms=1"), client.CodeOverloaded)
	expectEqual(t, "code without a wait", post(""), client.CodeMalformedJSON)
}

func TestLargeRequestListsItsRefusalsOnlyIfTheyDiffer(t *testing.T) {
	f := newFixture(t)
	var transactions []*protocol.Transaction
	for range 100 {
		transactions = append(transactions, f.sign(farExpiry, f.newTransfer(1)))
	}
	f.backend.update(func() { f.backend.capacityErr = fmt.Errorf("%w: %w", ErrFirmQuota, delayError(time.Second)) })
	submit := func(encoded [][]byte) (outcomeCount int, err error) {
		for _, transaction := range transactions {
			encoded = append(encoded, transaction.Encoded)
		}
		err = f.operator.Submit(t.Context(), encoded, client.SubmitOptions{IsRetry: true}, func(client.Outcome) { outcomeCount++ })
		return outcomeCount, err
	}
	outcomeCount, err := submit(nil)
	expectEqual(t, "outcomes of equal refusals", outcomeCount, 0)
	expectEqual(t, "code", client.GetCode(err), client.CodeRateLimited)
	outcomeCount, err = submit([][]byte{{1}})
	f.check(err)
	expectEqual(t, "outcomes with a malformed transaction", outcomeCount, 101)
}

func TestQueuedRequestTimesOutAndLeavesTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := newWorkerPool(submitQueueTimeout), time.Now()
		release := occupyWorkers(t, pool)
		var queue workQueue
		var lease workerLease
		expectEqual(t, "code", client.GetCode(lease.acquire(t.Context(), pool, &queue)), client.CodeOverloaded)
		expectEqual(t, "wait", time.Since(startTime), submitQueueTimeout)
		release()
		expectEqual(t, "free workers", pool.freeCount, newWorkerPool(0).freeCount)
	})
}

func TestExpiredTransactionGetsItsOutcomeDuringOverload(t *testing.T) {
	f := newFixture(t)
	f.commitBlock()
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	expectEqual(t, "status", (<-f.startSubmit(f.sign(startTime, f.newTransfer(1)))).Status, client.StatusExpired)
}

func TestLargeRetryGetsItsResultsDuringOverload(t *testing.T) {
	f := newFixture(t)
	var transactions []*protocol.Transaction
	for range 100 {
		transactions = append(transactions, f.sign(farExpiry, f.newTransfer(1)))
	}
	f.commitBlock(transactions...)
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	outcomes, err := f.newClient().Resubmit(ctx, transactions, nil)
	f.check(err)
	expectEqual(t, "last status", outcomes[99].Status, client.StatusSettled)
}
