package connector

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestLargeRequestsCompleteAtAnyLatency(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count = 200
		var payments, returns, requests []string
		for number := range count {
			payments = append(payments, buildTransaction(number, "1"))
			returns = append(returns, fmt.Sprintf(`<TxInf><RtrId>R%d</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="USD">1</RtrdIntrBkSttlmAmt>%s</TxInf>`, number, formatOriginal(number, number), buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")))
			requests = append(requests, formatOriginal(number, number))
		}
		expected := strings.TrimSuffix(strings.Repeat("ACSC, ", count), ", ")
		delayLookup := func(request *http.Request) error {
			if isTransferRead(request) {
				time.Sleep(800 * time.Millisecond)
			}
			return nil
		}
		payer := f.newInterceptedConnector(0, delayLookup)
		payer.requireStatuses(buildCreditTransfer(payments...), expected)
		time.Sleep(time.Second)
		payer.requireStatuses(buildPlainStatusRequest(strings.Join(requests, "</TxInf><TxInf>")), expected)
		f.newInterceptedConnector(1, delayLookup).requireStatuses(buildDocument("pacs.004.001.10", "PmtRtr", buildSettlementContent(returns)), expected)
		// Each return's message is checked against its original.
		if page := payer.listIncomingPayments(); len(page) == 0 || page[0].Message == "" {
			f.Errorf("the payer has the page %+v, expected the first returns", page)
		}
	})
}

func TestRejectedListShortensAPageThatExceedsTheBudget(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count = 40
		var transactions []string
		for number := range count {
			transactions = append(transactions, editMessage(buildTransaction(number, "9000000"), "<RmtInf>", "<RmtInf>"+strings.Repeat("<Ustrd>"+strings.Repeat("x", 140)+"</Ustrd>", 100)))
		}
		payer := f.newConnector(0)
		payer.requireResponse("/v1/iso20022", buildCreditTransfer(transactions...), http.StatusOK, "AM04")
		payer.budget.Limit = 16 << 20
		listedCount := 0
		for page := (RejectedPage{HasMore: true}); page.HasMore; listedCount += len(page.Payments) {
			page = decodeJSON[RejectedPage](payer.requireResponse("/v1/rejected?cursor="+page.Next.String(), "", http.StatusOK))
		}
		if listedCount != count {
			f.Errorf("the pages have %d payments, expected %d", listedCount, count)
		}
	})
}

func TestLargeRequestAndItsRetryCompleteWithinTheirWait(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count, roundTripTime = 300, 400 * time.Millisecond
		var payments, returns, batch []string
		for number := range count {
			payments, batch = append(payments, buildTransaction(number, "1")), append(batch, buildPayment(fmt.Sprint("payment-", number), "F1-1", "1"))
			returns = append(returns, fmt.Sprintf(`<TxInf><RtrId>R%d</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="USD">1</RtrdIntrBkSttlmAmt>%s</TxInf>`, number, formatOriginal(number, number), buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")))
		}
		var redundantCount atomic.Int64
		delayRequest := func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/proof") || strings.HasSuffix(request.URL.Path, "/transactions") {
				redundantCount.Add(1)
			}
			select {
			case <-time.After(roundTripTime):
			case <-request.Context().Done():
			}
			return request.Context().Err()
		}
		payer, payee := f.newInterceptedConnector(0, delayRequest), f.newInterceptedConnector(1, delayRequest)
		expected := strings.TrimSuffix(strings.Repeat("ACSC, ", count), ", ")
		// The proofs take 4 s with 32 concurrent reads, and 15 s with 8. A lookup for each payment of the retry takes 4 s.
		for _, query := range []string{"?wait_ms=15000", "?wait_ms=2000"} {
			redundantCount.Store(0)
			payer.requireStatusesAt("/v1/iso20022"+query, buildCreditTransfer(payments...), expected)
			response := payer.requireResponse("/v1/payment-batches"+query, `{"payments": [`+strings.Join(batch, ",")+`]}`, http.StatusOK)
			if settledCount := strings.Count(response.Body.String(), `"status":"settled"`); settledCount != count {
				f.Fatalf("%d JSON payments are settled, expected %d", settledCount, count)
			}
			time.Sleep(time.Second)
			payee.requireStatusesAt("/v1/iso20022"+query, buildDocument("pacs.004.001.10", "PmtRtr", buildSettlementContent(returns)), expected)
			time.Sleep(time.Second)
		}
		if redundantCount.Load() != 0 {
			f.Errorf("the retries made %d proof reads and submissions, expected 0", redundantCount.Load())
		}
	})
}

func TestRetryWithPaidAndChangedPaymentsKeepsTheOrderOfTheNewOnes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payments, expected := buildUnderfundedPayments()
		payer.requireBatchOutcomes("settled, settled", payments[0], payments[100])
		payer.requireBatchOutcomes(expected, payments...)
		payments[0] = buildPayment("payment-0", "F1-1", "1")
		payer.requireBatchOutcomes(strings.Replace(expected, "settled", "refused id_conflict", 1), payments...)
	})
}

