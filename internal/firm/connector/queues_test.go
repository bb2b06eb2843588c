package connector

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

// buildQueueable is from F0-1 to F1-1.
func buildQueueable(key, amount, priority string, duration time.Duration) string {
	return addFields(buildPayment(key, "F1-1", amount), formatDeadline("queue_until", duration)+`, "priority": "`+priority+`"`)
}

func moveAccounts(payment, debit, credit string) string {
	return strings.NewReplacer("F0-1", debit, "F1-1", credit).Replace(payment)
}

func (c *testConnector) requireQueue(query string, expectedKeys ...string) {
	c.t.Helper()
	time.Sleep(time.Second)
	page := decodeJSON[QueuePage](c.requireResponse("/v1/queue"+query, "", http.StatusOK))
	if !slices.EqualFunc(page.Payments, expectedKeys, func(queued QueuedPayment, key string) bool { return queued.TransferID == c.ids.DeriveTransferID(key) }) {
		c.t.Fatalf("the queue has %d payments, expected %.200s in that order", len(page.Payments), strings.Join(expectedKeys, " "))
	}
}

func TestQueuedPaymentSettlesIsCancelledOrTimesOut(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payee, second := f.newConnector(1), f.newConnector(0)
		payer, request := f.newAuditedConnector("rights=pay,read accounts=all daily_limit=USD:9000000"), buildQueueable("large", "1000005", "normal", time.Hour)
		payer.requireResponse("/v1/payments", buildQueueable("funded", "1", "normal", time.Hour), http.StatusOK, `"status":"settled"`)
		payer.requireBatchOutcomes("queued, queued, queued, queued, settled", request, buildQueueable("a/b", "1", "normal", time.Hour),
			buildQueueable("low", "1", "low", time.Hour), buildQueueable("urgent", "2000000", "urgent", 30*time.Second), buildPayment("plain", "F1-1", "1"))
		payer.requireQueue("", "urgent", "large", "a/b", "low")
		payer.requireQueue("?account=F0-2")
		payee.requireQueue("")
		payer.requireResponse("/v1/reservations?direction=outgoing", "", http.StatusOK, `"reservations":[]`)
		id := payer.ids.DeriveTransferID("large").String()
		refund := fmt.Sprintf(`{"idempotency_key": "refund", "debit_account": "F1-1", "credit_account": "F0-1", "currency": "USD", "amount": 1, "return_of": %q}`, id)
		payee.requireResponse("/v1/payments", refund, http.StatusServiceUnavailable, "unknown_original")
		payee.requireResponse("/v1/reservations/0/"+id, "", http.StatusNotFound)

		first := payer.requireResponse("/v1/payments/a%2Fb/cancel", "{}", http.StatusOK, `"status":"cancelled"`).Body.String()
		second.requireResponse("/v1/payments/a%2Fb/cancel", "{}", http.StatusOK, first)
		payer.requireResponse("/v1/payments/a%2Fb", "", http.StatusOK, `"status":"cancelled"`)
		payer.requireResponse("/v1/payments/funded/cancel", "{}", http.StatusUnprocessableEntity, "not_queued")
		payer.requireResponse("/v1/payments/unknown/cancel", "{}", http.StatusNotFound)
		payer.requireResponse("/v1/payments/urgent?wait_ms=60000", "", http.StatusOK, `"status":"timed_out"`)
		payer.requireResponse("/v1/payments/large", "", http.StatusOK, `"status":"queued"`)

		payee.requireResponse("/v1/payments", moveAccounts(buildPayment("funds", "F1-1", "10"), "F1-2", "F0-1"), http.StatusOK)
		payer.requireResponse("/v1/payments/large?wait_ms=60000", "", http.StatusOK, `"status":"settled"`)
		payer.requireResponse("/v1/payments/"+id+"/cancel", "{}", http.StatusUnprocessableEntity, "unknown_queued_payment")
		payer.requireResponse("/v1/payments", request, http.StatusOK, `"status":"queued"`)
		payer.requireResponse("/v1/rejected", "", http.StatusOK, `"payments":[]`)
		payer.requireQueue("")
		payee.requireResponse("/v1/incoming", "", http.StatusOK, id, `"amount":"1000005.00"`, "Invoice 4711")
		for range 2 {
			payee.requireResponse("/v1/payments", refund, http.StatusOK)
		}
		if total := payer.auditLog.ListTotals()[0].Amount.Int().Int64(); total != 100000800 {
			f.Errorf("the daily total is %d, expected the settled 100000800", total)
		}
	})
}

