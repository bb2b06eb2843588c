package connector

import (
	"bytes"
	"crypto"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const customerData = `"debtor": {"name": "Zoë Müller", "account": "DE89370400440532013000"}, "creditor": {"name": "A & <B>", "address": "1 Main St"}, "remittance": "Invoice 4711"`

func buildPayment(key, credit, amount string) string {
	return fmt.Sprintf(`{"idempotency_key": %q, "debit_account": "F0-1", "credit_account": %q, "currency": "USD", "amount": %s, %s}`, key, credit, amount, customerData)
}

func buildBatch(count int, amount string) string {
	payments := make([]string, count)
	for index := range payments {
		payments[index] = buildPayment(fmt.Sprint("batch-", index), "F1-1", amount)
	}
	return `{"payments": [` + strings.Join(payments, ",") + `]}`
}

func TestRetryReturnsTheFirstOutcome(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireResponse("/v1/payments/a%2Fb", "", http.StatusNotFound)
		payer.requireResponse("/v1/payments?wait_ms=0", buildPayment("a/b", "F1-1", `"12.50"`), http.StatusServiceUnavailable, `"pending"`)
		payer.requireResponse("/v1/payments/a%2Fb", "", http.StatusOK, `"pending"`)
		payer.requireResponse("/v1/payments", buildPayment("a/b", "F1-1", `"13"`), http.StatusServiceUnavailable, "in progress")
		settled := payer.requireResponse("/v1/payments", buildPayment("a/b", "F1-1", `"12.50"`), http.StatusOK, `"settled"`).Body.String()
		rejected := payer.requireResponse("/v1/payments", buildPayment("large", "F1-1", `"1000000"`), http.StatusUnprocessableEntity, `"insufficient_funds"`).Body.String()

		restarted := f.newConnector(0)
		restarted.requireResponse("/v1/payments", buildPayment("a/b", "F1-1", `12.5`), http.StatusOK, settled)
		restarted.requireResponse("/v1/payments/a%2Fb", "", http.StatusOK, settled)
		restarted.requireResponse("/v1/payments/a/b", "", http.StatusOK, settled)
		restarted.requireResponse("/v1/payments/a//b", "", http.StatusBadRequest, "percent-encode")
		restarted.requireResponse("/v1/payments/a%2F%2Fb", "", http.StatusNotFound)
		restarted.requireResponse("/v1/payments", buildPayment("large", "F1-1", `"1000000"`), http.StatusUnprocessableEntity, rejected)
		for _, other := range []string{
			buildPayment("a/b", "F1-1", `"12.51"`), buildPayment("a/b", "F1-2", `"12.50"`), strings.Replace(buildPayment("a/b", "F1-1", `"12.50"`), "4711", "4712", 1),
		} {
			restarted.requireResponse("/v1/payments", other, http.StatusConflict, `"id_conflict"`)
		}
		if received := f.getReceivedAmount(1, 1); received != 1250 {
			f.Errorf("the payee received %d, expected 1250", received)
		}
	})
}

// countingSigner counts signatures.
type countingSigner struct {
	crypto.Signer
	count atomic.Int64
}

func (s *countingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.count.Add(1)
	return s.Signer.Sign(random, digest, options)
}

// slowSigner takes longer for early signatures, so transactions that are signed concurrently leave in reverse order.
type slowSigner struct {
	crypto.Signer
	count atomic.Int64
}

func (s *slowSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(100 * time.Millisecond / time.Duration(s.count.Add(1)))
	return s.Signer.Sign(random, digest, options)
}

func TestTwoConnectorsPayOnceAndAgree(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		const paymentCount = 1500
		var responses [2]*httptest.ResponseRecorder
		var group sync.WaitGroup
		for validator := range responses {
			payer := f.newConnectorWith(f.buildClientConfig(0, validator))
			group.Go(func() {
				responses[validator] = payer.sendRequest("/v1/payment-batches", buildBatch(paymentCount, `"0.01"`))
			})
		}
		group.Wait()
		if first, second := responses[0].Body.String(), responses[1].Body.String(); first != second || strings.Count(first, `"status":"settled"`) != paymentCount {
			f.Fatalf("expected equal responses with %d settled payments:\n%.500s\n%.500s", paymentCount, first, second)
		}
		if received := f.getReceivedAmount(1, 1); received != paymentCount {
			f.Errorf("the payee received %d, expected %d", received, paymentCount)
		}
	})
}

