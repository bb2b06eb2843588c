package connector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// hostRouter sends each request to the validator whose index is its host.
type hostRouter struct{ *fixture }

func (r hostRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.Endpoints[request.URL.Hostname()[0]-'0'].HTTPClient.Transport.RoundTrip(r.redirectRequest(request))
}

func (r hostRouter) redirectRequest(request *http.Request) *http.Request {
	redirected := request.Clone(request.Context())
	redirected.URL.Host = strings.TrimPrefix(r.Endpoints[request.URL.Hostname()[0]-'0'].URL, "http://")
	redirected.Host = redirected.URL.Host
	return redirected
}

// newConnectorWithFallbacks has validator 3 as its own.
func (f *fixture) newConnectorWithFallbacks() *testConnector {
	config := f.buildClientConfig(0, 3)
	config.URLs, config.FallbackURLs, config.Verifier = []string{"http://3"}, []string{"http://0", "http://1"}, new(verify.BlockVerifier)
	config.HTTPClient = &http.Client{Transport: hostRouter{f}}
	return f.newConnectorWith(config)
}

// idleListener accepts no connection.
type idleListener struct{ closed chan struct{} }

func (l idleListener) Accept() (net.Conn, error) {
	<-l.closed
	return nil, net.ErrClosed
}

func (l idleListener) Close() error {
	close(l.closed)
	return nil
}

func (l idleListener) Addr() net.Addr { return &net.TCPAddr{} }

// startServing runs the background work of Serve until stop, which returns after Serve.
func (c *testConnector) startServing() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- c.Serve(ctx, &httplistener.Listener{Listener: idleListener{make(chan struct{})}}) }()
	time.Sleep(time.Second)
	return func() {
		cancel()
		require.NoError(c.t, <-done)
	}
}

func TestFallbackCarriesNoDataToAReplacedKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnectorWithFallbacks()
		defer payer.startServing()()
		f.Kill(3)
		time.Sleep(time.Minute)
		payer.requireResponse("/v1/payments", buildPayment("before", "F1-1", "1"), http.StatusOK)
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		time.Sleep(10 * time.Second)
		payer.requireResponse("/v1/payments", buildPayment("after", "F1-1", "1"), http.StatusServiceUnavailable, "pending")
		payer.requireResponse("/v1/payments", buildPayment("other", "F2-1", "1"), http.StatusOK)
	})
}

func TestFallbackCarriesNoInstantPaymentOnAnOutdatedRegistry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnectorWithFallbacks()
		defer payer.startServing()()
		f.Kill(3)
		time.Sleep(time.Minute)
		payer.requireStatuses(buildCreditTransfer(buildInstantTransaction(1, "1")), "ACSC")
		f.answerInstantPayments(1)
		time.Sleep(10 * time.Second)
		payer.requireStatuses(buildCreditTransfer(buildInstantTransaction(2, "1")), "PDNG NARR")
		payer.requireStatuses(buildCreditTransfer(buildTransaction(3, "1")), "ACSC")
		if received := f.getReceivedAmount(1, 0); received != 200 {
			f.Errorf("the payee received %d, expected 200", received)
		}
	})
}

func TestConnectorThatStartsOnFallbacksIsNotReady(t *testing.T) {
	runFixture(t, func(f *fixture) {
		running := f.newConnectorWithFallbacks()
		defer running.startServing()()
		f.Kill(3)
		restarted := f.newConnectorWithFallbacks()
		defer restarted.startServing()()
		time.Sleep(30 * time.Second)
		running.requireResponse("/readyz", "", http.StatusOK)
		restarted.requireResponse("/readyz", "", http.StatusServiceUnavailable)
	})
}

func TestValidatorThatOnlyAnswersReadsIsNotReady(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if request.URL.Path == "/readyz" {
				return errors.New("the validator cannot deliver transactions")
			}
			return nil
		})
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable)
		payer.requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_validator_reachable 0")
	})
}

func TestSilentValidatorDelaysNoRevocation(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			<-request.Context().Done()
			return request.Context().Err()
		})
		defer payer.startServing()()
		f.writeFile("token", otherToken)
		time.Sleep(reloadInterval)
		payer.requireResponse("/metrics", "", http.StatusUnauthorized)
	})
}

func TestShutdownWaitsForPaymentsWithoutARequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newAuditedConnector("rights=pay accounts=all")
		stop := payer.startServing()
		payer.requireResponse("/v1/payments?wait_ms=0", buildPayment("key", "F1-1", "1"), http.StatusServiceUnavailable)
		stop()
		if log := string(require.Value(os.ReadFile(filepath.Join(f.directory, "audit", "2027-01-01.jsonl")))); !strings.Contains(log, `"status":"settled"`) {
			f.Errorf("the audit log lacks the settlement:\n%s", log)
		}
	})
}

func TestMovedAuditFileDoesNotResetADailyLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, path := f.newAuditedConnector("rights=pay accounts=all daily_limit=USD:10"), filepath.Join(f.directory, "audit", "2027-01-01.jsonl")
		payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", "9"), http.StatusOK)
		require.NoError(f, payer.close())
		require.NoError(f, os.Rename(path, path+".1"))
		for range 2 {
			if restarted, err := New(payer.config); err == nil {
				f.Fatalf("the connector starts without the day's file, and closes with error %v", restarted.close())
			} else if !strings.Contains(err.Error(), "move the file back") {
				f.Fatalf("the error is %v, expected the remedy", err)
			}
		}
		require.NoError(f, os.Rename(path+".1", path))
		f.newAuditedConnector("rights=pay accounts=all daily_limit=USD:10").requireResponse("/v1/payments", buildPayment("next", "F1-1", "2"), http.StatusTooManyRequests)
	})
}

