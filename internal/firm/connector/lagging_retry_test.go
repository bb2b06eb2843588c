package connector

import (
	"net/http"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// requireRetryAtLaggingValidator sends a request at a current validator, and retries it at validator 3, which is isolated and still counts as current.
// A caller that got a 4xx for the retry would pay again under another key, or book nothing for a settled post.
func (f *fixture) requireRetryAtLaggingValidator(firm protocol.FirmID, target, body, status string) {
	first := f.newConnector(firm).requireResponse(target, body, http.StatusOK, status).Body.String()
	lagging := f.newConnectorWith(f.buildClientConfig(firm, 3))
	lagging.requireResponse(target, body, http.StatusServiceUnavailable)
	f.Isolate()
	time.Sleep(20 * time.Second)
	lagging.requireResponse(target, body, http.StatusOK, first)
}

func TestRetryOfAReservationWithANearDeadlineIsNotRefusedAtALaggingValidator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.Isolate(3)
		f.requireRetryAtLaggingValidator(0, "/v1/payments", buildReservation("key", "1", 9*time.Second+time.Millisecond), `"status":"reserved"`)
	})
}

func TestRetryOfAPostIsNotRefusedAtALaggingValidator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.Isolate(3)
		reserved := decodeJSON[PaymentResponse](f.newConnector(0).requireResponse("/v1/payments", buildReservation("key", "1", time.Hour), http.StatusOK))
		time.Sleep(100 * time.Millisecond)
		f.requireRetryAtLaggingValidator(1, "/v1/reservations/0/"+reserved.TransferID.String()+"/post", "{}", `"status":"settled"`)
	})
}

func TestRetryOfACancellationIsNotRefusedAtALaggingValidator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.Isolate(3)
		f.newConnector(0).requireResponse("/v1/payments", buildQueueable("key", "2000000", "normal", time.Hour), http.StatusOK, `"status":"queued"`)
		time.Sleep(100 * time.Millisecond)
		f.requireRetryAtLaggingValidator(0, "/v1/payments/key/cancel", "{}", `"status":"cancelled"`)
	})
}
