package connector

import (
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

const testRoundTrip = 20 * time.Millisecond

func delayRequest(*http.Request) error {
	time.Sleep(testRoundTrip)
	return nil
}

// payBatch settles count payments to F1-1, whose amounts count up from firstAmount.
func (c *testConnector) payBatch(firstAmount, count int) {
	payments := make([]string, count)
	for index := range payments {
		payments[index] = buildPayment(fmt.Sprint("batch-", firstAmount+index), "F1-1", fmt.Sprintf(`"%d.%02d"`, (firstAmount+index)/100, (firstAmount+index)%100))
	}
	c.requireResponse("/v1/payment-batches", `{"payments": [`+strings.Join(payments, ",")+"]}", http.StatusOK)
	time.Sleep(time.Second)
}

func TestSequentialConsumerWaitsForFewRoundTrips(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const paymentCount, maxRoundTripCount = 400, 8
		f.newConnector(0).payBatch(1, paymentCount)
		payee, payments := f.newInterceptedConnector(1, delayRequest), f.newConnector(1).listIncomingPayments()
		startTime, cursor := time.Now(), "0"
		for index := range paymentCount {
			response := payee.sendRequest("/v1/iso20022/incoming?cursor="+cursor, "")
			if expected := ">" + payments[index].Amount + "<"; !strings.Contains(response.Body.String(), expected) {
				f.Fatalf("message %d lacks %s: %s", index, expected, response.Body)
			}
			cursor = response.Header().Get(HeaderNextCursor)
		}
		if roundTripCount := time.Since(startTime) / testRoundTrip; roundTripCount > maxRoundTripCount {
			f.Errorf("%d messages took %d round trips, expected at most %d", paymentCount, roundTripCount, maxRoundTripCount)
		}
		payee.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusNoContent)
	})
}

func TestCachedPageEqualsThatOfTheValidator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, ledger, random := f.newConnector(0), f.newConnector(1), f.newClient(1), rand.New(rand.NewPCG(1, 0))
		cursors := make([]client.Cursor, 8)
		for step := range 600 {
			if step%100 == 0 {
				payer.payBatch(1+step, 1+random.IntN(100))
			}
			reader := random.IntN(len(cursors))
			if random.IntN(20) == 0 {
				cursors[reader] = client.Cursor(random.Uint64N(uint64(cursors[reader]) + 1))
			}
			query := client.FeedQuery{Firm: 1, Cursor: cursors[reader], Limit: []int{1, 1, 1, 3, 20, 1000}[random.IntN(6)]}
			actual, expected := require.Value(payee.feed.ReadPage(f.Context(), query)), require.Value(ledger.GetFeed(f.Context(), query))
			isSameMovement := func(left, right client.Movement) bool { return left.Next == right.Next && left.Amount == right.Amount }
			if !slices.EqualFunc(actual.Movements, expected.Movements, isSameMovement) || actual.HasMore != expected.HasMore {
				f.Fatalf("step %d: %+v gives %d movements and %+v, expected %d and %+v", step, query, len(actual.Movements), actual.Checkpoint, len(expected.Movements), expected.Checkpoint)
			}
			if cursors[reader] = actual.Next; len(expected.Movements) > 0 && actual.Next > expected.Next && actual.HasMore {
				following := require.Value(ledger.GetFeed(f.Context(), client.FeedQuery{Firm: 1, Cursor: expected.Next, Limit: 1}))
				if following.Movements[0].Next <= actual.Next {
					f.Fatalf("step %d: the cursor %s skips a movement", step, actual.Next)
				}
			}
		}
	})
}

func TestMultipartResponseHasTheMessagesAndCursorsOfSingleResponses(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		payer.payBatch(1, 3)
		cursor := "0"
		for _, expectedCount := range []int{3, 1} {
			response := payee.requireResponse("/v1/iso20022/incoming?limit=3&cursor="+cursor, "", http.StatusOK)
			mediaType, parameters, err := mime.ParseMediaType(response.Header().Get("Content-Type"))
			if err != nil || mediaType != "multipart/mixed" {
				f.Fatalf("the media type is %q with the error %v, expected multipart/mixed", mediaType, err)
			}
			parts := multipart.NewReader(response.Body, parameters["boundary"])
			for range expectedCount {
				part, single := require.Value(parts.NextPart()), payee.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusOK)
				if message := string(require.Value(io.ReadAll(part))); message != single.Body.String() {
					f.Errorf("the part is %s, expected %s", message, single.Body)
				}
				cursor = part.Header.Get(HeaderNextCursor)
			}
			if _, err := parts.NextPart(); err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a truncated body.
				f.Errorf("the error after %d parts is %v, expected io.EOF", expectedCount, err)
			}
			cursor = response.Header().Get(HeaderNextCursor)
		}
		payee.requireResponse("/v1/iso20022/incoming?limit=3&cursor="+cursor, "", http.StatusNoContent)
		payee.requireResponse("/v1/iso20022/incoming?limit=0", "", http.StatusBadRequest, "limit")
	})
}

func TestPageOfReturnsReadsTheirOriginalsConcurrently(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const returnCount, maxRoundTripCount = 32, 6
		payer, payee := f.newConnector(0), f.newConnector(1)
		var callers sync.WaitGroup
		for number := range returnCount {
			callers.Go(func() {
				payer.sendRequest("/v1/iso20022", buildCreditTransfer(buildTransaction(number, "5")))
				time.Sleep(time.Second)
				payee.sendRequest("/v1/iso20022", buildReturn(fmt.Sprint("R", number), formatOriginal(number, number), "1"))
				time.Sleep(time.Second)
			})
		}
		callers.Wait()
		startTime := time.Now()
		body := f.newInterceptedConnector(0, delayRequest).requireResponse("/v1/iso20022/incoming?limit=1000", "", http.StatusOK).Body.String()
		if count, roundTripCount := strings.Count(body, "<RtrId>R"), time.Since(startTime)/testRoundTrip; count != returnCount || roundTripCount > maxRoundTripCount {
			f.Errorf("%d returns took %d round trips, expected %d in at most %d", count, roundTripCount, returnCount, maxRoundTripCount)
		}
	})
}

func TestPreparedMessageIsComparedWithTheCurrentRoutingTable(t *testing.T) {
	runFixture(t, func(f *fixture) {
		transactions := make([]string, 4*delivery.PrefetchCount)
		for number := range transactions {
			transactions[number] = buildTransaction(number, "1")
		}
		f.newConnector(0).requireResponse("/v1/iso20022", buildCreditTransfer(transactions...), http.StatusOK, "ACSC")
		time.Sleep(time.Second)
		payee := f.newConnector(1)
		payments, cursor := payee.listIncomingPayments(), "0"
		for index := range delivery.PrefetchCount {
			response := payee.sendRequest("/v1/iso20022/incoming?cursor="+cursor, "")
			if cursor = response.Header().Get(HeaderNextCursor); response.Body.String() != payments[index].Message {
				f.Fatalf("message %d is %s, expected %s", index, response.Body, payments[index].Message)
			}
			synctest.Wait()
		}
		f.writeFile("routing.csv", strings.Replace(testRoutingTable, "AAAAUS33,USD,F0-0", "AAAAUS33,USD,F2-10", 1))
		require.NoError(f, payee.loadRoutingTable())
		payee.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusOK, "<Id>F0-0</Id>")
	})
}
