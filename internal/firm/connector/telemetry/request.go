package telemetry

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Request is the measurement of one request. It may be copied, and outlives the response. The zero value measures nothing.
type Request struct {
	telemetry *Telemetry
	startTime time.Time
	// span is nil unless the request is sampled.
	span trace.Span
}

// RecordResponse ends the request's span.
func (r *Request) RecordResponse(httpStatus int) {
	if r.span == nil {
		return
	}
	if r.span.SetAttributes(attribute.Int("http.response.status_code", httpStatus)); httpStatus >= http.StatusInternalServerError {
		r.span.SetStatus(codes.Error, "")
	}
	r.span.End()
}

// ReadOffset returns the time since the request's arrival, or 0 unless it is sampled.
func (r *Request) ReadOffset() time.Duration {
	if r.span == nil {
		return 0
	}
	return max(time.Since(r.startTime), 1)
}

// RecordOutcome adds a payment that the request started to the histogram.
func (r *Request) RecordOutcome(status client.TransferStatus) {
	if r.telemetry != nil {
		r.telemetry.latencies.WithLabelValues(string(status)).Observe(time.Since(r.startTime).Seconds())
	}
}

// RecordLastOutcome exports the phases of the payment with id, which is the last of the request's to end. submitOffset is
// the result of ReadOffset when the connector passed it to the ledger's client, or 0 if that never happened.
func (r *Request) RecordLastOutcome(id protocol.TransferID, status client.TransferStatus, paymentCount int, submitOffset time.Duration) {
	if r.span == nil {
		return
	}
	ctx, endTime := trace.ContextWithSpanContext(context.Background(), r.span.SpanContext()), time.Now()
	attributes := trace.WithAttributes(
		attribute.String("dovetail.transfer.id", id.String()), attribute.String("dovetail.transfer.status", string(status)), attribute.Int("dovetail.payment_count", paymentCount))
	recordPhase := func(name string, from, to time.Time) {
		_, span := r.telemetry.tracer.Start(ctx, name, trace.WithTimestamp(from), attributes)
		span.End(trace.WithTimestamp(to))
	}
	submitTime := r.startTime.Add(cmp.Or(submitOffset, endTime.Sub(r.startTime)))
	if recordPhase("prepare payment", r.startTime, submitTime); submitOffset > 0 {
		recordPhase("await outcome", submitTime, endTime)
	}
}
