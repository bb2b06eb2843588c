package connector

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestChangeOfATokenAppliesToItsOpenRequests(t *testing.T) {
	for name, test := range map[string]struct {
		tokenFile      string
		expectedStatus int
	}{
		"Revoked":   {otherToken, http.StatusUnauthorized},
		"Narrowed":  {"token vendor " + testToken + " rights=pay,return,read accounts=F0-9\n", http.StatusServiceUnavailable},
		"Unchanged": {testToken + "\n" + otherToken, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				const delay = 5 * time.Second
				counterparty, incoming := f.newConnector(1), editMessage(buildPayment("in", "F0-1", "5"), `"debit_account": "F0-1"`, `"debit_account": "F1-1"`)
				original := decodeJSON[PaymentResponse](counterparty.requireResponse("/v1/payments", incoming, http.StatusOK))
				payer := f.newInterceptedConnector(0, func(request *http.Request) error {
					if strings.HasSuffix(request.URL.Path, original.TransferID.String()) {
						time.Sleep(delay)
					}
					return nil
				})
				cursor := payer.listIncomingPayments()[0].Next.String()
				var requests sync.WaitGroup
				startRequest := func(request *http.Request) {
					requests.Go(func() {
						if response := payer.serveRequest(request); response.Code != test.expectedStatus {
							f.Errorf("%s has status %d, expected %d: %s", request.URL, response.Code, test.expectedStatus, response.Body)
						}
					})
				}
				startRequest(payer.newRequest("/v1/incoming?wait_ms=60000&cursor="+cursor, ""))
				// The return waits for the lookup of its original, and the others for their bodies.
				startRequest(payer.newRequest("/v1/payments?wait_ms=20000", strings.Replace(buildPayment("return", "F1-1", "1"), "{", `{"return_of": "`+original.TransferID.String()+`",`, 1)))
				for target, body := range map[string]string{"/v1/payments": buildPayment("late", "F1-1", "1"), "/v1/iso20022": buildPlainStatusRequest(formatOriginal(1, 1))} {
					source, sink := io.Pipe()
					request := payer.newRequest(target, body)
					request.Body = source
					startRequest(request)
					time.AfterFunc(delay, func() {
						_, err := io.WriteString(sink, body)
						sink.CloseWithError(err)
					})
				}
				time.Sleep(time.Second)
				f.writeFile("token", test.tokenFile)
				require.NoError(f, payer.loadTokens())
				f.writeFile("token", testToken)
				counterparty.requireResponse("/v1/payments", editMessage(incoming, `"in"`, `"later"`), http.StatusOK)
				requests.Wait()
				if received := f.getReceivedAmount(0, 1); (received == 1000) == (test.expectedStatus == http.StatusOK) {
					f.Errorf("the account received %d, expected 1000 only if the token has changed", received)
				}
			})
		})
	}
}

// observedRecorder calls afterWrite after each write of the body.
type observedRecorder struct {
	*httptest.ResponseRecorder
	afterWrite func()
}

func (r observedRecorder) Write(data []byte) (int, error) {
	defer r.afterWrite()
	return r.ResponseRecorder.Write(data)
}

func TestChangeOfATokenEndsItsStatement(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const entryCount, target = 200, "/v1/iso20022/camt.053?account=F0-0"
		var transactions []string
		for number := range entryCount {
			transactions = append(transactions, buildTransaction(number+1, "1"))
		}
		var beforeLedgerRequest atomic.Pointer[func()]
		reader := f.newInterceptedConnector(0, func(request *http.Request) error {
			if callback := beforeLedgerRequest.Load(); callback != nil && strings.Contains(request.URL.Path, "statement") {
				(*callback)()
			}
			return nil
		})
		reader.requireResponse("/v1/iso20022", buildCreditTransfer(transactions...), http.StatusOK, "ACSC")
		replaceTokens := func(text string) {
			f.writeFile("token", text)
			require.NoError(f, reader.loadTokens())
		}
		for tokenFile, expectsAbort := range map[string]bool{
			otherToken: true,
			"token vendor " + testToken + " rights=read accounts=F0-9\n": true,
			testToken + "\n" + otherToken:                                false,
		} {
			replaceTokens(testToken)
			response := observedRecorder{httptest.NewRecorder(), func() { replaceTokens(tokenFile) }}
			var panicValue any
			func() {
				defer func() { panicValue = recover() }()
				reader.handler.ServeHTTP(response, reader.newRequest(target, ""))
			}()
			actualCount := strings.Count(response.Body.String(), "<Ntry>")
			if (panicValue == any(http.ErrAbortHandler)) != expectsAbort || (actualCount < entryCount) != expectsAbort || actualCount == 0 {
				f.Errorf("with the token file %q, the statement has %d of %d entries and ends with %v, expected an abort: %t", tokenFile, actualCount, entryCount, panicValue, expectsAbort)
			}
		}
		replaceTokens(testToken)
		beforeLedgerRequest.Store(new(func() { replaceTokens(otherToken) }))
		reader.requireResponse(target, "", http.StatusUnauthorized)
	})
}
