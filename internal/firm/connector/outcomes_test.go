package connector

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
)

func TestOpenPaymentWithOtherContentIsNoConflict(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		config.Signer = &slowSigner{Signer: config.Signer} // The payment with other content stays open.
		first, second := f.newConnectorWith(config), f.newConnectorWith(f.buildClientConfig(0, 1))
		settled := second.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusOK).Body.String()
		first.sendRequest("/v1/payments?wait_ms=0", buildPayment("key", "F1-1", "2"))
		first.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusServiceUnavailable, `"pending"`, `"key_in_use"`)
		first.requireResponse("/v1/payments", buildPayment("key", "F1-1", "2"), http.StatusConflict, `"id_conflict"`)
		first.requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusOK, settled)
	})
}

func TestSettledReturnIsNotRefusedAtALaggingValidator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.Isolate(3)
		original := decodeJSON[PaymentResponse](f.newConnector(0).requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusOK))
		request := fmt.Sprintf(`{"idempotency_key": "r", "debit_account": "F1-1", "credit_account": "F0-1", "currency": "USD", "amount": "1", "return_of": "%s"}`, original.TransferID)
		time.Sleep(100 * time.Millisecond)
		settled := f.newConnector(1).requireResponse("/v1/payments", request, http.StatusOK).Body.String()
		lagging := f.newConnectorWith(f.buildClientConfig(1, 3))
		lagging.requireResponse("/v1/payments", request, http.StatusServiceUnavailable, `"pending"`)
		f.Isolate()
		time.Sleep(20 * time.Second)
		lagging.requireResponse("/v1/payments", request, http.StatusOK, settled)
	})
}

// Each cause can end while another connector holds the same payment.
func TestCauseThatCanEndGivesNoFinalRefusal(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireResponse("/v1/payments", buildPayment("a", "F3-1", "1"), http.StatusServiceUnavailable, `"pending"`, `"no_encryption_key"`)
		unknownReturn := fmt.Sprintf(`{"idempotency_key": "b", "debit_account": "F0-1", "credit_account": "F1-1", "currency": "USD", "amount": "1", "return_of": "%s"}`, client.NewTransferID())
		payer.requireResponse("/v1/payments", unknownReturn, http.StatusServiceUnavailable, `"pending"`, `"unknown_original"`)
		payer.requireResponse("/v1/payments", buildPayment("c", "F1-999", "1"), http.StatusUnprocessableEntity, `"rejected"`, `"unknown_credit_account"`, `"position"`)
	})
}

func TestUndecidedPaymentHasNoSuccessStatus(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		for target, body := range map[string]string{"/v1/payments": buildPayment("key", "F1-1", "1"), "/v1/payment-batches": buildBatch(2, "1")} {
			if payer.requireResponse(target+"?wait_ms=0", body, http.StatusServiceUnavailable, `"pending"`).Header().Get("Retry-After") == "" {
				f.Errorf("the response of %s has no Retry-After", target)
			}
		}
	})
}

func (c *testConnector) sendWithKeyHeaders(body string, values ...string) *httptest.ResponseRecorder {
	request := c.newRequest("/v1/payments", body)
	request.Header["Idempotency-Key"] = values
	return c.serveRequest(request)
}

func TestAmbiguousKeyPaysNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, body := f.newConnector(0), buildPayment("", "F1-1", "1")
		for _, values := range [][]string{{"random-1", "key"}, {"random-2, key"}, {`"random-3", "key"`}, {`"key";a=1`}, {`"a\"b"`}, {`"key`}, {"\xfc"}} {
			if response := payer.sendWithKeyHeaders(body, values...); response.Code != http.StatusBadRequest {
				f.Errorf("the headers %q get status %d, expected 400: %s", values, response.Code, response.Body)
			}
		}
		for _, key := range []string{"key ", " key", "key\n", "a\u00a0b", "\ufeffkey", "Zoe\u0308"} {
			request := strings.Replace(body, `""`, `"`+strings.ReplaceAll(key, "\n", `\n`)+`"`, 1)
			payer.requireResponse("/v1/payments", request, http.StatusBadRequest, "idempotency_key")
			payer.requireResponse("/v1/payment-batches", `{"payments": [`+buildPayment("valid", "F1-1", "1")+","+request+`]}`, http.StatusBadRequest, "payment 1")
		}
		for _, values := range [][]string{{"key"}, {`"key"`}, {"key", `"key"`}} {
			if response := payer.sendWithKeyHeaders(body, values...); response.Code != http.StatusOK {
				f.Errorf("the headers %q get status %d, expected 200: %s", values, response.Code, response.Body)
			}
		}
		if received := f.getReceivedAmount(1, 1); received != 100 {
			f.Errorf("the payee received %d, expected 100", received)
		}
	})
}

func TestPaymentsFromOneAccountSettleInRequestOrder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const paymentCount, fundedCount = 1000, 666
		amount := amounts.Format(devnet.InitialBalance/fundedCount, usd)
		// Long references divide the batch into many transactions.
		batch := strings.ReplaceAll(buildBatch(paymentCount, amount), "Invoice 4711", strings.Repeat("x", 1000))
		config := f.buildClientConfig(0, 0)
		config.Signer = &slowSigner{Signer: config.Signer}
		response := f.newConnectorWith(config).requireResponse("/v1/payment-batches", batch, http.StatusOK)
		for index, payment := range decodeJSON[Batch[PaymentResponse]](response).Payments {
			if isSettled := payment.Status == client.StatusSettled; isSettled != (index < fundedCount) {
				f.Fatalf("payment %d is %s, expected exactly the first %d to settle", index, payment.Status, fundedCount)
			}
		}
	})
}

func TestReadinessFollowsTheValidators(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable)
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusOK)
		payer.requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_ready 1", "dovetail_connector_upgrade_required 0")
		f.Kill(0)
		payer.checkLedger(f.Context())
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "validator")
		payer.requireResponse("/healthz", "", http.StatusOK)
		payer.requireResponse("/metrics", "", http.StatusOK, "dovetail_connector_ready 0")
	})
}

func TestMessageDoesNotAnswerForAnUnusedKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireStatuses(buildCreditTransfer(buildTransactionWithoutUETR(1, "9")), "ACSC")
		response := decodeJSON[PaymentResponse](payer.requireResponse("/v1/payments/T1", "", http.StatusOK, `"message":{`, `"settled"`))
		if response.Status != client.StatusPending || response.TransferID != payer.ids.DeriveTransferID("T1") {
			f.Errorf("the unused key has %+v, expected its own transfer ID and no final status", response)
		}
		rejected := payer.requireResponse("/v1/payments", buildPayment("T1", "F1-999", "1"), http.StatusUnprocessableEntity).Body.String()
		payer.requireResponse("/v1/payments/T1", "", http.StatusOK, rejected)
	})
}
