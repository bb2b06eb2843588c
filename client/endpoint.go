package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

// Endpoint makes single requests to one validator, with no retry and no state. Most programs need
// Client instead. An error response is returned as a *Problem.
type Endpoint struct {
	// URL is the validator's base URL, such as "http://127.0.0.1:7400".
	URL        string
	HTTPClient *http.Client
	// Network, unless empty, is the genesis hash that every response must carry.
	Network string
}

// SubmitOptions are the parameters of POST /v1/transactions.
type SubmitOptions struct {
	// Wait is the longest wait for final outcomes. With 0, accepted transfers are StatusPending at once.
	Wait      time.Duration
	MinHeight uint64
	// OnAcknowledge, unless nil, is called once the validator has queued every transfer without an outcome.
	OnAcknowledge func()
	// WithProofs requests Outcome.Proof.
	WithProofs bool
	// IsRetry sends PreferResults.
	IsRetry bool
	// RequiresAllValid sends PreferAllValid, and CertifiesRejections sends PreferCertification.
	RequiresAllValid, CertifiesRejections bool
}

// Submit posts encoded transactions and calls onOutcome for each transfer as soon as the validator
// reports it, in any order. A *Problem means that the validator accepted none of them. After any other
// error, the validator may have accepted those that have no outcome. The HTTP client may read transactions
// after the return, so the caller must not modify them.
func (e *Endpoint) Submit(ctx context.Context, transactions [][]byte, options SubmitOptions, onOutcome func(Outcome)) error {
	return e.sendSubmitBody(ctx, newSubmitBody(transactions), options, onOutcome)
}

func (e *Endpoint) sendSubmitBody(ctx context.Context, body *submitBody, options SubmitOptions, onOutcome func(Outcome)) error {
	query := url.Values{}
	setUint(query, "wait_ms", uint64(min(max(options.Wait.Milliseconds(), 0), MaxWaitMillis)))
	setUint(query, "min_height", options.MinHeight)
	header := http.Header{"Accept": {MediaTypeNDJSON}, "Content-Type": {MediaTypeJSON}}
	for token, isSet := range map[string]bool{
		PreferAcknowledgment: options.OnAcknowledge != nil, PreferResults: options.IsRetry, PreferProofs: options.WithProofs,
		PreferAllValid: options.RequiresAllValid, PreferCertification: options.CertifiesRejections,
	} {
		if isSet {
			header.Add("Prefer", token)
		}
	}
	response, err := e.send(ctx, http.MethodPost, "/v1/transactions", query, header, body)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && len(problem.Results) > 0 {
		for _, outcome := range problem.Results {
			onOutcome(outcome)
		}
		return nil
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(io.LimitReader(response.Body, maxResponseBytes))
	var outcome Outcome
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			if options.OnAcknowledge != nil {
				options.OnAcknowledge()
			}
			continue
		}
		outcome = Outcome{}
		if err := strictjson.UnmarshalResponse(lines.Bytes(), &outcome); err != nil {
			return fmt.Errorf("read outcomes from %s: %w", e.URL, err)
		}
		onOutcome(outcome)
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("read outcomes from %s: %w", e.URL, err)
	}
	return nil
}

// Get decodes the JSON response for path, such as "/v1/status", into result. query may be nil.
func (e *Endpoint) Get(ctx context.Context, path string, query url.Values, result any) error {
	response, err := e.get(ctx, path, query, MediaTypeJSON)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return decodeResponse(response, path, result)
}

func (e *Endpoint) get(ctx context.Context, path string, query url.Values, accept string) (*http.Response, error) {
	return e.send(ctx, http.MethodGet, path, query, http.Header{"Accept": {accept}}, nil)
}

// send returns the response only if its status is 2xx.
func (e *Endpoint) send(ctx context.Context, method, path string, query url.Values, header http.Header, body io.Reader) (*http.Response, error) {
	target := e.URL + path
	if len(query) > 0 {
		target += "?" + query.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, method, target, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	if streamed, isStreamed := body.(*submitBody); isStreamed {
		streamed.describeTo(request)
	}
	response, err := e.HTTPClient.Do(request)
	if err != nil {
		// A TLS listener closes such a connection without a response, and so does a validator that crashes.
		// net/http reports that with several errors, some unexported, so the other causes are excluded instead.
		operationErr, isOperationError := errors.AsType[*net.OpError](err)
		isDialError := isOperationError && operationErr.Op == "dial"
		if !isDialError && ctx.Err() == nil && request.URL.Scheme == "http" {
			return nil, fmt.Errorf("%w; the connection ended without a response: if this port uses TLS, the URL is https://%s", err, request.URL.Host)
		}
		return nil, err
	}
	if err := e.checkResponse(response, method); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func (e *Endpoint) checkResponse(response *http.Response, method string) error {
	if network := response.Header.Get(HeaderNetwork); e.Network != "" && network != "" && network != e.Network {
		return &Problem{
			Code: CodeWrongNetwork, Status: CodeWrongNetwork.HTTPStatus(),
			Detail: fmt.Sprintf("%s has genesis hash %.64s, expected %s", e.URL, network, e.Network),
		}
	}
	if response.StatusCode/100 == 2 {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProblemBytes))
	problem := new(Problem)
	// An error page of a proxy is no Problem: it does not show that the validator accepted nothing.
	if err != nil || response.Header.Get("Content-Type") != MediaTypeProblem || strictjson.UnmarshalBoundedResponse(body, problem) != nil || problem.Code == "" {
		return fmt.Errorf("%s %s: unexpected response %s: %.200q", method, response.Request.URL, response.Status, body)
	}
	return problem
}

// setUint sets a query parameter whose default is 0.
func setUint(query url.Values, name string, value uint64) {
	if value != 0 {
		query.Set(name, strconv.FormatUint(value, 10))
	}
}
