package connector

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

func isTransferRead(request *http.Request) bool {
	return strings.Contains(request.URL.Path, "/transfers/")
}

func TestStatusRequestReadsAllFirmsInOneLookup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var readCount atomic.Int64
		countReads := func(request *http.Request) error {
			if isTransferRead(request) {
				readCount.Add(1)
			}
			return nil
		}
		payer, payee := f.newInterceptedConnector(0, countReads), f.newInterceptedConnector(1, countReads)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(time.Second)
		for _, asking := range []*testConnector{payer, payee} {
			readCount.Store(0)
			asking.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("M1")+formatOriginal(1, 1)), "ACSC")
			if readCount.Load() != 1 {
				f.Errorf("the status request of firm %d took %d reads, expected 1", asking.firm, readCount.Load())
			}
		}
	})
}

// searchRefusingTransport is a validator that refuses client.SearchTransfers with status and code.
type searchRefusingTransport struct {
	http.RoundTripper
	status int
	code   client.Code
}

func (t searchRefusingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !isTransferRead(request) || !strings.HasPrefix(request.URL.Path, "/v1/firms/") {
		return t.RoundTripper.RoundTrip(request)
	}
	unknown := request.Clone(request.Context())
	unknown.URL.Path = "/v1/unknown"
	response, err := t.RoundTripper.RoundTrip(unknown)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := fmt.Sprintf(`{"status": %d, "code": %q}`, t.status, t.code)
	return &http.Response{StatusCode: t.status, Header: response.Header, ContentLength: -1, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestStatusRequestSearchesAValidatorThatRefusesTheSearchRoute(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(time.Second)
		for status, code := range map[int]client.Code{http.StatusNotFound: client.CodeUnknownRoute, http.StatusForbidden: client.CodeForbidden} {
			config := f.buildClientConfig(1, 1)
			config.HTTPClient = &http.Client{Transport: searchRefusingTransport{config.HTTPClient.Transport, status, code}}
			f.newConnectorWith(config).requireStatuses(buildPlainStatusRequest(buildOriginalGroup("M1")+formatOriginal(1, 1)), "ACSC")
		}
	})
}

func TestExcessStatusRequestIsRefusedAndTheOthersAreAnswered(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unblocked := make(chan struct{})
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if isTransferRead(request) {
				<-unblocked
			}
			return nil
		})
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		request := buildPlainStatusRequest(formatOriginal(1, 1))
		var callers sync.WaitGroup
		var settledCount atomic.Int64
		for range maxStatusWorkers {
			callers.Go(func() {
				if strings.Contains(payer.sendRequest("/v1/iso20022", request).Body.String(), "ACSC") {
					settledCount.Add(1)
				}
			})
		}
		synctest.Wait()
		time.AfterFunc(time.Second, func() { close(unblocked) })
		excess := payer.sendRequest("/v1/iso20022", request)
		// The refusal precedes the parser, which would give status 400.
		payer.requireResponse("/v1/iso20022", request[:len(request)/2], http.StatusServiceUnavailable, "overloaded")
		callers.Wait()
		if excess.Code != http.StatusServiceUnavailable || !strings.Contains(excess.Body.String(), "overloaded") || settledCount.Load() != maxStatusWorkers {
			f.Errorf("%d requests got ACSC, and the excess one %d %s; expected %d and overloaded", settledCount.Load(), excess.Code, excess.Body, maxStatusWorkers)
		}
		payer.requireStatuses(request, "ACSC")
	})
}

// At 20 ms, 4,000 requests a second need 80 concurrent reads.
func TestConcurrentStatusRequestsTakeOneRoundTrip(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(time.Second)
		payee, request := f.newInterceptedConnector(1, delayRequest), buildPlainStatusRequest(buildOriginalGroup("M1")+formatOriginal(1, 1))
		payee.requireStatuses(request, "ACSC")
		var callers sync.WaitGroup
		startTime := time.Now()
		for range 160 {
			callers.Go(func() {
				if response := payee.sendRequest("/v1/iso20022", request).Body.String(); !strings.Contains(response, "ACSC") {
					f.Errorf("the response is %s, expected ACSC", response)
				}
			})
		}
		if callers.Wait(); time.Since(startTime) >= 2*testRoundTrip {
			f.Errorf("the requests took %s, expected one round trip of %s", time.Since(startTime), testRoundTrip)
		}
	})
}

func TestOneLookupShowsAPaymentThatAnotherConnectorHasSent(t *testing.T) {
	runFixture(t, func(f *fixture) {
		sender, asking, request := f.newConnector(0), f.newConnector(0), buildPlainStatusRequest(formatOriginal(1, 1))
		asking.requireStatuses(request, "PDNG AG09")
		f.Isolate(2)
		f.Isolate(3)
		sender.requireStatusesAt("/v1/iso20022?wait_ms=500", buildCreditTransfer(buildTransaction(1, "5")), "PDNG")
		asking.requireStatuses(request, "PDNG")
	})
}
