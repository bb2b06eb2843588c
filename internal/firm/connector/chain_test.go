package connector

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newReorderingConnector returns a connector of firm 0 whose first submission reaches the ledger only after two blocks have listed its successors.
func (f *fixture) newReorderingConnector() (_ *testConnector, successorCount *atomic.Int64) {
	successorCount = new(atomic.Int64)
	var isReordered atomic.Bool
	return f.newInterceptedConnector(0, func(request *http.Request) error {
		if !strings.HasSuffix(request.URL.Path, "/transactions") || isReordered.Swap(true) {
			return nil
		}
		var successors [][]byte
		for _, transaction := range f.parseSubmission(request) {
			if transaction.Predecessor != nil {
				successors = append(successors, transaction.Encoded)
			}
		}
		successorCount.Store(int64(len(successors)))
		require.NoError(f, f.Endpoints[0].Submit(f.Context(), successors, client.SubmitOptions{Wait: 4 * time.Second}, func(client.Outcome) {}))
		return nil
	}), successorCount
}

// buildUnderfundedPayments returns payments for several transactions, of which the account covers the first fifth.
func buildUnderfundedPayments() (payments []string, expectedStatuses string) {
	const count = 1000
	for index := range count {
		payments = append(payments, buildPayment(fmt.Sprint("payment-", index), "F1-1", amounts.Format(devnet.InitialBalance*5/count, usd)))
	}
	return payments, strings.Repeat("settled, ", count/5) + strings.Repeat("rejected, ", count-count/5-1) + "rejected"
}

func TestSuccessorsThatArriveFirstKeepTheirOrder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, successorCount := f.newReorderingConnector()
		payments, expected := buildUnderfundedPayments()
		if payer.requireBatchOutcomes(expected, payments...); successorCount.Load() == 0 {
			f.Error("no successor came first")
		}
	})
}

func TestSkippedSuccessorIsSentAgainWithOtherBytes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unrelated := require.Value(f.newClient(0).Sign(protocol.Transfer{ID: client.NewTransferID(), Debit: protocol.NewAccountID(0, 2), Credit: protocol.NewAccountID(0, 3), Currency: usd, Amount: 1}))
		var isLost atomic.Bool
		var successors sync.Map
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if !strings.HasSuffix(request.URL.Path, "/transactions") {
				return nil
			}
			var submitted wire.SubmitRequest
			require.NoError(f, json.UnmarshalRead(request.Body, &submitted))
			for index, encoded := range submitted.Transactions {
				if require.Value(protocol.ParseTransaction(f.Network, encoded)).Predecessor != nil {
					successors.Store(string(encoded), true)
				} else if !isLost.Swap(true) {
					submitted.Transactions[index] = unrelated.Encoded
				}
			}
			body := require.Value(json.Marshal(&submitted))
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			return nil
		})
		allFunds := amounts.Format(devnet.InitialBalance, usd)
		payer.requireBatchOutcomes("settled, queued", buildPayment("first", "F1-1", allFunds), buildQueueable("second", allFunds, "normal", time.Hour))
		encodingCount := 0
		for range successors.Range {
			encodingCount++
		}
		if encodingCount != 2 {
			f.Errorf("the successor was sent with %d encodings, expected 2", encodingCount)
		}
	})
}

func TestRequestsOfALargeChainReachTheValidatorInOrder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isDelayed, isDelayOver atomic.Bool
		var requestCount, overtakingCount atomic.Int64
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if !strings.HasSuffix(request.URL.Path, "/transactions") {
				return nil
			}
			if requestCount.Add(1); !isDelayed.Swap(true) {
				time.Sleep(100 * time.Millisecond)
				isDelayOver.Store(true)
			} else if !isDelayOver.Load() {
				overtakingCount.Add(1)
			}
			return nil
		})
		payer.requireSettledBulkMessage()
		if requestCount.Load() < 2 || overtakingCount.Load() != 0 {
			f.Errorf("%d of %d requests overtook the first, expected none of at least 2", overtakingCount.Load(), requestCount.Load())
		}
	})
}

func TestLargeChainCompletesAfterItsFirstRequestFails(t *testing.T) {
	for name, isHung := range map[string]bool{"at once": false, "without an answer": true} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var hasFailed atomic.Bool
				f.newInterceptedConnector(0, func(request *http.Request) error {
					if !strings.HasSuffix(request.URL.Path, "/transactions") || f.parseSubmission(request)[0].Predecessor != nil || hasFailed.Swap(true) {
						return nil
					} else if isHung {
						<-request.Context().Done()
					}
					return io.ErrUnexpectedEOF
				}).requireSettledBulkMessage()
			})
		})
	}
}

