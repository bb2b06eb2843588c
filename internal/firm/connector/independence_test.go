package connector

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// roundTripFunc is an http.RoundTripper.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// requireRounds fails if run takes over maxRoundCount rounds.
func (f *fixture) requireRounds(description string, maxRoundCount int, run func()) {
	f.Helper()
	startTime := time.Now()
	if run(); time.Since(startTime) > time.Duration(maxRoundCount)*nodetest.RoundInterval {
		f.Errorf("%s took %s, expected at most %d rounds", description, time.Since(startTime), maxRoundCount)
	}
}

// newConnectorWithTransport is newConnectorWithFallbacks, but each request goes through roundTrip.
func (f *fixture) newConnectorWithTransport(roundTrip roundTripFunc) *testConnector {
	config := f.buildClientConfig(0, 3)
	config.URLs, config.FallbackURLs, config.Verifier = []string{"http://3"}, []string{"http://0", "http://1"}, new(verify.BlockVerifier)
	config.HTTPClient, config.ReadAttempts = &http.Client{Transport: roundTrip}, 0
	return f.newConnectorWith(config)
}

func TestPendingTransactionsDelayNoFundedOneOfTheirMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		var transactions, expected []string
		for number := range 40 {
			transaction, status := buildTransaction(number, "1"), "ACSC"
			if number%4 == 0 {
				transaction, status = editMessage(transaction, "BBBBUS33", "ZZZZUS33"), "PDNG RC04"
			}
			transactions, expected = append(transactions, transaction), append(expected, status)
		}
		// The last pending transaction keeps the funds of the one after it.
		transactions = append(transactions, editMessage(buildTransaction(40, "999960"), "BBBBUS33", "ZZZZUS33"), buildTransaction(41, "1"))
		f.requireRounds("the message", 2, func() {
			payer.requireStatuses(buildCreditTransfer(transactions...), strings.Join(append(expected, "PDNG RC04", "PDNG NARR"), ", "))
		})
	})
}

func TestFrozenValidatorDelaysNoKindOfPaymentThatFallbacksCarry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		var isFrozen atomic.Bool
		payer := f.newConnectorWithTransport(func(request *http.Request) (*http.Response, error) {
			if request.URL.Hostname() == "3" && isFrozen.Load() {
				<-request.Context().Done()
				return nil, request.Context().Err()
			}
			return hostRouter{f}.RoundTrip(request)
		})
		payee := f.newConnector(1)
		defer payer.startServing()()
		isFrozen.Store(true)
		time.Sleep(30 * time.Second)
		payer.requireResponse("/readyz", "", http.StatusOK)
		payer.requireResponse("/v1/payments", buildPayment("first", "F1-1", "1"), http.StatusOK)
		dated := editMessage(buildTransaction(1, "1"), "<ChrgBr>", "<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>23:00:00Z</RjctTm></SttlmTmReq><ChrgBr>")
		for _, request := range [][3]string{
			{"/v1/payments", buildReservation("reservation", "1", time.Hour), `"reserved"`},
			{"/v1/payments", addFields(buildPayment("queueable", "F1-1", "1"), formatDeadline("queue_until", time.Hour)), `"settled"`},
			{"/v1/iso20022", buildCreditTransfer(dated), "ACSC"},
			{"/v1/iso20022", buildCreditTransfer(buildTransaction(2, "1"), editMessage(buildTransaction(3, "1"), "BBBBUS33", "ZZZZUS33")), "ACSC"},
			{"/v1/iso20022?wait_ms=0", buildCreditTransfer(buildInstantTransaction(4, "1")), "PDNG"},
		} {
			f.requireRounds(fmt.Sprintf("%.300s", request[1]), 3, func() { payer.requireResponse(request[0], request[1], http.StatusOK, request[2]) })
		}
		time.Sleep(3 * nodetest.RoundInterval)
		payee.requireStatuses(buildStatusReport(buildStatus(4, "<TxSts>ACCP</TxSts>")), "ACSC")

		// It needs three transactions, of which each takes a round or two.
		transactions := make([]string, 250)
		for index := range transactions {
			transactions[index] = buildTransaction(100+index, "1")
		}
		f.requireRounds("the bulk message", 7, func() {
			payer.requireStatusesAt("/v1/iso20022?wait_ms=60000", buildCreditTransfer(transactions...), strings.Join(slices.Repeat([]string{"ACSC"}, len(transactions)), ", "))
		})

		publicKey := require.Value(protocol.GetSignerKey(f.Secrets.Firms[0].Payment))
		f.administer(0, protocol.Action{Type: protocol.ActionRevokeKey, Key: protocol.FirmKey{Role: protocol.RolePayment, PublicKey: publicKey}})
		time.Sleep(30 * time.Second)
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "not a current payment key")
	})
}