func TestPaymentsShareASignatureWithin20Milliseconds(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		signer := &countingSigner{Signer: config.Signer}
		config.Signer = signer
		payer := f.newConnectorWith(config)
		for index := range 100 {
			payer.requireResponse("/v1/payments?wait_ms=0", buildPayment(fmt.Sprint(index), "F1-1", `"0.01"`), http.StatusServiceUnavailable)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(19 * time.Millisecond)
		signatureCount := signer.count.Load()
		time.Sleep(5 * time.Second)
		if received := f.getReceivedAmount(1, 1); received != 100 {
			f.Errorf("the payee received %d, expected 100", received)
		}
		if signatureCount > 11 || signer.count.Load() != signatureCount {
			f.Errorf("%d signatures within one interval of the last payment and %d in all, expected the same and at most 11", signatureCount, signer.count.Load())
		}
	})
}

func TestInvalidRequestsPayNothing(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		payer, valid := f.newConnector(0), buildPayment("key", "F1-1", `"1"`)
		for _, amount := range []string{`"1.001"`, `"0"`, `"-1"`, `"1,000"`, `1e3`, `"1 "`, `null`, `["1"]`, `"92233720368547758.08"`} {
			payer.requireResponse("/v1/payments", buildPayment("key", "F1-1", amount), http.StatusBadRequest, "amount")
		}
		for _, edit := range [][3]string{
			{`"key"`, `""`, "idempotency_key"}, {"F0-1", "F1-2", "connector of firm 0"}, {"F1-1", "F0-1", "same"}, {"USD", "XQZ", "ISO 4217"},
			{`"credit_account": "F1-1",`, "", "required"}, {`"remittance"`, `"Remittance"`, "unknown field"}, {`"remittance"`, `"amount"`, "repeated"},
			{"Zoë", strings.Repeat("ë", 140), "debtor.name"}, {"Invoice", strings.Repeat("x", 3900), "bytes"}, {"Invoice", strings.Repeat("€", 3000), "bytes"},
		} {
			payer.requireResponse("/v1/payments", strings.Replace(valid, edit[0], edit[1], 1), http.StatusBadRequest, edit[2])
		}
		payer.requireResponse("/v1/payments?wait=1", valid, http.StatusBadRequest, "wait")
		payer.requireResponse("/v1/payments", strings.Repeat(" ", client.MaxRequestBytes)+valid, http.StatusRequestEntityTooLarge)
		payer.requireResponse("/v1/payment-batches", `{"payments": [`+valid+`,`+valid+`]}`, http.StatusBadRequest, "same idempotency_key")
		payer.requireResponse("/v1/payment-batches", `{"payments": [`+valid+`,{}]}`, http.StatusBadRequest, "payment 1")
		payer.requireResponse("/v1/payment-batches", buildBatch(MaxBatchPayments+1, "1"), http.StatusBadRequest, "more than 10000")
		payer.requireResponse("/v1/payments", strings.Replace(valid, "F1-1", "F3-1", 1), http.StatusServiceUnavailable, `"no_encryption_key"`)
		// No refusal has used up the key, and a payment without customer data needs no encryption key.
		payer.requireResponse("/v1/payments", strings.Replace(buildPayment("key", "F3-1", `"1"`), ", "+customerData, "", 1), http.StatusOK)
		if received := f.getReceivedAmount(0, 1); received != -100 {
			f.Errorf("the payer received %d, expected -100", received)
		}
	})
}

func TestFaultOfTheConnectorIsNoOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		config.Signer = f.Secrets.Firms[0].Access
		f.newConnectorWith(config).requireResponse("/v1/payments", buildPayment("key", "F1-1", "1"), http.StatusServiceUnavailable, `"pending"`, "unauthorized_key")
		f.newConnectorWith(config).requireStatuses(buildCreditTransfer(buildTransaction(1, "1")), "PDNG NARR")
	})
}

func TestCallersNeedAToken(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		for _, authorization := range []string{"", "Bearer", "Bearer ", "Bearer " + testToken[1:], "Basic " + testToken} {
			for _, route := range []string{"POST /v1/payments", "POST /v1/iso20022", "GET /v1/incoming", "GET /metrics", "GET /other"} {
				method, path, _ := strings.Cut(route, " ")
				request, response := httptest.NewRequest(method, path, strings.NewReader(buildPayment("key", "F1-1", "1"))), httptest.NewRecorder()
				request.Header.Set("Authorization", authorization)
				if payer.handler.ServeHTTP(response, request); response.Code != http.StatusUnauthorized {
					f.Errorf("%s with authorization %q has status %d, expected 401", route, authorization, response.Code)
				}
			}
		}
		for _, tokens := range []string{"short", "\n"} {
			f.writeFile("token", tokens)
			if _, err := New(payer.config); err == nil {
				f.Errorf("a connector starts with the tokens %q", tokens)
			}
		}
		_ = payer.loadTokens() // The empty file revokes the token.
		payer.requireResponse("/v1/incoming", "", http.StatusUnauthorized)
	})
}

