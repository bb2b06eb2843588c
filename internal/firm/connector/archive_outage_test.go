package connector

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// hungArchive is a validator that has the transfer with archivedID in its archive. That never answers while isHung is set.
type hungArchive struct {
	http.RoundTripper
	archivedID string
	isHung     atomic.Bool
}

func (a *hungArchive) RoundTrip(request *http.Request) (*http.Response, error) {
	switch {
	case !strings.Contains(request.URL.Path, a.archivedID):
	case request.Header.Get("Prefer") == "recent":
		unknown := request.Clone(request.Context())
		unknown.URL.Path = "/v1/unknown"
		response, err := a.RoundTripper.RoundTrip(unknown)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body := io.NopCloser(strings.NewReader(`{"status": 422, "code": "archived"}`))
		return &http.Response{StatusCode: http.StatusUnprocessableEntity, Header: response.Header, ContentLength: -1, Body: body}, nil
	case a.isHung.Load():
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return a.RoundTripper.RoundTrip(request)
}

func (f *fixture) newConnectorWithHungArchive(firm protocol.FirmID, archivedID string) (*testConnector, *hungArchive) {
	config := f.buildClientConfig(firm, int(firm))
	archive := &hungArchive{RoundTripper: config.HTTPClient.Transport, archivedID: archivedID}
	archive.isHung.Store(true)
	config.HTTPClient, config.ReadAttempts = &http.Client{Transport: archive}, 0
	return f.newConnectorWith(config), archive
}

// startFlood sends count concurrent requests, and returns once each is answered or blocked.
func (c *testConnector) startFlood(count int, target string, buildBody func(index int) string) (stop func(), refusalCount int64) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var callers sync.WaitGroup
	var refusals atomic.Int64
	for index := range count {
		callers.Go(func() {
			response := httptest.NewRecorder()
			if c.handler.ServeHTTP(response, c.newRequest(target, buildBody(index)).WithContext(ctx)); strings.Contains(response.Body.String(), `"overloaded"`) {
				refusals.Add(1)
			}
		})
		if index%100 == 99 {
			time.Sleep(time.Millisecond)
		}
	}
	time.Sleep(100 * time.Millisecond)
	synctest.Wait()
	return func() { cancel(); callers.Wait() }, refusals.Load()
}

func TestReadsOfTheArchiveDelayNoRecentLookupOrReturn(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const floodCount = 600
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5"), buildTransaction(2, "5")), "ACSC, ACSC")
		time.Sleep(time.Second)
		payee, _ := f.newConnectorWithHungArchive(1, formatUETR(1))
		buildRequest := func(number int) string {
			return buildPlainStatusRequest(buildOriginalGroup("M1") + formatOriginal(number, number))
		}
		stopStatusRequests, refusalCount := payee.startFlood(floodCount, "/v1/iso20022", func(int) string { return buildRequest(1) })
		defer stopStatusRequests()
		stopReturns, _ := payee.startFlood(100, "/v1/iso20022", func(index int) string { return buildReturn(fmt.Sprint("A", index), formatOriginal(1, 1), "0.01") })
		defer stopReturns()
		stopLookups, _ := payee.startFlood(200, "/v1/payments/"+formatUETR(1), func(int) string { return "" })
		defer stopLookups()

		startTime := time.Now()
		payee.requireStatuses(buildRequest(2), "ACSC")
		payee.requireResponse("/v1/payments/"+formatUETR(3), "", http.StatusNotFound)
		payee.requireStatuses(buildReturn("R", formatOriginal(2, 2), "1"), "ACSC")
		if elapsed := time.Since(startTime); elapsed > 3*time.Second {
			f.Errorf("the recent requests took %s, expected at most 3 s", elapsed)
		}
		if expectedCount := int64(floodCount - maxArchiveStatusWorkers); refusalCount != expectedCount {
			f.Errorf("%d status requests for the archived payment were refused at once, expected %d", refusalCount, expectedCount)
		}
	})
}

func TestSlowStatusRequestsDelayNoReturn(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(2, "5")), "ACSC")
		time.Sleep(time.Second)
		payee := f.newInterceptedConnector(1, func(request *http.Request) error {
			if strings.Contains(request.URL.Path, formatUETR(1)) {
				<-request.Context().Done()
			}
			return request.Context().Err()
		})
		stop, _ := payee.startFlood(maxStatusWorkers, "/v1/iso20022", func(int) string { return buildPlainStatusRequest(formatOriginal(1, 1)) })
		defer stop()
		startTime := time.Now()
		if payee.requireStatuses(buildReturn("R", formatOriginal(2, 2), "1"), "ACSC"); time.Since(startTime) > 3*time.Second {
			f.Errorf("the return took %s, expected at most 3 s", time.Since(startTime))
		}
	})
}

