package connector

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func addFields(payment, fields string) string { return "{" + fields + ", " + payment[1:] }

func formatDeadline(name string, duration time.Duration) string {
	return fmt.Sprintf("%q: %q", name, time.Now().Add(duration).Format(time.RFC3339Nano))
}

// buildReservation is from F0-1 to F1-1.
func buildReservation(key, amount string, duration time.Duration) string {
	return addFields(buildPayment(key, "F1-1", amount), formatDeadline("reserve_until", duration))
}

// reserve returns the payee's path of the reservation, once every validator has it.
func (c *testConnector) reserve(request string) string {
	c.t.Helper()
	response := decodeJSON[PaymentResponse](c.requireResponse("/v1/payments", request, http.StatusOK, `"status":"reserved"`))
	time.Sleep(time.Second)
	return fmt.Sprintf("/v1/reservations/%d/%s", c.firm, response.TransferID)
}

func TestPostedReservationIsAPaymentEverywhere(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, request := f.newConnector(0), f.newConnector(1), buildReservation("hold", "10", time.Hour)
		path := payer.reserve(request)
		id := filepath.Base(path)
		payer.requireResponse("/v1/accounts/F0-1", "", http.StatusOK, `"balance":"1000000.00"`, `"reserved":"10.00"`, `"available":"999990.00"`)
		payer.requireResponse("/v1/payments", buildPayment("too-much", "F1-1", "999990.01"), http.StatusUnprocessableEntity, "insufficient_funds")
		payer.requireResponse("/v1/reservations?direction=outgoing", "", http.StatusOK, id)
		payee.requireResponse("/v1/reservations", "", http.StatusOK, id, `"payer_firm":0`, "Invoice 4711", "reserve_until")
		if incoming := payee.listIncomingPayments(); len(incoming) > 0 {
			f.Fatalf("an open reservation is the incoming payment %+v", incoming[0])
		}
		for _, other := range []*testConnector{payer, f.newConnector(2)} {
			other.requireResponse(path+"/post", "{}", http.StatusNotFound)
			other.requireResponse(path, "", http.StatusNotFound)
			other.requireResponse("/v1/reservations", "", http.StatusOK, `"reservations":[]`)
		}
		for body, cause := range map[string]string{`{"amount": 10.01}`: "exceeds", `{"amount": 0}`: "amount", `{"amount": 1.001}`: "decimal", `{"reason": "x"}`: "reason"} {
			payee.requireResponse(path+"/post", body, http.StatusBadRequest, cause)
		}

		ending := make(chan string)
		go func() { ending <- payer.sendRequest("/v1/payments/hold?wait_ms=60000", "").Body.String() }()
		first := payee.requireResponse(path+"/post", `{"amount": "7.50"}`, http.StatusOK, `"status":"settled"`).Body.String()
		if actual := <-ending; !strings.Contains(actual, `"status":"settled"`) || !strings.Contains(actual, `"settled_amount":"7.50"`) {
			f.Errorf("the payer's wait ended with %s", actual)
		}
		f.newConnector(1).requireResponse(path+"/post", `{"amount": 7.5}`, http.StatusOK, first)
		f.newConnector(0).requireResponse("/v1/payments", request, http.StatusOK, `"status":"reserved"`)
		payee.requireResponse(path+"/post", "{}", http.StatusUnprocessableEntity, "unknown_reservation")
		payee.requireResponse(path+"/void", "{}", http.StatusUnprocessableEntity, "unknown_reservation")
		payee.requireResponse("/v1/rejected", "", http.StatusOK, `"payments":[]`)

		for _, reader := range []*testConnector{payee, f.newConnector(1)} {
			reader.requireResponse(path, "", http.StatusOK, `"settled_amount":"7.50"`)
			reader.requireResponse("/v1/reservations", "", http.StatusOK, `"reservations":[]`)
			reader.requireResponse("/v1/incoming", "", http.StatusOK, id, `"amount":"7.50"`, "Invoice 4711", `"encrypted":true`)
			reader.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, id, ">7.50<", "Invoice 4711")
			reader.requireResponse("/v1/iso20022/camt.053?account=F1-1", "", http.StatusOK, id, ">7.50<", "Invoice 4711")
		}
		f.newConnector(0).requireResponse("/v1/outgoing", "", http.StatusOK, id, "Invoice 4711")

		buildRefund := func(key, amount string) string {
			return fmt.Sprintf(`{"idempotency_key": %q, "debit_account": "F1-1", "credit_account": "F0-1", "currency": "USD", "amount": %s, "return_of": %q}`, key, amount, id)
		}
		payee.requireResponse("/v1/payments", buildRefund("all", "10"), http.StatusUnprocessableEntity, "return_exceeds_original")
		for range 2 {
			f.newConnector(1).requireResponse("/v1/payments", buildRefund("part", "2"), http.StatusOK)
		}
		if received := f.getReceivedAmount(1, 1); received != 550 {
			f.Errorf("the payee received %d, expected 550", received)
		}
		payer.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, "<OrgnlUETR>"+id)
	})
}

func TestVoidedOrExpiredReservationMovesNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		voided := payer.reserve(buildReservation("voided", "10", time.Hour))
		first := payee.requireResponse(voided+"/void", `{"reason": "AC04: Zoë has left"}`, http.StatusOK, `"status":"voided"`).Body.String()
		f.newConnector(1).requireResponse(voided+"/void", `{"reason": "another"}`, http.StatusOK, first)
		f.newConnector(0).requireResponse("/v1/payments/voided?wait_ms=5000", "", http.StatusOK, `"status":"voided"`, "AC04: Zoë has left")
		if ending := require.Value(f.newClient(0).GetEnding(f.Context(), protocol.TransferKey{ID: payer.ids.DeriveTransferID("voided")}, 0)); strings.Contains(string(ending.Transfer.Reference), "AC04") {
			f.Error("the ledger has the reason in the clear")
		}

		request := buildReservation("ignored", "10", 15*time.Second)
		ignored := payer.reserve(request)
		f.Isolate(2, 3)
		payer.requireResponse("/v1/payments/ignored?wait_ms=20000", "", http.StatusOK, `"status":"reserved"`) // No block has passed the deadline.
		f.Isolate()
		time.Sleep(time.Minute)
		payer.requireResponse("/v1/payments/ignored?wait_ms=60000", "", http.StatusOK, `"status":"timed_out"`)
		payee.requireResponse(ignored+"/post", "{}", http.StatusUnprocessableEntity, "unknown_reservation")
		f.newConnector(0).requireResponse("/v1/payments", request, http.StatusOK, `"status":"reserved"`)
		payer.requireResponse("/v1/accounts/F0-1", "", http.StatusOK, `"reserved":"0.00"`, `"available":"1000000.00"`)
	})
}

func TestReservationNeedsValidTerms(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payment := f.newConnector(0), buildPayment("key", "F1-1", "1")
		near := buildReservation("key", "1", 9*time.Second-time.Millisecond)
		for request, cause := range map[string]string{
			buildReservation("key", "1", 32*24*time.Hour):                "31 days",
			addFields(payment, `"reserve_until": "2027-01-02T00:00:00"`): "offset from UTC", addFields(payment, `"hash_lock": "`+strings.Repeat("0", 64)+`"`): "needs reserve_until",
			addFields(buildReservation("key", "1", time.Hour), `"return_of": "`+formatUETR(1)+`"`): "kind return",
		} {
			payer.requireResponse("/v1/payments", request, http.StatusBadRequest, cause)
		}
		payer.requireResponse("/v1/payments", near, http.StatusServiceUnavailable, `"status":"pending"`, "deadline_too_near", "at least 9s")
		time.Sleep(15 * time.Second)
		payer.requireResponse("/v1/payments", near, http.StatusUnprocessableEntity, `"status":"rejected"`, "deadline_passed", `"position"`)
		payer.requireResponse("/v1/payments", buildReservation("key", "1", time.Hour), http.StatusConflict)
		payer.reserve(buildReservation("other", "1", 9*time.Second+time.Millisecond))
		payer.requireResponse("/v1/payments", buildPayment("other", "F1-1", "1"), http.StatusConflict)
	})
}

func TestHashLockNeedsItsPreimage(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		payer, payee, preimage := f.newConnector(0), f.newConnector(1), protocol.Preimage{1}
		lock := fmt.Sprintf(`"hash_lock":"%s"`, protocol.ComputeHashLock(preimage))
		path := payer.reserve(addFields(buildReservation("swap", "10", time.Hour), lock))
		payee.requireResponse("/v1/reservations", "", http.StatusOK, lock)
		payee.requireResponse(path+"/post", "{}", http.StatusBadRequest, "needs preimage")
		payee.requireResponse(path+"/post", fmt.Sprintf(`{"preimage": "%s"}`, protocol.Preimage{2}), http.StatusBadRequest, "SHA-256")
		payee.requireResponse(path+"/post", fmt.Sprintf(`{"preimage": "%s"}`, preimage), http.StatusOK)
		payer.requireResponse("/v1/payments/swap?wait_ms=5000", "", http.StatusOK, preimage.String())
	})
}

func TestBatchKeepsTheOrderOfReservationsAndPayments(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireBatchOutcomes("settled, reserved, rejected, rejected, settled", buildPayment("a", "F1-1", "300000"), buildReservation("b", "600000", time.Hour),
			buildPayment("c", "F1-1", "200000"), buildReservation("d", "200000", time.Hour), buildPayment("e", "F1-1", "100000"))
	})
}

func TestAnswerNeedsItsRightAndItsAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		path := f.newConnector(0).reserve(buildReservation("hold", "10", time.Hour))
		newPayee := func(options string) *testConnector {
			f.writeFile("token", "token app "+testToken+" "+options+"\n")
			return f.newConnectorWith(f.buildClientConfig(1, 1), f.withAuditDirectory(strings.ReplaceAll(options, " ", ""), 1))
		}
		newPayee("rights=pay,return accounts=all").requireResponse(path+"/post", "{}", http.StatusForbidden)
		newPayee("rights=read accounts=all").requireResponse(path+"/void", "{}", http.StatusForbidden, "right answer")
		other := newPayee("rights=answer accounts=F1-2")
		other.requireResponse("/v1/reservations", "", http.StatusOK, `"reservations":[]`)
		other.requireResponse("/v1/reservations?direction=outgoing", "", http.StatusForbidden)
		other.requireResponse(path, "", http.StatusForbidden)
		other.requireResponse(path+"/post", "{}", http.StatusForbidden)
		other.requireResponse("/v1/iso20022", buildPlainStatusRequest(formatOriginal(1, 1)), http.StatusForbidden)
		limited := newPayee("rights=answer,pay accounts=F1-1 payment_limit=USD:1 daily_limit=USD:1")
		limited.requireResponse(path+"/post", "{}", http.StatusOK)
		if totals := limited.auditLog.ListTotals(); len(totals) > 0 {
			f.Errorf("a post has the daily totals %v, expected none", totals)
		}
	})
}

func TestReservationCountsAgainstTheDailyLimitUntilItsEnding(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const options = "rights=pay accounts=all daily_limit=USD:100"
		payee, payer, request := f.newConnector(1), f.newAuditedConnector(options), buildReservation("posted", "50", time.Hour)
		requireTotal := func(expected int64) {
			f.Helper()
			time.Sleep(time.Second)
			if actual := payer.auditLog.ListTotals()[0].Amount.Int().Int64(); actual != expected {
				f.Fatalf("the daily total is %d, expected %d", actual, expected)
			}
		}
		posted, voided := payer.reserve(request), payer.reserve(buildReservation("voided", "30", time.Hour))
		payer.reserve(buildReservation("ignored", "20", 20*time.Second))
		payer.reserve(request)
		payer.requireResponse("/v1/payments", buildPayment("over", "F1-1", "0.01"), http.StatusTooManyRequests)
		payee.requireResponse(voided+"/void", "{}", http.StatusOK)
		requireTotal(7000)
		time.Sleep(20 * time.Second)
		requireTotal(5000)
		payee.requireResponse(posted+"/post", `{"amount": 10}`, http.StatusOK)
		requireTotal(1000)
		payer.reserve(request)
		requireTotal(1000)

		require.NoError(f, payer.close())
		require.NoError(f, os.Remove(filepath.Join(f.directory, "audit", "totals.json")))
		payer = f.newAuditedConnector(options)
		requireTotal(1000)
		log := string(require.Value(os.ReadFile(require.Value(filepath.Glob(filepath.Join(f.directory, "audit", "2027-*")))[0])))
		for _, part := range []string{`"event":"ended"`, `"kind":"reservation"`, `"status":"voided"`, `"status":"timed_out"`} {
			if !strings.Contains(log, part) {
				f.Errorf("the audit log lacks %s:\n%s", part, log)
			}
		}
	})
}

// The reader alternates between a connector that has every entry in memory, one that has few, and a new one.
func TestReservationListHasEachOpenOneOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, forgetful := f.newConnector(0), f.newConnector(1)
		forgetful.finder.Tracker = pending.NewTracker(forgetful.payer.lifetime, forgetful.ledger, 1, 2000)
		readers := []*testConnector{f.newConnector(1), forgetful, nil}
		var expected, actual []string
		cursor, readCount := "0", 0
		readPage := func(query string) ReservationPage {
			readers[2], readCount = f.newConnector(1), readCount+1
			page := decodeJSON[ReservationPage](readers[readCount%3].requireResponse("/v1/reservations?cursor="+cursor+query, "", http.StatusOK))
			for _, open := range page.Reservations {
				actual = append(actual, open.TransferID.String())
			}
			cursor = page.Next.String()
			return page
		}
		for round := range 6 {
			var requests []string
			for index := range 9 {
				key := fmt.Sprint(round, "-", index)
				requests, expected = append(requests, buildReservation(key, "1", time.Hour)), append(expected, payer.ids.DeriveTransferID(key).String())
			}
			payer.requireResponse("/v1/payment-batches", `{"payments": [`+strings.Join(requests, ",")+"]}", http.StatusOK)
			time.Sleep(time.Second)
			for range round {
				if page := readPage("&limit=2"); len(page.Reservations) > 2 {
					f.Fatalf("a page has %d reservations, expected at most 2", len(page.Reservations))
				}
			}
		}
		for len(readPage("&limit=3").Reservations) > 0 {
		}
		if slices.Sort(actual); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
			f.Fatalf("the pages have %d reservations, expected each of %d once", len(actual), len(expected))
		}
		go payer.sendRequest("/v1/payments", buildReservation("last", "1", time.Hour))
		if page := readPage("&wait_ms=60000"); len(page.Reservations) != 1 {
			f.Errorf("the wait ended with %d reservations, expected 1", len(page.Reservations))
		}
		forgetful.requireResponse("/v1/reservations?cursor=12", "", http.StatusBadRequest, "cursor")
		forgetful.requireResponse("/v1/reservations?cursor=999999-0", "", http.StatusServiceUnavailable)
	})
}
