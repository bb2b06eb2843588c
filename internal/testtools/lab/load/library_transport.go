package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var errNoResponse = errors.New("the request got no complete response")

// validatorTransport is the part of a recording http.RoundTripper that knows the validator of each request.
type validatorTransport struct {
	driver     *Driver
	inner      http.RoundTripper
	validators map[string]int // by base URL
}

// newFirmHTTPClient returns a client that has the access key of firm for the validators of other hosts.
func (d *Driver) newFirmHTTPClient(firm int) (*http.Client, error) {
	tlsConfig, err := d.plan.BuildClientTLSConfig(firm)
	if err != nil {
		return nil, err
	}
	httpClient := client.NewHTTPClient(tlsConfig)
	httpClient.Transport.(*http.Transport).Proxy = nil // the hosts of a run reach each other directly
	return httpClient, nil
}

func (d *Driver) newValidatorTransport(inner http.RoundTripper) validatorTransport {
	return validatorTransport{driver: d, inner: inner, validators: make(map[string]int)}
}

// registerURLs returns the API URLs of validators. Call it before the first request.
func (t *validatorTransport) registerURLs(validators []int) (urls []string) {
	for _, validator := range validators {
		url := t.driver.plan.GetClientURL(t.driver.hostIndex, validator)
		t.validators[url], urls = validator, append(urls, url)
	}
	return urls
}

func (t *validatorTransport) beginExchange(request *http.Request) history.Exchange {
	return t.driver.beginExchange(t.validators[request.URL.Scheme+"://"+request.URL.Host])
}

// CloseIdleConnections is what http.Client.CloseIdleConnections calls.
func (t *validatorTransport) CloseIdleConnections() {
	(&http.Client{Transport: t.inner}).CloseIdleConnections()
}

// recordingTransport records each request of a library, and as much of its response as the library reads.
type recordingTransport struct {
	validatorTransport
	library *library
}

// RoundTrip implements http.RoundTripper.
func (t *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	d := t.driver
	call := &recordedCall{driver: d, exchange: t.beginExchange(request)}
	if request.URL.Path == "/v1/transactions" {
		if err := call.identifySubmissions(t.library, request); err != nil {
			d.recorder.RecordFailure("decode a request of the client library: %v", err)
		}
	} else {
		call.lookup = t.library.findLookup(request.URL.Path)
	}
	response, err := t.inner.RoundTrip(request)
	if err != nil {
		call.recordEnd(err)
		return nil, err
	}
	call.body, call.mediaType, call.isSuccess = response.Body, response.Header.Get("Content-Type"), response.StatusCode/100 == 2
	response.Body = call
	return response, nil
}

// recordedCall is one HTTP exchange, and the body of its response.
type recordedCall struct {
	driver   *Driver
	exchange history.Exchange
	// submissions is parallel to the transactions of a submit request. An element is nil if the library
	// already returned that transaction's outcome. lookup is set for the lookup of a transfer.
	submissions []*submission
	lookup      *expectedTransfer
	body        io.ReadCloser
	mediaType   string
	isSuccess   bool

	// mutex guards the fields below, because Close may interrupt Read.
	mutex      sync.Mutex
	unparsed   []byte
	isAnswered map[uint32]bool // by transfer
	isClosed   bool
}

// decodeTransactions reads a copy of the body of a submit request.
func decodeTransactions(request *http.Request) ([][]byte, error) {
	body, err := request.GetBody()
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var decoded client.SubmitRequest
	err = json.UnmarshalRead(body, &decoded)
	return decoded.Transactions, err
}

func (c *recordedCall) identifySubmissions(l *library, request *http.Request) error {
	transactions, err := decodeTransactions(request)
	if err != nil {
		return err
	}
	c.submissions, c.isAnswered = make([]*submission, len(transactions)), make(map[uint32]bool, len(transactions))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index, encoded := range transactions {
		var signature protocol.Signature
		if len(encoded) < len(signature) {
			return fmt.Errorf("transaction %d has only %d bytes", index, len(encoded))
		}
		copy(signature[:], encoded[len(encoded)-len(signature):])
		c.submissions[index] = l.submissions[signature]
	}
	return nil
}

// Read records each streamed outcome before the library gets it.
func (c *recordedCall) Read(buffer []byte) (int, error) {
	count, err := c.body.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unparsed = append(c.unparsed, buffer[:count]...)
	for c.mediaType == client.MediaTypeNDJSON {
		line, rest, isComplete := bytes.Cut(c.unparsed, []byte{'\n'})
		if !isComplete {
			break
		}
		var outcome client.Outcome
		if c.unparsed = rest; json.Unmarshal(line, &outcome) == nil {
			c.recordOutcome(&outcome)
		}
	}
	return count, err
}

func (c *recordedCall) recordOutcome(outcome *client.Outcome) {
	index, offset := outcome.TransactionIndex, outcome.TransferIndex
	if outcome.Status == "" || index < 0 || index >= len(c.submissions) {
		return
	}
	s := c.submissions[index]
	if s == nil || offset < 0 || offset >= int(s.item.TransferCount) {
		return
	}
	answer := c.driver.convertOutcome(c.exchange, outcome)
	answer.Transfer, answer.IsIntermediate = s.item.Index+uint32(offset), true
	c.isAnswered[answer.Transfer] = true
	c.driver.recordAnswers(answer)
}

// Close records the rest of the exchange.
func (c *recordedCall) Close() error {
	closeErr := c.body.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return closeErr
	}
	c.isClosed = true
	switch problem := new(client.Problem); {
	case c.isSuccess:
		c.recordEnd(nil)
	case c.mediaType == client.MediaTypeProblem && json.Unmarshal(c.unparsed, problem) == nil:
		for index := range problem.Results {
			c.recordOutcome(&problem.Results[index])
		}
		c.recordEnd(problem)
	default:
		c.recordEnd(errNoResponse)
	}
	return closeErr
}

// recordEnd records what the exchange, which ended with err, has not yet recorded.
func (c *recordedCall) recordEnd(err error) {
	d := c.driver
	switch {
	case c.lookup != nil:
		var record client.TransferRecord
		if err == nil {
			err = json.Unmarshal(c.unparsed, &record)
		}
		d.recordLookup(c.exchange, *c.lookup, &record, err)
	case c.submissions == nil:
		d.recordRead(history.Read{Kind: history.ReadOther, Exchange: d.finishExchange(c.exchange, 0, err)})
	default:
		if err == nil {
			err = errNoResponse
		}
		c.recordUnanswered(d.finishExchange(c.exchange, 0, err))
	}
}

func (c *recordedCall) recordUnanswered(exchange history.Exchange) {
	var answers []history.Answer
	for _, s := range c.submissions {
		if s == nil {
			continue
		}
		for transfer := s.item.Index; transfer < s.item.Index+uint32(s.item.TransferCount); transfer++ {
			if !c.isAnswered[transfer] {
				answers = append(answers, history.Answer{Exchange: exchange, Transfer: transfer, IsIntermediate: true})
			}
		}
	}
	c.driver.recordAnswers(answers...)
}
