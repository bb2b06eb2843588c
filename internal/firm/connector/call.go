package connector

import (
	"cmp"
	"context"
	"encoding"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lazytimeout"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/queues"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/telemetry"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
)

const (
	// defaultPaymentWait is the wait for outcomes without wait_ms.
	defaultPaymentWait = 30 * time.Second
	// initialBodyBytes is the first buffer of a body without Content-Length.
	initialBodyBytes = 4 << 10
	mediaTypeXML     = "application/xml"
	// HeaderNextCursor carries the cursor that resumes after an XML response.
	HeaderNextCursor = "Dovetail-Next-Cursor"
)

// call is one request.
type call struct {
	writer  deadlineWriter
	request *http.Request
	// token is nil on a public route.
	token *tokens.Token
	// connector has the current tokens, for confirmToken.
	connector *Connector
	query     url.Values
	// parameterErr is the first fault that a getter found in the query.
	parameterErr error
	// resubmission is the parameter of that name, or 0.
	resubmission int
	// queueTerms has the parameters queue_until and priority.
	queueTerms queues.Terms
	memory     memory.Allocation
	// baseBytes is the part of memory that the request takes without its body.
	baseBytes   int
	measurement telemetry.Request
}

// deadlineWriter keeps a caller that stops reading from holding a large response's memory for ever.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	// A single payment's response is shorter, and spares the timer. Only a test's writer has no deadline.
	if len(data) > memory.OutcomeBytes {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(ioTimeout))
	}
	return w.ResponseWriter.Write(data)
}

func (c *call) failParameter(format string, arguments ...any) {
	c.parameterErr = cmp.Or(c.parameterErr, error(problems.New(client.CodeInvalidRequest, format, arguments...)))
}

func (c *call) parseUint(name string, defaultValue, low, high uint64) uint64 {
	if !c.query.Has(name) {
		return defaultValue
	}
	value, err := strconv.ParseUint(c.query.Get(name), 10, 64)
	if err != nil || value < low || value > high {
		c.failParameter("%s is %.40q, expected %d to %d", name, c.query.Get(name), low, high)
	}
	return value
}

// parseText leaves value unchanged if the parameter is absent.
func (c *call) parseText(name string, value encoding.TextUnmarshaler) {
	if !c.query.Has(name) {
		return
	}
	if err := value.UnmarshalText([]byte(c.query.Get(name))); err != nil {
		c.failParameter("%s: %v", name, err)
	}
}

func (c *call) parseWait(defaultValue time.Duration) time.Duration {
	return time.Duration(c.parseUint("wait_ms", uint64(defaultValue.Milliseconds()), 0, client.MaxWaitMillis)) * time.Millisecond
}

// readSubmission returns the XML body and the wait of a request that pays.
func (c *call) readSubmission() (body []byte, wait time.Duration, err error) {
	c.resubmission = int(c.parseUint("resubmission", 0, 1, identifiers.MaxResubmissions))
	c.parseQueueTerms()
	if body, wait, err = c.readBodyAndWait(client.MaxRequestBytes); err == nil {
		err = c.connector.checkStatusCapacity(body)
	}
	if err == nil {
		err = c.memory.Resize(c.baseBytes + memory.XmlExpansion*len(body))
	}
	return body, wait, err
}

// readBodyAndWait reserves the body's length before it reads.
func (c *call) readBodyAndWait(maxBytes int) (body []byte, wait time.Duration, err error) {
	if wait = c.parseWait(defaultPaymentWait); c.parameterErr != nil {
		return nil, 0, c.parameterErr
	}
	// A body of unknown length doubles its buffer. The last byte of a buffer stays empty unless the body is longer.
	for capacity := cmp.Or(int(max(c.request.ContentLength, 0)), initialBodyBytes); ; capacity = min(2*capacity, maxBytes) {
		if capacity > maxBytes || len(body) > maxBytes {
			return nil, 0, problems.New(client.CodeBodyTooLarge, "the body has more than %d bytes", maxBytes)
		}
		if err := c.memory.Resize(c.baseBytes + capacity); err != nil {
			return nil, 0, err
		}
		body = append(make([]byte, 0, capacity+1), body...)
		for len(body) < cap(body) && err == nil {
			var count int
			count, err = c.request.Body.Read(body[len(body):cap(body)])
			body = body[:len(body)+count]
		}
		if errors.Is(err, io.EOF) && len(body) <= maxBytes {
			return body, wait, c.confirmToken()
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, 0, problems.New(client.CodeUnavailable, "read the body: %v", err)
		}
	}
}

// reserveContent charges a decrypted reference that the response will include. Its payer chose its size.
func (c *call) reserveContent(payload *customerdata.Content) error {
	return c.memory.Grow(memory.OutcomeBytes + memory.XmlExpansion*len(payload.Document) + memory.JsonExpansion*len(payload.Details.Remittance))
}

func (c *call) newContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	return lazytimeout.New(c.request.Context(), timeout)
}

func (c *call) startResponse(status int, mediaType string) {
	header := c.writer.Header()
	header.Set("Content-Type", mediaType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	if status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
	}
	c.writer.WriteHeader(status)
	c.measurement.RecordResponse(status)
}

// writeBody ignores a failure, which means that the caller is gone.
func (c *call) writeBody(status int, mediaType string, body []byte) {
	c.startResponse(status, mediaType)
	_, _ = c.writer.Write(body)
}

func (c *call) writeJSON(status int, mediaType string, value any) {
	c.writeBody(status, mediaType, encodeJSON(value))
}

func encodeJSON(value any) []byte {
	// Another firm's text may be invalid UTF-8.
	body, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(err)
	}
	return append(body, '\n')
}

func (c *call) writeProblem(problem *client.Problem) {
	problem.Type, problem.Status = "about:blank", problem.Code.HTTPStatus()
	if problem.Code == finality.CodeDailyLimitExceeded {
		// Rejections of open payments can free a part of the limit before the day ends.
		problem.Status = http.StatusTooManyRequests
		c.writer.Header().Set("Retry-After", "60")
	}
	if problem.Code == client.CodeUnauthenticated {
		c.writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	problem.Title = http.StatusText(problem.Status)
	c.writeJSON(problem.Status, client.MediaTypeProblem, problem)
}