func TestFalseHeightOfAFallbackHasNoLastingEffect(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isLying atomic.Bool
		payer := f.newConnectorWithTransport(func(request *http.Request) (*http.Response, error) {
			response, err := hostRouter{f}.RoundTrip(request)
			if err != nil || !isLying.Load() {
				return response, err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			altered := *response
			altered.ContentLength, altered.Body = -1, io.NopCloser(bytes.NewReader(regexp.MustCompile(`"height": ?\d+`).ReplaceAll(body, []byte(`"height":1000000000`))))
			return &altered, err
		})
		defer payer.startServing()()
		f.Kill(3)
		isLying.Store(true)
		time.Sleep(20 * time.Second)
		isLying.Store(false)
		time.Sleep(30 * time.Second)
		payer.requireResponse("/readyz", "", http.StatusOK)
		payer.requireResponse("/v1/payments", buildPayment("after", "F1-1", "1"), http.StatusOK)
	})
}

// newConnectorWithConcealingValidator has a validator whose archive hangs. As over TLS, it reads that before it refuses a lookup of
// another firm's ID.
func (f *fixture) newConnectorWithConcealingValidator(firm protocol.FirmID) *testConnector {
	config := f.buildClientConfig(firm, int(firm))
	transport, lookupPattern := config.HTTPClient.Transport, regexp.MustCompile(`^/v1/transfers/(\d+)/[^/]+$`)
	archive := &hungArchive{RoundTripper: transport, archivedID: "/v1/transfers/"}
	archive.isHung.Store(true)
	config.ReadAttempts, config.HTTPClient = 0, &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := transport.RoundTrip(request)
		if match := lookupPattern.FindStringSubmatch(request.URL.Path); err != nil || match == nil || match[1] == fmt.Sprint(firm) {
			return response, err
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if response.StatusCode != http.StatusOK || bytes.Contains(body, []byte(client.StatusRejected)) {
			return archive.RoundTrip(request)
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
		return response, err
	})}
	return f.newConnectorWith(config)
}

func TestArchiveOutageDelaysNoRequestAboutANewPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnectorWithConcealingValidator(1)
		// The TxId has the form of a transfer ID, and the payee may not see the first attempt.
		const transactionID = "0123456789abcdef0123456789abcdef"
		message := buildCreditTransfer(editMessage(buildInstantTransaction(1, "1000001"), "<UETR>", "<TxId>"+transactionID+"</TxId><UETR>"))
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		f.newConnector(2).sendUncheckedRecall(recall.Content{PayerFirm: 2, OriginalID: client.NewTransferID(), Text: "of an unused ID"}, "")
		payer.requireStatusesAt("/v1/iso20022?resubmission=1&wait_ms=6000", message, "PDNG")
		original := "<OrgnlTxId>" + transactionID + "</OrgnlTxId><OrgnlUETR>" + formatUETR(1) + "</OrgnlUETR>"
		for _, request := range [][2]string{
			{buildStatusReport("<TxInfAndSts>" + original + "<TxSts>ACCP</TxSts>" + toPayer + "</TxInfAndSts>"), "ACSC"},
			{buildPlainStatusRequest(buildOriginalGroup("M1") + original), "ACSC"},
			{buildRefusal("S1", original), "ACTC"},
			{buildReturn("R1", original, "1"), "ACSC"},
			{buildReturn("R2", formatOriginal(2, 2), "1"), "PDNG AG09"},
		} {
			f.requireRounds(request[0], 2, func() { payee.requireStatuses(request[0], request[1]) })
		}
		payer.requireStatuses(buildRecall(buildRecallTransaction("C1", original)), "ACTC")
		payee.requireResponse("/v1/iso20022/recalls?wait_ms=5000", "", http.StatusOK, "<CxlId>C1<")
	})
}

