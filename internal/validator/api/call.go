package api

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxWait = wire.MaxWaitMillis * time.Millisecond
	// defaultRetryDelay is that of a refusal for lack of capacity whose cause has no estimate.
	defaultRetryDelay = time.Second
	// maxHeight keeps arithmetic on heights and epochs from a request far from overflow.
	maxHeight = 1 << 40
)

// call is one request and its response.
type call struct {
	caller
	backend     Backend
	writer      http.ResponseWriter
	request     *http.Request
	query       url.Values
	minHeight   uint64
	connection  *connection
	allowsStale bool
	// needsAccessKey reports that the response is only for a current access key. checkedRegistry is the latest that had it.
	needsAccessKey  bool
	checkedRegistry *registry.Registry
	// registryErr is the reason why the registry may hold a revoked access key or lack a new one, or nil. No part of the request affects it.
	registryErr error
	// gateErr is the reason why the request may not see the head, or nil.
	gateErr error
	// staleMillis is the age of the head if that may not be current, and otherwise 0.
	staleMillis int64
	// showsHead reports that the response would be different if the ledger had later blocks.
	showsHead bool
	worker    workerLease
	// streams is the one of limits.streams that the request counts against, or nil.
	streams *quota
	// archiveMutex serializes enterArchive.
	archiveMutex sync.Mutex
	// output is the response's buffer once writeStream has started.
	output *stream
	// heldBytes is the memory that the handler has charged to the connection, and pageBytes the part for a page of history.
	heldBytes, pageBytes int
	// parameterErr is the first error of the parameter getters, which return a zero value after one.
	parameterErr error
	// firmRefusal is the refusal by the firm's limits that moved the request to its host's reserve, or nil.
	firmRefusal error
	// mayUseReserve is set for a small submission of a member or an observer.
	mayUseReserve bool
	hasStarted    bool // the response's status is written
	hasReadBody   bool
	// hasCountedRefusals reports that the rejections metric has each of the request's transfers.
	hasCountedRefusals bool
}

func (c *call) failParameter(format string, arguments ...any) {
	if c.parameterErr == nil {
		c.parameterErr = newProblem(wire.CodeInvalidRequest, format, arguments...)
	}
}

func (c *call) parseUint(name, text string, low, high uint64) uint64 {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < low || value > high {
		c.failParameter("%s is %.40q, expected a whole number from %d to %d", name, text, low, high)
		return 0
	}
	return value
}

func (c *call) parseText(text string, value encoding.TextUnmarshaler) {
	if err := value.UnmarshalText([]byte(text)); err != nil {
		c.failParameter("%v", err)
	}
}

func (c *call) getQueryUint(name string, defaultValue, low, high uint64) uint64 {
	if !c.query.Has(name) {
		return defaultValue
	}
	return c.parseUint(name, c.query.Get(name), low, high)
}

func (c *call) getWait() time.Duration {
	return time.Duration(c.getQueryUint("wait_ms", 0, 0, wire.MaxWaitMillis)) * time.Millisecond
}

func (c *call) getLimit(defaultValue uint64) uint64 {
	return c.getQueryUint("limit", defaultValue, 1, wire.MaxPageLength)
}

func (c *call) getFirm() protocol.FirmID {
	return protocol.FirmID(c.parseUint("firm", c.request.PathValue("firm"), 0, 1<<16-1))
}

func (c *call) rejectBoth(first, second string) {
	if c.query.Has(first) && c.query.Has(second) {
		c.failParameter("%s and %s exclude each other", first, second)
	}
}

// checkParameters returns the first parameter error, and otherwise checks the caller's access to firm.
func (c *call) checkParameters(firm protocol.FirmID) error {
	if c.parameterErr != nil {
		return c.parameterErr
	}
	return c.requireFirm(firm)
}

func (c *call) getQueryBool(name string) bool {
	text := cmp.Or(c.query.Get(name), "false")
	if text != "true" && text != "false" {
		c.failParameter("%s is %.40q, expected true or false", name, text)
	}
	return text == "true"
}

func (c *call) startResponse(status int, mediaType string) {
	c.writer.Header().Set("Content-Type", mediaType)
	if c.showsHead && c.staleMillis > 0 {
		c.writer.Header().Set(wire.HeaderStale, strconv.FormatInt(c.staleMillis, 10))
	}
	c.writer.WriteHeader(status)
	c.hasStarted = true
}

// writeJSON gives up the request's worker, if any, before it writes.
func (c *call) writeJSON(status int, value any) error {
	body, err := c.encodeJSON(value)
	if err := cmp.Or(c.recheckAccess(), err); err != nil {
		return err
	}
	c.worker.release()
	c.startResponse(status, wire.MediaTypeJSON)
	_, err = c.writer.Write(body)
	return err
}