// parseSubmission leaves the body of request readable.
func (f *fixture) parseSubmission(request *http.Request) (transactions []*protocol.Transaction) {
	body := require.Value(io.ReadAll(request.Body))
	request.Body = io.NopCloser(bytes.NewReader(body))
	var submitted wire.SubmitRequest
	require.NoError(f, json.Unmarshal(body, &submitted))
	for _, encoded := range submitted.Transactions {
		transactions = append(transactions, require.Value(protocol.ParseTransaction(f.Network, encoded)))
	}
	return transactions
}

// requireSettledBulkMessage sends a pacs.008 whose chain needs two requests to a validator.
func (c *testConnector) requireSettledBulkMessage() {
	transactions := make([]string, 2000)
	for number := range transactions {
		transactions[number] = buildTransaction(number, "1")
	}
	report := c.sendRequest("/v1/iso20022?wait_ms=60000", buildCreditTransfer(transactions...)).Body.String()
	if settledCount := strings.Count(report, ">ACSC<"); settledCount != len(transactions) {
		c.t.Errorf("%d payments are settled, expected %d", settledCount, len(transactions))
	}
}

func TestPaidPaymentIsNoPredecessor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		paid, allFunds := buildPayment("paid", "F1-1", "1"), amounts.Format(devnet.InitialBalance-100, usd)
		f.newConnector(0).requireResponse("/v1/payments", paid, http.StatusOK)
		payer, _ := f.newReorderingConnector()
		// The last payment has another kind, and so its own transaction.
		payer.requireBatchOutcomes("settled, settled, queued", buildPayment("first", "F1-1", allFunds), paid, buildQueueable("last", allFunds, "normal", time.Hour))
	})
}

func TestRequestAtTwoConnectorsKeepsItsOrder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payments, expected := buildUnderfundedPayments()
		reordering, _ := f.newReorderingConnector()
		var requests sync.WaitGroup
		requests.Go(func() { reordering.requireBatchOutcomes(expected, payments...) })
		f.newConnectorWith(f.buildClientConfig(0, 2)).requireBatchOutcomes(expected, payments...)
		requests.Wait()
		if received := f.getReceivedAmount(1, 1); received != devnet.InitialBalance {
			f.Errorf("the payee received %d, expected %d", received, devnet.InitialBalance)
		}
	})
}

func TestExpiredPredecessorLeavesItsSuccessorPendingUntilARetry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isDelayed atomic.Bool
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/lookup") && !isDelayed.Swap(true) {
				time.Sleep(14 * time.Second)
			}
			return nil
		})
		deadline := time.Now().Add(11 * time.Second).UTC().Format("15:04:05Z")
		first := strings.Replace(buildTransaction(1, "1"), "<ChrgBr>", "<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>"+deadline+"</RjctTm></SttlmTmReq><ChrgBr>", 1)
		message := buildCreditTransfer(first, buildTransaction(2, "2"))
		payer.requireStatuses(message, "PDNG NARR, PDNG NARR")
		payer.requireStatuses(message, "RJCT TM01, ACSC")
		if received := f.getReceivedAmount(1, 0); received != 200 {
			f.Errorf("the payee received %d, expected 200", received)
		}
	})
}

func TestOrderHoldsWithoutPredecessorsInVersion4(t *testing.T) {
	spec := devnet.NewSpec(4)
	spec.ProtocolVersion = protocol.Version4
	runFixtureWithSpec(t, spec, func(f *fixture) {
		payments, expected := buildUnderfundedPayments()
		f.newConnector(0).requireBatchOutcomes(expected, payments...)
	})
}

// The connector reports that a refused transaction has no effect, and releases its charge to the daily limit.
func TestRefusedSuccessorIsNotSentAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unrelated := require.Value(f.newClient(0).Sign(protocol.Transfer{ID: client.NewTransferID(), Debit: protocol.NewAccountID(0, 2), Credit: protocol.NewAccountID(0, 3), Currency: usd, Amount: 1}))
		var isChanged atomic.Bool
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if !strings.HasSuffix(request.URL.Path, "/transactions") || isChanged.Swap(true) {
				return nil
			}
			// The first transaction is lost, so a block skips the second. The validator refuses the third.
			var submitted wire.SubmitRequest
			require.NoError(f, json.UnmarshalRead(request.Body, &submitted))
			third := submitted.Transactions[2]
			submitted.Transactions[0], third[len(third)-2] = unrelated.Encoded, third[len(third)-2]^1
			body := require.Value(json.Marshal(&submitted))
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			return nil
		})
		payments := []string{buildPayment("first", "F1-1", "1"), buildQueueable("second", "2", "normal", time.Hour), buildPayment("third", "F1-1", "4")}
		payer.requireBatchOutcomes("settled, settled, pending unavailable", payments...)
		if time.Sleep(10 * time.Second); f.getReceivedAmount(1, 1) != 300 {
			f.Fatalf("the payee received %d, expected 300 without the refused payment", f.getReceivedAmount(1, 1))
		}
		payer.requireBatchOutcomes("settled, settled, settled", payments...)
	})
}
