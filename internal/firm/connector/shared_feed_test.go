package connector

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

// A validator allows a firm 64 concurrent feeds, lists and proofs.
func TestWaitingCallersShareOnePollOfTheValidator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var mutex sync.Mutex
		pollCounts := make(map[time.Time]int)
		payer, payee := f.newConnector(0), f.newInterceptedConnector(1, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "feed") && request.URL.Query().Has("wait_ms") {
				mutex.Lock()
				defer mutex.Unlock()
				pollCounts[time.Now().Truncate(5*time.Second)]++
			}
			return nil
		})
		var callers sync.WaitGroup
		for index := range 100 {
			callers.Go(func() { payee.requireResponse("/v1/reservations?wait_ms=60000", "", http.StatusOK, `"amount":"2.00"`) })
			callers.Go(func() {
				page := decodeJSON[IncomingPage](payee.requireResponse("/v1/incoming?wait_ms=60000&limit=1", "", http.StatusOK, `"amount":"1.00"`, `"has_more":true`))
				payee.requireResponse(fmt.Sprint("/v1/incoming?cursor=", page.Next), "", http.StatusOK, `"amount":"3.00"`)
			})
			if index%20 == 0 { // The callers' cursors differ.
				payer.requireResponse("/v1/payments", buildPayment(fmt.Sprint(index), "F2-1", "5"), http.StatusOK)
			}
		}
		payer.requireBatchOutcomes("settled, settled, reserved", buildPayment("a", "F1-1", "1"), buildPayment("b", "F1-1", "3"), buildReservation("c", "2", time.Hour))
		callers.Wait()
		mutex.Lock()
		defer mutex.Unlock()
		for period, count := range pollCounts {
			if count > 6 {
				f.Errorf("the 5 s from %s have %d long polls of the validator, expected at most 6", period, count)
			}
		}
	})
}
