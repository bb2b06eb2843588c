package api

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOperationDoesNotWaitBehindItsFirmsSubmissions(t *testing.T) {
	f := newFixture(t)
	pool, member, statuses := f.server.submitWorkers, f.connectTLS(f.secrets.Firms[0].Access), make(chan int)
	release := occupyWorkers(t, pool)
	f.server.limits.lastPruneTime = time.Now().Add(time.Hour)
	for _, transaction := range []*protocol.Transaction{f.sign(farExpiry, f.newTransfer(1)), f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment)} {
		go func() { statuses <- f.request(member, submitPath, strings.NewReader(encodeBody(transaction))).status }()
	}
	firmQueue, reserveQueue := &f.server.limits.getFirmLimits(0).submitQueue, &f.server.limits.getReserveLimits(netip.MustParseAddr("127.0.0.1"), 0).submitQueue
	require.WaitUntil(t, "both requests are queued", func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return pool.waiting.Len() == 2
	})
	expectEqual(t, "requests in the firm's queue", pool.countQueued(firmQueue), 1)
	expectEqual(t, "requests in the reserve's queue", pool.countQueued(reserveQueue), 1)
	release()
	expectEqual(t, "statuses", [2]int{<-statuses, <-statuses}, [2]int{http.StatusAccepted, http.StatusAccepted})
}

func TestReadsBeforeAKeyChangeWorkWhileTheFirmsLimitsAreExhausted(t *testing.T) {
	for name, exhaust := range map[string]func(*callerLimits){
		"requests": func(l *callerLimits) { l.requests.tryAcquire(maxFirmRequests) },
		"rate":     func(l *callerLimits) { l.reads.SetBurst(0) },
	} {
		f := newFixture(t)
		member := f.connectTLS(f.secrets.Firms[0].Access)
		exhaust(f.server.limits.getFirmLimits(0))
		for _, path := range []string{versionsPath, statusPath} {
			expectEqual(t, name+": status of "+path, f.request(member, path, nil).status, http.StatusOK)
		}
		f.expectProblem(f.request(member, "/v1/accounts/F0-1", nil), client.CodeRateLimited)
		f.server.limits.getReserveLimits(netip.MustParseAddr("127.0.0.1"), 0).reads.SetBurst(0)
		f.expectProblem(f.request(member, versionsPath, nil), client.CodeRateLimited)
	}
}

func TestEveryRouteHasAnAnswerAtTheLimitOfRequests(t *testing.T) {
	f := newFixture(t)
	examples, member := f.listRouteExamples(), f.connectTLS(f.secrets.Firms[0].Access)
	requests := &f.server.limits.getFirmLimits(0).requests
	require.WaitUntil(t, "the limit is reached", func() bool { return requests.tryAcquire(maxFirmRequests) })
	for _, example := range examples {
		if example.isHealthCheck() || example.isConsole() || example.path == statusPath || example.path == versionsPath {
			continue
		}
		actual := f.request(member, example.target, example.openBody())
		f.expectProblem(actual, client.CodeRateLimited)
		expectEqual(t, "retry_after_ms of "+example.path, actual.problem.RetryAfterMillis, 1000)
	}
}
