package api

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// The fixture never records a block, like a validator whose commit has shown the head and has not returned yet.
func TestTraceHasTheTimeOfTheHeadAndIsOnlyForThePayer(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	path := "/v1/transfers/0/" + transaction.Transfers[0].ID.String()
	expectEqual(t, "status before the submission", decodeReply[wire.Trace](f, f.get(path+"/trace")).Status, wire.StatusUnknown)
	f.post("", transaction)
	expectEqual(t, "status after the submission", decodeReply[wire.Trace](f, f.get(path+"/trace")).Status, wire.StatusPending)
	f.commitBlock(f.takeQueue(1)...)
	f.post("", transaction)
	if trace := decodeReply[wire.Trace](f, f.get(path+"/trace")); trace.Accepted == 0 || trace.Applied < trace.Accepted || trace.Answered < trace.Applied {
		t.Errorf("the trace is %+v, expected an acceptance, an application and an answer, in that order", trace)
	}
	payee := f.connectTLS(f.secrets.Firms[transaction.Transfers[0].Credit.Firm()].Access)
	expectEqual(t, "status of the payee's read of the record", f.request(payee, path, nil).status, http.StatusOK)
	f.expectProblem(f.request(payee, path+"/trace", nil), client.CodeForbidden)
}

// A search of a full log takes 18 ms, at any validator that a firm selects.
func TestTracesOfAFirmTakeAtMostAFifthOfACore(t *testing.T) {
	const searchTime, traceCount = 18 * time.Millisecond, 25
	f := newFixture(t)
	payer, path := f.connectTLS(f.secrets.Firms[0].Access), "/v1/transfers/0/"+client.NewTransferID().String()+"/trace"
	startTime := time.Now()
	for range traceCount {
		expectEqual(t, "status", f.request(payer, path, nil).status, http.StatusOK)
	}
	const burstTime = 2 * time.Second
	if elapsed, expected := time.Since(startTime), 5*searchTime*traceCount-burstTime; elapsed < expected {
		t.Errorf("%d traces took %s, expected at least %s", traceCount, elapsed, expected)
	}
}

func TestTracesAboveTheirRateUseNoLimitOfOtherReads(t *testing.T) {
	f := newFixture(t)
	payer, limits := f.connectTLS(f.secrets.Firms[0].Access), f.server.limits.getFirmLimits(0)
	limits.records.SetLimit(1e-9)
	ctx, cancel := context.WithCancel(t.Context())
	var traces sync.WaitGroup
	defer traces.Wait()
	defer cancel()
	path := "/v1/transfers/0/" + client.NewTransferID().String() + "/trace"
	expectEqual(t, "status", f.request(payer, path, nil).status, http.StatusOK)
	if actual, expected := limits.records.Tokens(), float64(limits.records.Burst()); actual != expected {
		t.Fatalf("%.0f records remain after a trace, expected %.0f", actual, expected)
	}
	limits.traces.SetLimit(0.02)
	limits.traces.SetBurst(1)
	limits.traces.Allow()
	traces.Go(func() { _ = payer.Get(ctx, path, nil, new(wire.Trace)) }) // The end of the test cancels it.
	require.WaitUntil(t, "the trace waits", func() bool { return limits.traces.Tokens() < 0 })
	f.waitUntilUnused(&limits.streams[streamEntries])
	f.expectProblem(f.request(payer, path, nil), client.CodeRateLimited)
}
