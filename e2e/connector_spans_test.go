package e2e

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// spanReceiver is an OTLP/HTTP collector on loopback.
type spanReceiver struct {
	url string
	// While isStalled is set, a request gets no response, and adds 1 to stalledCount.
	isStalled    atomic.Bool
	stalledCount atomic.Int64

	mutex sync.Mutex
	spans []*tracepb.Span
}

func startSpanReceiver(t testing.TB) *spanReceiver {
	r, mux := new(spanReceiver), http.NewServeMux()
	mux.HandleFunc("POST /v1/traces", func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A truncated body does not decode.
		if r.isStalled.Load() {
			r.stalledCount.Add(1)
			<-request.Context().Done()
			return
		}
		var export collectorpb.ExportTraceServiceRequest
		if err := proto.Unmarshal(body, &export); err != nil {
			t.Errorf("decode an export: %v", err)
		}
		for _, secret := range []string{"F0-1", "F1-1", "USD", "Corporation", "DE8937", "Invoice", "customer-key"} {
			if bytes.Contains(body, []byte(secret)) {
				t.Errorf("an export contains %q", secret)
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, resource := range export.GetResourceSpans() {
			for _, scope := range resource.GetScopeSpans() {
				r.spans = append(r.spans, scope.GetSpans()...)
			}
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

func (r *spanReceiver) listSpans() []*tracepb.Span {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.spans)
}

// payWithParent sends a payment with the header traceparent, and returns the response.
func (c *connectorCaller) payWithParent(t testing.TB, key, traceparent string) string {
	request := require.Value(http.NewRequest(http.MethodPost, c.url+"/v1/payments", strings.NewReader(buildConnectorPayment(key))))
	request.Header = http.Header{"Authorization": {"Bearer " + c.token}, "Traceparent": {traceparent}}
	response, err := c.httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body := string(require.Value(io.ReadAll(response.Body)))
	if !strings.Contains(body, `"status":"settled"`) {
		t.Fatalf("payment %s has the response %s, expected status settled", key, body)
	}
	return body
}

func TestConnectorExportsSpansAndIgnoresAStalledCollector(t *testing.T) {
	t.Parallel()
	const traceID, parentID = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"
	receiver, n := startSpanReceiver(t), &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.runUp("--validators 4 --connectors " + fastTiming)
	original := n.manifest.Connectors[0]
	require.NoError(t, syscall.Kill(original.PID, syscall.SIGKILL))
	waitForExit(t, original.PID)
	n.requireFailure("--otlp-endpoint is invalid", "connector --devnet net --firm 0 --otlp-endpoint 127.0.0.1:4318")
	process := n.startProcess("connector", slices.Concat([]string{"env", "OTEL_BSP_SCHEDULE_DELAY=50"}, original.Command, []string{"--otlp-endpoint", receiver.url})...)
	caller := newConnectorCaller(original)
	waitUntil(t, func() error {
		_, err := caller.sendRequest(http.MethodGet, "/readyz", "")
		return err
	})

	caller.payWithParent(t, "customer-key-1", "00-"+strings.Repeat("1", 32)+"-"+parentID+"-00")
	response := caller.payWithParent(t, "customer-key-2", "00-"+traceID+"-"+parentID+"-01")
	caller.payWithParent(t, "customer-key-3", "malformed")
	waitUntil(t, func() error {
		if count := len(receiver.listSpans()); count != 6 {
			return fmt.Errorf("the receiver has %d spans, expected 3 for each of the last two requests", count)
		}
		return nil
	})
	spans := make(map[string]*tracepb.Span)
	for _, span := range receiver.listSpans() {
		if hex.EncodeToString(span.GetTraceId()) == traceID {
			spans[span.GetName()] = span
		}
	}
	request, preparation, wait := spans["POST /v1/payments"], spans["prepare payment"], spans["await outcome"]
	if hex.EncodeToString(request.GetParentSpanId()) != parentID || !bytes.Equal(wait.GetParentSpanId(), request.GetSpanId()) ||
		preparation.GetEndTimeUnixNano() != wait.GetStartTimeUnixNano() || !strings.Contains(response, `"transfer_id":"`+wait.GetAttributes()[0].GetValue().GetStringValue()+`"`) {
		t.Errorf("the spans of trace %s are %v, expected a child of %s with two adjacent phases of the transfer in %s", traceID, spans, parentID, response)
	}

	receiver.isStalled.Store(true)
	paymentCount := 3
	for laterCount := 0; laterCount < 3; laterCount += int(min(receiver.stalledCount.Load(), 1)) {
		paymentCount++
		caller.payWithParent(t, fmt.Sprint("customer-key-", paymentCount), "00-"+traceID+"-"+parentID+"-01")
	}
	metrics := string(require.Value(caller.sendRequest(http.MethodGet, "/metrics", "")))
	if expected := fmt.Sprintf("dovetail_connector_payment_seconds_count{status=\"settled\"} %d\n", paymentCount); !strings.Contains(metrics, expected) {
		t.Errorf("the metrics lack %q:\n%s", expected, metrics)
	}
	if process.Stop(stepTimeout); !process.GetState().Success() {
		t.Errorf("the connector ended with %s, expected exit status 0", process.GetState())
	}
}
