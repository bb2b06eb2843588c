package connector

import (
	"cmp"
	"context"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dovetail-clearing/dovetail/client"
)

const (
	// defaultPaymentWait is the wait for outcomes without wait_ms.
	defaultPaymentWait = 30 * time.Second
	// ledgerReadTimeout bounds a request's reads of the ledger.
	ledgerReadTimeout = 15 * time.Second
	mediaTypeXML      = "application/xml"
	// HeaderNextCursor carries the cursor that resumes after an XML response.
	HeaderNextCursor = "Dovetail-Next-Cursor"
)

// call is one authenticated request.
type call struct {
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	// parameterErr is the first fault that a getter found in the query.
	parameterErr error
}

type route struct {
	pattern    string
	parameters []string
	handle     func(*call) error
}

func (c *Connector) newHandler() http.Handler {
	feedParameters := []string{"cursor", "limit", "wait_ms"}
	metricsHandler := promhttp.HandlerFor(c.metrics, promhttp.HandlerOpts{})
	mux := http.NewServeMux()
	for _, route := range []route{
		{"POST /v1/payments", []string{"wait_ms"}, c.postPayment},
		{"POST /v1/payment-batches", []string{"wait_ms"}, c.postPaymentBatch},
		{"GET /v1/payments/{key...}", nil, c.getPayment},
		{"GET /v1/incoming", feedParameters, c.getIncomingPayments},
		{"POST /v1/iso20022", []string{"wait_ms"}, c.postMessage},
		{"GET /v1/iso20022/incoming", []string{"cursor", "wait_ms"}, c.getIncomingMessage},
		{"GET /v1/iso20022/camt.054", feedParameters, c.getNotification},
		{"GET /v1/iso20022/camt.053", []string{"account", "date", "from_time", "to_time"}, c.getStatement},
		{"GET /metrics", nil, func(call *call) error { metricsHandler.ServeHTTP(call.writer, call.request); return nil }},
		{"/", nil, func(call *call) error {
			return newProblem(client.CodeUnknownRoute, "there is no route %.20s %.80s", call.request.Method, call.request.URL.Path)
		}},
	} {
		mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			call := &call{writer: writer, request: request}
			if err := c.serveCall(call, &route); err != nil {
				call.writeError(err)
			}
		})
	}
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		(&call{writer: writer}).writeJSON(http.StatusOK, client.MediaTypeJSON, client.Health{Status: "ok"})
	})
	return mux
}

func (c *Connector) serveCall(call *call, route *route) (err error) {
	if !c.isAuthenticated(call.request) {
		call.writer.Header().Set("WWW-Authenticate", "Bearer")
		return newProblem(client.CodeUnauthenticated, "the request needs the header 'Authorization: Bearer TOKEN', with a token of the connector's token file")
	}
	if call.query, err = url.ParseQuery(call.request.URL.RawQuery); err != nil {
		return newProblem(client.CodeInvalidRequest, "query: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(call.query)) {
		if !slices.Contains(route.parameters, name) || len(call.query[name]) > 1 {
			return newProblem(client.CodeInvalidRequest, "parameter %.40q is unknown or repeated, expected at most one each of %v", name, route.parameters)
		}
	}
	return route.handle(call)
}

func newProblem(code client.Code, format string, arguments ...any) *client.Problem {
	return &client.Problem{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

func (c *call) failParameter(format string, arguments ...any) {
	c.parameterErr = cmp.Or(c.parameterErr, error(newProblem(client.CodeInvalidRequest, format, arguments...)))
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

// readSubmission returns the body and the wait of a request that pays.
func (c *call) readSubmission() (body []byte, wait time.Duration, err error) {
	if wait = c.parseWait(defaultPaymentWait); c.parameterErr != nil {
		return nil, 0, c.parameterErr
	}
	tooLarge := func() error {
		return newProblem(client.CodeBodyTooLarge, "the body has more than %d bytes", client.MaxRequestBytes)
	}
	if c.request.ContentLength > client.MaxRequestBytes {
		return nil, 0, tooLarge()
	}
	if body, err = io.ReadAll(io.LimitReader(c.request.Body, client.MaxRequestBytes+1)); err != nil {
		return nil, 0, newProblem(client.CodeUnavailable, "read the body: %v", err)
	}
	if len(body) > client.MaxRequestBytes {
		return nil, 0, tooLarge()
	}
	return body, wait, nil
}

func (c *call) newContext(timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.request.Context(), timeout)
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
}

// writeBody ignores a failure, which means that the caller is gone.
func (c *call) writeBody(status int, mediaType string, body []byte) {
	c.startResponse(status, mediaType)
	_, _ = c.writer.Write(body)
}

func (c *call) writeJSON(status int, mediaType string, value any) {
	// Another firm's text may be invalid UTF-8.
	body, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(err)
	}
	c.writeBody(status, mediaType, append(body, '\n'))
}

func (c *call) writeError(err error) {
	problem, isOwn := err.(*client.Problem) //nolint:errorlint // A wrapped problem is a validator's, and convertLedgerError decides about those.
	if !isOwn {
		problem = newProblem(client.CodeUnavailable, "%v", err)
	}
	problem.Type, problem.Status = "about:blank", problem.Code.HTTPStatus()
	problem.Title = http.StatusText(problem.Status)
	c.writeJSON(problem.Status, client.MediaTypeProblem, problem)
}

// convertLedgerError passes on a validator's problem that is about the caller's request. Any other is about the
// connector, such as its access key, and must not read as the caller's fault.
func convertLedgerError(err error) error {
	callerCodes := []client.Code{client.CodeInvalidRequest, client.CodeNotFound, client.CodeUnknownCursor, client.CodeCutoffNotReached}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && slices.Contains(callerCodes, problem.Code) {
		return problem
	}
	return fmt.Errorf("read the ledger: %w", err)
}
