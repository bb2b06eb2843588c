package connector

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestUnreadableOriginalHoldsOnlyAReturnThatNeedsIt(t *testing.T) {
	for name, failLookup := range map[string]func(*http.Request) error{
		"Refused": func(*http.Request) error { return errors.New("the block is in an unreachable archive") },
		"Silent": func(request *http.Request) error {
			<-request.Context().Done()
			return request.Context().Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var isOutage atomic.Bool
				payer, payee := f.newInterceptedConnector(0, func(request *http.Request) error {
					if isOutage.Load() && strings.HasPrefix(request.URL.Path, "/v1/transfers/") {
						return failLookup(request)
					}
					return nil
				}), f.newConnector(1)
				position := payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
				payment := editMessage(buildPayment("later", "F0-1", "5"), `"debit_account": "F0-1"`, `"debit_account": "F1-1"`)
				payee.requireStatuses(buildReturn("R1", formatOriginal(1, 1), "1"), "ACSC")
				payee.requireResponse("/v1/payments", payment, http.StatusOK)
				payee.requireResponse("/v1/payments", editMessage(payment, "later", "plain-return", `"F1-1"`, `"F1-0"`, `"F0-1"`, `"F0-0"`, `"amount": 5`, `"return_of": "`+formatUETR(1)+`", "amount": 1`), http.StatusOK)
				payee.requireStatuses(buildReturn("R2", "<OrgnlClrSysRef>"+position+"</OrgnlClrSysRef>", "1"), "ACSC")
				time.Sleep(time.Second)

				isOutage.Store(true)
				page := decodeJSON[IncomingPage](payer.requireResponse("/v1/incoming", "", http.StatusOK))
				if len(page.Payments) != 3 || !page.HasMore || page.Payments[0].Message == "" || !strings.Contains(page.Payments[0].DetailsError, "not compared") {
					f.Fatalf("the page is %+v, expected the return by UETR with its message and a note, and the next two", page)
				}
				payer.requireResponse("/v1/incoming?cursor="+page.Next.String(), "", http.StatusServiceUnavailable)
				payer.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, "<RtrId>R1</RtrId>")
				// The entry of a return without a message has the references of its original.
				cursor := payer.requireResponse("/v1/iso20022/camt.054", "", http.StatusOK, "R1").Header().Get(HeaderNextCursor)
				payer.requireResponse("/v1/iso20022/camt.054?cursor="+cursor, "", http.StatusServiceUnavailable)

				isOutage.Store(false)
				if payments := payer.listIncomingPayments(); len(payments) != 4 || payments[0].DetailsError != "" || payments[3].Message == "" {
					f.Errorf("the payments are %+v, expected all four without an error", payments)
				}
				if cursor != page.Payments[1].Next.String() {
					f.Errorf("the notification ends at %s, expected %s", cursor, page.Payments[1].Next)
				}
			})
		})
	}
}