func TestAbsenceNamesNoHeightAfterItsLookup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for index, route := range [][2]string{{"/v1/payments/%s", ""}, {"/v1/payments/%s/cancel", "{}"}} {
			key, config := formatUETR(index), f.buildClientConfig(0, 0)
			var reader *testConnector
			var lookupCount atomic.Int64
			var settledHeight uint64
			transport := config.HTTPClient.Transport
			// The payment settles, and another request sees its block, while the answer of the last lookup is in transit.
			config.AttemptTimeout, config.HTTPClient = time.Minute, &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				response, err := transport.RoundTrip(request)
				if strings.HasSuffix(request.URL.Path, key) && lookupCount.Add(1) == int64(index+1) {
					settledHeight = decodeJSON[PaymentResponse](f.newConnector(0).requireResponse("/v1/payments", buildPayment(key, "F1-1", "1"), http.StatusOK)).Position.Height
					reader.ledger.RaiseMinHeight(settledHeight)
				}
				return response, err
			})}
			reader = f.newConnectorWith(config)
			body := reader.requireResponse(fmt.Sprintf(route[0], key), route[1], http.StatusNotFound).Body.String()
			if height := require.Value(strconv.ParseUint(regexp.MustCompile(`height (\d+)`).FindStringSubmatch(body)[1], 10, 64)); height >= settledHeight {
				f.Errorf("the payment settled at height %d, but the response is %s", settledHeight, body)
			}
		}
	})
}

func TestArchivedRetryDelaysNoNewPaymentOfItsRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		archivedKey := formatUETR(1)
		payments := []string{buildPayment(archivedKey, "F1-1", "1")}
		f.newConnector(0).requireBatchOutcomes("settled", payments...)
		for index := range 600 {
			payments = append(payments, buildPayment(fmt.Sprint("new-", index), "F1-1", "1"))
		}
		config := f.buildClientConfig(0, 0)
		transport := config.HTTPClient.Transport
		archive, lookupArchive := &hungArchive{RoundTripper: transport, archivedID: archivedKey}, &hungArchive{RoundTripper: transport, archivedID: "/lookup"}
		archive.isHung.Store(true)
		lookupArchive.isHung.Store(true)
		config.ReadAttempts, config.HTTPClient = 0, &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if !strings.HasSuffix(request.URL.Path, "/lookup") {
				return archive.RoundTrip(request)
			}
			body := require.Value(io.ReadAll(request.Body))
			if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(archivedKey)) {
				return lookupArchive.RoundTrip(request)
			}
			return transport.RoundTrip(request)
		})}
		response := f.newConnectorWith(config).requireResponse("/v1/payment-batches?wait_ms=10000", `{"payments": [`+strings.Join(payments, ",")+`]}`, http.StatusServiceUnavailable)
		if settledCount := strings.Count(response.Body.String(), `"status":"settled"`); settledCount != 600 {
			f.Errorf("%d payments have settled, expected the 600 new ones", settledCount)
		}
	})
}

func TestLargeRequestCompletesWhileOnlyTheStatusIsSlow(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isSlow atomic.Bool
		payer := f.newConnectorWithTransport(func(request *http.Request) (*http.Response, error) {
			if isSlow.Load() && request.URL.Host == "3" && request.URL.Path == "/v1/status" {
				<-request.Context().Done()
				return nil, request.Context().Err()
			} else if isTransferRead(request) {
				time.Sleep(200 * time.Millisecond)
			}
			return hostRouter{f}.RoundTrip(request)
		})
		defer payer.startServing()()
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "1")), "ACSC")
		isSlow.Store(true)
		time.Sleep(15 * time.Second)
		const count = 80
		payer.requireStatuses(buildPlainStatusRequest(strings.Join(slices.Repeat([]string{formatOriginal(1, 1)}, count), "</TxInf><TxInf>")), strings.Join(slices.Repeat([]string{"ACSC"}, count), ", "))
	})
}
