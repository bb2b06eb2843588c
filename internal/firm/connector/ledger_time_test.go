package connector

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestNoAnswerDependsOnTheClockOfAConnector(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Second, 10 * time.Minute, -10 * time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			runFixtureWithClockOffset(t, devnet.NewSpec(4), offset, func(f *fixture) {
				f.answerInstantPayments(1)
				payer, payee := f.newConnector(0), f.newConnector(1)
				for number, test := range [][2]string{{"<TxSts>ACCP</TxSts>", "ACSC"}, {"", "RJCT AB05"}} {
					var payment sync.WaitGroup
					payment.Go(func() { payer.requireStatuses(buildCreditTransfer(buildInstantTransaction(number, "1")), test[1]) })
					payee.requireResponse("/v1/iso20022/instant?wait_ms=10000", "", http.StatusOK, formatUETR(number))
					if test[0] != "" {
						time.Sleep(7 * time.Second)
						payee.requireStatuses(buildStatusReport(buildStatus(number, test[0])), test[1])
					}
					payment.Wait()
				}

				for number, test := range []struct {
					element  string
					delay    time.Duration
					expected string
				}{{"FrTm", 10 * time.Second, "PDNG DT01"}, {"FrTm", -5 * time.Second, "ACSC"}, {"RjctTm", 10 * time.Second, "ACSC"}, {"RjctTm", -5 * time.Second, "RJCT TM01"}} {
					bound := time.Now().Add(offset + test.delay).UTC().Format("15:04:05.000Z")
					times := fmt.Sprintf("<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><%s>%s</%[1]s></SttlmTmReq><ChrgBr>", test.element, bound)
					payer.requireStatuses(buildCreditTransfer(editMessage(buildTransaction(10+number, "1"), "<ChrgBr>", times)), test.expected)
				}

				payer.requireResponse("/v1/payments", buildReservation("soon", "1", offset+15*time.Second), http.StatusOK, "reserved")
				payer.requireResponse("/v1/payments", buildReservation("near", "1", offset+3*time.Second), http.StatusServiceUnavailable, "deadline_too_near")
				payer.requireResponse("/v1/payments", buildReservation("passed", "1", offset-3*time.Second), http.StatusUnprocessableEntity, "deadline_passed")
				payer.requireResponse("/v1/payments", buildReservation("distant", "1", offset+31*24*time.Hour+10*time.Second), http.StatusBadRequest, "31 days")
				payer.requireResponse("/v1/groups", payee.buildApprovedGroup("deal", offset+maxGroupLifetime-10*time.Second), http.StatusOK)
			})
		})
	}
}

func TestWaitInTheConnectorTakesNoneOfAPayeesTime(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		// The first payment is open in another request, whose submissions wait.
		releaseTime := time.Now().Add(12 * time.Second)
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if request.Method == http.MethodPost {
				time.Sleep(time.Until(releaseTime))
			}
			return nil
		})
		payer.requireStatusesAt("/v1/iso20022?wait_ms=0", buildCreditTransfer(buildTransaction(1, "1")), "PDNG")
		var payment sync.WaitGroup
		defer payment.Wait()
		payment.Go(func() {
			payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "1"), buildInstantTransaction(2, "1")), "ACSC, ACSC")
		})
		payee := f.newConnector(1)
		var open ReservationPage
		for len(open.Reservations) == 0 && time.Now().Before(releaseTime.Add(10*time.Second)) {
			open = decodeJSON[ReservationPage](payee.requireResponse("/v1/reservations?wait_ms=10000&cursor="+open.Next.String(), "", http.StatusOK))
		}
		if len(open.Reservations) != 1 || protocol.Time(open.Reservations[0].ReserveUntil)-open.Reservations[0].Timestamp < 10_000 {
			f.Errorf("the payee has the reservations %+v, expected one that lasts at least 10 s", open.Reservations)
		}
		payee.requireStatuses(buildStatusReport(buildStatus(2, "<TxSts>ACCP</TxSts>")), "ACSC")
	})
}

// newConnectorWithEditedStatus passes each status of the firm's validator to edit.
func (f *fixture) newConnectorWithEditedStatus(firm protocol.FirmID, edit func(*client.Status)) *testConnector {
	config := f.buildClientConfig(firm, int(firm))
	transport := config.HTTPClient.Transport
	config.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := transport.RoundTrip(request)
		if err != nil || request.URL.Path != "/v1/status" {
			return response, err
		}
		defer response.Body.Close()
		status, edited := new(client.Status), *response
		if err := json.UnmarshalRead(response.Body, status); err != nil {
			return nil, err
		}
		edit(status)
		edited.ContentLength, edited.Body = -1, io.NopCloser(bytes.NewReader(encodeJSON(status)))
		return &edited, nil
	})}
	return f.newConnectorWith(config)
}

func TestNoAgeThatAValidatorReportsMovesAStartOrADeadline(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		for number, test := range []struct {
			name string
			edit func(*client.Status)
		}{
			{"a validator's fast clock", func(status *client.Status) { status.StaleMillis = 7_200_000 }},
			{"a block that was certified late", func(status *client.Status) { status.LedgerTime -= 12_000 }},
			{"a head from the disk in a halt", func(status *client.Status) {
				status.LedgerTime, status.StaleMillis = status.LedgerTime-600_000, 595_000+status.Node.BlockAgeMillis
			}},
		} {
			for _, isRunning := range []bool{false, true} {
				var isEdited atomic.Bool
				payer := f.newConnectorWithEditedStatus(0, func(status *client.Status) {
					if isEdited.Load() {
						test.edit(status)
					}
				})
				isEdited.Store(!isRunning)
				stop := payer.startServing()
				if isRunning {
					number += 10
					time.Sleep(5 * time.Second)
					isEdited.Store(true)
					time.Sleep(3 * time.Second)
				}
				start := "<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><FrTm>13:00:00Z</FrTm></SttlmTmReq><ChrgBr>"
				payer.requireStatuses(buildCreditTransfer(editMessage(buildTransaction(99, "1"), "<ChrgBr>", start)), "PDNG DT01")
				sendTime := time.Now()
				payer.requireStatusesAt(withoutWait, buildCreditTransfer(buildInstantTransaction(number, "1")), "PDNG")
				reservation := require.Value(payer.ledger.GetReservation(f.Context(), protocol.TransferKey{ID: payer.ids.DeriveTransferID(formatUETR(number))}))
				if duration := time.UnixMilli(int64(reservation.ReserveUntil)).Sub(sendTime); (duration - 14*time.Second).Abs() > 100*time.Millisecond {
					f.Errorf("with %s, the reservation lasts %s, expected 14 s", test.name, duration)
				}
				stop()
			}
		}
	})
}
