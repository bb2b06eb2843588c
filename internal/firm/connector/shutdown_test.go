package connector

import (
	"context"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
)

// A request over HTTP/2 waits for the payment alone, so it gets a response only if that finishes.
func TestWaitForAnEndingFinishesWhenTheConnectorStops(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.reserve(buildReservation("open", "1", time.Hour))
		response := decodeJSON[PaymentResponse](payer.sendRequest("/v1/payments/open", ""))
		started := newFinishedPayment(finality.Outcome{Status: response.Status, Position: response.Position})
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		followed := payer.payer.followOwnEnding(ctx, started, response.TransferID)
		payer.payer.stop()
		time.Sleep(time.Millisecond)
		if status := followed.getOutcome().Status; status != client.StatusReserved {
			f.Errorf("the status after the stop is %s, expected %s", status, client.StatusReserved)
		}
	})
}