func TestQueueNeedsValidTermsAndTheRightToPay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		for request, cause := range map[string]string{
			buildQueueable("key", "1", "low", 25*time.Hour):                     "at most 24 hours",
			buildQueueable("key", "1", "high", time.Hour):                       "priority",
			addFields(buildPayment("key", "F1-1", "1"), `"priority": "normal"`): "needs queue_until", buildQueueable("key", "90000000000000", "low", time.Hour): "at most",
			addFields(buildReservation("key", "1", time.Hour), formatDeadline("queue_until", time.Hour)): "kind reservation",
		} {
			payer.requireResponse("/v1/payments", request, http.StatusBadRequest, cause)
		}
		payer.requireResponse("/v1/payments", buildQueueable("key", "1", "normal", 8*time.Second), http.StatusServiceUnavailable, "deadline_too_near", "at least 9s")
		payer.requireResponse("/v1/payments", buildQueueable("key", "2000000", "normal", time.Hour), http.StatusOK, `"status":"queued"`)
		for _, options := range []string{"rights=read,return accounts=all", "rights=pay,read accounts=F0-2"} {
			f.writeFile("token", "token app "+testToken+" "+options+"\n")
			f.newConnector(0).requireResponse("/v1/payments/key/cancel", "{}", http.StatusForbidden)
		}
		f.newConnector(0).requireQueue("")
		payer.requireQueue("", "key")
	})
}

func TestCycleOfQueuedPaymentsSettles(t *testing.T) {
	runFixture(t, func(f *fixture) {
		connectors := []*testConnector{f.newConnector(0), f.newConnector(1), f.newConnector(2)}
		for index, payer := range connectors {
			payment := moveAccounts(buildQueueable("cycle", "5000000", "normal", time.Hour), fmt.Sprintf("F%d-1", index), fmt.Sprintf("F%d-1", (index+1)%3))
			payer.requireResponse("/v1/payments", payment, http.StatusOK, `"status":"queued"`)
		}
		for _, payer := range connectors {
			payer.requireResponse("/v1/payments/cycle?wait_ms=1000", "", http.StatusOK, `"status":"settled"`)
		}
	})
}

// The funds cover the request, but an earlier payment holds it back.
func TestLargeRequestJoinsTheQueueInItsOrder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		sendBatch := func(prefix, amount, priority, expectedStatus string) (keys []string, duration time.Duration) {
			var requests []string
			for index := range 900 {
				keys, requests = append(keys, fmt.Sprint(prefix, index)), append(requests, buildQueueable(fmt.Sprint(prefix, index), amount, priority, time.Hour))
			}
			startTime := time.Now()
			payer.requireBatchOutcomes(strings.Repeat(expectedStatus+", ", len(keys)-1)+expectedStatus, requests...)
			return keys, time.Since(startTime)
		}
		if _, duration := sendBatch("clear-", "1", "normal", "settled"); duration > 3*2*time.Second {
			f.Errorf("a funded request took %s, expected at most three rounds", duration)
		}
		payer.requireResponse("/v1/payments", buildQueueable("first", "2000000", "urgent", time.Hour), http.StatusOK)
		keys, _ := sendBatch("held-", "1", "normal", "queued")
		payer.requireQueue("", append([]string{"first"}, keys...)...)
		if _, duration := sendBatch("low-", "2000000", "low", "queued"); duration > 2*2*time.Second {
			f.Errorf("a request of low priority took %s, expected at most two rounds", duration)
		}
	})
}

