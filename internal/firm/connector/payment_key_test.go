package connector

import (
	"crypto"
	"errors"
	"io"
	"net/http"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

// unreliableSigner fails while isDown is set, as a key in an HSM does during a restart.
type unreliableSigner struct {
	crypto.Signer
	isDown atomic.Bool
}

func (s *unreliableSigner) CheckHealth() error {
	if s.isDown.Load() {
		return errors.New("CKR_DEVICE_REMOVED")
	}
	return nil
}

func (s *unreliableSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if err := s.CheckHealth(); err != nil {
		return nil, err
	}
	return s.Signer.Sign(random, digest, options)
}

func TestSigningFailureIsNeverFinal(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		signer := &unreliableSigner{Signer: config.Signer}
		config.Signer = signer
		payer, other, expiry := f.newConnectorWith(config), f.newConnector(1), time.Now().Add(10*time.Minute)
		defer payer.startServing()()
		original := client.NewTransferID().String()
		other.requireResponse("/v1/payments", `{"idempotency_key": "`+original+`", "debit_account": "F1-9", "credit_account": "F0-9", "currency": "USD", "amount": "1"}`, http.StatusOK)
		approval := other.requireResponse("/v1/group-approvals", buildGroup("deal", "10", expiry), http.StatusOK).Body.String()
		requests := [][2]string{
			{"/v1/payments", buildPayment("single", "F1-1", "1")},
			{"/v1/payment-batches", buildBatch(600, "0.01")},
			{"/v1/payments", buildReservation("reservation", "1", time.Hour)},
			{"/v1/payments", `{"idempotency_key": "return", "debit_account": "F0-9", "credit_account": "F1-9", "currency": "USD", "amount": "1", "return_of": "` + original + `"}`},
			{"/v1/groups", buildGroup("deal", "10", expiry, approval)},
		}
		message := buildCreditTransfer(buildTransaction(1, "1"), buildTransaction(2, "1"))
		// In the second pass, every request is the retry of one that has settled.
		for _, isRetry := range []bool{false, true} {
			signer.isDown.Store(true)
			time.Sleep(2 * monitorInterval)
			payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "HSM")
			for _, request := range requests {
				expectedStatus, expectedParts := http.StatusServiceUnavailable, []string{`"pending"`, "CKR_DEVICE_REMOVED"}
				if isRetry && request[0] == "/v1/payment-batches" {
					// A batch of several transactions is looked up before it is signed.
					expectedStatus, expectedParts = http.StatusOK, []string{`"settled"`}
				}
				body := payer.requireResponse(request[0], request[1], expectedStatus, expectedParts...).Body.String()
				if finalStatusPattern.MatchString(body) {
					f.Errorf("%s has a final failure: %.500s", request[0], body)
				}
			}
			payer.requireStatuses(message, "PDNG NARR, PDNG NARR")

			signer.isDown.Store(false)
			time.Sleep(2 * monitorInterval)
			payer.requireResponse("/readyz", "", http.StatusOK)
			for _, request := range requests {
				payer.requireResponse(request[0], request[1], http.StatusOK)
			}
			payer.requireStatuses(message, "ACSC, ACSC")
			if plain, iso, returned := f.getReceivedAmount(1, 1), f.getReceivedAmount(1, 0), f.getReceivedAmount(1, 9); plain != 100+600+1100 || iso != 200 || returned != 0 {
				f.Errorf("the payees received %d, %d and %d, expected 1800, 200 and 0", plain, iso, returned)
			}
		}
	})
}

func TestConnectorWithoutACurrentPaymentKeyIsNotReady(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		config.Signer = f.buildClientConfig(1, 0).Signer
		payer := f.newConnectorWith(config)
		defer payer.startServing()()
		time.Sleep(2 * monitorInterval)
		payer.requireResponse("/readyz", "", http.StatusServiceUnavailable, "--key is not a current payment key of firm 0")
	})
}

var finalStatusPattern = regexp.MustCompile(`"status":"(refused|rejected|expired)"`)

func TestConnectorWithoutAPaymentKeyOnlyReads(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		config.Signer = nil
		payer, reader := f.newConnector(0), f.newConnectorWith(config)
		defer reader.startServing()()
		settled := payer.requireResponse("/v1/payments", buildPayment("paid", "F1-1", "1"), http.StatusOK).Body.String()
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "99999999")), "RJCT AM04")
		reader.requireResponse("/readyz", "", http.StatusOK)
		reader.requireResponse("/v1/payments/paid", "", http.StatusOK, settled)
		reader.requireResponse("/v1/outgoing", "", http.StatusOK, "Invoice 4711")
		reader.requireResponse("/v1/iso20022/camt.053?account=F0-1", "", http.StatusOK, "Invoice 4711")
		reader.requireResponse("/v1/payments", buildPayment("paid", "F1-1", "1"), http.StatusOK, settled)
		for _, request := range [][2]string{
			{"/v1/payments", buildPayment("new", "F1-1", "1")},
			{"/v1/iso20022", buildCreditTransfer(buildTransaction(2, "1"))},
			{"/v1/group-approvals", buildGroup("deal", "10", time.Now().Add(time.Minute))},
		} {
			reader.requireResponse(request[0], request[1], http.StatusForbidden, "only reads")
		}
		// Only a marker shows that no connector has resubmitted the message.
		reader.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusServiceUnavailable, "only reads")
	})
}

func TestConnectorWithoutAPaymentKeyAnswersEveryDecidedRetry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		config := f.buildClientConfig(0, 0)
		config.Signer = nil
		payer, reader, group := f.newConnector(0), f.newConnectorWith(config), f.newConnector(1).buildApprovedGroup("deal", time.Hour)
		reader.requireResponse("/v1/groups", group, http.StatusForbidden, "only reads")
		settled := payer.requireResponse("/v1/groups", group, http.StatusOK).Body.String()
		reader.requireResponse("/v1/groups", group, http.StatusOK, settled)
		reader.requireResponse("/v1/groups", editMessage(group, `"amount": "10"`, `"amount": "12"`), http.StatusForbidden, "only reads")

		message := buildCreditTransfer(buildTransaction(1, "1000001"))
		payer.requireStatuses(message, "RJCT AM04")
		reader.requireStatuses(message, "PDNG NARR")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "ACSC")
		reader.requireStatuses(message, "ACSC")
	})
}
