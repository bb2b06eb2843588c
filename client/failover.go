package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// preferNext returns the index after failedIndex, and makes later calls start there.
func (c *Client) preferNext(failedIndex int) int {
	next := (failedIndex + 1) % len(c.endpoints)
	c.preferred.CompareAndSwap(int64(failedIndex), int64(next))
	return next
}

// leaveStalledValidator follows a wait without a result that began at minHeight. A validator that is cut off from its peers answers so
// for ever, but one that shows new blocks is better than the next, which may be frozen.
func (c *Client) leaveStalledValidator(minHeight uint64) {
	if c.MinHeight() == minHeight {
		c.preferNext(int(c.preferred.Load()))
	}
}

// failover selects the validator for each attempt of one read.
type failover struct {
	client       *Client
	index        int
	attemptCount int
	retryAfter   time.Duration // the longest Retry-After in the current pass over the validators
}

func (c *Client) startFailover() *failover {
	return &failover{client: c, index: int(c.preferred.Load())}
}

func (f *failover) getEndpoint() *Endpoint { return &f.client.endpoints[f.index] }

// isEndOfPass reports whether the current attempt completes a pass over the validators.
func (f *failover) isEndOfPass() bool { return (f.attemptCount+1)%len(f.client.endpoints) == 0 }

// hasTriedAll reports whether every validator has had an attempt, counting the current one.
func (f *failover) hasTriedAll() bool { return f.attemptCount+1 >= len(f.client.endpoints) }

// advance moves to the next validator after a failed attempt, and backs off after each pass over all.
func (f *failover) advance(ctx context.Context, cause error) error {
	endpointCount := len(f.client.endpoints)
	f.index = f.client.preferNext(f.index)
	f.attemptCount++
	if problem, isProblem := errors.AsType[*Problem](cause); isProblem {
		f.retryAfter = max(f.retryAfter, time.Duration(min(problem.RetryAfterSeconds, 30))*time.Second)
	}
	if f.attemptCount%endpointCount != 0 {
		return ctx.Err()
	}
	delay := max(f.retryAfter, 25*time.Millisecond<<min(f.attemptCount/endpointCount, 5))
	f.retryAfter = 0
	timer := time.NewTimer(delay + rand.N(delay/2))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// isEndpointMisconfigured reports whether err will recur at this validator, although another may succeed.
func isEndpointMisconfigured(err error) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	code := GetCode(err)
	return isCertificateError || errors.Is(err, http.ErrSchemeMismatch) || code == CodeWrongNetwork || code == CodeUnauthenticated
}

// staleError reports an answer from a validator whose head may not be current.
type staleError struct {
	endpoint *Endpoint
	headAge  time.Duration
}

func (e *staleError) Error() string {
	return fmt.Sprintf("the latest block at %s is %s old", e.endpoint.URL, e.headAge)
}

// read is one request without an effect, repeated until a validator answers it.
type read struct {
	client    *Client
	path      string
	query     url.Values
	mediaType string
	// body, unless nil, makes the request a POST of JSON.
	body []byte
	// consume reads the body of a successful response.
	consume func(*http.Response) error
	// timeout bounds an attempt: all of it, or only the wait for the header if isStreamed is set. streamIdleTimeout then bounds
	// each wait for the body.
	timeout    time.Duration
	isStreamed bool
}