func TestArchivedReservationBlocksNoListDuringAnOutage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.reserve(buildReservation(formatUETR(1), "1", time.Hour))
		payer.reserve(buildReservation(formatUETR(2), "2", time.Hour))
		payee, archive := f.newConnectorWithHungArchive(1, formatUETR(1))
		for _, isHung := range []bool{true, false} {
			archive.isHung.Store(isHung)
			open := decodeJSON[ReservationPage](payee.requireResponse("/v1/reservations", "", http.StatusOK)).Reservations
			if len(open) != 2 {
				f.Fatalf("the page has %d reservations, expected 2", len(open))
			}
			for _, listed := range open {
				lacksData := isHung && listed.TransferID.String() == formatUETR(1)
				if strings.Contains(listed.DetailsError, "archive") != lacksData || (listed.Remittance == "") != lacksData || listed.Amount[0] != listed.TransferID.String()[35] {
					f.Errorf("with a hung archive %t, the reservation is %+v", isHung, listed)
				}
			}
		}
	})
}

func TestPostOfAnArchivedReservationIsDeliveredWithoutDataOnlyOnRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		path := payer.reserve(buildReservation(formatUETR(1), "2", time.Hour))
		payer.payBatch(100, 1)
		f.newConnector(1).requireResponse(path+"/post", "{}", http.StatusOK)
		payer.payBatch(300, 1)
		payee, archive := f.newConnectorWithHungArchive(1, formatUETR(1))
		startTime := time.Now()
		first := decodeJSON[IncomingPage](payee.requireResponse("/v1/incoming?wait_ms=60000", "", http.StatusOK))
		if len(first.Payments) != 1 || !first.HasMore || time.Since(startTime) > 5*time.Second {
			f.Fatalf("the page is %+v after %s, expected the first payment within 5 s", first, time.Since(startTime))
		}
		query := fmt.Sprint("?cursor=", first.Next)
		payee.requireResponse("/v1/incoming"+query, "", http.StatusServiceUnavailable, string(client.CodeUnavailable))
		payee.requireResponse("/v1/incoming"+query+"&allow_missing_details=yes", "", http.StatusBadRequest, "allow_missing_details")

		query += "&allow_missing_details=true"
		payee.requireResponse("/v1/iso20022/incoming"+query, "", http.StatusOK, formatUETR(1), ">2.00<", "archive")
		payee.requireResponse("/v1/iso20022/camt.054"+query, "", http.StatusOK, formatUETR(1), ">3.00<", "archive")
		for _, isHung := range []bool{true, false} {
			archive.isHung.Store(isHung)
			payments := decodeJSON[IncomingPage](payee.requireResponse("/v1/incoming"+query, "", http.StatusOK)).Payments
			if len(payments) != 2 || payments[0].TransferID.String() != formatUETR(1) || (payments[0].DetailsError != "") != isHung || (payments[0].Remittance == "") != isHung || payments[1].Remittance == "" {
				f.Errorf("with a hung archive %t, the payments are %+v", isHung, payments)
			}
		}
	})
}

func TestReturnOfAnArchivedOriginalIsDeliveredOnRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payee := f.newConnector(1)
		position := f.newConnector(0).sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(time.Second)
		payee.requireStatuses(buildReturn("R", "<OrgnlClrSysRef>"+position+"</OrgnlClrSysRef>", "1"), "ACSC")
		time.Sleep(time.Second)
		payer, _ := f.newConnectorWithHungArchive(0, formatUETR(1))
		payer.requireResponse("/v1/iso20022/incoming", "", http.StatusServiceUnavailable)
		payer.requireResponse("/v1/iso20022/incoming?allow_missing_details=true", "", http.StatusOK, "<RtrId>", formatUETR(1), "archive")
	})
}

func TestStatusRequestsThatWaitForTheIndexLeaveTheWorkersOfOthers(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, _ := f.newConnectorWithHungArchive(0, "/feed")
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		stop, _ := payer.startFlood(maxStatusWorkers, "/v1/iso20022", func(int) string { return buildPlainStatusRequest("<OrgnlTxId>T9</OrgnlTxId>") })
		defer stop()
		payer.requireStatuses(buildPlainStatusRequest(formatOriginal(1, 1)), "ACSC")
	})
}
