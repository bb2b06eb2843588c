package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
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