// run returns a current answer. If a whole pass over the validators finds none, as on a halted ledger,
// it takes the answer of the one with the latest block.
func (r *read) run(ctx context.Context) error {
	c := r.client
	r.timeout = c.config.AttemptTimeout + responseAllowance
	var lastErr error
	var latest *staleError
	misconfiguredCount := 0 // of consecutive attempts
	for attempts := c.startFailover(); ; {
		err := r.attempt(ctx, attempts.getEndpoint(), false)
		if stale, isStale := errors.AsType[*staleError](err); isStale && (latest == nil || stale.headAge < latest.headAge) {
			latest = stale
		}
		isLastAttempt := attempts.attemptCount+1 == c.config.ReadAttempts
		if latest != nil && !isFinalReadResult(err, false, false) && (attempts.isEndOfPass() || isLastAttempt) {
			err, latest = r.attempt(ctx, latest.endpoint, true), nil
		}
		if misconfiguredCount++; !isEndpointMisconfigured(err) {
			misconfiguredCount = 0
		}
		if isLastAttempt || isFinalReadResult(err, attempts.hasTriedAll(), misconfiguredCount >= len(c.endpoints)) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := attempts.advance(ctx, err); err != nil {
			return fmt.Errorf("%w; last attempt: %w", err, lastErr)
		}
	}
}

func isFinalReadResult(err error, hasTriedAll, areAllMisconfigured bool) bool {
	code := GetCode(err)
	if code == CodeUnauthenticated || code == CodeUnknownCursor {
		return hasTriedAll
	}
	if isEndpointMisconfigured(err) {
		return areAllMisconfigured
	}
	return err == nil || (code != "" && !code.IsRetryable())
}

// attempt returns a *staleError for an answer that may not be current, unless acceptsStale is set.
func (r *read) attempt(ctx context.Context, endpoint *Endpoint, acceptsStale bool) (err error) {
	c := r.client
	attemptContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(r.timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	defer func() {
		if errors.Is(context.Cause(attemptContext), context.DeadlineExceeded) {
			r.timeout = min(2*r.timeout, 5*time.Minute) // a large response on a slow link must complete in the end
			if err != nil && ctx.Err() == nil && GetCode(err) == "" {
				err = fmt.Errorf("%s did not answer in time: %w", endpoint.URL, err)
			}
		}
	}()
	setUint(r.query, "min_height", c.MinHeight())
	r.query.Del("allow_stale")
	response, err := r.send(attemptContext, endpoint)
	if c.config.AllowStale && GetCode(err) == CodeUnavailable {
		r.query.Set("allow_stale", "true")
		response, err = r.send(attemptContext, endpoint)
	}
	var staleMillis int64
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		staleMillis = problem.StaleMillis
	} else if err == nil {
		defer response.Body.Close()
		staleMillis, _ = strconv.ParseInt(response.Header.Get(HeaderStale), 10, 64) // 0 without the header
	}
	if headAge := time.Duration(staleMillis) * time.Millisecond; staleMillis > 0 {
		if !acceptsStale && len(c.endpoints) > 1 {
			return &staleError{endpoint: endpoint, headAge: headAge}
		}
		if c.config.OnStaleRead != nil {
			c.config.OnStaleRead(endpoint.URL, headAge)
		}
	}
	if err != nil {
		return err
	}
	if r.isStreamed {
		timer.Stop()
		response.Body = &idleTimeoutBody{ReadCloser: response.Body, timer: timer, timeout: max(r.timeout, streamIdleTimeout)}
	}
	return r.consume(response)
}

// streamIdleTimeout exceeds the silence of a validator whose reads of its archive take their whole timeout of 10 s.
const streamIdleTimeout = 30 * time.Second

// idleTimeoutBody runs timer, which cancels the request, only while Read waits. So a slow consumer does not end the response.
type idleTimeoutBody struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
}

func (b *idleTimeoutBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (r *read) send(ctx context.Context, endpoint *Endpoint) (*http.Response, error) {
	header := http.Header{"Accept": {r.mediaType}}
	if isRecentOnly(ctx) {
		header.Set("Prefer", PreferRecent)
	}
	if r.body != nil {
		header.Set("Content-Type", MediaTypeJSON)
		return endpoint.send(ctx, http.MethodPost, r.path, r.query, header, bytes.NewReader(r.body))
	}
	return endpoint.send(ctx, http.MethodGet, r.path, r.query, header, nil)
}