func TestNetworkAddressNeedsTLS(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Listen(httplistener.Config{Address: address}); err == nil || !strings.Contains(err.Error(), "--tls-certificate") {
			t.Errorf("listening on %q gives %v, expected a demand for TLS", address, err)
		}
	}
}

func TestCustomerDataIsReadableOnlyByTheTwoFirmsAcrossRotations(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		first := payer.requireResponse("/v1/payments", buildPayment("before", "F1-1", "1"), http.StatusOK)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "1")), "ACSC")
		for _, debit := range require.Value(f.newClient(0).GetFeed(f.Context(), client.FeedQuery{})).Movements {
			if bytes.Contains(debit.Transfer.Reference, []byte("Invoice")) {
				f.Errorf("the ledger holds the remittance text: %q", debit.Transfer.Reference)
			}
			if _, err := f.newConnector(2).keyring.ReadContent(f.Context(), debit.Transfer); err == nil {
				f.Error("a third firm reads the reference")
			}
		}

		// The payee publishes a key before its connector has the file.
		stagedPath := filepath.Join(f.directory, "staged.pem")
		f.publishKey(1, stagedPath)
		f.publishKey(0, filepath.Join(f.getKeyDirectory(0), "2.pem"))
		require.NoError(f, payer.keyring.Refresh(f.Context()))
		payer.requireResponse("/v1/payments", buildPayment("before", "F1-1", "1"), http.StatusOK, first.Body.String())
		payer.requireResponse("/v1/payments", buildPayment("after", "F1-1", "1"), http.StatusOK)
		time.Sleep(time.Second)
		payee.requireResponse("/v1/incoming", "", http.StatusServiceUnavailable, "--encryption-keys")
		require.NoError(f, os.Rename(stagedPath, filepath.Join(f.getKeyDirectory(1), "2.pem")))
		payments := payee.listIncomingPayments()
		if len(payments) != 3 {
			f.Fatalf("the payee has %d payments, expected 3", len(payments))
		}
		for _, incoming := range payments {
			if incoming.Remittance != "Invoice 4711" || incoming.Debtor.Name != "Zoë Müller" || !incoming.IsEncrypted {
				f.Errorf("the payee reads %+v", incoming)
			}
		}

		for _, firm := range []protocol.FirmID{0, 1} {
			require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(firm), "1.pem")))
		}
		if payments = f.newConnector(1).listIncomingPayments(); payments[0].DetailsError == "" || payments[0].Amount != "1.00" || payments[2].Remittance == "" {
			f.Errorf("without the first key the payee reads %+v", payments)
		}
		f.newConnector(0).requireResponse("/v1/payments", buildPayment("before", "F1-1", "1"), http.StatusServiceUnavailable, "cannot be compared")
	})
}

func TestDeliveryResumesWithoutGapOrRepetition(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		var expected []protocol.TransferID
		for index := range 12 {
			response := payer.requireResponse("/v1/payments", buildPayment(fmt.Sprint(index), "F1-1", "1"), http.StatusOK)
			expected = append(expected, decodeJSON[PaymentResponse](response).TransferID)
			for debit := range index % 5 {
				payee.requireResponse("/v1/payments?wait_ms=0", strings.Replace(buildPayment(fmt.Sprint(index, debit), "F2-1", "1"), "F0-1", "F1-1", 1), http.StatusServiceUnavailable)
			}
		}
		time.Sleep(5 * time.Second)
		for _, limit := range []int{1, 2, 5} {
			var delivered []protocol.TransferID
			for page := (IncomingPage{HasMore: true}); page.HasMore; {
				reader := f.newConnectorWith(f.buildClientConfig(1, len(delivered)%len(f.Endpoints)))
				page = decodeJSON[IncomingPage](reader.requireResponse(fmt.Sprintf("/v1/incoming?limit=%d&cursor=%s", limit, page.Next), "", http.StatusOK))
				for _, incoming := range page.Payments {
					delivered = append(delivered, incoming.TransferID)
				}
			}
			if fmt.Sprint(delivered) != fmt.Sprint(expected) {
				f.Errorf("pages of %d deliver %v, expected %v", limit, delivered, expected)
			}
		}
		cursor := "0"
		for _, id := range expected {
			cursor = payee.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusOK, id.String(), "A &amp; &lt;B&gt;").Header().Get(HeaderNextCursor)
		}
		payee.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusNoContent)
		payer.requireResponse("/v1/payments?wait_ms=0", buildPayment("late", "F1-1", "7"), http.StatusServiceUnavailable)
		payee.requireResponse("/v1/iso20022/incoming?wait_ms=20000&cursor="+cursor, "", http.StatusOK, ">7.00<")
	})
}