func TestMessageWaitsInTheQueueOnlyOnRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		payee.requireResponse("/v1/reservations", "", http.StatusOK) // Its pending feed has no queued payment.
		buildTarget := func(duration time.Duration) string {
			return "/v1/iso20022?queue_until=" + url.QueryEscape(time.Now().Add(duration).Format(time.RFC3339))
		}
		addElements := func(transaction, elements string) string {
			return strings.Replace(transaction, "<ChrgBr>", elements+"<ChrgBr>", 1)
		}
		deadline := fmt.Sprintf("<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmPrty>URGT</SttlmPrty><SttlmTmReq><RjctTm>%s</RjctTm></SttlmTmReq>", time.Now().Add(time.Minute).UTC().Format("15:04:05Z"))
		payer.requireStatuses(buildCreditTransfer(addElements(buildTransaction(9, "2000000"), deadline)), "RJCT AM04")
		message := buildCreditTransfer(buildTransaction(0, "1"), buildTransaction(1, "1000000"), buildTransaction(2, "1"), addElements(buildTransaction(3, "2000000"), deadline))
		payer.requireStatusesAt(buildTarget(time.Second), message, "PDNG TM01, PDNG TM01, PDNG TM01, PDNG TM01")
		payer.requireResponse("/v1/iso20022?priority=low", message, http.StatusBadRequest, "needs queue_until")
		payer.requireResponse(buildTarget(time.Hour), buildReturn("R1", formatOriginal(1, 1), "4"), http.StatusBadRequest, "takes queue_until")
		payer.requireStatusesAt(buildTarget(time.Hour), message, "ACSC, ACSP, ACSP, ACSP")
		payer.requireQueue("", formatUETR(3), formatUETR(1), formatUETR(2))
		request := buildStatusRequest("pacs.008.001.09", time.Now(), formatOriginal(1, 1))
		payer.requireStatuses(request, "ACSP")
		payee.requireStatuses(request, "PDNG AG09")

		payer.requireResponse("/v1/payments/"+formatUETR(2)+"/cancel", "{}", http.StatusOK)
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		time.Sleep(time.Minute)
		for _, retrying := range []*testConnector{payer, f.newConnector(0)} {
			retrying.requireStatuses(message, "ACSC, ACSC, RJCT DS02, RJCT TM01")
			retrying.requireStatuses(request, "ACSC")
		}
		payee.requireStatuses(request, "ACSC")
		payee.requireStatuses(buildReturn("R1", formatOriginal(1, 1), "4"), "ACSC")
		if last := payee.listIncomingPayments()[1]; !strings.Contains(last.Message, formatUETR(1)) || last.DetailsError != "" {
			f.Errorf("the payee received %+v, expected the message of payment 1", last)
		}
	})
}

func TestQueuedMessageIsCancelledByItsTransactionID(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, target := f.newConnector(0), "/v1/iso20022?queue_until="+time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
		message := buildCreditTransfer(buildTransactionWithoutUETR(1, "2000000"), editMessage(buildTransaction(2, "2000000"), "<UETR>", "<TxId>T2</TxId><UETR>"))
		payer.requireStatusesAt(target, message, "ACSP, ACSP")
		for _, key := range []string{"T1", "T2", "T1"} {
			response := decodeJSON[PaymentResponse](payer.requireResponse("/v1/payments/"+key+"/cancel", "{}", http.StatusOK, "unknown_key"))
			if response.Status != "pending" || response.Message.Status != "cancelled" {
				f.Errorf("the cancellation of %s gives %+v, expected cancelled only in its message", key, response)
			}
		}
		payer.requireResponse("/v1/payments/T3/cancel", "{}", http.StatusNotFound)
		payer.requireStatuses(message, "RJCT DS02, RJCT DS02")
	})
}

func TestMessageWhoseQueueUntilHasPassedGetsAFinalStatus(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, message := f.newConnector(0), buildCreditTransfer(buildTransaction(1, "5"))
		target := "/v1/iso20022?queue_until=" + time.Now().Add(3*time.Second).UTC().Format(time.RFC3339)
		payer.requireStatusesAt(target, message, "PDNG TM01")
		time.Sleep(4 * time.Second)
		payer.requireStatusesAt(target, message, "RJCT TM01")
		payer.requireStatuses(message, "RJCT TM01")
	})
}
