// Package telemetry measures the latency of a connector's payments, and exports sampled requests as OpenTelemetry spans.
// A span has only routes, counts, statuses and a transfer ID. See journal/decisions/payment-tracing.md.
package telemetry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"
)

const (
	// maxChildRate and maxRootRate bound the sampled requests a second with a sampled traceparent, and without any. A
	// ratio would let the cost grow with the load, and a caller may sample all of its requests.
	maxChildRate, maxRootRate = 25, 5
	serviceName               = "dovetail-connector"
	// flushTimeout is the longest delay that a collector adds to a shutdown.
	flushTimeout       = time.Second
	failureLogInterval = time.Minute
)

// Telemetry is safe for concurrent use.
type Telemetry struct {
	latencies *prometheus.HistogramVec
	// provider and tracer are nil without an endpoint.
	provider                  *sdktrace.TracerProvider
	tracer                    trace.Tracer
	childLimiter, rootLimiter *rate.Limiter
}

// New registers the metrics. It exports spans to endpoint, the URL of an OTLP/HTTP collector, unless that is empty.
func New(endpoint string, registerer prometheus.Registerer, logger *slog.Logger) (*Telemetry, error) {
	factory := promauto.With(registerer)
	t := &Telemetry{latencies: factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "dovetail_connector_payment_seconds", Help: "Time from a request's arrival to the outcome of each payment that it started, by status.",
		Buckets: []float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 2.5, 3, 4, 5, 7, 10, 20, 30, 60, 120, 300},
	}, []string{"status"})}
	if endpoint == "" {
		return t, nil
	}
	target, err := url.Parse(endpoint)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Hostname() == "" || target.User != nil || target.RawQuery != "" {
		// The value is not quoted, because it may have a credential.
		return nil, errors.New("--otlp-endpoint is invalid, expected a URL such as https://collector.example:4318, without a user or a query")
	}
	target.Path = cmp.Or(strings.TrimSuffix(target.Path, "/"), "/v1/traces")
	origin, err := resource.New(context.Background(), resource.WithAttributes(attribute.String("service.name", serviceName)), resource.WithTelemetrySDK(), resource.WithFromEnv())
	if err != nil {
		return nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(target.String()))
	if err != nil {
		return nil, fmt.Errorf("--otlp-endpoint: %w", err)
	}
	// The batcher has a bounded queue, and drops a span that finds it full.
	t.provider = sdktrace.NewTracerProvider(sdktrace.WithResource(origin), sdktrace.WithSampler(sdktrace.AlwaysSample()), sdktrace.WithBatcher(&reportingExporter{
		SpanExporter: exporter, logger: logger, logLimiter: rate.Sometimes{Interval: failureLogInterval},
		failures: factory.NewCounter(prometheus.CounterOpts{Name: "dovetail_connector_span_export_failures_total", Help: "Exports that the collector of --otlp-endpoint did not accept."}),
	}))
	t.tracer = t.provider.Tracer(serviceName)
	t.childLimiter, t.rootLimiter = rate.NewLimiter(maxChildRate, maxChildRate), rate.NewLimiter(maxRootRate, maxRootRate)
	return t, nil
}

// Close exports the queued spans for at most flushTimeout.
func (t *Telemetry) Close() {
	if t.provider != nil {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		_ = t.provider.Shutdown(ctx) // Spans are best effort.
	}
}

// StartRequest starts the measurement of an authenticated request for the route with pattern. Only a POST is measured.
func (t *Telemetry) StartRequest(request *http.Request, pattern string) Request {
	path, isPost := strings.CutPrefix(pattern, "POST ")
	if !isPost {
		return Request{}
	}
	started := Request{telemetry: t, startTime: time.Now()}
	if t.tracer == nil {
		return started
	}
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.HeaderCarrier(request.Header))
	parent, limiter := trace.SpanContextFromContext(ctx), t.rootLimiter
	if parent.IsValid() {
		limiter = t.childLimiter
	}
	if (!parent.IsValid() || parent.IsSampled()) && limiter.AllowN(started.startTime, 1) {
		_, started.span = t.tracer.Start(ctx, pattern, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(started.startTime),
			trace.WithAttributes(attribute.String("http.request.method", http.MethodPost), attribute.String("http.route", path)))
	}
	return started
}

// reportingExporter keeps failures from the SDK's global handler, which writes each one to standard error.
type reportingExporter struct {
	sdktrace.SpanExporter
	logger     *slog.Logger
	logLimiter rate.Sometimes
	failures   prometheus.Counter
}

func (e *reportingExporter) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	if err := e.SpanExporter.ExportSpans(ctx, spans); err != nil {
		e.failures.Inc()
		e.logLimiter.Do(func() { e.logger.Warn("span export failed", "span_count", len(spans), "error", err) })
	}
	return nil
}