// A lookup has no answer if one of its IDs is in an archive that is unreachable.
func TestLargeRequestCompletesWithinItsWaitWhileLookupsTimeOut(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count = 300
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/lookup") {
				<-request.Context().Done()
			}
			return request.Context().Err()
		})
		body := payer.sendRequest("/v1/payment-batches", buildBatch(count, "1")).Body.String()
		if settledCount := strings.Count(body, `"status":"settled"`); settledCount != count {
			f.Errorf("%d payments are settled, expected %d", settledCount, count)
		}
	})
}

func TestBulkLookupsOfManyAccountsStayWithinTheirPermits(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const accountCount = 100
		var payments []string
		for account := range accountCount {
			// The two kinds need a transaction each, and so a chain.
			replacer := strings.NewReplacer(`"F0-1"`, fmt.Sprintf(`"F0-%d"`, account))
			payments = append(payments, replacer.Replace(buildPayment(fmt.Sprint("plain-", account), "F1-1", "1")),
				replacer.Replace(buildQueueable(fmt.Sprint("queueable-", account), "1", "normal", time.Hour)))
		}
		var openCount, excessCount, lookupCount atomic.Int64
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/lookup") {
				if lookupCount.Add(1); openCount.Add(1) > lookup.MaxConcurrentBulkLookups {
					excessCount.Add(1)
				}
				time.Sleep(40 * time.Millisecond)
				openCount.Add(-1)
			}
			return nil
		})
		payer.requireBatchOutcomes(strings.TrimSuffix(strings.Repeat("settled, ", len(payments)), ", "), payments...)
		if lookupCount.Load() < accountCount || excessCount.Load() != 0 {
			f.Errorf("%d of %d bulk lookups exceeded the permits, expected none of at least %d", excessCount.Load(), lookupCount.Load(), accountCount)
		}
	})
}

func TestReturnMessageReadsItsOriginalOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(time.Second)
		var readCount atomic.Int64
		payee := f.newInterceptedConnector(1, func(request *http.Request) error {
			if strings.Contains(request.URL.Path, formatUETR(1)) && !strings.HasSuffix(request.URL.Path, "/proof") {
				readCount.Add(1)
			}
			return nil
		})
		if payee.requireStatuses(buildReturn("R", formatOriginal(1, 1), "1"), "ACSC"); readCount.Load() != 1 {
			f.Errorf("the original was read %d times, expected 1", readCount.Load())
		}
	})
}

func TestLargeMessageLooksUpItsOriginalsWithAllPermits(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count, roundTripTime = 1024, 100 * time.Millisecond
		var returns, recalls []string
		for number := range count {
			returns = append(returns, fmt.Sprintf(`<TxInf><RtrId>R%d</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="USD">1</RtrdIntrBkSttlmAmt>%s</TxInf>`, number, formatOriginal(number, number), toPayer))
			recalls = append(recalls, buildRecallTransaction(fmt.Sprint("C", number), formatOriginal(number, number)))
		}
		for firm, message := range []string{buildRecall(recalls...), buildDocument("pacs.004.001.10", "PmtRtr", buildSettlementContent(returns))} {
			var firstPassCount atomic.Int64
			endTime := time.Now().Add(roundTripTime / 2)
			sender := f.newInterceptedConnector(protocol.FirmID(firm), func(request *http.Request) error {
				if isTransferRead(request) && time.Now().Before(endTime) {
					firstPassCount.Add(1)
					time.Sleep(roundTripTime)
				}
				return nil
			})
			if sender.sendRequest("/v1/iso20022", message); firstPassCount.Load() != lookup.MaxConcurrentLookups {
				f.Errorf("firm %d made %d concurrent lookups, expected %d", firm, firstPassCount.Load(), lookup.MaxConcurrentLookups)
			}
		}
	})
}

func TestEachTransactionOfAMixedBatchIsChargedOrShared(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count = 200
		signer := &countingSigner{Signer: f.Secrets.Firms[0].Payment}
		config := f.buildClientConfig(0, 0)
		config.Signer = signer
		payer := f.newConnectorWith(config)
		f.Kill(2)
		f.Kill(3)
		// Every second payment is queueable. Measured, a payment with its own transaction takes at least 1,500 bytes more.
		for _, paymentsPerAccount := range []int{1, 2, count} {
			payments := make([]string, count)
			for index := range payments {
				payments[index] = editMessage(buildPlainPayment(fmt.Sprint(paymentsPerAccount, "-", index), "F1-1", "1"), "F0-1", fmt.Sprint("F0-", index/paymentsPerAccount))
				if index%2 == 1 {
					payments[index] = addFields(payments[index], formatDeadline("queue_until", time.Hour))
				}
			}
			usedBytes, signatureCount := payer.budget.GetUsedBytes(), signer.count.Load()
			payer.requireResponse("/v1/payment-batches?wait_ms=3000", `{"payments": [`+strings.Join(payments, ",")+`]}`, http.StatusServiceUnavailable, "pending")
			extraBytes, transactionCount := payer.budget.GetUsedBytes()-usedBytes-count*memory.OpenPaymentBytes, min(int(signer.count.Load()-signatureCount), count)
			if extraBytes < (transactionCount-4)*1500 {
				f.Errorf("with %d payments for each account, %d transactions are charged %d bytes", paymentsPerAccount, transactionCount, extraBytes)
			}
		}
	})
}
