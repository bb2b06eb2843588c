package connector

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// sendUntilDecided repeats a request until it has an outcome other than pending.
func (c *testConnector) sendUntilDecided(target, body string) PaymentResponse {
	for {
		if response := c.sendRequest(target, body); response.Code == http.StatusOK || response.Code == http.StatusUnprocessableEntity {
			return decodeJSON[PaymentResponse](response)
		} else if response.Code != http.StatusServiceUnavailable && response.Code != http.StatusNotFound {
			c.t.Errorf("%s has status %d: %s", target, response.Code, response.Body)
			return PaymentResponse{}
		}
		time.Sleep(time.Second)
	}
}

// Each reservation gets a post and a void, each at two connectors, around its deadline and around a halt.
func TestRacingAnswersEndEachReservationOnce(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				payers := []*testConnector{f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 2))}
				payees := []*testConnector{f.newConnector(1), f.newConnectorWith(f.buildClientConfig(1, 3))}
				var payments sync.WaitGroup
				endings := make([]client.TransferStatus, 60)
				for index := range endings {
					request := buildReservation(fmt.Sprint(index), "1", time.Duration(10+random.IntN(30))*time.Second)
					delays := []int{random.IntN(40_000), random.IntN(40_000), random.IntN(40_000), random.IntN(40_000)}
					payments.Go(func() {
						path := fmt.Sprint("/v1/reservations/0/", payers[index%2].sendUntilDecided("/v1/payments", request).TransferID)
						var answers sync.WaitGroup
						outcomes := make([]PaymentResponse, len(delays))
						for attempt, delay := range delays {
							answers.Go(func() {
								time.Sleep(time.Duration(delay) * time.Millisecond)
								outcomes[attempt] = payees[attempt%2].sendUntilDecided(path+[]string{"/post", "/void"}[attempt/2], `{}`)
								outcomes[attempt].PayerFirm = nil
							})
						}
						answers.Wait()
						ending := payers[1-index%2].sendUntilDecided(fmt.Sprint("/v1/payments/", index, "?wait_ms=60000"), "")
						post, void := outcomes[0], outcomes[2]
						if endings[index] = ending.Status; post != outcomes[1] || void != outcomes[3] {
							f.Errorf("the connectors give reservation %d the outcomes %+v, expected one for each answer", index, outcomes)
						}
						if (post.Status == client.StatusSettled) != (ending.Status == client.StatusSettled) || (void.Status == client.StatusVoided) != (ending.Status == client.StatusVoided) {
							f.Errorf("reservation %d is %s, but its post is %s and its void %s", index, ending.Status, post.Status, void.Status)
						}
					})
				}
				time.Sleep(time.Duration(8+random.IntN(10)) * time.Second)
				f.Isolate(2, 3)
				time.Sleep(12 * time.Second)
				f.Isolate()
				payments.Wait()
				counts := make(map[client.TransferStatus]int)
				for _, status := range endings {
					counts[status]++
				}
				if len(counts) != 3 || counts[client.StatusSettled]*counts[client.StatusVoided]*counts[client.StatusTimedOut] == 0 {
					f.Errorf("the endings are %v, expected some that are settled, voided and timed_out, and no other", counts)
				}
				if received := f.getReceivedAmount(1, 1); received != protocol.Amount(100*counts[client.StatusSettled]) {
					f.Errorf("the payee received %d for %d posts of 100", received, counts[client.StatusSettled])
				}
				payers[0].requireResponse("/v1/accounts/F0-1", "", http.StatusOK, `"reserved":"0.00"`)
			})
		})
	}
}

func TestInstantPaymentPassesAValidatorThatIsCutOff(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		config := f.buildClientConfig(1, 3)
		config.URLs, config.HTTPClient = []string{"http://127.0.0.1:3", "http://127.0.0.1:1"}, &http.Client{Transport: portRouter{f}}
		payer, payee := f.newConnector(0), f.newConnectorWith(config)
		cursor := payee.requireResponse("/v1/iso20022/instant", "", http.StatusNoContent).Header().Get(HeaderNextCursor)
		f.Isolate(3)
		time.Sleep(30 * time.Second)
		var payment sync.WaitGroup
		defer payment.Wait()
		payment.Go(func() { payer.sendRequest("/v1/iso20022", buildCreditTransfer(buildInstantTransaction(1, "1"))) })
		payee.requireResponse("/v1/iso20022/instant?wait_ms=10000&cursor="+cursor, "", http.StatusOK)
		payee.requireStatuses(buildStatusReport(buildStatus(1, "<TxSts>ACCP</TxSts>"+toPayer)), "ACSC")
	})
}

// portRouter sends a request to the validator whose ID is its port.
type portRouter struct{ *fixture }

func (r portRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	return r.Endpoints[require.Value(strconv.Atoi(request.URL.Port()))].HTTPClient.Transport.RoundTrip(request)
}

func TestAuditLogHasOneEndingForAnyNumberOfRetries(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, request := f.newAuditedConnector("rights=pay,answer accounts=all"), addFields(buildPayment("key", "F1-1", "5"), formatDeadline("reserve_until", time.Hour))
		for range 3 {
			payer.requireResponse("/v1/payments", request, http.StatusOK, "reserved")
		}
		time.Sleep(time.Second)
		f.newConnector(1).requireResponse("/v1/reservations/0/"+payer.ids.DeriveTransferID("key").String()+"/post", "{}", http.StatusOK)
		time.Sleep(time.Second)
		payer.requireResponse("/v1/payments", request, http.StatusOK, "reserved")
		time.Sleep(time.Second)
		require.NoError(f, payer.close())
		paths := require.Value(filepath.Glob(filepath.Join(f.directory, "audit", "*2027*")))
		if count := strings.Count(string(require.Value(os.ReadFile(paths[0]))), `"event":"ended"`); count != 1 {
			f.Errorf("the audit log has %d endings, expected 1", count)
		}
	})
}

func TestCancellationReachesAQueuedResubmission(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, message := f.newConnector(0), buildCreditTransfer(buildTransaction(1, "1000001"))
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireStatusesAt("/v1/iso20022?resubmission=1&queue_until=2027-01-01T17:00:00Z", message, "ACSP")
		for range 2 {
			payer.requireResponse("/v1/payments/"+formatUETR(1)+"/cancel", "{}", http.StatusOK, `"status":"cancelled"`)
		}
		payer.requireStatuses(message, "RJCT DS02")
	})
}
