package telemetry

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const sampledParent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"

func newTelemetry(t testing.TB, handler http.HandlerFunc) *Telemetry {
	collector := httptest.NewServer(handler)
	t.Cleanup(collector.Close)
	created := require.Value(New(collector.URL, prometheus.NewRegistry(), slog.New(slog.DiscardHandler)))
	t.Cleanup(created.Close)
	return created
}

func newRequest(traceparent string) *http.Request {
	return &http.Request{Header: http.Header{"Traceparent": {traceparent}}}
}

func measurePayment(t *Telemetry, request *http.Request) {
	measurement := t.StartRequest(request, "POST /v1/payments")
	offset := measurement.ReadOffset()
	measurement.RecordOutcome(client.StatusSettled)
	measurement.RecordLastOutcome(protocol.TransferID{1}, client.StatusSettled, 1, offset)
	measurement.RecordResponse(http.StatusOK)
}

func TestSampledRequestsAreBoundedAtAnyLoad(t *testing.T) {
	created := newTelemetry(t, func(http.ResponseWriter, *http.Request) {})
	synctest.Test(t, func(t *testing.T) {
		for traceparent, expected := range map[string]int{sampledParent: maxChildRate, "": maxRootRate, strings.TrimSuffix(sampledParent, "1") + "0": 0} {
			count := 0
			for range 1000 {
				if created.StartRequest(newRequest(traceparent), "POST /v1/payments").span != nil {
					count++
				}
			}
			if count != expected {
				t.Errorf("%d requests with traceparent %q are sampled, expected %d", count, traceparent, expected)
			}
		}
	})
}

// The test deadlocks if a full queue blocks.
func TestStalledCollectorBlocksNoRequest(t *testing.T) {
	var exportCount atomic.Int64
	release := make(chan struct{})
	created := newTelemetry(t, func(http.ResponseWriter, *http.Request) { exportCount.Add(1); <-release })
	defer close(release)
	created.childLimiter.SetLimit(1e9)
	for count := 0; count < 5000 || exportCount.Load() == 0; count++ {
		measurePayment(created, newRequest(sampledParent))
	}
	if count := exportCount.Load(); count != 1 {
		t.Errorf("the collector has %d exports, expected only the stalled one", count)
	}
}

func TestFailedExportsAreCountedAndLoggedOnce(t *testing.T) {
	collector := httptest.NewServer(http.NotFoundHandler())
	defer collector.Close()
	var log strings.Builder
	registry := prometheus.NewRegistry()
	created := require.Value(New(collector.URL, registry, slog.New(slog.NewTextHandler(&log, nil))))
	defer created.Close()
	for range 2 {
		measurePayment(created, newRequest(sampledParent))
		require.NoError(t, created.provider.ForceFlush(t.Context()))
	}
	failureCount := require.Value(registry.Gather())[1].GetMetric()[0].GetCounter().GetValue()
	if failureCount != 2 || strings.Count(log.String(), "span export failed") != 1 {
		t.Errorf("the failure count is %v and the log is %q, expected 2 and one line", failureCount, log.String())
	}
}

func TestInvalidEndpointIsRefusedWithoutItsCredential(t *testing.T) {
	for _, endpoint := range []string{"127.0.0.1:4318", "grpc://127.0.0.1:4317", "http://", "http://user:secret@127.0.0.1", "http://127.0.0.1?key=secret"} {
		if _, err := New(endpoint, prometheus.NewRegistry(), nil); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("endpoint %q gives the error %v, expected one without the credential", endpoint, err)
		}
	}
}

// BenchmarkPayment has the cost of a request with one payment. That of a sampled one includes the export and the collector.
func BenchmarkPayment(b *testing.B) {
	for _, name := range []string{"Off", "OverLimit", "Sampled"} {
		b.Run(name, func(b *testing.B) {
			created, request := newTelemetry(b, func(http.ResponseWriter, *http.Request) {}), newRequest(sampledParent)
			if name == "Off" {
				created.tracer = nil
			}
			if name == "Sampled" {
				created.childLimiter.SetLimit(1e9)
			}
			for index := 1; b.Loop(); index++ {
				if measurePayment(created, request); name == "Sampled" && index%150 == 0 {
					require.NoError(b, created.provider.ForceFlush(b.Context()))
				}
			}
		})
	}
}