func (c *call) flush() error { return http.NewResponseController(c.writer).Flush() }

func newProblem(code wire.Code, format string, arguments ...any) *wire.Problem {
	problem := &wire.Problem{Code: code, Detail: fmt.Sprintf(format, arguments...)}
	if code == wire.CodeOverloaded || code == wire.CodeRateLimited {
		problem.RetryAfterMillis = defaultRetryDelay.Milliseconds()
	}
	return problem
}

// reportAbsence returns the error for something that does not exist at head.
func (c *call) reportAbsence(head *execution.Head, format string, arguments ...any) error {
	if c.gateErr != nil {
		return c.gateErr
	}
	problem := newProblem(wire.CodeNotFound, format, arguments...)
	problem.Height, problem.LedgerTime = head.Header.Height, head.Header.Timestamp
	problem.StaleMillis, c.showsHead = c.staleMillis, true
	return problem
}

// convertError returns err as a problem. The text of an internal error, which may name files and
// batches, goes only to the log.
func (s *Server) convertError(c *call, err error) *wire.Problem {
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem {
		return problem
	}
	if damage, isDamage := errors.AsType[*blocklog.DamageError](err); isDamage {
		return newProblem(wire.CodeUnavailable, "this validator's copy of block %d is damaged and is being fetched again", damage.Height)
	}
	if missing, isMissing := errors.AsType[*blocklog.MissingBlockError](err); isMissing {
		return newProblem(wire.CodeUnavailable, "this validator started from a checkpoint, and is still fetching block %d", missing.Height)
	}
	if errors.Is(err, query.ErrHistoryUnavailable) {
		return newProblem(wire.CodeUnavailable, "this validator's archive of old blocks does not answer, or its copy is still being fetched")
	}
	if c.request.Context().Err() == nil && !c.hasStarted {
		s.logger.Warn("API request failed", "route", c.request.Pattern, "error", err)
	}
	return newProblem(wire.CodeUnavailable, "this validator cannot read its ledger, or is stopping")
}

func (s *Server) writeError(c *call, err error) {
	problem := s.convertError(c, err)
	if c.hasStarted && !c.isEventSourceRetry(problem) {
		// Breaking the stream keeps the client from taking a part of the response for all of it.
		panic(http.ErrAbortHandler)
	}
	if problem.Code != wire.CodeNotFound && !c.hasCountedRefusals {
		s.rejections.WithLabelValues(string(problem.Code)).Inc()
	}
	c.writeProblem(problem)
}

func (c *call) isEventSourceRetry(problem *wire.Problem) bool {
	return c.isEventStream() && problem.Code.IsRetryable()
}

func (c *call) writeProblem(problem *wire.Problem) {
	problem.Type = "urn:dovetail:problem:" + string(problem.Code)
	problem.Title = strings.ReplaceAll(string(problem.Code), "_", " ")
	problem.Status = problem.Code.HTTPStatus()
	header := c.writer.Header()
	if problem.Code.IsRetryable() {
		problem.RetryAfterSeconds = max(int((problem.RetryAfterMillis+999)/1000), 1)
		header.Set("Retry-After", strconv.Itoa(problem.RetryAfterSeconds))
	}
	if problem.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", `TLS-Client-Certificate realm="dovetail"`)
	}
	body, _ := c.encodeJSON(problem) // a Problem always encodes
	if c.isEventSourceRetry(problem) {
		c.writeRetryEvent(problem.RetryAfterSeconds, body)
		return
	}
	header.Set("Content-Length", strconv.Itoa(len(body)))
	hasUnreadBody := c.request.ProtoMajor == 1 && c.request.ContentLength != 0 && !c.hasReadBody
	if hasUnreadBody {
		header.Set("Connection", "close")
		_ = http.NewResponseController(c.writer).EnableFullDuplex() // HTTP/1 supports it
	}
	c.startResponse(problem.Status, wire.MediaTypeProblem)
	_, _ = c.writer.Write(body) // the client is gone
	if hasUnreadBody {
		c.discardBody()
	}
}

// Most HTTP/1 clients read no response until they have written the whole request, and closing the
// connection before that gives them a broken pipe instead of the problem.
const (
	maxDiscardedBytes = 16 * wire.MaxRequestBytes
	discardTimeout    = 5 * time.Second
)

// discardBody sends the response, and then reads the rest of the request.
func (c *call) discardBody() {
	if errors.Join(c.flush(), http.NewResponseController(c.writer).SetReadDeadline(time.Now().Add(discardTimeout))) == nil {
		_, _ = io.CopyN(io.Discard, c.request.Body, maxDiscardedBytes) // the connection closes in any case
	}
}