func TestRoutingTableTakesLittleMoreMemoryThanItsFile(t *testing.T) {
	data := []byte(routing.Header + "\n")
	for index := range 100_000 {
		data = fmt.Appendf(data, "iban,DE89%018d,USD,F1-%d\n", index, index%100)
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	table := require.Value(routing.Parse(data))
	runtime.GC()
	runtime.ReadMemStats(&after)
	if byteCount := int64(after.HeapAlloc) - int64(before.HeapAlloc); byteCount > 2*int64(len(data)) {
		t.Errorf("the table takes %d bytes, expected at most twice the file's %d", byteCount, len(data))
	}
	runtime.KeepAlive(table)
	runtime.KeepAlive(data)
}

func buildPlainPayment(key, credit, amount string) string {
	return strings.Replace(buildPayment(key, credit, amount), ", "+customerData, "", 1)
}

func (c *testConnector) requireBatchOutcomes(expected string, payments ...string) {
	c.t.Helper()
	var outcomes []string
	for _, response := range decodeJSON[Batch[PaymentResponse]](c.sendRequest("/v1/payment-batches", `{"payments": [`+strings.Join(payments, ",")+"]}")).Payments {
		outcomes = append(outcomes, strings.TrimSpace(string(response.Status)+" "+string(response.Code)))
	}
	if actual := strings.Join(outcomes, ", "); actual != expected {
		c.t.Fatalf("the outcomes are %q, expected %q", actual, expected)
	}
}

func TestLaterPaymentDoesNotTakeTheFundsOfAPendingOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		// The payee of the first has no key. The funds cover it and the second.
		payments := []string{buildPayment("a", "F3-1", "500000"), buildPlainPayment("b", "F1-1", "400000"), buildPlainPayment("c", "F1-1", "400000")}
		for range 2 {
			payer.requireBatchOutcomes("pending no_encryption_key, settled, pending earlier_payment_pending", payments...)
		}
		keyPath := filepath.Join(f.directory, "2.pem")
		f.publishKey(0, keyPath)
		payer = f.newConnector(0)
		payments = []string{buildPayment("d", "F1-1", "500000"), buildPlainPayment("e", "F1-1", "500000")}
		payer.requireBatchOutcomes("pending unavailable, pending earlier_payment_pending", payments...)
		require.NoError(f, os.Rename(keyPath, filepath.Join(f.getKeyDirectory(0), "2.pem")))
		time.Sleep(time.Second)
		payer.requireBatchOutcomes("settled, rejected", payments...)
	})
}

func TestOrderHoldsIfAnotherSenderEmptiesTheAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		original := decodeJSON[PaymentResponse](f.newConnector(1).requireResponse("/v1/payments", strings.Replace(buildPayment("in", "F0-1", "5"), `"debit_account": "F0-1"`, `"debit_account": "F1-1"`, 1), http.StatusOK))
		time.Sleep(time.Second)
		var isDelayed atomic.Bool
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/proof") && !isDelayed.Swap(true) {
				time.Sleep(2 * time.Second)
				account := require.Value(f.newClient(0).GetAccount(f.Context(), protocol.NewAccountID(0, 1)))
				require.Value(f.newClient(0).Send(f.Context(), protocol.Transfer{ID: client.NewTransferID(), Debit: account.ID, Credit: protocol.NewAccountID(0, 2), Currency: usd, Amount: account.Balance}))
			}
			return nil
		})
		first := strings.Replace(buildPayment("first", "F1-1", "5"), "{", `{"return_of": "`+original.TransferID.String()+`",`, 1)
		outcomes := decodeJSON[Batch[PaymentResponse]](payer.sendRequest("/v1/payment-batches", `{"payments": [`+first+","+buildPayment("second", "F1-1", "5")+"]}")).Payments
		if outcomes[0].Status != client.StatusRejected || outcomes[1].Status != client.StatusRejected {
			f.Errorf("the payments are %s and %s, expected both to be rejected", outcomes[0].Status, outcomes[1].Status)
		}
	})
}

func TestGroupRevealsNoOutcomeOfAnotherAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		limited := f.newAuditedConnector("rights=pay accounts=F0-2,F0-3")
		limited.withToken(otherToken).requireResponse("/v1/payments", buildPayment("payroll", "F1-1", "5000000"), http.StatusUnprocessableEntity)
		const leg = `{"idempotency_key": %q, "debit_account": "F0-2", "credit_account": "F0-3", "currency": "USD", "amount": "1"}`
		group := fmt.Sprintf(`{"expiry_ms": %d, "legs": [`+leg+","+leg+"]}", time.Now().Add(time.Minute).UnixMilli(), "payroll", "other")
		if body := require.Value(io.ReadAll(limited.requireResponse("/v1/groups", group, http.StatusConflict, "id_conflict").Body)); strings.Contains(string(body), "insufficient_funds") {
			f.Errorf("the response has the result of the other payment: %s", body)
		}
	})
}
